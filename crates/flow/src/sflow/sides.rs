//! What a port's counters of packets in and out say about the ways on which it samples, where its samples do not.

use serde::{Deserialize, Serialize};

use crate::timing::{Micros, SECOND, seconds};

/// Counters lag their poll by a second or so, and samples are random. Over so much, both errors are under a tenth.
const WINDOW: Micros = 15 * SECOND;
const ENOUGH_SAMPLES: u32 = 400;
/// Samples match a counter within this factor.
const MATCH: f32 = 1.25;
/// A window is level if no second has had more than so many times its mean.
const LEVEL: f32 = 2.0;

/// What a port's counters have shown, as it is kept across a restart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownSides {
    pub port: u32,
    /// Its own interface or LAG.
    home: Option<u32>,
    are_both_sampled: bool,
}

/// One sampler's.
#[derive(Default)]
pub struct Sides {
    /// The first poll of this window: the packets in and out, and those that the samples had stood for.
    since: Option<(Micros, [u32; 3])>,
    /// Its samples since: those that came by the first of its two interfaces, and the others.
    samples: [u32; 2],
    /// The present second and its samples, and the most in any second yet.
    second: (u32, u32),
    busiest: u32,
    /// What the window before showed of the next two.
    shown: (Option<usize>, bool),
    /// Which of the two is its own.
    pub home: Option<usize>,
    /// Whether it takes each packet that turns round twice.
    pub are_both_sampled: bool,
}

impl Sides {
    /// `homes` are the two interfaces of its samples.
    pub fn recalled(known: KnownSides, homes: [u32; 2]) -> Self {
        let home = homes.iter().position(|&it| Some(it) == known.home);
        Self {
            home,
            are_both_sampled: known.are_both_sampled,
            shown: (home, known.are_both_sampled),
            ..Self::default()
        }
    }

    pub fn known(&self, port: u32, homes: [u32; 2]) -> Option<KnownSides> {
        let home =
            self.home.map(|side| homes[side]).filter(|_| !homes.contains(&0) && !homes.contains(&port));
        (home.is_some() || self.are_both_sampled).then_some(KnownSides {
            port,
            home,
            are_both_sampled: self.are_both_sampled,
        })
    }

    #[inline]
    pub fn on_samples(&mut self, now: Micros, came_by_first: bool, count: u32) {
        let second = (now / SECOND) as u32;
        self.second = (second, count.saturating_add(if second == self.second.0 { self.second.1 } else { 0 }));
        self.busiest = self.busiest.max(self.second.1);
        let samples = &mut self.samples[usize::from(!came_by_first)];
        *samples = samples.saturating_add(count);
    }

    /// A flood's first second is in the samples alone. So it takes a level window to believe anything, or two in a row.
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
            let is_level = self.busiest as f32 * seconds(now - at) <= LEVEL * all as f32;
            self.home = home.filter(|_| is_level || home == before.0).or(self.home);
            self.are_both_sampled =
                if is_level || are_both == before.1 { are_both } else { self.are_both_sampled };
        }
        (self.since, self.samples) = (Some((now, counts)), [0; 2]);
    }
}
