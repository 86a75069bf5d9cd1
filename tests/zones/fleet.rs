//! Two zones and two hubs in a network of their own, with made-up routers that send sFlow to each zone's collector.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use floodwatch_config::{ClientFile, HubFile, read_toml, write_toml};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reqwest::blocking::Client;
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::relay;
use crate::support::{Process, enter_private_network, eventually, floodwatch, send_with_base, wait_for};

/// As `init` lays them out.
pub const HUBS: [&str; 2] = ["http://127.0.0.1:7451", "http://127.0.0.1:7461"];
pub const EU: &str = "http://127.0.0.1:7401";
pub const US: &str = "http://127.0.0.1:7501";
/// Each with its zone and its collector's port. The k-th has the routers 4k + 1 to 4k + 4.
const REGIONS: [(&str, &str, u16); 3] = [("ams", "eu", 6343), ("fra", "eu", 6343), ("nyc", "us", 6344)];
const ROUND: Duration = Duration::from_millis(20);

type Floods = Mutex<BTreeSet<(&'static str, Ipv4Addr)>>;

pub struct Fleet {
    running: BTreeMap<String, Process>,
    floods: Arc<Floods>,
    pub link_to_us: Arc<relay::Link>,
    /// From each hub to each zone.
    pub links: [[Arc<relay::Link>; 2]; 2],
    pub http: Client,
    pub token: String,
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

/// Tests run one to a core, but a fleet is ten processes.
fn wait_for_cores() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(thread::available_parallelism().unwrap().get().div_ceil(3)));
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(TURNS.acquire()).unwrap()
}

