//! Adds packets up to `Counters`, in four kilobytes whatever the traffic.

use std::hash::BuildHasher;

use floodwatch_model::counters::{Counters, PICKS, Pick, TOP_TARGETS};
use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;
use foldhash::quality::RandomState;

use crate::packet::{Headers, Packet, Protocol};

#[derive(Default)]
pub struct Meter {
    sums: Counters,
    sources: Distinct,
    targets: Busiest,
    picks: Reservoir,
    /// Seeded at random, so that an attacker cannot choose addresses that collide.
    hasher: RandomState,
}

impl Meter {
    pub fn add(&mut self, packet: &Packet) {
        let weight = u64::from(packet.weight);
        let headers = &packet.headers;
        // No branches, since a mix of traffic would mispredict them.
        let count = |sum: &mut u64, applies: bool| *sum = sum.saturating_add(weight * u64::from(applies));
        let sums = &mut self.sums;
        sums.samples += 1;
        sums.bytes = sums.bytes.saturating_add(weight * u64::from(packet.length));
        count(&mut sums.packets, true);
        count(&mut sums.tcp, headers.protocol == Protocol::Tcp);
        count(&mut sums.udp, headers.protocol == Protocol::Udp);
        count(&mut sums.icmp, headers.protocol == Protocol::Icmp);
        count(&mut sums.syn, headers.syn);
        count(&mut sums.reflected, headers.reflected);
        if let Some((source, target)) = headers.addresses {
            self.sources.add(self.hasher.hash_one(source));
            self.targets.add(self.hasher.hash_one(target), target, weight);
            let luck = self.hasher.hash_one(sums.samples) as u32;
            self.picks.offer(luck, packet.weight, || Pick { target, kind: kind_of(headers) });
        }
    }

    pub fn counters(&self) -> Counters {
        let sources = self.sources.estimate().min(self.sums.samples);
        Counters { sources, top: self.targets.top(), picks: self.picks.picks, ..self.sums }
    }
}

fn kind_of(headers: &Headers) -> Option<FloodKind> {
    if headers.syn {
        Some(FloodKind::Syn)
    } else if headers.reflected {
        Some(FloodKind::Amplification)
    } else {
        (headers.protocol == Protocol::Udp).then_some(FloodKind::Udp)
    }
}

/// Priority sampling (Duffield et al., 2007): keeps the packets with the most weight for their luck.
#[derive(Default)]
struct Reservoir {
    picks: [Option<Pick>; PICKS],
    priorities: [f32; PICKS],
    lowest: usize,
}

impl Reservoir {
    fn offer(&mut self, luck: u32, weight: u32, pick: impl FnOnce() -> Pick) {
        let priority = weight as f32 / (luck as f32 + 1.0);
        if priority > self.priorities[self.lowest] {
            (self.picks[self.lowest], self.priorities[self.lowest]) = (Some(pick()), priority);
            // Priorities are never negative, so their bits sort as they do.
            self.lowest = (0..PICKS).min_by_key(|&place| self.priorities[place].to_bits()).unwrap_or(0);
        }
    }
}

const REGISTERS: usize = 1024;

/// HyperLogLog (Flajolet et al., 2007), with a standard error of 3%.
struct Distinct([u8; REGISTERS]);

impl Default for Distinct {
    fn default() -> Self {
        Self([0; REGISTERS])
    }
}

impl Distinct {
    fn add(&mut self, hash: u64) {
        let register = &mut self.0[hash as usize % REGISTERS];
        *register = (*register).max((hash | REGISTERS as u64).leading_zeros() as u8 + 1);
    }

    fn estimate(&self) -> u64 {
        let m = REGISTERS as f64;
        let empty = self.0.iter().map(|&rank| u16::from(rank == 0)).sum::<u16>();
        let linear = m * (m / f64::from(empty)).ln();
        if linear <= 2.5 * m {
            return linear.round() as u64;
        }
        let harmonic: f64 = self.0.iter().map(|&rank| 1.0 / (1u64 << rank) as f64).sum();
        (0.7205 * m * m / harmonic).round() as u64
    }
}

const SETS: usize = 32;
const WAYS: usize = 4;

/// Heavy hitters. A prefix that finds its set full wears down the set's weakest, and takes its place at
/// zero. So a count is never too high, and a busy prefix, which is never the weakest, is counted exactly.
#[derive(Default)]
struct Busiest([[(Option<Target>, u64); WAYS]; SETS]);

impl Busiest {
    fn add(&mut self, hash: u64, target: Target, weight: u64) {
        let set = &mut self.0[hash as usize % SETS];
        if let Some((_, count)) = set.iter_mut().find(|(held, _)| *held == Some(target)) {
            *count = count.saturating_add(weight);
        } else if let Some(weakest) = set.iter_mut().min_by_key(|(_, count)| *count) {
            *weakest = match weakest.1.checked_sub(weight) {
                Some(left) => (weakest.0, left),
                None => (Some(target), weight - weakest.1),
            };
        }
    }

    fn top(&self) -> [Option<(Target, u64)>; TOP_TARGETS] {
        let mut top = [(None, 0); TOP_TARGETS];
        for entry in self.0.as_flattened().iter().filter(|(_, count)| *count > 0) {
            if let Some(place) = top.iter().position(|held| entry.1 > held.1) {
                top[place..].rotate_right(1);
                top[place] = *entry;
            }
        }
        top.map(|(target, count)| Some((target?, count)))
    }
}
