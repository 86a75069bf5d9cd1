//! The thread that answers the servers' requests for telemetry. Detection never waits for it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_daemon::{dns, sealed};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::TICK;
use floodwatch_model::wire::{self, Envelope, Kind};
use floodwatch_telemetry::publisher::{Publisher, Setup};
use floodwatch_telemetry::wire::{Request, RouterSet, STAMP_LIFE};
use nix::poll::{PollFd, PollFlags, poll};

use super::clock;
use super::plan::{CellPlan, Plan};
use super::revision::Revision;
use super::shared::Shared;
use super::uplink::socket_towards;

/// So that junk cannot keep the thread from its work.
const REQUESTS_AT_ONCE: usize = 256;
/// However many datagrams come, the cells are left alone for this long between two changes of tapes.
const LEAST_PAUSE: Duration = Duration::from_millis(5);
/// In a campaign it would otherwise take a quarter of a core, which a collector with one core needs for detection.
const RESTS_PER_WORK: u32 = 16;

struct Publishing {
    publisher: Publisher<SocketAddr>,
    /// The plan from which the setup was made.
    plan: Arc<Plan>,
    setup: Setup,
    /// Each server's socket, and the number of the last datagram to it.
    servers: BTreeMap<SocketAddr, (UdpSocket, u32)>,
}

pub(super) fn start(shared: Arc<Shared>) -> io::Result<()> {
    let plan = shared.revision.read().plan.clone();
    let (publisher, setup) = (Publisher::new(rand::random()), setup_of(&plan));
    let mut own = Publishing { publisher, plan, setup, servers: BTreeMap::new() };
    let run = move || {
        loop {
            own.read_requests();
            let began = Instant::now();
            let pause = own.publish(&shared);
            let rest = (RESTS_PER_WORK * began.elapsed()).clamp(LEAST_PAUSE, TICK);
            thread::sleep(rest);
            let sockets =
                own.servers.values().map(|(socket, _)| PollFd::new(socket.as_fd(), PollFlags::POLLIN));
            _ = poll(&mut Vec::from_iter(sockets), pause.saturating_sub(rest).as_millis() as u16);
        }
    };
    thread::Builder::new().name("telemetry".into()).spawn(run).map(drop::<thread::JoinHandle<()>>)
}

impl Publishing {
    fn read_requests(&mut self) {
        let (now, mut buffer) = (clock::now(), [0; wire::MAX_LEN + 1]);
        for (server, (socket, _)) in &self.servers {
            for _ in 0..REQUESTS_AT_ONCE {
                let Ok(len) = socket.recv(&mut buffer) else { break };
                let fresh = Envelope::parse(&buffer[..len])
                    .ok()
                    .filter(|it| now.wall.since(it.header.stamp) < STAMP_LIFE);
                let requests: Option<Vec<Request>> =
                    fresh.and_then(|it| sealed::open(&it, Kind::Requests, &self.plan.key));
                requests
                    .into_iter()
                    .flatten()
                    .for_each(|request| self.publisher.on_request(now, server, request));
            }
        }
    }

    fn publish(&mut self, shared: &Shared) -> Duration {
        let cells = shared.cells_for_long();
        self.follow(&cells.revision);
        let Self { publisher, plan, setup, servers } = self;
        setup.prefixes = shared.prefixes.lock().clone();
        let orders = publisher.orders(cells.collector.cell_count());
        let mut tapes = cells.collector.change_tapes(clock::now().mono, &orders, rand::random());
        // Without its list, all traffic would count as no customer's.
        tapes.retain(|_| !plan.lacks_prefixes);
        let now = clock::now();
        publisher.poll(now, setup, tapes, &*cells.collector, |server, items| {
            let (socket, sequence) = servers.get_mut(server).expect("the publisher was given these servers");
            *sequence = sequence.wrapping_add(1);
            _ = socket.send_to(
                &sealed::seal(sealed::header(Kind::Telemetry, now.wall, *sequence), &plan.key, &items),
                server,
            );
        })
    }

    fn follow(&mut self, revision: &Revision) {
        if !Arc::ptr_eq(&self.plan, &revision.plan) {
            self.servers.retain(|_, _| self.plan.dscp == revision.plan.dscp);
            (self.plan, self.setup) = (revision.plan.clone(), setup_of(&revision.plan));
        }
        let others = self.plan.other_servers.iter().filter_map(|server| dns::known(server).first().copied());
        let addresses =
            Vec::from_iter(revision.uplinks.iter().filter_map(|uplink| uplink.address()).chain(others));
        self.servers.retain(|server, _| addresses.contains(server));
        for server in addresses {
            if !self.servers.contains_key(&server) {
                self.servers
                    .extend(socket_towards(server, self.plan.dscp).map(|socket| (server, (socket, 0))));
            }
        }
        self.publisher.set_servers(self.servers.keys().copied());
    }
}

fn setup_of(plan: &Plan) -> Setup {
    let set_of = |cell: &CellPlan, vantage: VantageId| {
        let listed = cell.router_sets.iter().find(|set| set.contains(vantage));
        Some((vantage, RouterSet(listed.map_or(cell.vantages().next(), |set| set.iter().next())?)))
    };
    let sets = plan.cells.iter().flat_map(|cell| cell.vantages().filter_map(|vantage| set_of(cell, vantage)));
    Setup { sets: sets.collect(), prefixes: plan.prefixes.clone(), budget: plan.budget }
}
