//! How a region goes from one zone's ledger to another's.
//!
//! Every zone that a [`Move`] names first seals the region, and records nothing of it from then on. The new zone copies the
//! verdicts that it lacks. It lifts its own seal once all the others are sealed for that same move, and it has the longest
//! of their histories.
//!
//! So no two ledgers record a region at once. Only the `to` of a move can lift a seal for it. A later move names that zone
//! too, and cannot end before that zone is sealed for it, which also rules out every earlier move there.

use floodwatch_model::names::{ClusterName, RegionName};
use floodwatch_model::run::Watched;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Move;
use floodwatch_model::wire::runs::encoded_len;
use serde::{Deserialize, Serialize};

use crate::folded::{Victim, VictimState, verdict};
use crate::{Record, RegionState};

/// So many fit an entry with ease. Earlier times count as unwatched in the new zone, which errs safely.
const MOST_WATCHED: usize = 4096;
/// Half a slot. Of the victims beyond it, the new zone knows only the verdicts.
const MOST_VICTIMS_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transfer {
    Sealed(RegionName, Move),
    /// A verdict that another ledger has decided. It is part of the history here, but no stream carries it.
    Copied(Copied),
    Arrived(RegionName, Arrival, Parting),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied(#[serde(with = "verdict::whole")] pub Record);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The move's.
    pub number: u32,
    /// Of the last verdict before it.
    pub seq: u64,
    /// The slot that holds it.
    pub slot: u64,
    /// For each other zone, a slot of its ledger that is at or after its seal. A hub's streams keep their order by these.
    pub after: Vec<(ClusterName, u64)>,
}

/// What a ledger knows of a region beyond its verdicts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// Until when the floods of the open attacks were followed.
    pub followed_until: UnixMs,
    pub watched: Vec<Watched>,
    /// The date of the last fold, which no run is later than.
    pub folded_at: UnixMs,
    pub victims: Vec<(Victim, VictimState)>,
}

/// Whether, and since when, this ledger is the one that records a region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub sealed_for: Option<Move>,
    /// Oldest first.
    pub arrivals: Vec<Arrival>,
    /// This ledger's own while it is sealed, and otherwise the one that came with the last arrival.
    pub parting: Parting,
}

/// What a hub hands to a region's new zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub region: RegionName,
    pub of: Move,
    /// In order.
    pub verdicts: Vec<Copied>,
    /// Only once all other zones are sealed. Its proposer fills in the arrival's slot.
    pub end: Option<(Arrival, Parting)>,
}

impl Tenure {
    /// The number of the move by which the region last came here, or 0.
    pub fn arrived_by(&self) -> u32 {
        self.arrivals.last().map_or(0, |arrival| arrival.number)
    }

    /// It rises with each seal and each arrival.
    pub fn progress(&self) -> u32 {
        let number = self.sealed_for.as_ref().map_or(self.arrived_by(), |seal| seal.number);
        number.saturating_mul(2) - u32::from(self.is_sealed())
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed_for.is_some()
    }

    /// Whether the configuration has a move that the ledger has yet to seal the region for.
    pub fn owes_seal(&self, wanted: &Move) -> bool {
        self.progress().div_ceil(2) < wanted.number
    }
}

impl Transfer {
    pub fn region(&self) -> &RegionName {
        match self {
            Self::Sealed(region, _)
            | Self::Arrived(region, ..)
            | Self::Copied(Copied(Record { region, .. })) => region,
        }
    }
}

impl Delivery {
    /// The entries that the log still lacks. Any beginning of them is right for the slot after that state, which is `slot`.
    pub fn owed(&self, state: &RegionState, slot: u64) -> Vec<Transfer> {
        let (mut seq, mut owed) = (state.head().map_or(0, |head| head.seq), Vec::new());
        if state.tenure().sealed_for.as_ref() != Some(&self.of) {
            return owed;
        }
        for copied in self.verdicts.iter().filter(|copied| copied.0.region == self.region) {
            if copied.0.seq == seq + 1 {
                seq += 1;
                owed.push(Transfer::Copied(copied.clone()));
            }
        }
        if let Some((arrival, parting)) = self.end.clone().filter(|(arrival, _)| arrival.seq == seq) {
            owed.push(Transfer::Arrived(
                self.region.clone(),
                Arrival { slot, number: self.of.number, ..arrival },
                parting,
            ));
        }
        owed
    }
}

impl RegionState {
    /// Whether this ledger may decide the region's next verdict. `wanted` is the region's move in the configuration.
    pub fn is_recorded_here(&self, wanted: Option<&Move>) -> bool {
        !self.tenure.is_sealed() && !wanted.is_some_and(|wanted| self.tenure.owes_seal(wanted))
    }

    pub(crate) fn apply_transfer(&mut self, transfer: &Transfer) {
        match transfer {
            Transfer::Sealed(_, wanted) => {
                let arrivals = self.tenure.arrivals.clone();
                self.tenure =
                    Tenure { sealed_for: Some(wanted.clone()), arrivals, parting: self.parting() }.into();
            }
            Transfer::Copied(Copied(record)) => {
                self.folds.forget_runs();
                self.apply(record, true);
            }
            Transfer::Arrived(_, arrival, parting) => {
                self.folds.add_watched(&parting.watched);
                self.folds.inherit(parting.folded_at, &parting.victims);
                let arrivals = self.tenure.arrivals.iter().chain([arrival]).cloned().collect();
                let parting = Parting { watched: Vec::new(), victims: Vec::new(), ..*parting };
                self.tenure = Tenure { sealed_for: None, arrivals, parting }.into();
            }
        }
    }

    fn parting(&self) -> Parting {
        let senders = self.folds.senders().iter();
        let owners = senders.filter(|(sender, _)| self.folds.active_runs_of(**sender).next().is_some());
        let followed_until =
            owners.map(|(_, state)| state.current_at).fold(self.tenure.parting.followed_until, UnixMs::max);
        let mut watched: Vec<_> = self.folds.watched().iter().collect();
        watched.sort_by_key(|watched| std::cmp::Reverse(watched.period.until));
        watched.truncate(MOST_WATCHED);
        // Verdicts say least of the floods that have ended or paused, so those go first.
        let (mut victims, mut bytes) = (Vec::from_iter(self.folds.bequest()), 0);
        victims.sort_by_key(|(_, state)| state.runs.iter().all(|held| held.run.is_active()));
        victims.retain(|victim| {
            bytes += encoded_len(victim);
            bytes <= MOST_VICTIMS_BYTES
        });
        Parting { followed_until, watched, folded_at: self.folds.position().at, victims }
    }
}
