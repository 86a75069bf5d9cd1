#![allow(unused)]
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::note::Note;
use floodwatch_model::report::{DropReason, Verified};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Cell;
use floodwatch_model::view::CellView;

/// How far ahead of a judge's clock a report may be stamped.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct Judge {}

impl Judge {
    pub fn new(cell: &Cell, tolerated_liars: f64) -> Self {
        todo!()
    }
    pub fn on_report(&mut self, now: Now, verified: &Verified) -> Result<(), DropReason> {
        todo!()
    }
    pub fn poll(&mut self, now: Now) -> Option<Finding> {
        todo!()
    }
    pub fn next_poll(&self) -> Mono {
        todo!()
    }
    pub fn view(&mut self, now: Now) -> CellView {
        todo!()
    }
    pub fn notes(&mut self, now: Now, overloaded: bool, send: impl FnMut(usize, Note)) {
        todo!()
    }
    pub fn relearn(&mut self, now: Now) {
        todo!()
    }
}
