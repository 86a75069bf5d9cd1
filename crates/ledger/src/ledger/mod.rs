//! One server's log: its inputs and its actions.

#[cfg(feature = "planted")]
mod checker;
mod receive;
mod send;
mod settle;
mod start;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use floodwatch_model::names::ServerName;
use floodwatch_model::time::{Mono, TICK};

use crate::backfill::Backfill;
use crate::bodies::Bodies;
use crate::catch_up::CatchUp;
use crate::chain::Chain;
use crate::clocks::Clocks;
use crate::durable::{Checkpoint, Meta, Stored, Write};
use crate::gaps::Gap;
use crate::handover::{Handover, PassTicket};
use crate::members::{LedgerId, Members};
use crate::message::{Body, Message};
use crate::paxos::Waits;
use crate::peers::Peers;
use crate::planted::{Bug, Planted};
use crate::reads::{ReadId, Reads};
use crate::recovery::Recovery;
use crate::slot::{ENTRY_OVERHEAD, Hash, Link, MAX_BATCH, Slot};

/// How soon a commit or a read makes up for a lost message.
const RESEND: Duration = Duration::from_millis(10);
/// After this many resends with no news, the trouble is not loss, and once a tick is enough.
const MAX_RESENDS: u32 = 50;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Setup {
    pub me: ServerName,
    /// As configured. They matter only until this server holds a ledger.
    pub members: Vec<ServerName>,
    /// Members and learners. See [`Ledger::set_servers`].
    pub servers: Vec<ServerName>,
    /// Founds a ledger if every member's disk is empty. Delete it once the server is ready.
    pub token: Option<LedgerId>,
    /// Drawn at random for each start.
    pub nonce: u64,
}

/// What a voter wants in the slot after `after`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposal {
    pub after: Link,
    /// Of proposals that cross in flight, the highest is preferred.
    pub rank: u32,
    /// At most [`MAX_BATCH`] in all.
    pub entries: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send {
        to: ServerName,
        message: Message,
    },
    /// Write and sync this, then call [`Ledger::on_synced`]. If that fails, stop the process. No other
    /// write comes until then.
    Write(Write),
    /// Go on from this state. The slots before it may be missing here for a while.
    Restore(Checkpoint),
    /// The next slot, which a majority has synced. Our own disk may not have it yet.
    Chosen(Slot),
    /// Call [`Ledger::on_checkpoint`] with the state after this slot. The log goes on meanwhile.
    TakeCheckpoint(Link),
    /// Every read up to this one is done: the head is behind nothing shown before it began.
    ReadDone(ReadId),
    /// Load a [`crate::page`] of slots from the end of the range backwards, as far as they can be read, and give
    /// them to [`Ledger::on_loaded`]. A busy server may drop it.
    Load {
        to: ServerName,
        range: RangeInclusive<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// A server that nobody wants as a member stays here, and only learns.
    Starting(Recovery),
    /// The others' state is merged, but not yet in a write.
    Merged,
    /// The write in flight holds the merged state.
    Saving,
    /// It remembers all that it has promised, and may vote whenever it is a voter.
    Running,
    Diverged(u64),
}

/// What is forgotten when the head moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct OpenSlot {
    wish: Option<Proposal>,
    /// The body of our own ballot, which learners get from us alone.
    authored: Option<Hash>,
    waits: Waits,
    /// No voter has been heard since our vote was synced. If the machine was restored in between, that vote and the
    /// others that it remembers were never on disks together, so it does not count ours yet.
    is_vote_unwitnessed: bool,
    /// How often each peer was sent the pieces of each body.
    sent: BTreeMap<(ServerName, Hash), u32>,
    #[cfg(feature = "planted")]
    forced: Option<Members>,
}

