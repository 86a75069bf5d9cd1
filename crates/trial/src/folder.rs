//! The trial's data folder, which is an ordinary deployment of one server and one collector.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    Base, ClusterFile, Outline, RouterEntry, make_private_folder, read_text, replace_durably,
};
use floodwatch_model::names::VantageId;
use floodwatch_setup::layout::{self, Addresses};
use floodwatch_setup::{Deployment, Router, Scope, import_prefixes, set_roster};

use crate::{NAME, PLACEHOLDER};

/// It marks a folder as a trial's, and is locked while that runs.
const MARK: &str = "trial.lock";
/// The highest number that a router has been given.
const LAST_VANTAGE: &str = ".last-vantage";

pub struct Folder {
    pub deployment: Deployment,
    _lock: File,
}

impl Folder {
    /// Makes the deployment, or its next revision if the options have changed.
    pub fn open(dir: &Path, api: SocketAddr, prefixes: Option<&Path>) -> Result<Self> {
        let list = prefixes.map(import_prefixes).transpose()?;
        let lock = lock(dir)?;
        let change = |cluster: &mut ClusterFile| {
            // The ledger's own revision must stay able to run, so TLS is never turned off again.
            let scheme = if api.ip().is_loopback() && !cluster.leaves_loopback() { "http" } else { "https" };
            cluster.servers[0].api = format!("{scheme}://{api}").parse()?;
            cluster.prefixes = list.map_or(cluster.prefixes.clone(), Into::into);
            anyhow::Ok(())
        };
        let deployment = if dir.join("cluster.toml").exists() {
            let scope = Scope { changes_prefixes: true, ..Scope::default() };
            Deployment::revise(dir, scope, |cluster, _| change(cluster))?.write()?
        } else {
            let mut cluster = first_cluster()?;
            change(&mut cluster)?;
            Deployment::create(dir, cluster)?
        };
        deployment.write_all()?;
        Ok(Self { deployment, _lock: lock })
    }

    /// Whether the ledger may run an earlier revision than the folder has.
    pub fn needs_apply(&self) -> Result<bool> {
        let base =
            Base::read(self.deployment.dir())?.map(|base| base.file(&Outline::default())).transpose()?;
        Ok(base.is_some_and(|base| base.revision != self.deployment.cluster().revision))
    }

    pub fn server_path(&self) -> PathBuf {
        self.deployment.server_path(&self.deployment.cluster().servers[0].name)
    }

    pub fn collector_path(&self) -> PathBuf {
        self.deployment.collector_path(&self.deployment.topology().collectors()[0])
    }

    /// What the ledger calls the collector. Where it listens is up to each start.
    pub fn collector(&self) -> SocketAddr {
        self.deployment.topology().collectors()[0].address
    }

    pub fn command_to_set_rate(&self, RouterEntry { vantage, exporter, agent, .. }: &RouterEntry) -> String {
        let addresses = [("name", agent.or(*exporter)), ("exporter", *exporter), ("agent", *agent)];
        let addresses: String =
            addresses.into_iter().filter_map(|(key, it)| Some(format!(" {key}={}", it?))).collect();
        let (collector, admin) = (self.collector(), self.deployment.admin_path());
        format!(
            "floodwatch routers add {vantage} region={NAME}{addresses} collectors={collector} sampling_rate=N --config {}",
            admin.display()
        )
    }

    pub fn roster_path(&self) -> PathBuf {
        self.deployment.dir().join("roster.csv")
    }

    /// Numbers above `highest` that no router has had, since the history names routers by theirs.
    pub fn take_numbers(&self, highest: VantageId, count: usize) -> Result<Vec<VantageId>> {
        let path = self.deployment.dir().join(LAST_VANTAGE);
        let last =
            read_text(&path).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0).max(highest.0);
        let next = last.checked_add(count as u32).context("no number is left for a router")?;
        replace_durably(&path, format!("{next}\n").as_bytes())?;
        Ok((last..next).map(|before| VantageId(before + 1)).collect())
    }
}

fn lock(dir: &Path) -> Result<File> {
    let (mark, name) = (dir.join(MARK), dir.display());
    let is_ours = mark.exists()
        || fs::read_dir(dir).into_iter().flatten().flatten().all(|file| !is_issued(&file.path()));
    ensure!(is_ours, "{name} holds the files of a deployment: give the trial another --data-dir");
    make_private_folder(dir)?;
    let file = File::create(&mark).with_context(|| format!("cannot write {}", mark.display()))?;
    ensure!(
        file.try_lock().is_ok(),
        "another trial is using {name}: stop it, or give this one another --data-dir"
    );
    Ok(file)
}

/// Whether a trial might overwrite it.
fn is_issued(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "toml") || path.ends_with("roster.csv")
}

/// The server and the collector talk on a loopback address of their own, so that their ports are free at each start.
fn first_cluster() -> Result<ClusterFile> {
    let own = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
    let probes = [(); 3].map(|()| UdpSocket::bind((own, 0)));
    let addresses = probes.iter().flatten().map(UdpSocket::local_addr).collect::<Result<Vec<_>, _>>()?;
    let [reports, peer, collector] = addresses[..] else { anyhow::bail!("cannot open a port on {own}") };
    let server = Addresses { reports: reports.into(), api: reports.into(), peer: peer.into() };
    let mut cluster = ClusterFile::new(NAME.parse()?, layout::entries(vec![server], 1)?, Vec::new());
    (cluster.tolerated_liars, cluster.max_liars) = (0.0, Some(0));
    let entry = RouterEntry {
        name: Some("no router yet".into()),
        exporter: Some(own.into()),
        ..RouterEntry::new(PLACEHOLDER)
    };
    set_roster(
        &mut cluster,
        &[Router { region: NAME.parse()?, cell: NAME.parse()?, entry, collectors: vec![collector] }],
    );
    Ok(cluster)
}
