//! What attacks' profiles and the record of traffic take from the cells.

use std::net::IpAddr;

use floodwatch_evidence::publisher::{Batch, Orders, Recorder, Routers};
use floodwatch_evidence::traffic::Heard;
use floodwatch_flow::Router;
use floodwatch_model::explain::GroupTrials;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;

use super::Collector;
use super::cell::TrackedCell;

impl Collector {
    /// Recording goes on in the new cells without a pause, and what the former ones hold joins the next batches.
    pub(super) fn pass_on_recorders(&mut self, now: Mono, former: &mut [TrackedCell]) {
        let mut retired = Vec::new();
        for TrackedCell { plan, decodings, .. } in former {
            let recorders = decodings.iter_mut().map(|it| it.get_mut().harvest.recorder.take()).enumerate();
            retired.extend(recorders.filter_map(|(rank, it)| Some(((plan.id, rank), it?))));
        }
        for TrackedCell { plan, decodings, .. } in &mut self.cells {
            for (rank, decoding) in decodings.iter_mut().enumerate() {
                let before = retired.iter().find(|(place, _)| *place == (plan.id, rank)).or(retired.first());
                let successor = before.map(|(_, it)| it.successor(now, &plan.routers, rand::random()));
                decoding.get_mut().harvest.recorder = successor;
            }
        }
        self.last_batches.get_mut().extend(retired.into_iter().map(|(_, it)| it.into_batch()));
    }

    /// It waits for each cell's weighing, which then waits for it.
    pub fn explain(&self, address: IpAddr) -> Vec<GroupTrials> {
        let weighers = self.cells.iter().flat_map(|cell| &cell.weigher);
        weighers.flat_map(|weigher| weigher.lock().owner.explain(address)).collect()
    }

    fn ask_decoder<T>(&self, vantage: VantageId, ask: impl FnOnce(&Router) -> T) -> Option<T> {
        let (cell, router) = self.place_of(vantage)?;
        let exporters = self.cells[cell].feeds.lock().exporters.clone();
        Some(ask(&exporters[router].lock().decoder))
    }
}

impl Routers for Collector {
    fn take_batches(&self, now: Mono, orders: &Orders) -> Vec<Batch> {
        let decodings = self.cells.iter().flat_map(|cell| cell.decodings.iter().map(move |it| (cell, it)));
        let batches = decodings.map(|(cell, decoding)| {
            let new = || Recorder::new(now, &cell.plan.routers, orders.clone(), rand::random());
            decoding.lock().harvest.recorder.get_or_insert_with(new).take_batch(now, orders.clone())
        });
        batches.chain(std::mem::take(&mut *self.last_batches.lock())).collect()
    }

    fn heard(&self) -> Vec<(VantageId, Heard)> {
        let mut all = Vec::new();
        for cell in &self.cells {
            let (exporters, metered) = {
                let feeds = cell.feeds.lock();
                (
                    feeds.exporters.clone(),
                    Vec::from_iter(feeds.meters.iter().map(|it| Some(it.as_ref()?.heard))),
                )
            };
            let heard =
                exporters.iter().zip(metered).map(|(it, metered)| metered.unwrap_or_else(|| it.lock().heard));
            all.extend(cell.plan.routers.iter().copied().zip(heard));
        }
        all
    }

    fn interface_name(&self, vantage: VantageId, ifindex: u32) -> Option<String> {
        self.ask_decoder(vantage, |decoder| decoder.interface_name(ifindex))?
    }
}