/// After each input, or each burst of inputs, call [`Ledger::poll`] until it gives nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    setup: Setup,
    wanted: Option<BTreeSet<ServerName>>,
    /// None if nothing is kept beside the log.
    handover: Option<Handover>,
    /// An empty server takes one up before it holds any of it.
    ledger: Option<LedgerId>,
    /// How long a founding has waited to hear from the learners.
    ticks_awaited: u32,
    phase: Phase,
    /// May be ahead of the disk. Its head is ahead of the chain's only while damaged slots are fetched again.
    meta: Meta,
    /// What the disk is known to hold. Promises and votes leave this server only from here.
    synced: Meta,
    /// With how many ticks it has taken.
    writing: Option<(Meta, u32)>,
    /// Former members, with the slot that removed each, until a majority has that on disk.
    leavers: BTreeMap<ServerName, u64>,
    chain: Chain,
    open: OpenSlot,
    bodies: Bodies,
    peers: Peers,
    clocks: Clocks,
    /// Starting members, the pass of any roll call, and their nonces, until their incarnations are synced here.
    joiners: BTreeMap<(ServerName, Option<u64>), u64>,
    reads: Reads,
    /// A read has ended since the start, when this server was not joining.
    has_joined: bool,
    catch_up: CatchUp,
    backfill: Backfill,
    now: Mono,
    next_tick: Mono,
    next_resend: Option<Mono>,
    /// Since the last news.
    resends: u32,
    /// How many more times to repeat a tip that has no ballot.
    repeats: u32,
    actions: VecDeque<Action>,
    settled: bool,
    planted: Planted,
}

impl Ledger {
    /// The first actions replay what is stored: the checkpoint, and the slots after it.
    pub fn new(setup: Setup, stored: Stored, now: Mono) -> Self {
        let synced = stored.meta.unwrap_or_default();
        let mut ledger = Self {
            wanted: None,
            handover: None,
            ledger: None,
            ticks_awaited: 0,
            phase: Phase::Starting(Recovery::first_round(synced.excused.clone())),
            meta: synced.clone(),
            synced,
            writing: None,
            leavers: BTreeMap::new(),
            chain: Chain::default(),
            open: OpenSlot::default(),
            bodies: Bodies::default(),
            peers: Peers::default(),
            clocks: Clocks::new(setup.nonce),
            joiners: BTreeMap::new(),
            reads: Reads::default(),
            has_joined: false,
            catch_up: CatchUp::default(),
            backfill: Backfill::default(),
            now,
            next_tick: now,
            next_resend: None,
            resends: 0,
            repeats: 0,
            actions: VecDeque::new(),
            settled: false,
            planted: Planted::default(),
            setup,
        };
        ledger.load(stored.checkpoint, stored.tail);
        ledger
    }

    /// The latest slot known here. Only a finished read says that there is no later one.
    pub fn head(&self) -> Link {
        self.chain.head()
    }

    /// Those who decide the next slot. None until this server holds a ledger.
    pub fn members(&self) -> Option<&Members> {
        self.meta.members.as_ref()
    }

    /// The servers that must not be retired: the members, and those that a start may still wait for. Until a majority
    /// has the slot of a removal on disk, and not just a vote for it, a crash would bring the leaver back.
    pub fn needed(&self) -> impl Iterator<Item = &ServerName> {
        self.members().into_iter().flat_map(Members::all).chain(self.leavers.keys())
    }

    /// The history that is still to be filled in, in ascending order.
    pub fn missing(&self) -> &[Gap] {
        self.meta.missing()
    }

    /// How many slots of history are not on the disk yet. It says one at least until it has caught up, and has
    /// copied what the members keep beside the log.
    pub fn slots_missing(&self) -> u64 {
        let lacks_more =
            !self.reads.any_done() || self.handover.as_ref().is_some_and(|it| it.copied_at.is_none());
        self.meta.gaps.lack_with(&self.synced.gaps).slots.max(lacks_more.into())
    }

    /// Call it at the start if members keep more than the log. No member then leaves until that has been copied.
    pub fn await_passes(&mut self) {
        let head = self.head().number;
        self.handover.get_or_insert_default().on_wanted(head);
    }

    /// The ticket for a pass that begins now, and the members with which one is owed.
    pub fn owed_passes(&self) -> (PassTicket, BTreeSet<ServerName>) {
        let handover = self.handover.clone().unwrap_or_default();
        (handover.ticket(self.head().number), handover.owed)
    }

