//! One server's ledger: its inputs and its actions.

mod receive;
mod settle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::mem;
use std::ops::Deref;
use std::sync::Arc;

use floodwatch_model::names::{RegionName, ServerName, list};
use floodwatch_model::time::Mono;
use floodwatch_model::verdict::Verdict;

use crate::catch_up::CatchUp;
use crate::durable::{Batch, Stored, Tenure};
use crate::message::{Body, Message};
use crate::planted::{Bug, Planted};
use crate::reads::{ReadId, Reads};
use crate::recovery::{Quorum, Recovery};
use crate::region::Region;
use crate::roles::Roles;
use crate::run::Run;

/// Consecutive verdicts of one region, which a majority has synced. Only the ledger makes one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Chosen(Run);

impl Deref for Chosen {
    type Target = [Verdict];

    fn deref(&self) -> &[Verdict] {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Send {
        to: ServerName,
        message: Message,
    },
    /// Write and sync this, then call [`Ledger::on_synced`]. If that fails, stop the process. No other
    /// write comes until then.
    Write(Batch),
    /// Together they hold every verdict after the stored heads, in order. Our own disk may not have them yet.
    Chosen(Chosen),
    /// Every read up to this one is done: the heads are behind nothing shown before it began.
    ReadDone(ReadId),
    /// Load this page from the store, and send it as [`Message::history`].
    SendHistory {
        to: ServerName,
        region: RegionName,
        after: u64,
        limit: usize,
    },
}

/// Whether the ledger has caught up since it started, or else why not.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    Ready,
    /// It cannot start without word from these members.
    Waiting(Vec<ServerName>),
    CatchingUp,
    /// Verdicts may have been lost, and only an operator can accept that.
    LostMajority,
    /// A member holds another verdict under one of our numbers. The ledger has stopped for good.
    Diverged(RegionName),
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ready => write!(f, "ready"),
            Self::Waiting(members) => write!(f, "starting: waiting for ledger members {}", list(members)),
            Self::CatchingUp => write!(f, "starting: catching up with the ledger"),
            Self::LostMajority => {
                write!(f, "most ledger members have lost their disks: see `floodwatch ledger recover --help`")
            }
            Self::Diverged(region) => {
                write!(f, "this server's history of {region} differs from a ledger member's")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Learner,
    Starting(Recovery),
    /// The others' state is merged, but not yet in a write.
    Merged,
    /// The write in flight holds the merged state.
    Saving,
    Running,
    Diverged(RegionName),
}

/// After each input, or each burst of inputs, call [`Ledger::poll`] until it gives nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    roles: Arc<Roles>,
    nonce: u64,
    phase: Phase,
    tenure: Tenure,
    regions: BTreeMap<RegionName, Region>,
    /// What the disk is known to hold. Promises and votes leave this server only from here.
    synced: Stored,
    writing: Option<Stored>,
    unwritten_regions: BTreeSet<RegionName>,
    unwritten_runs: Vec<Run>,
    unwritten_weight: usize,
    /// Regions with news that has not been acted on.
    stirred: BTreeSet<RegionName>,
    /// Starting members, the pass of any roll call, and their nonces, until their incarnations are synced here.
    joiners: BTreeMap<(ServerName, Option<u64>), u64>,
    reads: Reads,
    catch_up: CatchUp,
    now: Mono,
    actions: VecDeque<Action>,
    settled: bool,
    planted: Planted,
}

impl Ledger {
    /// `nonce` must be drawn at random for each start.
    pub fn new(roles: Roles, mut stored: Stored, nonce: u64) -> Self {
        for vote in stored.regions.values_mut().filter_map(|tip| tip.slot.vote.as_mut()) {
            vote.cast = false;
        }
        let member = roles.is_member(&roles.me);
        let mut reads = Reads::default();
        if !member {
            reads.begin();
        }
        Self {
            roles: Arc::new(roles),
            nonce,
            phase: if member {
                Phase::Starting(Recovery::first_round(stored.tenure.excused.clone()))
            } else {
                Phase::Learner
            },
            tenure: stored.tenure.clone(),
            regions: stored
                .regions
                .iter()
                .map(|(name, tip)| (name.clone(), Region::new(tip.clone())))
                .collect(),
            synced: stored,
            writing: None,
            unwritten_regions: BTreeSet::new(),
            unwritten_runs: Vec::new(),
            unwritten_weight: 0,
            stirred: BTreeSet::new(),
            joiners: BTreeMap::new(),
            reads,
            catch_up: CatchUp::default(),
            now: Mono::default(),
            actions: VecDeque::new(),
            settled: false,
            planted: Planted::default(),
        }
    }

    /// Call it before the first poll.
    #[cfg(feature = "planted")]
    pub fn plant(&mut self, bug: Bug) {
        self.planted = Planted(Some(bug));
    }

