//! Weighs a thin rise on a host as of each of its samples, in the order of their times.
//!
//! Near the floor, one window in hundreds passes, and the next that does is seconds away. So every tracker must weigh
//! just the same windows, however often it polls and whether or not the samples have waited in a backlog.

use floodwatch_model::shape::{Class, Shape, Size};
use floodwatch_rule::by_router::ByRouter;
use floodwatch_rule::tiers::{self, Demand};
use floodwatch_rule::trim::trimmed;

use super::anchor::Anchor;
use super::by_products::NamedFloods;
use super::{Outcome, Weighing};
use crate::classes::ClassSet;
use crate::group::Group;
use crate::intake::Entry;
use crate::thresholds::{RISE, SURE_FLOORS};
use crate::time::{LONGEST_WINDOW_MS, Ms, WINDOWS_MS, seconds};

/// With so many samples in the shortest window, a rise is not thin: its next chance is milliseconds away.
const DENSE_SAMPLES: usize = 32;
/// Each moment costs a pass over the log. A backlog has only as many as make so many samples.
const MOST_WORK: usize = 1 << 22;

#[derive(Default)]
pub struct Moments {
    /// The earliest first.
    pub times: Vec<Ms>,
    /// Whether they leave nothing for any other anchor to find in the classes that are never learned.
    pub are_complete: bool,
}

/// The most that a weighing could find.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    Nothing,
    Unconfirmed,
    Confirmed,
}

impl Weighing<'_> {
    /// The times of the samples that have not been weighed, in the classes that are never learned.
    pub fn moments(&self) -> Moments {
        let Some(from) = self.key.moments_from(self.routers) else { return Moments::default() };
        let log = &self.key.log;
        let own = log.since(from - WINDOWS_MS[0]).filter(|entry| ClassSet::NEVER_LEARNED.has(entry.class));
        let mut times = Vec::from_iter(own.map(|entry| entry.at));
        times.sort_unstable();
        let is_dense = |run: &[Ms]| run[DENSE_SAMPLES - 1] <= run[0] + WINDOWS_MS[0];
        let dense_from = times.windows(DENSE_SAMPLES).position(is_dense);
        times.truncate(dense_from.unwrap_or(times.len()));
        times.retain(|&at| at >= from);
        times.dedup();
        let most = MOST_WORK / log.len().max(1);
        let seeks_late_parts = !self.attacks.is_empty() && !log.late().is_empty();
        Moments {
            are_complete: dense_from.is_none() && (1..=most).contains(&times.len()) && !seeks_late_parts,
            times: times.into_iter().take(most).collect(),
        }
    }

    /// Stops at the first that confirms a flood. Of all that falls short of one, only the last moment's counts.
    pub fn weigh_moments(&self, times: &[Ms], windows: usize, named: &impl NamedFloods) -> Outcome {
        let mut outcome = Outcome::default();
        for &at in times {
            outcome = Outcome { work: outcome.work + self.key.log.len(), ..Outcome::default() };
            let seeks_unconfirmed = self.seeks_unconfirmed && times.last() == Some(&at);
            let (weighing, anchor) = (Weighing { seeks_unconfirmed, ..*self }, Anchor::at(at));
            match self.promise(at) {
                Promise::Confirmed => {
                    weighing.weigh_at(&anchor, WINDOWS_MS.len(), ClassSet::NEVER_LEARNED, named, &mut outcome)
                }
                Promise::Unconfirmed if seeks_unconfirmed => {
                    weighing.weigh_at(&anchor, windows, ClassSet::NEVER_LEARNED, named, &mut outcome);
                    // A twin may not have looked, so this look must name nothing.
                    (outcome.confirmed, outcome.lacking) = Default::default();
                }
                Promise::Unconfirmed | Promise::Nothing => {}
            }
            if !outcome.confirmed.is_empty() {
                break;
            }
        }
        outcome.confirmed.iter_mut().for_each(|finding| finding.is_earliest = true);
        outcome
    }

    /// Any flood needs its shape's samples. Traffic that has not tripled needs its floor in the whole of the longest
    /// window, or far more in another. That is cheap to tell, so the rule mostly runs just once for a name.
    fn promise(&self, at: Ms) -> Promise {
        if !self.attacks.is_empty() {
            return Promise::Confirmed;
        }
        let risen = self.key.rise.classes & ClassSet::NEVER_LEARNED;
        let families = ClassSet::from_iter(risen.iter().map(family));
        families.iter().map(|class| self.promise_in(class, at)).max().unwrap_or(Promise::Nothing)
    }

    fn promise_in(&self, class: Class, at: Ms) -> Promise {
        let floor = tiers::floor(self.key.prefix.into(), &self.terms.limits);
        let mut totals = ByRouter::with_capacity(self.key.log.len());
        for entry in self.key.log.since(at - LONGEST_WINDOW_MS).filter(|it| family(it.class) == class) {
            if let age_ms @ 0..=LONGEST_WINDOW_MS = at - entry.at {
                totals
                    .entry(entry.router.into(), || (entry.router, Totals::default()))
                    .1
                    .add(&entry, age_ms, floor);
            }
        }
        // Fragments count with their heads, which are not among these.
        let least_samples =
            if class == Class::Amplified { 0.0 } else { Demand::of(Shape::Only(class)).samples };
        let could_pass = |group: &Group, liars| {
            let own = totals.values().iter().filter(|&&(router, _)| group.counts(&self.routers[router]));
            Totals::could_pass(own.map(|(_, totals)| totals), liars, least_samples)
        };
        if self.terms.groups.iter().any(|group| could_pass(group, group.liars(self.routers))) {
            Promise::Confirmed
        } else if could_pass(&Group::Cell, 0) {
            Promise::Unconfirmed
        } else {
            Promise::Nothing
        }
    }
}

/// Later fragments are weighed with the answers that they follow.
fn family(class: Class) -> Class {
    if class == Class::Tail { Class::Amplified } else { class }
}

/// One router's samples in each half of the longest window, and its seconds at the floor in each window.
#[derive(Clone, Copy, Default)]
struct Totals {
    halves: [f32; 2],
    floor_s: [f32; WINDOWS_MS.len()],
}

impl Totals {
    fn add(&mut self, entry: &Entry, age_ms: Ms, floor: Size) {
        let floor_s = (entry.weight / floor.pps).max(entry.bits() / floor.bps);
        self.halves[usize::from(age_ms >= LONGEST_WINDOW_MS / 2)] += 1.0;
        for (sum, length_ms) in self.floor_s.iter_mut().zip(WINDOWS_MS) {
            *sum += f32::from(age_ms <= length_ms) * floor_s;
        }
    }

    fn could_pass<'a>(
        each: impl Iterator<Item = &'a Self> + Clone,
        liars: usize,
        least_samples: f32,
    ) -> bool {
        if trimmed(each.clone().map(|it| it.halves[0] + it.halves[1]), liars) < least_samples {
            return false;
        }
        let [newer, older] = [0, 1].map(|half| trimmed(each.clone().map(|it| it.halves[half]), liars));
        let is_filled = |(window, length_ms): (usize, Ms)| {
            let floors = if length_ms == LONGEST_WINDOW_MS { 1.0 } else { SURE_FLOORS };
            let length_s = seconds(length_ms);
            trimmed(each.clone().map(|it| it.floor_s[window]), liars)
                >= floors * length_s.max(length_s.sqrt())
        };
        newer > RISE * older || WINDOWS_MS.into_iter().enumerate().any(is_filled)
    }
}