    /// This server has all that the peer kept beside the log when the ticket was taken. Only a pass that `is_synced`
    /// settles one that is owed. Any other shows that the last one still holds.
    pub fn on_pass(&mut self, peer: ServerName, ticket: PassTicket, is_synced: bool) {
        if let Some(handover) = self.handover.as_mut().filter(|it| is_synced || it.has_passed(&peer)) {
            handover.on_pass(peer, ticket);
        }
    }

    /// The gaps that no server can fill: every member is heard, and all who are heard have just these. Else none.
    pub fn lost(&self) -> &[Gap] {
        let (own, members) = (self.meta.gaps.lack_with(&self.synced.gaps), self.members());
        let beats = || self.peers.beats(members.map(|members| members.ledger));
        let is_heard = |name: &ServerName| *name == self.setup.me || beats().any(|(heard, _)| heard == name);
        let is_lost = own.slots > 0
            && members.is_some_and(|members| members.all().all(is_heard))
            && beats().all(|(_, beat)| beat.missing == own);
        if is_lost { self.meta.gaps.as_slice() } else { &[] }
    }

    /// Whether proposals have any effect here.
    pub fn is_voting(&self) -> bool {
        self.phase == Phase::Running && self.is_voter(&self.setup.me)
    }

    /// Whether it is a member whose vote has yet to count. Operators take a ready one for one that can stand in for another.
    pub fn is_joining(&self) -> bool {
        self.is_recovering() || !self.has_joined && self.is_wanted() && !self.is_voting()
    }

    /// Who is kept informed, besides the members.
    pub fn set_servers(&mut self, servers: impl IntoIterator<Item = ServerName>) {
        self.setup.servers = servers.into_iter().collect();
    }

    /// The members to move towards, one at a time. It must follow from the chosen slots alone, so that all
    /// voters want the same. A server is added only once it has caught up.
    pub fn set_members(&mut self, wanted: impl IntoIterator<Item = ServerName>) {
        let wanted = Some(wanted.into_iter().collect()).filter(|wanted: &BTreeSet<_>| !wanted.is_empty());
        if let Some(handover) = self.handover.as_mut().filter(|_| wanted != self.wanted) {
            handover.on_wanted(self.chain.head().number);
        }
        self.wanted = wanted;
        self.settled = false;
    }

    /// It stands until the slot is decided, or it is replaced or withdrawn. Another voter's may win. Once
    /// [`Ledger::poll`] has made a ballot of it, it may be chosen however late.
    ///
    /// It has no effect unless `after` is the head.
    pub fn propose(&mut self, proposal: Proposal) {
        let weight: usize = proposal.entries.iter().map(|entry| entry.len() + ENTRY_OVERHEAD).sum();
        assert!(weight <= MAX_BATCH, "a proposal of {weight} bytes is too large for a slot");
        if proposal.after == self.head() {
            self.open.wish = Some(proposal);
            self.settled = false;
        }
    }

    pub fn withdraw(&mut self) {
        self.open.wish = None;
    }

    /// Whether it has promised a ballot for the next slot, which may be chosen however late.
    pub fn has_ballot(&self) -> bool {
        self.meta.tip.promised.is_some()
    }

    /// Whether a ballot is under way here, so that a proposal would only wait for the next slot.
    pub fn is_deciding(&self) -> bool {
        self.has_ballot() && !self.is_amendable(&self.heard())
    }

    /// Reads begun between two polls share a round. Without a quorum a read never ends.
    pub fn read(&mut self) -> ReadId {
        self.on_news();
        self.reads.begin()
    }

    pub fn on_synced(&mut self) {
        if !self.planted.has(Bug::ShowBeforeSync) {
            self.finish_write();
        }
    }

    pub fn on_checkpoint(&mut self, link: Link, state: Bytes) {
        self.chain.on_checkpoint(link, state);
        self.chain.shed().into_iter().for_each(|gap| self.meta.gaps.add(gap));
        self.settled = false;
    }

