//! One server's logic, as a state machine: give it inputs and the time, then poll it until it is idle.

mod keep;
mod ledger;
mod maintenance;
mod news;
mod orders;
mod reads;
mod revision;
mod runs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use floodwatch_ledger::{Gap, Ledger, LedgerId, Link, Members, Setup, Slot, Standing, Stored};
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::Boot;
use floodwatch_model::time::{Mono, Now, TICK, UnixMs};
use floodwatch_model::topology::{MAX_REGIONS, Topology};
use floodwatch_record::{ConfigVersion, Given, State};

use self::keep::Keeper;
pub use self::orders::OrderError;
pub use self::revision::REVISION_GRACE;
use crate::absent;
use crate::action::Action;
use crate::clock::{Clock, Time};
use crate::folding::Folding;
use crate::kept::Kept;
use crate::lease::Grounds;
use crate::message::{Body, Message};
use crate::outbox::Outbox;
use crate::publisher::Publisher;
use crate::quorum::Quorum;
use crate::region::Region;
use crate::views::Views;

/// Every so many ticks the node renews its lease on the ledger.
const TICKS_PER_HEARTBEAT: u64 = 2;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelearnError {
    #[error("there is no cell named {0}")]
    UnknownCell(CellName),
    #[error(
        "the links of region {0} show a flood, which they would learn as normal: use force only if it is none"
    )]
    AlarmOpen(RegionName),
}

/// What a server has at its start.
#[derive(Clone, Debug, Default)]
pub struct Start {
    pub stored: Stored,
    /// The last [`Action::Keep`].
    pub kept: Bytes,
    /// Founds a ledger if every member's disk is empty.
    pub token: Option<LedgerId>,
    /// Must be drawn at random for each start.
    pub nonce: u64,
}

#[derive(Clone)]
pub struct Node {
    topology: Arc<Topology>,
    me: ServerName,
    /// What the judges of each region's links were last told.
    alarms: BTreeMap<RegionName, Alarm>,
    log: Ledger,
    /// What the slots up to `applied` add up to.
    state: State,
    applied: Link,
    /// An operator's order, until the log holds it.
    wanted_version: Option<ConfigVersion>,
    /// The revisions that were replaced lately, and until when each may still be run.
    grace: Vec<(Option<u64>, Mono)>,
    /// The date of the first revision that this server has yet to take.
    superseded: Option<UnixMs>,
    is_newcomer: bool,
    wanted_orders: Vec<Given>,
    wanted_maintenance: floodwatch_record::Schedule,
    /// The number of the schedule before the one in force, and when that changed here.
    last_schedule: (u64, Mono),
    clock: Clock,
    quorum: Quorum,
    /// Empty in a node that is `folding`.
    regions: BTreeMap<RegionName, Region>,
    folding: Option<Folding>,
    /// The regions with verdicts that their pending floods have not been held against yet.
    unreviewed: BTreeSet<RegionName>,
    /// When the proposal is next worked out, if before the next tick.
    proposal_due: Option<Mono>,
    /// Since when the slot after `applied` has had a ballot.
    ballot_since: Option<Mono>,
    views: Views,
    /// When each peer's news last came, and whether it was ready.
    peers: BTreeMap<ServerName, (Mono, bool)>,
    outbox: Outbox,
    keeper: Keeper,
    publisher: Publisher,
    is_feed_due: bool,
    actions: VecDeque<Action>,
    ticks: u64,
    next_tick: Mono,
    /// Since [`Node::poll`] last returned none.
    has_ticked: bool,
    #[cfg(feature = "planted")]
    bug: Option<crate::Bug>,
}

impl Node {
    pub fn new(topology: Arc<Topology>, me: ServerName, start: Start, now: Now) -> Self {
        let kept = start.kept.clone();
        let mut node = Self::start(topology, me, start, now, None);
        node.take_kept(now, kept);
        node
    }

    /// One that records the runs of owners, and ignores [`Node::on_victims`]. It takes any number of victims, and an
    /// outage of all servers loses it no flood. No daemon makes one before the collectors send runs: see
    /// `journal/runs-and-one-fold.md`.
    pub fn folding(topology: Arc<Topology>, me: ServerName, start: Start, now: Now) -> Self {
        let folding = Folding::new(now, topology.clone(), &me, Boot(start.nonce), Kept::read(&start.kept));
        Self::start(topology, me, start, now, Some(folding))
    }

