//! Measures a row's traffic against its ceiling.
//!
//! Traffic goes above the ceiling when a decaying sum shows that beyond chance. Short sums are quick, and long ones serve
//! thin samples and flow caches. It comes back under when a plain mean says so, since a long sum would remember a large
//! flood for minutes.

use floodwatch_rule::trim::trimmed;
use floodwatch_stream::time::{Ms, seconds};

/// The time constants of the decaying sums.
const WINDOWS_S: [f32; 6] = [0.25, 1.0, 4.0, 16.0, 64.0, 256.0];
/// In standard deviations of the sampling.
const MARGIN: f32 = 4.0;
/// As for an open flood under any other ceiling.
const STAYS_ABOVE_FROM: f32 = 0.75;
/// Traffic that is above its ceiling is measured again in periods, in which the ceiling gives so many samples.
const PERIOD_SAMPLES: f32 = 32.0;
const SHORTEST_PERIOD_MS: Ms = 1_000;
const LONGEST_PERIOD_MS: Ms = 15_000;
/// Twice the longest timeout that flow caches commonly have.
const CACHE_PERIOD_MS: Ms = 128_000;

/// For how many seconds the ceiling in packets, and that in bits, would last for some traffic.
pub(super) type Load = [f32; 2];

/// One router's traffic of one row.
#[derive(Default)]
pub(super) struct Meter {
    sums: [Load; WINDOWS_S.len()],
    /// Of the samples' squares, which gives the variance.
    squares: [Load; WINDOWS_S.len()],
    /// What has arrived in the present period.
    period: Load,
    period_samples: f32,
    is_slow: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Level {
    #[default]
    Under,
    /// It has gone above during the present period, whose mean therefore says nothing.
    Risen,
    Above,
}

impl Meter {
    pub fn add(&mut self, age: Ms, load: Load, is_slow: bool) {
        for (window, length_s) in WINDOWS_S.into_iter().enumerate() {
            let left = (-seconds(age) / length_s).exp();
            for (unit, load) in load.into_iter().enumerate() {
                self.sums[window][unit] += left * load;
                self.squares[window][unit] += left * load * load;
            }
        }
        self.period = [self.period[0] + load[0], self.period[1] + load[1]];
        (self.period_samples, self.is_slow) = (self.period_samples + 1.0, is_slow);
    }

    /// What is left of each sum after that time.
    pub fn decay_in(time: Ms) -> [f32; WINDOWS_S.len()] {
        WINDOWS_S.map(|length_s| (-seconds(time) / length_s).exp())
    }

    pub fn decay(&mut self, left: [f32; WINDOWS_S.len()]) {
        for all in [&mut self.sums, &mut self.squares] {
            all.iter_mut().zip(left).for_each(|(own, left)| *own = own.map(|it| it * left));
        }
    }

    pub fn end_period(&mut self) {
        (self.period, self.period_samples) = Default::default();
    }
}

/// The shortest window in which these routers are above the ceiling without the `liars` loudest.
pub(super) fn window_of_rise(meters: &[&Meter], liars: usize) -> Option<Ms> {
    let is_above = |window: usize, unit: usize| {
        let excess = trimmed(meters.iter().map(|it| it.sums[window][unit]), liars) - WINDOWS_S[window];
        let variance = || trimmed(meters.iter().map(|it| it.squares[window][unit]), liars) / 2.0;
        excess > 0.0 && excess > MARGIN * variance().sqrt()
    };
    let window = (0..WINDOWS_S.len()).find(|&window| is_above(window, 0) || is_above(window, 1))?;
    Some((1000.0 * WINDOWS_S[window]) as Ms)
}

/// How long they take to give a mean that can be trusted.
pub(super) fn period_for(meters: &[&Meter], liars: usize) -> Ms {
    let liars = if meters.len() > liars { liars } else { 0 };
    if meters.iter().filter(|it| it.is_slow).count() > liars {
        return CACHE_PERIOD_MS;
    }
    let load = trimmed(meters.iter().map(|it| it.period[0].max(it.period[1])), liars);
    let samples = trimmed(meters.iter().map(|it| it.period_samples), liars).max(1.0);
    ((1000.0 * PERIOD_SAMPLES * load / samples) as Ms).clamp(SHORTEST_PERIOD_MS, LONGEST_PERIOD_MS)
}

/// Whether they have stayed there in a period of that length.
pub(super) fn has_stayed(meters: &[&Meter], liars: usize, length: Ms) -> bool {
    let sum = |unit: usize| trimmed(meters.iter().map(|it| it.period[unit]), liars);
    sum(0).max(sum(1)) >= STAYS_ABOVE_FROM * seconds(length)
}

impl Level {
    /// `has_stayed` is given at the end of a period.
    pub fn next(self, has_risen: impl FnOnce() -> bool, has_stayed: Option<impl FnOnce() -> bool>) -> Self {
        match (self, has_stayed) {
            (Self::Under, _) if has_risen() => Self::Risen,
            (Self::Risen, Some(_)) => Self::Above,
            (Self::Above, Some(has_stayed)) => {
                if has_stayed() {
                    Self::Above
                } else {
                    Self::Under
                }
            }
            _ => self,
        }
    }
}
