//! Whether two clusters made the same record of the same traffic.
//!
//! Each tracker thins its samples by its own dice, and takes its turns at its own times. So dates and sizes are held
//! only to what that can change.

use ipnet::IpNet;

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

    /// For several plays of each of two clusters: the victims of which no play of the one has the record that some play of
    /// the other has.
    pub fn lasting_differences(plays: &[Self], others: &[Self]) -> Vec<String> {
        let agree_on = |victim| {
            let are_same = |one: &Self, other: &Self| {
                let [one, other] = [one, other].map(|it| it.attacks_on(victim));
                one.len() == other.len() && one.iter().zip(other).all(|(one, other)| are_alike(one, other))
            };
            plays.iter().any(|one| others.iter().any(|other| are_same(one, other)))
        };
        let firsts = [&plays[0], &others[0]].into_iter();
        let attacks = firsts.flat_map(|outcome| outcome.attacks().into_iter().map(move |it| (outcome, it)));
        attacks.filter(|(_, it)| !agree_on(it.victim)).map(|(outcome, it)| describe(outcome, it)).collect()
    }

    fn attacks_on(&self, victim: Option<IpNet>) -> Vec<&Attack> {
        self.history.attacks.iter().filter(|attack| attack.victim == victim).collect()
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
