//! What runs on a machine of the rig, and all that it can reach.

mod collector;
mod server;

use std::any::Any;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use floodwatch_flow::TunnelEnds;
use floodwatch_model::export::ExportSettings;
use floodwatch_model::keys::{FleetSecret, Sender};
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::wire::CellTag;
use floodwatch_model::wire::budget::Budget;

pub(crate) use self::collector::Collector;
pub(crate) use self::server::Server;
use crate::Work;
use crate::fault::Machines;
use crate::history::Reader;

pub(crate) const SECRET: FleetSecret = FleetSecret([7; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Machine {
    Server(usize),
    /// A collector or a lone vantage.
    Sender(usize),
}

pub(crate) enum Message {
    /// A router's datagram.
    Export { vantage: VantageId, bytes: Rc<[u8]> },
    /// A sender's page, or a judge's answer.
    Datagram { from: Machine, bytes: Rc<[u8]> },
    /// Whatever else the programs tell each other.
    Own { from: Machine, body: Box<dyn Any> },
}

/// One life of a daemon.
pub(crate) trait Program {
    fn on_message(&mut self, shell: &mut Shell, arrived: Mono, message: Message);
    /// It is called once in each step, and for a server again after each batch of messages.
    fn poll(&mut self, shell: &mut Shell);
    /// The shell has a new configuration.
    fn revise(&mut self, shell: &mut Shell, seed: u64);
    /// Panics if a core is in a state that it must never be in.
    fn check_invariants(&self) {}
    /// The scene is over.
    fn finish(&mut self, _shell: &mut Shell) {}
}

/// The configuration that is in force.
pub(crate) struct Config {
    pub topology: Arc<Topology>,
    /// The earlier ones, oldest first, each with when it was replaced.
    pub former: Vec<(Arc<Topology>, UnixMs)>,
    pub tunnel_ends: Arc<TunnelEnds>,
    /// The vantages that an operator wants out of service, and until when.
    pub maintenance: BTreeMap<VantageId, UnixMs>,
    pub are_disks_stuck: bool,
    /// As in [`crate::Fault::Overloaded`].
    pub overloads: Vec<(Machines, f64)>,
    pub pages_per_router_s: Option<f64>,
    pub lockstep_seed: Option<u64>,
    pub shards: usize,
}

/// One sender's part of one cell.
pub(crate) struct Share<'a> {
    pub cell: &'a Cell,
    pub tag: CellTag,
    pub routers: Vec<VantageId>,
    pub exports: Vec<ExportSettings>,
    /// Places among the servers.
    pub judges: Vec<usize>,
}

impl Config {
    /// Its place among the servers.
    pub fn server(&self, name: &ServerName) -> usize {
        self.topology.servers().iter().position(|it| it.name == *name).expect("a known server")
    }

    /// The budget of a sender with so many of a cell's routers. Link pages take a third of a small one.
    pub fn budget(&self, routers: usize) -> Budget {
        self.pages_per_router_s
            .map_or(self.topology.budget(), |each| ((1.5 * each * routers as f64).round() as u32).into())
    }

    pub fn name_of(&self, machine: Machine) -> &ServerName {
        let Machine::Server(place) = machine else { panic!("{machine:?} is no server") };
        &self.topology.servers()[place].name
    }

    pub fn shares_of(&self, sender: Sender) -> Vec<Share<'_>> {
        let topology = &self.topology;
        let by_cell: Vec<_> = match sender {
            Sender::Vantage(vantage) => {
                Vec::from_iter(topology.place_of(vantage).map(|(cell, _)| (cell, vec![vantage])))
            }
            Sender::Collector(id) => {
                let own = topology.collectors().iter().filter(|collector| collector.id == id);
                own.flat_map(|collector| topology.vantages_by_cell(collector)).collect()
            }
        };
        let share = |(place, routers): (usize, Vec<_>)| {
            let cell = &topology.cells()[place];
            // A lone vantage's key says which cell it is in.
            let tag = if matches!(sender, Sender::Vantage(_)) {
                CellTag::default()
            } else {
                CellTag::of(&cell.name)
            };
            let exports =
                routers.iter().filter_map(|&vantage| Some(topology.seat(vantage)?.1.export)).collect();
            Share {
                cell,
                tag,
                routers,
                exports,
                judges: cell.judges.iter().map(|name| self.server(name)).collect(),
            }
        };
        by_cell.into_iter().map(share).collect()
    }
}

/// It holds one value, of whichever type its program keeps.
#[derive(Default)]
pub(crate) struct Disk(Option<Box<dyn Any>>);

impl Disk {
    pub fn files<T: Any + Default>(&mut self) -> &mut T {
        self.0.get_or_insert_with(|| Box::new(T::default())).downcast_mut().expect("one program uses a disk")
    }
}

/// A program's clocks, disk, sockets and readers.
pub(crate) struct Shell<'a> {
    pub me: Machine,
    pub now: Now,
    pub config: &'a Config,
    pub disk: &'a mut Disk,
    pub sent: &'a mut Vec<(Machine, Message)>,
    pub reader: &'a mut Reader,
    pub work: &'a mut Work,
}

impl Shell<'_> {
    pub fn report(&mut self, judges: &[usize], bytes: &[u8]) {
        let (from, bytes) = (self.me, Rc::<[u8]>::from(bytes));
        self.sent.extend(
            judges.iter().map(|&to| (Machine::Server(to), Message::Datagram { from, bytes: bytes.clone() })),
        );
    }

    pub fn answer(&mut self, to: Machine, bytes: &[u8]) {
        self.sent.push((to, Message::Datagram { from: self.me, bytes: bytes.into() }));
    }

    pub fn tell(&mut self, to: Machine, body: impl Any) {
        self.sent.push((to, Message::Own { from: self.me, body: Box::new(body) }));
    }
}
