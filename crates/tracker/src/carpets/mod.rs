//! Open floods that are spread over addresses, and what they tell the keys in and beside them.

mod fringe;
mod leftover;
pub mod open;

pub use self::fringe::fringes_of;
use crate::claim::{Mark, Selector};
use crate::flood::Flood;
use crate::key::naming::BaselineAround;
use crate::onset::finding::Kind;

/// None if the carpet has no baseline either.
pub fn baseline_around(carpet: &Flood) -> Option<BaselineAround> {
    let Kind { selector, vectors, source_ports, .. } = &carpet.facts.kind;
    let Selector { classes, mark, .. } = Selector::of_vectors(selector.victim, *vectors, source_ports);
    let pps = carpet.facts.baseline.for_run?.pps as f32;
    (mark == Mark::Any).then_some(BaselineAround { classes, pps })
}
