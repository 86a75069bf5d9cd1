//! What a Flowspec policy asks for: its rules, and its other action if those are not enough.

use floodwatch_client::words;
use floodwatch_model::flowspec::Match;
use floodwatch_model::mitigation::Action;

use crate::flowspec;
use crate::rules::Policy;
use crate::state::AttackState;

#[derive(Clone, Copy)]
pub struct Ask {
    pub action: Action,
    /// None for a route.
    pub filter: Option<Match>,
    /// Whether it is a rule that matches ordinary traffic too.
    pub is_broad: bool,
    /// Whether f routers cannot have brought it about.
    pub is_sure: bool,
}

impl Ask {
    pub fn route(action: Action) -> Self {
        Self { action, filter: None, is_broad: false, is_sure: true }
    }

    fn rule(filter: Match, is_broad: bool) -> Self {
        Self { filter: Some(filter), is_broad, ..Self::route(Action::Flowspec) }
    }
}

/// `on_miss` is told why the rules are not enough, if the policy has no other action.
pub fn asks(policy: &Policy, attack: &AttackState, on_miss: impl FnOnce(String)) -> Vec<Ask> {
    let (mining, mut asks, mut miss) = (&attack.mining, Vec::new(), None);
    if policy.adaptive {
        asks.extend(mining.rules.iter().map(|&filter| Ask::rule(filter, false)));
        miss = mining
            .falls_short
            .then(|| ("under 90% of the flood was matched for 3 s".into(), mining.surely_falls_short));
    }
    if !policy.adaptive || mining.is_blind {
        let narrow = flowspec::cover(&attack.vectors, &attack.source_ports, false).matches;
        let mut cover = flowspec::cover(&attack.vectors, &attack.source_ports, policy.broad);
        if !cover.missed.is_empty() || cover.matches.is_empty() {
            let missed = words::mix(&cover.missed);
            miss = Some((format!("a rule for all of {missed} would drop ordinary traffic too"), true));
        }
        if !policy.is_reached_by(attack.peak) {
            cover.matches.extend(&narrow);
        }
        asks.extend(cover.matches.into_iter().map(|filter| Ask::rule(filter, !narrow.contains(&filter))));
    }
    match (miss, policy.otherwise) {
        (Some((_, is_sure)), Some(otherwise)) => asks.push(Ask { is_sure, ..Ask::route(otherwise) }),
        (Some((why, _)), None) => on_miss(why),
        (None, _) => {}
    }
    asks
}
