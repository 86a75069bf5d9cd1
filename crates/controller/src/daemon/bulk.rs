//! Hands a verdict with many new attacks to the plan a few at a time, so that routes go out while the rest is planned.

use std::time::Duration;

use floodwatch_model::verdict::{Began, Verdict};

use crate::plan::Plan;

/// Under a millisecond of planning, in which a fast receiver does not run out of requests.
const SLICE: usize = 12;

pub struct Bulk {
    verdict: Verdict,
    age: Duration,
    /// The largest is last.
    rest: Vec<Began>,
}

impl Bulk {
    pub fn new(verdict: Verdict, age: Duration) -> Self {
        // An end frees a place in a budget, so the new attacks must not be weighed before it.
        let is_sliced = verdict.began.len() > SLICE && verdict.ended.is_empty();
        let mut rest = if is_sliced { verdict.began.clone() } else { Vec::new() };
        rest.sort_by_key(|began| began.bps);
        Self { verdict, age, rest }
    }

    /// Returns what is left.
    pub fn step(mut self, plan: &mut Plan) -> Option<Self> {
        if self.rest.is_empty() {
            plan.on_verdict(self.verdict, self.age);
            return None;
        }
        plan.on_began(self.rest.drain(self.rest.len().saturating_sub(SLICE)..), self.verdict.epoch, self.age);
        if self.rest.is_empty() {
            plan.on_rest_of_verdict(self.verdict);
            return None;
        }
        Some(self)
    }
}
