//! A process of routers: a share of the scenario's, in real time, exporting to real collectors.

use std::io::IoSlice;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_audit::UnixUs;
use floodwatch_daemon::hops;
use floodwatch_routers::{Carrier, Datagram, Player, Script};
use hdrhistogram::Histogram;
use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

use crate::children::{self, Child};
use crate::clock;
use crate::demo::{RulesLog, leaking_router};
use crate::options::Shared;
use crate::records::{Generated, Part, RecordFile};
use crate::stage::{RUN_POLL, Stage};
use crate::usage::Usage;

/// One thread sends this many samples a second to two collectors with most of its time to spare.
const SAMPLES_A_PROCESS: f64 = 100_000.0;
/// Datagrams that are due this soon go at once, since a sleep takes longer.
const SOON: Duration = Duration::from_micros(100);

/// Starts as many processes as the carrier's samples need. They play until they are killed.
pub fn start(shared: &Shared, carrier: &Carrier) -> Result<Vec<Child>> {
    let samples: f64 = carrier.routers.iter().map(|router| router.pps / f64::from(router.sampling)).sum();
    let most = (carrier.routers.len() as f64 * SAMPLES_A_PROCESS / samples).ceil().max(1.0) as usize;
    let start = |range: Range<usize>| {
        let mut command = shared.command("routers");
        command.arg(format!("--range={}-{}", range.start, range.end - 1));
        Child::start(format!("the process of router {}", range.start), &mut command)
    };
    children::shares(0..carrier.routers.len(), most).map(start).collect()
}

/// Writes a record at the scenario's end, and then goes on with calm traffic.
pub fn run(
    shared: &Shared,
    stage: &Stage,
    script: Arc<Script>,
    range: Range<usize>,
    from: Option<Ipv4Addr>,
) -> Result<()> {
    let mut exports = Exports {
        player: Player::new(script.clone(), range.clone()),
        rules: RulesLog::in_folder(&shared.dir),
        started: clock::now(),
        socket: UdpSocket::bind((from.unwrap_or(Ipv4Addr::LOCALHOST), 0))
            .context("cannot open a socket for the routers")?,
        from,
        collectors: stage.collectors().iter().map(|collector| collector.address).collect(),
        script,
        tally: Generated::default(),
        lag_us: Histogram::new(2)?,
    };
    exports.player.filters.ignored_by = leaking_router(&exports.script.carrier);
    let t0 = loop {
        match shared.t0() {
            Some(t0) => break t0,
            None => exports.play_until(clock::now() + RUN_POLL)?,
        }
    };
    exports.player.set_t0(t0.seconds_from(exports.started));
    exports.play_until(t0)?;
    let cpu_s = || Usage::of(std::process::id()).cpu_s;
    exports.tally =
        Generated { vantages: range.len(), processes: 1, cpu_s: -cpu_s(), ..Generated::default() };
    exports.lag_us.reset();
    exports.play_until(t0 + Duration::from_secs_f64(stage.scenario().duration_s))?;
    let generated = Generated {
        cpu_s: exports.tally.cpu_s + cpu_s(),
        lag_p99_ms: exports.lag_us.value_at_quantile(0.99) as f64 / 1e3,
        lag_max_ms: exports.lag_us.max() as f64 / 1e3,
        ..exports.tally
    };
    RecordFile { t0, part: Part::Vantages(generated) }
        .write(&shared.records(), &format!("routers-{}", range.start))?;
    exports.play_until(UnixUs(u64::MAX))
}

struct Exports {
    script: Arc<Script>,
    player: Player,
    rules: RulesLog,
    started: UnixUs,
    socket: UdpSocket,
    /// The source address that all routers share, if they do.
    from: Option<Ipv4Addr>,
    collectors: Vec<SocketAddr>,
    tally: Generated,
    lag_us: Histogram<u32>,
}

impl Exports {
    fn play_until(&mut self, end: UnixUs) -> Result<()> {
        let at = |seconds: f64| self.started + Duration::from_secs_f64(seconds);
        while at(self.player.clock_s()) < end {
            clock::block_until(at(self.player.clock_s()));
            self.rules.follow(&mut self.player.filters)?;
            let mut worst_lag = Duration::ZERO;
            self.player.step(|Datagram { at_s, router, bytes }| {
                let (due, router) = (at(at_s), &self.script.carrier.routers[router]);
                if due > clock::now() + SOON {
                    clock::block_until(due);
                }
                for &collector in &router.collectors {
                    let from = self.from.unwrap_or(router.address);
                    match send_from(&self.socket, from, self.collectors[collector], bytes) {
                        Ok(_) => self.tally.datagrams += 1,
                        Err(_) => self.tally.unsent += 1,
                    }
                }
                let lag = clock::now().since(due);
                _ = self.lag_us.record(lag.as_micros() as u64);
                worst_lag = worst_lag.max(lag);
            });
            hops::stamp("exported", || [worst_lag.as_micros()]);
        }
        Ok(())
    }
}

/// All of 127.0.0.0/8 is local, so one socket can send from each router's own address.
fn send_from(socket: &UdpSocket, from: Ipv4Addr, to: SocketAddr, bytes: &[u8]) -> nix::Result<usize> {
    let source = in_addr { s_addr: from.to_bits().to_be() };
    let info = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: source, ipi_addr: source };
    let (data, control) = ([IoSlice::new(bytes)], [ControlMessage::Ipv4PacketInfo(&info)]);
    sendmsg(socket.as_raw_fd(), &data, &control, MsgFlags::empty(), Some(&SockaddrStorage::from(to)))
}
