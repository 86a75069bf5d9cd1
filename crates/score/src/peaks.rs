//! The most that a link has carried on each of its last days. A slow ramp looks like a morning, until it passes those.

use floodwatch_model::link::{Axis, Level};
use serde::{Deserialize, Serialize};
use wide::f32x8;

const DAY_S: f32 = 86_400.0;
/// Today and yesterday may hold the ramp itself.
const RECENT_DAYS: usize = 2;
const DAYS: usize = RECENT_DAYS + 7;
/// With two days, a first Monday could be held against a weekend.
const FEWEST_DAYS: usize = RECENT_DAYS + 3;
/// The other axes are bounded by their share of these.
const ORDINARY: [Axis; 2] = [Axis::Packets, Axis::SmallUdp];

/// Days are counted in the time that has been learned from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Peaks {
    /// Today first.
    days: [[Level; 2]; DAYS],
    whole_days: u8,
    today_s: f32,
}

impl Peaks {
    pub fn add(&mut self, seconds: f32, pps: f32x8) {
        self.today_s += seconds;
        if self.today_s >= DAY_S {
            self.days.rotate_right(1);
            (self.days[0], self.today_s, self.whole_days) =
                (Default::default(), 0.0, self.whole_days.saturating_add(1));
        }
        for (peak, axis) in self.days[0].iter_mut().zip(ORDINARY) {
            *peak = Level::of(pps.as_array_ref()[axis as usize]).max(*peak);
        }
    }

    /// What no normal may be raised above.
    pub fn most_pps(&self) -> f32x8 {
        let mut most = [f32::MAX; _];
        for (place, axis) in
            ORDINARY.into_iter().enumerate().filter(|_| usize::from(self.whole_days) >= FEWEST_DAYS - 1)
        {
            most[axis as usize] =
                self.days[RECENT_DAYS..].iter().map(|day| day[place]).max().unwrap_or_default().pps();
        }
        most.into()
    }
}
