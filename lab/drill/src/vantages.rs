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
use floodwatch_model::keys::{CollectorId, Sender};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::MAX_LEN;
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
    let name = format!("vantages-{}", share.start);
    RecordFile { t0, part: Part::Vantages(generated) }.write(&shared.records(), &name)?;
    player.play_until(run.end + linger);
    Ok(())
}

/// A datagram that has yet to arrive.
enum Travelling {
    Page { server: usize, port: usize, bytes: Vec<u8> },
    Note { server: usize, bytes: Vec<u8> },
}

struct Player {
    fleet: Fleet,
    servers: Vec<SocketAddr>,
    wires: Vec<Wire>,
    travelling: BTreeMap<UnixMs, Vec<Travelling>>,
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
        Ok(Self {
            wires: (0..PORTS.min(share.len())).map(|_| Wire::towards(&servers)).collect::<Result<_>>()?,
            fleet: Fleet::with_a_past(&stage.world, stage.topology(), secret, share, clock::now().into()),
            servers,
            travelling: BTreeMap::new(),
            delay: stage.added_delay(),
            plan: Plan::default(),
            tally: Generated::default(),
            lag_us: Histogram::new(2)?,
        })
    }

    fn play_until(&mut self, end: UnixUs) {
        if self.fleet.vantage_count() == 0 {
            return clock::block_until(end);
        }
        while clock::now() < end {
            let now = UnixMs::from(clock::now());
            self.deliver(now);
            // A millisecond at a time, so that it sends as it goes.
            if self.fleet.next_due() <= now + AHEAD {
                self.take_notes(now);
                self.generate(self.fleet.next_due());
            } else {
                let arrival = self.travelling.keys().next().copied().unwrap_or(UnixMs(u64::MAX));
                clock::block_until(arrival.min(now + AHEAD / 4).into());
            }
        }
    }

    /// Notes are never urgent, so it looks on one port at a time.
    fn take_notes(&mut self, now: UnixMs) {
        let (mut buffer, wire) = ([0; MAX_LEN], &self.wires[now.0 as usize / 7 % self.wires.len()]);
        while let Some((bytes, from)) = wire.receive(&mut buffer) {
            if let Some(server) = self.servers.iter().position(|&server| server == from) {
                let note = Travelling::Note { server, bytes: bytes.to_vec() };
                self.travelling.entry(now + self.delay).or_default().push(note);
            }
        }
    }

    /// Each page waits until its true time, however early it is made.
    fn generate(&mut self, until: UnixMs) {
        self.fleet.step(until, |Datagram { from, server, bytes, sent, delay }| {
            let (Sender::Vantage(VantageId(number)) | Sender::Collector(CollectorId(number))) = from;
            let page =
                Travelling::Page { server, port: number as usize % self.wires.len(), bytes: bytes.to_vec() };
            self.travelling.entry(sent + delay + self.delay).or_default().push(page);
        });
    }

    fn deliver(&mut self, now: UnixMs) {
        while let Some(arrived) = self.travelling.first_entry().filter(|entry| *entry.key() <= now) {
            let (due, arrived) = arrived.remove_entry();
            let mut has_sent = false;
            for datagram in arrived {
                let is_free = |server, faults| self.plan.until(server, faults, now.into()).is_none();
                match datagram {
                    Travelling::Page { server, port, bytes } if is_free(server, DEAFENS) => {
                        let is_sent = self.wires[port].send(&bytes, self.servers[server]);
                        self.tally.datagrams += u64::from(is_sent);
                        self.tally.unsent += u64::from(!is_sent);
                        has_sent = true;
                    }
                    Travelling::Note { server, bytes } if is_free(server, &[Action::Isolate]) => {
                        self.tally.notes += 1;
                        self.fleet.on_note(&bytes);
                    }
                    _ => {}
                }
            }
            if has_sent {
                _ = self.lag_us.record(clock::now().since(due.into()).as_micros() as u64);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_collectors_never_share_a_process_and_small_senders_do() {
        let workloads =
            BTreeMap::from([(0, 900), (900, 1100), (2000, 200), (2001, 12), (2002, 12), (2202, 1300)]);
        assert_eq!(shares(&workloads, 0..3502, 1250), [0..900, 900..2000, 2000..2202, 2202..3502]);
        assert_eq!(shares(&workloads, 1..2002, 1), [1..2000, 2000..2001, 2001..2002]);
    }
}
