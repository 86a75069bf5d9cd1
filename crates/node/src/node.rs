//! One server's logic, as a state machine: give it inputs and the time, then poll it until it is idle.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwatch_ledger::{self as ledger, Batch, Ledger, Roles, Standing, Stored};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, Now, TICK};
use floodwatch_model::topology::{MAX_REGIONS, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::view::{CellView, ClusterView, RegionView, ServerView};

use crate::feed::{Feed, RECENT};
use crate::message::Message;
use crate::outbox::Outbox;
use crate::peers::{Peer, Peers};
use crate::publisher::Publisher;
use crate::quorum::{Quorum, Ticket};
use crate::region::Region;
use crate::status::{self, Reason};
use crate::views::Views;

/// Every so many ticks the node renews its lease on the ledger, and repeats unrecorded floods.
const TICKS_PER_HEARTBEAT: u64 = 2;

/// What the shell around a node must do.
#[derive(Debug)]
pub enum Action {
    /// May be dropped if the link is down or full.
    Send { to: ServerName, message: Message },
    /// Send it to every other server.
    Broadcast(Message),
    /// Write and sync it, then call [`Node::on_synced`]. Stop the server if that fails.
    Write(Batch),
    /// Read that page of the store, and send it as `Message::Ledger(ledger::Message::history(page))`.
    SendHistory { to: ServerName, region: RegionName, after: u64, limit: usize },
    /// Give it to every subscriber, in place of the last one.
    Publish(Arc<Feed>),
    /// Answers every read up to and including `up_to`.
    Answer { up_to: Ticket, feed: Arc<Feed> },
    /// Tell this server's judge of the cell to let its vantages relearn.
    Relearn(CellName),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no cell named {0}")]
pub struct UnknownCell(pub CellName);

pub struct Node {
    topology: Arc<Topology>,
    me: ServerName,
    ledger: Ledger,
    quorum: Quorum,
    regions: BTreeMap<RegionName, Region>,
    /// Regions whose owed verdict may have changed since the ledger was last told.
    stirred: BTreeSet<RegionName>,
    views: Views,
    peers: Peers,
    outbox: Outbox,
    publisher: Publisher,
    feed_due: bool,
    actions: VecDeque<Action>,
    ticks: u64,
    next_tick: Mono,
    #[cfg(feature = "planted")]
    bug: Option<crate::Bug>,
}

impl Node {
    /// `stored` is what this server's disk holds. `nonce` must be drawn at random for each start.
    pub fn new(topology: Arc<Topology>, me: ServerName, stored: Stored, nonce: u64) -> Self {
        let region = |name: &RegionName| {
            (name.clone(), Region::new(name.clone(), topology.cells_of(name).map(|cell| cell.name.clone())))
        };
        let mut publisher = Publisher::default();
        stored.heads().for_each(|head| publisher.show(head.clone()));
        let ledger = Ledger::new(Roles::of(&topology, &me), stored, nonce);
        Self {
            regions: topology.regions().iter().map(region).collect(),
            topology,
            me,
            ledger,
            publisher,
            quorum: Quorum::default(),
            stirred: BTreeSet::new(),
            views: Views::default(),
            peers: Peers::default(),
            outbox: Outbox::default(),
            feed_due: false,
            actions: VecDeque::new(),
            ticks: 0,
            next_tick: Mono::default(),
            #[cfg(feature = "planted")]
            bug: None,
        }
    }

    /// Call it before the first input.
    #[cfg(feature = "planted")]
    pub fn plant(&mut self, bug: crate::Bug) {
        if let crate::Bug::Ledger(bug) = bug {
            self.ledger.plant(bug);
        }
        self.bug = Some(bug);
    }

    /// Takes a finding of one of this server's own judges.
    pub fn on_finding(&mut self, now: Now, finding: Finding) {
        self.take_finding(now, &finding);
        self.peers.on_finding(now.mono, &self.me, finding.seen);
        let is_alarm_open = status::is_alarm(self.ledger.head(&finding.region));
        self.outbox.add_finding(finding, is_alarm_open);
    }

    /// Takes what one of this server's own judges says about a region's victims.
    pub fn on_victims(&mut self, _now: Now, _news: floodwatch_model::attack::VictimNews) {}

    /// Takes the gauges of one of this server's own judges, about four times a second.
    pub fn on_view(&mut self, now: Now, view: CellView) {
        self.views.add(now.mono, &self.me, &view);
        self.outbox.add_view(view);
    }

    pub fn on_message(&mut self, now: Now, from: &ServerName, message: Message) {
        match message {
            Message::Ledger(message) => {
                self.ledger.set_time(now.mono);
                self.ledger.on_message(from, message);
            }
            Message::News { ready, clock, findings, views } => {
                self.peers.insert(from, Peer { heard: now.mono, ready, clock });
                if let Some(finding) = findings.last() {
                    self.peers.on_finding(now.mono, from, finding.seen);
                }
                findings.iter().for_each(|finding| self.take_finding(now, finding));
                views.iter().for_each(|view| self.views.add(now.mono, from, view));
            }
            Message::Unrecorded(floods) => {
                for flood in &floods {
                    if let Some(region) = self.region_of(flood) {
                        region.on_relayed(flood);
                    }
                }
            }
            Message::Relearn(cell) => self.actions.push_back(Action::Relearn(cell)),
        }
    }

    /// The last [`Action::Write`] is durable.
    pub fn on_synced(&mut self) {
        self.ledger.on_synced();
    }

    /// Starts a linearizable read. It is answered within 750 ms, with an unconfirmed feed if need be.
    /// Concurrent reads share one round of messages and one answer.
    pub fn read(&mut self, now: Now) -> Ticket {
        self.quorum.begin_read(self.ledger.read(), now.mono)
    }

    /// Passes an operator's command to each judge of the cell, and returns those that are reachable.
    pub fn relearn(&mut self, now: Now, cell: &CellName) -> Result<Vec<ServerName>, UnknownCell> {
        let found = self.topology.cells().iter().find(|c| c.name == *cell);
        let judges = &found.ok_or_else(|| UnknownCell(cell.clone()))?.judges;
        self.actions.extend(judges.iter().map(|judge| match *judge == self.me {
            true => Action::Relearn(cell.clone()),
            false => Action::Send { to: judge.clone(), message: Message::Relearn(cell.clone()) },
        }));
        Ok(judges.iter().filter(|judge| self.readiness(now, judge).is_some()).cloned().collect())
    }

    /// When [`Node::poll`] must be called, at the latest.
    pub fn next_timer(&self) -> Mono {
        self.next_tick
    }

    /// Call it after each batch of inputs and at `next_timer`, until it returns none.
    pub fn poll(&mut self, now: Now) -> Option<Action> {
        let is_tick = now.mono >= self.next_tick;
        let news =
            (is_tick || self.outbox.is_urgent()).then(|| self.outbox.take(self.is_ready(now), now.wall));
        self.actions.extend(news.map(Action::Broadcast));
        if is_tick {
            self.peers.compare_clocks(now, &self.me);
            self.tick(self.peers.correct(now));
        }
        let now = self.peers.correct(now);
        if let Some(action) = self.actions.pop_front().or_else(|| self.poll_ledger(now)) {
            return Some(action);
        }
        let feed = std::mem::take(&mut self.feed_due).then(|| self.feed(now))?;
        self.publisher.admit(now.mono, &feed).then_some(Action::Publish(feed))
    }

    /// Whether this server has caught up with the ledger, and a majority still stands behind it.
    pub fn is_ready(&self, now: Now) -> bool {
        self.quorum.confirmed_for(now.mono).is_some()
    }

    pub fn standing(&self) -> Standing {
        self.ledger.standing()
    }

    /// None for a region that is not configured. A cell whose judges are all silent is left out.
    pub fn region_view(&self, now: Now, region: &RegionName) -> Option<RegionView> {
        let cells = self.topology.cells_of(region).filter_map(|cell| self.views.get(now.mono, &cell.name));
        let known = self.topology.regions().contains(region);
        known.then(|| RegionView { region: region.clone(), cells: cells.cloned().collect() })
    }

    /// `api` gives the base URL of a server's API.
    pub fn cluster_view(&self, now: Now, api: impl Fn(&ServerName) -> String) -> ClusterView {
        let servers = self.topology.servers().iter().map(|server| {
            let readiness = self.readiness(now, &server.name);
            ServerView {
                name: server.name.clone(),
                api: api(&server.name),
                member: server.member,
                reachable: readiness.is_some(),
                ready: readiness == Some(true),
            }
        });
        ClusterView {
            cluster: self.topology.cluster().clone(),
            server: self.me.clone(),
            servers: servers.collect(),
        }
    }

    /// None for a server that cannot be reached.
    fn readiness(&self, now: Now, server: &ServerName) -> Option<bool> {
        if *server == self.me {
            return Some(self.is_ready(now));
        }
        self.peers.readiness(now.mono, server)
    }

    fn take_finding(&mut self, now: Now, finding: &Finding) {
        #[cfg(feature = "planted")]
        let finding = &*crate::planted::bend(self.bug, finding);
        if let Some(region) = self.region_of(finding) {
            region.on_finding(now, finding);
        }
    }

    /// A flood is acted on at once, and calm at the next tick. In a rolling change, a flood may come
    /// from a region that this server does not have yet.
    fn region_of(&mut self, finding: &Finding) -> Option<&mut Region> {
        let name = &finding.region;
        if finding.ruling == Ruling::Attack {
            if self.regions.len() < 2 * MAX_REGIONS {
                self.regions
                    .entry(name.clone())
                    .or_insert_with(|| Region::new(name.clone(), std::iter::empty()));
            }
            self.stirred.insert(name.clone());
        }
        self.regions.get_mut(name)
    }

    fn tick(&mut self, now: Now) {
        self.next_tick =
            Some(self.next_tick + TICK).filter(|&next| next > now.mono).unwrap_or(now.mono + TICK);
        self.ledger.on_tick();
        if let Some(up_to) = self.quorum.time_out(now.mono) {
            let feed = self.feed(now);
            self.actions.push_back(Action::Answer { up_to, feed });
        }
        for (name, region) in &mut self.regions {
            region.expire(now, self.ledger.head(name));
            propose(&mut self.ledger, name, region, now);
        }
        if self.ticks.is_multiple_of(TICKS_PER_HEARTBEAT) {
            self.quorum.begin_heartbeat(self.ledger.read(), now.mono);
            self.repeat_unrecorded(now);
        }
        self.ticks += 1;
        self.feed_due = true;
    }

    fn repeat_unrecorded(&mut self, now: Now) {
        let floods =
            self.regions.iter().flat_map(|(name, region)| region.to_relay(now, self.ledger.head(name)));
        let floods: Vec<_> = floods.collect();
        for to in self.topology.members().filter(|&member| *member != self.me && !floods.is_empty()) {
            self.actions
                .push_back(Action::Send { to: to.clone(), message: Message::Unrecorded(floods.clone()) });
        }
    }

    /// Proposals wait until the ledger is idle, so that a page of history costs one and not thousands.
    fn poll_ledger(&mut self, now: Now) -> Option<Action> {
        self.ledger.set_time(now.mono);
        loop {
            match self.ledger.poll() {
                Some(ledger::Action::Send { to, message }) => {
                    return Some(Action::Send { to, message: Message::Ledger(message) });
                }
                Some(ledger::Action::Write(batch)) => return Some(Action::Write(batch)),
                Some(ledger::Action::SendHistory { to, region, after, limit }) => {
                    return Some(Action::SendHistory { to, region, after, limit });
                }
                Some(ledger::Action::Chosen(verdicts)) => {
                    let name = &verdicts[0].region;
                    if let Some(region) = self.regions.get_mut(name) {
                        region.on_recorded(now.mono);
                    }
                    self.stirred.insert(name.clone());
                    let recent = &verdicts[verdicts.len().saturating_sub(RECENT)..];
                    recent.iter().for_each(|verdict| self.publisher.show(verdict.clone()));
                    self.feed_due = true;
                }
                Some(ledger::Action::ReadDone(id)) => {
                    if let Some(up_to) = self.quorum.on_done(id) {
                        return Some(Action::Answer { up_to, feed: self.feed(now) });
                    }
                }
                None => {
                    let name = self.stirred.pop_first()?;
                    if let Some(region) = self.regions.get(&name) {
                        propose(&mut self.ledger, &name, region, now);
                    }
                }
            }
        }
    }

    fn feed(&mut self, now: Now) -> Arc<Feed> {
        let regions = self.topology.regions().iter().map(|name| self.status(now, name)).collect();
        // The median, so that one region whose vantages have the wrong time does not set it.
        let mut times: Vec<_> =
            self.regions.values().filter_map(|region| Some(region.time(now)?.now)).collect();
        times.sort_unstable();
        let now_ms = times.get(times.len() / 2).copied().unwrap_or(now.wall);
        self.publisher.feed(Statuses { regions, now_ms, ledger: None }, self.is_ready(now))
    }

    fn status(&self, now: Now, name: &RegionName) -> RegionStatus {
        let head = self.publisher.head(name);
        let Some(confirmed_for) = self.quorum.confirmed_for(now.mono) else {
            let reason = match self.standing() {
                Standing::Ready => Reason::NoQuorum,
                standing => Reason::Ledger(standing.to_string()),
            };
            return status::unconfirmed(name, head, &reason);
        };
        let lease =
            self.regions[name].lease(now, head, confirmed_for, |cell| self.views.explain(now.mono, cell));
        status::confirmed(name, head, &lease)
    }
}

fn propose(ledger: &mut Ledger, name: &RegionName, region: &Region, now: Now) {
    match region.owed(now, ledger.head(name)) {
        Some(verdict) => ledger.propose(verdict),
        None => ledger.withdraw(name),
    }
}
