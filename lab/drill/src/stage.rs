//! A run's folder: the scenario, the deployment that plays it, `run.json`, logs and records.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_audit::UnixUs;
use floodwatch_client::Client;
use floodwatch_config::{read_text, replace};
use floodwatch_model::topology::{Collector, Topology};
use floodwatch_routers::Script;
use floodwatch_setup::Deployment;
use floodwatch_synth::{Scenario, World};
use serde::{Deserialize, Serialize};

pub const DEPLOYMENT: &str = "deployment";
pub const SCENARIO: &str = "deployment/scenario.toml";
pub const LOGS: &str = "logs";
pub const RECORDS: &str = "records";
const RUN: &str = "run.json";
const LOCK: &str = ".floodwatch-drill";

/// How often a part that waits for t0 looks for `run.json`.
pub const RUN_POLL: Duration = Duration::from_millis(200);

/// `run.json`, which announces t0.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub t0_unix_ms: f64,
    pub token: Option<String>,
    pub servers: Vec<RunServer>,
}

#[derive(Serialize, Deserialize)]
pub struct RunServer {
    pub api: String,
    pub pid: u32,
}

/// Takes a folder for a new run, for as long as the returned file is open. It removes what an
/// earlier run left there, and nothing else.
pub fn claim(dir: &Path) -> Result<File> {
    let ours = [RUN, DEPLOYMENT, LOGS, RECORDS].map(|name| dir.join(name));
    if let Some(taken) = ours.iter().find(|path| path.exists()) {
        ensure!(dir.join(LOCK).exists(), "{} is not from a drill: choose another folder", taken.display());
    }
    let lock = fs::create_dir_all(dir)
        .and_then(|()| File::create(dir.join(LOCK)))
        .with_context(|| format!("cannot write in {}", dir.display()))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another drill is running in {}", dir.display()),
        locked => locked?,
    }
    for path in ours.iter().filter(|path| path.exists()) {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    fs::create_dir(dir.join(LOGS))?;
    fs::create_dir(dir.join(RECORDS))?;
    Ok(lock)
}

/// A prepared folder.
pub struct Stage {
    pub dir: PathBuf,
    pub world: World,
    pub deployment: Deployment,
}

impl Stage {
    pub fn open(dir: &Path) -> Result<Self> {
        let world = World::new(&Scenario::load(&dir.join(SCENARIO))?);
        Ok(Self { dir: dir.into(), world, deployment: Deployment::open(&dir.join(DEPLOYMENT))? })
    }

    pub fn scenario(&self) -> &Scenario {
        self.world.scenario()
    }

    pub fn topology(&self) -> &Topology {
        self.deployment.topology()
    }

    /// None if the scenario has no routers.
    pub fn script(&self) -> Option<Arc<Script>> {
        Script::new(self.scenario()).map(Arc::new)
    }

    /// In the order of the scenario's numbers.
    pub fn collectors(&self) -> &[Collector] {
        self.topology().collectors()
    }

    pub fn server_count(&self) -> usize {
        self.topology().servers().len()
    }

    pub fn server_config(&self, server: usize) -> PathBuf {
        self.deployment.server_path(&self.topology().servers()[server].name)
    }

    /// Whether the whole cluster is on this machine, so that the drill must play the network too.
    pub fn is_local(&self) -> bool {
        !self.deployment.cluster().leaves_loopback()
    }

    /// The one-way delay that the drill adds. Between real hosts, the network supplies its own.
    pub fn added_delay(&self) -> Duration {
        Duration::from_secs_f64(if self.is_local() { self.scenario().network.rtt_ms / 2e3 } else { 0.0 })
    }

    /// The servers' base URLs, with no slash at the end.
    pub fn apis(&self) -> Vec<String> {
        let servers = self.deployment.cluster().servers.iter();
        servers.map(|server| server.api.as_str().trim_end_matches('/').to_owned()).collect()
    }

    pub fn client(&self) -> Result<Client> {
        let file = self.deployment.reader_file();
        let token = file.token.as_ref().map(|token| token.expose());
        Ok(Client::new(&self.apis(), token, file.ca.as_ref().map(String::as_bytes))?)
    }

    pub fn announce(&self, run: &Run) -> Result<()> {
        replace(&self.dir.join(RUN), &serde_json::to_vec_pretty(run)?)
    }
}

/// The t0 of the run in `dir`, once it is announced.
pub fn announced_t0(dir: &Path) -> Option<UnixUs> {
    let run: Run = serde_json::from_str(&read_text(&dir.join(RUN)).ok()?).ok()?;
    Some(UnixUs((run.t0_unix_ms * 1e3) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_cleared_only_of_an_earlier_run() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, notes) = (dir.path(), dir.path().join("notes.txt"));
        fs::write(&notes, "mine").unwrap();
        let lock = claim(dir).unwrap();
        fs::write(dir.join(RUN), "{}").unwrap();
        assert!(claim(dir).unwrap_err().to_string().contains("another drill is running"));
        assert!(dir.join(RUN).exists());
        drop(lock);
        claim(dir).unwrap();
        assert!(!dir.join(RUN).exists() && notes.exists());
    }

    #[test]
    fn somebody_elses_logs_are_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(LOGS)).unwrap();
        assert!(claim(dir.path()).unwrap_err().to_string().contains("is not from a drill"));
        assert!(dir.path().join(LOGS).exists());
    }
}
