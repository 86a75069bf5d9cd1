//! Answers an operator's question about one address. It changes nothing, and no sample does any work for it.

use std::cmp::Reverse;
use std::mem::discriminant;

use floodwatch_model::explain::{GroupTrials, Reason, Trial};
use floodwatch_model::ids::CellId;
use floodwatch_model::shape::Shape;
use floodwatch_rule::tiers;

use super::named_floods::ListedFloods;
use super::{Context, Shard};
use crate::group::Group;
use crate::listings::Terms;
use crate::onset::Weighing;
use crate::prefix::Prefix;
use crate::routers::Router;
use crate::time::{Ms, WINDOWS_MS};

/// Of the windows that get equally far, this one's rates are both steady and recent.
const BEST_WINDOW_MS: Ms = WINDOWS_MS[2];

impl Shard {
    /// Empty if the address is not this tracker's to decide.
    pub fn explain(&self, context: Context, cell: CellId, host: Prefix) -> Vec<GroupTrials> {
        let (Some(terms), routers) = (context.listings.terms(host), context.routers) else {
            return Vec::new();
        };
        let count = |group: &Group, is_wanted: fn(&Router) -> bool| {
            routers.iter().filter(|(_, router)| group.counts(router) && is_wanted(router)).count() as u32
        };
        let of_group = |group: &Group| GroupTrials {
            group: group.id(cell),
            routers: count(group, |_| true),
            silent: count(group, |router| !router.coverage.is_heard()),
            liars: group.liars(routers) as u32,
            has_baselines: routers.is_warm(),
            trials: most_telling(self.trials(context, &terms, group, host)),
        };
        terms.groups.iter().filter(|group| group.is_in_cell(routers)).map(of_group).collect()
    }

    fn trials(&self, context: Context, terms: &Terms, group: &Group, host: Prefix) -> Vec<Trial> {
        let (Context { now, routers, .. }, listed_length) = (context, terms.listed.length);
        let terms = &Terms { groups: vec![group.clone()], ..terms.clone() };
        let (mut trials, named) = (Vec::new(), ListedFloods { shard: self, context, listed_length });
        for id in self.keys.on_path(host.first(), listed_length) {
            let key = &self.keys[id];
            trials.extend(key.floods().filter_map(|flood| self.floods[flood].explain(group, routers)));
            if key.prefix.is_host() || !key.rise.classes.is_empty() {
                let attacks = &self.attacks_in(context, id);
                let weighing = Weighing { now, routers, key, terms, attacks, seeks_unconfirmed: true };
                trials.extend(weighing.explain(&named));
            }
        }
        trials.retain(|trial| Prefix::from(trial.victim).contains(host));
        trials
    }
}

/// Each kind of shape in the window where it gets furthest, the nearest to an attack first.
fn most_telling(mut trials: Vec<Trial>) -> Vec<Trial> {
    let is_thin = |trial: &Trial| matches!(trial.reason, Reason::FewSamples { .. });
    trials.retain(|trial| trial.rate.pps > 0 || !is_thin(trial));
    trials.sort_by_key(|trial| {
        let is_best = Ms::from(trial.window_ms) == BEST_WINDOW_MS && !is_thin(trial);
        Reverse((trial.reason.progress(), is_best, trial.window_ms, trial.rate.pps))
    });
    let mut kept = Vec::<Trial>::new();
    for trial in trials {
        let says_as_much = |own: &Trial| {
            let is_same_kind = match (own.shape, trial.shape) {
                (Shape::Only(own), Shape::Only(other))
                | (Shape::OneSize(own, _), Shape::OneSize(other, _)) => own == other,
                (own, other) => discriminant(&own) == discriminant(&other),
            };
            let is_same_vector = tiers::vector(own.shape) == tiers::vector(trial.shape);
            let is_attack = matches!(trial.reason, Reason::Attack { .. });
            !is_attack && own.victim == trial.victim && (is_same_kind || is_same_vector && is_thin(&trial))
        };
        if !kept.iter().any(says_as_much) {
            kept.push(trial);
        }
    }
    kept.sort_by_key(|trial| Reverse((trial.reason.progress(), trial.rate.bps)));
    kept.truncate(GroupTrials::MOST_TRIALS);
    kept
}
