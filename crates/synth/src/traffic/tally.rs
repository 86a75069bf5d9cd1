//! Adds streams of sampled packets up into one slot's counters.

use floodwatch_model::counters::Counters;
use floodwatch_model::target::Target;
use rand::rngs::SmallRng;

use crate::draw::{Draw, real, whole};

/// The error of a real vantage's sketch of distinct sources.
const SKETCH_ERROR: f32 = 0.03;

/// A prefix at each width that is counted, narrowest first.
pub(super) type Lineage = [Target; 3];

pub(super) fn lineage(target: Target) -> Lineage {
    let wider = |target: Target| target.parent().unwrap_or(target);
    [target, wider(target), wider(wider(target))]
}

/// What a stream's packets are made of. Each share is of the packets that those above it leave.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mix {
    pub tcp: f32,
    pub icmp: f32,
    /// Of the TCP packets.
    pub syn: f32,
    /// Of the UDP packets.
    pub reflected: f32,
    pub mean_bytes: f32,
    pub bytes_deviation: f32,
    /// The sources that are sending during the slot. Infinite if they are spoofed.
    pub senders: f32,
}

/// Counts samples, and scales them up at the end.
#[derive(Default)]
pub(super) struct Tally(Counters);

impl Tally {
    pub fn add(&mut self, samples: u64, mix: &Mix, rng: &mut SmallRng) {
        if samples == 0 {
            return;
        }
        let (sum, n) = (&mut self.0, real(samples));
        let tcp = rng.binomial(samples, mix.tcp);
        let icmp = rng.binomial(samples - tcp, mix.icmp);
        let udp = samples - tcp - icmp;
        sum.samples += samples;
        sum.tcp += tcp;
        sum.icmp += icmp;
        sum.udp += udp;
        sum.syn += rng.binomial(tcp, mix.syn);
        sum.reflected += rng.binomial(udp, mix.reflected);
        let bytes = n * mix.mean_bytes + n.sqrt() * mix.bytes_deviation * rng.normal();
        sum.bytes += whole(bytes.clamp(60.0 * n, 1514.0 * n));
        // Exact in the mean if the senders' rates are spread exponentially.
        let new_source = (1.0 + SKETCH_ERROR * rng.normal()) / (1.0 + n / mix.senders);
        sum.sources += 1 + rng.binomial(samples - 1, new_source);
    }

    /// Whether a prefix with a single sample would be named.
    pub fn has_room(&self) -> bool {
        self.0.top.contains(&None)
    }

    /// Adds samples to a prefix of the width `level`, and to that level alone.
    #[inline(always)]
    pub fn add_prefix(&mut self, level: usize, target: Target, samples: u64) {
        let busiest = match level {
            0 => &mut self.0.top[..],
            1 => &mut self.0.wide[..2],
            _ => &mut self.0.wide[2..],
        };
        rank(busiest, target, samples);
    }

    pub fn scaled(self, sampling: u64) -> Counters {
        let Self(sum) = self;
        let scale = |entry: Option<_>| entry.map(|(target, samples): (_, u64)| (target, samples * sampling));
        Counters {
            packets: sum.samples * sampling,
            bytes: sum.bytes * sampling,
            tcp: sum.tcp * sampling,
            udp: sum.udp * sampling,
            icmp: sum.icmp * sampling,
            syn: sum.syn * sampling,
            reflected: sum.reflected * sampling,
            top: sum.top.map(scale),
            wide: sum.wide.map(scale),
            ..sum
        }
    }
}

/// Adds to a prefix's count, if that makes it one of the busiest.
#[inline(always)]
fn rank(busiest: &mut [Option<(Target, u64)>], target: Target, samples: u64) {
    let known = busiest.iter().position(|entry| entry.is_some_and(|(listed, _)| listed == target));
    let count = |entry: Option<(Target, u64)>| entry.map_or(0, |(_, count)| count);
    let samples = samples + known.map_or(0, |place| count(busiest[place]));
    let mut place = known.unwrap_or(busiest.len() - 1);
    if samples <= count(busiest[place]) {
        return;
    }
    while place > 0 && count(busiest[place - 1]) < samples {
        busiest[place] = busiest[place - 1];
        place -= 1;
    }
    busiest[place] = Some((target, samples));
}
