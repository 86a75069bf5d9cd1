//! Which of two new runs is recorded first.

use floodwatch_model::run::Run;

/// A flood that goes on comes before one that is over, on which nobody can act. Then the larger comes first, by the
/// figure that no liar can inflate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Priority {
    pub is_active: bool,
    pub sure_bps: u64,
}

impl Priority {
    pub(crate) const HIGHEST: Self = Self { is_active: true, sure_bps: u64::MAX };

    pub fn of(run: &Run) -> Self {
        Self { is_active: run.is_active(), sure_bps: run.sizes.peak().sure.bps }
    }

    pub fn highest_of(runs: &[Run]) -> Self {
        runs.iter().map(Self::of).max().unwrap_or_default()
    }

    /// Whether it is a flood that must not wait behind the other. Sizes within a factor of two count as equal, or the
    /// noise in a campaign of equal floods would make each of them urgent.
    pub fn overtakes(self, other: Self) -> bool {
        self.is_active && (!other.is_active || self.sure_bps / 2 > other.sure_bps)
    }
}
