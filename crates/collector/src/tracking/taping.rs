//! What telemetry takes from the cells.

use std::net::IpAddr;

use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::Class;
use floodwatch_model::time::Mono;
use floodwatch_telemetry::publisher::{Orders, Recorder, Routers, Tape};
use floodwatch_telemetry::wire::Interface;

use super::Collector;

impl Collector {
    /// What each cell has recorded since the last call. Nothing is recorded before the first.
    pub fn change_tapes(&self, now: Mono, orders: &Orders, seed: u64) -> Vec<Tape> {
        let decodings = self.cells.iter().flat_map(|cell| cell.decodings.iter().map(move |it| (cell, it)));
        let tapes = decodings.zip(0..).map(|((cell, decoding), place): (_, u64)| {
            let new = || Recorder::new(now, &cell.plan.routers, orders.clone(), seed ^ place);
            decoding.lock().harvest.recorder.get_or_insert_with(new).change_tape(now, orders.clone())
        });
        tapes.collect()
    }
}

impl Routers for Collector {
    fn interface(&self, vantage: VantageId, ifindex: u32) -> Option<Interface> {
        let (cell, router) = self.place_of(vantage)?;
        let feeds = self.cells[cell].feeds.lock();
        let decoder = &feeds.exporters[router].lock().decoder;
        Some(Interface {
            vantage,
            ifindex,
            name: decoder.interface_name(ifindex),
            marks_discards: decoder.marks_discards(),
        })
    }

    fn baselines(&self, address: IpAddr) -> Vec<(VantageId, Class, f32)> {
        let weighers = self.cells.iter().map(|cell| cell.weigher.lock());
        let address = Sample::destination_of(address);
        weighers
            .filter_map(|mut weigher| Some(weigher.tracker.as_mut()?.baselines_of(address)))
            .flatten()
            .collect()
    }
}
