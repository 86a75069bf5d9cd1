//! The questions that the evaluation answers, one to a file.

mod grid;
mod liars;
mod targets;

use crate::table::Results;

pub use self::grid::DEADLINE_MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Study {
    /// Deadlines, weak floods, bursts and crowds
    Targets,
    /// Every liar strategy, against verdicts and evidence
    Liars,
}

/// How much to try.
pub struct Effort {
    pub seed: u64,
    /// The sizes of cell, smallest first, each with how many different cells of that size are drawn.
    pub cells: &'static [(usize, u64)],
    /// For each kind of abrupt flood.
    pub onsets: usize,
}

impl Effort {
    pub const FULL: Self = Self { seed: 1, cells: &[(12, 20), (100, 4), (1250, 1)], onsets: 13 };
    pub const QUICK: Self = Self { seed: 1, cells: &[(12, 2), (100, 1)], onsets: 2 };
}

impl Study {
    pub fn run(self, effort: &Effort) -> Results {
        match self {
            Self::Targets => targets::run(effort),
            Self::Liars => liars::run(effort),
        }
    }
}
