//! An sFlow agent that samples at random, with the habits of real ones.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Poisson};

use crate::build::{Head, VICTIM, counter_sample, datagram, raw_header, syn, udp};
use crate::trace::Arrival;

pub const CALM_PPS: f64 = 400_000.0;
const CALM_PORT: u32 = 5;

#[derive(Clone, Copy)]
pub enum Flush {
    /// At seven samples, or when the first has waited a second.
    WhenFull,
    EveryMs(u64),
    /// Like libpcap under pmacct: a lump for so many samples, however long they take.
    EverySamples(usize),
}

/// Turns what is true of a sample, at some time, into what is sent.
pub type Telling = fn(u64, Head) -> Vec<Head>;

#[derive(Clone)]
pub struct Agent {
    pub seed: u64,
    pub sub_agent: u32,
    pub calm_pps: f64,
    /// When, and how many packets a second.
    pub flood: (Range<u64>, f64),
    pub flood_port: u32,
    /// How many /24s share the calm traffic, by the time.
    pub blocks: fn(u64) -> usize,
    /// How many ports share the calm traffic.
    pub ports: u32,
    /// By the time.
    pub rate: fn(u64) -> u32,
    /// Samples a second.
    pub limit: f64,
    /// How often the pool, the drops and the ports' counters are read, if ever.
    pub pool_ms: Option<u64>,
    pub drops_ms: Option<u64>,
    pub poll_ms: Option<u64>,
    /// Whether the pool is just the samples that were sent, times the rate.
    pub has_false_pool: bool,
    pub shares_drops: bool,
    pub uptime_grain_ms: u64,
    pub flush: Flush,
    pub tell: Telling,
}

impl Default for Agent {
    fn default() -> Self {
        Self {
            seed: 1,
            sub_agent: 0,
            calm_pps: CALM_PPS,
            flood: (0..0, 0.0),
            flood_port: CALM_PORT,
            blocks: |_| 1,
            ports: 1,
            rate: |_| 1000,
            limit: 1e9,
            pool_ms: Some(1),
            drops_ms: Some(1),
            poll_ms: None,
            has_false_pool: false,
            shares_drops: false,
            uptime_grain_ms: 1,
            flush: Flush::WhenFull,
            tell: |_, head| vec![head],
        }
    }
}

#[derive(Default)]
struct Port {
    packets: u32,
    sent: u32,
    dropped: u32,
    pool: u32,
    drops: u32,
}

impl Agent {
    pub fn run(&self, span_ms: Range<u64>) -> Vec<Arrival> {
        let to =
            |block| raw_header(11, 100, &udp("192.0.2.1", &format!("198.51.{block}.1"), [443, 40_000], &[]));
        let calm: Vec<_> = (100..200).map(to).collect();
        let flood = raw_header(11, 64, &syn("192.0.2.1", VICTIM));
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let mut ports: BTreeMap<u32, Port> = BTreeMap::new();
        let (mut arrivals, mut held) = (Vec::new(), Vec::new());
        let (mut tokens, mut all_dropped, mut held_since) = (0.0, 0, 0);
        for ms in span_ms.clone() {
            let is_due = |period: Option<u64>| period.is_some_and(|period| ms % period == 0);
            let (rate, flood_pps) =
                ((self.rate)(ms), if self.flood.0.contains(&ms) { self.flood.1 } else { 0.0 });
            let total = self.calm_pps + flood_pps;
            tokens = f64::min(tokens + self.limit / 1000.0, self.limit / 50.0);
            held_since = if held.is_empty() { ms } else { held_since };
            let chosen = Poisson::new(total / 1000.0 / f64::from(rate)).map_or(0.0, |it| it.sample(&mut rng));
            for _ in 0..chosen as usize {
                let is_flood = rng.random_bool(flood_pps / total);
                let id = if is_flood { self.flood_port } else { CALM_PORT + rng.random_range(0..self.ports) };
                let port = ports.entry(id).or_default();
                port.packets = port.packets.wrapping_add(rate);
                if tokens < 1.0 {
                    (port.dropped, all_dropped) = (port.dropped + 1, all_dropped + 1);
                    continue;
                }
                (tokens, port.sent) = (tokens - 1.0, port.sent + 1);
                let pool = if self.pool_ms == Some(1) { port.packets } else { port.pool };
                let pool = if self.has_false_pool { port.sent.wrapping_mul(rate) } else { pool };
                let drops = if self.shares_drops { all_dropped } else { port.drops };
                let head =
                    Head { sequence: port.sent, sampler: id, rate, pool, drops, input: id, output: 900 };
                let record = if is_flood {
                    &flood
                } else {
                    &calm[port.sent as usize * 7919 % 1009 % (self.blocks)(ms)]
                };
                held.extend((self.tell)(ms, head).into_iter().map(|head| head.sample(&[record])));
            }
            for port in ports.values_mut() {
                port.pool = if is_due(self.pool_ms) { port.packets } else { port.pool };
                port.drops = if is_due(self.drops_ms) { port.dropped } else { port.drops };
            }
            let ready = match self.flush {
                Flush::WhenFull if ms < held_since + 1000 => held.len() / 7 * 7,
                Flush::WhenFull => held.len(),
                Flush::EveryMs(period) => held.len() * usize::from(ms % period == 0),
                Flush::EverySamples(count) => held.len() / count * count,
            };
            let mut bodies: Vec<_> =
                held.drain(..ready).collect::<Vec<_>>().chunks(7).map(<[_]>::to_vec).collect();
            held_since = if ready > 0 { ms } else { held_since };
            if is_due(self.poll_ms) {
                let count =
                    |id| counter_sample(id % 2 == 0, id, ports.get(&id).map_or(0, |port| port.packets));
                bodies.push((CALM_PORT..CALM_PORT + self.ports).map(count).collect());
            }
            for (place, body) in (0..).zip(bodies) {
                let uptime = (ms - span_ms.start) / self.uptime_grain_ms * self.uptime_grain_ms;
                let bytes = datagram(self.sub_agent, arrivals.len() as u32 + 1, uptime as u32, &body);
                // A lump takes a moment to send.
                arrivals.push((ms * 1000 + (20 * place).min(999), bytes));
            }
        }
        arrivals
    }
}

/// Rewrites each datagram's number, given its time in milliseconds and its place.
pub fn renumbered(mut arrivals: Vec<Arrival>, mut number: impl FnMut(u64, u32) -> u32) -> Vec<Arrival> {
    for ((micros, bytes), place) in arrivals.iter_mut().zip(1..) {
        bytes[16..20].copy_from_slice(&number(*micros / 1000, place).to_be_bytes());
    }
    arrivals
}
