//! What a thread does with the routers' datagrams.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use floodwatch_flow::Scratch;
use floodwatch_udp::{Datagram, Port, Rhythm};

use super::clock;
use super::pacer::Pacer;
use super::shared::Shared;
use crate::Arrival;
use crate::directory::Place;

/// Holds some 3,500 datagrams.
const LANE_BYTES: usize = 4 << 20;
/// Each sweep costs a wake-up, a system call for each lane, and a cold cache. A flood must outlast a burst, and
/// its samples are dated by the kernel, so only its last ones are in a hurry.
const GATHER: Duration = Duration::from_millis(4);

/// The kernel keeps each router to one of the lanes.
pub(super) fn start(
    shared: &Arc<Shared>,
    address: SocketAddr,
    lanes: usize,
    threads: usize,
) -> io::Result<SocketAddr> {
    let port = Arc::new(Port::bind(address, lanes, LANE_BYTES)?);
    port.stamp_arrivals()?;
    let rhythm = Rhythm {
        waking_lanes: lanes,
        gather: GATHER,
        step: Duration::from_millis(5),
        longest: u16::MAX.into(),
    };
    let reader = |rank| Reader {
        is_lead: rank == 0,
        shared: shared.clone(),
        port: port.clone(),
        overflowed: 0,
        steps: 0,
        is_step_due: false,
        is_hurried: false,
        pacer: Pacer::default(),
        scratch: Scratch::default(),
        sorted: Vec::new(),
        is_touched: Vec::new(),
    };
    floodwatch_udp::start(&port, rhythm, (0..threads).map(reader).collect())?;
    Ok(port.address())
}

struct Reader {
    /// Only the first thread weighs. The others are woken because reading is behind, and if they weighed too, they
    /// would all queue for one cell's lock while the sockets overflow. The lead's next step weighs what they read.
    is_lead: bool,
    shared: Arc<Shared>,
    port: Arc<Port>,
    /// The kernel's wrapping count, as last read.
    overflowed: u32,
    steps: u8,
    is_step_due: bool,
    is_hurried: bool,
    pacer: Pacer,
    scratch: Scratch,
    /// Each datagram's router, and its place in the batch.
    sorted: Vec<(Place, usize)>,
    is_touched: Vec<bool>,
}

impl floodwatch_udp::Reader for Reader {
    /// A cell at a time: a lock for each datagram would make the processor wait out each cache miss alone.
    fn take(&mut self, datagrams: &[Datagram]) {
        let Self { shared, scratch, sorted, is_touched, .. } = self;
        let revision = shared.revision.read();
        is_touched.resize(revision.cells.len(), false);
        sorted.clear();
        for (index, Datagram { bytes, origin, .. }) in datagrams.iter().enumerate() {
            match revision.directory.find(origin.ip(), bytes) {
                Some(place) => sorted.push((place, index)),
                None => shared.count_stranger(origin.ip(), bytes),
            }
        }
        sorted.sort_unstable_by_key(|&(place, index)| (place.cell, index));
        let (clock, mut to_forward) = (clock::read(), Vec::new());
        self.pacer.on_read(clock.now.mono, clock.arrival(datagrams[0].arrived));
        let arrival = |&(place, index): &(Place, usize)| {
            let Datagram { bytes, arrived, origin, .. } = datagrams[index];
            Arrival { router: place.router as usize, at: clock.arrival(arrived), port: origin.port(), bytes }
        };
        let mut arrivals = Vec::with_capacity(sorted.len());
        for run in sorted.chunk_by(|a, b| a.0.cell == b.0.cell) {
            let cell = run[0].0.cell as usize;
            arrivals.clear();
            arrivals.extend(run.iter().map(arrival));
            // Copies are left out, so that collectors that forward to each other make no loop.
            let on_new = |turn: usize| {
                let Datagram { bytes, origin, .. } = &datagrams[run[turn].1];
                to_forward.extend(shared.forwarder.is_some().then(|| (origin.ip(), bytes.to_vec())));
            };
            revision.cells[cell].state.lock().on_datagrams(clock.now.mono, &arrivals, scratch, on_new);
            is_touched[cell] = true;
        }
        let count = to_forward.len() as u64;
        if shared.forwarder.as_ref().is_some_and(|forwarder| forwarder.try_send(to_forward).is_err()) {
            shared.unforwarded.fetch_add(count, Relaxed);
        }
    }

    fn swept(&mut self) {
        if !self.is_lead {
            return;
        }
        let revision = self.shared.revision.read();
        let poll = || {
            let is_step = std::mem::take(&mut self.is_step_due);
            if is_step {
                revision.step();
            }
            for (cell, is_touched) in revision.cells.iter().zip(&mut self.is_touched) {
                if std::mem::take(is_touched) && !is_step {
                    revision.poll(cell);
                }
            }
            // A cell that another thread holds has a backlog, and then nothing is gathered anyway.
            let mut cells = revision.cells.iter().filter_map(|cell| cell.state.try_lock());
            self.is_hurried = cells.any(|cell| cell.reporter.is_hurried());
        };
        self.pacer.offer(|| clock::read().now.mono, poll);
    }

    fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    fn step(&mut self) {
        self.is_step_due = true;
        self.swept();
        self.steps = self.steps.wrapping_add(1);
        if self.steps == 0 {
            let before = std::mem::replace(&mut self.overflowed, self.port.overflowed());
            self.shared.overflowed.fetch_add(self.overflowed.wrapping_sub(before).into(), Relaxed);
        }
    }
}
