//! Tells an idle link from a router that has stopped sampling. Both send counters and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::Mono;

use crate::sflow::PortCount;

pub const MAX_PORTS: usize = 4096;
/// A port that is no longer polled has been removed.
const MEMORY: Duration = Duration::from_secs(120);
/// With more samples due in a second, a second without one is not chance.
const IDLE_SAMPLES_PER_SECOND: f64 = 10.0;

/// One agent's ports, by their own counters.
#[derive(Default)]
pub struct Ports(BTreeMap<u32, Reading>);

struct Reading {
    at: Mono,
    packets: Option<u32>,
    /// Since the reading before.
    per_second: Option<f64>,
}

impl Ports {
    pub fn on_count(&mut self, now: Mono, PortCount { port, packets }: PortCount) {
        let earlier = self.0.get(&port);
        // Polls that waited in the socket are read together, which says nothing of their rate.
        if earlier.map_or(self.0.len() == MAX_PORTS, |earlier| earlier.at == now) {
            return;
        }
        let per_second = earlier.and_then(|earlier| {
            Some(f64::from(packets?.wrapping_sub(earlier.packets?)) / now.since(earlier.at).as_secs_f64())
        });
        self.0.insert(port, Reading { at: now, packets, per_second });
    }

    /// Whether the counters show so few packets that sampling at this rate may well have found none.
    pub fn are_idle(&mut self, now: Mono, sampling_rate: u32) -> bool {
        self.0.retain(|_, reading| now.since(reading.at) < MEMORY);
        let per_second: Option<f64> = self.0.values().map(|reading| reading.per_second).sum();
        let most = IDLE_SAMPLES_PER_SECOND * f64::from(sampling_rate);
        !self.0.is_empty() && per_second.is_some_and(|per_second| per_second < most)
    }
}
