//! A flood passes through a forwarding kernel, is sampled by pmacct, and is stopped by the rules that BIRD has been sent.
//!
//! ```text
//! senders ==4 links==> router ----> victim        (a network namespace each)
//!                      pmacct -> collector -> servers -> controller -> speaker -> BIRD -> nftables
//! ```
//!
//! `FLOODS=FILE` plays captured floods instead: on each line a name, and then IPv4 and transport headers in hex.

mod nftables;
mod packets;
#[path = "../support/mod.rs"]
mod support;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::unistd::{Pid, gettid};
use serde_json::Value;
use tempfile::TempDir;

use crate::packets::{Packet, Sender, VICTIM};
use crate::support::{Process, enter_private_network, eventually, floodwatch, ip, wait_for};

/// Floodwatch takes each for a router of its own.
const LINKS: [u8; 4] = [1, 2, 3, 4];
const API: &str = "http://127.0.0.1:7401";
/// With less, or with shorter captures, pmacct takes a second to fill its buffer.
const CALM_PPS: u32 = 10_000;
const RULES: &str = "allow = ['203.0.113.0/24']\nhold_s = 1\nmax_hold_s = 1
    [[policy]]\naction = 'flowspec'\nadaptive = true
    [output.router]\nkind = 'bgp'\nneighbor = '192.0.2.1'\nlocal_address = '192.0.2.2'\nrouter_id = '192.0.2.2'
    local_as = 64500\npeer_as = 64500\nflowspec = {}";
const BIRD: &str = "router id 192.0.2.1; flow4 table rules; protocol device {} protocol bgp {
    local 192.0.2.1 as 64500; neighbor 192.0.2.2 as 64500; passive; flow4 { import all; export none; }; }";

struct Site {
    _daemons: Vec<Process>,
    dir: TempDir,
    senders: Namespace,
    victim: Namespace,
}

/// It lasts as long as its thread.
struct Namespace(mpsc::Sender<Box<dyn FnOnce() + Send>>, Pid);

impl Namespace {
    fn new() -> Self {
        let (jobs, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::spawn(|| queue.into_iter().for_each(|job| job()));
        let mut namespace = Self(jobs, gettid());
        namespace.run(enter_private_network);
        namespace.1 = namespace.run(gettid);
        namespace
    }

    fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, outcome) = mpsc::channel();
        self.0.send(Box::new(move || done.send(job()).unwrap())).unwrap();
        outcome.recv().unwrap()
    }

    /// Joins it to the router, by which its default route leads.
    fn connect(&self, link: u8) {
        ip(&format!("link add name link{link} type veth peer name link{link} netns {}", self.1));
        let raise = move |host| {
            ip(&format!("address add 10.0.{link}.{host}/24 dev link{link}"));
            ip(&format!("link set link{link} up"));
        };
        raise(1);
        self.run(move || {
            raise(2);
            ip(&format!("route add default via 10.0.{link}.1 metric {link}"));
        });
    }
}

impl Site {
    fn start() -> Self {
        enter_private_network();
        let (dir, senders, victim) = (TempDir::new().unwrap(), Namespace::new(), Namespace::new());
        for (setting, value) in
            [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]
        {
            fs::write(Path::new("/proc/sys/net/ipv4").join(setting), value).unwrap();
        }
        LINKS.into_iter().for_each(|link| senders.connect(link));
        victim.connect(9);
        victim.run(nftables::count_arrivals);
        ip(&format!("route add {VICTIM} via 10.0.9.2"));
        ip("address add 192.0.2.1 dev lo");
        ip("address add 192.0.2.2 dev lo");
        Self { _daemons: start_daemons(dir.path()), dir, senders, victim }
    }

