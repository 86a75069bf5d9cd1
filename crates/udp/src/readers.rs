//! The threads that read a port.
//!
//! Waking costs more than a datagram does, so one thread normally serves all lanes, and lets datagrams gather
//! between sweeps. A thread that stays behind wakes the next, which sleeps again once it is not needed.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use parking_lot::{Mutex, MutexGuard};

use crate::Port;
use crate::batch::{BATCH, Batch, Datagram};

/// A backlog that lasts this long is more than one burst.
const RELIEF_AFTER: Duration = Duration::from_millis(3);
/// A lane fills by one part in so many between sweeps at most, which leaves room for a surge.
const LANE_PARTS: u32 = 8;
/// But it may always gather a quarter of what it holds under Linux's default limit on socket buffers.
const ALWAYS_GATHERED: u32 = 46;

/// What one thread does with its datagrams.
pub trait Reader: Send + 'static {
    /// No other thread reads their lanes meanwhile, so a lane's order holds.
    fn take(&mut self, datagrams: &[Datagram]);

    /// After at most one batch from each lane.
    fn swept(&mut self);

    /// Timed work. Only the first thread does it, about every [`Rhythm::step`].
    fn step(&mut self);

    /// For how long the next datagrams can wait, in place of [`Rhythm::gather`]. Busy lanes are read sooner.
    fn patience(&self) -> Option<Duration> {
        None
    }

    /// For how long a backlog is just what has gathered. It is read with no [`swept`](Self::swept), step or relief meanwhile.
    /// There is none on a port so busy that its lanes cut the patience short, or once one is crowded.
    fn slack(&self) -> Duration {
        Duration::ZERO
    }

    /// Brings the next step forward to this.
    fn due(&self) -> Option<Instant> {
        None
    }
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

/// Starts a thread for each reader. They run until the process ends. Unparking the one that it gives cuts a gathering short.
pub fn start(port: &Arc<Port>, rhythm: Rhythm, readers: Vec<impl Reader>) -> io::Result<Thread> {
    let turns: Arc<[_]> = port.lanes.iter().map(|_| Mutex::new(())).collect();
    let waking = Arc::new(Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?);
    for (lane, place) in port.lanes[..rhythm.waking_lanes].iter().zip(0..) {
        waking.add(lane, EpollEvent::new(EpollFlags::EPOLLIN, place))?;
    }
    let (mut relief, gathered) = (None, Arc::new(AtomicUsize::new(0)));
    for (rank, reader) in readers.into_iter().enumerate().rev() {
        let (port, turns, waking, next) = (port.clone(), turns.clone(), waking.clone(), relief.take());
        let gathered = gathered.clone();
        let read = move || {
            let batch = Batch::new(rhythm.longest);
            let sweeper = Sweeper {
                port: &port,
                turns: &turns,
                waking: &waking,
                gathered: &gathered,
                ready: vec![EpollEvent::empty(); rhythm.waking_lanes],
                are_all_busy: false,
                batch,
                held: Vec::new(),
                reader,
                relief: next,
                behind_since: None,
                slack: Duration::ZERO,
            };
            if rank == 0 { sweeper.lead(rhythm) } else { sweeper.relieve() }
        };
        relief = Some(thread::Builder::new().name(format!("reader-{rank}")).spawn(read)?.thread().clone());
    }
    Ok(relief.expect("a port has a reader"))
}

struct Sweeper<'a, R> {
    port: &'a Port,
    turns: &'a [Mutex<()>],
    waking: &'a Epoll,
    /// How many datagrams the fullest lane has had since the lanes were last empty. All threads add to it, or the first
    /// would take lanes that the others read for quiet ones, and sleep while they fill.
    gathered: &'a AtomicUsize,
    /// Has a place for each lane that wakes.
    ready: Vec<EpollEvent>,
    /// Whether each of those had datagrams in the last sweep. The next then reads them all, and asks none first.
    are_all_busy: bool,
    batch: Batch,
    /// The turns of the lanes whose datagrams are in the batch.
    held: Vec<MutexGuard<'a, ()>>,
    reader: R,
    relief: Option<Thread>,
    behind_since: Option<Instant>,
    /// Only the first thread has any.
    slack: Duration,
}

