//! Mines Flowspec rules that match a flood and spare its victim's own traffic. It is pure.
//!
//! The `evidence` is each router's sampled headers, from now and from before the flood. The `search` finds the rule that
//! matches most of the flood, under a `caution` that says what must be spared: the calm headers and, where those are too
//! few, `ordinary` traffic of any kind. Rules are added greedily. `journal/mining-rules.md` has the measurements.
//!
//! Any f routers may make up all that they show. So a rule gains only what it matches without its f loudest routers,
//! and is narrowed to the values that over f routers show. Up to f routers whose calm headers forbid it are overruled.

mod caution;
mod evidence;
mod fields;
pub mod ordinary;
mod search;

use floodwatch_model::flowspec::Match;

use self::caution::Caution;
pub use self::evidence::{Evidence, Shortfall};
use self::fields::contains;

pub const MAX_RULES: usize = 8;
/// A bolder set of rules is taken only if it matches this much more of the flood.
const PRICE_OF_BOLDNESS: f64 = 0.03;
/// Settled rules change only to match this much more, beyond the noise of sampling.
const PRICE_OF_CHANGE: f64 = 0.04;

/// How readily the rules in force are changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maturity {
    /// They rest on a flood's first few samples.
    Provisional,
    Settled,
}

/// The rules that should follow those `in_force`. Both lists have the newest first.
///
/// A rule whose flood is gone stays while there is room, since routers that sample after they filter hide what it drops.
pub fn mine(evidence: &Evidence, in_force: &[Match], maturity: Maturity) -> Vec<Match> {
    let least_gain = match maturity {
        Maturity::Provisional => search::LEAST_SHARE,
        Maturity::Settled => PRICE_OF_CHANGE + evidence.noise_of(PRICE_OF_CHANGE),
    };
    let unmatched = evidence.unmatched_share(in_force);
    if unmatched < least_gain {
        return in_force.to_vec();
    }
    let (caution, fresh) = most_cautious_cover(evidence);
    let standing = |rule| in_force.iter().find(|&&old| contains(old, rule)).copied().unwrap_or(rule);
    let mut rules = Vec::new();
    for rule in fresh.iter().flat_map(|&rule| [standing(rule), rule]).chain(in_force.iter().copied()) {
        let is_needed = rules.len() < MAX_RULES && !rules.iter().any(|&other| contains(other, rule));
        let all = Vec::from_iter(rules.iter().chain(&fresh).chain([&rule]).copied());
        if is_needed && (fresh.contains(&rule) || caution.lets_stand(evidence, &all)) {
            rules.push(rule);
        }
    }
    if unmatched - evidence.unmatched_share(&rules) >= least_gain { rules } else { in_force.to_vec() }
}

fn most_cautious_cover(evidence: &Evidence) -> (Caution, Vec<Match>) {
    let (mut best, mut least_unmatched) = ((Caution::UTMOST, Vec::new()), f64::INFINITY);
    for caution in Caution::ladder(evidence) {
        if least_unmatched <= PRICE_OF_BOLDNESS {
            break;
        }
        let rules = search::cover(evidence, caution);
        // Each rule fits its samples a little better than it fits the flood.
        let overfit =
            (rules.len() * (evidence.liars + 1)) as f64 / evidence.sure_count(&evidence.flood).max(1.0);
        let unmatched =
            evidence.unmatched_share(&rules) + overfit.min(PRICE_OF_BOLDNESS * rules.len() as f64 / 2.0);
        if unmatched + PRICE_OF_BOLDNESS < least_unmatched {
            (best, least_unmatched) = ((caution, rules), unmatched);
        }
    }
    best
}
