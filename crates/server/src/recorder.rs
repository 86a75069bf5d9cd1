//! The recorder's thread. All work that grows with a campaign is done here, so that none holds up a vote or a lease.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use floodwatch_node::{OpenAttacks, Recorder, Round};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::ingest::Ingest;
use crate::input::Input;

/// A reader waits this long for the sizes now. After that it gets the last that were known.
const SIZES_PATIENCE: Duration = Duration::from_millis(100);
/// A list serves readers for so many times as long as it took to make. So they get a twentieth of the thread at most.
const LIST_LIFE: u32 = 20;

/// At most one of each kind waits, so their queue needs no bound.
enum Task {
    Round(Box<Round>),
    List,
}

#[derive(Clone)]
struct List {
    attacks: Option<Arc<OpenAttacks>>,
    fresh_until: Instant,
}

#[derive(Clone)]
pub struct RecorderHandle {
    tasks: mpsc::Sender<Task>,
    lists: watch::Receiver<List>,
    is_list_wanted: Arc<AtomicBool>,
}

pub struct RecorderThread {
    tasks: mpsc::Receiver<Task>,
    lists: watch::Sender<List>,
    is_list_wanted: Arc<AtomicBool>,
    inputs: tokio::sync::mpsc::Sender<Input>,
}

/// The outcomes go to `inputs`.
pub fn channel(inputs: tokio::sync::mpsc::Sender<Input>) -> (RecorderHandle, RecorderThread) {
    let (sender, receiver) = mpsc::channel();
    let (publish, lists) = watch::channel(List { attacks: None, fresh_until: Instant::now() });
    let is_list_wanted = Arc::new(AtomicBool::new(false));
    (
        RecorderHandle { tasks: sender, lists, is_list_wanted: is_list_wanted.clone() },
        RecorderThread { tasks: receiver, lists: publish, is_list_wanted, inputs },
    )
}

impl RecorderHandle {
    /// Never waits.
    pub fn run(&self, round: Round) {
        _ = self.tasks.send(Task::Round(round.into()));
    }

    /// With their sizes. They may be of an earlier slot than the node's.
    pub async fn open_attacks(&self) -> Option<Arc<OpenAttacks>> {
        let mut lists = self.lists.clone();
        if lists.borrow_and_update().fresh_until <= Instant::now() {
            if !self.is_list_wanted.swap(true, SeqCst) {
                _ = self.tasks.send(Task::List);
            }
            _ = timeout(SIZES_PATIENCE, lists.changed()).await;
        }
        lists.borrow().attacks.clone()
    }
}

impl RecorderThread {
    pub fn start(self, mut recorder: Recorder, ingest: Arc<Ingest>) -> io::Result<()> {
        let work = move || {
            for task in &self.tasks {
                match task {
                    Task::Round(round) => {
                        let mut outcome = recorder.run(*round);
                        let receipts = outcome.take_receipts();
                        _ = self.inputs.blocking_send(Input::Outcome(outcome.into()));
                        ingest.send_receipts(&receipts);
                    }
                    Task::List => self.list(&recorder),
                }
            }
        };
        thread::Builder::new().name("recorder".into()).spawn(work).map(drop)
    }

    fn list(&self, recorder: &Recorder) {
        self.is_list_wanted.store(false, SeqCst);
        let began = Instant::now();
        let attacks = recorder.open_attacks().map(Arc::new);
        self.lists.send_replace(List { attacks, fresh_until: began + began.elapsed() * LIST_LIFE });
    }
}
