//! Runs: what an owner says of one flood that it follows, and the messages that carry them to the ledger.
//!
//! An owner is a tracker, or a judge for floods on whole links. It begins, grows and closes a [`Run`] with no word
//! from the ledger, and hands each new version to its outbox. The outbox sends [`Batch`]es until the ledger's
//! [`Marks`] have passed them, and the fold turns the runs of all owners into attacks.
//!
//! Every date in a run is by its owner's [`OwnerClock`], which never steps. The fold corrects that clock's error.

mod batch;
mod debt;
mod hearing;
mod ids;
mod signature;
mod size;
mod vectors;
mod watch;
mod witness;

use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use self::batch::{Batch, BatchId, Heartbeat, Lane, Marks, Receipt, SenderClock, SizeNow, Watched};
pub use self::debt::{Debt, Debts, Owed};
pub use self::hearing::{Hearing, Weights};
pub use self::ids::{Boot, Incarnation, JudgeId, Owner, OwnerClock, RunId, RunIds};
pub use self::signature::{Mark, Role, Signature};
pub use self::size::{Curve, Size, TrimmedShare};
pub use self::vectors::VectorSet;
pub use self::watch::{LeftOut, Watch, Watches};
pub use self::witness::Witness;
use crate::attack::Rate;
pub use crate::ids::GroupId;
use crate::names::VantageId;
use crate::time::{Now, UnixMs};

/// The most witnesses that a run lists.
pub const MAX_WITNESSES: usize = crate::attack::MAX_ENTRANCES;
/// The most source ports that a run or an attack lists. A flood could hop through all of them.
pub const MAX_SOURCE_PORTS: usize = 32;

/// One owner's account of one flood. It covers only time that the owner heard: after a silence, a flood that is
/// still there gets a new run.
///
/// A run has no version number. Its state only advances and its sizes only add up, so two versions can be merged in
/// either order, even if one of them comes from a restored disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    pub group: GroupId,
    /// None for a flood on a cell's whole links. It has no host bits, and never changes: a new name is a new run.
    pub victim: Option<IpNet>,
    /// Usually the one vector of its track. The set only grows.
    pub vectors: VectorSet,
    /// The source ports of the reflectors among `vectors`, sorted.
    pub source_ports: Vec<u16>,
    /// When the flood began.
    pub first_seen_at: UnixMs,
    /// When the owner could first tell. For a thin flood or a ramp, that is seconds after it began.
    pub confirmed_at: UnixMs,
    /// The end of the newest evidence. While the run is active, a change in this alone is not sent.
    pub last_seen_at: UnixMs,
    /// How long the run may stay active after the flood's last packet: the calm that an end needs, and the lag of
    /// the watermark. So a run that is active at one time was flooded at most this long before.
    pub end_delay_ms: u32,
    pub state: RunState,
    pub sizes: Curve,
    /// How many routers see the flood.
    pub routers: u32,
    /// The loudest of them first, and [`MAX_WITNESSES`] at most. On whole links they only keep the links' normals.
    pub witnesses: Vec<Witness>,
    /// The victim's normal traffic of this kind in the whole group, from before the flood. None if the owner is cold:
    /// it has no baseline, and may take a standing service for a flood.
    pub baseline: Option<Rate>,
    /// Whether only cached flows show it.
    pub is_slow: bool,
    pub hearing: Hearing,
    /// Whether a judge has closed it on the calm of the whole group: all but f of its routers, or for whole links the quorum
    /// that makes a cell clear. Other judges hear the same senders, so they have no other evidence.
    pub is_group_calm: bool,
    /// What the owner knew when it last confirmed the flood.
    pub judged_under: Versions,
    /// None on whole links, and for a flood that an earlier release named.
    pub signature: Option<Signature>,
}

/// A run's states, in the only order in which it can pass through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RunState {
    /// The owner hears the witnesses, and has not found the flood to be over.
    Active,
    /// The owner stopped hearing the flood's witnesses, was restarted, or lost the group. That is no end. If it later
    /// hears them calm, it closes this run. If it hears the flood again, it leaves this run and begins another.
    Unheard,
    /// The owner heard calm after the flood. A run whose flood goes on under another name is closed with an empty
    /// span, at its last sight.
    Closed { calm: Period },
    /// The owner took a [`Handover`], and heard only calm. Such a run can end an attack, but never begins or
    /// lengthens one, so its sights and sizes mean nothing.
    Absent { calm: Period },
}

/// A stretch of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Period {
    pub from: UnixMs,
    pub until: UnixMs,
}

impl Period {
    pub fn length(self) -> Duration {
        self.until.since(self.from)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.from <= other.until && other.from <= self.until
    }

