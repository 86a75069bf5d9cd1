//! A vantage process: a share of the scenario's vantages, in real time, on real sockets.
//!
//! It also plays their side of the network: delay, and the loss of all that goes to a deaf server.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::wire::{Envelope, Kind, MAX_LEN};
use floodwatch_synth::scenario::Action;
use floodwatch_synth::{Datagram, Fleet, WARM_UP};
use hdrhistogram::Histogram;

use crate::children::{self, Child};
use crate::clock;
use crate::options::Shared;
use crate::plan::{DEAFENS, Plan};
use crate::records::{Generated, Part, RecordFile};
use crate::stage::{RUN_POLL, Stage};
use crate::usage::Usage;
use crate::wire::{Wire, report_addresses};

/// The default. One thread plays this many with nearly all of its time to spare.
pub const A_PROCESS: NonZeroUsize = NonZeroUsize::new(1250).expect("not zero");
/// On one host, where each takes about 1.3 MB and 0.2% of a core.
const MOST_PROCESSES: usize = 20_000;
/// A process sends from this many ports, each sender from one of them.
const PORTS: usize = 4;
/// Reports are made this long before they are due, so that the work of an onset does not delay them. Notes are
/// heeded as much later, which errs against the servers.
const AHEAD: Duration = Duration::from_millis(20);
/// A fleet this large competes with the servers for the cores of a big machine. So its processes give
/// way to them. The lag that this causes still counts in the time to alarm.
const LARGE_FLEET: usize = 50_000;

/// Cuts `vantages` between senders, into shares that cost at most `most` or hold a single sender. So no
/// collector waits for another's work, unless both are small.
fn shares(workloads: &BTreeMap<usize, usize>, vantages: Range<usize>, most: usize) -> Vec<Range<usize>> {
    let (mut shares, mut start, mut load) = (Vec::new(), vantages.start, 0);
    for (&first, &cost) in workloads.range(vantages.clone()) {
        if load > 0 && load + cost > most {
            shares.push(start..first);
            (start, load) = (first, 0);
        }
        load += cost;
    }
    shares.push(start..vantages.end);
    shares
}

/// Starts a process for about each `per_process` of `vantages`, or for fewer where some are lone.
pub fn start(
    shared: &Shared,
    vantages: Range<usize>,
    per_process: usize,
    linger: Duration,
) -> Result<Vec<Child>> {
    let world = Stage::open(&shared.dir)?.world;
    let shares = shares(&world.workloads(), vantages, per_process);
    let count = shares.len();
    ensure!(
        count <= MOST_PROCESSES,
        "that is {count} processes, of {MOST_PROCESSES} at most: raise --per-process"
    );
    let start = |range: Range<usize>| {
        let mut command = shared.command("vantages");
        command.arg(format!("--range={}-{}", range.start, range.end - 1));
        command
            .arg(format!("--per-process={}", range.len()))
            .arg(format!("--linger-s={}", linger.as_secs_f64()));
        Child::start(format!("the process of vantage {}", range.start), &mut command)
    };
    shares.into_iter().map(start).collect()
}

/// Plays the senders that begin in `share` until `linger` after the scenario's end, and writes a record at that end.
pub fn run(shared: &Shared, stage: Stage, share: Range<usize>, linger: Duration) -> Result<()> {
    if let Some(t0) = shared.t0() {
        let lead_s = t0.seconds_from(clock::now());
        let least_s = (WARM_UP + stage.world.learning_time()).as_secs_f64();
        ensure!(
            lead_s > least_s,
            "t0 is {lead_s:.1} s away, too soon to learn what is normal: that takes {least_s} s"
        );
    }
    let mut player = Player::new(&stage, share.clone())?;
    let t0 = loop {
        match shared.t0() {
            Some(t0) => break t0,
            None => player.play_until(clock::now() + RUN_POLL),
        }
    };
    player.fleet.set_t0(t0.into());
    player.network().plan = Plan::new(&stage.world, stage.topology(), t0).only(DEAFENS);
    let run = Span::new(t0, t0 + Duration::from_secs_f64(stage.scenario().duration_s));
    drop(stage);

    player.play_until(run.start);
    let cpu_s = || Usage::of(std::process::id()).cpu_s;
    player.network().tally = Generated {
        vantages: player.fleet.vantage_count(),
        processes: 1,
        cpu_s: -cpu_s(),
        ..Generated::default()
    };
    player.network().lag_us.reset();
    player.play_until(run.end);
    let Network { tally, lag_us, .. } = player.network();
    let generated = Generated {
        cpu_s: tally.cpu_s + cpu_s(),
        lag_p99_ms: lag_us.value_at_quantile(0.99) as f64 / 1e3,
        lag_max_ms: lag_us.max() as f64 / 1e3,
        ..*tally
    };
    let name = format!("vantages-{}", share.start);
    RecordFile { t0, part: Part::Vantages(generated) }.write(&shared.records(), &name)?;
    player.play_until(run.end + linger);
    Ok(())
}

