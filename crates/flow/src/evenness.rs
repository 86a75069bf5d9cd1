//! Notices a hidden cap on samples by their rhythm, whatever their destinations.
//!
//! Samples are taken at random, so their number in a window varies by its square root at least. At a cap they
//! come like clockwork. A router that samples every Nth packet of steady traffic always does, and shows nothing.

use crate::timing::{MAX_GAP, MILLISECOND, Micros, seconds};

/// A window has at least this length, and so many samples.
const WINDOW: Micros = 100 * MILLISECOND;
const WINDOW_SAMPLES: f32 = 16.0;
const WINDOWS: usize = 16;
/// Dispersions are 1 for random samples. Those fall under the first in fewer than one window of a million.
const CAPPED: f32 = 0.075;
const RELEASED: f32 = 0.3;
const RANDOM: f32 = 0.5;
/// It takes more traffic than usual to reach a cap.
const RISE: f32 = 1.1;
/// A router that owns up to this share of drops is not hiding them.
const OWNED_UP: f32 = 0.05;
/// What is usual is that of about so many windows.
const MEMORY: f32 = 600.0;

#[derive(Default)]
pub struct Evenness {
    from: Micros,
    latest: Micros,
    samples: f32,
    made_up: f32,
    /// How many windows have been followed, up to `MEMORY`.
    followed: f32,
    /// Samples a second, and the dispersion.
    usual: [f32; 2],
    pub is_capped: bool,
    /// The samples and seconds of the latest windows, and in how many of them in a row nothing was made up.
    windows: [[f32; 2]; WINDOWS],
    plain: usize,
}

impl Evenness {
    #[inline]
    pub fn on_samples(&mut self, now: Micros, samples: usize, made_up: f32) {
        if samples == 0 {
            return;
        }
        if now > std::mem::replace(&mut self.latest, now) + MAX_GAP {
            return (self.from, self.samples, self.made_up) = (now, 0.0, 0.0);
        }
        (self.samples, self.made_up) = (self.samples + samples as f32, self.made_up + made_up);
        if self.samples >= WINDOW_SAMPLES && now >= self.from + WINDOW {
            self.end_window(now);
        }
    }

    #[inline(never)]
    fn end_window(&mut self, now: Micros) {
        let (samples, made_up) = (std::mem::take(&mut self.samples), std::mem::take(&mut self.made_up));
        self.windows.rotate_left(1);
        self.windows[WINDOWS - 1] = [samples, seconds(now - std::mem::replace(&mut self.from, now))];
        self.plain = if made_up > OWNED_UP * samples { 0 } else { WINDOWS.min(self.plain + 1) };
        if self.plain < WINDOWS {
            return self.is_capped = false;
        }
        let [samples, length] = [0, 1].map(|part| self.windows.iter().map(|it| it[part]).sum::<f32>());
        let rate = samples / length;
        let dispersion = self.windows.iter().map(|it| (it[0] - rate * it[1]).powi(2)).sum::<f32>() / samples;
        let [usual_rate, usual_dispersion] = self.usual;
        let (most, rise) = if self.is_capped { (RELEASED, 1.0) } else { (CAPPED, RISE) };
        self.is_capped = dispersion < most
            && usual_dispersion > RANDOM
            && self.followed >= 3.0 * WINDOWS as f32
            && rate >= rise * usual_rate;
        if !self.is_capped {
            self.followed = (self.followed + 1.0).min(MEMORY);
            // A step in the traffic is no randomness.
            self.usual = [(usual_rate, rate), (usual_dispersion, dispersion.min(1.0))]
                .map(|(usual, now)| usual + (now - usual) / self.followed);
        }
    }
}
