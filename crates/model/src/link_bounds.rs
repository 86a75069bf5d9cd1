//! The counts that a cell's rules rest on. `docs/links.md` argues each.

use crate::groups::Tolerance;
use crate::link::Axis;

/// The length that the geometric median must pass. Tripled packets score 11, and the rest is room for
/// noise and for liars' pull: this is 2.7 times.
const DISTANCE: f32 = 9.5;

/// What one roster tolerates and needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// n
    pub roster: usize,
    /// f: this many may lie.
    pub liars: usize,
    /// e: this many honest vantages may be witnesses by chance, even with every liar agreeing.
    pub margin: usize,
    /// This many witnesses on any one class of packets raise an alarm. It is more than f + e.
    pub witnesses_needed: usize,
    /// This many fresh, calm reports make the cell clear.
    pub clear_quorum: usize,
}

impl Bounds {
    /// `roster` is at least 1, and the tolerated share below one half.
    pub fn new(roster: usize, tolerance: Tolerance) -> Self {
        Self::in_service(roster, roster, tolerance)
    }

    /// With only `serving` vantages out of maintenance. All the liars may be among those.
    pub fn in_service(roster: usize, serving: usize, tolerance: Tolerance) -> Self {
        let (liars, n) = (tolerance.liars(roster), serving as f64);
        // However few may lie, a quarter of the links are not the cell: they deny no clear, and a service on them is no flood.
        let few = liars.max(serving / 4);
        let rest = serving.saturating_sub(few);
        let margin = ((0.04 * n + 0.3 * n.sqrt()) as usize).max(1).min(rest.saturating_sub(few + 1));
        // Where many may lie, they must not make up a quorum with under a third of the others.
        let quorum = rest.saturating_sub(serving / 10).max(few + rest.div_ceil(3) + 1).min(rest);
        Self {
            roster,
            liars,
            margin,
            witnesses_needed: few + margin + 1,
            clear_quorum: quorum.max(liars + 1),
        }
    }

    /// More than f + e. So few witnesses raise an alarm only by their rises.
    pub fn fewest_witnesses(&self) -> usize {
        self.liars + self.margin + 1
    }

    /// What operators are told that a class needs.
    pub fn witnesses_needed_on(&self, class: Axis) -> usize {
        if class.is_hostile() { self.fewest_witnesses() } else { self.witnesses_needed }
    }

    /// The distance that the geometric median of `heard` reports must pass; None if they are too few.
    /// Liars own the median once they are half of those heard.
    pub fn distance_threshold(&self, heard: usize) -> Option<f32> {
        (heard > 2 * (self.witnesses_needed - self.margin - 1)).then_some(DISTANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clear_needs_a_third_of_the_honest_and_no_liar() {
        for (roster, share) in (1..2000).flat_map(|n| [0.0, 0.25, 0.3333, 0.4].map(|share| (n, share))) {
            let Bounds { liars, clear_quorum, .. } = Bounds::new(roster, Tolerance { share, most: None });
            let honest = roster - liars;
            // At 0.4, the quorum would need a liar if it asked for more than a third.
            let least = honest + usize::from(share < 0.4);
            assert!(clear_quorum <= honest && 3 * (clear_quorum - liars) >= least, "{roster} at {share}");
        }
    }

    #[test]
    fn maintenance_never_lets_liars_decide() {
        for (roster, serving) in (1..200).flat_map(|n| (0..=n).map(move |serving| (n, serving))) {
            let bounds = Bounds::in_service(roster, serving, Tolerance { share: 0.25, most: None });
            assert!(bounds.witnesses_needed.min(bounds.clear_quorum) > roster / 4, "{serving} of {roster}");
        }
    }
}
