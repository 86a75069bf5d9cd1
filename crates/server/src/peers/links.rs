//! The sending ends: a link to each server of the revision in force.
//!
//! A peer with a newer revision is also dialled, at the address that it gives. So a member that has moved
//! is reached even while the log cannot commit the move without it. So is one that the log admits and our own
//! file, which was never applied, does not list.
//!
//! Two machines may have one name, if the one that was replaced boots again. Only the one that we dial is heard.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use floodwatch_config::{Address, ServerConfig};
use floodwatch_model::names::ServerName;
use floodwatch_model::topology::MAX_SERVERS;
use floodwatch_node::Message;
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::{info, warn};

use super::datagrams::{Datagrams, Key};
use super::hello::{Conflict, Hello};
use super::knock::REDIAL;
use super::local::Local;
use crate::metrics::{LinkMetrics, Metrics};

const QUEUE: usize = 1024;

pub struct Links {
    local: Arc<Local>,
    socket: Option<Arc<UdpSocket>>,
    metrics: Arc<Metrics>,
    table: Mutex<Table>,
    /// Tells of each change in whom we dial, or reach.
    changes: watch::Sender<()>,
}

struct Table {
    config: Arc<ServerConfig>,
    /// Of the peers whose word on their own address counts.
    greetings: BTreeMap<ServerName, Hello>,
    links: BTreeMap<ServerName, Link>,
}

struct Link {
    queue: mpsc::Sender<Message>,
    dialler: Arc<Dialler>,
    /// They end with the link.
    _tasks: JoinSet<()>,
}

struct Dialler {
    peer: ServerName,
    address: Address,
    datagrams: Arc<Datagrams>,
    /// Tells it that its peer is back.
    redial: Notify,
    /// The greeting of the process that answers, while the link is up.
    reached: Mutex<Option<Hello>>,
    changes: watch::Sender<()>,
    metrics: LinkMetrics,
}

impl Links {
    pub fn new(
        local: Arc<Local>,
        socket: Option<Arc<UdpSocket>>,
        metrics: Arc<Metrics>,
        config: Arc<ServerConfig>,
    ) -> Self {
        let table = Table { config, greetings: BTreeMap::new(), links: BTreeMap::new() }.into();
        let links = Self { local, socket, metrics, table, changes: Default::default() };
        links.align(&mut links.table.lock());
        links
    }

    pub fn reconfigure(&self, config: Arc<ServerConfig>) {
        let mut table = self.table.lock();
        table.config = config;
        self.align(&mut table);
    }

    /// A peer has dialled this server, and proved its name.
    pub fn on_greeted(&self, theirs: &Hello) -> Result<(), Conflict> {
        let mut table = self.table.lock();
        table.check_machine(theirs)?;
        table.greetings.remove(&theirs.server);
        if table.greetings.len() < MAX_SERVERS {
            table.greetings.insert(theirs.server.clone(), theirs.clone());
        }
        self.align(&mut table);
        if let Some(Link { dialler, .. }) = table.links.get(&theirs.server) {
            theirs.datagrams.clone().into_iter().for_each(|key| dialler.datagrams.trust(key));
            dialler.redial.notify_waiters();
        }
        Ok(())
    }

    /// Ends when another machine has taken the place of the one that sent this greeting.
    pub async fn until_replaced(&self, theirs: &Hello) -> Conflict {
        let mut changes = self.changes.subscribe();
        loop {
            if let Err(conflict) = self.table.lock().check_machine(theirs) {
                return conflict;
            }
            _ = changes.changed().await;
        }
    }

