//! Samples that a router drops at its limit, and owns up to late or never.
//!
//! sFlow lets an agent that cannot detect drops report none, and many update their counts only once a second.
//! Then the samples lastingly fall short of what the pool or the drops call for, and are scaled up to it.

use crate::timing::{MILLISECOND, Micros, SECOND, seconds};

/// A shortfall counts once it has lasted `WINDOWS` windows. A short burst touches two at most.
const WINDOW: Micros = 100 * MILLISECOND;
const WINDOWS: usize = 3;
const WINDOW_SAMPLES: f32 = 16.0;
/// Counts that stand still for longer are not merely slow.
pub const SLOWEST_COUNT: Micros = 1500 * MILLISECOND;
/// Deviations of sampling noise that are not taken for a shortfall.
const DEVIATIONS: f32 = 3.0;
/// A router has left its limit when it falls this many samples behind three quarters of that pace.
const OFF_LIMIT_SAMPLES: f32 = 16.0;

/// One sampler's, in samples.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// Those that came, or are known to be lost on the way.
    pub made: f32,
    /// The drops that were declared, and those of them that were counted at once.
    pub declared: f32,
    pub believed: f32,
    /// What the pool's growth calls for.
    pub due: f32,
}

#[derive(Default)]
pub struct Shortfall {
    from: Micros,
    window: Tally,
    /// For each of the last windows, the samples due for each that was made, or 0 if none were missing.
    factors: [f32; WINDOWS],
    /// Samples made a second in the last window, and how far they have fallen behind since.
    pace: f32,
    behind: f32,
    /// Whether the pool has been seen to count what is dropped. It is then the quicker witness.
    pub is_by_pool: bool,
    /// Windows in a row in which no other sampler shared the pool.
    alone: u8,
    /// Samples chosen a second in the last window.
    pub per_second: f32,
}

impl Shortfall {
    pub fn new(now: Micros) -> Self {
        Self { from: now, ..Self::default() }
    }

    /// Whether one datagram's share of an up-to-date pool shows drops by itself.
    #[inline]
    pub fn is_plain(&self, part: &Tally) -> bool {
        let (chosen, excess) = (part.made + part.declared, part.due - part.made - part.declared - 2.0);
        self.alone >= 2 && excess > 0.0 && excess * excess > 16.0 * chosen
    }

    /// Takes one datagram's part, and gives the fewest samples that it stands for.
    #[inline]
    pub fn add(&mut self, part: Tally, elapsed: Micros, is_pool_fresh: bool) -> f32 {
        self.window.made += part.made;
        self.window.declared += part.declared;
        self.window.believed += part.believed;
        self.window.due += part.due;
        if self.factors.contains(&0.0) {
            return 0.0;
        }
        // Once the flood has ended, the factor would make a flood of calm traffic.
        let scaled = part.made * self.factors.into_iter().fold(f32::MAX, f32::min);
        self.behind = (self.behind + 0.75 * self.pace * seconds(elapsed) - part.made).max(0.0);
        match self.is_by_pool && is_pool_fresh {
            true => scaled.min(1.5 * part.due),
            false if self.behind > OFF_LIMIT_SAMPLES => 0.0,
            false => scaled,
        }
    }

    /// A window ends when the running counts have just `moved`.
    #[inline]
    pub fn is_window_over(&self, now: Micros, moved: bool) -> bool {
        now >= self.from + if moved { WINDOW } else { 2 * SECOND } && self.window.made >= WINDOW_SAMPLES
    }

    /// The samples that the pool calls for, if that is more than chance explains.
    pub fn excess_due(&self) -> Option<f32> {
        let chosen =
            self.window.made + if self.is_by_pool { self.window.believed } else { self.window.declared };
        Some(self.window.due).filter(|&due| due > chosen + DEVIATIONS * chosen.sqrt())
    }

    /// `others` is the samples a second of the samplers that share this one's pool.
    pub fn end_window(&mut self, now: Micros, others: f32) {
        let length = seconds(now - self.from);
        self.window.due -= 1.25 * others * length;
        let Tally { made, declared, believed, due } = self.window;
        self.is_by_pool |= due > 2.0 * made;
        let due = self.excess_due().unwrap_or(made + if self.is_by_pool { 0.0 } else { declared });
        self.alone = if others > 0.0 { 0 } else { self.alone.saturating_add(1) };
        self.factors.rotate_left(1);
        self.factors[0] = if due > 1.25 * (made + believed) { due / made } else { 0.0 };
        (self.pace, self.behind, self.per_second) = (made / length, 0.0, (made + declared) / length);
        (self.from, self.window) = (now, Tally::default());
    }
}