    /// Null if the command fails.
    fn ask(&self, command: &str) -> Value {
        let output =
            floodwatch(&self.dir, &format!("{command} --json --config site/admin.toml")).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Has the router do what BIRD holds, and returns those rules.
    fn obey_bird(&self) -> Vec<String> {
        let listing = Command::new("birdc")
            .args(["-s", "bird.sock", "show route table rules all"])
            .current_dir(&self.dir)
            .output();
        nftables::install(&String::from_utf8(listing.unwrap().stdout).unwrap())
    }

    fn send(&self, packets: Vec<Packet>, pps: u32) -> Sender {
        self.senders.run(move || Sender::start(packets, pps))
    }

    /// The shares that reach the victim in the next moments.
    fn arriving(&self, senders: [&Sender; 2], time: Duration) -> [f64; 2] {
        // The kernel has forwarded a packet by the time that its sender goes on.
        let count = || {
            let stopped = senders.map(Sender::hold);
            (stopped.each_ref().map(|sent| **sent), self.victim.run(nftables::arrivals))
        };
        let ((sent, arrived), (), (sent_later, arrived_later)) = (count(), sleep(time), count());
        [0, 1].map(|own| (arrived_later[own] - arrived[own]) as f64 / (sent_later[own] - sent[own]) as f64)
    }
}

fn start_daemons(dir: &Path) -> Vec<Process> {
    let rows = LINKS.map(|link| format!("{link},r0,edge,127.0.0.1,10.0.{link}.1,127.0.0.1:6343\n")).concat();
    let roster = format!("vantage,region,cell,exporter,agent,collectors\n{rows}");
    for (name, text) in [("roster.csv", roster.as_str()), ("rules.toml", RULES), ("bird.conf", BIRD)] {
        fs::write(dir.join(name), text).unwrap();
    }
    let init = floodwatch(dir, "init site --roster roster.csv --max-liars 1").output().unwrap();
    assert!(init.status.success(), "{init:?}");
    let files = |folder| {
        fs::read_dir(dir.join(folder)).unwrap().map(|file| file.unwrap().path().display().to_string())
    };
    let servers = files("site").filter(|path| path.contains("/server-") && path.ends_with(".toml"));
    let mut lines = Vec::from_iter(servers.map(|path| format!("server --config {path}")));
    lines.extend(
        files("site/collectors")
            .filter(|path| path.ends_with(".toml"))
            .map(|path| format!("collector --config {path}")),
    );
    lines.extend(
        ["controller --config site/admin.toml", "bgp"]
            .map(|own| format!("{own} --rules rules.toml --state-dir state")),
    );
    let mut daemons = Vec::from_iter(lines.iter().map(|line| Process::start(&mut floodwatch(dir, line))));
    daemons.push(Process::start(
        Command::new("bird").args(["-f", "-c", "bird.conf", "-s", "bird.sock"]).current_dir(dir),
    ));
    for link in LINKS {
        let settings = format!(
            "pcap_interface: link{link}\nsnaplen: 1514\nsampling_rate: 20\nplugins: sfprobe\nsfprobe_receiver: 127.0.0.1:6343\nsfprobe_agentip: 10.0.{link}.1\n"
        );
        fs::write(dir.join(link.to_string()), settings).unwrap();
        // Its plugins would outlive it, but not a namespace of processes.
        let line = format!("--pid --kill-child pmacctd -f {link}");
        daemons.push(Process::start(
            Command::new("unshare").args(line.split(' ')).current_dir(dir).stderr(Stdio::null()),
        ));
    }
    daemons
}

fn get(path: &str) -> Option<Value> {
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    client.get(format!("{API}{path}")).send().ok()?.json().ok()
}

/// From the start of the alarm's tick until the first rule was sent.
fn first_rule_ms() -> Option<u64> {
    let (history, list) = (get("/v1/regions/r0/verdicts")?, get("/v1/diversions?past=true")?);
    let alarm = history["verdicts"].as_array()?.iter().find(|own| own["began"][0]["victim"].is_string())?;
    let sent_ms = list["past"].as_array()?.iter().filter_map(|own| own["since_ms"].as_u64()).min()?;
    Some(sent_ms.saturating_sub(50 * alarm["epoch"].as_u64()?))
}

#[test]
#[ignore = "needs root, iproute2, nftables, pmacct and BIRD"]
fn a_flood_stops_arriving_while_the_victims_own_traffic_goes_on() {
    let site = Site::start();
    let calm = site.send(packets::web_clients(), CALM_PPS);
    let is_clear = || site.ask("status")["regions"][0]["status"] == "clear";
    wait_for("the region to read clear", is_clear);
    // Each takes over from the last, within one attack.
    for (name, packets, pps) in packets::floods() {
        let (flood, began) = (site.send(packets, pps), Instant::now());
        eventually("the flood to be stopped", || {
            site.obey_bird();
            (site.arriving([&calm, &flood], Duration::from_millis(50))[1] < 0.2).then_some(())
        });
        let stopped_after = began.elapsed();
        let matched_share = eventually("the profile to say so", || {
            let open = site.ask("attacks --open");
            let profile = get(&format!("/v1/attacks/{}/profile", open["attacks"][0]["id"].as_str()?))?;
            profile["matched_share"].as_f64().filter(|&share| share > 0.8)
        });
        sleep(Duration::from_secs(2));
        let (rules, [own, leak]) = (site.obey_bird(), site.arriving([&calm, &flood], Duration::from_secs(2)));
        println!(
            "{name}: stopped after {stopped_after:.2?}; {leak:.3} of it and {own:.3} of the calm traffic arrive"
        );
        println!("{matched_share:.3} is matched by {rules:#?}");
        assert!(leak < 0.2 && own >= 0.99);
    }
    wait_for("the rules to be withdrawn", || site.obey_bird().is_empty());
    println!("the first rule came {} ms after the alarm", eventually("the record", first_rule_ms));

    let (rule, quic) = (format!("filter {VICTIM} --protocol udp --port 443"), packets::QUIC_SHARE);
    let preview =
        eventually("a preview", || site.ask(&format!("{rule} --dry-run"))["calm"]["share"].as_f64());
    assert!((preview - quic).abs() < quic / 2.0, "{preview}");
    assert_eq!(site.ask(&rule)["kind"], "filter");
    wait_for("the operator's rule", || site.obey_bird().len() == 1);
    let [own, _] = site.arriving([&calm, &site.send(Vec::new(), 0)], Duration::from_secs(2));
    assert!((1.0 - own - quic).abs() < quic / 4.0, "{own}");
}
