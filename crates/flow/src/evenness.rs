//! Notices a hidden cap on samples by their rhythm, whatever their destinations.
//!
//! Samples are taken at random, so their number in a window varies by its square root at least. At a cap they
//! come like clockwork. A router that samples every Nth packet of steady traffic always does, and shows nothing.

use serde::{Deserialize, Serialize};

use crate::timing::{MAX_GAP, MILLISECOND, Micros, seconds};

/// Shows a cap within half a second.
pub type Quick = Evenness<20, 10>;
/// Shows one too that lets its samples through in batches, or whose datagrams jitter on their way.
pub type Slow = Evenness<100, 16>;

const WINDOWS: usize = 16;
/// Dispersions are 1 for random samples. Those fall under the first in fewer than one window of a million.
const CAPPED: f32 = 0.075;
const RELEASED: f32 = 0.3;
const RANDOM: f32 = 0.5;
/// It takes more traffic than usual to reach a cap.
const RISE: f32 = 1.1;
/// A router that owns up to this share of drops is not hiding them.
const OWNED_UP: f32 = 0.05;
/// What is usual is that of about this time, or longer if samples are few.
const MEMORY_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usual {
    /// How many windows it rests on.
    windows: f32,
    samples_per_s: f32,
    dispersion: f32,
}

/// A window has at least this length, and so many samples.
#[derive(Default)]
pub struct Evenness<const WINDOW_MS: u64, const WINDOW_SAMPLES: u8> {
    from: Micros,
    latest: Micros,
    samples: f32,
    made_up: f32,
    pub usual: Usual,
    pub is_capped: bool,
    /// The samples and seconds of the latest windows, and in how many of them in a row nothing was made up.
    windows: [[f32; 2]; WINDOWS],
    plain: usize,
}

impl<const WINDOW_MS: u64, const WINDOW_SAMPLES: u8> Evenness<WINDOW_MS, WINDOW_SAMPLES> {
    #[inline]
    pub fn on_samples(&mut self, now: Micros, samples: usize, made_up: f32) {
        if samples == 0 {
            return;
        }
        if now > std::mem::replace(&mut self.latest, now) + MAX_GAP {
            return (self.from, self.samples, self.made_up) = (now, 0.0, 0.0);
        }
        (self.samples, self.made_up) = (self.samples + samples as f32, self.made_up + made_up);
        if self.samples >= f32::from(WINDOW_SAMPLES) && now >= self.from + WINDOW_MS * MILLISECOND {
            self.end_window(now);
        }
    }

    #[inline(never)]
    fn end_window(&mut self, now: Micros) {
        let (samples, made_up) = (std::mem::take(&mut self.samples), std::mem::take(&mut self.made_up));
        self.windows.copy_within(1.., 0);
        self.windows[WINDOWS - 1] = [samples, seconds(now - std::mem::replace(&mut self.from, now))];
        self.plain = if made_up > OWNED_UP * samples { 0 } else { WINDOWS.min(self.plain + 1) };
        if self.plain < WINDOWS {
            return self.is_capped = false;
        }
        let [samples, length] = [0, 1].map(|part| self.windows.iter().map(|it| it[part]).sum::<f32>());
        let rate = samples / length;
        let dispersion = self.windows.iter().map(|it| (it[0] - rate * it[1]).powi(2)).sum::<f32>() / samples;
        let usual = &mut self.usual;
        let (most, rise) = if self.is_capped { (RELEASED, 1.0) } else { (CAPPED, RISE) };
        self.is_capped = dispersion < most
            && usual.dispersion > RANDOM
            && usual.windows >= 3.0 * WINDOWS as f32
            && rate >= rise * usual.samples_per_s;
        if !self.is_capped {
            usual.windows = (usual.windows + 1.0).min((MEMORY_MS / WINDOW_MS) as f32);
            usual.samples_per_s += (rate - usual.samples_per_s) / usual.windows;
            // A step in the traffic is no randomness.
            usual.dispersion += (dispersion.min(1.0) - usual.dispersion) / usual.windows;
        }
    }
}
