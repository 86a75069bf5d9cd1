//! What telemetry asks of detection. None of it changes anything, or runs for each sample.

use floodwatch_model::names::VantageId;
use floodwatch_model::run::VectorSet;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use ipnet::IpNet;

use crate::flood::selector::Selector;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::tracker::Tracker;

/// Tells the samples that a flood of those vectors can consist of from the rest of its victim's traffic.
pub fn flood_test(
    victim: IpNet,
    vectors: VectorSet,
    source_ports: &[u16],
) -> impl Fn(&Sample) -> bool + use<> {
    let selector = Selector::of_vectors(victim.into(), vectors, source_ports);
    move |sample| {
        let &Sample { destination, length, source_port, destination_port, .. } = sample;
        let (at, span_ms, lead_ms, router, weight, source) = Default::default();
        let class = Class::of(sample);
        selector.selects(&Entry {
            destination,
            at,
            span_ms,
            lead_ms,
            router,
            weight,
            class,
            length,
            source,
            source_port,
            destination_port,
        })
    }
}

impl Tracker {
    /// A host's baselines in packets a second, by router and class. The part that belongs to no router goes to the first
    /// that has a baseline. Empty unless the host is followed and has been learned.
    pub fn baselines_of(&mut self, address: u128) -> Vec<(VantageId, Class, f32)> {
        let (context, shards) = self.shards();
        let shard = shards.of(Prefix::host(address));
        let (routers, key) =
            (context.routers, shard.keys.find(Prefix::host(address)).map(|id| &shard.keys[id]));
        let Some(key) = key.filter(|key| key.is_warm(routers)) else { return Vec::new() };
        let own =
            key.baselines.rows.iter().map(|row| (routers[row.router].vantage, row.class, row.baseline_pps));
        let serving =
            routers.iter().filter(|(_, router)| router.is_in_service()).map(|(_, router)| router.vantage);
        let first = own.clone().map(|(vantage, ..)| vantage).chain(serving).next();
        let shared = Class::ALL.into_iter().zip(key.baselines.shared).filter_map(|(class, shared)| {
            let weight = key.policy().thinned(class, routers.typical_weight);
            Some((first?, class, (shared.prior + shared.pool_baseline) * weight))
        });
        own.chain(shared).collect()
    }
}
