//! One server's logic, as a state machine: give it inputs and the time, then poll it until it is idle.

mod ledger;
mod maintenance;
mod news;
mod orders;
mod past;
mod reads;
mod recording;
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
use floodwatch_model::topology::Topology;
use floodwatch_record::{ConfigVersion, Given, Revised, State};

pub use self::orders::OrderError;
use self::past::WantedPast;
use self::recording::{Need, Recording};
pub use self::revision::REVISION_GRACE;
use crate::action::Action;
use crate::attacks::OpenAttacks;
use crate::clock::{Clock, Time};
use crate::held::HeldBatches;
use crate::lease::Grounds;
use crate::message::{Body, Message};
use crate::outbox::Outbox;
use crate::publisher::Publisher;
use crate::quorum::Quorum;
use crate::recorder::{Input, Recorder};
use crate::sizes::SizesNow;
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
    /// The file that [`Action::Keep`] writes.
    pub kept: Vec<u8>,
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
    /// What the slots up to `applied` add up to, in outline.
    state: State,
    applied: Link,
    held: Arc<HeldBatches>,
    /// An operator's order, until the log holds it.
    wanted_version: Option<ConfigVersion>,
    /// The revisions that were replaced lately, and until when each may still be run.
    grace: Vec<(Option<u64>, Mono)>,
    /// The revision that replaced the version that this server runs. More may follow before it takes one.
    replacement: Option<Revised>,
    /// Each with its hub's stamp.
    wanted_orders: Vec<(Given, Option<u64>)>,
    wanted_past: WantedPast,
    wanted_maintenance: floodwatch_record::Rescheduling,
    /// The number of the schedule before the one in force, and when that changed here.
    last_schedule: (u64, Mono),
    clock: Clock,
    quorum: Quorum,
    /// Since when a majority of the members has answered.
    in_touch_since: Option<Mono>,
    /// Of each region of the configuration.
    grounds: BTreeMap<RegionName, Grounds>,
    recording: Recording,
    /// As the recorder last gave them.
    open: Option<OpenAttacks>,
    is_scribe_detached: bool,
    /// From a scribe that is still here. It waits for the next tick, as if it came from another thread.
    checkpoint: Option<(Link, Bytes)>,
    sizes: SizesNow,
    /// When the proposal is next worked out, if before the next tick.
    proposal_due: Option<Mono>,
    views: Views,
    /// When each peer's news last came, and whether it was ready.
    peers: BTreeMap<ServerName, (Mono, bool)>,
    outbox: Outbox,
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
        let Start { stored, kept, token, nonce } = start;
        let recorder = Recorder::new(topology.clone(), &me, now, Boot(nonce), &kept);
        let servers = topology.servers().iter().map(|server| server.name.clone()).collect();
        let setup =
            Setup { me: me.clone(), members: topology.members().cloned().collect(), servers, token, nonce };
        let mut node = Self {
            topology: topology.clone(),
            me,
            alarms: BTreeMap::new(),
            log: Ledger::new(setup, stored, now.mono),
            state: State::default().to_outline(),
            applied: Link::default(),
            held: Arc::default(),
            wanted_version: None,
            grace: Vec::new(),
            replacement: None,
            wanted_orders: Vec::new(),
            wanted_past: WantedPast::default(),
            wanted_maintenance: Default::default(),
            last_schedule: (0, now.mono),
            clock: Clock::new(nonce),
            quorum: Quorum::default(),
            in_touch_since: None,
            grounds: BTreeMap::new(),
            recording: Recording::inline(recorder),
            open: None,
            is_scribe_detached: false,
            checkpoint: None,
            sizes: SizesNow::default(),
            proposal_due: None,
            views: Views::default(),
            peers: BTreeMap::new(),
            outbox: Outbox::default(),
            publisher: Publisher::default(),
            is_feed_due: false,
            actions: VecDeque::new(),
            ticks: 0,
            next_tick: now.mono,
            has_ticked: false,
            #[cfg(feature = "planted")]
            bug: None,
        };
        node.adopt(now.mono, topology);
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
    /// It returns when that came into force.
    pub fn set_topology(&mut self, now: Now, topology: Arc<Topology>) -> UnixMs {
        if self.replaces_a_stale_version(now.mono, &topology) {
            self.outbox.forget_floods();
        }
        let revised = self.state.revised().filter(|_| self.version() == Some(topology.version()));
        let since = revised.map(|it| it.at).unwrap_or_else(|| self.time(now).best);
        let ended_at = match self.version() {
            Some(_) => self.replacement().map(|it| it.at),
            // While the log names no version, each is in force from when it is taken.
            None => (topology.version() == self.topology.version() + 1).then_some(since),
        };
        let input = Input::Configured { now: now.mono, topology: topology.clone(), since, ended_at };
        self.recording.add(input, Need::Vital);
        self.adopt(now.mono, topology);
        since
    }

    fn adopt(&mut self, now: Mono, topology: Arc<Topology>) {
        let servers: BTreeSet<_> = topology.servers().iter().map(|server| server.name.clone()).collect();
        self.peers.retain(|name, _| servers.contains(name));
        self.log.set_servers(servers);
        self.grounds.retain(|name, _| topology.regions().contains(name));
        for name in topology.regions() {
            let grounds = self.grounds.entry(name.clone()).or_default();
            grounds.links.set_cells(&topology, name);
            // The recorder may hold floods from the disk, or of a region that is new here.
            grounds.on_doubt(now);
        }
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

    /// See [`Ledger::await_passes`].
    pub fn await_passes(&mut self) {
        self.log.await_passes();
    }

    /// See [`Ledger::owed_passes`].
    pub fn owed_passes(&self) -> (floodwatch_ledger::PassTicket, BTreeSet<ServerName>) {
        self.log.owed_passes()
    }

    /// See [`Ledger::on_pass`].
    pub fn on_pass(&mut self, peer: ServerName, ticket: floodwatch_ledger::PassTicket, is_synced: bool) {
        self.log.on_pass(peer, ticket, is_synced);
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
            Body::News(page) | Body::Order(page) => self.on_page(now, from, &page, false),
            Body::Urgent(page) => self.on_page(now, from, &page, true),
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
        let timer = self.next_tick.min(self.recording.offer_awaited_until.unwrap_or(self.log.next_timer()));
        self.proposal_due.into_iter().chain(self.publisher.due()).fold(timer, Mono::min)
    }

    /// Call it after each batch of inputs and at `next_timer`, until it returns none.
    pub fn poll(&mut self, now: Now) -> Option<Action> {
        self.send_late_news(now);
        self.record_and_propose(now);
        // One tick for each run of calls. If ticks took longer than their period, the run would never end.
        if now.mono >= self.next_tick && !std::mem::replace(&mut self.has_ticked, true) {
            self.tick(now);
            self.record_and_propose(now);
        }
        loop {
            if let Some(action) = self.actions.pop_front() {
                return Some(action);
            }
            self.record_and_propose(now);
            self.recording.offer_awaited_until.take_if(|until| *until <= now.mono);
            let is_log_free = self.recording.offer_awaited_until.is_none();
            match is_log_free.then(|| self.log.poll(now.mono)).flatten() {
                Some(action) => self.on_log_action(now, action),
                None => {
                    let feed = self.publish(now);
                    self.has_ticked &= feed.is_some();
                    return feed.map(Action::Publish);
                }
            }
        }
    }

    fn tick(&mut self, now: Now) {
        self.next_tick =
            Some(self.next_tick + TICK).filter(|&next| next > now.mono).unwrap_or(now.mono + TICK);
        let time = self.time(now);
        self.in_touch_since =
            self.quorum.is_in_touch(now.mono).then(|| self.in_touch_since.unwrap_or(now.mono));
        for (name, grounds) in &mut self.grounds {
            grounds.tick(self.state.region(name), time);
        }
        (self.proposal_due, self.recording.is_tick_due) = (Some(now.mono), true);
        self.hand_over(now, self.applied == self.log.head());
        self.sizes.expire(now.mono);
        if let Some((link, state)) = self.checkpoint.take() {
            self.on_checkpoint(link, state);
        }
        self.give_up_on_greetings(now);
        self.time_out_reads(now);
        if self.ticks.is_multiple_of(TICKS_PER_HEARTBEAT) {
            self.quorum.begin_heartbeat(self.log.read(), now.mono);
        }
        self.send_news(now, time);
        self.tell_alarms(now);
        self.ticks += 1;
        self.is_feed_due = true;
    }

    fn send(&mut self, now: Now, to: ServerName, body: Body) {
        let message = Message { stamp: self.clock.stamp(now, &to), body };
        self.actions.push_back(Action::Send { to, message });
    }

    fn doubt(&mut self, now: Mono, region: &RegionName) {
        if let Some(grounds) = self.grounds.get_mut(region) {
            grounds.on_recorded(self.state.region(region));
            grounds.on_doubt(now);
        }
    }
}
