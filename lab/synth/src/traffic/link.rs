//! The traffic that one vantage watches.

use std::time::Duration;

use floodwatch_model::link::{AXES, Axis};
use floodwatch_model::sample::Sample;
use floodwatch_model::time::TICK_MS;
use floodwatch_score::Counts;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use wide::f32x8;

use super::attack::Attack;
use super::packets::{self, Block};
use super::{SLOT, SLOT_MS, Wander, Weather};
use crate::draw::{Draw, Purpose, stream};
use crate::scenario::Scenario;
use crate::site::Site;

const SLOTS_PER_TICK: u8 = (TICK_MS / SLOT_MS) as u8;
/// Half of a tick's variance comes from a level that holds for a tick, which a short confirmation
/// cannot average away. A tick straddles two levels, which leaves 0.68 of their variance.
const HELD_GAIN: f32 = 0.857;
/// The other half comes anew with each slot, and five slots leave a fifth of its variance.
const SLOT_GAIN: f32 = 1.581;
/// In one slot. It keeps the sums of the wildest scenario finite.
const MOST_PACKETS: f32 = 1e12;
/// The packets a second that a calm fleet describes, and the bounds on one vantage's part of those.
const DESCRIBED_IN_ALL: f32 = 400_000.0;
const DESCRIBED: [f32; 2] = [8.0, 250.0];
/// Like a router with a limit on samples, a vantage can describe this many times its usual packets for
/// good, and saves the room that it does not use, up to this many slots.
const DESCRIBED_LIMIT: f32 = 1.5;
const SAVED_SLOTS: f32 = 60.0;
/// After this many slots at its limit it backs off to its part of this many packets a second. So floods and
/// forgeries that last cost little.
const PATIENT_SLOTS: u8 = 25;
const OVERLOADED_IN_ALL: f32 = 150_000.0;

/// What a link carries on top of its normal traffic, in multiples of that.
pub(crate) struct Load<'a> {
    pub surge: f32,
    pub attacks: &'a [(&'a Attack, f32)],
}

#[derive(Clone, Debug)]
pub(crate) struct Link {
    /// In one slot.
    packets: f32,
    udp: f32,
    /// These two are shares of the TCP packets, ...
    syn: f32,
    rst: f32,
    /// ... these two of the UDP packets, ...
    reflected: f32,
    small: f32,
    /// ... and this one of all.
    icmp: f32,
    noise: f32,
    sampling: f32,
    /// The packets that one described packet stands for.
    stride: f32,
    /// How many described packets are due before the next one is: an exponential draw.
    until_next: f32,
    /// Under its limit, in slots of its usual packets.
    room: f32,
    /// What it describes once it has backed off, in multiples of its usual packets.
    backed_off: f32,
    slots_at_limit: u8,
    held: Wander,
    slots_held: u8,
    /// Slots that have been put off.
    owed: u8,
    rng: SmallRng,
    popular: Box<Popular>,
}

/// A link's busy prefixes, with the share of the busiest. The second has half of that, and so on.
#[derive(Clone, Debug)]
struct Popular([Block; 4], f32);

impl Link {
    pub fn new(scenario: &Scenario, site: &Site, vantage: usize) -> Self {
        let traffic = &scenario.traffic;
        let mut rng = stream(scenario.seed, Purpose::Link, [vantage, 0]);
        let pps = traffic.median_pps as f32 * (traffic.size_sigma as f32 * rng.normal()).exp();
        // A region has a few prefixes that are busy at many of its vantages, as a cache's or a cloud's are.
        let popular = std::array::from_fn(|rank| {
            let mut shared = stream(scenario.seed, Purpose::Popular, [site.region, rank]);
            Block::any_customer(if rng.random_bool(0.6) { &mut shared } else { &mut rng })
        });
        let described = (DESCRIBED_IN_ALL / scenario.fleet.vantages as f32).clamp(DESCRIBED[0], DESCRIBED[1]);
        let [least, most] = [DESCRIBED[0], described].map(|usual| usual * DESCRIBED_LIMIT);
        Self {
            packets: pps * SLOT.as_secs_f32(),
            udp: rng.random_range(0.08..0.55),
            syn: rng.between(0.008, 0.08),
            rst: rng.between(0.001, 0.02),
            reflected: rng.between(0.01, 0.2),
            small: rng.between(0.03, 0.3),
            icmp: rng.between(0.001, 0.02),
            noise: traffic.noise as f32,
            sampling: traffic.sampling as f32,
            stride: (pps / described).max(traffic.sampling as f32).ceil(),
            until_next: rng.sample(Exp1),
            room: 0.0,
            backed_off: (OVERLOADED_IN_ALL / scenario.fleet.vantages as f32).clamp(least, most) / described,
            slots_at_limit: 0,
            owed: 0,
            held: Wander::from_fn(|| 1.0),
            slots_held: rng.random_range(0..SLOTS_PER_TICK),
            popular: Box::new(Popular(popular, rng.between(0.03, 0.4))),
            rng,
        }
    }

