//! A collector and a server's judges, joined in memory.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_collector::{Cell, Setup};
use floodwatch_flow::{Scratch, TunnelEnds};
use floodwatch_judge::Judges;
use floodwatch_model::keys::{CollectorId, FleetSecret};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::{self, Collector, Parts, Seat, Server, Topology};
use floodwatch_model::wire::CellTag;
use floodwatch_synth::World;
use floodwatch_victims::Prefixes;

use super::ledger::Ledger;
use crate::{Carrier, Datagram};

pub(super) const START: UnixMs = UnixMs(1_800_000_000_000);
/// The longest that the daemons go between polls. They also poll after each batch, so they are a little faster.
const POLL: Duration = Duration::from_millis(10);
const COLLECTOR: CollectorId = CollectorId(1);

pub(super) struct Rig {
    cells: Vec<Cell>,
    /// For each router, its cell and its place there.
    places: Vec<(usize, usize)>,
    judges: Judges,
    pub ledger: Ledger,
    scratch: Scratch,
    polled: Duration,
}

fn at(elapsed: Duration) -> Now {
    Now { wall: START, mono: Mono::default() } + elapsed
}

impl Rig {
    pub fn new(carrier: &Carrier, seed: u64) -> Self {
        let (topology, secret) = (topology(carrier), FleetSecret([7; 32]));
        let (prefixes, tunnel_ends) =
            (Arc::new(Prefixes::new(topology.prefixes())), Arc::new(TunnelEnds::default()));
        let cell = |cell: &topology::Cell| {
            let setup = Setup {
                key: secret.collector_key(COLLECTOR, 0).into(),
                cell: CellTag::of(&cell.name),
                routers: cell.roster.iter().map(|seat| seat.vantage).collect(),
                roster: cell.roster.len(),
                tolerance: topology.tolerance(),
                prefixes: prefixes.clone(),
                budget: topology.budget(),
                seed,
            };
            Cell::new(setup, &tunnel_ends, 1_000_000)
        };
        let mut judges = Judges::new(&topology, &topology.servers()[0].name, &secret);
        Self {
            cells: topology.cells().iter().map(cell).collect(),
            places: carrier.routers.iter().filter_map(|router| topology.place_of(router.vantage)).collect(),
            ledger: Ledger::new(&topology, &mut judges),
            judges,
            scratch: Scratch::default(),
            polled: Duration::ZERO,
        }
    }

    pub fn on_datagram(&mut self, Datagram { at_s, router, bytes }: Datagram) {
        self.advance(at_s);
        let (now, (cell, router)) = (at(Duration::from_secs_f64(at_s)).mono, self.places[router]);
        self.cells[cell].on_datagram(
            now,
            floodwatch_collector::Arrival { router, at: now, port: 0, bytes },
            &mut self.scratch,
        );
    }

    pub fn advance(&mut self, until_s: f64) {
        while (self.polled + POLL).as_secs_f64() <= until_s {
            self.polled += POLL;
            let (now, mut notes, mut outputs) = (at(self.polled), Vec::new(), Vec::new());
            for cell in &mut self.cells {
                cell.poll(now, |page| {
                    _ = self.judges.on_datagram(now, page, |note| notes.push(note.to_vec()))
                });
                notes.drain(..).for_each(|note| _ = cell.reporter.on_note(now, &note));
            }
            self.judges.poll(now, |output| outputs.push(output));
            outputs.into_iter().for_each(|output| self.ledger.on_output(now.wall, output, &mut self.judges));
        }
    }
}

fn topology(carrier: &Carrier) -> Topology {
    let mut cells = Vec::<topology::Cell>::new();
    for router in &carrier.routers {
        let (name, region) = (router.cell.parse().expect("a valid name"), World::region_name(router.region));
        let place = cells.iter().position(|cell| cell.name == name).unwrap_or_else(|| {
            cells.push(topology::Cell { name, region, roster: Vec::new(), judges: Vec::new() });
            cells.len() - 1
        });
        cells[place].roster.push(Seat { exporter: Some(router.address.into()), ..Seat::new(router.vantage) });
    }
    let vantages = carrier.routers.iter().map(|router| router.vantage).collect();
    let parts = Parts {
        cluster: "trial".parse().expect("a valid name"),
        revision: 1,
        tolerance: carrier.tolerance,
        servers: vec![Server {
            name: "s0".parse().expect("a valid name"),
            domain: "s0".into(),
            member: true,
        }],
        cells,
        collectors: vec![Collector {
            id: COLLECTOR,
            keys: vec![0],
            address: ([127, 0, 0, 1], 6343).into(),
            vantages,
        }],
        prefixes: carrier.prefix_list().into(),
    };
    Topology::try_from(parts).expect("a checked scenario")
}
