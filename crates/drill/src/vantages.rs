//! A vantage process: a range of the scenario's vantages, in real time, on real sockets.
//!
//! It also plays their side of the network: delay, and the loss of all that goes to a deaf server.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::report::LEN;
use floodwatch_model::time::UnixMs;
use floodwatch_synth::Fleet;
use floodwatch_synth::scenario::Action;
use hdrhistogram::Histogram;

use crate::children::{self, Child};
use crate::cli::Shared;
use crate::clock;
use crate::plan::{DEAFENS, Plan};
use crate::records::{Generated, Part, RecordFile};
use crate::servers::Usage;
use crate::stage::{RUN_POLL, Stage};
use crate::wire::{Wire, report_addresses};

/// The default. One thread plays this many with most of its time to spare.
pub const A_PROCESS: NonZeroUsize = NonZeroUsize::new(1250).expect("not zero");
/// Vantages share a source port up to this many. More ports spread better over a server's sockets,
/// and fewer make longer batches.
const VANTAGES_A_PORT: usize = 320;

/// Starts a process for each `per_process` of `vantages`.
pub fn start(
    shared: &Shared,
    vantages: Range<usize>,
    per_process: usize,
    linger: Duration,
) -> Result<Vec<Child>> {
    let start = |range: Range<usize>| {
        let mut command = shared.command("vantages");
        command.arg(format!("--range={}-{}", range.start, range.end - 1));
        command
            .arg(format!("--per-process={per_process}"))
            .arg(format!("--linger-s={}", linger.as_secs_f64()));
        Child::start(format!("the process of vantage {}", range.start), &mut command)
    };
    children::shares(vantages, per_process).map(start).collect()
}

/// Plays `vantages` until `linger` after the scenario's end, and writes a record at that end.
pub fn run(shared: &Shared, stage: Stage, vantages: Range<usize>, linger: Duration) -> Result<()> {
    let secret = stage.deployment.fleet_secret();
    let fleet = Fleet::new(&stage.world, stage.topology(), secret, vantages.clone(), clock::now().into());
    let mut player = Player::new(&stage, fleet, vantages.clone())?;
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
    player.tally =
        Generated { vantages: vantages.len(), processes: 1, cpu_s: -cpu_s(), ..Generated::default() };
    player.lag_us.reset();
    player.play_until(run.end);
    let generated = Generated {
        cpu_s: player.tally.cpu_s + cpu_s(),
        lag_p99_ms: player.lag_us.value_at_quantile(0.99) as f64 / 1e3,
        lag_max_ms: player.lag_us.max() as f64 / 1e3,
        ..player.tally
    };
    let name = format!("vantages-{}", vantages.start);
    RecordFile { t0, part: Part::Vantages(generated) }.write(&shared.records(), &name)?;
    player.play_until(run.end + linger);
    Ok(())
}

/// A datagram that is still on its way.
enum Travelling {
    Report { wire: usize, server: usize, bytes: [u8; LEN] },
    Note { server: usize, bytes: Vec<u8> },
}

struct Player {
    fleet: Fleet,
    first: usize,
    servers: Vec<SocketAddr>,
    wires: Vec<Wire>,
    /// For each wire and each server, the reports to send now, end to end.
    batches: Vec<Vec<Vec<u8>>>,
    travelling: BTreeMap<UnixMs, Vec<Travelling>>,
    delay: Duration,
    plan: Plan,
    tally: Generated,
    lag_us: Histogram<u32>,
}

impl Player {
    fn new(stage: &Stage, fleet: Fleet, vantages: Range<usize>) -> Result<Self> {
        let servers = report_addresses(stage)?;
        let ports = vantages.len().div_ceil(VANTAGES_A_PORT);
        Ok(Self {
            fleet,
            first: vantages.start,
            wires: (0..ports).map(|_| Wire::towards(servers[0])).collect::<Result<_>>()?,
            batches: vec![vec![Vec::new(); servers.len()]; ports],
            servers,
            travelling: BTreeMap::new(),
            delay: stage.added_delay(),
            plan: Plan::default(),
            tally: Generated::default(),
            lag_us: Histogram::new(2)?,
        })
    }

    fn play_until(&mut self, end: UnixUs) {
        while clock::now() < end {
            let now = clock::now().into();
            self.take_notes(now);
            let oldest = self.generate(now);
            self.deliver(now);
            if let Some(due) = oldest {
                _ = self.lag_us.record(clock::now().since(due.into()).as_micros() as u64);
            }
            let arrival = self.travelling.keys().next().copied().unwrap_or(UnixMs(u64::MAX));
            clock::block_until(self.fleet.next_due().min(arrival).into());
        }
    }

    fn take_notes(&mut self, now: UnixMs) {
        let mut buffer = [0; 256];
        for wire in &self.wires {
            while let Some((bytes, from)) = wire.receive(&mut buffer) {
                if let Some(server) = self.servers.iter().position(|&server| server == from) {
                    let note = Travelling::Note { server, bytes: bytes.to_vec() };
                    self.travelling.entry(now + self.delay).or_default().push(note);
                }
            }
        }
    }

    /// Returns when the oldest of the new reports was due.
    fn generate(&mut self, now: UnixMs) -> Option<UnixMs> {
        let mut oldest = None;
        self.fleet.step(now, |datagram| {
            oldest.get_or_insert(datagram.sent);
            let (wire, server) = ((datagram.from.0 as usize - self.first) / VANTAGES_A_PORT, datagram.server);
            let arrives = datagram.sent + datagram.delay + self.delay;
            if arrives <= now {
                self.batches[wire][server].extend_from_slice(datagram.bytes);
            } else if let Ok(bytes) = datagram.bytes.try_into() {
                self.travelling.entry(arrives).or_default().push(Travelling::Report { wire, server, bytes });
            }
        });
        oldest
    }

    fn deliver(&mut self, now: UnixMs) {
        while let Some(arrived) = self.travelling.first_entry().filter(|entry| *entry.key() <= now) {
            for datagram in arrived.remove() {
                match datagram {
                    Travelling::Report { wire, server, bytes } => self.batches[wire][server].extend(bytes),
                    Travelling::Note { server, bytes } => {
                        if self.plan.until(server, &[Action::Isolate], now.into()).is_none() {
                            self.tally.notes += 1;
                            self.fleet.on_note(server, &bytes);
                        }
                    }
                }
            }
        }
        for (wire, batches) in self.wires.iter().zip(&mut self.batches) {
            for (server, batch) in batches.iter_mut().enumerate().filter(|(_, batch)| !batch.is_empty()) {
                if self.plan.until(server, DEAFENS, now.into()).is_none() {
                    let sent = wire.send(batch, self.servers[server]);
                    self.tally.datagrams += sent as u64;
                    self.tally.unsent += (batch.len() / LEN - sent) as u64;
                }
                batch.clear();
            }
        }
    }
}
