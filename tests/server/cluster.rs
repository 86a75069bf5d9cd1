//! Three servers with two regions, on ports that no other test uses.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use floodwatch_config::{ClusterFile, ServerFile, parse_toml, read_toml, write_toml};
use floodwatch_ledger::LedgerId;
use floodwatch_model::attack::Basis;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::Epoch;
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_record::{Begin, Change, End, Entry, Key, Profile, Record};
use floodwatch_setup::Deployment;
use floodwatch_store::{Folder, Founding, Store, Upkeep};
use reqwest::blocking::{Client, RequestBuilder};
use tempfile::TempDir;

use crate::support::{FLOODWATCH, Process, private_address, wait_for};

pub const SERVERS: std::ops::Range<usize> = 0..3;
/// The identity of a ledger that was preloaded.
pub const PRELOADED: LedgerId = LedgerId([1; 16]);

pub struct Cluster {
    pub deployment: Deployment,
    pub http: Client,
    servers: [Option<Process>; 3],
    dir: TempDir,
}

fn layout(scheme: &str) -> ClusterFile {
    let servers = SERVERS.map(|k| {
        let [reports, peer, api] = std::array::from_fn(|_| private_address());
        format!(
            "[[server]]\nname = 's{k}'\nmember = true\n\
             reports = '{reports}'\npeer = '{peer}'\napi = '{scheme}://{api}'\n"
        )
    });
    let cells = [(0, "1-20"), (1, "21-40")]
        .map(|(k, vantages)| format!("[[cell]]\nname = 'c{k}'\nregion = 'r{k}'\nvantages = '{vantages}'\n"));
    parse_toml(&format!("name = 'test'\nrevision = 1\n{}{}", servers.collect::<String>(), cells.concat()))
        .unwrap()
}

fn made_up(seq: u64) -> Record {
    let (victim, profile, at) =
        (Some("192.0.2.1/32".parse().unwrap()), Profile::default(), Epoch(seq).start());
    let mut record = Record::migrated(&Verdict::plain(
        "r0".parse().unwrap(),
        seq,
        Epoch(seq),
        Ruling::Clear,
        Default::default(),
    ));
    if seq % 2 == 1 {
        record.status = Ruling::Attack;
        record.began.push(Begin {
            victim,
            customer: Some("acme".into()),
            basis: Basis::Cell,
            is_slow: false,
            began: at,
            profile,
            within: None,
        });
    } else {
        let last = Change { key: Key { seq: seq - 1, place: 1 }, victim, profile };
        record.ended.push(End { last, began: None, ended: at, calm_until: at });
    }
    record
}

impl Cluster {
    /// Written but not started. With "https" it has TLS everywhere, and tokens.
    pub fn write(scheme: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let deployment = Deployment::create(dir.path(), layout(scheme)).unwrap();
        deployment.write_servers_and_clients().unwrap();
        let mut http = Client::builder().no_proxy().timeout(Duration::from_secs(60));
        if let Some(ca) = deployment.reader_file().ca {
            http = http.add_root_certificate(reqwest::Certificate::from_pem(ca.as_bytes()).unwrap());
        }
        Self { deployment, http: http.build().unwrap(), servers: Default::default(), dir }
    }

    pub fn running() -> Self {
        Self::write("http").started()
    }

    pub fn started(mut self) -> Self {
        SERVERS.for_each(|k| self.restart(k));
        SERVERS.for_each(|k| self.wait_until_ready(k));
        self
    }

    pub fn command(&self, server: usize) -> Command {
        let mut command = Command::new(FLOODWATCH);
        command.arg("server").arg("--config").arg(self.file_of(server));
        command
    }

    pub fn restart(&mut self, server: usize) {
        self.kill(server);
        self.start_logging_to(server, File::create(self.path(&format!("{server}.log"))).unwrap());
    }

    pub fn start_logging_to(&mut self, server: usize, log: File) {
        self.servers[server] = Some(Process::start(self.command(server).stderr(log)));
    }

