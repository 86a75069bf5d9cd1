//! What a whole region's traffic shares: common noise and the daily curve.

use std::f64::consts::TAU;
use std::ops::Range;

use floodwatch_model::time::UnixMs;
use rand::Rng;

use super::Wander;
use crate::draw::{Draw, Purpose, stream};
use crate::scenario::Scenario;

const DAY_S: f64 = 86_400.0;
/// A line between two independent values has, on average, two thirds of their variance.
const LINE_GAIN: f32 = 1.224_745;

/// A line through values drawn for each second of Unix time. It is a function of the seed, the region
/// and the time alone, so fleets in different processes have the same weather.
#[derive(Clone, Debug)]
pub(crate) struct Weather {
    seed: u64,
    region: usize,
    noise: f32,
    swing: f64,
    peak_s: f64,
    second: Option<u64>,
    ends: [Wander; 2],
    pub(super) now: Wander,
}

/// A second in which the shared noise multiplies one of a region's quantities by `factor`.
#[derive(Clone, Copy, Debug)]
pub struct Spike {
    /// Of Unix time.
    pub second: u64,
    pub quantity: &'static str,
    pub factor: f32,
}

impl Spike {
    /// Those that stray from normal by `least` or more, either way. Finding them costs no traffic.
    pub fn all(
        scenario: &Scenario,
        region: usize,
        seconds: Range<u64>,
        least: f32,
    ) -> impl Iterator<Item = Self> {
        let weather = Weather::new(scenario, region);
        seconds.flat_map(move |second| {
            let Wander { rate, udp, syn, reflected } = weather.noise_at(second);
            let names = ["rate", "udp", "syn", "reflected"];
            (names.into_iter().zip([rate, udp, syn, reflected]))
                .filter(move |(_, factor)| (factor - 1.0).abs() >= least)
                .map(move |(quantity, factor)| Self { second, quantity, factor })
        })
    }
}

impl Weather {
    pub fn new(scenario: &Scenario, region: usize) -> Self {
        Self {
            seed: scenario.seed,
            region,
            noise: scenario.traffic.common_noise as f32 * LINE_GAIN,
            swing: scenario.traffic.daily_swing,
            peak_s: stream(scenario.seed, Purpose::Peak, [region, 0]).random::<f64>() * DAY_S,
            second: None,
            ends: Default::default(),
            now: Wander::default(),
        }
    }

    pub fn move_to(&mut self, time: UnixMs) {
        let second = time.0 / 1000;
        if self.second.replace(second) != Some(second) {
            self.ends = [self.at(second), self.at(second + 1)];
        }
        let along = (time.0 % 1000) as f32 / 1000.0;
        self.now = self.ends[0].zip(self.ends[1], |from, to| from + (to - from) * along);
    }

    fn noise_at(&self, second: u64) -> Wander {
        let mut rng = stream(self.seed, Purpose::Weather, [self.region, second as usize]);
        Wander::from_fn(|| 1.0 + self.noise * rng.heavy())
    }

    fn at(&self, second: u64) -> Wander {
        let mut wander = self.noise_at(second);
        let daily = self.swing * ((second as f64 - self.peak_s) / DAY_S * TAU).cos();
        wander.rate *= (1.0 + daily) as f32;
        // The evening's traffic is not only more: it is also more video over QUIC, and fewer new connections.
        wander.udp *= (1.0 + daily / 3.0) as f32;
        wander.syn *= (1.0 - daily / 2.0) as f32;
        wander
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spikes_found_are_those_that_the_traffic_has() {
        let scenario = Scenario::parse("duration_s = 1\ntraffic = { daily_swing = 0 }").unwrap();
        let mut weather = Weather::new(&scenario, 0);
        let strays = |&second: &u64| {
            weather.move_to(UnixMs(second * 1000));
            (weather.now.rate - 1.0).abs() >= 0.2
        };
        let played: Vec<_> = (0..100_000).filter(strays).collect();
        let found = Spike::all(&scenario, 0, 0..100_000, 0.2).filter(|spike| spike.quantity == "rate");
        assert!(!played.is_empty());
        assert_eq!(found.map(|spike| spike.second).collect::<Vec<_>>(), played);
    }
}
