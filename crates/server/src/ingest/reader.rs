//! A thread that takes datagrams from the lanes, authenticates them and hands them to the judges.
//!
//! Waking costs more than a datagram does, so one reader normally serves all lanes, and lets datagrams
//! gather between sweeps. A reader that stays behind wakes the next, which sleeps again once it is not needed.

use std::io::IoSliceMut;
use std::net::UdpSocket;
use std::os::fd::{AsFd, AsRawFd};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use floodwatch_model::report::{DropReason, LEN, Verified};
use nix::libc::in6_pktinfo;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

use super::Ingest;
use super::origin::Origin;
use super::sockets::LANES;
use super::timekeeper::{STEP, Timekeeper};

const BATCH: usize = 64;
/// Shorter sweeps cost more in wake-ups and cold caches.
const GATHER: Duration = Duration::from_millis(4);
/// A whole `GATHER` would hold up an alarm that is near, or build one backlog after another.
const BRIEF_GATHER: Duration = Duration::from_micros(500);
/// A backlog that lasts this long is more than one burst.
const RELIEF_AFTER: Duration = Duration::from_millis(3);

pub struct Reader<'a> {
    ingest: &'a Ingest,
    first_lane: usize,
    relief: Option<Thread>,
    behind_since: Option<Instant>,
    /// Whether the last sweep found an alarm near.
    is_stirring: bool,
    headers: MultiHeaders<SockaddrStorage>,
    /// One byte too long, so that an oversized datagram cannot be cut to a valid one.
    buffers: [[u8; LEN + 1]; BATCH],
    /// For each cell, the reports of this sweep and where they came from.
    reports: Vec<Vec<(Verified, Option<Origin>)>>,
    dropped: [u64; DropReason::ALL.len()],
}

impl<'a> Reader<'a> {
    pub fn new(ingest: &'a Ingest, first_lane: usize, relief: Option<Thread>) -> Self {
        Self {
            ingest,
            first_lane,
            relief,
            behind_since: None,
            is_stirring: false,
            headers: MultiHeaders::preallocate(BATCH, Some(nix::cmsg_space!(in6_pktinfo))),
            buffers: [[0; LEN + 1]; BATCH],
            reports: vec![Vec::new(); ingest.benches.len()],
            dropped: Default::default(),
        }
    }

    /// The first reader's life.
    pub fn lead(mut self) {
        let lanes = self.ingest.sockets.lanes.iter();
        let mut waits: Vec<_> = lanes.map(|lane| PollFd::new(lane.as_fd(), PollFlags::POLLIN)).collect();
        let mut timekeeper = Timekeeper::default();
        loop {
            let was_behind = self.behind_since.is_some();
            match (self.sweep(), timekeeper.work(self.ingest)) {
                (BATCH, _) | (_, false) => {}
                (0, true) => _ = poll(&mut waits, STEP.as_millis() as u16),
                (_, true) if was_behind || self.is_stirring => thread::sleep(BRIEF_GATHER),
                (_, true) => thread::sleep(GATHER),
            }
        }
    }

    /// Every other reader's life.
    pub fn relieve(mut self) {
        loop {
            thread::park();
            while self.sweep() == BATCH {}
        }
    }

    /// Takes at most one batch from each lane, and returns the size of the largest.
    fn sweep(&mut self) -> usize {
        let in_turn = self.ingest.sockets.lanes.iter().cycle().skip(self.first_lane).take(LANES);
        let fullest = in_turn.map(|lane| self.take_batch(lane)).max().unwrap_or(0);
        self.hand_to_judges();
        self.behind_since = (fullest == BATCH).then(|| self.behind_since.unwrap_or_else(Instant::now));
        if let (Some(since), Some(relief)) = (self.behind_since, &self.relief)
            && since.elapsed() > RELIEF_AFTER
        {
            relief.unpark();
        }
        fullest
    }

    /// Says how many datagrams it took.
    fn take_batch(&mut self, lane: &UdpSocket) -> usize {
        let Self { ingest, headers, buffers, reports, dropped, .. } = self;
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let Ok(datagrams) = recvmmsg(lane.as_raw_fd(), headers, &mut slices, MsgFlags::empty(), None) else {
            return 0;
        };
        let mut taken = [(&[][..], None); BATCH];
        let mut count = 0;
        for (place, datagram) in taken.iter_mut().zip(datagrams) {
            *place = (datagram.iovs().next().unwrap_or_default(), Origin::of(&datagram));
            count += 1;
        }
        ingest.authenticator.prefetch(taken[..count].iter().map(|(bytes, _)| *bytes));
        for &(bytes, source) in &taken[..count] {
            match ingest.authenticator.open(bytes) {
                Ok(report) => reports[report.cell()].push((report, source)),
                Err(reason) => dropped[reason as usize] += 1,
            }
        }
        count
    }

    /// A cell at a time: a lock for each report would make the processor wait out each cache miss alone.
    fn hand_to_judges(&mut self) {
        let Self { ingest, reports, dropped, is_stirring, .. } = self;
        let mut accepted = 0;
        *is_stirring = false;
        for (bench, reports) in ingest.benches.iter().zip(reports).filter(|(_, reports)| !reports.is_empty())
        {
            let mut bench = bench.lock();
            bench.judge.prefetch(reports.iter().map(|(report, _)| report));
            let now = ingest.clock.now();
            for (report, source) in reports.drain(..) {
                match bench.judge.on_report(now, &report) {
                    Ok(()) => (bench.sources[report.seat()], accepted) = (source, accepted + 1),
                    Err(reason) => {
                        dropped[reason as usize] += 1;
                        // A server that starts behind a long queue has no other way to end the repeats in it.
                        if reason == DropReason::Late {
                            bench.sources[report.seat()] = bench.sources[report.seat()].or(source);
                        }
                    }
                }
            }
            *is_stirring |= bench.judge.is_stirring();
            ingest.poll(&mut bench);
        }
        ingest.metrics.accepted.inc_by(accepted);
        for (counter, count) in ingest.metrics.dropped.iter().zip(dropped).filter(|(_, count)| **count > 0) {
            counter.inc_by(std::mem::take(count));
        }
    }
}