    fn start(
        topology: Arc<Topology>,
        me: ServerName,
        start: Start,
        now: Now,
        folding: Option<Folding>,
    ) -> Self {
        let Start { stored, token, nonce, .. } = start;
        let servers = topology.servers().iter().map(|server| server.name.clone()).collect();
        let setup =
            Setup { me: me.clone(), members: topology.members().cloned().collect(), servers, token, nonce };
        let mut node = Self {
            topology: topology.clone(),
            me,
            alarms: BTreeMap::new(),
            log: Ledger::new(setup, stored, now.mono),
            state: State::default(),
            applied: Link::default(),
            wanted_version: None,
            grace: Vec::new(),
            superseded: None,
            is_newcomer: false,
            wanted_orders: Vec::new(),
            wanted_maintenance: Default::default(),
            last_schedule: (0, now.mono),
            clock: Clock::new(nonce),
            quorum: Quorum::default(),
            regions: BTreeMap::new(),
            folding,
            unreviewed: BTreeSet::new(),
            proposal_due: None,
            ballot_since: None,
            views: Views::default(),
            peers: BTreeMap::new(),
            outbox: Outbox::default(),
            keeper: Keeper::default(),
            publisher: Publisher::default(),
            is_feed_due: false,
            actions: VecDeque::new(),
            ticks: 0,
            next_tick: now.mono,
            has_ticked: false,
            #[cfg(feature = "planted")]
            bug: None,
        };
        node.set_topology(now, topology);
        node
    }

    /// Call it before the first input.
    #[cfg(feature = "planted")]
    pub fn plant(&mut self, bug: crate::Bug) {
        if let crate::Bug::Log(bug) = bug {
            self.log.plant(bug);
        }
        self.bug = Some(bug);
    }

    /// See [`Ledger::nonce`].
    #[cfg(feature = "planted")]
    pub fn nonce(&self) -> u64 {
        self.log.nonce()
    }

    /// So that a checker meets checkpoints early.
    #[cfg(feature = "planted")]
    pub fn checkpoint_every(&mut self, slots: u64) {
        self.log.checkpoint_every(slots);
    }

