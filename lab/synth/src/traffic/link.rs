//! The traffic that one vantage watches.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use floodwatch_model::counters::{Counters, Measured, SLOT, TOP_TARGETS};
use floodwatch_model::target::Target;
use floodwatch_model::time::TICK;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::attack::Attack;
use super::tally::{Counted, Mix, Tally};
use super::{Wander, Weather};
use crate::draw::{Draw, Purpose, real, stream};
use crate::scenario::Scenario;

const SLOTS_PER_TICK: usize = (TICK.as_millis() / SLOT.as_millis()) as usize;
/// Half of a tick's variance comes from a level that holds for a tick, which a short confirmation
/// cannot average away. A tick straddles two levels, which leaves 0.68 of their variance.
const HELD_GAIN: f32 = 0.857;
/// The other half comes anew with each slot, and five slots leave a fifth of its variance.
const SLOT_GAIN: f32 = 1.581;

const DESTINATIONS: usize = TOP_TARGETS + 4;
const V6_SHARE: f32 = 0.25;

/// In one stream and slot. It keeps the sums of the wildest scenario inside 64 bits.
const MOST_PACKETS: f32 = 1e12;

/// Where normal traffic goes.
pub(crate) fn customers() -> [IpNet; 2] {
    [
        IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(100, 64, 0, 0)), 10),
        IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 0)), 32),
    ]
}

fn any_customer(rng: &mut SmallRng) -> Target {
    let draw: u64 = rng.random();
    Target::around(customers()[usize::from(draw >> 62 == 0)]).nth(draw)
}

#[derive(Clone, Debug)]
pub(crate) struct Link {
    /// In one slot.
    packets: f32,
    mix: Mix,
    /// The busy prefixes, two wider ones around the busiest, and all customers.
    destinations: [Target; DESTINATIONS],
    /// Each busy prefix's share of what those before it leave.
    shares: [f32; TOP_TARGETS],
    /// Where each wider destination's part of the rest ends, from 0 to 1.
    wide_ends: [f32; DESTINATIONS - TOP_TARGETS - 1],
    noise: f32,
    sampling: u32,
    held: Wander,
    /// On the rate in each slot that `held` lasts. Drawn together, they do not hold their slots up.
    jitters: [f32; SLOTS_PER_TICK],
    slots_held: usize,
    rng: SmallRng,
}

impl Link {
    pub fn new(scenario: &Scenario, region: usize, vantage: usize) -> Self {
        let traffic = &scenario.traffic;
        let mut rng = stream(scenario.seed, Purpose::Link, [vantage, 0]);
        let size = (traffic.size_sigma as f32 * rng.normal()).exp();
        let packets = traffic.median_pps as f32 * size * SLOT.as_secs_f32();
        let mix = Mix {
            tcp: rng.random_range(0.45..0.92),
            icmp: rng.between(0.005, 0.05),
            syn: rng.between(0.008, 0.08),
            reflected: rng.between(0.01, 0.2),
            mean_bytes: rng.random_range(400.0..1100.0),
            bytes_deviation: 600.0,
            senders: packets / rng.between(2.0, 20.0),
        };
        // A region has a few prefixes that are busy at many of its vantages, as a cache's or a cloud's are.
        let busiest = rng.between(0.03, 0.4);
        let [first, second, third, fourth] = std::array::from_fn(|rank| {
            let mut popular = stream(scenario.seed, Purpose::Popular, [region, rank]);
            any_customer(if rng.random_bool(0.6) { &mut popular } else { &mut rng })
        });
        let (neighbours, step) = (rng.between(0.02, 0.4), if first.is_v6() { 8 } else { 4 });
        let beyond = (1.0 - neighbours).powi(2);
        let [v4, v6] = customers().map(Target::around);
        Self {
            packets,
            mix,
            destinations: [
                first,
                second,
                third,
                fourth,
                first.widened(step),
                first.widened(2 * step),
                v4,
                v6,
            ],
            shares: [busiest, busiest / 2.0, busiest / 3.0, busiest / 4.0],
            wide_ends: [neighbours, 1.0 - beyond, 1.0 - beyond * V6_SHARE],
            noise: traffic.noise as f32,
            sampling: traffic.sampling,
            held: Wander::from_fn(|| 1.0),
            jitters: [1.0; SLOTS_PER_TICK],
            slots_held: rng.random_range(0..SLOTS_PER_TICK),
            rng,
        }
    }

    pub fn normal_pps(&self) -> f64 {
        f64::from(self.packets) / SLOT.as_secs_f64()
    }