impl<R: Reader> Sweeper<'_, R> {
    fn lead(mut self, rhythm: Rhythm) {
        let (mut next_step, mut fullest) = (Instant::now(), 0);
        let (mut emptied_at, mut began) = (next_step, next_step);
        let safely_gathered = (self.port.lane_room() / LANE_PARTS).max(ALWAYS_GATHERED);
        loop {
            let now = Instant::now();
            began = if self.is_within_slack() { began } else { now };
            fullest = self.sweep(now >= next_step || fullest == BATCH);
            if now >= next_step && !self.is_within_slack() {
                next_step = now + rhythm.step;
                self.reader.step();
            }
            next_step = self.reader.due().map_or(next_step, |due| due.min(next_step));
            let until = |time: Instant| time.saturating_duration_since(Instant::now());
            if fullest == BATCH {
                continue;
            }
            // Lanes that wake nobody are swept at the next step, and the others are gathering already.
            if fullest == 0 || rhythm.waking_lanes < self.port.lanes.len() {
                let mut any = [PollFd::new(self.waking.0.as_fd(), PollFlags::POLLIN)];
                _ = ppoll(&mut any, Some(until(next_step).into()), None);
            }
            let filling = (began - std::mem::replace(&mut emptied_at, began)) * safely_gathered
                / self.gathered.swap(0, Relaxed).clamp(1, u32::MAX as usize) as u32;
            let gather = self.reader.patience().map_or(rhythm.gather, |it| it.min(filling));
            self.slack = if gather < filling { self.reader.slack() } else { Duration::ZERO };
            // Even a timeout of zero would give the core away.
            Some(until(began + gather)).filter(|it| !it.is_zero()).into_iter().for_each(thread::park_timeout);
        }
    }

    fn relieve(mut self) {
        loop {
            thread::park();
            while self.sweep(true) == BATCH {}
            self.behind_since = None;
        }
    }

    /// Takes about one batch at most from each lane that wakes, or from all. Returns the most that one gave, up
    /// to a batch.
    fn sweep(&mut self, is_for_all: bool) -> usize {
        let asks = !self.are_all_busy;
        let ready = if asks { self.waking.wait(&mut self.ready, EpollTimeout::ZERO).unwrap_or(0) } else { 0 };
        let (mut fullest, mut busy) = (0, 0);
        for (place, (lane, turn)) in self.port.lanes.iter().zip(self.turns).enumerate() {
            let wakes = place < self.ready.len();
            let is_ready = if wakes { !asks } else { is_for_all }
                || self.ready[..ready].iter().any(|event| event.data() == place as u64);
            let Some(turn) = is_ready.then(|| turn.try_lock()).flatten() else { continue };
            let mut taken = self.batch.receive(lane);
            busy += usize::from(wakes && taken > 0);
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
        self.gathered.fetch_add(fullest, Relaxed);
        self.are_all_busy = busy == self.ready.len();
        self.behind_since = (fullest == BATCH).then(|| self.behind_since.unwrap_or_else(Instant::now));
        if self.is_within_slack() {
            return fullest;
        }
        self.reader.swept();
        if let (Some(since), Some(relief)) = (self.behind_since, &self.relief)
            && since.elapsed() > RELIEF_AFTER
        {
            relief.unpark();
        }
        fullest
    }

    fn is_within_slack(&self) -> bool {
        self.behind_since.is_some_and(|since| since.elapsed() < self.slack)
    }

    fn hand_over(&mut self) {
        self.batch.hand_over(|datagrams| {
            if datagrams.iter().any(|it| it.is_crowded) {
                self.slack = Duration::ZERO;
            }
            self.reader.take(datagrams)
        });
        self.held.clear();
    }
}
