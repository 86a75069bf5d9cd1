//! All that a hub does for one zone: the thread that copies it, the reads, the configuration, and other requests.

mod configuration;
mod driver;
mod mending;
mod reads;
mod requests;
mod sizes;

use std::sync::Arc;

use anyhow::Result;
use floodwatch_client::{Client, Contents, Follower};
use floodwatch_config::{HubFile, ZoneEntry};
use floodwatch_daemon::systemd::bad_configuration;
use floodwatch_model::time::Mono;
use floodwatch_server::SystemHost;
use floodwatch_server::shared::{Archive, Disk, DiskMetrics, keep_measuring};
use floodwatch_store::SavedVersions;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};

pub use self::configuration::Known;
use self::driver::{Driver, Input};
use self::reads::Contact;
pub use self::requests::{Reply, Request};
pub use self::sizes::Sizes;
use crate::merge::{Replica, View};

const QUEUE: usize = 64;

pub struct Zone {
    /// Its place among a view's zones.
    pub index: usize,
    pub entry: ZoneEntry,
    pub archive: Archive,
    /// None until the hub has fetched a version.
    pub known: watch::Sender<Option<Arc<Known>>>,
    /// It has no token of its own, since a request for a caller carries the caller's.
    client: Client,
    inputs: mpsc::Sender<Input>,
    saved: Mutex<SavedVersions>,
    contact: Mutex<Contact>,
    is_read_wanted: Notify,
    are_sizes_wanted: Notify,
    sizes: watch::Sender<Option<Arc<Sizes>>>,
    fresh_as_of: watch::Receiver<Option<Mono>>,
}

impl Zone {
    /// Opens the copy in `DATA/ZONE/`, which has the layout of a server's data folder.
    pub fn open(file: &HubFile, index: usize, metrics: &DiskMetrics) -> Result<(Arc<Self>, Driver)> {
        let entry = file.zones[index].clone();
        let servers: Vec<_> = entry.servers.iter().map(ToString::to_string).collect();
        let connect = |token| Client::new(&servers, token, entry.ca.as_deref().map(str::as_bytes));
        let clients = connect(None).and_then(|bare| Ok((bare, connect(Some(entry.token.expose()))?)));
        let (client, own_client) = clients.map_err(|why| bad_configuration(why.into()))?;

        let (dir, (disk_events, from_disk)) = (file.data_dir.join(entry.name.as_str()), mpsc::channel(QUEUE));
        let (disk, stored) =
            Disk::open(&dir, &entry.cluster, Arc::new(SystemHost::default()), metrics.clone(), disk_events)?;
        metrics.slots_missing.set(0);
        keep_measuring(dir, metrics.clone())?;
        let saved = SavedVersions::open(disk.store());
        let known = saved.in_force().map(|saved| Known::of(saved.clone(), None)).transpose()?;
        let mut replica = Replica::open(entry.name.clone(), &entry.regions, &stored);
        known.iter().for_each(|known| replica.on_topology(known.topology.clone()));

        let ((inputs, inbox), (fresh, fresh_as_of)) = (mpsc::channel(QUEUE), watch::channel(None));
        let zone = Arc::new(Self {
            index,
            archive: disk.archive(),
            known: watch::Sender::new(known.map(Arc::new)),
            client,
            inputs,
            saved: saved.into(),
            contact: Contact::new(servers.len()).into(),
            is_read_wanted: Notify::new(),
            are_sizes_wanted: Notify::new(),
            sizes: watch::Sender::new(None),
            fresh_as_of,
            entry,
        });
        Ok((zone.clone(), Driver { zone, client: own_client, replica, disk, inbox, from_disk, fresh }))
    }

    /// A stream of the slots after that one. `client` must have the hub's token.
    fn follower(&self, client: &Client, server: usize, after: u64) -> Follower {
        let place = format!("{}~{after}", self.entry.cluster);
        Follower::new(client.clone(), server).carrying(Contents::Slots).resuming(Some(&place))
    }

    /// Starts its tasks on the API's runtime, whose connections they keep open.
    pub fn start(self: &Arc<Self>, views: watch::Receiver<Arc<View>>) {
        tokio::spawn(self.clone().keep_reading(views.clone()));
        tokio::spawn(self.clone().keep_sampling());
        tokio::spawn(self.clone().keep_configuration(views));
    }
}
