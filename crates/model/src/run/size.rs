//! A flood's two sizes, and how they went over time.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::attack::Rate;
use crate::time::UnixMs;

/// The most steps in a [`Curve`].
const MAX_STEPS: usize = 8;

/// A flood that enters 90/5/5 cannot be told from a small one and a liar, so it has two sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Size {
    /// The figure that does not believe the f loudest routers.
    pub sure: Rate,
    /// The plain sum of what the entrances report.
    pub reported: Rate,
}

impl Size {
    /// From the API's packets and bits a second. Verdicts from before 0.6 have only the sure figures.
    pub(crate) fn of_figures((pps, bps): (u64, u64), reported: (Option<u64>, Option<u64>)) -> Self {
        let sure = Rate { pps, bps };
        Self {
            sure,
            reported: sure.at_least(Rate { pps: reported.0.unwrap_or(0), bps: reported.1.unwrap_or(0) }),
        }
    }

    /// The larger of each figure.
    pub fn max(self, other: Self) -> Self {
        self.zip(other, u64::max)
    }

    /// Combines each of the four figures with its like.
    pub fn zip(self, other: Self, combine: impl Fn(u64, u64) -> u64) -> Self {
        let rate = |a: Rate, b: Rate| Rate { pps: combine(a.pps, b.pps), bps: combine(a.bps, b.bps) };
        Self { sure: rate(self.sure, other.sure), reported: rate(self.reported, other.reported) }
    }

    /// Whether any figure is higher than the other's by more than `percent`.
    pub fn exceeds(self, other: Self, percent: u64) -> bool {
        let is_higher = |own, other| u128::from(own) * 100 > u128::from(other) * u128::from(100 + percent);
        self.zip(other, |own, other| is_higher(own, other).into()) != Self::default()
    }
}

/// The part of a sure size that stands without the f loudest routers, in 255ths of its packets and of its bits. That
/// part is the trimmed size, to which liars can add nothing. The default is for a flood that has not been measured so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TrimmedShare([u8; 2]);

impl TrimmedShare {
    /// It rounds down.
    pub fn between(trimmed: Rate, sure: Rate) -> Self {
        let share =
            |part: u64, whole: u64| (255 * u128::from(part.min(whole)) / u128::from(whole.max(1))) as u8;
        Self([share(trimmed.pps, sure.pps), share(trimmed.bps, sure.bps)])
    }

    pub fn of(self, sure: Rate) -> Rate {
        let part = |whole: u64, share: u8| (u128::from(whole) * u128::from(share) / 255) as u64;
        Rate { pps: part(sure.pps, self.0[0]), bps: part(sure.bps, self.0[1]) }
    }
}

impl Add for Size {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, u64::saturating_add)
    }
}

impl Sum for Size {
    fn sum<I: Iterator<Item = Self>>(sizes: I) -> Self {
        sizes.fold(Self::default(), Add::add)
    }
}

/// A run's exact peak, and a rough outline of its size over time. An attack's peak is the largest sum of its runs at
/// one moment, and without the outline a flood that moves from one cell to another would count twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Curve {
    peak: Size,
    /// Oldest first.
    steps: SmallVec<[Step; 2]>,
}

/// The outline follows the sure packets, so that no liar can make it change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Step {
    from: UnixMs,
    sure_pps: u64,
}

impl Curve {
    /// A flood that has had one size since it began.
    pub fn flat(size: Size) -> Self {
        Self { peak: size, steps: smallvec![Step { from: UnixMs(0), sure_pps: size.sure.pps }] }
    }

    /// Takes the size that was measured in a bin of time which began at `from`. Call it for each bin, in order.
    pub fn record(&mut self, from: UnixMs, size: Size) {
        let Some(last) = self.steps.last() else { return *self = Self::flat(size) };
        self.peak = self.peak.max(size);
        if !are_level(last.sure_pps, size.sure.pps) {
            self.steps.push(Step { from: from.max(last.from), sure_pps: size.sure.pps });
        }
        if self.steps.len() > MAX_STEPS {
            self.merge_two_steps();
        }
    }

