//! Each failure is caused for real, and its alert must fire in a real Prometheus. Only the rules' times are cut.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use floodwatch_config::{ClientFile, ClusterFile, read_toml};
use floodwatch_model::status::Status;
use floodwatch_model::wire::{MAGIC, MAX_LEN};
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::network::Network;
use crate::rotation::Company;
use crate::site::{Site, TRIO};
use crate::support::{Process, floodwatch, private_address, run, wait_for};

const RULES: &str = include_str!("../../packaging/prometheus/alerts.yml");

struct Prometheus {
    _process: Process,
    address: SocketAddr,
    seen: BTreeSet<String>,
}

impl Prometheus {
    fn start(site: &Site, controller: SocketAddr) -> Self {
        let cut = |line: &str| match line.split_once("for: ") {
            Some((indent, _)) if indent.trim().is_empty() => format!("{indent}for: 2s\n"),
            _ => ["[2m]", "[5m]", "[15m]", "[30m]", "[1h]"]
                .iter()
                .fold(format!("{line}\n"), |line, range| line.replace(range, "[15s]")),
        };
        fs::write(site.path("alerts.yml"), RULES.lines().map(cut).collect::<String>()).unwrap();
        let cluster: ClusterFile = read_toml(&site.path("cluster.toml")).unwrap();
        let servers: Vec<_> = cluster.servers.iter().map(|it| it.api_address().unwrap()).collect();
        let collectors: Vec<_> = cluster.collectors.iter().map(|it| it.metrics).collect();
        let token = ClientFile::load(&site.path("tokens/prometheus.toml")).unwrap().token;
        let config = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [
                {"job_name": "floodwatch", "scheme": "https", "tls_config": {"ca_file": "ca.pem"},
                 "authorization": {"credentials": token}, "static_configs": [{"targets": servers}]},
                {"job_name": "floodwatch-collector", "static_configs": [{"targets": collectors}]},
                {"job_name": "floodwatch-controller", "static_configs": [{"targets": [controller]}]},
            ],
        });
        fs::write(site.path("prometheus.yml"), config.to_string()).unwrap();
        let (address, mut command) = (private_address(), Command::new("prometheus"));
        command.current_dir(site.path("")).stderr(File::create(site.path("prometheus.log")).unwrap());
        command.args([
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=tsdb",
            &format!("--web.listen-address={address}"),
        ]);
        let prometheus = Self { _process: Process::start(&mut command), address, seen: BTreeSet::new() };
        let count = || prometheus.get("query?query=sum(up)")["result"][0]["value"][1].clone();
        wait_for("every target to be scraped", || count() == "6");
        prometheus
    }

    fn get(&self, path: &str) -> Value {
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let answer = http
            .get(format!("http://{}/api/v1/{path}", self.address))
            .send()
            .and_then(|it| it.json::<Value>());
        answer.unwrap_or_default()["data"].take()
    }

    fn firing(&self) -> BTreeSet<String> {
        let answer = self.get("alerts");
        let firing = answer["alerts"].as_array().unwrap().iter().filter(|alert| alert["state"] == "firing");
        firing.map(|alert| alert["labels"]["alertname"].as_str().unwrap().replace("Floodwatch", "")).collect()
    }

    /// None of them may fire before `cause`, and all must after it.
    #[track_caller]
    fn expect<T>(&mut self, names: &str, cause: impl FnOnce() -> T) -> T {
        let mut wanted: BTreeSet<_> = names.split(' ').map(String::from).collect();
        wait_for(&format!("{names} to be quiet"), || self.firing().is_disjoint(&wanted));
        self.seen.extend(wanted.clone());
        let held = cause();
        let fired = crate::support::poll(Duration::from_millis(200), || {
            wanted = &wanted - &self.firing();
            wanted.is_empty().then_some(())
        });
        assert!(fired.is_some(), "{wanted:?} did not fire");
        println!("{names} fired");
        held
    }
}

#[test]
fn each_rule_names_its_action_and_a_section_of_the_docs() {
    for rule in RULES.split("- alert: ").skip(1) {
        let link = rule.split_once("runbook_url: file:///usr/share/doc/floodwatch/").expect(rule).1;
        let (page, anchor) = link.lines().next().unwrap().split_once('#').unwrap();
        let is_it = |line: &str| {
            line.split_once("# ")
                .is_some_and(|it| it.1.to_lowercase().replace(' ', "-").replace('?', "") == anchor)
        };
        assert!(rule.contains("action: ") && fs::read_to_string(page).unwrap().lines().any(is_it), "{rule}");
    }
}

