//! The judges' gauges. They inform operators and word a reason, and decide nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::{CellName, ServerName};
use floodwatch_model::time::Mono;
use floodwatch_model::view::CellView;

use crate::status::Reason;

/// How long a view is shown. A judge should give one at least twice as often.
const VIEW_LIFE: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Held {
    judge: ServerName,
    arrived: Mono,
    view: CellView,
}

/// For each cell, the newest view of the judge that hears the most.
#[derive(Debug, Default)]
pub(crate) struct Views(BTreeMap<CellName, Held>);

impl Views {
    pub(crate) fn add(&mut self, now: Mono, judge: &ServerName, view: &CellView) {
        let outranked = self.0.get(&view.cell).is_some_and(|held| {
            held.judge != *judge
                && heard(&held.view) >= heard(view)
                && now.since(held.arrived) < VIEW_LIFE / 2
        });
        if !outranked {
            self.0.insert(view.cell.clone(), Held { judge: judge.clone(), arrived: now, view: view.clone() });
        }
    }

    pub(crate) fn get(&self, now: Mono, cell: &CellName) -> Option<&CellView> {
        self.0.get(cell).filter(|held| now.since(held.arrived) < VIEW_LIFE).map(|held| &held.view)
    }

    /// Why `cell` has no finding.
    pub(crate) fn explain(&self, now: Mono, cell: &CellName) -> Reason {
        match self.get(now, cell) {
            None => Reason::NoJudge(cell.clone()),
            Some(view) if heard(view) >= view.clear_quorum && view.calm < view.clear_quorum => {
                Reason::TooFewCalm(cell.clone())
            }
            Some(_) => Reason::TooFewHeard(cell.clone()),
        }
    }
}

fn heard(view: &CellView) -> u32 {
    view.calm.saturating_add(view.anomalous)
}
