//! Tells a guard's router that hides a flood from a standby. Neither forwards anything, but only the first counts in the
//! flood's size. So a judge asks each router that is no witness whether it carries the victim's usual traffic.
//!
//! A router that lies here could as well have hidden that traffic too.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::names::VantageId;
use floodwatch_model::run::Run;

use super::page::{Item, Question};
use crate::prefix::Prefix;
use crate::shard::{Context, Shard};
use crate::shards::Shards;

/// One router is asked so many at a time.
const MOST_AT_ONCE: usize = 16;

/// A judge's open questions. Each is repeated until it is answered, or its run is no longer active.
#[derive(Default)]
pub struct Questions(BTreeMap<VantageId, BTreeSet<Prefix>>);

impl Questions {
    pub fn on_run(&mut self, context: Context, shard: &Shard, run: &Run) {
        let Some(victim) = run.victim.map(Prefix::from) else { return };
        let Some(terms) = context.listings.terms(victim) else { return };
        for &vantage in terms.groups.iter().flat_map(|group| group.guarding()) {
            let Some(router) = context.routers.index_of(vantage) else { continue };
            let is_known = run.witnesses.iter().any(|witness| witness.vantage == vantage)
                || shard.floods_on(context, victim).all(|flood| shard.floods[flood].has_carrier(router));
            match run.is_active() && !is_known {
                true => _ = self.0.entry(vantage).or_default().insert(victim),
                false => self.close(vantage, victim),
            }
        }
    }

    pub fn for_router(&self, vantage: VantageId) -> impl Iterator<Item = Question> {
        let victims = self.0.get(&vantage).into_iter().flatten().take(MOST_AT_ONCE);
        victims.map(move |&victim| Question { vantage, victim: victim.into() })
    }

    pub fn on_reply(&mut self, context: Context, shard: &mut Shard, question: Question, carries: bool) {
        let victim = question.victim.into();
        self.close(question.vantage, victim);
        if let Some(router) = context.routers.index_of(question.vantage).filter(|_| carries) {
            for flood in Vec::from_iter(shard.floods_on(context, victim)) {
                shard.floods[flood].add_carrier(router);
            }
        }
    }

    fn close(&mut self, vantage: VantageId, victim: Prefix) {
        self.0.entry(vantage).and_modify(|victims| _ = victims.remove(&victim));
    }
}

/// A sender's reply.
pub fn reply(context: Context, shards: &Shards, question: Question) -> Item {
    let router = context.routers.index_of(question.vantage);
    let carries = router.is_some_and(|router| {
        shards.of(question.victim.into()).carries(context, router, question.victim.into())
    });
    Item::Reply { question, carries }
}