#[test]
#[ignore = "needs root, prometheus and strace"]
fn every_alert_fires_for_its_failure() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, files, files).unwrap();
    let mut network = Network::start("https");
    let company = Company::new(&network.site);
    network.site.run("token add . prometheus --role read", 0);
    network.site.edit(|file| file.collectors.iter_mut().for_each(|it| it.metrics = Some(private_address())));
    network.change("--ca company.pem");
    network.site.trust_admin_file();
    // Disks of their own, which are neither full nor slow, whatever this machine's are.
    network.site.kill(&TRIO);
    for data in TRIO.map(|k| network.site.data(k)) {
        Site::copy(data.clone(), network.site.path("moving"));
        run("mount", &format!("-t tmpfs -o size=32m,mode=700 small {}", data.display()));
        run("cp", &format!("-a {}/. {}", network.site.path("moving").display(), data.display()));
    }
    network.site.start(&TRIO);
    network.restart_collectors();
    let rules =
        "allow = ['192.0.2.0/24']\nmax_routes = 1\n[output.o]\nkind = 'command'\nprogram = '/bin/true'";
    let rules = format!("{rules}\n[notify.n]\nkind = 'slack'\nurl = 'http://{}/'", private_address());
    fs::write(network.site.path("rules.toml"), rules).unwrap();
    let metrics = private_address();
    let args =
        format!("controller --config admin.toml --rules rules.toml --state-dir state --metrics {metrics}");
    let controller = Process::start(floodwatch(network.site.path(""), &args).stderr(Stdio::null()));
    let mut prometheus = Prometheus::start(&network.site, metrics);
    wait_for("a well cluster to fire nothing", || prometheus.get("alerts")["alerts"] == json!([]));

    prometheus.expect("ControllerBudgetFull", || {
        // The second route is only queued.
        [(1, 0), (2, 3)]
            .map(|(host, code)| network.site.run(&format!("divert 192.0.2.{host} --config admin.toml"), code))
    });
    prometheus.expect("NotificationsFailing", || network.flood("203.0.113.200", 101..=106));
    network.calm();
    prometheus.expect("ControllerNotReady", || drop(controller));
    floods(&network, &mut prometheus);
    load(&network.site, &mut prometheus);
    disks(&network, &mut prometheus);
    prometheus.expect("CertificateExpires", || {
        company.issue(&network.site, 1, &[&private_address().ip().to_string()], 7);
        network.site.signal(&[1], Signal::SIGHUP);
    });
    // One misses a revision, and cannot fetch it while its file is another with that number.
    network.site.kill(&[2]);
    network.site.run("token add . another --role read", 0);
    network.site.apply(0);
    let applied = fs::read(network.site.path("cluster.toml")).unwrap();
    prometheus.expect("RevisionsDiffer ConfigurationConflict", || {
        network.site.edit(|file| file.max_liars = Some(0));
        network.site.start(&[2]);
    });
    fs::write(network.site.path("cluster.toml"), applied).unwrap();
    network.site.start(&[2]);
    network.site.wait_until_reading(Status::Clear);
    prometheus.expect("ScrapeFails LinkDown ServerDown NoServerReady RegionUnknown CollectorUnheard", || {
        network.site.kill(&[1, 2])
    });
    prometheus.expect("NotScraped", || network.site.kill(&[0]));
    network.site.start(&TRIO);
    network.site.wait_until_reading(Status::Clear);
    prometheus
        .expect("DiskDamaged HistoryIncomplete", || TRIO.map(|k| spoil(&network.site, k, [203, 0, 113, 3])));
    prometheus.expect("CollectorDown JudgeDeaf", || network.stop_collectors());

    let all = RULES.lines().filter_map(|line| Some(line.split_once("- alert: Floodwatch")?.1.into()));
    assert_eq!(prometheus.seen, all.collect());
    network.site.kill(&TRIO);
    TRIO.iter().for_each(|&k| run("umount", network.site.data(k).to_str().unwrap()));
}

/// Flips a bit in every copy of the slots that name this victim.
fn spoil(site: &Site, k: usize, victim: [u8; 4]) {
    let path = site.data(k).join("log/slots");
    let (bytes, file) = (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    let places: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(&victim)).collect();
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| file.write_all_at(&[victim[0] ^ 1], at as u64).unwrap());
}

fn floods(network: &Network, prometheus: &mut Prometheus) {
    let traffic = || network.traffic.lock().unwrap();
    prometheus.expect("AlarmOpen", || network.flood("203.0.113.1", 101..=106));
    network.calm();
    prometheus.expect("UnconfirmedFlood SuspectVantages", || {
        traffic().floods = vec![("203.0.113.2".parse().unwrap(), 101..=101); 50]
    });
    network.calm();
    prometheus.expect("CollectorRefusesDatagrams", || traffic().routers.insert(7));
    prometheus.expect("VantagesMissing", || traffic().routers.remove(&106));
    network.site.run("maintenance start 106 --config admin.toml", 0);
    wait_for("maintenance to end that alert", || !prometheus.firing().contains("VantagesMissing"));
}

fn load(site: &Site, prometheus: &mut Prometheus) {
    let server = read_toml::<ClusterFile>(&site.path("cluster.toml")).unwrap().servers.remove(1);
    prometheus.expect("ReportsOverflow ReportsUntimely", || {
        site.signal(&[1], Signal::SIGSTOP);
        sleep(Duration::from_secs(5));
        let (socket, page) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), [&MAGIC[..], &[0; MAX_LEN - 4]].concat());
        (0..20_000).for_each(|_| _ = socket.send_to(&page, server.reports.listen()));
        site.signal(&[1], Signal::SIGCONT);
    });
    let api = server.api_address().unwrap().listen();
    prometheus.expect("ConnectionsRefused", || Vec::from_iter((0..4700).map(|_| TcpStream::connect(api))));
}

fn disks(network: &Network, prometheus: &mut Prometheus) {
    let site = &network.site;
    prometheus.expect("DiskSlow", || {
        let slow = format!(
            "-qq -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=50000 -p {}",
            site.pid(1)
        );
        let strace = Process::start(Command::new("strace").args(slow.split(' ')));
        sleep(Duration::from_secs(1));
        network.flood("203.0.113.3", 101..=106);
        network.calm();
        strace
    });
    let ballast = site.data(2).join("ballast");
    prometheus.expect("DiskFilling DiskFull", || {
        let mut file = File::create(&ballast).unwrap();
        while file.write_all(&[1; 4096]).is_ok() {}
        // Until a write needs a new block.
        (10..60).for_each(|host| network.flood(&format!("203.0.113.{host}"), 101..=102));
    });
    fs::remove_file(ballast).unwrap();
    network.calm();
}
