//! Collectors and servers, joined in memory, on a clock that jumps from step to step.

mod network;
mod tape;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::TunnelEnds;
use floodwatch_model::time::{Mono, Now, TICK, TICK_MS, UnixMs};
use floodwatch_stream::STALL;
use nix::time::ClockId;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use self::network::{Letter, Network};
pub(crate) use self::tape::Tape;
use crate::history::Reader;
use crate::program::{Collector, Config, Disk, Machine, Message, Program, Server, Shell};
use crate::{Change, Deployment, Fault, History, Lockstep, Plot};

/// The true time at the start of the warm-up. The generator's routers keep the same time.
pub(crate) const START: UnixMs = UnixMs(1_800_000_000_000);
/// The daemons do their timed work this often. They also poll after each batch, so they are a little faster.
const STEP: Duration = Duration::from_millis(5);
/// A program does its timed work after so many datagrams of a backlog, and does not wait for the rest.
const SWEEP: usize = 64;
/// About as many datagrams as a collector's sockets hold while it is paused.
const SOCKET_ROOM: usize = 28_000;

pub struct Cluster {
    deployment: Deployment,
    config: Config,
    plot: Plot,
    /// The servers, and then the senders.
    hosts: Vec<Host>,
    network: Network,
    reader: Reader,
    /// For what the daemons draw at each start.
    rng: SmallRng,
    warm_up_s: f64,
    step: Duration,
    elapsed: Duration,
    work: Vec<Work>,
    checked_every: u32,
    pub(crate) tape: Option<Tape>,
}

/// The CPU time that the programs took in one tick of virtual time. It alone does not follow from the seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The pages of samples that judges have admitted.
    pub sample_pages: usize,
    pub collectors: Duration,
    pub servers: Duration,
    /// Whether a server wrote to its ledger.
    pub has_logged: bool,
}

impl Work {
    /// The place of the tick that begins `elapsed_s` after the start of the warm-up.
    pub fn tick_at(elapsed_s: f64) -> usize {
        (elapsed_s / TICK.as_secs_f64()).round() as usize
    }

    /// Callgrind knows where a tick ends only by the name of a function that is called there.
    fn mark_end(&self) {
        #[inline(never)]
        fn end_of_idle_tick() {
            std::hint::black_box("idle");
        }
        #[inline(never)]
        fn end_of_busy_tick() {
            std::hint::black_box("busy");
        }
        if self.has_logged { end_of_busy_tick() } else { end_of_idle_tick() }
    }
}

struct Host {
    machine: Machine,
    /// None while it is down.
    program: Option<Box<dyn Program>>,
    disk: Disk,
    inbox: VecDeque<Letter>,
    /// The revision that its program runs.
    revision: u64,
    is_paused: bool,
    clock_error_ms: i64,
    /// Its monotonic clock read this at the start. As a rule no two agree, so a program cannot rely on that.
    uptime: Duration,
}