    /// The latest verdict known here. Only a finished read says that there is no later one.
    pub fn head(&self, region: &RegionName) -> Option<&Verdict> {
        self.regions.get(region)?.tip.head.as_deref()
    }

    /// Of every region that has a verdict, configured or not.
    pub fn heads(&self) -> impl Iterator<Item = &Verdict> {
        self.regions.values().filter_map(|region| region.tip.head.as_deref())
    }

    pub fn standing(&self) -> Standing {
        match &self.phase {
            Phase::Running => Standing::Ready,
            Phase::Learner if self.reads.any_done() => Standing::Ready,
            Phase::Learner | Phase::Merged | Phase::Saving => Standing::CatchingUp,
            Phase::Diverged(region) => Standing::Diverged(region.clone()),
            Phase::Starting(recovery) => match recovery.quorum(&self.roles, &self.synced, self.planted) {
                Quorum::Reached => Standing::CatchingUp,
                Quorum::Missing(members) | Quorum::Unconfirmed(members) => Standing::Waiting(members),
                Quorum::Lost => Standing::LostMajority,
            },
        }
    }

    /// Says what this member wants as the region's next verdict, until that slot is decided or the wish
    /// is replaced or withdrawn. Another member's verdict may win. One member's attack is enough, but a
    /// clear needs a majority of members that each propose one.
    ///
    /// It has no effect unless `seq` follows the head's, with a later epoch.
    pub fn propose(&mut self, verdict: Verdict) {
        self.stir(&verdict.region.clone()).wish(Some(verdict));
    }

    /// An attack that other members have already heard of may still be chosen.
    pub fn withdraw(&mut self, region: &RegionName) {
        if let Some(region) = self.regions.get_mut(region) {
            region.wish(None);
        }
    }

    /// Reads begun between two polls share a round. Without a quorum a read never ends.
    pub fn read(&mut self) -> ReadId {
        self.settled = false;
        self.reads.begin()
    }

    /// Call it about every 50 ms. Ticks only repeat what may have been lost: safety needs no clock.
    pub fn on_tick(&mut self) {
        self.settled = false;
        self.catch_up.on_tick();
        self.regions.values_mut().for_each(Region::on_tick);
        match &mut self.phase {
            Phase::Starting(recovery) => {
                recovery.on_tick();
                self.ask_for_heads();
            }
            Phase::Running | Phase::Learner => self.repeat(),
            _ => {}
        }
    }

    /// The time only paces catching up. If it stands still, every link looks idle.
    pub fn set_time(&mut self, now: Mono) {
        self.now = now;
    }

    pub fn on_synced(&mut self) {
        if !self.planted.has(Bug::ShowBeforeSync) {
            self.finish_write();
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        while self.actions.is_empty() && !mem::replace(&mut self.settled, true) {
            self.settle();
        }
        self.actions.pop_front()
    }

    fn finish_write(&mut self) {
        let Some(changes) = self.writing.take() else { return };
        self.settled = false;
        let changed: Vec<_> = changes.regions.keys().cloned().collect();
        self.synced.update(changes);
        match self.phase {
            Phase::Running => changed.iter().for_each(|region| self.announce(region)),
            Phase::Saving => {
                self.phase = Phase::Running;
                self.stirred.extend(self.regions.keys().cloned());
                self.repeat();
            }
            _ => {}
        }
    }

    /// The member whose welcome named a verdict may die, and the others learn it only after their welcomes.
    fn ask_for_heads(&mut self) {
        if self.catch_up.is_behind() {
            for member in self.roles.clone().other_members() {
                self.send(member, Body::Read { nonce: self.nonce, id: ReadId::default() });
            }
        }
    }

    fn repeat(&mut self) {
        self.reads.ask_again();
        if self.phase == Phase::Running {
            let open = self.synced.regions.iter().filter(|(_, tip)| tip.slot.promised.is_some());
            let open: Vec<_> = open.map(|(region, _)| region.clone()).collect();
            open.iter().for_each(|region| self.announce(region));
        }
    }

    /// Learners count the votes themselves, so they learn as early as the members do.
    fn announce(&mut self, region: &RegionName) {
        let (roles, tip) = (self.roles.clone(), self.synced.regions[region].clone());
        for server in roles.members.iter().chain(&roles.learners) {
            self.send(server, Body::Tip(region.clone(), tip.clone()));
        }
    }

    fn send(&mut self, to: &ServerName, body: Body) {
        if *to == self.roles.me {
            self.on_body(to, body);
        } else {
            let message = Message { lives: self.tenure.lives.clone(), body };
            self.actions.push_back(Action::Send { to: to.clone(), message });
        }
    }

    fn stir(&mut self, region: &RegionName) -> &mut Region {
        self.settled = false;
        self.stirred.insert(region.clone());
        self.regions.entry(region.clone()).or_default()
    }
}

fn seq_of(regions: &BTreeMap<RegionName, Region>, region: &RegionName) -> u64 {
    regions.get(region).map_or(0, |region| region.tip.seq())
}