/// A datagram that has yet to arrive.
enum Travelling {
    Page { server: usize, page: Page },
    Note { server: usize, bytes: Vec<u8> },
}

struct Page {
    port: usize,
    to: SocketAddr,
    bytes: Arc<[u8]>,
}

/// The servers' answers that have arrived, in order, each with its time and its server.
#[derive(Default)]
struct Answers {
    dated: VecDeque<(UnixMs, usize, Vec<u8>)>,
    /// The relay's acks tell no time. If a fleet that is behind waited for them, its senders would take its lag for loss,
    /// and their repeats would keep it behind.
    acks: Vec<(usize, Vec<u8>)>,
}

impl Answers {
    fn push(&mut self, arrived: UnixMs, server: usize, bytes: Vec<u8>) {
        match Envelope::parse(&bytes).is_ok_and(|it| it.header.kind == Kind::RelayAck) {
            true => self.acks.push((server, bytes)),
            false => self.dated.push_back((arrived, server, bytes)),
        }
    }

    /// A fleet that is behind must not hear from its own future. A receipt tells the servers' time, so its senders
    /// would take their clocks for slow, and date their floods later by the lag.
    fn take_until(&mut self, fleets_time: UnixMs) -> Vec<(usize, Vec<u8>)> {
        let due = self.dated.partition_point(|(arrived, ..)| *arrived <= fleets_time);
        let dated = self.dated.drain(..due).map(|(_, server, bytes)| (server, bytes));
        dated.chain(self.acks.drain(..)).collect()
    }
}

struct Player {
    fleet: Fleet,
    network: Mutex<Network>,
}

struct Network {
    servers: Vec<SocketAddr>,
    wires: Arc<[Wire]>,
    travelling: BTreeMap<UnixMs, Vec<Travelling>>,
    /// A page is posted to each judge in turn, and those share one copy.
    last_page: Arc<[u8]>,
    /// Whether the next arrival is sooner than the sending thread knows.
    has_new_first: bool,
    notes: Answers,
    delay: Duration,
    plan: Plan,
    tally: Generated,
    lag_us: Histogram<u32>,
}

impl Player {
    fn new(stage: &Stage, share: Range<usize>) -> Result<Self> {
        let (servers, secret) = (report_addresses(stage)?, stage.deployment.fleet_secret());
        if stage.scenario().fleet.vantages >= LARGE_FLEET {
            children::give_way();
        }
        let network = Network {
            wires: (0..PORTS.min(share.len())).map(|_| Wire::towards(&servers)).collect::<Result<_>>()?,
            servers,
            travelling: BTreeMap::new(),
            last_page: Arc::default(),
            has_new_first: false,
            notes: Answers::default(),
            delay: stage.added_delay(),
            plan: Plan::default(),
            tally: Generated::default(),
            lag_us: Histogram::new(2)?,
        };
        let mut fleet =
            Fleet::caught_up(&stage.world, stage.topology(), secret, share, || clock::now().into());
        fleet.weigh_apart();
        Ok(Self { fleet, network: network.into() })
    }

    fn network(&mut self) -> &mut Network {
        self.network.get_mut().expect("a panic ends the process")
    }

    /// A second thread sends what is due while this one weighs a flood, as a collector's reader does.
    fn play_until(&mut self, end: UnixUs) {
        if self.fleet.vantage_count() == 0 {
            return clock::block_until(end);
        }
        let lock = || self.network.lock().expect("a panic ends the process");
        let wires = lock().wires.clone();
        thread::scope(|scope| {
            let courier = scope.spawn(|| {
                while clock::now() < end {
                    let next =
                        deliver(lock, &wires, clock::now().into()).map_or(end, |next| end.min(next.into()));
                    thread::park_timeout(next.since(clock::now()));
                }
            });
            while clock::now() < end {
                let now = UnixMs::from(clock::now());
                if self.fleet.next_due() > now + AHEAD {
                    clock::block_until(end.min((now + AHEAD / 4).into()));
                    continue;
                }
                lock().take_notes(now);
                let notes = lock().notes.take_until(self.fleet.next_due());
                notes.iter().for_each(|(server, note)| self.fleet.on_note(*server, note));
                self.fleet.step(self.fleet.next_due(), |page| lock().post(page));
                if std::mem::take(&mut lock().has_new_first) {
                    courier.thread().unpark();
                }
            }
        });
    }
}

