//! What a port's counters of packets in and out say about the ways on which it samples, where its samples do not.

use crate::timing::{Micros, SECOND};

/// Counters lag their poll by a second or so, and samples are random. Over so much, both errors are under a tenth.
const WINDOW: Micros = 15 * SECOND;
const ENOUGH_SAMPLES: u32 = 400;
/// Samples match a counter within this factor.
const MATCH: f32 = 1.25;

/// One sampler's.
#[derive(Default)]
pub struct Sides {
    /// The first poll of this window: the packets in and out, and those that the samples had stood for.
    since: Option<(Micros, [u32; 3])>,
    /// Its samples since: those that came by the first of its two interfaces, and the others.
    samples: [u32; 2],
    /// What the window before showed of the next two.
    shown: (Option<usize>, bool),
    /// Which of the two is its own.
    pub home: Option<usize>,
    /// Whether it takes each packet that turns round twice.
    pub are_both_sampled: bool,
}

impl Sides {
    #[inline]
    pub fn on_samples(&mut self, came_by_first: bool, count: u32) {
        let samples = &mut self.samples[usize::from(!came_by_first)];
        *samples = samples.saturating_add(count);
    }

    /// It takes two windows in a row to believe anything, since a flood's first second is in the samples alone.
    pub fn on_poll(&mut self, now: Micros, counts: [u32; 3]) {
        if let Some((at, before)) = self.since {
            let all = self.samples[0].saturating_add(self.samples[1]);
            if now < at + WINDOW || all < ENOUGH_SAMPLES {
                return;
            }
            let [came, left, sampled] = [0, 1, 2].map(|it| counts[it].wrapping_sub(before[it]) as f32);
            let matches = |sampled: f32, counted: f32| sampled < MATCH * counted && counted < MATCH * sampled;
            // A port may sample only one way, and a few samples match nothing.
            let fits = |way: usize, counted| {
                let share = self.samples[way] as f32 / all as f32;
                share < 0.25 || matches(share * sampled, counted)
            };
            let [first, second] = [0, 1].map(|home| fits(home, came) && fits(1 - home, left));
            let home = (first != second).then_some(usize::from(second));
            // An agent may also give its one port as both interfaces of packets that only come or only leave.
            let are_both = matches(came, left) && matches(sampled, came + left);
            let before = std::mem::replace(&mut self.shown, (home, are_both));
            self.home = home.filter(|_| home == before.0).or(self.home);
            self.are_both_sampled = if are_both == before.1 { are_both } else { self.are_both_sampled };
        }
        (self.since, self.samples) = (Some((now, counts)), [0; 2]);
    }
}
