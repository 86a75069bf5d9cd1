//! The properties that Floodwatch must have, each tried on a random story.

mod exports;
mod faults;
mod intervals;
mod liars;
mod ramps;
mod relay;
mod story;
mod work;

use std::fmt;

pub use self::story::Story;
use crate::score::{Score, Wrong};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Property {
    /// With no liar and no fault, nothing is wrong.
    Right,
    /// f liars begin no attack, hide no real one, widen no name and hold none open.
    Liars,
    /// Each address has the same flooded intervals, to within 1 s, with or without an outage, a restart or a move.
    Intervals,
    /// The same holds for 60 slow ramps, while twin collectors are killed, wiped or paused in turn.
    Ramps,
    /// Under any faults at once, nothing false is said.
    Faults,
    /// Through flow caches, a flood is one attack of the right size, within 200 ms of the export that proves it.
    Exports,
    /// Ten times the open attacks cost at most ten times the work, and a tick with no change costs the same.
    Work,
    /// In a minute of floods, carpets, liars and guards, a relayed group records what twin collectors do.
    Relay,
}

/// How one part of a property fared.
#[derive(Clone, Debug)]
pub struct Check {
    pub name: &'static str,
    /// How many floods, addresses or figures were looked at.
    pub cases: usize,
    pub failures: Vec<String>,
    /// What was measured, if the check has figures.
    pub figures: Option<String>,
}

impl Property {
    pub const ALL: [Self; 8] = [
        Self::Right,
        Self::Liars,
        Self::Intervals,
        Self::Ramps,
        Self::Faults,
        Self::Exports,
        Self::Work,
        Self::Relay,
    ];

    pub fn check(self, story: &Story) -> Vec<Check> {
        match self {
            Self::Right => right(story),
            Self::Liars => liars::check(story),
            Self::Intervals => intervals::check(story),
            Self::Ramps => ramps::check(story),
            Self::Faults => faults::check(story),
            Self::Exports => exports::check(story),
            Self::Work => work::check(story),
            Self::Relay => relay::check(story),
        }
    }
}

fn right(story: &Story) -> Vec<Check> {
    let outcome = story.scene().run();
    let (score, seconds) = (outcome.score(), story.action().start as u32..story.action().end as u32);
    let (count, inexact) = (score.floods.len(), score.floods.iter().filter(|flood| !flood.is_exact));
    let unknown = seconds.clone().map(f64::from).filter_map(|second| {
        let unknown_s = outcome.unknown_s(second..second + 1.0);
        (unknown_s > 1e-6).then(|| format!("{unknown_s:.3} s in second {second}"))
    });
    vec![
        Check::new("nothing is wrong", count, &score.wrong),
        Check::new("each flood has its own name", count, inexact.map(|flood| &flood.what)),
        Check::new("the region is never unknown", seconds.len(), unknown),
    ]
}

/// What is wrong in `changed`, and was not in the `control`.
fn newly_wrong<'a>(control: &Score, changed: &'a Score) -> impl Iterator<Item = &'a Wrong> {
    changed
        .wrong
        .iter()
        .filter(|new| !control.wrong.iter().any(|old| (old.flaw, old.victim) == (new.flaw, new.victim)))
}

impl Check {
    fn new(name: &'static str, cases: usize, failures: impl IntoIterator<Item: fmt::Display>) -> Self {
        Self { name, cases, failures: failures.into_iter().map(|it| it.to_string()).collect(), figures: None }
    }
}
