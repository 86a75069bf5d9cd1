//! Tells a clock that was slewed back from a queue that filled as slowly.
//!
//! A queue that has filled goes on to grow, drain or overflow. So a lag that came no faster than a slew, and then
//! stands level with nothing lost, is the clock's. Only a path that holds each datagram equally long would do the
//! same, and what that holds was missing while it grew. Traffic can also fall by itself, so that only defers the word.

use floodwatch_model::attack::SILENCE_HOLDS;

use super::lag::{IN_STEP, PROVEN, SLEW, SPARE, WANDER};
use super::{Micros, SECOND};

/// Jitter and stalls are left out by taking the least lag of each such time.
const WINDOW: f64 = (2 * SECOND) as f64;
/// A lag is level once it has stood for so long, and for enough datagrams to show an overflow.
const LEVEL: f64 = (10 * SECOND) as f64;
const LEVEL_DATAGRAMS: f64 = 2.0 / PROVEN;
/// A window's weight in what is usual.
const GAIN: f64 = 1.0 / 32.0;
/// Samples that came beyond a queue's count from this many deviations of sampling noise.
const DEVIATIONS: f64 = 2.5;

/// The running totals as a window began, and its least lag.
#[derive(Clone, Copy, Default)]
struct Mark {
    at: f64,
    samples: f64,
    datagrams: f64,
    losses: f64,
    floor: f64,
    /// The part of that which came faster than a slew.
    sudden: f64,
}

#[derive(Default)]
pub(super) struct Slew {
    totals: Mark,
    window: Mark,
    before: Mark,
    /// The first window of the present lag, and the first since which it has been level.
    lag: Option<(Mark, Mark)>,
    /// Fading sums of the samples and the time with no lag.
    usual: (f64, f64),
    /// How unsure a reading of the lag usually is.
    blur: f64,
}

impl Slew {
    /// Takes a datagram that seems `behind`, to within `unsure`. Gives how much of that has turned out to be the clock's.
    #[inline]
    pub fn add(
        &mut self,
        now: Micros,
        behind: f64,
        unsure: Micros,
        samples: usize,
        follows_loss: bool,
    ) -> f64 {
        self.totals.at = now as f64;
        self.totals.samples += samples as f64;
        self.totals.datagrams += 1.0;
        self.totals.losses += f64::from(follows_loss);
        self.window.floor = self.window.floor.min(behind);
        if self.totals.at < self.window.at + WINDOW {
            return 0.0;
        }
        let slewed = self.end_window(unsure as f64);
        self.before = Mark { floor: self.window.floor - slewed, ..self.window };
        self.window = Mark { floor: behind - slewed, ..self.totals };
        slewed
    }

    #[cold]
    fn end_window(&mut self, unsure: f64) -> f64 {
        let Self { totals, window, before, .. } = self;
        if window.datagrams == 0.0 {
            return 0.0;
        }
        self.blur += (unsure - self.blur) * 4.0 * GAIN;
        let (noise, rise) = (IN_STEP as f64 + 2.0 * self.blur, window.floor - before.floor);
        let is_sudden = rise.abs() > SLEW * (window.at - before.at) + noise;
        window.sudden = (before.sudden + f64::from(is_sudden) * rise).clamp(0.0, window.floor);
        if window.floor < SPARE as f64 {
            let (samples, time) = self.usual;
            self.usual = (
                samples * (1.0 - GAIN) + totals.samples - window.samples,
                time * (1.0 - GAIN) + totals.at - window.at,
            );
            self.lag = None;
            return 0.0;
        }
        let (began, level) = self.lag.get_or_insert((*window, *window));
        if (window.floor - level.floor).abs() > noise + 4.0 * WANDER * (window.at - level.at) {
            *level = *window;
        }
        let (stood, datagrams) = (totals.at - level.at, totals.datagrams - level.datagrams);
        let is_level = stood >= LEVEL.max(noise / PROVEN) && datagrams >= LEVEL_DATAGRAMS;
        if !is_level || totals.losses - level.losses > PROVEN * datagrams {
            return 0.0;
        }
        let others = self.usual.0 + totals.samples - level.samples;
        let (rate, came) = (others / (self.usual.1 + stood), level.samples - began.samples);
        let (grown, sudden) = (level.floor - began.floor, level.sudden - began.sudden);
        let beyond_a_queue = came - rate * (level.at - began.at - grown);
        let chance = DEVIATIONS * (came * (1.0 + came / others)).sqrt();
        let was_never_held = beyond_a_queue > chance.max(rate * (grown - sudden) / 2.0);
        if !was_never_held && stood < SILENCE_HOLDS.as_micros() as f64 {
            return 0.0;
        }
        self.lag = None;
        window.floor - window.sudden
    }
}