    /// Takes the regions, cells and servers of a new configuration. The members follow the log alone.
    pub fn set_topology(&mut self, now: Now, topology: Arc<Topology>) {
        let servers: BTreeSet<_> = topology.servers().iter().map(|server| server.name.clone()).collect();
        self.peers.retain(|name, _| servers.contains(name));
        self.log.set_servers(servers);
        if let Some(folding) = &mut self.folding {
            folding.set_topology(now.mono, topology.clone());
        } else {
            for name in topology.regions() {
                let new = || Region::new(name.clone(), topology.clone(), now.mono);
                self.regions.entry(name.clone()).or_insert_with(new);
            }
        }
        self.regions.values_mut().for_each(|region| region.set_topology(topology.clone()));
        self.drop_distrusted(now.mono, &topology);
        self.topology = topology;
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// None until this server holds a ledger.
    pub fn members(&self) -> Option<&Members> {
        self.log.members()
    }

    /// See [`Ledger::needed`].
    pub fn needed(&self) -> impl Iterator<Item = &ServerName> {
        self.log.needed()
    }

    pub fn standing(&self) -> Standing {
        self.log.standing()
    }

    /// The history that this server has still to fill in.
    pub fn missing(&self) -> &[Gap] {
        self.log.missing()
    }

    /// See [`Ledger::slots_missing`].
    pub fn slots_missing(&self) -> u64 {
        self.log.slots_missing()
    }

    /// The time, as a majority of the members' clocks tell it.
    pub fn time(&mut self, now: Now) -> Time {
        match self.log.members() {
            Some(members) => self.clock.read(now, &self.me, members.voters.iter()),
            None => self.clock.read(now, &self.me, self.topology.members().collect::<Vec<_>>().into_iter()),
        }
    }

    /// `now` must be read after the message arrived.
    pub fn on_message(&mut self, now: Now, from: &ServerName, message: Message) {
        let has_returned = self.clock.is_return(now.mono, from, message.stamp);
        if self.clock.on_stamp(now, from, message.stamp) {
            self.fail_reads(now);
        }
        if has_returned {
            self.greet(now, from);
        }
        match message.body {
            Body::Log(message) => self.log.on_message(now.mono, from, message),
            Body::News(page) | Body::Urgent(page) | Body::Order(page) => self.on_page(now, from, &page),
        }
        self.answer_done(now);
    }

    /// The machine shows that it was paused or restored. See [`Ledger::on_woken`].
    pub fn on_woken(&mut self, now: Now, salt: u64) {
        self.log.on_woken(salt);
        self.clock.start_again(salt as u32);
        self.fail_reads(now);
    }

    /// The last [`Action::Write`] is durable.
    pub fn on_synced(&mut self) {
        self.log.on_synced();
    }

    /// Answers an [`Action::Load`], also if nothing could be read.
    pub fn on_loaded(&mut self, to: &ServerName, range: RangeInclusive<u64>, slots: Vec<Slot>) {
        self.log.on_loaded(to, range, slots);
    }

    /// These stored slots cannot be read. They are fetched from a peer.
    pub fn on_damaged(&mut self, gap: Gap) {
        self.log.on_damaged(gap);
    }

    /// When [`Node::poll`] must be called, at the latest.
    pub fn next_timer(&self) -> Mono {
        let timer = self.next_tick.min(self.log.next_timer());
        self.proposal_due.into_iter().chain(self.publisher.due()).fold(timer, Mono::min)
    }

    /// Call it after each batch of inputs and at `next_timer`, until it returns none.
    pub fn poll(&mut self, now: Now) -> Option<Action> {
        self.send_urgent(now);
        // One tick for each run of calls. If ticks took longer than their period, the run would never end.
        if now.mono >= self.next_tick && !std::mem::replace(&mut self.has_ticked, true) {
            self.tick(now);
            self.propose_if_due(now);
        }
        loop {
            if let Some(action) = self.actions.pop_front() {
                return Some(action);
            }
            self.propose_if_due(now);
            match self.log.poll(now.mono) {
                Some(action) => self.on_log_action(now, action),
                None => {
                    let feed = self.publish(now);
                    self.has_ticked &= feed.is_some();
                    return feed.map(Action::Publish);
                }
            }
        }
    }

    /// A proposal waits until every chosen slot is applied, so that a page of history costs only one. It also waits
    /// for a tick that is due, which notices a pause.
    fn propose_if_due(&mut self, now: Now) {
        let may_propose = self.applied == self.log.head() && now.mono < self.next_tick;
        if may_propose && self.proposal_due.take_if(|due| *due <= now.mono).is_some() {
            self.propose(now);
        }
    }

    fn tick(&mut self, now: Now) {
        self.next_tick =
            Some(self.next_tick + TICK).filter(|&next| next > now.mono).unwrap_or(now.mono + TICK);
        let time = self.time(now);
        self.ballot_since = self.log.has_ballot().then(|| self.ballot_since.unwrap_or(now.mono));
        let contact = self.contact(now.mono);
        for (name, region) in &mut self.regions {
            let state = self.state.region(name);
            region.set_cached(|cell| self.views.is_cached(now.mono, cell));
            region.tick(state, time, contact);
            region.retain(now.mono, |episode| absent::counts(&self.topology, &self.state, name, episode));
            self.actions
                .extend(region.ask(state, time).into_iter().map(|it| Action::Recorded(name.clone(), it)));
        }
        self.time_out_reads(now);
        if self.ticks.is_multiple_of(TICKS_PER_HEARTBEAT) {
            self.quorum.begin_heartbeat(self.log.read(), now.mono);
        }
        self.tick_folding(now, time);
        self.send_news(now, time);
        self.keep_pending(time);
        self.tell_alarms(now);
        self.ticks += 1;
        (self.proposal_due, self.is_feed_due) = (Some(now.mono), true);
    }

    fn send(&mut self, now: Now, to: ServerName, body: Body) {
        let message = Message { stamp: self.clock.stamp(now, &to), body };
        self.actions.push_back(Action::Send { to, message });
    }

    /// Of a region of the configuration.
    fn grounds(&self, name: &RegionName) -> Grounds<'_> {
        match &self.folding {
            Some(folding) => folding.regions[name].grounds(folding.in_touch_since),
            None => self.regions[name].grounds(),
        }
    }

    /// In a rolling change, a flood may come from a region that this server does not have yet.
    fn add_region(&mut self, now: Mono, name: &RegionName) {
        if self.folding.is_none() && !self.regions.contains_key(name) && self.regions.len() < 4 * MAX_REGIONS
        {
            self.regions.insert(name.clone(), Region::new(name.clone(), self.topology.clone(), now));
        }
    }
}
