//! Which batches of runs the ledger holds, as a value that judges on other threads can ask.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::{BatchId, Incarnation, Marks, Owner};
use floodwatch_record::{RegionState, State};

#[derive(Clone, Debug, Default)]
pub struct HeldBatches(BTreeMap<RegionName, Arc<RegionMarks>>);

#[derive(Debug)]
struct RegionMarks {
    marks: BTreeMap<Incarnation, Marks>,
    /// A mark also passes a late flood that waits in the fold. Until its verdict, calm must not bring back a clear.
    is_alarm_owed: bool,
}

impl HeldBatches {
    pub(crate) fn of(state: &State) -> Self {
        let mut held = Self::default();
        for (name, region) in state.regions() {
            held.update(name, region);
        }
        held
    }

    pub(crate) fn update(&mut self, name: &RegionName, state: &RegionState) {
        let marks = state.folds().senders().iter().map(|(&sender, state)| (sender, state.marks));
        let is_alarm_owed = !state.is_alarm_open() && state.folds().has_waiting_victim();
        self.0.insert(name.clone(), RegionMarks { marks: marks.collect(), is_alarm_owed }.into());
    }

    /// Whether the ledger holds the batch that a link page names. Only then does the page count as calm.
    pub fn holds(&self, region: &RegionName, batch: BatchId) -> bool {
        let region = self.0.get(region);
        let marks = region.and_then(|region| region.marks.get(&batch.sender).copied());
        let marks = marks.unwrap_or_default();
        // A round begins with all of its sender's runs. If it has had none, the ledger lacks none, even if it cannot fold.
        let is_empty_round = batch.round > marks.round && batch.number == 0;
        (is_empty_round || marks.have_passed(batch)) && !region.is_some_and(|region| region.is_alarm_owed)
    }

    /// Whether the owner has spoken for the region lately, under any boot.
    pub fn knows(&self, region: &RegionName, owner: Owner) -> bool {
        self.0.get(region).is_some_and(|region| region.marks.keys().any(|sender| sender.owner == owner))
    }
}

#[test]
fn a_collector_that_comes_from_another_ledger_with_no_runs_is_calm_before_any_fold() {
    use floodwatch_model::run::{Boot, Lane};

    let sender = Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(1) };
    let holds = |number| {
        HeldBatches::default()
            .holds(&"r".parse().unwrap(), BatchId { sender, round: 3, lane: Lane::New, number })
    };
    assert_eq!([0, 1].map(holds), [true, false]);
}
