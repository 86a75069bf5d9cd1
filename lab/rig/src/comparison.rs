//! Whether two clusters made the same record of the same traffic.
//!
//! Each tracker thins its samples by its own dice, and takes its turns at its own times. So dates and sizes are held
//! only to what that can change.

use crate::{Attack, Outcome};

/// A few samples of the thinnest flood that is named in under a second.
const DATE_TOLERANCE_S: f64 = 0.25;
/// A peak is the highest of many rates, of which each has the noise of some hundred samples.
const PEAK_TOLERANCE: f64 = 1.15;

impl Outcome {
    /// The attacks on victims that only one of the two has, with those vectors, entrances, dates and sizes. When each was
    /// shown does not count.
    pub fn differences(&self, other: &Self) -> Vec<String> {
        let (mut unmatched, mut differences) = (other.attacks(), Vec::new());
        for attack in self.attacks() {
            match unmatched.iter().position(|it| are_alike(attack, it)) {
                Some(place) => _ = unmatched.remove(place),
                None => differences.push(describe(self, attack)),
            }
        }
        differences.extend(unmatched.into_iter().map(|attack| describe(other, attack)));
        differences
    }

    /// Its attacks that none of the `others` has, and those that all of them have and it lacks.
    pub fn beyond_chance(&self, others: &[Self]) -> Vec<String> {
        let has = |outcome: &Self, attack: &Attack| outcome.attacks().iter().any(|it| are_alike(it, attack));
        let extra = self.attacks().into_iter().filter(|it| !others.iter().any(|other| has(other, it)));
        let lacked = others[0].attacks().into_iter().filter(|it| !has(self, it));
        let lacked = lacked.filter(|it| others.iter().all(|other| has(other, it)));
        extra.map(|it| describe(self, it)).chain(lacked.map(|it| describe(&others[0], it))).collect()
    }
}

fn describe(outcome: &Outcome, attack: &Attack) -> String {
    format!("{}: {attack}, {:?} through {} routers", outcome.title, attack.basis, attack.routers)
}

fn are_alike(one: &Attack, other: &Attack) -> bool {
    let is_near = |one: f64, other: f64| one == other || (one - other).abs() <= DATE_TOLERANCE_S;
    let is_as_large = |one: u64, other: u64| one.max(other) as f64 <= one.min(other) as f64 * PEAK_TOLERANCE;
    (one.victim, &one.vectors, one.routers) == (other.victim, &other.vectors, other.routers)
        && is_near(one.dated.start, other.dated.start)
        && is_near(one.dated.end, other.dated.end)
        && is_as_large(one.peak.pps, other.peak.pps)
        && is_as_large(one.peak.bps, other.peak.bps)
}
