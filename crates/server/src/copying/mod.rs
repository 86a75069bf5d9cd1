//! Copies what is kept beside the ledger from the other servers: unconfirmed floods, customers' traffic and profiles.
//!
//! Every server in reach is asked in turn, at leisure, for whatever is new. After a start or a change of members, the
//! ledger also wants one finished pass with each member that it hears. Those passes are hurried, and are synced before
//! they are reported. Until then `disk_slots_missing` is not 0, and this server does not count as one that can take
//! over from a member that leaves.

mod page;

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use floodwatch_config::Address;
use floodwatch_ledger::PassTicket;
use floodwatch_model::names::ServerName;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};

use self::page::Position;
pub use self::page::{Page, Stores, Wants};
use crate::driver::NodeHandle;
use crate::peers::{Errand, Outcome, Peers};
use crate::rota::Rota;

/// Between errands at leisure. Each costs both servers a TLS handshake, and a liar's floods never end.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// However many servers there are, each is asked this often.
const ROUND: Duration = Duration::from_secs(16);
/// How soon it notices that a pass is owed.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Votes share the link and the disk.
const MOST_BYTES_PER_SECOND: f64 = 5e6;

pub struct Copier {
    stores: Stores,
    node: NodeHandle,
    peers: Peers,
    /// Their order differs on each server, so that new members do not all load the same old one.
    sources: HashMap<ServerName, Source>,
}

#[derive(Default)]
struct Source {
    position: Position,
    /// That of the pass under way, if the ledger will count it.
    ticket: Option<PassTicket>,
    asked_at: Option<Instant>,
    is_failing: bool,
}

/// What the ledger wants now.
struct Task {
    /// None without a quorum, and while this server runs a revision that may not give it all the stores of a member.
    ticket: Option<PassTicket>,
    owed: BTreeSet<ServerName>,
    members: BTreeSet<ServerName>,
}

impl Copier {
    pub fn new(stores: Stores, node: NodeHandle, peers: Peers) -> Self {
        Self { stores, node, peers, sources: HashMap::new() }
    }

    pub async fn run(mut self) {
        let (rota, mut next_turn) =
            (Rota::new(self.node.clone(), self.peers.clone()), Instant::now() + ASK_EVERY);
        while let Some(task) = self.task().await {
            let addresses: HashMap<_, _> = self.peers.addresses().into_iter().collect();
            self.sources.retain(|name, _| addresses.contains_key(name));
            addresses.keys().for_each(|name| _ = self.sources.entry(name.clone()).or_default());
            if Instant::now() >= next_turn {
                let mut reachable = rota.reachable().await.unwrap_or_default();
                reachable.retain(|(name, _)| addresses.contains_key(name));
                if let Some((name, address)) =
                    reachable.iter().min_by_key(|(it, _)| self.sources[it].asked_at)
                {
                    self.ask(name, address, &task).await;
                }
                next_turn = Instant::now() + ASK_EVERY.min(ROUND / reachable.len().max(1) as u32);
                self.note_whether_current(&task, reachable.iter().map(|(name, _)| name));
            } else if let Some(name) = self.next_owed(&task) {
                let began = Instant::now();
                let bytes = self.ask(&name, &addresses[&name], &task).await;
                sleep(pause(bytes, began.elapsed())).await;
            } else {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    async fn task(&self) -> Option<Task> {
        let running = self.stores.profiles.config().cluster.revision;
        let task = self.node.call(move |node, now| {
            let is_current = node.is_confirmed(now) && node.revision().is_none_or(|it| it.number <= running);
            let (ticket, owed) = node.owed_passes();
            let (ticket, owed) = is_current.then_some((ticket, owed)).unzip();
            Task { ticket, owed: owed.unwrap_or_default(), members: node.needed().cloned().collect() }
        });
        task.await
    }

    /// It stays with one peer, since the others then have little to add.
    fn next_owed(&self, task: &Task) -> Option<ServerName> {
        let must_rest = |it: &Source| it.is_failing && it.asked_at.is_some_and(|at| at.elapsed() < ASK_EVERY);
        let mut ready = self.sources.iter().filter(|(_, source)| !must_rest(source)).map(|(name, _)| name);
        ready.find(|name| task.owed.contains(*name)).cloned()
    }

    /// Readers are answered from this server alone only while no member in reach has lately had more traffic.
    fn note_whether_current<'a>(&self, task: &Task, reachable: impl Iterator<Item = &'a ServerName>) {
        let members = reachable.filter(|name| task.members.contains(*name));
        let oldest = members.map(|name| self.sources[name].position.had_all_traffic_at).min().flatten();
        self.stores.profiles.set_traffic_current_at(oldest.filter(|_| task.ticket.is_some()));
    }

    /// Runs one errand, and returns how many bytes it brought.
    async fn ask(&mut self, name: &ServerName, address: &Address, task: &Task) -> usize {
        let is_owed = task.owed.contains(name);
        let source = self.sources.get_mut(name).expect("every peer has one");
        let goes_on = task.ticket.zip(source.ticket).is_some_and(|(now, began)| now.continues(began));
        if !goes_on || source.position.has_ended_pass() {
            source.position.begin_pass();
            source.ticket = task.ticket;
        }
        let copied =
            copy_page(&self.stores, &self.peers, (name, address), &mut source.position, is_owed).await;
        let was_failing = std::mem::replace(&mut source.is_failing, copied.is_err());
        source.asked_at = Some(Instant::now());
        match &copied {
            Err(why) => {
                source.ticket = None;
                if is_owed && !was_failing {
                    warn!("cannot copy traffic, profiles and unconfirmed floods from {name} yet: {why:#}");
                }
            }
            Ok(_) if is_owed => self.peers.on_copying(),
            Ok(_) => {}
        }
        if let Some(ticket) = source.ticket.filter(|_| source.position.has_ended_pass()) {
            if is_owed {
                info!("this server has the traffic, profiles and unconfirmed floods of {name}");
            }
            let name = name.clone();
            self.node.call(move |node, _| node.on_pass(name, ticket, is_owed)).await;
        }
        copied.unwrap_or(0)
    }
}

async fn copy_page(
    stores: &Stores,
    peers: &Peers,
    (name, address): (&ServerName, &Address),
    position: &mut Position,
    is_owed: bool,
) -> Result<usize> {
    let (own, mut taken) = (stores.clone(), std::mem::take(position));
    let wants;
    (wants, *position) = spawn_blocking(move || (taken.wants(&own, is_owed), taken)).await?;
    let Outcome::Copies(page) = peers.ask(name, address, &Errand::Copy(wants)).await? else {
        bail!("it gave another answer");
    };
    let (own, bytes, written);
    (own, bytes, taken) = (stores.clone(), page.bytes(), std::mem::take(position));
    (written, *position) = spawn_blocking(move || (taken.take(&own, page, is_owed), taken)).await?;
    written.map(|()| bytes)
}

/// After a hurried errand. A slow link gets a rest as long as the errand, so that its queue drains.
fn pause(bytes: usize, took: Duration) -> Duration {
    let paced = Duration::from_secs_f64(bytes as f64 / MOST_BYTES_PER_SECOND).saturating_sub(took);
    paced.max(took.min(ASK_EVERY))
}
