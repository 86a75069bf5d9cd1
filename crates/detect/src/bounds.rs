//! The counts that a cell's rules rest on. `docs/detection.md` argues each.

/// What one roster tolerates and needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// n
    pub roster: usize,
    /// f: this many may lie.
    pub liars: usize,
    /// e: this many honest vantages may be anomalous by chance, even with every liar agreeing.
    pub margin: usize,
    /// f + e + 1 witnesses on one axis raise an alarm, and as many must name a target or a kind.
    pub witnesses_needed: usize,
    /// This many fresh, calm reports make the cell clear.
    pub clear_quorum: usize,
    /// This many vantages whose volume has settled at a higher level count as calm.
    pub relearn_budget: usize,
}

impl Bounds {
    /// `roster` is at least 1, and `tolerated_liars` a share below one half.
    pub fn new(roster: usize, tolerated_liars: f64) -> Self {
        let n = roster as f64;
        // The nudge makes 0.3333 of 12 four liars, and 0.29 of 100 not 28.
        let liars = (n * tolerated_liars + 1e-3) as usize;
        let honest = roster - liars;
        let margin = ((0.04 * n + 0.3 * n.sqrt()) as usize).max(1).min(honest.saturating_sub(liars + 1));
        let witnesses_needed = liars + margin + 1;
        // Where many may lie, they must not make up a quorum with under a third of the honest vantages.
        let clear_quorum = (honest - roster / 10).max(liars + honest.div_ceil(3) + 1).min(honest);
        Self {
            roster,
            liars,
            margin,
            witnesses_needed,
            clear_quorum,
            relearn_budget: roster.div_ceil(10).min(roster - witnesses_needed.min(roster)),
        }
    }

    /// The distance that the geometric median of `heard` reports must pass; None if they are too few.
    ///
    /// If all but a share `a` of the points lie within `r` of normal, the median lies within
    /// `r (1 - a) / sqrt(1 - 2a)` of it (Minsker 2015, lemma 2.1). Here `a` is `(f + e) / heard`.
    pub fn distance_threshold(&self, heard: usize) -> Option<f32> {
        let outside = (self.liars + self.margin) as f32 / heard as f32;
        (outside <= MOST_OUTSIDE)
            .then(|| self.honest_radius() * (1.0 - outside) / (1.0 - 2.0 * outside).sqrt())
    }

    /// All but `margin` of the honest score vectors lie this near to normal. A small cell's margin
    /// allows for less bad luck, so its radius is wider.
    pub fn honest_radius(&self) -> f32 {
        2.0 + 3.5 / (self.roster as f32).sqrt()
    }
}

/// Nearer one half the threshold grows without bound, and the test abstains.
const MOST_OUTSIDE: f32 = 0.45;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clear_needs_a_third_of_the_honest_and_no_liar() {
        for (roster, share) in (1..2000).flat_map(|n| [0.0, 0.25, 0.3333, 0.4].map(|share| (n, share))) {
            let Bounds { liars, clear_quorum, .. } = Bounds::new(roster, share);
            let honest = roster - liars;
            // At 0.4, the quorum would need a liar if it asked for more than a third.
            let least = honest + usize::from(share < 0.4);
            assert!(clear_quorum <= honest && 3 * (clear_quorum - liars) >= least, "{roster} at {share}");
        }
    }
}
