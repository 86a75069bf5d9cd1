//! An sFlow version 5 agent, after sflow.org/sflow_version_5.txt.

use std::net::Ipv4Addr;

use rand::Rng;
use rand::rngs::SmallRng;

use super::{MOST_BYTES, Send};
use crate::packet::{FCS, HEAD, Packet};

const HEADER_BYTES: usize = 28;
/// An expanded flow sample with a whole header and a switch record.
const LARGEST_SAMPLE: usize = 52 + 24 + HEAD + 24;
const COUNTERS_EVERY_S: f64 = 20.0;
/// "Discarded by an access list", in an output port's top bits and value.
const DISCARDED: (u32, u32) = (1, 258);

/// Where a router shows the samples that it drops at its limit. Real ones differ.
#[derive(Clone, Copy, PartialEq)]
enum Losses {
    Both,
    /// Its pool is only its samples times its rate.
    Drops,
    Pool,
}

/// A port that samples.
#[derive(Clone, Copy, Default)]
struct Source {
    sequence: u32,
    pool: u32,
    drops: u32,
}

pub(crate) struct Agent {
    address: Ipv4Addr,
    sampling: u32,
    flush_s: f64,
    losses: Losses,
    is_expanded: bool,
    vlan: Option<u16>,
    booted_s: f64,
    sources: Vec<Source>,
    sequence: u32,
    counter_sequence: u32,
    counters_due_s: f64,
    /// The datagram in the making, with room for its header.
    bytes: Vec<u8>,
    samples: u32,
    due_s: f64,
}

impl Agent {
    pub fn new(address: Ipv4Addr, sampling: u32, flush_s: f64, rng: &mut SmallRng) -> Self {
        let sources = (0..rng.random_range(1..=4))
            .map(|_| Source { sequence: rng.random_range(0..1 << 30), pool: rng.random(), drops: 0 })
            .collect();
        Self {
            address,
            sampling,
            flush_s,
            losses: [Losses::Both, Losses::Drops, Losses::Pool][rng.random_range(0..3)],
            is_expanded: rng.random_bool(0.3),
            vlan: rng.random_bool(0.3).then(|| rng.random_range(2..4000)),
            booted_s: -rng.random_range(1e3..4e6),
            sources,
            sequence: rng.random_range(0..1 << 30),
            counter_sequence: 0,
            counters_due_s: rng.random_range(0.0..COUNTERS_EVERY_S),
            bytes: vec![0; HEADER_BYTES],
            samples: 0,
            due_s: f64::INFINITY,
        }
    }

    pub fn on_drop(&mut self, rng: &mut SmallRng) {
        let (port, skipped) = self.pick(self.sampling, rng);
        let source = &mut self.sources[port];
        source.pool = source.pool.wrapping_add(if self.losses == Losses::Drops { 0 } else { skipped });
        source.drops = source.drops.wrapping_add(u32::from(self.losses != Losses::Pool));
    }

    /// The port that sampled, and how many packets it has seen since it last did.
    fn pick(&self, sampling: u32, rng: &mut SmallRng) -> (usize, u32) {
        let is_counted = self.losses != Losses::Drops;
        let skipped = if is_counted { rng.random_range(1..sampling.saturating_mul(2)) } else { sampling };
        (rng.random_range(0..self.sources.len()), skipped)
    }

    pub fn on_sample(&mut self, at_s: f64, packet: &Packet, inflation: u32, rng: &mut SmallRng, send: Send) {
        let sampling = self.sampling.saturating_mul(inflation);
        let (port, skipped) = self.pick(sampling, rng);
        let source = &mut self.sources[port];
        (source.sequence, source.pool) = (source.sequence.wrapping_add(1), source.pool.wrapping_add(skipped));
        let (Source { sequence, pool, drops }, index) = (*source, port as u32 + 1);

        let mut head = [0; HEAD];
        let frame = packet.write(self.vlan, &mut head);
        let kept = (frame - FCS).min(HEAD);
        let (padded, out) =
            (kept.next_multiple_of(4), if packet.is_discarded { DISCARDED } else { (0, 100) });
        let (records, record_bytes) = if self.vlan.is_some() { (2, 48 + padded) } else { (1, 24 + padded) };
        if self.is_expanded {
            let length = 44 + record_bytes as u32;
            self.put([3, length, sequence, 0, index, sampling, pool, drops, 0, index, out.0, out.1, records]);
        } else {
            let length = 32 + record_bytes as u32;
            self.put([
                1,
                length,
                sequence,
                index,
                sampling,
                pool,
                drops,
                index,
                out.0 << 30 | out.1,
                records,
            ]);
        }
        if let Some(vlan) = self.vlan {
            self.put([1001, 16, vlan.into(), 0, vlan.into(), 0]);
        }
        self.put([1, 16 + padded as u32, 1, frame as u32, FCS as u32, kept as u32]);
        self.bytes.extend_from_slice(&head[..padded]);
        self.added(at_s, send);
    }

    pub fn poll(&mut self, now_s: f64, send: Send) {
        if self.counters_due_s <= now_s.min(self.due_s) {
            // Generic interface counters, of a port of 100 Gbit/s that is up.
            self.counter_sequence += 1;
            self.put([2, 108, self.counter_sequence, 1, 1, 1, 88, 1, 6, 23, 1_215_752_192, 1, 3]);
            self.put([0; 16]);
            self.added(self.counters_due_s, send);
            self.counters_due_s += COUNTERS_EVERY_S;
        }
        if self.due_s <= now_s {
            self.flush(self.due_s, send);
        }
    }

    fn added(&mut self, at_s: f64, send: Send) {
        self.samples += 1;
        self.due_s = self.due_s.min(at_s + self.flush_s);
        if self.bytes.len() + LARGEST_SAMPLE > MOST_BYTES {
            self.flush(at_s, send);
        }
    }

    fn flush(&mut self, at_s: f64, send: Send) {
        self.sequence = self.sequence.wrapping_add(1);
        let uptime_ms = ((at_s - self.booted_s) * 1e3) as u64 as u32;
        let header = [5, 1, self.address.to_bits(), 0, self.sequence, uptime_ms, self.samples];
        self.bytes[..HEADER_BYTES].copy_from_slice(header.map(u32::to_be_bytes).as_flattened());
        send(at_s, &self.bytes);
        self.bytes.truncate(HEADER_BYTES);
        (self.samples, self.due_s) = (0, f64::INFINITY);
    }

    fn put<const N: usize>(&mut self, words: [u32; N]) {
        self.bytes.extend_from_slice(words.map(u32::to_be_bytes).as_flattened());
    }
}
