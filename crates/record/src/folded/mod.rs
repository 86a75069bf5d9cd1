//! The fold's output as the log stores it, and the state that it adds up to.
//!
//! The fold itself is in the `runs` crate, and only a proposer runs it. A [`Fold`] lists rows to put and to remove, and
//! applying it decides nothing. So a later release can change the fold's rules without changing any stored verdict.

mod debts;
mod ended;
mod open;
mod owners;
mod state;
mod stored;
pub(crate) mod verdict;
mod watched;

use std::ops::Add;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{Incarnation, Marks, Owner, Period, Run, RunId, Watch, Watched};
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub use self::debts::{DebtLog, HeldDebts};
pub use self::ended::{EndedAttack, EndedAttacks, Listener};
pub use self::open::OpenIndex;
pub use self::owners::OwnerLog;
pub use self::state::FoldState;
pub use self::watched::WatchLog;
use crate::record::Record;

/// None stands for a region's whole links.
pub type Victim = Option<IpNet>;

/// What one fold changed in one region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fold {
    pub region: RegionName,
    /// None if no attack began, changed or ended.
    pub verdict: Option<Record>,
    pub position: Position,
    /// By how much the members' clocks were set back since the last fold. Every date in the state follows them.
    pub set_back_ms: u64,
    /// None forgets the sender.
    pub senders: Vec<(Incarnation, Option<SenderState>)>,
    /// As formats before 8 hold watched time, with no owner.
    pub watched: Vec<Watched>,
    /// The fold has held each against the configuration, so their versions are left out.
    pub watches: Vec<(Owner, Watch)>,
    /// Each in place of that sender's last list.
    pub debts: DebtLog,
    /// Routers for which a key could speak that has been withdrawn, each with the version that withdrew it.
    pub revoked: Vec<(VantageId, u64)>,
    /// The rest is most of its bytes, and only later folds need it. It comes last, so that it can be left unread.
    pub victims: Vec<(Victim, VictimEdit)>,
    pub ended: Vec<EndedAttack>,
    /// How many of the oldest ended attacks are forgotten.
    pub forgotten: u32,
}

impl Fold {
    /// One that only moves the region's position on.
    pub fn empty(region: RegionName, position: Position) -> Self {
        Self {
            region,
            verdict: None,
            position,
            set_back_ms: 0,
            senders: Vec::new(),
            victims: Vec::new(),
            ended: Vec::new(),
            forgotten: 0,
            watched: Vec::new(),
            watches: Vec::new(),
            debts: DebtLog::new(),
            revoked: Vec::new(),
        }
    }
}

/// Where a fold stands in its region's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// From 1.
    pub number: u64,
    pub at: UnixMs,
    pub uptime: Uptime,
}

/// Milliseconds in which the ledger was taking a region's folds. It stands still in an outage, so that no owner is
/// taken for dead merely because no server could hear it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Uptime(u64);

impl Uptime {
    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Uptime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis() as u64))
    }
}

/// What the ledger holds of one outbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SenderState {
    pub marks: Marks,
    /// When its last batch was folded.
    pub heard_at: Uptime,
    /// The active runs that it has sent in this round were still active then.
    pub current_at: UnixMs,
    /// Whether its last batch showed that word of an end is held up.
    pub is_behind: bool,
    /// When this or the round changes, the victims of its active runs become due for review.
    pub is_live: bool,
    /// When another judge heard the end of a flood that this one follows. It must then speak often to stay live.
    pub doubted_at: Option<Uptime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VictimEdit {
    /// Nothing is open or owed for the victim any more.
    Removed,
    Changed {
        put: Vec<Arc<HeldRun>>,
        removed: Vec<RunId>,
        progress: Progress,
    },
}

/// The runs on one victim that are part of its open attack, or may yet be part of one. Those of one group are a leg.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VictimState {
    pub runs: Vec<Arc<HeldRun>>,
    pub progress: Progress,
}

/// How far the fold has come with a victim's runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// From when the open attack's flood is known to have begun, until its first verdict's date or the end of the runs that
    /// were part of it and are no longer held.
    pub attack: Option<Period>,
    /// Since when a flood or an end has waited for more evidence before it is recorded.
    pub waiting_since: Option<Uptime>,
    /// When the fold must look at the victim again, even if no run comes.
    pub review_at: Option<Uptime>,
    /// The runs that their groups' trackers must be told of.
    pub handovers: Vec<RunId>,
}

/// A run with its dates corrected to the members' time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRun {
    pub run: Run,
    /// When its owner last sent it.
    pub told_at: UnixMs,
    /// The round of that batch. A sender's heartbeats speak only for the runs of its present round.
    pub round: u32,
    pub admission: Admission,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// So far it rests on routers that do not count, or its group or prefix is not listed.
    Refused,
    Admitted,
    /// It is a narrower name for the carpet that another owner calls this.
    AliasOf(IpNet),
    /// It carries on a flood on whole links that began so long before it, together with a campaign.
    Continues {
        after_ms: u32,
    },
}