impl Cluster {
    pub fn new(mut deployment: Deployment, mut plot: Plot, warm_up_s: f64, seed: u64) -> Self {
        plot.changes.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (_, change) in &plot.changes {
            if let Change::Move { collectors, .. } = change {
                deployment.collectors =
                    collectors.iter().map(|last| last + 1).fold(deployment.collectors, usize::max);
            }
        }
        let has_lone = deployment.routers.iter().any(|router| router.collectors.is_empty());
        let senders = deployment.collectors + if has_lone { deployment.routers.len() } else { 0 };
        let machines = (0..deployment.servers).map(Machine::Server).chain((0..senders).map(Machine::Sender));
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            config: config(&deployment, 1),
            plot,
            hosts: machines.map(|machine| Host::new(machine, deployment.lockstep, &mut rng)).collect(),
            network: Network::new(deployment.rtt_ms, rng.next_u64()),
            reader: Reader::new(START + Duration::from_secs_f64(warm_up_s)),
            step: deployment.lockstep.map_or(STEP, |_| Lockstep::STEP),
            deployment,
            rng,
            warm_up_s,
            elapsed: Duration::ZERO,
            work: Vec::new(),
            checked_every: 1,
            tape: None,
        }
    }

    /// See [`crate::Scene::checked_every`].
    pub fn checked_every(self, steps: u32) -> Self {
        Self { checked_every: steps, ..self }
    }

    /// A router's datagram leaves, `elapsed_s` after the start of the warm-up. Datagrams must come in order.
    pub fn on_datagram(&mut self, elapsed_s: f64, router: usize, bytes: &[u8]) {
        self.advance(elapsed_s);
        self.network.export(Duration::from_secs_f64(elapsed_s), &self.deployment, router, bytes);
    }

    /// Runs until `elapsed_s` after the start of the warm-up.
    pub fn advance(&mut self, elapsed_s: f64) {
        while (self.elapsed + self.step).as_secs_f64() <= elapsed_s {
            self.elapsed += self.step;
            self.step();
        }
    }

    /// What the reader saw, and the work of each tick from the start of the warm-up.
    #[inline(never)]
    pub fn finish(mut self) -> (History, Vec<Work>) {
        for place in 0..self.hosts.len() {
            let host = &mut self.hosts[place];
            if let Some(mut program) = host.program.take_if(|_| !host.is_paused) {
                self.in_shell(place, |shell| program.finish(shell));
            }
        }
        (self.reader.history, self.work)
    }

    fn step(&mut self) {
        let at_s = self.elapsed.as_secs_f64() - self.warm_up_s;
        self.reader.advance(at_s);
        if self.work.len() <= self.elapsed.as_millis() as usize / TICK_MS as usize {
            self.work.last().into_iter().for_each(Work::mark_end);
            self.work.push(Work::default());
        }
        self.follow_plot(at_s);
        self.deliver();
        let began = cpu_time();
        self.run_senders();
        let between = cpu_time();
        self.run_servers();
        let work = self.work.last_mut().expect("each step has its tick");
        work.collectors += between - began;
        work.servers += cpu_time() - between;
        if self.elapsed.as_millis().is_multiple_of((self.step * self.checked_every).as_millis()) {
            self.hosts.iter().flat_map(|host| &host.program).for_each(|program| program.check_invariants());
        }
    }

    /// `count-work.sh` counts the instructions of this function and the next.
    #[inline(never)]
    fn run_senders(&mut self) {
        (self.deployment.servers..self.hosts.len()).for_each(|host| self.run(host));
    }

    #[inline(never)]
    fn run_servers(&mut self) {
        self.deliver();
        (0..self.deployment.servers).for_each(|host| self.run(host));
        // With no delay between them, servers finish a whole exchange within the step.
        while self.deliver() {
            for host in 0..self.deployment.servers {
                if !self.hosts[host].inbox.is_empty() {
                    self.run(host);
                }
            }
        }
    }

    fn follow_plot(&mut self, at_s: f64) {
        let mut is_news = self.elapsed == self.step;
        while let Some((_, change)) = self.plot.changes.pop_if(|(due_s, _)| *due_s <= at_s) {
            change.apply(&mut self.deployment);
            let mut former = std::mem::take(&mut self.config.former);
            former.push((self.config.topology.clone(), START + self.elapsed));
            self.config = Config { former, ..config(&self.deployment, self.config.topology.revision() + 1) };
            is_news = true;
        }
        let in_force =
            self.plot.faults.iter().filter(|(span, _)| span.contains(&at_s)).map(|(_, fault)| fault);
        if !is_news && in_force.clone().eq(&self.network.faults) {
            return;
        }
        self.network.faults = in_force.cloned().collect();
        self.config.are_disks_stuck = self.network.faults.contains(&Fault::StuckDisks);
        self.config.maintenance.clear();
        self.config.overloads.clear();
        for fault in &self.network.faults {
            if let Fault::Overloaded(servers, pages_per_s) = fault {
                self.config.overloads.push((servers.clone(), *pages_per_s));
            }
        }
        for (span, fault) in self.plot.faults.iter().filter(|(span, _)| span.contains(&at_s)) {
            if let Fault::Maintenance(routers) = fault {
                let until = START + Duration::from_secs_f64(span.end);
                let routers = self.deployment.routers[routers.clone()].iter();
                self.config.maintenance.extend(routers.map(|it| (it.vantage, until)));
            }
        }
        for host in 0..self.hosts.len() {
            if self.hosts[host].suffer(&self.network.faults) {
                self.start(host);
            }
        }
    }

    /// Puts what is due into the inboxes, and says whether there was any.
    fn deliver(&mut self) -> bool {
        let mut has_delivered = false;
        while let Some(letter) = self.network.next_due(self.elapsed) {
            let host = match letter.to {
                Machine::Server(place) => &mut self.hosts[place],
                Machine::Sender(place) => &mut self.hosts[self.deployment.servers + place],
            };
            if host.is_paused && host.inbox.len() >= SOCKET_ROOM {
                if matches!(letter.to, Machine::Sender(_)) {
                    self.reader.on_overflow();
                }
            } else if host.program.is_some() {
                host.inbox.push_back(letter);
                has_delivered = true;
            }
        }
        has_delivered
    }

    fn start(&mut self, host: usize) {
        let seed = self.rng.next_u64();
        self.hosts[host].revision = self.config.topology.revision();
        self.hosts[host].program = match self.hosts[host].machine {
            Machine::Server(_) => Some(self.in_shell(host, |shell| Box::new(Server::start(shell, seed)))),
            Machine::Sender(place) => {
                let sender = self.deployment.sender(place);
                sender.map(|sender| {
                    self.in_shell(host, |shell| Box::new(Collector::start(sender, shell, seed))) as _
                })
            }
        };
    }

    fn run(&mut self, place: usize) {
        let (host, revision) = (&mut self.hosts[place], self.config.topology.revision());
        let Some(mut program) = host.program.take_if(|_| !host.is_paused) else { return };
        let (mut inbox, uptime) = (std::mem::take(&mut host.inbox), host.uptime);
        let is_unrevised = |fault: &Fault| matches!(fault, Fault::Unrevised(it) if it.contains(host.machine));
        let is_due = host.revision != revision && !self.network.faults.iter().any(is_unrevised);
        let seed = is_due.then(|| {
            host.revision = revision;
            self.rng.next_u64()
        });
        if let Some(lockstep) = self.deployment.lockstep {
            inbox.make_contiguous().sort_by_key(|letter| match letter.message {
                Message::Export { vantage, .. } => lockstep.rank(vantage),
                _ => 0,
            });
        }
        self.in_shell(place, |shell| {
            seed.into_iter().for_each(|seed| program.revise(shell, seed));
            for (place, Letter { due, message, .. }) in inbox.drain(..).enumerate() {
                program.on_message(shell, Mono(uptime + due), message);
                if place % SWEEP == SWEEP - 1 && Mono(uptime + due) + STALL < shell.now.mono {
                    program.poll(shell);
                }
            }
            program.poll(shell);
        });
        (self.hosts[place].program, self.hosts[place].inbox) = (Some(program), inbox);
    }

    fn in_shell<T>(&mut self, host: usize, work: impl FnOnce(&mut Shell) -> T) -> T {
        let Host { machine, disk, clock_error_ms, uptime, .. } = &mut self.hosts[host];
        let wall = UnixMs((START + self.elapsed).0.saturating_add_signed(*clock_error_ms));
        let (now, sent) = (Now { wall, mono: Mono(*uptime + self.elapsed) }, &mut Vec::new());
        let result = work(&mut Shell {
            me: *machine,
            now,
            config: &self.config,
            disk,
            sent,
            reader: &mut self.reader,
            work: self.work.last_mut().expect("each step has its tick"),
        });
        for (to, message) in sent.drain(..) {
            self.tape.iter_mut().for_each(|tape| tape.record(self.elapsed, to, &message));
            self.network.send(self.elapsed, Some(*machine), to, message);
        }
        result
    }
}

fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has this clock").into()
}

fn config(deployment: &Deployment, revision: u64) -> Config {
    Config {
        topology: Arc::new(deployment.topology(revision).expect("a valid deployment")),
        former: Vec::new(),
        tunnel_ends: Arc::new(TunnelEnds::new(deployment.tunnel_ends.iter().copied())),
        maintenance: Default::default(),
        are_disks_stuck: false,
        overloads: Vec::new(),
        pages_per_router_s: deployment.pages_per_router_s,
        lockstep_seed: deployment.lockstep.map(|it| it.seed),
        shards: deployment.shards,
    }
}

impl Host {
    fn new(machine: Machine, lockstep: Option<Lockstep>, rng: &mut SmallRng) -> Self {
        Self {
            machine,
            program: None,
            disk: Disk::default(),
            inbox: VecDeque::new(),
            revision: 0,
            is_paused: false,
            clock_error_ms: 0,
            uptime: lockstep.map_or(Duration::from_millis(rng.next_u32().into()), |it| it.uptime),
        }
    }

    /// Takes the faults that are in force from now on, and says whether its program must be started.
    fn suffer(&mut self, faults: &[Fault]) -> bool {
        let mut is_down = false;
        (self.is_paused, self.clock_error_ms) = (false, 0);
        for fault in faults {
            match fault {
                Fault::Kill(machines) if machines.contains(self.machine) => is_down = true,
                Fault::Wipe(machines) if machines.contains(self.machine) => {
                    (is_down, self.disk) = (true, Disk::default())
                }
                Fault::Restore(machines) if machines.contains(self.machine) => {
                    is_down = true;
                    Server::keep_only_ledger(&mut self.disk);
                }
                Fault::Pause(machines) if machines.contains(self.machine) => self.is_paused = true,
                Fault::Clock(machines, ahead_s) if machines.contains(self.machine) => {
                    self.clock_error_ms += (ahead_s * 1e3) as i64
                }
                _ => {}
            }
        }
        if is_down {
            self.program = None;
            self.inbox.clear();
        }
        !is_down && self.program.is_none()
    }
}
