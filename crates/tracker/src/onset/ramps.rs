//! Tells a flood that has just begun from traffic that stands near its floor, as a slow ramp does.
//!
//! Standing traffic has thousands of short windows, so some lucky one would name it at a third of the floor. Which one
//! would depend on each tracker's baseline and schedule, and twins would date it a minute apart. So it is named when
//! the plain count of a whole longest window passes the floor, which every tracker finds at the same sample.

use std::cell::OnceCell;

use floodwatch_rule::by_router::ByRouter;
use floodwatch_rule::poisson::difference_nats;
use floodwatch_rule::trim::trimmed;
use floodwatch_rule::{sieve, tiers};

use super::evidence::{Evidence, RouterEvidence};
use super::window::Window;
use crate::group::Group;
use crate::key::ramps::least_baseline_per_s;
use crate::routers::Router;
use crate::thresholds::{GROWTH_NATS, RISE, SLIGHT_SHARE};
use crate::time::{LONGEST_WINDOW_MS, Ms, seconds};

const HALF_MS: Ms = LONGEST_WINDOW_MS / 2;

/// The counts of each half of the longest window, for a cell and for a guard. Each takes a walk through the whole log.
pub type KnownHalves = [OnceCell<[f32; 2]>; 2];

impl Evidence<'_> {
    /// Twins that have heard different times differ in their baselines, and in how far they doubt them. So slight
    /// baselines count only by their sum, and that is raised to a constant. Liars can only bring the learned baselines back.
    pub fn with_least_baseline(mut self) -> Self {
        let Window { of: weighing, liars, .. } = *self.window;
        if !(weighing.key.prefix.is_host() && weighing.is_warm() && tiers::is_never_learned(self.shape())) {
            return self;
        }
        let floor = tiers::floor(self.victim.into(), &weighing.terms.limits);
        let floor_s = self.sum(liars, |router| (router.packets / floor.pps).max(router.bits / floor.bps));
        let floor_samples = self.sum(liars, |router| router.samples) * self.window.seconds() / floor_s;
        let (expected, doubt) = (self.expected(0), weighing.doubt_per_s() * self.window.seconds());
        if expected - doubt <= SLIGHT_SHARE * floor_samples
            && self.shared_credit + self.sum(0, |router| router.credit) <= SLIGHT_SHARE * floor_samples
        {
            for router in &mut self.routers {
                (router.expected, router.explained) =
                    (0.0, router.explained + std::mem::take(&mut router.credit));
            }
            let least = least_baseline_per_s(floor_samples / self.window.seconds()) * self.window.seconds();
            // Where samples are coarser, twins learn a ramp's growth and differ anyway, so it would only cost names.
            let is_ample = weighing.key.has_ample_least_baseline(
                sieve::classes(self.shape())[0],
                weighing.routers,
                &weighing.terms.limits,
            );
            let least = if is_ample { least } else { 0.0 };
            (self.shared_expected, self.shared_credit) = (expected.max(least), 0.0);
            self.has_least_baseline = true;
        }
        self
    }

    /// How many samples are expected by what the tracker has heard.
    pub fn learned(&self, loudest: usize) -> f32 {
        if self.has_least_baseline { 0.0 } else { self.expected(loudest) }
    }

    /// Whether it has not been heard to triple within the longest window. A service's shape always needs a sure rate.
    pub fn is_standing(&self, loudest: usize) -> bool {
        !tiers::is_service(self.shape()) && (self.lacks_its_past(loudest) || self.is_level(loudest))
    }

    /// That is so after a start or a silence, and in a backlog whose beginning has been learned.
    fn lacks_its_past(&self, loudest: usize) -> bool {
        let span = self.window.ends_at - LONGEST_WINDOW_MS..self.window.ends_at;
        let is_lacking = |router: &RouterEvidence| {
            let Router { coverage, learnable_until, .. } = router.own.router;
            let missing_ms = coverage.silent_ms(span.clone()).max(learnable_until - span.start);
            !coverage.was_heard_at(span.start) || missing_ms > HALF_MS / 2
        };
        self.sum(loudest, |it| f32::from(is_lacking(it)) * it.samples)
            > self.sum(loudest, |it| it.samples) / 2.0
    }

    /// Whether it has grown beyond chance within the longest window. None if that is not known.
    pub fn has_grown(&self, loudest: usize) -> Option<bool> {
        (!self.lacks_its_past(loudest)).then(|| {
            let [newer, older] = self.halves(self.window.group, loudest);
            newer > RISE * older && difference_nats(newer, older, 1.0) >= GROWTH_NATS
        })
    }

    /// A guard may have too few samples of a ramp to show that, so its cell's count too.
    fn is_level(&self, loudest: usize) -> bool {
        let expected = self.learned(loudest) * seconds(HALF_MS) / self.window.seconds();
        let is_level = |[newer, older]: [f32; 2]| older > 2.0 * expected && RISE * older >= newer;
        let Window { of: weighing, group, .. } = *self.window;
        is_level(self.halves(group, loudest))
            || group.is_guard() && is_level(self.halves(&Group::Cell, weighing.routers.liars()))
    }

    /// Its samples in each half of the longest window, the newer first.
    fn halves(&self, group: &Group, loudest: usize) -> [f32; 2] {
        let count = || self.count_halves(group, loudest);
        self.known_halves.map_or_else(count, |known| *known[usize::from(group.is_guard())].get_or_init(count))
    }

    fn count_halves(&self, group: &Group, loudest: usize) -> [f32; 2] {
        let Window { of: weighing, ends_at, .. } = *self.window;
        let mut counts = ByRouter::with_capacity(weighing.key.log.len());
        for entry in weighing.key.log.since(ends_at - LONGEST_WINDOW_MS) {
            if let age_ms @ 0..LONGEST_WINDOW_MS = ends_at - entry.at
                && self.sieve.passes(&entry.header())
                && self.victim.has(entry.destination)
                && group.counts(&weighing.routers[entry.router])
            {
                counts.entry(entry.router.into(), || [0.0; 2])[(age_ms / HALF_MS) as usize] += 1.0;
            }
        }
        [0, 1].map(|half| trimmed(counts.values().iter().map(|it| it[half]), loudest))
    }
}