    pub fn normal_pps(&self) -> f64 {
        f64::from(self.packets) / SLOT.as_secs_f64()
    }

    /// Leaves the next slot to be played with the one after it, unless it is the last at this level.
    pub fn put_off(&mut self) -> bool {
        // Rust 1.95 miscompiles this as `owed += u8::from(can_wait)`: see journal/miscompiled-comparison.md.
        if (self.slots_held + self.owed + 1) % SLOTS_PER_TICK == SLOTS_PER_TICK - 1 {
            return false;
        }
        self.owed += 1;
        true
    }

    /// The time that the next counts cover.
    pub fn span(&self) -> Duration {
        SLOT * u32::from(self.owed + 1)
    }

    /// The counts of the next slot, and of those put off. The packets that it describes are added to `samples`.
    pub fn slot(&mut self, weather: &Weather, load: &Load, samples: &mut Vec<Sample>) -> Counts {
        let count = std::mem::take(&mut self.owed) + 1;
        let (slots, is_new_level) = (f32::from(count), self.slots_held == SLOTS_PER_TICK - 1);
        self.slots_held = (self.slots_held + count) % SLOTS_PER_TICK;
        if is_new_level {
            self.held = Wander::from_fn(|| 1.0 + HELD_GAIN * self.noise * self.rng.heavy());
        }
        let wander = self.held.zip(weather.now, |own, shared| own * shared);
        let mix = self.mix(&wander);
        let normal = wander.rate * (1.0 + load.surge) * self.jitter(slots) * slots;
        let (mut means, mut level) = (mix * normal, normal);
        let flood = if load.attacks.is_empty() { 0.0 } else { weather.now.rate * self.jitter(slots) * slots };
        for (attack, intensity) in load.attacks {
            means += attack.mix().unwrap_or(mix) * (flood * intensity);
            level += flood * intensity;
        }
        let allowed = self.room.min(SAVED_SLOTS) + DESCRIBED_LIMIT * slots;
        self.slots_at_limit = if level > allowed { self.slots_at_limit.saturating_add(count) } else { 0 };
        let most = if self.slots_at_limit > PATIENT_SLOTS { self.backed_off * slots } else { allowed };
        let stride = self.stride * (level / most).max(1.0);
        self.room = (allowed - level).max(0.0);
        self.until_next -= self.packets * level / stride;
        while self.until_next < 0.0 {
            self.until_next += self.rng.sample::<f32, _>(Exp1);
            let mut along = self.rng.random::<f32>() * level;
            let attack = load.attacks.iter().find(|(_, intensity)| {
                along -= flood * intensity;
                along < 0.0
            });
            let normal = |rng: &mut SmallRng| self.popular.packet(mix, self.udp, rng);
            let packet = match attack {
                Some((attack, _)) => attack.packet(&mut self.rng, normal),
                None => normal(&mut self.rng),
            };
            samples.push(Sample { weight: stride as u32, ..packet });
        }
        let means = (means * self.packets).fast_min(MOST_PACKETS.into()) / self.sampling;
        let mut counts = self.rng.poissons(means.to_array());
        counts[Axis::Packets as usize] = f32x8::new(counts).reduce_add();
        Counts {
            samples: counts[Axis::Packets as usize],
            packets: (f32x8::new(counts) * self.sampling).into(),
            ..Counts::default()
        }
    }

