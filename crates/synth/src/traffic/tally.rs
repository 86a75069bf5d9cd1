//! Adds streams of sampled packets up into one slot's counters.

use floodwatch_model::counters::Counters;
use floodwatch_model::target::Target;
use rand::rngs::SmallRng;

use crate::draw::Draw;

/// The error of a real vantage's sketch of distinct sources.
const SKETCH_ERROR: f32 = 0.03;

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
        let (sum, n) = (&mut self.0, samples as f32);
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
        sum.bytes += bytes.clamp(60.0 * n, 1514.0 * n) as u64;
        // Exact in the mean if the senders' rates are spread exponentially.
        let new_source = (1.0 + SKETCH_ERROR * rng.normal()) / (1.0 + n / mix.senders);
        sum.sources += 1 + rng.binomial(samples - 1, new_source);
    }

    pub fn has_room_for(&self, samples: u64) -> bool {
        self.0.top.last().is_some_and(|last| last.is_none_or(|(_, least)| samples > least))
    }

    /// Adds to the prefix's count, if it is among the busiest.
    pub fn add_destination(&mut self, target: Target, samples: u64) {
        let top = &mut self.0.top;
        let known = top.iter().position(|entry| entry.is_some_and(|(listed, _)| listed == target));
        let count = |entry: Option<(Target, u64)>| entry.map_or(0, |(_, count)| count);
        let samples = samples + known.map_or(0, |place| count(top[place]));
        let mut place = known.unwrap_or(top.len() - 1);
        if samples <= count(top[place]) {
            return;
        }
        while place > 0 && count(top[place - 1]) < samples {
            top[place] = top[place - 1];
            place -= 1;
        }
        top[place] = Some((target, samples));
    }

    pub fn scaled(self, sampling: u64) -> Counters {
        let Self(sum) = self;
        Counters {
            packets: sum.samples * sampling,
            bytes: sum.bytes * sampling,
            tcp: sum.tcp * sampling,
            udp: sum.udp * sampling,
            icmp: sum.icmp * sampling,
            syn: sum.syn * sampling,
            reflected: sum.reflected * sampling,
            top: sum.top.map(|entry| entry.map(|(target, samples)| (target, samples * sampling))),
            ..sum
        }
    }
}
