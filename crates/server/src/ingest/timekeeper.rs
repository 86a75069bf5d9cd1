//! The judges' work that no report prompts: timers, views and notes.
//!
//! The first reader does it between sweeps. On a thread of its own it would pull every seat out of the
//! reader's cache in each tick.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwatch_model::note::Note;
use floodwatch_model::report::DropReason;
use floodwatch_model::time::{LEASE, Mono};

use super::origin::Origin;
use super::{Bench, Ingest};
use crate::driver::Input;

/// How often the timekeeper must run, even if no datagram comes.
pub const STEP: Duration = Duration::from_millis(10);
const VIEW_EVERY: Duration = Duration::from_millis(250);
/// A third of a millisecond's work, so that a round of notes never keeps the reader from the lanes.
const NOTES_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Timekeeper {
    kernel: KernelDrops,
    notes: VecDeque<(Origin, Note)>,
    step_due: Mono,
    views_due: Mono,
}

impl Timekeeper {
    /// Does what is due, and says whether that was all.
    pub fn work(&mut self, ingest: &Ingest) -> bool {
        let now = ingest.clock.now().mono;
        if now >= self.step_due {
            self.step_due = now + STEP;
            let with_views = now >= self.views_due;
            if with_views {
                self.views_due = now + VIEW_EVERY;
                self.kernel.count(ingest, now);
            }
            self.visit_judges(ingest, with_views);
        }
        self.notes
            .drain(..self.notes.len().min(NOTES_AT_ONCE))
            .for_each(|(to, note)| send(ingest, to, &note));
        self.notes.is_empty()
    }

    fn visit_judges(&mut self, ingest: &Ingest, with_views: bool) {
        // One round of notes at a time bounds the queue.
        let with_notes = self.notes.is_empty();
        for (bench, (_, relearn)) in ingest.benches.iter().zip(&ingest.relearn) {
            let mut bench = bench.lock();
            ingest.poll(&mut bench);
            let (Bench { judge, sources }, now) = (&mut *bench, ingest.clock.now());
            if relearn.swap(false, Ordering::Relaxed) {
                judge.relearn(now);
            }
            if with_views {
                _ = ingest.inputs.try_send(Input::View(judge.view(now)));
            }
            if with_notes {
                let overloaded = now.mono < self.kernel.overloaded_until;
                judge.notes(now, overloaded, |seat, note| {
                    self.notes.extend(sources[seat].map(|to| (to, note)))
                });
            }
        }
    }
}

fn send(ingest: &Ingest, to: Origin, note: &Note) {
    let sealed = ingest.authenticator.seal_note(note);
    // Lanes take turns, since each has its own small buffer for sending.
    let lane = &ingest.sockets.lanes[note.vantage.0 as usize % ingest.sockets.lanes.len()];
    if sealed.is_some_and(|sealed| to.answer(lane, &sealed).is_ok()) {
        ingest.metrics.notes.inc();
    }
}

/// The kernel's wrapping counts, as last read.
#[derive(Default)]
struct KernelDrops {
    overflowed: u32,
    filtered: [u32; DropReason::ALL.len()],
    /// Until then, loss is this server's own, and repeats would only add to it.
    overloaded_until: Mono,
}

impl KernelDrops {
    fn count(&mut self, ingest: &Ingest, now: Mono) {
        let rise = |last: &mut u32, count: u32| u64::from(count.wrapping_sub(std::mem::replace(last, count)));
        for (reason, count) in ingest.sockets.filtered() {
            ingest.metrics.filtered(reason).inc_by(rise(&mut self.filtered[reason as usize], count));
        }
        let overflowed = rise(&mut self.overflowed, ingest.sockets.overflowed());
        if overflowed > 0 {
            ingest.metrics.overflowed.inc_by(overflowed);
            self.overloaded_until = now + LEASE;
        }
    }
}
