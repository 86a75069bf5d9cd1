//! What is left of a carpet's flood once the carpet itself is no longer seen.
//!
//! A thin flood on one of its hosts or parts takes seconds to name, and the carpet must stand in for it until then.

use std::collections::VecDeque;

use floodwatch_model::shape::Size;
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::trim::{excess, trimmed};
use rustc_hash::FxHashMap;

use crate::flood::Flood;
use crate::intake::Entry;
use crate::routers::{RouterIndex, Routers};
use crate::thresholds::{BURST_MS, EDGE_MS, FEWEST_LEFTOVER_SAMPLES};
use crate::time::{Ms, seconds};

/// So many of each router's latest samples are kept.
const KEPT_BY_ROUTER: usize = 32;

#[derive(Default)]
pub struct Leftover(FxHashMap<RouterIndex, VecDeque<Entry>>);

/// One router's part of it.
struct Part {
    samples: f32,
    rate: Size,
    usual_pps: f32,
}

impl Leftover {
    pub fn add(&mut self, entry: &Entry) {
        let own = self.0.entry(entry.router).or_default();
        own.truncate(KEPT_BY_ROUTER - 1);
        own.push_front(*entry);
    }

    /// Its rate above the carpet's baseline, without the loudest routers and the samples that have a name by now.
    /// None if chance explains it.
    pub fn rate(&self, carpet: &Flood, routers: &Routers, is_named: impl Fn(&Entry) -> bool) -> Option<Size> {
        let (group, baseline) = (carpet.surest_group(routers), &carpet.facts.baseline);
        let part = |(&router, own): (&RouterIndex, &VecDeque<Entry>)| {
            let from = own
                .get(KEPT_BY_ROUTER - 1)
                .map_or(Ms::MIN, Entry::passed_at)
                .max(carpet.last_seen() + EDGE_MS);
            let left = || own.iter().filter(|it| it.passed_at() >= from && !is_named(it));
            let until = left().map(|it| it.at).fold(routers[router].coverage.complete_until(), Ms::max);
            let rate = |figure: fn(&Entry) -> f32| {
                left().map(figure).sum::<f32>() / seconds((until - from).max(BURST_MS))
            };
            let rate = Size { pps: rate(|it| it.weight), bps: rate(Entry::bits) };
            Part { samples: left().count() as f32, rate, usual_pps: baseline.pps_of(router) }
        };
        let parts = Vec::from_iter(self.0.iter().filter(|it| group.counts(&routers[*it.0])).map(part));
        let liars = group.liars(routers);
        let sum = |figure: fn(&Part) -> f32| trimmed(parts.iter().map(figure), liars);
        let (samples, all_pps) = (sum(|it| it.samples), sum(|it| it.rate.pps));
        let pps = excess(parts.iter().map(|it| it.rate.pps - it.usual_pps), liars, liars, 0.0)
            - baseline.shared_pps(group);
        let expected = samples * (1.0 - pps / all_pps).max(0.0);
        (samples >= FEWEST_LEFTOVER_SAMPLES + by_chance(expected).floor())
            .then(|| Size { pps, bps: sum(|it| it.rate.bps) * pps / all_pps })
    }
}
