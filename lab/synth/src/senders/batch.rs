//! Deliveries that a collector takes together, so that it can fetch their routers' state from memory ahead of time.

use std::ops::Range;

use floodwatch_collector::tracking::Collector;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_score::Counts;

#[derive(Default)]
pub(super) struct Batch {
    /// Each with its router, and the places of its samples.
    deliveries: Vec<(usize, Delivery<'static>, Range<usize>, Counts)>,
    samples: Vec<Sample>,
}

impl Batch {
    pub fn push(
        &mut self,
        router: usize,
        &Delivery { from, to, samples, is_slow }: &Delivery,
        counts: &Counts,
    ) {
        let places = self.samples.len()..self.samples.len() + samples.len();
        self.samples.extend_from_slice(samples);
        self.deliveries.push((router, Delivery { from, to, samples: &[], is_slow }, places, *counts));
    }

    pub fn empty_into(&mut self, collector: &Collector) {
        if self.deliveries.is_empty() {
            return;
        }
        let whole = self.deliveries.iter().map(|(router, delivery, places, counts)| {
            (*router, Delivery { samples: &self.samples[places.clone()], ..*delivery }, Some(counts))
        });
        collector.on_counted(0, &Vec::from_iter(whole));
        self.deliveries.clear();
        self.samples.clear();
    }
}
