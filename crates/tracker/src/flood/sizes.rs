//! A flood's size, from stretches of complete time in which it was there.
//!
//! A stretch is closed once it has enough samples for a good figure. An attack's peak is the highest of many figures
//! and can never be taken back, so a figure from fewer samples counts only at its lower bound.

use floodwatch_model::claim;
use floodwatch_model::run::Size;
use floodwatch_rule::trim::{self, trimmed};

use super::Scope;
use super::stretch::Stretch;
use super::tallies::{Tallies, end_of_bin, last_bin_end};
use crate::report::rate_of;
use crate::routers::RouterIndex;
use crate::time::Ms;

/// So many samples make a size good to 6%.
const GOOD_SAMPLES: f32 = 256.0;
/// A stretch lasts at least so long that the dating of single datagrams hardly matters.
const SHORTEST_MS: Ms = 750;
const LONGEST_MS: Ms = 20_000;

#[derive(Clone, Copy, Debug)]
pub struct Measurement {
    pub from: Ms,
    pub size: Size,
    /// Without the loudest routers.
    pub samples: f32,
    pub is_closed: bool,
}

impl Measurement {
    /// The size, less so many deviations of sampling. With a good number of samples, the first deviation is free.
    pub fn lower_bound(&self, deviations: f32) -> Size {
        let slack = (deviations / self.samples.max(1.0).sqrt() - GOOD_SAMPLES.sqrt().recip()).max(0.0);
        self.size.zip(self.size, |figure, _| (figure as f32 / (1.0 + slack)) as u64)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Sizer {
    /// Where the stretch that is still open began.
    pub from: Ms,
}

impl Sizer {
    pub fn starting_at(first_seen: Ms) -> Self {
        Self { from: end_of_bin(first_seen) }
    }

    /// Measures the open stretch as far as `until`, and closes it if it has enough.
    pub fn measure(&mut self, scope: &Scope, tallies: &Tallies, until: Ms) -> Option<Measurement> {
        let (from, until) = (self.from, last_bin_end(until));
        if until <= from {
            return None;
        }
        let heard =
            tallies.within(from..until).filter(|it| scope.routers[it.router].coverage.was_heard_at(it.at));
        let stretch = Stretch::new(scope, from..until, heard);
        let loudest = scope.liars.min(stretch.sums.len() / 2);
        let samples = trimmed(stretch.sums.iter().map(|sum| sum.tally.samples), loudest);
        let is_closed = samples >= GOOD_SAMPLES && until - from >= SHORTEST_MS || until - from >= LONGEST_MS;
        if is_closed {
            self.from = until;
        }
        Some(Measurement { from, size: size_of_entrances(scope, stretch.entrances())?, samples, is_closed })
    }
}

/// None if the liars could be all the routers that show it.
pub fn size_of_entrances(scope: &Scope, mut entrances: Vec<(RouterIndex, claim::Size)>) -> Option<Size> {
    if entrances.len() <= scope.liars {
        return None;
    }
    // A guard's router that carries the prefix and shows no flood may be hiding it. A standby is not.
    for &carrier in scope.facts.carriers.iter().filter(|_| scope.group.is_guard()) {
        if scope.group.counts(&scope.routers[carrier])
            && entrances.iter().all(|&(router, _)| router != carrier)
        {
            entrances.push((carrier, claim::Size::default()));
        }
    }
    let is_guard =
        |router| scope.facts.groups.iter().any(|it| it.is_guard() && it.counts(&scope.routers[router]));
    let figures: Vec<_> = entrances.into_iter().map(|(router, size)| (is_guard(router), size)).collect();
    let sure = rate_of(trim::size(figures.iter().copied(), scope.liars));
    let reported = rate_of(trim::size(figures.iter().copied(), 0));
    Some(Size { sure, reported }.max(Size { sure, reported: sure }))
}
