//! A thread that takes datagrams from the lanes, authenticates them and hands them to the judges.
//!
//! Waking costs more than a datagram does, so one reader normally serves all lanes, and lets datagrams
//! gather between sweeps. A reader that stays behind wakes the next, which sleeps again once it is not needed.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::thread::{self, Thread};
use std::time::Duration;

use floodwatch_model::report::{DropReason, LEN};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg};

use super::Ingest;
use super::sockets::LANES;

const BATCH: usize = 64;
const GATHER: Duration = Duration::from_millis(1);
/// So many sweeps in a row that leave datagrams behind are more than one burst.
const SWEEPS_BEFORE_RELIEF: u32 = 3;

pub struct Reader<'a> {
    ingest: &'a Ingest,
    first_lane: usize,
    headers: MultiHeaders<SockaddrStorage>,
    /// One byte too long, so that an oversized datagram cannot be cut to a valid one.
    buffers: [[u8; LEN + 1]; BATCH],
    tally: Tally,
}

/// What one sweep has done so far.
#[derive(Default)]
struct Tally {
    accepted: u64,
    dropped: [u64; DropReason::ALL.len()],
    stirred: Vec<usize>,
    is_stirred: Vec<bool>,
}

impl<'a> Reader<'a> {
    pub fn new(ingest: &'a Ingest, first_lane: usize) -> Self {
        Self {
            ingest,
            first_lane,
            headers: MultiHeaders::preallocate(BATCH, None),
            buffers: [[0; LEN + 1]; BATCH],
            tally: Tally { is_stirred: vec![false; ingest.benches.len()], ..Tally::default() },
        }
    }

    pub fn run(mut self, is_relief: bool, relief: Option<Thread>) {
        let lanes = &self.ingest.sockets.lanes;
        let mut waits: Vec<_> =
            lanes.iter().map(|lane| PollFd::new(lane.as_fd(), PollFlags::POLLIN)).collect();
        let mut behind = 0;
        loop {
            let fullest = self.sweep();
            behind = if fullest == BATCH { SWEEPS_BEFORE_RELIEF.min(behind + 1) } else { 0 };
            match (fullest, &relief) {
                (BATCH, Some(relief)) if behind == SWEEPS_BEFORE_RELIEF => relief.unpark(),
                (BATCH, _) => {}
                _ if is_relief => thread::park(),
                (0, _) => _ = poll(&mut waits, PollTimeout::NONE),
                _ => thread::sleep(GATHER),
            }
        }
    }

    /// Takes at most one batch from each lane, and returns the size of the largest.
    fn sweep(&mut self) -> usize {
        let ingest = self.ingest;
        let lanes = ingest.sockets.lanes.iter().cycle().skip(self.first_lane).take(LANES);
        let fullest = lanes.map(|lane| self.take_batch(lane)).max().unwrap_or(0);
        for cell in self.tally.stirred.drain(..) {
            self.tally.is_stirred[cell] = false;
            ingest.poll(&mut ingest.benches[cell].lock());
        }
        ingest.metrics.accepted.inc_by(std::mem::take(&mut self.tally.accepted));
        for (counter, count) in ingest.metrics.dropped.iter().zip(std::mem::take(&mut self.tally.dropped)) {
            if count > 0 {
                counter.inc_by(count);
            }
        }
        fullest
    }

    fn take_batch(&mut self, lane: &UdpSocket) -> usize {
        let Self { ingest, headers, buffers, tally, .. } = self;
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let Ok(datagrams) = recvmmsg(lane.as_raw_fd(), headers, &mut slices, MsgFlags::empty(), None) else {
            return 0;
        };
        let now = ingest.clock.now();
        let mut taken = 0;
        for datagram in datagrams {
            taken += 1;
            let judged =
                ingest.authenticator.open(datagram.iovs().next().unwrap_or_default()).and_then(|report| {
                    let mut bench = ingest.benches[report.cell()].lock();
                    bench.judge.on_report(now, &report)?;
                    bench.sources[report.seat()] = datagram.address.as_ref().and_then(source);
                    Ok(report.cell())
                });
            tally.add(judged);
        }
        taken
    }
}

impl Tally {
    fn add(&mut self, judged: Result<usize, DropReason>) {
        match judged {
            Ok(cell) => {
                self.accepted += 1;
                if !std::mem::replace(&mut self.is_stirred[cell], true) {
                    self.stirred.push(cell);
                }
            }
            Err(reason) => self.dropped[reason as usize] += 1,
        }
    }
}

fn source(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
    v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))
}