    /// The shortest period that holds both.
    pub fn hull(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), until: self.until.max(other.until) }
    }

    /// The clocks were set back `by` so much, to `now`. What began later follows them. What began earlier may have been
    /// dated before they went wrong, and is only cut off at `now`.
    pub fn set_back(self, now: UnixMs, by: Duration) -> Self {
        self.map(|date| now.min(if self.from > now { date - by } else { date }))
    }

    pub fn map(self, redate: impl Fn(UnixMs) -> UnixMs) -> Self {
        Self { from: redate(self.from), until: redate(self.until) }
    }
}

/// The numbers of a configuration and of a maintenance schedule. An owner that was cut off may have judged by old ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Versions {
    pub config: u64,
    pub maintenance: u64,
}

/// When a tracker must next look at one of its open floods. Its active runs say nothing of any later time until it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NextLook {
    At(UnixMs),
    /// It follows no flood.
    #[default]
    Never,
}

impl NextLook {
    pub fn redated(self, redate: impl FnOnce(UnixMs) -> UnixMs) -> Self {
        match self {
            Self::At(date) => Self::At(redate(date)),
            Self::Never => self,
        }
    }
}

/// What the owners in one judge have found, for their server's outbox.
///
/// They know neither that outbox's owner nor its clock. So ids count from their own `boot`, and dates are by
/// [`TrackerNews::clock`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackerNews {
    pub region: crate::names::RegionName,
    pub boot: Boot,
    /// Until when the judge has heard more routers than may lie. An alarm's lease counts from it.
    pub stamp: UnixMs,
    pub runs: Vec<Run>,
    pub sizes: Vec<SizeNow>,
    pub watched: Vec<Watch>,
    /// All that they owe, no later than the runs that touch it. None if this news does not say.
    pub debts: Option<Debts>,
    /// When the next turn of an open flood is due, or was. None if this news does not say.
    pub next_look: Option<NextLook>,
    /// When they last weighed spells, by the monotonic clock, until they know that the ledger has those runs. A receipt
    /// to their `boot` says so, with this as its mark of new runs.
    pub played_at_ms: Option<u64>,
}

impl TrackerNews {
    pub fn blank(region: crate::names::RegionName, boot: Boot) -> Self {
        let (stamp, runs, sizes, watched, debts, next_look, played_at_ms) = Default::default();
        Self { region, boot, stamp, runs, sizes, watched, debts, next_look, played_at_ms }
    }

    /// The monotonic clock, with a day to spare: the first samples that a judge is sent may be from before its start.
    pub fn clock() -> OwnerClock {
        OwnerClock::new(Now { wall: UnixMs(86_400_000), ..Now::default() })
    }
}

/// What a group's trackers are told about a flood of an open attack, when no live owner follows it or a cold one does.
///
/// - A tracker with no track for it adopts it: it listens to these witnesses, against this baseline. If it finds the
///   flood it begins an ordinary run, and if it hears calm it reports a run that is [`RunState::Absent`].
/// - A tracker whose track is cold takes the baseline. Its run has a baseline only once the flood has been seen
///   against it.
/// - A tracker that started in the flood, and has learned it as normal, forgets that and adopts it.
/// - Any other tracker ignores it. It is repeated for as long as it holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    pub group: GroupId,
    pub victim: Option<IpNet>,
    /// The runs that answer must have all of these between them.
    pub vectors: VectorSet,
    pub source_ports: Vec<u16>,
    pub end_delay_ms: u32,
    pub peak: Size,
    pub routers: u32,
    pub witnesses: Vec<Witness>,
    pub baseline: Option<Rate>,
    pub is_slow: bool,
    pub outlasts_faults: bool,
    pub signature: Option<Signature>,
    /// A tracker that has learned its baselines only since then may have learned the flood.
    pub first_seen_at: UnixMs,
    /// Whether a live owner follows the flood. It is then only for a tracker that has learned it as normal, or is about to.
    pub is_followed: bool,
}

impl Run {
    /// An active run with no vector, size, witness or baseline yet.
    pub fn new(id: RunId, group: GroupId, victim: Option<IpNet>, first_seen_at: UnixMs) -> Self {
        Self {
            id,
            group,
            victim,
            vectors: VectorSet::default(),
            source_ports: Vec::new(),
            first_seen_at,
            confirmed_at: first_seen_at,
            last_seen_at: first_seen_at,
            end_delay_ms: crate::time::CALM_BEFORE_CLEAR.as_millis() as u32,
            state: RunState::Active,
            sizes: Curve::default(),
            routers: 0,
            witnesses: Vec::new(),
            baseline: None,
            is_slow: false,
            hearing: Hearing::default(),
            is_group_calm: false,
            judged_under: Versions::default(),
            signature: None,
        }
    }

