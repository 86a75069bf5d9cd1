//! One account's steps, in a form that can be filled from another member's, and added to another zone's.

use std::ops::Range;

use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::TrafficSeries;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Load;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadSeries {
    pub customer: Option<SmolStr>,
    pub step_ms: u64,
    /// The number of the first step, counted from the Unix epoch.
    pub first: u64,
    /// Each with its row's rank.
    pub steps: Vec<Option<(Load, u64)>>,
    /// When the whole record begins. None if there is none.
    pub recorded_from: Option<UnixMs>,
    /// The steps before a zone's record in which that zone was already running, as before it was rebuilt.
    #[serde(default)]
    pub unrecorded: Range<u64>,
}

impl LoadSeries {
    pub fn set_running_since(&mut self, since: UnixMs) {
        let step_ms = self.step_ms.max(1);
        self.unrecorded = since.0 / step_ms..self.recorded_from.map_or(u64::MAX, |at| at.0 / step_ms);
    }

    /// Takes each step from the member that has missed less of it. One with longer steps has more history.
    pub fn fill(&mut self, other: Self) {
        if other.step_ms > self.step_ms {
            *self = other;
        } else if other.step_ms == self.step_ms {
            self.join(&other, |_, own, theirs| own.into_iter().chain(theirs).max_by_key(|&(_, rank)| rank));
        }
    }

    /// Adds another zone's steps of the same length. A step that either has missed is not known, since a part would read
    /// as a dip. Before its record begins a zone adds nothing, and the sum says so if the zone was running then.
    pub fn add(&mut self, other: Self) {
        self.unrecorded = around([self.unrecorded.clone(), other.unrecorded.clone()]).unwrap_or_default();
        let step_ms = self.step_ms.max(1);
        let begins =
            [self.recorded_from, other.recorded_from].map(|it| it.map_or(u64::MAX, |at| at.0 / step_ms));
        self.join(&other, |number, own, theirs| {
            let recording = [own, theirs].into_iter().zip(begins).filter(|&(_, begin)| number >= begin);
            let sum = recording.map(|(step, _)| step).reduce(|one, other| {
                let ((mut sum, rank), (more, _)) = (one?, other?);
                sum += more;
                Some((sum, rank))
            });
            sum.flatten()
        });
    }

    fn join(
        &mut self,
        other: &Self,
        join: impl Fn(u64, Option<(Load, u64)>, Option<(Load, u64)>) -> Option<(Load, u64)>,
    ) {
        let spans = [&*self, other].map(|it| it.first..it.first + it.steps.len() as u64);
        let all = around(spans).unwrap_or(self.first..self.first);
        let at = |it: &Self, number: u64| *it.steps.get(number.checked_sub(it.first)? as usize)?;
        self.steps = all.clone().map(|number| join(number, at(self, number), at(other, number))).collect();
        self.first = all.start;
        self.recorded_from = self.recorded_from.into_iter().chain(other.recorded_from).min();
    }

    pub fn has_traffic(&self) -> bool {
        self.steps.iter().flatten().any(|(load, _)| *load != Load::default())
    }
}

/// None if both are empty.
fn around(spans: [Range<u64>; 2]) -> Option<Range<u64>> {
    spans.into_iter().filter(|span| !span.is_empty()).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}

impl From<&LoadSeries> for TrafficSeries {
    fn from(
        &LoadSeries { ref customer, step_ms, first, ref steps, ref unrecorded, .. }: &LoadSeries,
    ) -> Self {
        let unknown = steps.iter().position(Option::is_some).unwrap_or(0);
        let known = &steps[unknown..steps.iter().rposition(Option::is_some).map_or(0, |last| last + 1)];
        let rates =
            known.iter().map(|step| step.map(|(load, _)| load.rate()).map(|it| (it.pps, it.bps)).unzip());
        let (pps, bps) = rates.unzip();
        let first = first + unknown as u64;
        let end = first + known.len() as u64;
        let incomplete = first.max(unrecorded.start) < end.min(unrecorded.end);
        Self {
            customer: customer.clone(),
            from_ms: UnixMs(first * step_ms),
            step_ms,
            pps,
            bps,
            incomplete,
            complete_from_ms: (incomplete && unrecorded.end < end).then(|| UnixMs(unrecorded.end * step_ms)),
        }
    }
}