impl Network {
    fn add(&mut self, due: UnixMs, datagram: Travelling) {
        self.has_new_first |= self.travelling.keys().next().is_none_or(|&first| due < first);
        self.travelling.entry(due).or_default().push(datagram);
    }

    /// Notes are never urgent, so it looks on one port at a time.
    fn take_notes(&mut self, now: UnixMs) {
        let (mut buffer, wire) = ([0; MAX_LEN], &self.wires[now.0 as usize / 7 % self.wires.len()]);
        let mut notes = Vec::new();
        while let Some((bytes, from)) = wire.receive(&mut buffer) {
            if let Some(server) = self.servers.iter().position(|&server| server == from) {
                let note = Travelling::Note { server, bytes: bytes.to_vec() };
                notes.push(note);
            }
        }
        notes.into_iter().for_each(|note| self.add(now + self.delay, note));
    }

    /// Each page waits until its true time, however early it is made.
    fn post(&mut self, Datagram { from, server, bytes, sent, delay }: Datagram) {
        let (Sender::Vantage(VantageId(number)) | Sender::Collector(CollectorId(number))) = from;
        if *self.last_page != *bytes {
            self.last_page = bytes.into();
        }
        let port = number as usize % self.wires.len();
        let page = Page { port, to: self.servers[server], bytes: self.last_page.clone() };
        self.add(sent + delay + self.delay, Travelling::Page { server, page });
    }

    /// Takes the first datagrams that are due. It keeps the notes, and gives the pages with their time.
    fn take_due(&mut self, now: UnixMs) -> Option<(UnixMs, Vec<Page>)> {
        let (due, arrived) =
            self.travelling.first_entry().filter(|entry| *entry.key() <= now)?.remove_entry();
        let is_free = |server, faults| self.plan.until(server, faults, now.into()).is_none();
        let mut pages = Vec::with_capacity(arrived.len());
        for datagram in arrived {
            match datagram {
                Travelling::Page { server, page } if is_free(server, DEAFENS) => pages.push(page),
                Travelling::Note { server, bytes } if is_free(server, &[Action::Isolate]) => {
                    self.tally.notes += 1;
                    self.notes.push(due, server, bytes);
                }
                _ => {}
            }
        }
        Some((due, pages))
    }
}

/// Gives the time of the next arrival. It sends without the lock, or the fleet would wait for the kernel.
fn deliver<'a>(lock: impl Fn() -> MutexGuard<'a, Network>, wires: &[Wire], now: UnixMs) -> Option<UnixMs> {
    let mut network = lock();
    while let Some((due, pages)) = network.take_due(now) {
        if pages.is_empty() {
            continue;
        }
        drop(network);
        // Judges would refuse them, and sending them would keep a fleet that is behind from ever catching up.
        let is_stale = now.since(due) >= LEASE;
        let sent =
            pages.iter().filter(|page| !is_stale && wires[page.port].send(&page.bytes, page.to)).count();
        network = lock();
        network.tally.datagrams += sent as u64;
        network.tally.unsent += (pages.len() - sent) as u64;
        _ = network.lag_us.record(clock::now().since(due.into()).as_micros() as u64);
    }
    network.travelling.keys().next().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_that_is_behind_hears_no_answer_before_its_time() {
        let mut answers = Answers::default();
        answers.push(UnixMs(1000), 0, vec![1]);
        answers.push(UnixMs(5000), 1, vec![2]);
        assert_eq!(answers.take_until(UnixMs(1200)), [(0, vec![1])]);
        assert_eq!(answers.take_until(UnixMs(4999)), []);
        assert_eq!(answers.take_until(UnixMs(5000)), [(1, vec![2])]);
    }

    #[test]
    fn large_collectors_never_share_a_process_and_small_senders_do() {
        let workloads =
            BTreeMap::from([(0, 900), (900, 1100), (2000, 200), (2001, 12), (2002, 12), (2202, 1300)]);
        assert_eq!(shares(&workloads, 0..3502, 1250), [0..900, 900..2000, 2000..2202, 2202..3502]);
        assert_eq!(shares(&workloads, 1..2002, 1), [1..2000, 2000..2001, 2001..2002]);
    }
}
