//! A vantage process: a share of the scenario's vantages, in real time, on real sockets.
//!
//! It also plays their side of the network: delay, and the loss of all that goes to a deaf server.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::counters::SLOT_MS;
use floodwatch_model::report::LEN;
use floodwatch_model::time::{TICK, UnixMs};
use floodwatch_synth::scenario::Action;
use floodwatch_synth::{Datagram, Fleet, Share, WARM_UP};
use hdrhistogram::Histogram;

use crate::children::{self, Child};
use crate::cli::Shared;
use crate::clock;
use crate::plan::{DEAFENS, Plan};
use crate::records::{Generated, Part, RecordFile};
use crate::stage::{RUN_POLL, Stage};
use crate::usage::Usage;
use crate::wire::{Wire, report_addresses};

/// The default. One thread plays this many with most of its time to spare.
pub const A_PROCESS: NonZeroUsize = NonZeroUsize::new(1250).expect("not zero");
/// On one host, where each takes about 1.3 MB and 0.2% of a core.
const MOST_PROCESSES: usize = 20_000;
/// A process sends from this many ports in turn. Giving each vantage one would cut the batches short.
const PORTS: usize = 4;
/// A process with no more vantages than this wakes too seldom to look for notes on several ports,
/// and so does one that plays a single phase.
const FEW: usize = 8;
/// Reports are made at least this long before they are due, so that making them does not delay them.
const AHEAD: Duration = Duration::from_millis(5);
/// A fleet this large competes with the servers for the cores of a big machine. So its processes give
/// way to them. The lag that this causes still counts in the time to alarm.
const LARGE_FLEET: usize = 50_000;

/// Starts a process for about each `per_process` of `vantages`.
pub fn start(
    shared: &Shared,
    vantages: Range<usize>,
    per_process: usize,
    linger: Duration,
) -> Result<Vec<Child>> {
    let shares = shares(vantages, per_process);
    let count = shares.len();
    ensure!(
        count <= MOST_PROCESSES,
        "that is {count} processes, of {MOST_PROCESSES} at most: raise --per-process"
    );
    let start = |Share { vantages: range, phase }| {
        let mut command = shared.command("vantages");
        command.arg(format!("--range={}-{}", range.start, range.end - 1));
        command.args(phase.map(|phase| format!("--phase={phase}")));
        command
            .arg(format!("--per-process={per_process}"))
            .arg(format!("--linger-s={}", linger.as_secs_f64()));
        Child::start(format!("the process of vantage {}", range.start), &mut command)
    };
    shares.into_iter().map(start).collect()
}

/// Where there are processes enough, each takes one phase of a long range. It then wakes once a slot
/// with full batches, and a flood's work falls on ten processes and not on one.
fn shares(vantages: Range<usize>, per_process: usize) -> Vec<Share> {
    let in_phases = per_process * SLOT_MS as usize;
    if per_process <= FEW || vantages.len() < in_phases {
        return children::shares(vantages, per_process).map(Share::from).collect();
    }
    let phases =
        |range: Range<usize>| (0..SLOT_MS).map(move |k| Share { vantages: range.clone(), phase: Some(k) });
    children::shares(vantages, in_phases).flat_map(phases).collect()
}

/// Plays `share` until `linger` after the scenario's end, and writes a record at that end.
pub fn run(shared: &Shared, stage: Stage, share: Share, linger: Duration) -> Result<()> {
    if let Some(t0) = shared.t0() {
        let lead_s = t0.seconds_from(clock::now());
        ensure!(lead_s > WARM_UP.as_secs_f64(), "t0 is {lead_s:.1} s away, too soon to learn what is normal");
    }
    let mut player = Player::new(&stage, share.clone())?;
    let t0 = loop {
        match shared.t0() {
            Some(t0) => break t0,
            None => player.play_until(clock::now() + RUN_POLL),
        }
    };
    player.fleet.set_t0(t0.into());
    player.plan = Plan::new(&stage.world, stage.topology(), t0).only(DEAFENS);
    let run = Span::new(t0, t0 + Duration::from_secs_f64(stage.scenario().duration_s));
    drop(stage);

    player.play_until(run.start);
    let cpu_s = || Usage::of(std::process::id()).cpu_s;
    player.tally = Generated {
        vantages: player.fleet.vantage_count(),
        processes: 1,
        cpu_s: -cpu_s(),
        ..Generated::default()
    };
    player.lag_us.reset();
    player.play_until(run.end);
    let generated = Generated {
        cpu_s: player.tally.cpu_s + cpu_s(),
        lag_p99_ms: player.lag_us.value_at_quantile(0.99) as f64 / 1e3,
        lag_max_ms: player.lag_us.max() as f64 / 1e3,
        ..player.tally
    };
    let name = format!("vantages-{}-{}", share.vantages.start, share.phase.unwrap_or(0));
    RecordFile { t0, part: Part::Vantages(generated) }.write(&shared.records(), &name)?;
    player.play_until(run.end + linger);
    Ok(())
}

