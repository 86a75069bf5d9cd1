//! The steps of a region's move between zones, on their way into the log.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::run::Owner;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::{Cell, Collector};
use floodwatch_model::wire::runs::{News, RunsPage};
use floodwatch_record::{Delivery, Entry, Transfer};
use floodwatch_runs::LIVE_FOR;

use super::Node;

#[derive(Clone, Default)]
pub(super) struct Arriving {
    delivery: Option<Delivery>,
    /// When each owner last sent runs of a sealed region.
    waiting_owners: BTreeMap<Owner, Mono>,
}

impl Node {
    /// Whether each of the region's cells is heard well enough to be judged. The calm of a collector does not count while
    /// its runs wait for the arrival, so there those are the proof.
    pub fn hears(&self, now: Now, region: &RegionName) -> bool {
        let is_waiting = |collector: &&Collector| {
            let sent_at = self.arriving.waiting_owners.get(&Owner::Collector(collector.id));
            sent_at.is_some_and(|&at| now.mono.since(at) < LIVE_FOR)
        };
        let is_heard = |cell: &Cell| {
            let serves = |it: &Collector| {
                cell.roster.iter().any(|seat| it.vantages.binary_search(&seat.vantage).is_ok())
            };
            self.topology.collectors().iter().filter(is_waiting).any(serves)
                || (self.views.view(now.mono, &cell.name)).is_some_and(|view| {
                    view.calm_or_cached || view.calm + view.anomalous >= view.clear_quorum
                })
        };
        self.topology.cells_of(region).next().is_some() && self.topology.cells_of(region).all(is_heard)
    }

    pub(super) fn note_waiting_runs(&mut self, now: Mono, page: &RunsPage) {
        if matches!(&page.news, News::Batch(batch) if !batch.runs.is_empty())
            && self.state.region(&page.region).tenure().is_sealed()
        {
            self.arriving.waiting_owners.insert(page.sender().owner, now);
        }
    }

    /// Proposes it until the log has no use for it, or the next one comes.
    pub fn deliver(&mut self, now: Now, delivery: Delivery) {
        self.arriving.delivery = Some(delivery).filter(|delivery| delivery.of.to == *self.topology.cluster());
        self.proposal_due = Some(now.mono);
    }

    pub fn is_delivering(&self) -> bool {
        !self.owed_by_delivery().is_empty()
    }

    fn owed_by_delivery(&self) -> Vec<Transfer> {
        let owed =
            |delivery: &Delivery| delivery.owed(self.state.region(&delivery.region), self.applied.number + 1);
        self.arriving.delivery.as_ref().map(owed).unwrap_or_default()
    }

    /// Only the version in force seals a region, and never a server's own file.
    pub(super) fn owed_transfers(&mut self) -> Vec<Entry> {
        let delivered = self.owed_by_delivery();
        self.arriving.delivery.take_if(|_| delivered.is_empty());
        let moves = self.topology.moves().iter().filter(|_| self.version() == Some(self.topology.version()));
        let unsealed = moves.filter(|(region, wanted)| self.state.region(region).tenure().owes_seal(wanted));
        let seals = unsealed.map(|(region, wanted)| Transfer::Sealed(region.clone(), wanted.clone()));
        delivered.into_iter().chain(seals).map(|transfer| Entry::Transferred(transfer.into())).collect()
    }
}
