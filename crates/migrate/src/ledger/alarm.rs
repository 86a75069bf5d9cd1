//! Format 1 had alarms on regions, and no attacks.

use floodwatch_model::attack::{Basis, Rate};
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{Evidence, FloodKind};
use floodwatch_record::{Begin, Head, Profile};

/// Each target of an alarm that format 1 left open becomes an attack, which its judges can then end.
pub fn attacks_of_alarm(head: &Head, now: UnixMs) -> Vec<Begin> {
    let evidence = Evidence::from(head.summary.clone());
    let parts = evidence.targets.len().max(1) as u64;
    let profile = Profile {
        vectors: evidence.kind.map(FloodKind::vector).into_iter().collect(),
        routers: evidence.witnesses,
        peak: Rate { pps: evidence.pps / parts, bps: evidence.bps / parts },
        ..Profile::default()
    };
    let begin = |victim: Option<_>| Begin {
        victim,
        customer: None,
        basis: if victim.is_some() { Basis::Cell } else { Basis::Links },
        is_slow: false,
        began: head.epoch.start().min(now),
        profile: profile.clone(),
        within: None,
    };
    let victims =
        evidence.targets.iter().copied().map(Some).chain(evidence.targets.is_empty().then_some(None));
    victims.map(begin).collect()
}
