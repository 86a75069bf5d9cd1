//! How a router tells of the packets that it samples.

mod cache;
mod netflow;
mod sflow;

use floodwatch_synth::scenario::{Format, Routers};
use rand::rngs::SmallRng;

use self::cache::{Cache, Flow};
use crate::carrier::Router;
use crate::packet::Packet;

/// Takes each finished datagram, with the time at which it leaves.
pub(crate) type Send<'a> = &'a mut dyn FnMut(f64, &[u8]);

const MOST_BYTES: usize = 1400;

pub(crate) enum Exporter {
    Sflow(sflow::Agent),
    Netflow(netflow::Exporter, Option<Cache>),
}

impl Exporter {
    pub fn new(router: &Router, table: &Routers, rng: &mut SmallRng) -> Self {
        let flush_s = table.flush_ms / 1e3;
        if router.format == Format::Sflow {
            return Self::Sflow(sflow::Agent::new(router.address, router.sampling, flush_s, rng));
        }
        let cache = router.format.is_cached().then(|| Cache::new(router, rng));
        Self::Netflow(netflow::Exporter::new(router.format, router.sampling, flush_s, rng), cache)
    }

    /// A packet was picked, but the router is at its limit. Only sFlow has a way to say so.
    pub fn on_drop(&mut self, rng: &mut SmallRng) {
        if let Self::Sflow(agent) = self {
            agent.on_drop(rng);
        }
    }

    /// A liar's `inflation` multiplies the packets that the sample stands for.
    pub fn on_sample(&mut self, at_s: f64, packet: &Packet, inflation: u32, rng: &mut SmallRng, send: Send) {
        self.poll(at_s, send);
        match self {
            Self::Sflow(agent) => agent.on_sample(at_s, packet, inflation, rng, send),
            Self::Netflow(_, Some(cache)) => cache.add(Flow::of(at_s, packet, inflation)),
            Self::Netflow(exporter, None) => exporter.add(at_s, &Flow::of(at_s, packet, inflation), send),
        }
    }

    /// Sends what has waited long enough by `now_s`.
    pub fn poll(&mut self, now_s: f64, send: Send) {
        match self {
            Self::Sflow(agent) => agent.poll(now_s, send),
            Self::Netflow(exporter, cache) => {
                if let Some(cache) = cache {
                    cache.expire(now_s, |at_s, flow| exporter.add(at_s, flow, send));
                }
                exporter.poll(now_s, send);
            }
        }
    }
}
