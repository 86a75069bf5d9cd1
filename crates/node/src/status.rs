//! What a region reads, and the words for why it is unknown.

use std::fmt;

use floodwatch_model::link::Abstention;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::FloodKind;
use floodwatch_record::RegionState;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    NoQuorum,
    CatchingUp,
    ClocksDisagree,
    /// In the ledger's own words.
    Ledger(String),
    Revision(u64),
    NoConfiguration,
    NoVerdict,
    AlarmPending,
    NoJudge(CellName),
    TooFewHeard(CellName),
    TooFewCalm(CellName),
    /// Too few are heard because some abstain. With the commonest reason, and one that gives it.
    Abstaining(CellName, Abstention, String),
    /// Too few are heard because some are late. With one of those.
    Late(CellName, String),
    /// With the number of links, and the loudest few.
    LinksInDoubt(CellName, FloodKind, u32, Vec<String>),
    /// With the block.
    Unnamed(CellName, String),
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoQuorum => f.write_str("this server cannot reach a majority of the ledger"),
            Self::CatchingUp => f.write_str("this server is catching up with the ledger"),
            Self::ClocksDisagree => f.write_str("the clocks of the ledger's members disagree"),
            Self::Ledger(words) => f.write_str(words),
            Self::Revision(number) => {
                write!(
                    f,
                    "this server does not run version {number} of the configuration, which the ledger names"
                )
            }
            Self::NoConfiguration => {
                f.write_str("this server has no configuration yet: a new cluster needs `floodwatch apply`")
            }
            Self::NoVerdict => f.write_str("the region's first verdict is not recorded yet"),
            Self::AlarmPending => f.write_str("a flood was seen, and its alarm is not recorded yet"),
            Self::NoJudge(cell) => write!(f, "no judge of cell {cell} heard"),
            Self::TooFewHeard(cell) => write!(f, "too few vantages heard in cell {cell}"),
            Self::Abstaining(cell, why, router) => {
                write!(f, "too few vantages heard in cell {cell}: some abstain, such as {router}, ")?;
                f.write_str(match why {
                    Abstention::NoSamples => "which sends no samples",
                    Abstention::Learning => "whose normal is still being learned",
                    Abstention::Unreadable => "most of whose sampled headers cannot be read",
                    Abstention::NoRate => "whose samples have no credible sampling rate",
                    Abstention::Sparse => "which samples too seldom to show calm",
                    Abstention::Slow => "whose records come too late to show calm",
                    Abstention::Vanished => "whose usual traffic is nearly all gone",
                })
            }
            Self::Late(cell, router) => write!(
                f,
                "too few vantages heard in cell {cell}: some are late, such as {router}, and a backlog could hold a flood"
            ),
            Self::LinksInDoubt(cell, kind, count, routers) => {
                let (traffic, harmless) = match kind {
                    FloodKind::Udp => ("short UDP", "a service"),
                    _ => ("traffic", "a failover or a crowd"),
                };
                let routers = routers.join(", ");
                write!(f, "{traffic} has risen on {count} links of cell {cell}, most at {routers}: ")?;
                write!(f, "a flood with no victim, or {harmless}")
            }
            Self::Unnamed(cell, block) => {
                write!(f, "cell {cell} shows a flood within {block}, whose victim has no name yet")
            }
            Self::TooFewCalm(cell) => {
                write!(f, "too few calm vantages in cell {cell}, and too few witnesses")
            }
        }
    }
}

/// Until when the region's latest verdict is also its status, or why it is not.
pub(crate) type Lease = Result<UnixMs, Reason>;

/// The status of a region whose latest verdict is known to be the head of `state`.
pub(crate) fn confirmed(region: &RegionName, state: &RegionState, lease: &Lease) -> RegionStatus {
    let status = match lease {
        Ok(_) if state.is_alarm_open() => Status::Attack,
        Ok(_) => Status::Clear,
        Err(_) => Status::Unknown,
    };
    RegionStatus {
        region: region.clone(),
        status,
        reason: lease.as_ref().err().map(Reason::to_string),
        seq: state.head().map(|head| head.seq),
        epoch: state.head().map(|head| head.epoch),
        alarm_open: Some(state.is_alarm_open()),
        valid_until_ms: lease.as_ref().ok().copied(),
        cached_only: false,
        calm_as_of_ms: None,
        partly_watched: false,
        unconfirmed: Vec::new(),
    }
}

/// The status of a region that may have verdicts after the last that is known.
pub(crate) fn unconfirmed(region: &RegionName, was_alarm_open: bool, reason: &Reason) -> RegionStatus {
    RegionStatus {
        region: region.clone(),
        status: Status::Unknown,
        reason: Some(reason.to_string()),
        seq: None,
        epoch: None,
        alarm_open: was_alarm_open.then_some(true),
        valid_until_ms: None,
        cached_only: false,
        calm_as_of_ms: None,
        partly_watched: false,
        unconfirmed: Vec::new(),
    }
}
