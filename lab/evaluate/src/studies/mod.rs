//! The questions that the evaluation answers, one to a file.

mod breakdown;
mod calm;
mod evidence;
mod grid;
mod harsher;
mod liars;
mod life;
mod loss;
mod smallest;
mod spikes;
mod stalls;
mod targets;
mod traps;

pub use self::grid::DEADLINE_MS;
use crate::table::Results;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Study {
    /// Three ways in which the textbook method fails
    Traps,
    /// Six methods, over shares of liars and of silent vantages
    Breakdown,
    /// Deadlines, weak floods, bursts and crowds
    Targets,
    /// Every liar strategy
    Liars,
    /// The victims that alarms name, with both tests
    Evidence,
    /// Rougher traffic and mixed troubles, beyond the targets
    Harsher,
    /// Up to 95% of the datagrams lost
    Loss,
    /// Exports that stall and catch up, on top of crowds
    Stalls,
    /// Warm-up, restarts, long floods and rerouted links
    Life,
    /// The smallest flood that is caught
    Smallest,
    /// False alarms over days of calm
    Calm,
    /// False alarms over years of calm, of which only the largest shared spikes are played
    Spikes,
}

/// How much to try.
pub struct Effort {
    pub seed: u64,
    /// The sizes of cell, smallest first, each with how many different cells of that size are drawn.
    pub cells: &'static [(usize, u64)],
    /// For each kind of abrupt flood.
    pub onsets: usize,
    /// How long an hour of a baseline's life is played for.
    pub hour_s: f64,
    pub days: f64,
}

impl Effort {
    pub const FULL: Self =
        Self { seed: 1, cells: &[(12, 20), (100, 4), (1250, 1)], onsets: 13, hour_s: 3600.0, days: 1.0 };
    pub const QUICK: Self =
        Self { cells: &[(12, 2), (100, 1)], onsets: 2, hour_s: 600.0, days: 0.01, ..Self::FULL };

    fn largest_cell(&self) -> usize {
        self.cells.last().expect("there is a size").0
    }
}

impl Study {
    pub fn run(self, effort: &Effort) -> Results {
        match self {
            Self::Traps => traps::run(effort),
            Self::Breakdown => breakdown::run(effort),
            Self::Targets => targets::run(effort),
            Self::Liars => liars::run(effort),
            Self::Evidence => evidence::run(effort),
            Self::Harsher => harsher::run(effort),
            Self::Loss => loss::run(effort),
            Self::Stalls => stalls::run(effort),
            Self::Life => life::run(effort),
            Self::Smallest => smallest::run(effort),
            Self::Calm => calm::run(effort),
            Self::Spikes => spikes::run(effort),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The same demands as the full studies, on one cell of one size.
    fn assert_met(study: Study, cells: &'static [(usize, u64)]) {
        let results = study.run(&Effort { cells, onsets: 1, hour_s: 360.0, ..Effort::QUICK });
        let misses: Vec<_> = results.misses.iter().map(|miss| &miss.what).collect();
        assert!(misses.is_empty(), "{misses:#?}\n{}", results.markdown);
    }

    #[test]
    fn the_targets_are_met() {
        assert_met(Study::Targets, &[(100, 1)]);
    }

    #[test]
    fn no_liar_moves_a_verdict() {
        assert_met(Study::Liars, &[(48, 1)]);
    }

    #[test]
    fn no_liar_steers_the_evidence() {
        assert_met(Study::Evidence, &[(48, 1)]);
    }

    #[test]
    fn the_rules_break_only_where_their_bounds_say() {
        assert_met(Study::Breakdown, &[(20, 1)]);
    }

    #[test]
    fn lost_datagrams_cost_little_time() {
        assert_met(Study::Loss, &[(100, 1)]);
    }

    #[test]
    fn a_baseline_learns_neither_too_much_nor_too_little() {
        assert_met(Study::Life, &[(12, 1)]);
    }
}
