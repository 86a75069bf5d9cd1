//! A thread that weighs one collector's samples, as the daemon has for each cell. Link pages then never wait for that.
//!
//! It goes by the fleet's clock, which runs on meanwhile. So the time that weighing takes does delay its own pages.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use floodwatch_collector::tracking::Collector;
use floodwatch_model::time::Now;

/// As often as the daemon's readers usually wake it while a key has risen.
const GATHER: Duration = Duration::from_millis(4);
const NO_PANIC: &str = "a collector does not panic";

pub(super) struct Weigher {
    clock: Arc<Mutex<Now>>,
    wakes: SyncSender<()>,
    /// Each with its judges.
    pub pages: Receiver<(Vec<usize>, Vec<u8>)>,
    thread: JoinHandle<()>,
}

impl Weigher {
    pub fn start(collector: Arc<Collector>, now: Now) -> Self {
        let ((wakes, woken), (sent, pages)) = (mpsc::sync_channel(1), mpsc::channel());
        let clock = Arc::new(Mutex::new(now));
        let own_clock = clock.clone();
        let thread = thread::spawn(move || {
            let now = || *own_clock.lock().expect(NO_PANIC);
            for () in woken {
                while collector.weigh(now, 0, |judges, page| _ = sent.send((judges.to_vec(), page.to_vec())))
                {
                }
                thread::sleep(GATHER);
            }
        });
        Self { clock, wakes, pages, thread }
    }

    /// No sample may be newer than that.
    pub fn set_clock(&self, now: Now) {
        *self.clock.lock().expect(NO_PANIC) = now;
    }

    pub fn wake(&self) {
        _ = self.wakes.try_send(());
    }

    pub fn stop(self) {
        drop(self.wakes);
        self.thread.join().expect(NO_PANIC);
    }
}