/// A datagram that has yet to arrive.
enum Travelling {
    Report { server: usize, bytes: [u8; LEN] },
    Note { server: usize, bytes: Vec<u8> },
}

struct Player {
    fleet: Fleet,
    servers: Vec<SocketAddr>,
    /// The first is the one in use.
    wires: Vec<Wire>,
    /// For each server, the reports to send now, end to end.
    batches: Vec<Vec<u8>>,
    travelling: BTreeMap<UnixMs, Vec<Travelling>>,
    /// Emptied lists of `travelling`, to be used again.
    spare: Vec<Vec<Travelling>>,
    delay: Duration,
    plan: Plan,
    tally: Generated,
    lag_us: Histogram<u32>,
}

impl Player {
    fn new(stage: &Stage, share: Share) -> Result<Self> {
        let (servers, secret) = (report_addresses(stage)?, stage.deployment.fleet_secret());
        let ports = if share.vantages.len() <= FEW || share.phase.is_some() { 1 } else { PORTS };
        if share.vantages.len() > FEW && stage.scenario().fleet.vantages >= LARGE_FLEET {
            children::give_way();
        }
        Ok(Self {
            fleet: Fleet::new(&stage.world, stage.topology(), secret, share, clock::now().into()),
            wires: (0..ports).map(|_| Wire::towards(&servers)).collect::<Result<_>>()?,
            batches: vec![Vec::new(); servers.len()],
            servers,
            travelling: BTreeMap::new(),
            spare: Vec::new(),
            delay: stage.added_delay(),
            plan: Plan::default(),
            tally: Generated::default(),
            lag_us: Histogram::new(2)?,
        })
    }

    fn play_until(&mut self, end: UnixUs) {
        while clock::now() < end {
            // One that is behind catches up a tick at a time, so that it sends as it goes.
            let now = UnixMs::from(clock::now()).min(self.fleet.next_due() + TICK);
            self.wires.rotate_left(1);
            self.take_notes(now);
            self.generate(now);
            self.deliver(now);
            self.generate(now + AHEAD);
            let arrival = self.travelling.keys().next().copied().unwrap_or(UnixMs(u64::MAX));
            // So that a small process wakes once for a report, not once to make it and once to send it.
            let unmade = self.fleet.next_due() + self.delay.min(TICK);
            clock::block_until(unmade.min(arrival).into());
        }
    }

    fn take_notes(&mut self, now: UnixMs) {
        let mut buffer = [0; 256];
        while let Some((bytes, from)) = self.wires[0].receive(&mut buffer) {
            if let Some(server) = self.servers.iter().position(|&server| server == from) {
                let note = Travelling::Note { server, bytes: bytes.to_vec() };
                let due = self.travelling.entry(now + self.delay);
                due.or_insert_with(|| self.spare.pop().unwrap_or_default()).push(note);
            }
        }
    }

    /// Each report waits until the true end of its slot, however early it is made.
    fn generate(&mut self, until: UnixMs) {
        self.fleet.step_by_ticks(until, |Datagram { server, bytes, sent, delay, .. }| {
            let report = Travelling::Report { server, bytes: bytes.try_into().expect("it sends reports") };
            let due = self.travelling.entry(sent + delay + self.delay);
            due.or_insert_with(|| self.spare.pop().unwrap_or_default()).push(report);
        });
    }

    fn deliver(&mut self, now: UnixMs) {
        let Some(&oldest) = self.travelling.keys().next().filter(|&&due| due <= now) else { return };
        while let Some(arrived) = self.travelling.first_entry().filter(|entry| *entry.key() <= now) {
            let mut arrived = arrived.remove();
            for datagram in arrived.drain(..) {
                match datagram {
                    Travelling::Report { server, bytes } => self.batches[server].extend_from_slice(&bytes),
                    Travelling::Note { server, bytes } => {
                        if self.plan.until(server, &[Action::Isolate], now.into()).is_none() {
                            self.tally.notes += 1;
                            self.fleet.on_note(server, &bytes);
                        }
                    }
                }
            }
            self.spare.push(arrived);
        }
        for (server, batch) in self.batches.iter_mut().enumerate().filter(|(_, batch)| !batch.is_empty()) {
            if self.plan.until(server, DEAFENS, now.into()).is_none() {
                let sent = self.wires[0].send(batch, self.servers[server]);
                self.tally.datagrams += sent as u64;
                self.tally.unsent += (batch.len() / LEN - sent) as u64;
            }
            batch.clear();
        }
        _ = self.lag_us.record(clock::now().since(oldest.into()).as_micros() as u64);
    }
}