    fn align(&self, Table { config, greetings, links }: &mut Table) {
        let ours = self.local.hello();
        greetings.retain(|peer, theirs| {
            theirs.revision > config.topology.revision()
                || (!config.peers.contains_key(peer) && ours.check(theirs).is_ok())
        });
        let mut wanted = config.peers.clone();
        for (peer, address) in
            greetings.iter().filter_map(|(peer, theirs)| Some((peer, theirs.address.as_ref()?)))
        {
            // Nothing leaves loopback without TLS.
            if address.is_loopback() || config.peer_tls.is_some() {
                wanted.insert(peer.clone(), config.file.peers.get(peer).unwrap_or(address).clone());
            }
        }
        for (peer, _) in links.extract_if(.., |peer, _| !wanted.contains_key(peer)) {
            self.metrics.forget_link(&peer);
        }
        let count = wanted.len();
        for (peer, address) in wanted {
            let old = links.get(&peer).map(|link| &link.dialler);
            if old.is_some_and(|old| old.address == address) {
                continue;
            }
            let metrics = self.metrics.link(&peer);
            metrics.up.set(0);
            let datagrams = old.map_or_else(
                || Datagrams::new(self.socket.clone(), metrics.clone()).into(),
                |old| old.datagrams.clone(),
            );
            let (redial, reached, changes) = (Notify::new(), Mutex::default(), self.changes.clone());
            let dialler = Arc::new(Dialler {
                peer: peer.clone(),
                address,
                datagrams,
                redial,
                reached,
                changes,
                metrics,
            });
            let ((sender, queue), mut tasks) = (mpsc::channel(QUEUE), JoinSet::new());
            tasks.spawn(dialler.clone().keep_dialling(self.local.clone(), queue));
            tasks.spawn(dialler.datagrams.clone().keep_sending(count));
            links.insert(peer, Link { queue: sender, dialler, _tasks: tasks });
        }
        self.changes.send_replace(());
    }

    pub fn addresses(&self) -> Vec<(ServerName, Address)> {
        self.table
            .lock()
            .links
            .iter()
            .map(|(peer, link)| (peer.clone(), link.dialler.address.clone()))
            .collect()
    }

    pub fn send(&self, to: &ServerName, message: Message) {
        let table = self.table.lock();
        let Some(link) = table.links.get(to) else { return };
        if !link.dialler.datagrams.offer(&message) && link.queue.try_send(message).is_err() {
            link.dialler.metrics.dropped.inc();
        }
    }

    /// The peer that sealed a datagram, and the message that it completes.
    pub fn open(&self, datagram: &[u8]) -> Option<(ServerName, Option<Vec<u8>>)> {
        let open = |Link { dialler, .. }: &Link| {
            Some((dialler.peer.clone(), dialler.datagrams.open(datagram).ok()?))
        };
        self.table.lock().links.values().find_map(open)
    }
}

impl Table {
    fn check_machine(&self, theirs: &Hello) -> Result<(), Conflict> {
        let listed = self.config.cluster.server(&theirs.server).ok();
        let has_moved = theirs.revision < self.config.topology.revision()
            && listed.is_some_and(|listed| Some(&listed.peer) != theirs.address.as_ref());
        let reached = self.links.get(&theirs.server).map(|link| link.dialler.reached.lock());
        let is_replaced = match reached.as_deref() {
            // It may have two addresses, or have yet to hear of its new one.
            Some(Some(reached)) if reached.process == theirs.process => false,
            Some(Some(reached)) => has_moved || reached.revision >= theirs.revision,
            _ => has_moved,
        };
        if is_replaced { Err(Conflict::Replaced(theirs.server.clone())) } else { Ok(()) }
    }
}

impl Dialler {
    async fn keep_dialling(self: Arc<Self>, local: Arc<Local>, mut queue: mpsc::Receiver<Message>) {
        let Self { peer, address, datagrams, redial, reached, changes, metrics } = &*self;
        loop {
            let key = Key::random();
            let dialled = local.dial(peer, address, local.hello().with_datagrams(key.clone())).await;
            metrics.conflict.set(dialled.as_ref().is_err_and(|error| error.is::<Conflict>()).into());
            match dialled {
                Ok((wire, at, theirs)) => {
                    *reached.lock() = Some(theirs);
                    changes.send_replace(());
                    info!("linked to {peer}");
                    metrics.up.set(1);
                    if let Err(error) = wire.send_all(&mut queue, || datagrams.on_key_taken(at, key)).await {
                        warn!("lost the link to {peer}: {error:#}");
                    }
                    metrics.up.set(0);
                    *reached.lock() = None;
                }
                Err(error) => {
                    if is_refusal(&error) {
                        datagrams.on_refused();
                    }
                    local.complain(format!("no link to {peer} at {address}: {error:#}"));
                }
            }
            while queue.try_recv().is_ok() {
                metrics.dropped.inc();
            }
            _ = timeout(REDIAL, redial.notified()).await;
        }
    }
}

/// Whether a dial failed on an answer, and not for lack of one.
fn is_refusal(error: &anyhow::Error) -> bool {
    error.is::<Conflict>() || error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::ConnectionRefused)
}
