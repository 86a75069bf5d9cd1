//! The judges' work that no report prompts: timers, views and notes. It has its own thread, so that a
//! round of notes never keeps a reader from the lanes.

use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use floodwatch_model::note::Note;
use floodwatch_model::report::DropReason;
use floodwatch_model::time::{LEASE, Mono};

use super::{Bench, Ingest};
use crate::driver::Input;

const STEP: Duration = Duration::from_millis(10);
const VIEW_EVERY: Duration = Duration::from_millis(250);

pub fn run(ingest: &Ingest) {
    let (mut kernel, mut notes, mut views_due) = (KernelDrops::default(), Vec::new(), Mono::default());
    loop {
        let began = ingest.clock.now().mono;
        let with_views = began >= views_due;
        if with_views {
            views_due = began + VIEW_EVERY;
            kernel.count(ingest, began);
        }
        for (bench, (_, relearn)) in ingest.benches.iter().zip(&ingest.relearn) {
            let mut bench = bench.lock();
            let now = ingest.clock.now();
            if now.mono >= bench.judge.next_poll() {
                ingest.poll(&mut bench);
            }
            let Bench { judge, sources } = &mut *bench;
            if relearn.swap(false, Ordering::Relaxed) {
                judge.relearn(now);
            }
            if with_views {
                _ = ingest.inputs.try_send(Input::View(judge.view(now)));
            }
            let overloaded = now.mono < kernel.overloaded_until;
            judge.notes(now, overloaded, |seat, note| notes.extend(sources[seat].map(|to| (to, note))));
        }
        notes.drain(..).for_each(|(to, note)| send(ingest, to, &note));
        thread::sleep(STEP);
    }
}

fn send(ingest: &Ingest, to: SocketAddr, note: &Note) {
    let sealed = ingest.authenticator.seal_note(note);
    // Lanes take turns, since each has its own small buffer for sending.
    let lane = &ingest.sockets.lanes[note.vantage.0 as usize % ingest.sockets.lanes.len()];
    if sealed.is_some_and(|sealed| lane.send_to(&sealed, to).is_ok()) {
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