    pub fn is_active(&self) -> bool {
        self.state == RunState::Active
    }

    /// The routers that a victim's flood is known to come through.
    pub fn entrances(&self) -> &[Witness] {
        if self.victim.is_some() { &self.witnesses } else { &[] }
    }

    /// How well each entrance was heard.
    pub fn weights(&self) -> impl Iterator<Item = (VantageId, Weights)> + Clone {
        self.entrances().iter().map(|witness| witness.vantage).zip(self.hearing.weights.iter().copied())
    }

    pub fn is_cold(&self) -> bool {
        self.baseline.is_none()
    }

    pub fn end_delay(&self) -> Duration {
        Duration::from_millis(self.end_delay_ms.into())
    }

    /// The calm that its owner heard, if it is over.
    pub fn calm(&self) -> Option<Period> {
        match self.state {
            RunState::Active | RunState::Unheard => None,
            RunState::Closed { calm } | RunState::Absent { calm } => Some(calm),
        }
    }

    /// Puts all its dates on another clock. `redate` must keep their order.
    pub fn redate(&mut self, redate: impl Fn(UnixMs) -> UnixMs) {
        for date in [&mut self.first_seen_at, &mut self.confirmed_at, &mut self.last_seen_at] {
            *date = redate(*date);
        }
        if let RunState::Closed { calm } | RunState::Absent { calm } = &mut self.state {
            *calm = calm.map(&redate);
        }
        self.sizes.redate(redate);
    }

    /// The clocks were set back `by` so much, to `now`. See [`Period::set_back`].
    pub fn set_back(&mut self, now: UnixMs, by: Duration) {
        let by = if self.first_seen_at > now { by } else { Duration::ZERO };
        self.redate(|date| now.min(date - by));
    }

    /// Servers take no batch with a run that is not.
    pub fn is_well_formed(&self) -> bool {
        self.victim.is_none_or(|victim| victim == victim.trunc())
            && self.first_seen_at <= self.last_seen_at
            && self.calm().is_none_or(|calm| calm.from <= calm.until)
            && self.source_ports.len() <= MAX_SOURCE_PORTS
            && self.witnesses.len() <= MAX_WITNESSES
            && self.hearing.weights.len() <= self.witnesses.len()
            && self.sizes.is_well_formed()
    }

    /// The nearest run that is well formed.
    pub fn into_well_formed(mut self) -> Self {
        self.victim = self.victim.map(|victim| victim.trunc());
        self.last_seen_at = self.last_seen_at.max(self.first_seen_at);
        if let RunState::Closed { calm } | RunState::Absent { calm } = &mut self.state {
            calm.until = calm.until.max(calm.from);
        }
        self.source_ports.truncate(MAX_SOURCE_PORTS);
        self.witnesses.truncate(MAX_WITNESSES);
        self.hearing.weights.truncate(self.witnesses.len());
        self
    }

    /// Their rates are means over some seconds, so those of a version that tells of a fall are still too high. The next
    /// owner would see a second fall, and might take what is left for a crowd.
    fn witnesses_now(&self) -> Vec<Witness> {
        let listed_pps: u128 = self.witnesses.iter().map(|it| u128::from(it.pps)).sum();
        let now_pps = u128::from(self.sizes.latest().reported.pps);
        let lower = |it: &Witness| Witness { pps: (u128::from(it.pps) * now_pps / listed_pps) as u64, ..*it };
        match self.sizes.changes().next().is_some() && now_pps < listed_pps / 2 {
            true => self.witnesses.iter().map(lower).collect(),
            false => self.witnesses.clone(),
        }
    }

    pub fn to_handover(&self) -> Handover {
        Handover {
            group: self.group,
            victim: self.victim,
            vectors: self.vectors,
            source_ports: self.source_ports.clone(),
            end_delay_ms: self.end_delay_ms,
            peak: self.sizes.peak(),
            routers: self.routers,
            witnesses: self.witnesses_now(),
            baseline: self.baseline,
            is_slow: self.is_slow,
            outlasts_faults: self.hearing.outlasts_faults,
            signature: self.signature,
            first_seen_at: self.first_seen_at,
            is_followed: false,
        }
    }
}

impl Handover {
    /// The answer of a tracker that heard the witnesses calm.
    pub fn absent(&self, id: RunId, calm: Period) -> Run {
        Run {
            vectors: self.vectors,
            state: RunState::Absent { calm },
            baseline: self.baseline,
            ..Run::new(id, self.group, self.victim, calm.from)
        }
    }
}
