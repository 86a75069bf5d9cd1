//! A flood's size, from stretches of complete time in which it was there.
//!
//! A stretch is closed once it has enough samples for a good figure. An attack's peak is the highest of many figures
//! and can never be taken back, so a figure from fewer samples counts only at its lower bound.

use std::ops::Range;

use floodwatch_model::attack::Rate;
use floodwatch_model::run::{Size, TrimmedShare};
use floodwatch_model::shape;
use floodwatch_rule::poisson::even_share;
use floodwatch_rule::trim::{self, honest_most};

use super::TrackScope;
use super::stretch::Stretch;
use super::tallies::{BIN_MS, Tallies, end_of_bin, last_bin_end};
use crate::report::rate_of;
use crate::routers::RouterIndex;
use crate::thresholds::{
    BURST_MS, CLOSED_DEVIATIONS, FAINT_SHARE, GOOD_SAMPLES, HELD_UP_MS, LEAST_HEARD_MS, LONGEST_SIZED_MS,
    OPEN_DEVIATIONS, SURE_DEVIATIONS,
};
use crate::time::{Ms, SHORTEST_STRETCH_MS, seconds};

#[derive(Clone, Copy, Debug)]
pub struct Measurement {
    pub from: Ms,
    pub until: Ms,
    pub size: Size,
    pub trimmed: TrimmedShare,
    /// Without the loudest routers.
    pub samples: f32,
    pub is_closed: bool,
    /// How much of the size stands even if some of the samples were held up and came together.
    pub steady_share: f32,
}

impl Measurement {
    /// The size, less so many deviations of sampling. With a good number of samples, the first deviation is free.
    pub fn lower_bound(&self, deviations: f32) -> Size {
        let slack = (deviations / self.samples.max(1.0).sqrt() - GOOD_SAMPLES.sqrt().recip()).max(0.0);
        share_of(self.size, (-slack).exp().min(self.steady_share))
    }

    /// The same for the trimmed size.
    pub fn least_trimmed(&self) -> Rate {
        self.trimmed
            .of(self.lower_bound(if self.is_closed { CLOSED_DEVIATIONS } else { OPEN_DEVIATIONS }).sure)
    }

    pub fn upper_bound(&self) -> Size {
        share_of(self.size, (OPEN_DEVIATIONS / self.samples.max(1.0).sqrt()).exp())
    }

    /// What stands of it if the samples of a flood that began then were held up, and have been catching up since. Until
    /// they have, they come as evenly as those of a larger flood. Such a backlog raises this as much as a whole stretch.
    pub fn lasting_size(&self, first_seen: Ms) -> Size {
        let own_share = |age_ms: Ms| age_ms as f32 / (age_ms + HELD_UP_MS) as f32;
        let age_ms = (self.until - first_seen).clamp(BURST_MS, SHORTEST_STRETCH_MS);
        share_of(self.size, own_share(age_ms) / own_share(SHORTEST_STRETCH_MS))
    }
}

pub fn share_of(size: Size, share: f32) -> Size {
    size.zip(size, |figure, _| (figure as f32 * share) as u64)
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

    /// Measures the open stretch as far as `until`, and closes it if it has enough. A router that is not complete
    /// yet counts with what has come, which can only be too little.
    pub fn measure(&mut self, scope: &TrackScope, tallies: &Tallies, until: Ms) -> Option<Measurement> {
        let (from, until) = (self.from, last_bin_end(until));
        if until <= from {
            return None;
        }
        let heard =
            tallies.within(from..until).filter(|it| scope.routers[it.router].coverage.was_heard_at(it.at));
        let stretch = Stretch::timed(scope, heard, |it| {
            match scope.routers[it.router].coverage.most_heard_ms(from..until) {
                heard_ms @ LEAST_HEARD_MS.. => heard_ms,
                _ => 0,
            }
        });
        let loudest = scope.liars.min(stretch.sums.len() / 2);
        let samples = stretch.total(loudest, |it| it.samples);
        let is_closed = samples >= GOOD_SAMPLES && until - from >= SHORTEST_STRETCH_MS
            || until - from >= LONGEST_SIZED_MS;
        if is_closed {
            self.from = until;
        }
        let (size, trimmed) = size_of_entrances(scope, stretch.entrances(), until - from)?;
        Some(Measurement {
            from,
            until,
            size,
            trimmed,
            samples,
            is_closed,
            steady_share: steady_share(scope, tallies, from..until, loudest),
        })
    }
}

/// A batch can be most of a short span. So that counts by its emptiest bin, or else as if it were a whole stretch.
fn steady_share(scope: &TrackScope, tallies: &Tallies, span: Range<Ms>, loudest: usize) -> f32 {
    let grown_share = (span.end - span.start) as f32 / SHORTEST_STRETCH_MS as f32;
    if grown_share >= 1.0 || span.end - span.start == BIN_MS {
        return grown_share.min(1.0);
    }
    let samples_after = |from: Ms| {
        let bin = Stretch::timed(scope, tallies.within(from..from + BIN_MS), |_| BIN_MS);
        bin.total(loudest, |it| it.samples)
    };
    even_share(&Vec::from_iter(span.step_by(BIN_MS as usize).map(samples_after))).max(grown_share)
}

/// The entrances' figures are of `length_ms`. None if the liars could be all the routers that show the flood.
pub fn size_of_entrances(
    scope: &TrackScope,
    mut entrances: Vec<(RouterIndex, shape::Size)>,
    length_ms: Ms,
) -> Option<(Size, TrimmedShare)> {
    let honest_pps =
        f32::from_bits(honest_most(entrances.iter().map(|(_, size)| size.pps.to_bits()), scope.liars)?);
    // The smallest figures count as their neighbours, in case they are lies. A few calm samples must not get that.
    let is_faint = |&mut (router, size): &mut (_, shape::Size)| {
        let samples_of = |pps: f32| pps * seconds(length_ms) / scope.weight_of(router);
        size.pps < FAINT_SHARE * honest_pps
            && samples_of(size.pps)
                < SURE_DEVIATIONS * (1.0 + samples_of(scope.facts.baseline.pps_of(router)).sqrt())
    };
    let (faint, mut clear) = (Vec::from_iter(entrances.extract_if(.., is_faint)), entrances);
    let is_guard =
        |router| scope.facts.groups.iter().any(|it| it.is_guard() && it.counts(&scope.routers[router]));
    let sharing = scope.group.sharing(scope.routers);
    let add_up = |entrances: &[(RouterIndex, shape::Size)], liars| {
        let figures = entrances.iter().map(|&(router, size)| (is_guard(router), size));
        let [sure, reported] = [liars, 0].map(|liars| rate_of(trim::size(figures.clone(), liars, sharing)));
        Size { sure, reported }.max(Size { sure, reported: sure })
    };
    // A guard's router that carries the prefix and shows no flood may be hiding it. A standby is not.
    for &carrier in scope.facts.carriers.iter().filter(|_| scope.group.is_guard()) {
        if scope.group.counts(&scope.routers[carrier]) && clear.iter().all(|&(router, _)| router != carrier) {
            clear.push((carrier, shape::Size::default()));
        }
    }
    let size = add_up(&clear, scope.liars) + add_up(&faint, 0);
    let all = clear.iter().chain(&faint).map(|&(router, size)| (is_guard(router), size));
    Some((size, TrimmedShare::between(rate_of(trim::trimmed_size(all, scope.liars)), size.sure)))
}
