//! A deployment of one region, handled as an operator would: by its files and commands. Server k is named sk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use floodwatch_config::{ClientFile, ClusterFile, ServerEntry, parse_toml, read_toml, write_toml};
use floodwatch_model::status::{RegionStatus, Status, Statuses, VerdictPage};
use floodwatch_model::verdict::Verdict;
use floodwatch_setup::Deployment;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reqwest::blocking::{Client, Response};
use tempfile::TempDir;

use crate::support::{Process, eventually, floodwatch, private_address, wait_for};
use crate::vantages::Vantages;

pub const TRIO: [usize; 3] = [0, 1, 2];

pub struct Site {
    pub vantages: Vantages,
    running: BTreeMap<usize, (Process, String)>,
    http: Client,
    pub token: String,
    dir: TempDir,
}

/// A member with addresses of its own. With https, the links between servers have TLS too.
pub fn server(k: usize, scheme: &str) -> ServerEntry {
    let [reports, peer, api] = std::array::from_fn(|_| private_address());
    let text = format!(
        "name = 's{k}'\nmember = true\nreports = '{reports}'\npeer = '{peer}'\napi = '{scheme}://{api}'"
    );
    parse_toml(&text).unwrap()
}

fn client(file: &ClientFile) -> Client {
    let roots = file.ca.iter().flat_map(|ca| reqwest::Certificate::from_pem_bundle(ca.as_bytes()).unwrap());
    roots
        .fold(Client::builder().no_proxy().timeout(Duration::from_secs(60)), |it, ca| {
            it.add_root_certificate(ca)
        })
        .build()
        .unwrap()
}

impl Site {
    /// Three members, written but not started.
    pub fn write(scheme: &str) -> Self {
        let cell = parse_toml("name = 'c0'\nregion = 'r0'\nvantages = '1-20'").unwrap();
        let cluster = ClusterFile::new(
            "floodwatch".parse().unwrap(),
            TRIO.map(|k| server(k, scheme)).into(),
            vec![cell],
        );
        let dir = tempfile::tempdir().unwrap();
        let deployment = Deployment::create(dir.path(), cluster).unwrap();
        deployment.write_all().unwrap();
        let admin = deployment.admin_file();
        let (http, token) = (client(&admin), admin.token.unwrap().expose().to_owned());
        Self { vantages: Vantages::start(&deployment), running: BTreeMap::new(), http, token, dir }
    }

