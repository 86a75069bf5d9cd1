//! What a judge shows to operators. Nothing here changes a vote.

use std::time::Duration;

use floodwatch_model::time::Now;
use floodwatch_model::verdict::{Deviations, Evidence, Ruling};
use floodwatch_model::view::{CellView, MAX_SUSPECTS};

use super::Judge;
use super::seat::Vote;

/// The merged distance can be most of the cost of a tick, so one that is only shown may be this old.
const SHOWN_FOR: Duration = Duration::from_millis(240);
/// Ticks of net dissent that make a suspect. Twice as many are remembered.
const SUSPECT_TICKS: u8 = 100;

impl Judge {
    /// A vantage off a flood's path is honestly calm, so calm is dissent only against most of the cell.
    pub(super) fn mark_dissent(&mut self) {
        let majority_is_calm = match self.ruling() {
            Some(Ruling::Clear) => true,
            Some(Ruling::Attack) if self.count.witnesses >= self.bounds.clear_quorum => false,
            _ => return,
        };
        for seat in &mut self.seats {
            let dissents = seat.vote != Vote::None && (seat.vote == Vote::Calm) != majority_is_calm;
            seat.dissent = if dissents {
                (seat.dissent + 1).min(2 * SUSPECT_TICKS)
            } else {
                seat.dissent.saturating_sub(1)
            };
        }
    }

    /// The gauges as of the last poll.
    pub fn view(&mut self, now: Now) -> CellView {
        let Self { count, bounds, .. } = *self;
        let distance = self.shown_distance(now, false);
        let is_unconfirmed = count.witnesses > bounds.margin && self.ruling() != Some(Ruling::Attack);
        let unconfirmed = is_unconfirmed.then(|| Evidence { distance, ..self.evidence(bounds.margin + 1) });
        let late = self.seats.iter().filter(|seat| seat.vote == Vote::None && seat.is_late(now.wall)).count();
        let suspects =
            self.seats.iter().filter(|seat| seat.dissent >= SUSPECT_TICKS).map(|seat| seat.vantage);
        CellView {
            region: self.region.clone(),
            cell: self.cell.clone(),
            roster: bounds.roster as u32,
            calm: count.calm as u32,
            anomalous: count.anomalous as u32,
            late: late as u32,
            silent: (bounds.roster - count.heard() - late) as u32,
            witnesses: count.witnesses as u32,
            witnesses_needed: bounds.witnesses_needed as u32,
            clear_quorum: bounds.clear_quorum as u32,
            distance,
            distance_threshold: bounds.distance_threshold(count.heard()).map(|most| f64::from(most).into()),
            unconfirmed,
            suspect_count: suspects.clone().count() as u32,
            suspects: suspects.take(MAX_SUSPECTS).collect(),
        }
    }

    pub(super) fn shown_distance(&mut self, now: Now, is_news: bool) -> Deviations {
        if is_news || now.mono >= self.shown_until {
            self.shown_distance = f64::from(self.bench.distance(&self.seats)).into();
            self.shown_until = now.mono + SHOWN_FOR;
        }
        self.shown_distance
    }
}