    /// Merges the neighbours that lose the fewest packets by it. The lower size stands, so that no sum is too high.
    /// The last step is the size now, and stays.
    fn merge_two_steps(&mut self) {
        let lost_packets = |place: &usize| {
            let [first, second, next] = [0, 1, 2].map(|offset| self.steps[place + offset]);
            let (higher, after) =
                if first.sure_pps > second.sure_pps { (first, second) } else { (second, next) };
            after.from.since(higher.from).as_millis() * u128::from(first.sure_pps.abs_diff(second.sure_pps))
        };
        if let Some(place) = (0..self.steps.len() - 2).min_by_key(lost_packets) {
            let second = self.steps.remove(place + 1);
            self.steps[place].sure_pps = self.steps[place].sure_pps.min(second.sure_pps);
        }
    }

    pub fn peak(&self) -> Size {
        self.peak
    }

    /// The size at a time within the run. A step that is level with the peak counts as the peak.
    pub fn at(&self, time: UnixMs) -> Size {
        match self.steps.iter().rfind(|step| step.from <= time) {
            Some(step)
                if step.sure_pps < self.peak.sure.pps && !are_level(step.sure_pps, self.peak.sure.pps) =>
            {
                let (part, whole) = (u128::from(step.sure_pps), u128::from(self.peak.sure.pps));
                self.peak.zip(self.peak, |figure, _| (u128::from(figure) * part / whole) as u64)
            }
            _ => self.peak,
        }
    }

    /// Whether steps may have been merged, so that the outline is too low in places.
    pub fn is_coarse(&self) -> bool {
        self.steps.len() >= MAX_STEPS
    }

    /// The size now, roughly.
    pub fn latest(&self) -> Size {
        self.at(UnixMs(u64::MAX))
    }

    /// Since when no packet has been sure, if that is so now.
    pub fn stopped_at(&self) -> Option<UnixMs> {
        self.changes().next_back().filter(|_| self.latest().sure.pps == 0)
    }

    pub fn has_pause_at(&self, time: UnixMs) -> bool {
        self.peak.sure.pps > 0 && self.at(time).sure.pps == 0
    }

    /// When its last pause began.
    pub fn paused_at(&self) -> Option<UnixMs> {
        self.steps.iter().rev().skip(1).find(|step| step.sure_pps == 0).map(|step| step.from)
    }

    /// The times at which the size changed, oldest first.
    pub fn changes(&self) -> impl DoubleEndedIterator<Item = UnixMs> {
        self.steps.iter().skip(1).map(|step| step.from)
    }

    /// Puts the times of the changes on another clock.
    pub fn redate(&mut self, redate: impl Fn(UnixMs) -> UnixMs) {
        for step in self.steps.iter_mut().skip(1) {
            step.from = redate(step.from);
        }
    }

    pub fn is_well_formed(&self) -> bool {
        self.steps.len() <= MAX_STEPS && self.steps.is_sorted_by_key(|step| step.from)
    }
}

/// Whether the larger is within a quarter of the smaller.
fn are_level(one_pps: u64, other_pps: u64) -> bool {
    one_pps.abs_diff(other_pps) <= one_pps.min(other_pps) / 4
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size(pps: u64) -> Size {
        Size { sure: Rate { pps, bps: 800 * pps }, reported: Rate { pps: 2 * pps, bps: 1600 * pps } }
    }

    #[test]
    fn noise_adds_no_step_and_a_fall_does() {
        let mut curve = Curve::default();
        for (second, pps) in [1000, 1100, 950, 1050, 400, 410].into_iter().enumerate() {
            curve.record(UnixMs(1000 * second as u64), size(pps));
        }
        assert_eq!(Vec::from_iter(curve.changes()), [UnixMs(4000)]);
        assert_eq!([curve.at(UnixMs(3999)), curve.at(UnixMs(4000))], [size(1100), size(400)]);
    }

    #[test]
    fn a_long_outline_keeps_its_peak_and_its_last_step_and_is_never_too_high() {
        let pps_in = |second: u64| 1000 << (second * 7 % 5);
        let mut curve = Curve::default();
        for second in 0..100 {
            curve.record(UnixMs(1000 * second), size(pps_in(second)));
            assert!(curve.is_well_formed());
        }
        assert_eq!((curve.peak(), curve.at(UnixMs(99_000))), (size(16_000), size(pps_in(99))));
        assert!((0..100).all(|second| curve.at(UnixMs(1000 * second)).sure.pps <= pps_in(second)));
    }
}