    fn jitter(&mut self, slots: f32) -> f32 {
        (1.0 + SLOT_GAIN / slots.sqrt() * self.noise * self.rng.heavy()).max(0.0)
    }

    /// Each class's share, with the packets of no class in the place of `Axis::Packets`.
    fn mix(&self, wander: &Wander) -> f32x8 {
        let udp = (self.udp * wander.udp).min(1.0);
        let (syn, reflected) = ((1.0 - udp) * self.syn * wander.syn, udp * self.reflected * wander.reflected);
        let mut mix = [0.0; AXES];
        mix[Axis::Syn as usize] = syn;
        mix[Axis::SynAck as usize] = syn / 2.0;
        mix[Axis::Rst as usize] = (1.0 - udp) * self.rst;
        mix[Axis::Reflected as usize] = 0.75 * reflected;
        mix[Axis::Fragment as usize] = 0.25 * reflected;
        mix[Axis::Icmp as usize] = self.icmp;
        mix[Axis::SmallUdp as usize] = udp * self.small;
        mix[Axis::Packets as usize] = (1.0 - f32x8::new(mix).reduce_add()).max(0.0);
        mix.into()
    }
}

impl Popular {
    fn packet(&self, mix: f32x8, udp: f32, rng: &mut SmallRng) -> Sample {
        let pick = |mut along: f32, shares: &[f32]| {
            shares.iter().position(|share| {
                along -= share;
                along < 0.0
            })
        };
        let class = Axis::ALL[pick(rng.random(), mix.as_array_ref()).unwrap_or(0)];
        let busy = pick(rng.random(), &[1.0, 2.0, 3.0, 4.0].map(|rank| self.1 / rank));
        let block = busy.map_or_else(|| Block::any_customer(rng), |rank| self.0[rank]);
        let destination = block.any(rng);
        packets::addressed(packets::normal(class, udp, rng), destination)
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::time::UnixMs;
    use rand::SeedableRng;

    use super::*;
    use crate::scenario::Kind;

    fn slots(
        traffic: &str,
        vantage: usize,
        attack: Option<&Attack>,
        count: u64,
    ) -> (Vec<Counts>, Vec<Sample>) {
        let scenario = Scenario::parse(&format!("duration_s = 1\ntraffic = {{{traffic}}}")).unwrap();
        let site = Site { region: 0, number: 0, vantages: 0..12 };
        let (mut link, mut weather) = (Link::new(&scenario, &site, vantage), Weather::new(&scenario, 0));
        let (attacks, mut samples) = (Vec::from_iter(attack.map(|attack| (attack, 4.0))), Vec::new());
        let slot = |k| {
            weather.move_to(UnixMs(10 * k));
            link.slot(&weather, &Load { surge: 0.0, attacks: &attacks }, &mut samples)
        };
        ((0..count).map(slot).collect(), samples)
    }

    /// The mean of the sums over `span` slots, and their deviation as a share of it.
    fn spread(slots: &[Counts], span: usize) -> (f64, f64) {
        let sum = |slots: &[Counts]| slots.iter().map(|slot| f64::from(slot.on(Axis::Packets))).sum();
        let sums: Vec<f64> = slots.windows(span).map(sum).collect();
        let mean = sums.iter().sum::<f64>() / sums.len() as f64;
        (mean, (sums.iter().map(|sum| (sum / mean - 1.0).powi(2)).sum::<f64>() / sums.len() as f64).sqrt())
    }

    fn assert_near(seen: f64, wanted: f64) {
        assert!((seen / wanted - 1.0).abs() < 0.08, "{seen} against {wanted}");
    }

    #[test]
    fn each_noise_is_as_large_as_the_scenario_says() {
        let (mean, own) = spread(&slots("size_sigma = 0, common_noise = 0", 0, None, 200_000).0, 5);
        assert_near(mean, 10_000.0);
        assert_near(own, 0.08);
        let shared = slots("size_sigma = 0, noise = 0, median_pps = 1e8", 0, None, 400_000).0;
        assert_near(spread(&shared, 5).1, 0.02);
        let sampled = slots("size_sigma = 0, noise = 0, common_noise = 0, sampling = 1000", 0, None, 50_000);
        assert_near(spread(&sampled.0, 5).1, 0.1f64.sqrt());
    }

    fn link_of(vantages: usize) -> (Link, Weather) {
        let text = format!(
            "duration_s = 1\nfleet.vantages = {vantages}\ntraffic = {{size_sigma = 0, common_noise = 0}}"
        );
        let (scenario, site) =
            (Scenario::parse(&text).unwrap(), Site { region: 0, number: 0, vantages: 0..12 });
        let mut weather = Weather::new(&scenario, 0);
        weather.move_to(UnixMs(0));
        (Link::new(&scenario, &site, 0), weather)
    }

    #[test]
    fn slots_that_are_put_off_add_up_to_the_same_traffic() {
        let [fine, coarse] = [false, true].map(|puts_off| {
            let ((mut link, weather), mut samples) = (link_of(10_000), Vec::new());
            // Both then start at a new level.
            while link.put_off() {}
            link.slot(&weather, &Load { surge: 0.0, attacks: &[] }, &mut samples);
            let slot = |_| match puts_off && link.put_off() {
                true => Counts::default(),
                false => link.slot(&weather, &Load { surge: 0.0, attacks: &[] }, &mut samples),
            };
            let slots: Vec<_> = (0..200_000).map(slot).collect();
            let tick = |slots: &[Counts]| Counts {
                samples: 0.0,
                packets: [slots.iter().map(|slot| slot.on(Axis::Packets)).sum(); AXES],
                ..Counts::default()
            };
            (spread(&slots.chunks(5).map(tick).collect::<Vec<_>>(), 1), samples.len() as f64)
        });
        assert_near(coarse.0.0, fine.0.0);
        assert_near(coarse.0.1, fine.0.1);
        assert_near(coarse.1, fine.1);
    }

    #[test]
    fn an_overloaded_vantage_describes_fewer_packets_that_stand_for_all() {
        let ((mut link, weather), mut samples) = (link_of(10_000), Vec::new());
        for _ in 0..50_000 {
            link.slot(&weather, &Load { surge: 4.0, attacks: &[] }, &mut samples);
        }
        assert_near(samples.len() as f64 / 500.0, 15.0);
        assert_near(f64::from(Counts::of(&samples).on(Axis::Packets)) / 500.0, 1e6);
    }

    #[test]
    fn vantages_are_uneven() {
        let mut rates: Vec<_> =
            (0..2000).map(|vantage| spread(&slots("", vantage, None, 20).0, 1).0).collect();
        rates.sort_by(f64::total_cmp);
        assert_near(rates[1000], 2000.0);
        assert_near((rates[1683] / rates[317]).ln() / 2.0, 1.2);
    }

    #[test]
    fn a_flood_adds_its_multiple_and_the_samples_agree_with_the_counts() {
        let target: ipnet::IpNet = "198.18.0.0/16".parse().unwrap();
        for kind in [Kind::Udp, Kind::Syn, Kind::Amplification, Kind::Carpet, Kind::Mimic] {
            let attack = Attack::new(kind, &[target], &mut SmallRng::seed_from_u64(0));
            for traffic in ["size_sigma = 0", "size_sigma = 0, sampling = 1000"] {
                let (slots, samples) = slots(traffic, 1, Some(&attack), 20_000);
                assert_near(spread(&slots, 1).0, 10_000.0);
                let aimed = samples.iter().filter(|sample| target.contains(&sample.address().unwrap()));
                assert_near(aimed.count() as f64 / samples.len() as f64, 0.8);
                let described = Counts::of(&samples);
                for axis in Axis::ALL {
                    let counted: f32 = slots.iter().map(|slot| slot.on(axis)).sum();
                    assert!((described.on(axis) - counted).abs() < 0.05 * 2e8, "{kind:?} on {axis:?}");
                }
            }
        }
    }
}
