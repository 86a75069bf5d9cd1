//! The thread that answers the servers' requests for sampled headers. Detection never waits for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_daemon::{dns, sealed};
use floodwatch_evidence::publisher::{Publisher, Setup};
use floodwatch_evidence::wire::{Item, Request, STAMP_LIFE, next_page, pages_per_s};
use floodwatch_model::wire::{self, Envelope, Kind};
use nix::poll::{PollFd, PollFlags, poll};
use nix::time::{ClockId, clock_gettime};

use super::clock;
use super::plan::{CellPlan, Plan};
use super::revision::Revision;
use super::shared::{Cells, Shared};
use super::uplink::socket_towards;

/// So that junk cannot keep the thread from its work.
const REQUESTS_AT_ONCE: usize = 256;
/// Trackers stand still while they explain, so a server must ask again for more.
const EXPLAINED_AT_ONCE: usize = 4;
/// Gathering takes one part in so many of a core at most, and so does answering. A collector with one core needs the rest
/// for detection.
const CORE_PARTS: u32 = 10;
const LEAST_REST: Duration = Duration::from_millis(1);

struct Publishing {
    publisher: Publisher<SocketAddr>,
    /// The plan from which the setup was made.
    plan: Arc<Plan>,
    /// Each server's socket, and the number of the last datagram to it.
    servers: BTreeMap<SocketAddr, (UdpSocket, u32)>,
    to_explain: Vec<(SocketAddr, IpAddr)>,
}

pub(super) fn start(shared: Arc<Shared>) -> io::Result<()> {
    let run = move || {
        // Compiling a long prefix list takes a while, so it holds no lock and is left to this thread.
        let plan = shared.plan();
        let publisher = Publisher::new(clock::now().mono, setup_of(&plan), rand::random());
        let mut own = Publishing { publisher, plan, servers: BTreeMap::new(), to_explain: Vec::new() };
        let mut gather_at = Instant::now();
        loop {
            let ((), reading) = timed(|| own.read_requests());
            own.follow_plan(shared.plan());
            let cells = shared.cells_for_copying();
            if Instant::now() >= gather_at {
                let ((), work) = timed(|| own.publisher.gather(clock::now(), &*cells.collector));
                gather_at = Instant::now() + (CORE_PARTS - 1) * work;
            }
            let (backlog, answering) = timed(|| own.answer(&cells));
            drop(cells);
            let until_gathering = gather_at.duration_since(Instant::now());
            let pause =
                backlog.unwrap_or(own.publisher.until_next_batch(clock::now().mono).max(until_gathering));
            let rest = ((CORE_PARTS - 1) * (reading + answering)).max(LEAST_REST);
            thread::sleep(rest);
            let sockets =
                own.servers.values().map(|(socket, _)| PollFd::new(socket.as_fd(), PollFlags::POLLIN));
            _ = poll(&mut Vec::from_iter(sockets), pause.saturating_sub(rest).as_millis() as u16 + 1);
        }
    };
    thread::Builder::new().name("evidence".into()).spawn(run).map(drop::<thread::JoinHandle<()>>)
}

/// With the CPU time that it took. By the wall clock, a thread that waits for a busy core would seem to work.
fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let used =
        || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).expect("Linux has this clock"));
    let (before, done) = (used(), work());
    (done, used().saturating_sub(before))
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
                    fresh.and_then(|it| sealed::open(&it, Kind::EvidenceRequests, &self.plan.key));
                for request in requests.into_iter().flatten() {
                    match request {
                        Request::Explain(address) => self.to_explain.push((*server, address)),
                        other => self.publisher.on_request(now.mono, server, other),
                    }
                }
            }
        }
    }

    fn answer(&mut self, cells: &Cells) -> Option<Duration> {
        self.follow_servers(&cells.revision);
        let (Self { publisher, plan, servers, to_explain }, now) = (self, clock::now());
        let mut send = |server: &SocketAddr, items: Vec<Item>| {
            let Some((socket, sequence)) = servers.get_mut(server) else { return };
            *sequence = sequence.wrapping_add(1);
            let header = sealed::header(Kind::Evidence, now.wall, *sequence);
            _ = socket.send_to(&sealed::seal(header, &plan.key, &items), server);
        };
        for (server, address) in to_explain.drain(..).take(EXPLAINED_AT_ONCE) {
            let groups = cells.collector.explain(address).into_iter();
            let mut items = VecDeque::from_iter(groups.map(|group| Item::Explained(address, group)));
            while !items.is_empty() {
                send(&server, next_page(&mut items));
            }
        }
        publisher.answer(now, &*cells.collector, send)
    }

    fn follow_plan(&mut self, plan: Arc<Plan>) {
        if !Arc::ptr_eq(&self.plan, &plan) {
            self.servers.retain(|_, _| self.plan.dscp == plan.dscp);
            self.plan = plan;
            self.publisher.reconfigure(setup_of(&self.plan));
        }
    }

    fn follow_servers(&mut self, revision: &Revision) {
        let others = self.plan.other_servers.iter().filter_map(|server| dns::known(server).first().copied());
        let judges = revision.uplinks.iter().filter_map(|uplink| uplink.address());
        let addresses = BTreeSet::from_iter(judges.chain(others).filter(|_| self.plan.has_routers()));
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
    let has_several = plan.cells.windows(2).any(|pair| pair[0].region != pair[1].region);
    let regions_of =
        |cell: &CellPlan| Vec::from_iter(cell.vantages().filter_map(|it| Some((it, cell.region.clone()?))));
    Setup {
        pages_per_s: pages_per_s(plan.budget, plan.cells.iter().map(|cell| cell.routers.len()).sum()),
        cells: plan.cells.len(),
        prefixes: plan.prefixes.clone(),
        regions: plan.cells.iter().filter(|_| has_several).flat_map(regions_of).collect(),
    }
}
