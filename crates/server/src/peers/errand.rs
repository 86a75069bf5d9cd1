//! What one server may ask of another outside the log. These are rare, and may be large.

use anyhow::Result;
use bytes::Bytes;
use floodwatch_ledger::Slot;
use floodwatch_model::names::RegionName;
use floodwatch_model::verdict::Verdict;
use floodwatch_store::Digest;
use floodwatch_store::format1::{self, Summary};
use serde::{Deserialize, Serialize};

use crate::unconfirmed;

#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// Check a revision that is about to be logged, and keep it on disk.
    HoldRevision(Bytes),
    FetchRevision {
        number: u64,
        digest: Digest,
    },
    /// Say what kind of disk you have.
    DescribeDisk,
    /// Verdicts from the ledger of format 1.
    FetchOld {
        region: RegionName,
        after: u64,
    },
    FetchVerdict {
        region: RegionName,
        seq: u64,
    },
    /// A page of slots, from this one backwards.
    FetchSlots(u64),
    /// Say which revision you run.
    NameRevision,
    /// Refuse unless you are ready. A member is only once its vote counts.
    CheckReady,
    /// A page of the unconfirmed floods that have changed since this mark.
    FetchUnconfirmed(unconfirmed::Mark),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    /// With whether the server listens for reports where that revision says.
    Held(bool),
    Revision(Bytes),
    /// It belongs to a ledger of a later format than 1. With the founding slot, while that is its last.
    NewDisk(Option<Slot>),
    /// It does not, and has this in format 1.
    OldDisk(Option<Summary>),
    Old(Vec<format1::Verdict>),
    Verdict(Option<Verdict>),
    Slots(Vec<Slot>),
    Running(u64),
    Ready,
    Unconfirmed(unconfirmed::Changes),
}

/// A refusal is in words for the operator.
pub type Answer = Result<Outcome, String>;

/// Runs the errands of peers. It may wait for the disk.
pub trait Desk: Fn(Errand) -> Result<Outcome> + Send + Sync + 'static {}

impl<F: Fn(Errand) -> Result<Outcome> + Send + Sync + 'static> Desk for F {}

pub fn run(desk: &dyn Desk, errand: Errand) -> Answer {
    desk(errand).map_err(|error| format!("{error:#}"))
}