    /// The next slot. `surge` and each attack's level are multiples of the normal rate.
    pub fn slot<'a, 'b>(
        &'b mut self,
        scratch: &'b mut Scratch,
        weather: &Weather,
        surge: f32,
        attacks: impl Iterator<Item = (&'a Attack, f32)>,
    ) -> Slot<'b> {
        self.slots_held = (self.slots_held + 1) % SLOTS_PER_TICK;
        if self.slots_held == 0 {
            self.held = Wander::from_fn(|| 1.0 + HELD_GAIN * self.noise * self.rng.heavy());
            self.jitters = std::array::from_fn(|_| self.jitter());
        }
        let wander = self.held.zip(weather.now, |own, shared| own * shared);
        let normal_packets = self.packets * weather.now.rate;
        scratch.tally.restart(self.sampling);
        let mut crowd = 1.0 + surge;
        for (attack, level) in attacks {
            if attack.is_aimed() {
                let jitter = self.jitter();
                let mean = self.mean_samples(normal_packets * level * jitter);
                let mix = attack.mix(normal_packets * level, self.mix(&wander, weather.now.rate * level));
                attack.send(mean, &mix, &mut scratch.tally, &mut self.rng);
            } else {
                crowd += level;
            }
        }
        let mean = self.mean_samples(self.packets * wander.rate * crowd * self.jitters[self.slots_held]);
        // A copy can stay in registers.
        let mut rng = self.rng.clone();
        scratch.normal = scratch.tally.count(mean, &self.mix(&wander, weather.now.rate * crowd), &mut rng);
        scratch.busiest = wander.busiest;
        self.share_out(0..1, &mut rng, scratch);
        let shared = if self.first_stays_busiest(scratch) { 1 } else { TOP_TARGETS };
        self.share_out(1..shared, &mut rng, scratch);
        self.rng = rng;
        Slot { picks_seed: Some(self.rng.random()), link: self, scratch, shared }
    }

    fn jitter(&mut self) -> f32 {
        (1.0 + SLOT_GAIN * self.noise * self.rng.heavy()).max(0.0)
    }

    fn mean_samples(&self, packets: f32) -> f32 {
        packets.min(MOST_PACKETS) / self.sampling as f32
    }

    /// More legitimate traffic comes from more senders.
    fn mix(&self, wander: &Wander, crowd: f32) -> Mix {
        Mix {
            tcp: 1.0 - (1.0 - self.mix.tcp) * wander.udp,
            syn: self.mix.syn * wander.syn,
            reflected: self.mix.reflected * wander.reflected,
            mean_bytes: self.mix.mean_bytes * wander.size,
            senders: self.mix.senders * wander.sources * crowd,
            ..self.mix
        }
    }

    /// Whether the other prefixes can wait: none has one chance in 10^8 of passing the first.
    fn first_stays_busiest(&self, scratch: &Scratch) -> bool {
        let (first, samples) = (scratch.ends[0], scratch.normal.samples);
        let second = real(samples - first) * self.shares[1];
        samples == scratch.tally.counters.samples && real(first) > second + 6.0 * (second.sqrt() + 1.0)
    }

    /// Gives some of the busy prefixes their samples, after those before them. What they all leave is
    /// spread too thinly for any other to get two.
    #[inline(always)]
    fn share_out(&self, ranks: Range<usize>, rng: &mut SmallRng, scratch: &mut Scratch) {
        for rank in ranks {
            let (taken, factor) =
                if rank == 0 { (0, scratch.busiest) } else { (scratch.ends[rank - 1], 1.0) };
            let count = rng.binomial(scratch.normal.samples - taken, self.shares[rank] * factor);
            scratch.ends[rank] = taken + count;
            scratch.tally.add_prefix(self.destinations[rank], count);
        }
    }
}

/// Where a slot is worked out. One serves any number of links.
#[derive(Clone, Debug, Default)]
pub(crate) struct Scratch {
    tally: Tally,
    normal: Counted,
    /// The factor on the busiest prefix's share.
    busiest: f32,
    /// Where each busy prefix's samples end, with those of normal traffic in that order.
    ends: [u64; TOP_TARGETS],
}

/// Picking among normal traffic costs as much as all of the counts, so it waits until it is asked for.
pub(crate) struct Slot<'a> {
    link: &'a Link,
    scratch: &'a mut Scratch,
    /// How many busy prefixes have had their share.
    shared: usize,
    /// Until the picks are made. They have their own stream, so that asking changes no later slot.
    picks_seed: Option<u64>,
}