impl Fleet {
    /// Every region reads clear at both hubs.
    pub fn start() -> Self {
        enter_private_network();
        let mut fleet = Self {
            running: BTreeMap::new(),
            floods: Arc::default(),
            link_to_us: Arc::default(),
            links: Default::default(),
            http: Client::builder().no_proxy().timeout(None).build().unwrap(),
            token: String::new(),
            dir: TempDir::new().unwrap(),
            _turn: wait_for_cores(),
        };
        let row = |k: usize| {
            let (region, zone, port) = REGIONS[(k - 1) / 4];
            format!("{k},{region},{zone},127.0.0.1,10.0.0.{k},127.0.0.1:{port}\n")
        };
        fleet.write(
            "roster.csv",
            &format!(
                "vantage,region,zone,exporter,agent,collectors\n{}",
                String::from_iter((1..=12).map(row))
            ),
        );
        fleet.write(
            "prefixes.csv",
            "prefix,customer,vantages\n203.0.113.0/24,acme,\n198.51.100.0/24,shop,9-10\n",
        );
        fleet.run("init . --roster roster.csv --prefixes prefixes.csv --max-liars 1", 0);
        fleet.token = ClientFile::load(&fleet.path("admin.toml")).unwrap().token.unwrap().expose().into();
        for (zone, port) in [("eu", 6343), ("us", 6344)] {
            fleet.start_servers(zone);
            fleet.spawn(
                &format!("{zone}-collector"),
                &format!("collector --config {zone}/collectors/127.0.0.1-{port}.toml"),
            );
        }
        (0..2).for_each(|hub| fleet.start_hub(hub));
        let floods = Arc::downgrade(&fleet.floods);
        thread::spawn(move || export(floods));
        HUBS.iter().for_each(|hub| fleet.until_reading(hub, "clear clear clear"));
        fleet
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn spawn(&mut self, name: &str, arguments: &str) {
        self.kill(name);
        let log = File::options().append(true).create(true).open(self.path(&format!("{name}.log"))).unwrap();
        self.running.insert(name.into(), Process::start(floodwatch(&self.dir, arguments).stderr(log)));
    }

    /// All whose names begin like this.
    pub fn kill(&mut self, name: &str) {
        self.running.retain(|own, _| !own.starts_with(name));
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.running.contains_key(name)
    }

    pub fn start_servers(&mut self, zone: &str) {
        (0..3).for_each(|k| {
            self.spawn(&format!("{zone}-s{k}"), &format!("server --config {zone}/server-s{k}.toml"))
        });
    }

    /// It reaches the zones by links that can be cut.
    pub fn start_hub(&mut self, hub: usize) {
        let mut file: HubFile = read_toml(&self.path(&format!("hub-h{hub}.toml"))).unwrap();
        let [eu, us] = self.links[hub].clone();
        for (zone, links) in file.zones.iter_mut().zip([vec![eu], vec![us, self.link_to_us.clone()]]) {
            for url in &mut zone.servers {
                let relay = relay::start(url.socket_addrs(|| None).unwrap()[0], links.clone());
                url.set_port(Some(relay.port())).unwrap();
            }
        }
        write_toml(&self.path(&format!("relayed-h{hub}.toml")), &file).unwrap();
        self.spawn(&format!("h{hub}"), &format!("hub --config relayed-h{hub}.toml"));
    }

    pub fn cut_us(&self, is_cut: bool) {
        self.link_to_us.is_cut.store(is_cut, Ordering::Relaxed);
    }

    /// Returns once the hub has noticed.
    pub fn cut(&self, hub: usize, zone: usize, is_cut: bool) {
        self.links[hub][zone].is_cut.store(is_cut, Ordering::Relaxed);
        wait_for("the hub to notice", || {
            self.get(HUBS[hub], "/v1/cluster").1["zones"][zone]["trouble"].is_string() == is_cut
        });
    }

    pub fn freeze(&self, name: &str) {
        self.signal(name, Signal::SIGSTOP);
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill(Pid::from_raw(self.running[name].0.id() as i32), signal).unwrap();
    }

    /// As an admin. The status is 0 if nothing listens yet.
    pub fn post(&self, base: &str, what: &str, body: Value) -> (u16, Value) {
        let request = self.http.post(format!("{base}/v1/admin/{what}")).bearer_auth(&self.token);
        let answer = match send_with_base(request.json(&body).timeout(crate::support::PATIENCE)) {
            Err(error) if error.is_connect() => return (0, Value::Null),
            answer => answer.unwrap(),
        };
        (answer.status().as_u16(), answer.json().unwrap())
    }

    /// Through a region, or through the one router with that number.
    pub fn flood(&self, region: &'static str, victim: &str) {
        self.floods.lock().unwrap().insert((region, victim.parse().unwrap()));
    }

    /// The router with that number exports nothing, until the next calm.
    pub fn silence(&self, router: &'static str) {
        self.flood(router, "0.0.0.0");
    }

    pub fn calm(&self) {
        self.floods.lock().unwrap().clear();
    }

    /// Its exit code, and all that it printed.
    pub fn attempt(&self, arguments: &str) -> (i32, String) {
        let output =
            floodwatch(&self.dir, arguments).env("FLOODWATCH_CONFIG", "admin.toml").output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    #[track_caller]
    pub fn run(&self, arguments: &str, exit: i32) -> String {
        let (code, text) = self.attempt(arguments);
        assert_eq!(code, exit, "{arguments}: {text}");
        text
    }

    /// For a command that a busy machine may make miss a zone. Each of those is safe to run again.
    #[track_caller]
    pub fn insist(&self, arguments: &str) -> String {
        eventually(arguments, || Some(self.attempt(arguments)).filter(|(code, _)| *code == 0)).1
    }

    /// The status is 0 if there is no answer.
    pub fn get(&self, base: &str, path: &str) -> (u16, Value) {
        let answer = self.http.get(format!("{base}{path}")).send();
        answer
            .map_or((0, Value::Null), |answer| (answer.status().as_u16(), answer.json().unwrap_or_default()))
    }

    pub fn metrics(&self, base: &str) -> String {
        self.http.get(format!("{base}/metrics")).send().unwrap().text().unwrap()
    }

    /// The first answer that is whole.
    #[track_caller]
    pub fn list(&self, base: &str, path: &str) -> Value {
        let is_whole = |(status, body): &(u16, Value)| *status == 200 && body["incomplete"].is_null();
        eventually(path, || Some(self.get(base, path)).filter(is_whole)).1
    }

    #[track_caller]
    pub fn until_reading(&self, base: &str, wanted: &str) {
        wait_for(&format!("{wanted} at {base}"), || {
            column(&self.get(base, "/v1/regions").1["regions"], "status") == wanted
        });
    }

    #[track_caller]
    pub fn history(&self, base: &str, region: &str) -> Vec<Value> {
        self.list(base, &format!("/v1/regions/{region}/verdicts"))["verdicts"].as_array().unwrap().clone()
    }

    /// Reads the stream until the statuses are as `wanted`. It gives the verdicts on the way, and moves the cursor.
    #[track_caller]
    pub fn follow(&self, base: &str, cursor: &mut String, wanted: &str) -> Vec<Value> {
        let (mut verdicts, began) = (Vec::new(), Instant::now());
        eventually(&format!("{wanted} in the stream of {base}"), || {
            let answer =
                self.http.get(format!("{base}/v1/stream")).header("Last-Event-ID", &*cursor).send().ok()?;
            assert!(!answer.status().is_client_error(), "{cursor}: {}", answer.text().unwrap());
            let lines = BufReader::new(answer).lines().map_while(Result::ok);
            for line in lines.take_while(|_| began.elapsed() < crate::support::PATIENCE) {
                line.strip_prefix("id: ").into_iter().for_each(|id| *cursor = id.into());
                match line.strip_prefix("data: ").map(|data| serde_json::from_str::<Value>(data).unwrap()) {
                    Some(data) if data["seq"].is_u64() => verdicts.push(data),
                    Some(data) if column(&data["regions"], "status") == wanted => return Some(()),
                    _ => {}
                }
            }
            None
        });
        verdicts
    }
}

/// One field of each row, with spaces between.
pub fn column(rows: &Value, field: &str) -> String {
    let text = |row: &Value| row[field].as_str().map_or(row[field].to_string(), Into::into);
    Vec::from_iter(rows.as_array().into_iter().flatten().map(text)).join(" ")
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.running.clear();
        self.links.iter().flatten().chain([&self.link_to_us]).for_each(|link| link.let_all_pass());
        let logs = fs::read_dir(&self.dir).unwrap().flatten().map(|entry| entry.path());
        for log in logs.filter(|path| path.extension().is_some_and(|it| it == "log") && thread::panicking()) {
            eprintln!("--- {}\n{}", log.display(), fs::read_to_string(&log).unwrap());
        }
    }
}

/// Each router samples 500 downloads a second, and 100 SYNs of each flood in its region.
fn export(floods: Weak<Floods>) {
    let (socket, began, mut counts) = (UdpSocket::bind("127.0.0.1:0").unwrap(), Instant::now(), [0_u32; 13]);
    for round in 1.. {
        let Some(floods) = floods.upgrade().map(|floods| floods.lock().unwrap().clone()) else { return };
        let is_silent =
            |router: &u32| floods.iter().any(|it| it.1.is_unspecified() && it.0.parse() == Ok(*router));
        for router in (1..=12_u32).filter(|router| !is_silent(router)) {
            let (region, _, port) = REGIONS[(router as usize - 1) / 4];
            let calm = (0..10).map(|k| (0xc612_0000 | ((round * 10 + k) * 977 % 65_536), 1000, 0x10));
            let own = floods.iter().filter(|flood| flood.0 == region || flood.0.parse() == Ok(router));
            let packets: Vec<_> =
                calm.chain(own.flat_map(|flood| [(flood.1.to_bits(), 40, 0x02); 2])).collect();
            let mut words = vec![5, 1, 0x0a00_0000 | router, 0, round, round * 20, packets.len() as u32];
            for (destination, size, flags) in packets {
                let count = &mut counts[router as usize];
                *count += 1;
                words.extend([1, 72, *count, 1, 1000, *count * 1000, 0, 1, 2, 1, 3, 32, size, 6]);
                words.extend([count.wrapping_mul(0x9e37_79b1), destination, 40_000, 443, flags, 0]);
            }
            _ = socket
                .send_to(&Vec::from_iter(words.into_iter().flat_map(u32::to_be_bytes)), ("127.0.0.1", port));
        }
        thread::sleep((ROUND * round).saturating_sub(began.elapsed()));
    }
}
