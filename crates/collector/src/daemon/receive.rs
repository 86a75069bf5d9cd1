//! What a thread does with the routers' datagrams.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use floodwatch_flow::Scratch;
use floodwatch_udp::{Datagram, Port, Rhythm};

use super::clock;
use super::shared::{Cells, Shared};
use super::tap::Heard;
use crate::Arrival;
use crate::directory::Place;
use crate::tracking::LONGEST_PATIENCE;

/// Holds some 3,500 datagrams.
const LANE_BYTES: usize = 4 << 20;
const STEP: Duration = Duration::from_millis(5);

/// The kernel keeps each router to one of the lanes.
pub(super) fn start(
    shared: &Arc<Shared>,
    address: SocketAddr,
    lanes: usize,
    threads: usize,
) -> io::Result<SocketAddr> {
    let port = Arc::new(Port::bind(address, lanes, LANE_BYTES)?);
    port.stamp_arrivals()?;
    port.forgo_answers()?;
    let rhythm = Rhythm { waking_lanes: lanes, gather: STEP, step: STEP, longest: u16::MAX.into() };
    let reader = |_| Reader {
        shared: shared.clone(),
        port: port.clone(),
        overflowed: 0,
        steps: 0,
        scratch: Scratch::default(),
        sorted: Vec::new(),
        touched: BTreeSet::new(),
        patience: Duration::ZERO,
        next_step: Instant::now(),
    };
    _ = shared.first_reader.set(floodwatch_udp::start(&port, rhythm, (0..threads).map(reader).collect())?);
    Ok(port.address())
}

struct Reader {
    shared: Arc<Shared>,
    port: Arc<Port>,
    /// The kernel's wrapping count, as last read.
    overflowed: u32,
    steps: u8,
    scratch: Scratch,
    /// Each datagram's router, and its place in the batch.
    sorted: Vec<(Place, usize)>,
    /// The cells that have had datagrams in this sweep, or were not calm in the last.
    touched: BTreeSet<usize>,
    /// The least that any cell has.
    patience: Duration,
    next_step: Instant,
}

impl Reader {
    /// The judges' answers are read first, so that the turn which follows has them.
    fn pass_on(&mut self) {
        let (cells, now) = (self.shared.cells(), Instant::now());
        if now >= self.next_step {
            self.next_step = now + STEP;
            cells.step();
            self.touched.extend(0..cells.collector.cell_count());
        }
        // A revision may have taken a cell away since the sweep.
        self.touched.retain(|&cell| cell < cells.collector.cell_count());
        self.patience = LONGEST_PATIENCE;
        self.touched.retain(|&cell| {
            self.shared.attend(&cells, cell);
            let patience = cells.collector.patience(clock::now().mono, cell);
            self.patience = self.patience.min(patience);
            patience < LONGEST_PATIENCE
        });
    }
}

impl floodwatch_udp::Reader for Reader {
    /// A cell at a time: a lock for each datagram would make the processor wait out each cache miss alone.
    fn take(&mut self, datagrams: &[Datagram]) {
        let Self { shared, scratch, sorted, touched, .. } = self;
        let Cells { revision, collector, .. } = shared.cells();
        sorted.clear();
        let (clock, mut to_forward) = (clock::read(), Vec::new());
        for (index, datagram @ Datagram { bytes, origin, arrived, .. }) in datagrams.iter().enumerate() {
            match revision.directory.find(origin.ip(), bytes) {
                Some(place) => sorted.push((place, index)),
                None => shared.on_stranger(&revision.plan, clock.arrival(*arrived), datagram),
            }
        }
        sorted.sort_unstable_by_key(|&(place, index)| (place.cell, index));
        if let Some(tap) = &shared.tap {
            let mut heard = datagrams.iter().map(|&Datagram { bytes, origin, arrived, .. }| Heard {
                exporter: origin.ip(),
                port: origin.port(),
                at: clock.arrival(arrived),
                bytes,
            });
            tap.on_datagrams(clock.now, &mut heard);
        }
        let arrival = |&(place, index): &(Place, usize)| {
            let Datagram { bytes, arrived, origin, is_crowded } = datagrams[index];
            Arrival {
                router: place.router as usize,
                at: clock.arrival(arrived),
                port: origin.port(),
                bytes,
                is_crowded,
            }
        };
        let mut arrivals = Vec::with_capacity(sorted.len());
        for run in sorted.chunk_by(|a, b| a.0.cell == b.0.cell) {
            let cell = run[0].0.cell as usize;
            arrivals.clear();
            arrivals.extend(run.iter().map(arrival));
            // Copies are left out, so that collectors that forward to each other make no loop.
            let on_new = |turn: usize| {
                let Datagram { bytes, origin, .. } = &datagrams[run[turn].1];
                to_forward.extend(
                    shared.forwarder.is_some().then(|| ((origin.ip(), origin.port()).into(), bytes.to_vec())),
                );
            };
            collector.on_datagrams(clock.now, cell, &arrivals, scratch, on_new);
            touched.insert(cell);
        }
        let count = to_forward.len() as u64;
        if shared.forwarder.as_ref().is_some_and(|forwarder| forwarder.try_send(to_forward).is_err()) {
            shared.unforwarded.fetch_add(count, Relaxed);
        }
    }

    fn swept(&mut self) {
        self.pass_on();
    }

    fn patience(&self) -> Option<Duration> {
        Some(self.patience)
    }

    /// In calm, one thread reads all that has gathered, and the weighers then take it in one turn.
    fn slack(&self) -> Duration {
        self.patience.saturating_sub(LONGEST_PATIENCE / 2)
    }

    fn step(&mut self) {
        self.steps = self.steps.wrapping_add(1);
        if self.steps == 0 {
            let before = std::mem::replace(&mut self.overflowed, self.port.overflowed());
            self.shared.overflowed.fetch_add(self.overflowed.wrapping_sub(before).into(), Relaxed);
        }
    }
}
