//! One item of a slot.

use std::collections::BTreeSet;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::UnixMs;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::folded::Fold;
use crate::maintenance::{Rescheduling, Schedule};
use crate::orders::Given;
use crate::past::PastActions;
use crate::record::Record;
use crate::version::{ConfigChange, ConfigVersion};

/// The first byte of an [`Entry::Folded`].
const FOLDED: u8 = 10;
/// The first byte of an [`Entry::Past`].
const PAST: u8 = 13;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Verdict(Record),
    /// With no date, so it counts as old.
    Revision(Revision),
    /// As 0.7.0 and earlier releases wrote an order.
    Order(Given),
    /// As format 2 holds a schedule, with no date.
    Maintenance(Schedule),
    /// The entries after this are applied by the rules of format 3. Those before it keep the rules that they were
    /// written under, so that a log means the same from whichever checkpoint it is read.
    Format3,
    /// As formats before 7 hold a schedule, and when it came into force.
    Rescheduled(Schedule, UnixMs),
    /// A majority's clocks have passed this. What has expired by then stays so, whatever they say later.
    Expired(UnixMs),
    /// A revision, and when it came into force.
    Revised(Revision, UnixMs),
    /// As format 5 holds a version of the configuration. It counts as having touched every region.
    ConfiguredFormat5 {
        number: u64,
        revision: Revision,
        changes: Vec<ConfigChange>,
        at: UnixMs,
    },
    FoldedFormat5(Retired),
    /// What the fold made of some batches of runs, with the verdict if there is one.
    Folded(Box<Fold>),
    /// A version of the configuration, and when it came into force.
    Configured(ConfigVersion, UnixMs),
    /// As 0.7.0 wrote an order that came through a hub, with its stamp.
    StampedOrder(Given, u64),
    /// Withdrawn routes and rules, and orders that the state no longer holds.
    Past(PastActions),
    /// As 0.8.0 wrote an order, with its stamp if it came through a hub.
    OrderedFormat7(Given, Option<u64>),
    /// A change of maintenance, and when it came into force.
    MaintenanceSet(Rescheduling, UnixMs),
    /// An order, with its stamp if it came through a hub. The state then keeps every old order that still has force.
    Ordered(Given, Option<u64>),
}

/// Holds the place of a tag that only 0.6.0's trial of runs has written, so that such data is refused and never misread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retired {}

/// A configuration that is put in force. The file itself, which names keys, stays out of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision {
    pub number: u64,
    pub digest: [u8; 32],
    /// The log moves towards these. They are here so that no server's own file has a say.
    pub members: BTreeSet<ServerName>,
}

/// Checksums have ruled out damage, so no peer has a better copy. Whoever meets this stops, and never skips the entry.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a later release wrote it, or 0.6.0 did with FLOODWATCH_PIPELINE=runs")]
pub struct BadBytes;

impl Entry {
    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, BadBytes> {
        decode(bytes)
    }

    /// For a state that is only [an outline](crate::State::to_outline).
    pub fn decode_without_runs(bytes: &[u8]) -> Result<Self, BadBytes> {
        match bytes.split_first() {
            Some((&FOLDED, fold)) => Ok(Self::Folded(Fold::outline_in(fold).ok_or(BadBytes)?.into())),
            _ => decode(bytes),
        }
    }

    /// The version of the configuration that this entry puts in force, and when, in either of its formats.
    pub fn version(&self) -> Option<(ConfigVersion, UnixMs)> {
        match self {
            Self::Configured(version, at) => Some((version.clone(), *at)),
            Self::ConfiguredFormat5 { number, revision, changes, at } => Some((
                ConfigVersion { number: *number, changes: changes.clone(), ..revision.clone().into() },
                *at,
            )),
            _ => None,
        }
    }

    /// The order that this entry gives, in any of its formats.
    pub fn order(&self) -> Option<&Given> {
        match self {
            Self::Order(given)
            | Self::StampedOrder(given, _)
            | Self::OrderedFormat7(given, _)
            | Self::Ordered(given, _) => Some(given),
            _ => None,
        }
    }

    pub fn into_verdict(self) -> Option<Record> {
        match self {
            Self::Verdict(record) => Some(record),
            Self::Folded(fold) => fold.verdict,
            _ => None,
        }
    }

    /// Reads no more of an entry than its verdict. The rest of a fold is five times as long.
    pub fn verdict_in(bytes: &[u8]) -> Result<Option<Record>, BadBytes> {
        match bytes.split_first() {
            Some((&FOLDED, fold)) => Fold::verdict_in(fold).map_err(|_| BadBytes),
            _ => Self::decode(bytes).map(Self::into_verdict),
        }
    }

    /// Decodes no other kind of entry.
    pub fn past_in(bytes: &[u8]) -> Result<Option<PastActions>, BadBytes> {
        bytes.strip_prefix(&[PAST]).map(decode).transpose()
    }

    pub fn verdict_mut(&mut self) -> Option<&mut Record> {
        match self {
            Self::Verdict(record) => Some(record),
            Self::Folded(fold) => fold.verdict.as_mut(),
            _ => None,
        }
    }

    pub fn verdict(&self) -> Option<&Record> {
        match self {
            Self::Verdict(record) => Some(record),
            Self::Folded(fold) => fold.verdict.as_ref(),
            _ => None,
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always fits a vector")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, BadBytes> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(BadBytes),
    }
}
