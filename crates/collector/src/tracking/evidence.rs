//! What attacks' profiles take from the cells.

use floodwatch_evidence::publisher::{Batch, Orders, Recorder, Routers};
use floodwatch_flow::Router;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::Mono;

use super::Collector;

impl Collector {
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
        batches.collect()
    }

    fn marks_discards(&self, vantage: VantageId) -> bool {
        self.ask_decoder(vantage, Router::marks_discards) == Some(true)
    }

    fn interface_name(&self, vantage: VantageId, ifindex: u32) -> Option<String> {
        self.ask_decoder(vantage, |decoder| decoder.interface_name(ifindex))?
    }
}
