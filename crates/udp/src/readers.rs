//! The threads that read a port.
//!
//! Waking costs more than a datagram does, so one thread normally serves all lanes, and lets datagrams gather
//! between sweeps. A thread that stays behind wakes the next, which sleeps again once it is not needed.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll, ppoll};
use parking_lot::{Mutex, MutexGuard};

use crate::Port;
use crate::batch::{BATCH, Batch, Datagram};

/// A backlog that lasts this long is more than one burst.
const RELIEF_AFTER: Duration = Duration::from_millis(3);

/// What one thread does with its datagrams.
pub trait Reader: Send + 'static {
    /// No other thread reads their lanes meanwhile, so a lane's order holds.
    fn take(&mut self, datagrams: &[Datagram]);

    /// After at most one batch from each lane.
    fn swept(&mut self);

    /// Timed work. Only the first thread does it, about every [`Rhythm::step`].
    fn step(&mut self);
}

#[derive(Clone, Copy)]
pub struct Rhythm {
    /// A datagram in one of the first so many lanes wakes a thread. The others wait for a step at most.
    pub waking_lanes: usize,
    /// The least time from one sweep to the next, unless there is a backlog.
    pub gather: Duration,
    pub step: Duration,
    /// The longest datagram that is read whole.
    pub longest: usize,
}

/// Starts a thread for each reader. They run until the process ends.
pub fn start(port: &Arc<Port>, rhythm: Rhythm, readers: Vec<impl Reader>) -> io::Result<()> {
    let turns: Arc<[_]> = port.lanes.iter().map(|_| Mutex::new(())).collect();
    let mut relief = None;
    for (rank, reader) in readers.into_iter().enumerate().rev() {
        let (port, turns, next) = (port.clone(), turns.clone(), relief.take());
        let read = move || {
            let lanes = port.lanes.iter().map(|lane| PollFd::new(lane.as_fd(), PollFlags::POLLIN)).collect();
            let batch = Batch::new(rhythm.longest);
            let sweeper = Sweeper {
                port: &port,
                turns: &turns,
                lanes,
                batch,
                held: Vec::new(),
                reader,
                relief: next,
                behind_since: None,
            };
            if rank == 0 { sweeper.lead(rhythm) } else { sweeper.relieve() }
        };
        relief = Some(thread::Builder::new().name(format!("reader-{rank}")).spawn(read)?.thread().clone());
    }
    Ok(())
}

struct Sweeper<'a, R> {
    port: &'a Port,
    turns: &'a [Mutex<()>],
    lanes: Vec<PollFd<'a>>,
    batch: Batch,
    /// The turns of the lanes whose datagrams are in the batch.
    held: Vec<MutexGuard<'a, ()>>,
    reader: R,
    relief: Option<Thread>,
    behind_since: Option<Instant>,
}

impl<R: Reader> Sweeper<'_, R> {
    fn lead(mut self, rhythm: Rhythm) {
        let mut next_step = Instant::now();
        loop {
            let began = Instant::now();
            let fullest = self.sweep();
            if began >= next_step {
                next_step = began + rhythm.step;
                self.reader.step();
            }
            let until = |time: Instant| time.saturating_duration_since(Instant::now());
            match fullest {
                BATCH => {}
                // Lanes that wake nobody are swept at the next step, and the others are gathering already.
                1.. if rhythm.waking_lanes == self.lanes.len() => thread::sleep(until(began + rhythm.gather)),
                _ => {
                    _ = ppoll(&mut self.lanes[..rhythm.waking_lanes], Some(until(next_step).into()), None);
                    thread::sleep(until(began + rhythm.gather));
                }
            }
        }
    }

    fn relieve(mut self) {
        loop {
            thread::park();
            while self.sweep() == BATCH {}
            self.behind_since = None;
        }
    }

    /// Takes about one batch at most from each lane, and returns the most that one gave, up to a batch.
    fn sweep(&mut self) -> usize {
        _ = poll(&mut self.lanes, PollTimeout::ZERO);
        let mut fullest = 0;
        for (place, (lane, turn)) in self.port.lanes.iter().zip(self.turns).enumerate() {
            let is_ready = self.lanes[place].any() == Some(true);
            let Some(turn) = is_ready.then(|| turn.try_lock()).flatten() else { continue };
            let mut taken = self.batch.receive(lane);
            if self.batch.is_full() {
                self.hand_over();
                taken += if taken < BATCH { self.batch.receive(lane) } else { 0 };
            }
            self.held.push(turn);
            fullest = fullest.max(taken.min(BATCH));
            if self.batch.is_full() {
                self.hand_over();
            }
        }
        self.hand_over();
        self.reader.swept();
        self.behind_since = (fullest == BATCH).then(|| self.behind_since.unwrap_or_else(Instant::now));
        if let (Some(since), Some(relief)) = (self.behind_since, &self.relief)
            && since.elapsed() > RELIEF_AFTER
        {
            relief.unpark();
        }
        fullest
    }

    fn hand_over(&mut self) {
        self.batch.hand_over(|datagrams| self.reader.take(datagrams));
        self.held.clear();
    }
}
