//! The scribe's thread, which encodes the checkpoints.
//!
//! The ledger awaits only the last checkpoint that it has asked for. So there is one place on the way in and one on the way
//! out, and in each a later checkpoint replaces any that has not been taken.

use std::sync::{Arc, mpsc};
use std::{io, thread};

use bytes::Bytes;
use floodwatch_ledger::Link;
use floodwatch_node::ScribeTask;
use parking_lot::Mutex;
use tokio::sync::Notify;

pub struct Scribe {
    places: Arc<Places>,
    calls: mpsc::SyncSender<()>,
}

#[derive(Default)]
struct Places {
    task: Mutex<Option<ScribeTask>>,
    checkpoint: Mutex<Option<(Link, Bytes)>>,
    is_done: Notify,
}

impl Scribe {
    pub fn start() -> io::Result<Self> {
        let ((calls, called), places) = (mpsc::sync_channel(1), Arc::<Places>::default());
        let own = places.clone();
        let work = move || {
            crate::priority::give_way();
            for task in called.into_iter().filter_map(|()| own.task.lock().take()) {
                let checkpoint = task.run();
                *own.checkpoint.lock() = Some(checkpoint);
                own.is_done.notify_one();
            }
        };
        thread::Builder::new().name("scribe".into()).spawn(work).map(|_| Self { places, calls })
    }

    pub fn run(&self, task: ScribeTask) {
        *self.places.task.lock() = Some(task);
        _ = self.calls.try_send(());
    }

    pub async fn next_checkpoint(&self) -> Option<(Link, Bytes)> {
        self.places.is_done.notified().await;
        self.places.checkpoint.lock().take()
    }
}