impl Measured for Slot<'_> {
    fn counts(&self) -> &Counters {
        &self.scratch.tally.counters
    }

    fn in_full(&mut self) -> &Counters {
        if let Some(seed) = self.picks_seed.take() {
            let rng = &mut SmallRng::seed_from_u64(seed);
            self.link.share_out(self.shared..TOP_TARGETS, rng, self.scratch);
            let Scratch { tally, normal, ends, .. } = self.scratch;
            tally.pick(*normal, rng, |number, draw| {
                let rank: usize = ends.iter().map(|&end| usize::from(number >= end)).sum();
                let along = real(draw >> 40) / real(1 << 24);
                let wider: usize = self.link.wide_ends.iter().map(|&end| usize::from(along >= end)).sum();
                self.link.destinations[rank + wider * usize::from(rank == TOP_TARGETS)].nth(draw)
            });
            tally.name_strays();
        }
        self.counts()
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::time::UnixMs;

    use super::*;
    use crate::scenario::Kind;

    fn slots(traffic: &str, vantage: usize, attack: Option<&Attack>, count: u64) -> Vec<Counters> {
        let scenario = Scenario::parse(&format!("duration_s = 1\ntraffic = {{{traffic}}}")).unwrap();
        let (mut link, mut weather) = (Link::new(&scenario, 0, vantage), Weather::new(&scenario, 0));
        let slot = |k| {
            weather.move_to(UnixMs(10 * k));
            let attacks = attack.map(|attack| (attack, 4.0)).into_iter();
            *link.slot(&mut Scratch::default(), &weather, 0.0, attacks).in_full()
        };
        (0..count).map(slot).collect()
    }

    /// The mean of the sums over `span` slots, and their deviation as a share of it.
    fn spread(slots: &[Counters], span: usize) -> (f64, f64) {
        let sums: Vec<_> =
            slots.windows(span).map(|it| it.iter().map(|slot| slot.packets as f64).sum()).collect();
        let mean = sums.iter().sum::<f64>() / sums.len() as f64;
        (
            mean,
            (sums.iter().map(|sum: &f64| (sum / mean - 1.0).powi(2)).sum::<f64>() / sums.len() as f64).sqrt(),
        )
    }

    fn assert_near(seen: f64, wanted: f64) {
        assert!((seen / wanted - 1.0).abs() < 0.08, "{seen} against {wanted}");
    }

    #[test]
    fn each_noise_is_as_large_as_the_scenario_says() {
        let (mean, own) = spread(&slots("size_sigma = 0, common_noise = 0", 0, None, 200_000), 5);
        assert_near(mean, 10_000.0);
        assert_near(own, 0.08);
        assert_near(
            spread(&slots("size_sigma = 0, noise = 0, median_pps = 1e8", 0, None, 400_000), 5).1,
            0.02,
        );
        let sampled = slots("size_sigma = 0, noise = 0, common_noise = 0, sampling = 1000", 0, None, 50_000);
        assert_near(spread(&sampled, 5).1, 0.1f64.sqrt());
    }

    #[test]
    fn asking_for_picks_changes_no_count() {
        // A prefix with one sample counts for nothing.
        let counts = |slot: &Counters| {
            let busiest = slot.top[0].filter(|&(_, packets)| packets > slot.packets / slot.samples);
            Counters { top: [busiest, None, None, None], picks: Default::default(), ..*slot }
        };
        for traffic in ["sampling = 1", "sampling = 30", "sampling = 1000"] {
            let scenario = Scenario::parse(&format!("duration_s = 1\ntraffic = {{{traffic}}}")).unwrap();
            let (mut weather, mut scratch) = (Weather::new(&scenario, 0), Scratch::default());
            for vantage in 0..50 {
                let mut link = Link::new(&scenario, 0, vantage);
                for (k, asked) in (0..).zip(slots(traffic, vantage, None, 500)) {
                    weather.move_to(UnixMs(10 * k));
                    let unasked = link.slot(&mut scratch, &weather, 0.0, std::iter::empty());
                    assert_eq!(counts(unasked.counts()), counts(&asked));
                }
            }
        }
    }

    #[test]
    fn vantages_are_uneven() {
        let mut rates: Vec<_> = (0..2000).map(|vantage| spread(&slots("", vantage, None, 20), 1).0).collect();
        rates.sort_by(f64::total_cmp);
        assert_near(rates[1000], 2000.0);
        assert_near((rates[1683] / rates[317]).ln() / 2.0, 1.2);
    }

    #[test]
    fn a_flood_adds_its_multiple_and_the_counts_agree() {
        let target = ["198.18.0.0/16".parse().unwrap()];
        for kind in [Kind::Udp, Kind::Syn, Kind::Amplification, Kind::Carpet, Kind::Mimic] {
            let attack = Attack::new(kind, &target, &mut SmallRng::seed_from_u64(0));
            for traffic in ["size_sigma = 0", "size_sigma = 0, sampling = 1000"] {
                let slots = slots(traffic, 1, Some(&attack), 5000);
                assert_near(spread(&slots, 1).0, 10_000.0);
                let picks = || slots.iter().flat_map(|slot| slot.picks).flatten();
                let aimed = picks().filter(|pick| Target::around(target[0]).contains(pick.target));
                assert_near(aimed.count() as f64 / picks().count() as f64, 0.8);
                for slot in slots {
                    assert_eq!(slot.tcp + slot.udp + slot.icmp, slot.packets);
                    assert!(
                        slot.syn <= slot.tcp && slot.reflected <= slot.udp && slot.sources <= slot.samples
                    );
                    assert!(
                        slot.top.iter().flatten().map(|(_, packets)| packets).sum::<u64>() <= slot.packets
                    );
                }
            }
        }
    }
}
