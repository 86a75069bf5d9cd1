//! Stands in for the servers' ledger. It holds each batch as soon as that and all before it have come.

use std::collections::{BTreeMap, HashMap};

use floodwatch_judge::Judges;
use floodwatch_model::names::RegionName;
use floodwatch_model::run::{BatchId, Incarnation, Marks, Receipt, Run};
use floodwatch_model::time::Now;
use floodwatch_model::wire::runs::{News, ReceiptPage};
use floodwatch_model::wire::{self, DropReason, Kind};

#[derive(Default)]
pub struct Ledger {
    marks: BTreeMap<Incarnation, Marks>,
    /// The runs of batches that have overtaken an earlier one.
    early: HashMap<BatchId, Vec<Run>>,
    /// What it has taken since this was last emptied.
    pub runs: Vec<(RegionName, Run)>,
}

impl Ledger {
    /// Gives a page to a server's judges.
    pub fn on_datagram(
        &mut self,
        judges: &mut Judges,
        now: Now,
        datagram: &[u8],
        mut answer: impl FnMut(&[u8]),
    ) -> Result<(), DropReason> {
        let (page, judge) = judges.open(datagram)?;
        let is_held = |id: BatchId| self.marks.get(&id.sender).is_some_and(|marks| marks.have_passed(id));
        let Some(runs) = judge.on_page(now, &page, is_held, &mut answer)? else { return Ok(()) };
        let (to, region) = (runs.sender(), runs.region);
        let marks = self.marks.entry(to).or_default();
        if let News::Batch(batch) = runs.news
            && !marks.have_passed(batch.id)
        {
            self.early.insert(batch.id, batch.runs);
            let mark = marks.of_mut(batch.id.lane);
            while let Some(runs) = self.early.remove(&BatchId { number: *mark + 1, ..batch.id }) {
                self.runs.extend(runs.into_iter().map(|run| (region.clone(), run)));
                *mark += 1;
            }
        }
        let receipt = Receipt {
            to,
            ledger: 1,
            folds: marks.new + marks.changes,
            marks: *marks,
            time: Some(now.wall),
            wants_heartbeats: false,
        };
        let receipt = ReceiptPage { region, receipt, handovers: Vec::new() };
        answer(page.reply().seal(Kind::Receipt, &mut [0; wire::MAX_LEN], |body| receipt.write(body)));
        Ok(())
    }
}
