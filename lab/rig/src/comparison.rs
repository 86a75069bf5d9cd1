//! Whether two clusters made the same record of the same traffic.
//!
//! As a rule each tracker has its own dice, and takes its turns at its own times. So dates and sizes are held
//! only to what that can change.

use std::collections::BTreeSet;

use crate::{Attack, Outcome};

/// A few samples of the thinnest flood that is named in under a second.
const DATE_TOLERANCE_S: f64 = 0.25;
/// A peak is the highest of many rates, of which each has the noise of some hundred samples.
const PEAK_TOLERANCE: f64 = 1.15;

impl Outcome {
    /// The attacks on victims that only one of the two has, with those vectors, entrances, dates and sizes. When each was
    /// shown does not count.
    pub fn differences(&self, other: &Self) -> Vec<String> {
        self.unmatched(other, are_alike)
    }

    /// The same with no tolerance, for two clusters in lockstep. An attack in several cells is dated by the runs that
    /// reach the ledger first, and their ways there differ. So only with `one_cell` must its start be equal too.
    pub(crate) fn inequalities(&self, other: &Self, one_cell: bool) -> Vec<String> {
        let record = |it: &Attack| {
            (
                it.victim,
                it.vectors.clone(),
                it.basis,
                it.routers,
                BTreeSet::from_iter(it.entrances.clone()),
                BTreeSet::from_iter(it.source_ports.clone()),
                one_cell.then_some(it.dated.start),
                it.dated.end,
                it.peak,
            )
        };
        self.unmatched(other, |one, other| are_alike(one, other) && record(one) == record(other))
    }

    fn unmatched(&self, other: &Self, matches: impl Fn(&Attack, &Attack) -> bool) -> Vec<String> {
        let (mut unmatched, mut differences) = (other.attacks(), Vec::new());
        for attack in self.attacks() {
            match unmatched.iter().position(|it| matches(attack, it)) {
                Some(place) => _ = unmatched.remove(place),
                None => differences.push(describe(self, attack)),
            }
        }
        differences.extend(unmatched.into_iter().map(|attack| describe(other, attack)));
        differences
    }
}

fn describe(outcome: &Outcome, attack: &Attack) -> String {
    format!(
        "{}: {attack}, {} bps, {:.3?}, {:?} through {} routers",
        outcome.title, attack.peak.bps, attack.dated, attack.basis, attack.routers
    )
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
