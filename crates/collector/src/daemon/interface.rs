//! The thread of a vantage that captures packets.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use floodwatch_model::link::Abstention;
use floodwatch_model::sample::Delivery;

use super::clock;
use super::shared::Shared;
use crate::capture::{Capture, Captured};

/// Packets gather for this long between reads, since waking for each costs more than it does.
const GATHER: Duration = Duration::from_millis(1);
const STEP_MS: u8 = 10;

/// Ends only if the socket fails.
pub(super) fn watch(mut capture: Capture, shared: &Shared) -> io::Result<()> {
    let mut watched = Err(Abstention::NoSamples);
    loop {
        let (captured, to) = (capture.read()?, clock::read().now.mono);
        let revision = shared.revision.read();
        let mut cell = revision.cells[0].state.lock();
        if let (Ok(from), Some(Captured { samples, dropped, .. })) = (watched, &captured) {
            cell.reporter.on_delivery(0, &Delivery { from, to, samples, is_slow: false });
            shared.overflowed.fetch_add(*dropped, Relaxed);
        }
        watched = captured.as_ref().map(|_| to).ok_or(Abstention::NoSamples);
        cell.captured = Some(watched);
        drop(cell);
        revision.step();
        let tunnel_ends = revision.tunnel_ends.clone();
        drop(revision);
        if captured.is_none_or(|captured| captured.is_drained) {
            thread::sleep(GATHER);
            capture.wait(STEP_MS);
        }
        capture.tunnel_ends = tunnel_ends;
    }
}