    /// `slots` are in ascending order, and end with the range.
    pub fn on_loaded(&mut self, to: &ServerName, range: RangeInclusive<u64>, slots: Vec<Slot>) {
        self.send(to, Body::Page { last: *range.end(), slots });
    }

    /// These stored slots cannot be read. They are fetched from a peer, and come back in a write.
    pub fn on_damaged(&mut self, gap: Gap) {
        self.meta.gaps.add(gap);
        self.chain.on_damaged(gap.last.number);
        self.settled = false;
    }

    /// The machine shows that it was paused or restored, so this memory may be old. Call it before any input that
    /// came since. `salt` must differ each time that one snapshot is restored.
    pub fn on_woken(&mut self, salt: u64) {
        if !matches!(self.phase, Phase::Diverged(_)) && !self.planted.has(Bug::NoClockCheck) {
            self.start_again(salt);
            self.settled = false;
        }
    }

    /// When to poll again if nothing else happens. Timers only repeat what may have been lost.
    pub fn next_timer(&self) -> Mono {
        self.next_resend.map_or(self.next_tick, |resend| resend.min(self.next_tick))
    }

    pub fn poll(&mut self, now: Mono) -> Option<Action> {
        self.now = self.now.max(now);
        if self.actions.is_empty() && self.next_timer() <= self.now {
            self.on_timer();
        }
        while self.actions.is_empty() && !mem::replace(&mut self.settled, true) {
            self.settle();
        }
        self.actions.pop_front()
    }

    fn on_timer(&mut self) {
        let is_resend_due = self.next_resend.take_if(|at| *at <= self.now).is_some();
        let is_tick_due = self.next_tick <= self.now;
        if is_tick_due {
            // A late poll does not slow the ticks, and a pause is not made up for.
            self.next_tick = (self.next_tick + TICK).max(self.now + TICK / 2);
            self.on_tick();
        }
        if (is_resend_due || self.next_resend.is_none()) && self.resend() && self.resends < MAX_RESENDS {
            self.resends += 1;
            self.next_resend = Some(self.now + RESEND);
        }
        self.settled = false;
    }

    fn on_tick(&mut self) {
        self.open.waits.on_tick();
        self.ticks_awaited += u32::from(self.awaits_a_server());
        self.writing.iter_mut().for_each(|(_, ticks)| *ticks = ticks.saturating_add(1));
        self.peers.on_tick(self.ledger, self.meta.members.as_ref());
        let head = self.head().number;
        self.catch_up.on_tick(self.peers.iter().any(|(_, peer)| peer.head.number > head).then_some(head));
        if let Phase::Starting(recovery) = &mut self.phase {
            recovery.on_tick();
        }
        if let Some((handover, members)) = self.handover.as_mut().zip(self.meta.members.as_ref()) {
            let is_heard = |name: &ServerName| self.peers.beats(self.ledger).any(|(heard, _)| heard == name);
            let silent = self.peers.silent(&self.setup.me);
            handover.on_tick(&self.setup.me, (members, self.wanted.as_ref()), &silent, is_heard);
        }
        self.send_beats();
        self.release_leavers();
    }

    fn release_leavers(&mut self) {
        let Some(members) = self.meta.members.as_ref().filter(|_| !self.leavers.is_empty()) else { return };
        let theirs = self.peers.beats(self.ledger).map(|(name, beat)| (name, beat.synced));
        let all = theirs.chain([(&self.setup.me, self.synced.tip.head.number)]);
        let synced: Vec<_> =
            all.filter(|(name, _)| members.voters.contains(*name)).map(|(_, head)| head).collect();
        self.leavers
            .retain(|_, slot| synced.iter().filter(|head| **head >= *slot).count() < members.majority());
    }

    /// Something has begun that a lost message would hold up.
    fn on_news(&mut self) {
        self.next_resend.get_or_insert(self.now + RESEND);
        (self.resends, self.settled) = (0, false);
    }

    fn is_recovering(&self) -> bool {
        self.phase != Phase::Running && self.is_voter(&self.setup.me)
    }

    fn is_voter(&self, server: &ServerName) -> bool {
        self.members().is_some_and(|members| members.voters.contains(server))
    }
}
