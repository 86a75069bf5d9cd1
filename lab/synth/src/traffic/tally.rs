//! Adds streams of sampled packets up into one slot's counters.

use floodwatch_model::counters::{Counters, PICKS, Pick};
use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::draw::{Draw, real, whole};

/// The error of a real vantage's sketch of distinct sources.
const SKETCH_ERROR: f32 = 0.03;
const KINDS: [Option<FloodKind>; 4] =
    [Some(FloodKind::Syn), Some(FloodKind::Amplification), Some(FloodKind::Udp), None];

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

impl Mix {
    /// Into SYNs, other TCP, ICMP, reflected UDP and other UDP.
    #[inline(always)]
    fn split(&self, packets: f32) -> [f32; 5] {
        let split = |packets: f32, share: f32| [share, 1.0 - share].map(|it| packets * it.clamp(0.0, 1.0));
        let [tcp, others] = split(packets, self.tcp);
        let [icmp, udp] = split(others, self.icmp);
        let ([syn, other_tcp], [reflected, other_udp]) = (split(tcp, self.syn), split(udp, self.reflected));
        [syn, other_tcp, icmp, reflected, other_udp]
    }
}

/// A stream's samples in one slot, as far as picking among them needs.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counted {
    pub samples: u64,
    /// Where each of `KINDS` ends, with the samples in that order.
    kind_ends: [u64; 3],
}

/// Counts samples, and keeps them scaled up as the counters have them.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    pub counters: Counters,
    sampling: u64,
}

impl Tally {
    pub fn restart(&mut self, sampling: u32) {
        *self = Self { counters: Counters::default(), sampling: sampling.into() };
    }

    /// Adds a stream that gives `mean` samples on average. A Poisson count that is split at random is
    /// a sum of independent ones, so no class's draw waits for another's.
    #[inline(always)]
    pub fn count(&mut self, mean: f32, mix: &Mix, rng: &mut SmallRng) -> Counted {
        let [syn, other_tcp, icmp, reflected, other_udp] = rng.poissons(mix.split(mean));
        let (tcp, udp) = (syn + other_tcp, reflected + other_udp);
        let samples = tcp + icmp + udp;
        if samples == 0 {
            return Counted::default();
        }
        let (sum, sampling, n) = (&mut self.counters, self.sampling, real(samples));
        let bytes = n * mix.mean_bytes + n.sqrt() * mix.bytes_deviation * rng.normal();
        // Exact in the mean if the senders' rates are spread exponentially.
        let new_source = (1.0 + SKETCH_ERROR * rng.normal()) / (1.0 + n / mix.senders);
        sum.sources += 1 + rng.binomial(samples - 1, new_source);
        sum.samples += samples;
        sum.packets += samples * sampling;
        sum.bytes += whole(bytes.clamp(60.0 * n, 1514.0 * n)) * sampling;
        sum.tcp += tcp * sampling;
        sum.icmp += icmp * sampling;
        sum.udp += udp * sampling;
        sum.syn += syn * sampling;
        sum.reflected += reflected * sampling;
        Counted { samples, kind_ends: [syn, syn + reflected, syn + udp] }
    }

    /// Gives the stream that was counted last its share of the picks. `destination` turns a sample's
    /// number and some random bits into its prefix.
    #[inline(always)]
    pub fn pick(&mut self, stream: Counted, rng: &mut SmallRng, destination: impl Fn(u64, u64) -> Target) {
        let Counted { samples, kind_ends } = stream;
        if samples == 0 {
            return;
        }
        let kept = self.make_room(samples, rng);
        let picks = &mut self.counters.picks[kept..self.counters.samples.min(PICKS as u64) as usize];
        let picks_all = picks.len() as u64 == samples;
        for (k, pick) in (0..).zip(picks) {
            let (numbers, bits): (u64, u64) = rng.random();
            let number = |draw: u64| ((u128::from(draw) * u128::from(samples)) >> 64) as u64;
            let kind = kind_ends.map(|end| usize::from(number(numbers << 32) >= end));
            let target = destination(if picks_all { k } else { number(numbers) }, bits);
            *pick = Some(Pick { target, kind: KINDS[kind.iter().sum::<usize>()] });
        }
    }

    /// Drops picks so that the last `samples` get their share. Gives how many are kept, at the front.
    fn make_room(&mut self, samples: u64, rng: &mut SmallRng) -> usize {
        let Counters { picks, samples: all, .. } = &mut self.counters;
        let (all, before) = (*all, *all - samples);
        let held = before.min(PICKS as u64);
        if held == 0 || all <= PICKS as u64 {
            return held as usize;
        }
        let least = (PICKS as u64).saturating_sub(samples);
        let kept = rng.binomial(PICKS as u64, real(before) / real(all)).clamp(least, held) as usize;
        // They are dropped from a random place on, since each stream's picks lie together.
        picks[..held as usize].rotate_left(rng.random_range(0..held as usize));
        kept
    }

    /// Where there is room among the busiest, names picked prefixes that got a single sample.
    pub fn name_strays(&mut self) {
        let (Counters { top, picks, packets, .. }, one) = (&mut self.counters, self.sampling);
        let mut unlisted = *packets - top.iter().flatten().map(|(_, packets)| packets).sum::<u64>();
        for &Pick { target, .. } in picks.iter().flatten() {
            match top.iter_mut().find(|entry| entry.is_none_or(|(listed, _)| listed == target)) {
                Some(Some(_)) => {}
                Some(room) if unlisted > 0 => (*room, unlisted) = (Some((target, one)), unlisted - one),
                _ => break,
            }
        }
    }

    #[inline(always)]
    pub fn add_prefix(&mut self, target: Target, samples: u64) {
        rank(&mut self.counters.top, target, samples * self.sampling);
    }
}

/// Adds to a prefix's count, if that makes it one of the busiest.
#[inline(always)]
fn rank(busiest: &mut [Option<(Target, u64)>], target: Target, packets: u64) {
    let known = busiest.iter().position(|entry| entry.is_some_and(|(listed, _)| listed == target));
    let count = |entry: Option<(Target, u64)>| entry.map_or(0, |(_, count)| count);
    let packets = packets + known.map_or(0, |place| count(busiest[place]));
    let mut place = known.unwrap_or(busiest.len() - 1);
    if packets <= count(busiest[place]) {
        return;
    }
    while place > 0 && count(busiest[place - 1]) < packets {
        busiest[place] = busiest[place - 1];
        place -= 1;
    }
    busiest[place] = Some((target, packets));
}
