//! All that a hub does for one zone: the thread that copies it, the reads, the configuration, and other requests.

mod attempts;
mod configuration;
mod driver;
mod mending;
mod reads;
mod requests;
mod route;
mod sizes;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use floodwatch_client::{Client, Contents, Follower};
use floodwatch_config::{HubFile, ZoneEntry, replace_durably};
use floodwatch_daemon::systemd::bad_configuration;
use floodwatch_ledger::LedgerId;
use floodwatch_model::names::{ClusterName, ZoneName};
use floodwatch_model::time::Mono;
use floodwatch_server::SystemHost;
use floodwatch_server::shared::replica::VersionTokens;
use floodwatch_server::shared::{Archive, Disk, DiskMetrics, Saver, keep_measuring};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, Semaphore, mpsc, watch};

pub use self::configuration::Known;
use self::driver::{Driver, Input};
pub use self::requests::{Reply, Request};
use self::route::Route;
pub use self::sizes::Sizes;
use crate::merge::{Replica, View};

const QUEUE: usize = 64;

/// An eighth of a hub's turns for lists.
const TURNS_IN_TROUBLE: usize = 4;

pub struct Zone {
    /// Its place among a view's zones.
    pub index: usize,
    pub name: ZoneName,
    cluster: ClusterName,
    pub dir: PathBuf,
    pub archive: Archive,
    /// The number of the last slot that has been received, and whether `archive` has them all.
    pub received: watch::Sender<(u64, bool)>,
    /// None until the hub has fetched a version.
    pub known: watch::Sender<Option<Arc<Known>>>,
    /// The newest version that a read has told of, and in which ledger.
    heard_version: watch::Sender<Option<(LedgerId, u64)>>,
    /// The newest tokens that a read has brought, and from which ledger.
    pub heard_tokens: watch::Sender<Option<(LedgerId, VersionTokens)>>,
    entry: Mutex<ZoneEntry>,
    route: watch::Sender<Arc<Route>>,
    inputs: mpsc::Sender<Input>,
    saver: Saver,
    /// While the zone is in trouble, only so many long requests wait for it. The others get what was last known.
    pub turns_in_trouble: Semaphore,
    is_read_wanted: Notify,
    are_sizes_wanted: Notify,
    sizes: watch::Sender<Option<Arc<Sizes>>>,
    fresh_as_of: watch::Receiver<Option<Mono>>,
}

impl Zone {
    /// Opens the copy in `DATA/ZONE/`, which has the layout of a server's data folder.
    pub fn open(file: &HubFile, index: usize, metrics: &DiskMetrics) -> Result<(Arc<Self>, Driver)> {
        let entry = file.zones[index].clone();
        let (dir, (disk_events, from_disk)) = (file.data_dir.join(entry.name.as_str()), mpsc::channel(QUEUE));
        let (disk, stored) =
            Disk::open(&dir, &entry.cluster, Arc::new(SystemHost::default()), metrics.clone(), disk_events)?;
        metrics.slots_missing.set(0);
        keep_measuring(dir.clone(), metrics.clone())?;
        let saver = Saver::open(disk.store(), &metrics.full);
        let saved = saver.on_disk().in_force().cloned();
        let known = saved.as_ref().map(|saved| Known::of(saved.clone(), None)).transpose()?;
        let place = file.place_of(&entry.name).expect("the file has this zone");
        let mut replica = Replica::open(entry.name.clone(), place, &entry.regions, &stored);
        known.iter().for_each(|known| replica.on_topology(known.topology.clone()));

        let route =
            Route::new(&entry, saved.as_ref().map(|saved| &**saved.in_force())).map_err(bad_configuration)?;
        let ((inputs, inbox), (fresh, fresh_as_of)) = (mpsc::channel(QUEUE), watch::channel(None));
        let zone = Arc::new(Self {
            index,
            archive: disk.archive(),
            received: watch::Sender::new((replica.received(), true)),
            known: watch::Sender::new(known.map(Arc::new)),
            heard_version: watch::Sender::new(None),
            heard_tokens: watch::Sender::new(None),
            route: watch::Sender::new(route.into()),
            inputs,
            saver,
            turns_in_trouble: Semaphore::new(TURNS_IN_TROUBLE),
            is_read_wanted: Notify::new(),
            are_sizes_wanted: Notify::new(),
            sizes: watch::Sender::new(None),
            fresh_as_of,
            name: entry.name.clone(),
            cluster: entry.cluster.clone(),
            dir,
            entry: entry.into(),
        });
        Ok((zone.clone(), Driver { zone, replica, disk, inbox, from_disk, fresh }))
    }

    /// A file of JSON beside the copy. None if it is missing or damaged.
    pub fn read_note<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_slice(&std::fs::read(self.dir.join(name)).ok()?).ok()
    }

    pub async fn write_note(&self, name: &str, note: &impl Serialize) -> Result<()> {
        let (path, text) = (self.dir.join(name), serde_json::to_vec(note)?);
        tokio::task::spawn_blocking(move || replace_durably(&path, &text)).await?
    }

    /// A stream of the slots after that one. `client` must have the hub's token.
    fn follower(&self, client: &Client, server: usize, after: u64) -> Follower {
        let place = format!("{}~{after}", self.cluster);
        Follower::new(client.clone(), server).carrying(Contents::Slots).resuming(Some(&place))
    }

    /// Starts its tasks on the API's runtime, whose connections they keep open.
    pub fn start(self: &Arc<Self>, views: watch::Receiver<Arc<View>>) {
        tokio::spawn(self.clone().keep_noting_tokens(self.tokens()));
        tokio::spawn(self.clone().keep_reading(views.clone()));
        tokio::spawn(self.clone().keep_sampling());
        tokio::spawn(self.clone().keep_configuration(views));
    }
}
