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

/// Counts samples, and scales them up at the end.
#[derive(Default)]
pub(super) struct Tally(Counters);

impl Tally {
    /// `destination` turns a sample's number and some random bits into its prefix.
    #[inline(always)]
    pub fn add(
        &mut self,
        samples: u64,
        mix: &Mix,
        rng: &mut SmallRng,
        destination: impl Fn(u64, u64) -> Target,
    ) {
        if samples == 0 {
            return;
        }
        let kept = self.make_room(samples, rng);
        let (sum, n) = (&mut self.0, real(samples));
        let tcp = rng.binomial(samples, mix.tcp);
        let icmp = rng.binomial(samples - tcp, mix.icmp);
        let udp = samples - tcp - icmp;
        sum.samples += samples;
        sum.tcp += tcp;
        sum.icmp += icmp;
        sum.udp += udp;
        let (syn, reflected) = (rng.binomial(tcp, mix.syn), rng.binomial(udp, mix.reflected));
        sum.syn += syn;
        sum.reflected += reflected;
        let bytes = n * mix.mean_bytes + n.sqrt() * mix.bytes_deviation * rng.normal();
        sum.bytes += whole(bytes.clamp(60.0 * n, 1514.0 * n));
        // Exact in the mean if the senders' rates are spread exponentially.
        let new_source = (1.0 + SKETCH_ERROR * rng.normal()) / (1.0 + n / mix.senders);
        sum.sources += 1 + rng.binomial(samples - 1, new_source);

        let picks = &mut sum.picks[kept..sum.samples.min(PICKS as u64) as usize];
        let picks_all = picks.len() as u64 == samples;
        for (k, pick) in (0..).zip(picks) {
            let (numbers, bits): (u64, u64) = rng.random();
            let number = |draw: u64| ((u128::from(draw) * u128::from(samples)) >> 64) as u64;
            let kind = [syn, syn + reflected, syn + udp].map(|end| usize::from(number(numbers << 32) >= end));
            let target = destination(if picks_all { k } else { number(numbers) }, bits);
            *pick = Some(Pick { target, kind: KINDS[kind.iter().sum::<usize>()] });
        }
    }

    /// Drops picks so that `samples` more get their share. Gives how many are kept, at the front.
    fn make_room(&mut self, samples: u64, rng: &mut SmallRng) -> usize {
        let Counters { picks, samples: before, .. } = &mut self.0;
        let (held, all) = ((*before).min(PICKS as u64), *before + samples);
        if held == 0 || all <= PICKS as u64 {
            return held as usize;
        }
        let least = (PICKS as u64).saturating_sub(samples);
        let kept = rng.binomial(PICKS as u64, real(*before) / real(all)).clamp(least, held) as usize;
        // They are dropped from a random place on, since each stream's picks lie together.
        picks[..held as usize].rotate_left(rng.random_range(0..held as usize));
        kept
    }

    /// Where there is room among the busiest, names picked prefixes that got a single sample.
    pub fn name_strays(&mut self) {
        let Counters { top, picks, samples, .. } = &mut self.0;
        let mut unlisted = *samples - top.iter().flatten().map(|(_, samples)| samples).sum::<u64>();
        for &Pick { target, .. } in picks.iter().flatten() {
            match top.iter_mut().find(|entry| entry.is_none_or(|(listed, _)| listed == target)) {
                Some(Some(_)) => {}
                Some(room) if unlisted > 0 => (*room, unlisted) = (Some((target, 1)), unlisted - 1),
                _ => break,
            }
        }
    }

    #[inline(always)]
    pub fn add_prefix(&mut self, target: Target, samples: u64) {
        rank(&mut self.0.top, target, samples);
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