    pub fn kill(&mut self, server: usize) {
        self.servers[server] = None;
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn file_of(&self, server: usize) -> PathBuf {
        self.deployment.server_path(&self.deployment.cluster().servers[server].name)
    }

    pub fn edit_server(&self, server: usize, edit: impl FnOnce(&mut ServerFile)) {
        let mut file = read_toml(&self.file_of(server)).unwrap();
        edit(&mut file);
        write_toml(&self.file_of(server), &file).unwrap();
    }

    /// Servers see the change when they next start.
    pub fn edit_cluster(&self, edit: impl FnOnce(&mut ClusterFile)) {
        let mut file = read_toml(&self.path("cluster.toml")).unwrap();
        edit(&mut file);
        write_toml(&self.path("cluster.toml"), &file).unwrap();
    }

    /// Gives every stopped server this many verdicts in r0, an even number: attacks that begin and end in turn.
    pub fn preload(&self, count: u64) {
        let topology = self.deployment.topology();
        for k in SERVERS {
            let folder = Folder::writable(&self.path(&format!("data/s{k}"))).unwrap();
            let (store, _) = Store::open(folder, topology.cluster()).unwrap();
            let mut founding = Founding::anew(&store).unwrap();
            (1..=count).for_each(|seq| founding.push(&Entry::Verdict(made_up(seq))).unwrap());
            founding.finish_as(PRELOADED, topology.members().cloned()).unwrap();
            Upkeep::finish(&store).unwrap();
        }
    }

    pub fn api_address(&self, server: usize) -> SocketAddr {
        self.deployment.cluster().servers[server].api_address().unwrap().listen()
    }

    pub fn url(&self, server: usize, path: &str) -> String {
        format!("{}{}", self.deployment.cluster().servers[server].api, &path[1..])
    }

    /// With the read token, if there is one.
    pub fn get(&self, server: usize, path: &str) -> RequestBuilder {
        let request = self.http.get(self.url(server, path));
        match self.deployment.reader_file().token {
            Some(token) => request.bearer_auth(token.expose()),
            None => request,
        }
    }

    pub fn admin(&self, server: usize, path: &str) -> RequestBuilder {
        self.as_admin(reqwest::Method::POST, server, path)
    }

    pub fn as_admin(&self, method: reqwest::Method, server: usize, path: &str) -> RequestBuilder {
        self.http
            .request(method, self.url(server, path))
            .bearer_auth(self.deployment.admin_file().token.unwrap().expose())
    }

    pub fn is_ready(&self, server: usize) -> bool {
        self.get(server, "/readyz").send().is_ok_and(|answer| answer.status().is_success())
    }

    pub fn wait_until_ready(&self, server: usize) {
        wait_for("a server to be ready", || self.is_ready(server));
    }

    /// Of r0.
    pub fn status(&self, server: usize) -> Option<RegionStatus> {
        self.get(server, "/v1/regions").send().ok()?.json::<Statuses>().ok()?.regions.into_iter().next()
    }

    /// Until r0 reads so on every server that runs.
    pub fn wait_until_reading(&self, wanted: Status) {
        for k in SERVERS.filter(|&k| self.servers[k].is_some()) {
            wait_for(&format!("{wanted:?} on s{k}"), || self.status(k).is_some_and(|s| s.status == wanted));
        }
    }

    pub fn wait_until_logged(&self, server: usize, text: &str) {
        wait_for(&format!("s{server} to log {text:?}"), || self.log(server).contains(text));
    }

    fn log(&self, server: usize) -> String {
        fs::read_to_string(self.path(&format!("{server}.log"))).unwrap_or_default()
    }

    /// `series` is a name without its prefix, with its labels.
    pub fn metric(&self, server: usize, series: &str) -> f64 {
        let text = self.get(server, "/metrics").send().unwrap().text().unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("floodwatch_{series} ")));
        value.map_or(0.0, |value| value.parse().unwrap())
    }

    pub fn resident_kib(&self, server: usize) -> u64 {
        let pid = self.servers[server].as_ref().unwrap().0.id();
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for k in SERVERS {
            self.kill(k);
            eprintln!("--- s{k}\n{}", self.log(k));
        }
    }
}
