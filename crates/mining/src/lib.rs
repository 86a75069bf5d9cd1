//! Mines Flowspec rules that match a flood and spare its victim's own traffic. It does no I/O and reads no clock.
//!
//! The `traffic` is each router's sampled headers, from now and from before the flood. The `search` finds the rule that
//! matches most of the flood, under a `caution` that says what must be spared: the calm headers, the `services` that
//! they outline and, where they are too few, `ordinary` traffic of any kind. Rules are added greedily, and `sightings` tells when a rule's vector has stopped.
//! `journal/mining-rules.md` has the measurements.
//!
//! Any f routers of a cell or guard may make up all that they show. So a rule gains only what it matches without those
//! that are loudest, and is narrowed to the values that more routers show. Up to f routers whose calm headers forbid it
//! are overruled, if the flood cannot be stopped otherwise, and `narrowing` then spares what it cheaply can of theirs too.
//! Where the policy can divert what the rules miss, nobody is overruled: see [`InDoubt`].
//! `transfers` that begin during the attack are no part of its flood.

mod caution;
mod expected;
mod fields;
mod narrowing;
mod openers;
pub mod ordinary;
mod search;
mod services;
mod sightings;
mod traffic;
mod transfers;

use floodwatch_model::flowspec::Match;

use self::caution::Caution;
pub use self::caution::fewest_objections;
pub use self::fields::contains;
use self::narrowing::narrowed;
pub use self::ordinary::spares_ordinary;
pub use self::sightings::Sightings;
pub use self::traffic::Traffic;

/// For one attack, beside its fixed rules.
pub const MAX_RULES: usize = 8;
/// A bolder set of rules is taken only if it matches this much more of the flood.
const PRICE_OF_BOLDNESS: f64 = 0.02;
/// Settled rules change only to match this much more, beyond the noise of sampling.
const PRICE_OF_CHANGE: f64 = 0.03;
/// Fewer samples cannot tell a twentieth of a flood from a tenth.
const SAMPLES_FOR_A_SHARE: f64 = 150.0;
/// So much of a flood may pass before rules have settled, if that overrules no router.
const MOST_UNMATCHED_AT_FIRST: f64 = 0.5;

/// How readily the rules in force are changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maturity {
    /// They rest on a flood's first few samples.
    Provisional,
    Settled,
}

/// What becomes of traffic that may be a service, where the samples cannot tell. A service that enters by f routers gives
/// the same samples as a veto that f liars make up (`journal/doubt-diverts.md`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InDoubt {
    /// It is dropped if the flood cannot be stopped otherwise, or a liar could leave any victim unprotected.
    Drop,
    /// It is spared, and the rules fall short.
    Divert,
}

/// The mined rules that should follow those `in_force`. Both lists have the newest first.
///
/// A rule whose flood is gone stays while there is room, since routers that sample after they filter hide what it drops.
pub fn mine(traffic: &Traffic, in_force: &[Match], maturity: Maturity) -> Vec<Match> {
    let traffic = &traffic.without_transfers(in_force, maturity);
    let least_gain = match maturity {
        Maturity::Provisional => search::LEAST_SHARE,
        Maturity::Settled => PRICE_OF_CHANGE + traffic.noise_of(PRICE_OF_CHANGE),
    };
    // A rule may have been mined before all of the calm had been read.
    let in_force = &Vec::from_iter(in_force.iter().copied().filter(|&rule| !Caution::forbids(traffic, rule)));
    if let Some(rules) = without_overruling(traffic, in_force) {
        return narrowed(traffic, rules);
    }
    // Each read would be another chance for a cut to seem cheap, so settled rules are not cut.
    let in_force = &match maturity {
        Maturity::Provisional => narrowed(traffic, in_force.clone()),
        Maturity::Settled => in_force.clone(),
    };
    let unmatched = traffic.unmatched_share(in_force);
    if unmatched < least_gain {
        return in_force.to_vec();
    }
    // One unlucky read must not cost a service its packets until the next, so overruling waits for rules to settle.
    let is_patient = maturity == Maturity::Provisional
        && (traffic.flood_count < SAMPLES_FOR_A_SHARE || unmatched <= MOST_UNMATCHED_AT_FIRST);
    let (caution, fresh) = most_cautious_cover(traffic, is_patient);
    let standing = |rule| in_force.iter().find(|&&old| contains(old, rule)).copied().unwrap_or(rule);
    let mut rules = Vec::new();
    for rule in fresh.iter().flat_map(|&rule| [standing(rule), rule]).chain(in_force.iter().copied()) {
        let is_needed = rules.len() < MAX_RULES && !rules.iter().any(|&other| contains(other, rule));
        let all = Vec::from_iter(rules.iter().chain(&fresh).chain([&rule]).copied());
        if is_needed && (fresh.contains(&rule) || caution.lets_stand(traffic, &all)) {
            rules.push(rule);
        }
    }
    let rules = narrowed(traffic, rules);
    let least_gain = match maturity {
        Maturity::Provisional => least_gain,
        Maturity::Settled => least_gain.max(PRICE_OF_CHANGE + luck_of_new(traffic, &rules, in_force)),
    };
    if unmatched - traffic.unmatched_share(&rules) >= least_gain { rules } else { in_force.to_vec() }
}

/// How much of the new rules' gain may be chance. Each was picked from many for matching most of these very samples.
fn luck_of_new(traffic: &Traffic, rules: &[Match], in_force: &[Match]) -> f64 {
    let unmatched = traffic.unmatched_share(in_force);
    let gain = |&rule: &Match| (unmatched - traffic.unmatched_share(&[in_force, &[rule]].concat())).max(0.0);
    rules.iter().map(|rule| traffic.noise_of(gain(rule))).sum()
}

/// A flood's first few samples may have shown no way around a router's service, and later ones do. A rule that hides its
/// flood is never replaced, since nothing shows that others would match that.
fn without_overruling(traffic: &Traffic, in_force: &[Match]) -> Option<Vec<Match>> {
    let is_contested = |&rule: &Match| Caution::forbids_fixed(traffic, rule, false) && traffic.needs(rule);
    let (contested, others): (Vec<Match>, Vec<Match>) = in_force.iter().copied().partition(is_contested);
    contested.first()?;
    let (caution, fresh) = most_cautious_cover(traffic, false);
    let kept = others.into_iter().filter(|&old| !fresh.iter().any(|&rule| contains(rule, old)));
    let rules = fresh.iter().copied().chain(kept).take(MAX_RULES).collect();
    (!caution.overrules() && traffic.is_mitigated_by(&fresh)).then_some(rules)
}

fn most_cautious_cover(traffic: &Traffic, is_patient: bool) -> (Caution, Vec<Match>) {
    let is_enough = |rules: &[Match]| match is_patient {
        true => traffic.unmatched_share(rules) <= MOST_UNMATCHED_AT_FIRST,
        false => traffic.is_mitigated_by(rules),
    };
    let (mut best, mut least_unmatched) = ((Caution::UTMOST, Vec::new()), f64::INFINITY);
    for caution in Caution::ladder(traffic) {
        if least_unmatched <= PRICE_OF_BOLDNESS || (caution.overrules() && is_enough(&best.1)) {
            break;
        }
        let rules = search::cover(traffic, caution);
        let overfit = rules.len() as f64 * traffic.overfit();
        let unmatched =
            traffic.unmatched_share(&rules) + overfit.min(PRICE_OF_BOLDNESS * rules.len() as f64 / 2.0);
        if unmatched + PRICE_OF_BOLDNESS < least_unmatched {
            (best, least_unmatched) = ((caution, rules), unmatched);
        }
    }
    best
}
