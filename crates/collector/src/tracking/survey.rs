//! What a collector can say of itself, for its log and its metrics.

use std::time::Duration;

use floodwatch_flow::Router;
use floodwatch_model::link::LinkReport;
use floodwatch_model::time::Mono;
use floodwatch_tracker::Statistics;

use super::Collector;

pub struct RouterFigures<'a> {
    pub decoder: &'a Router,
    /// What its vantage says, and how old that is.
    pub report: (Duration, LinkReport),
    /// Its datagrams that were left out, since reading was behind and it sent more than its share or crowded a socket.
    pub over_share: u64,
}

impl Collector {
    /// Shows each router of a cell with its place, and gives the number of the cell's samples that overload has
    /// thinned out. Reading waits meanwhile.
    pub fn survey(&self, now: Mono, cell: usize, mut show: impl FnMut(usize, RouterFigures)) -> u64 {
        let feeds = self.cells[cell].feeds.lock();
        for (router, exporter) in feeds.exporters.iter().enumerate() {
            let (report, exporter) = (feeds.link_report(now, router), exporter.lock());
            show(
                router,
                RouterFigures { decoder: &exporter.decoder, report, over_share: exporter.over_share },
            );
        }
        feeds.thinned
    }

    pub fn link_report(&self, now: Mono, cell: usize, router: usize) -> LinkReport {
        self.cells[cell].feeds.lock().link_report(now, router).1
    }

    /// The longest that a cell goes between asking for notes.
    pub fn note_period(&self) -> Duration {
        self.cells.iter().map(|cell| cell.feeds.lock().links.note_period()).max().unwrap_or_default()
    }

    /// Of each tracker. It waits for their turns to end.
    pub fn statistics(&self) -> Vec<Statistics> {
        self.cells
            .iter()
            .filter_map(|cell| Some(cell.weigher.as_ref()?.lock().owner.tracker.as_ref()?.statistics()))
            .collect()
    }

    /// Of all its cells, since its start.
    pub fn relayed(&self) -> floodwatch_relay::Statistics {
        let mut sum = self.past_relays;
        self.cells
            .iter()
            .for_each(|cell| cell.relay.lock().iter().for_each(|it| sum += it.sender.statistics()));
        sum
    }

    /// How many runs are active, or not in the ledger yet.
    pub fn held_runs(&self) -> usize {
        self.regions.values().map(|region| region.lock().reporter.outbox.runs().len()).sum()
    }
}