    /// Running, with an alarm and its end on every disk.
    pub fn with_history() -> (Self, Vec<Verdict>) {
        let mut site = Self::write("http");
        site.start(&TRIO);
        let past = site.alarm_after(&[]);
        (site, past)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn data(&self, k: usize) -> PathBuf {
        self.path(&format!("data/s{k}"))
    }

    /// Restarts those that run.
    pub fn start(&mut self, servers: &[usize]) {
        self.kill(servers);
        let cluster: ClusterFile = read_toml(&self.path("cluster.toml")).unwrap();
        for &k in servers {
            let api = cluster.server(&format!("s{k}").parse().unwrap()).unwrap().api.to_string();
            let log = File::create(self.path(&format!("s{k}.log"))).unwrap();
            let process = Process::start(
                floodwatch(&self.dir, &format!("server --config server-s{k}.toml")).stderr(log),
            );
            self.running.insert(k, (process, api));
        }
    }

    pub fn kill(&mut self, servers: &[usize]) {
        self.running.retain(|k, _| !servers.contains(k));
    }

    pub fn pid(&self, k: usize) -> u32 {
        self.running[&k].0.0.id()
    }

    pub fn signal(&self, servers: &[usize], signal: Signal) {
        servers.iter().for_each(|k| kill(Pid::from_raw(self.pid(*k) as i32), signal).unwrap());
    }

    pub fn wipe(&mut self, servers: &[usize]) {
        self.kill(servers);
        servers.iter().for_each(|&k| fs::remove_dir_all(self.data(k)).unwrap());
    }

    /// Returns all that it printed.
    #[track_caller]
    pub fn run(&self, arguments: &str, exit: i32) -> String {
        let output = floodwatch(&self.dir, arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(exit), "{arguments}: {text}");
        text
    }

    #[track_caller]
    pub fn ledger(&self, k: usize, arguments: &str, exit: i32) -> String {
        self.run(&format!("ledger {arguments} --config server-s{k}.toml"), exit)
    }

    pub fn edit(&self, edit: impl FnOnce(&mut ClusterFile)) {
        let mut file = read_toml(&self.path("cluster.toml")).unwrap();
        edit(&mut file);
        write_toml(&self.path("cluster.toml"), &file).unwrap();
    }

    /// Makes the next revision, and its files.
    pub fn revise(&self, edit: impl FnOnce(&mut ClusterFile)) {
        self.edit(edit);
        self.run("init . --update", 0);
    }

    #[track_caller]
    pub fn apply(&self, exit: i32) -> String {
        self.run("apply . --config admin.toml", exit)
    }

    pub fn api(&self, k: usize) -> &str {
        &self.running[&k].1
    }

    pub fn trust_admin_file(&mut self) {
        self.http = client(&ClientFile::load(&self.path("admin.toml")).unwrap());
    }

    pub fn http(&self) -> Client {
        self.http.clone()
    }

    pub fn get(&self, k: usize, path: &str) -> Option<Response> {
        let request = self.http.get(format!("{}{}", self.running[&k].1, &path[1..])).bearer_auth(&self.token);
        request.send().and_then(Response::error_for_status).ok()
    }

    pub fn status(&self, k: usize) -> Option<RegionStatus> {
        self.get(k, "/v1/regions")?.json::<Statuses>().ok()?.regions.into_iter().next()
    }

    #[track_caller]
    pub fn wait_until_reading(&self, wanted: Status) {
        for &k in self.running.keys() {
            wait_for(&format!("{wanted:?} on s{k}"), || {
                self.status(k).is_some_and(|now| now.status == wanted)
            });
        }
    }

    #[track_caller]
    pub fn wait_for_reason(&self, k: usize, text: &str) {
        wait_for(text, || {
            self.status(k).and_then(|status| status.reason).is_some_and(|why| why.contains(text))
        });
    }

    #[track_caller]
    pub fn wait_until_logged(&self, k: usize, text: &str) {
        wait_for(&format!("s{k} to log {text:?}"), || self.log(k).contains(text));
    }

    pub fn log(&self, k: usize) -> String {
        fs::read_to_string(self.path(&format!("s{k}.log"))).unwrap_or_default()
    }

    /// `series` is a name without its prefix, with its labels.
    pub fn metric(&self, k: usize, series: &str) -> Option<f64> {
        let text = self.get(k, "/metrics")?.text().ok()?;
        text.lines().find_map(|line| line.strip_prefix(&format!("floodwatch_{series} "))?.parse().ok())
    }

    #[track_caller]
    pub fn history(&self, k: usize) -> Vec<Verdict> {
        let mut all = Vec::new();
        loop {
            let path = format!("/v1/regions/r0/verdicts?after={}", all.len());
            match eventually("a history", || self.get(k, &path)?.json::<VerdictPage>().ok()).verdicts {
                page if page.is_empty() => return all,
                page => all.extend(page),
            }
        }
    }

    /// Plays a flood. Every server that runs must show it, after `past`. Returns the history, which they share.
    #[track_caller]
    pub fn alarm_after(&self, past: &[Verdict]) -> Vec<Verdict> {
        for (flooded, status) in [(false, Status::Clear), (true, Status::Attack), (false, Status::Clear)] {
            self.vantages.order(|orders| orders.flooded = flooded);
            self.wait_until_reading(status);
        }
        let mut histories: Vec<_> = self.running.keys().map(|&k| self.history(k)).collect();
        histories.dedup();
        assert!(
            histories.len() == 1 && histories[0].starts_with(past) && histories[0].len() >= past.len() + 2
        );
        histories.remove(0)
    }

    /// Copies the deployment's own files into a folder of that name, as an administrator's backup would.
    pub fn copy_folder(&self, name: &str) {
        _ = fs::remove_dir_all(self.path(name));
        fs::create_dir(self.path(name)).unwrap();
        let files = fs::read_dir(&self.dir).unwrap().flatten().filter(|it| it.path().is_file());
        // A server's draft of a note may be gone by now.
        files.for_each(|file| _ = fs::copy(file.path(), self.path(name).join(file.file_name())));
    }

    /// Replaces a folder with a copy of another.
    pub fn copy(from: PathBuf, to: PathBuf) {
        _ = fs::remove_dir_all(&to);
        crate::support::run("cp", &format!("-aT {} {}", from.display(), to.display()));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.running.clear();
        (0..9)
            .map(|k| (k, self.log(k)))
            .filter(|(_, log)| !log.is_empty())
            .for_each(|(k, log)| eprintln!("--- s{k}\n{log}"));
    }
}
