//! The thread of a vantage that captures packets.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use floodwatch_model::sample::Delivery;

use super::clock;
use super::shared::Shared;
use crate::capture::{Capture, Captured};

/// Packets gather for this long between reads, since waking for each costs more than it does.
const GATHER: Duration = Duration::from_millis(1);
const STEP_MS: u8 = 10;

/// Ends only if the socket fails.
pub(super) fn watch(mut capture: Capture, shared: &Arc<Shared>) -> io::Result<()> {
    let mut watched_until = None;
    loop {
        let (captured, to) = (capture.read()?, clock::now().mono);
        let from = std::mem::replace(&mut watched_until, captured.as_ref().map(|_| to));
        let delivery = from.zip(captured.as_ref()).map(|(from, Captured { samples, dropped, .. })| {
            shared.overflowed.fetch_add(*dropped, Relaxed);
            Delivery { from, to, samples, is_slow: false }
        });
        let cells = shared.cells();
        match delivery {
            Some(delivery) => cells.collector.on_counted(0, &[(0, delivery, None)]),
            None => cells.collector.on_blind(0, 0),
        }
        cells.step();
        (0..cells.collector.cell_count()).for_each(|cell| shared.attend(&cells, cell));
        let tunnel_ends = cells.revision.tracking.tunnel_ends.clone();
        drop(cells);
        if captured.is_none_or(|captured| captured.is_drained) {
            thread::sleep(GATHER);
            capture.wait(STEP_MS);
        }
        capture.tunnel_ends = tunnel_ends;
    }
}
