//! The scribe's thread, which makes the checkpoints and lists the open attacks.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use floodwatch_node::{OpenAttacks, Scribe, ScribeTask};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::input::Input;

/// However many readers ask, lists take one part in so many of the thread's time.
const LISTS_PART: u32 = 3;

enum Task {
    FromNode(ScribeTask),
    /// At most one waits.
    List,
}

struct List {
    attacks: Option<OpenAttacks>,
    next_at: Instant,
}

#[derive(Clone)]
pub struct ScribeHandle {
    tasks: mpsc::Sender<Task>,
    lists: watch::Receiver<List>,
    is_list_wanted: Arc<AtomicBool>,
}

pub struct ScribeThread {
    tasks: mpsc::Receiver<Task>,
    lists: watch::Sender<List>,
    is_list_wanted: Arc<AtomicBool>,
}

pub fn channel() -> (ScribeHandle, ScribeThread) {
    let (sender, receiver) = mpsc::channel();
    let (publish, lists) = watch::channel(List { attacks: None, next_at: Instant::now() });
    let is_list_wanted = Arc::new(AtomicBool::new(false));
    (
        ScribeHandle { tasks: sender, lists, is_list_wanted: is_list_wanted.clone() },
        ScribeThread { tasks: receiver, lists: publish, is_list_wanted },
    )
}

impl ScribeHandle {
    /// Never waits.
    pub fn run(&self, task: ScribeTask) {
        _ = self.tasks.send(Task::FromNode(task));
    }

    /// As of a slot that the node has shown, or a later one. None until the server holds a ledger.
    pub async fn open_attacks(&self, slot: u64) -> Option<OpenAttacks> {
        let mut lists = self.lists.clone();
        loop {
            let next_at = match &*lists.borrow_and_update() {
                List { attacks: Some(attacks), .. } if attacks.last_slot() >= slot => {
                    return Some(attacks.clone());
                }
                List { next_at, .. } => *next_at,
            };
            if next_at > Instant::now() {
                sleep_until(next_at).await;
            }
            if !lists.has_changed().ok()? && !self.is_list_wanted.swap(true, SeqCst) {
                _ = self.tasks.send(Task::List);
            }
            lists.changed().await.ok()?;
            lists.borrow().attacks.as_ref()?;
        }
    }
}

impl ScribeThread {
    /// The checkpoints go to `inputs`.
    pub fn start(self, mut scribe: Scribe, inputs: tokio::sync::mpsc::Sender<Input>) -> io::Result<()> {
        let work = move || {
            for task in &self.tasks {
                match task {
                    Task::FromNode(task) => {
                        if let Some((link, state)) = scribe.run(task) {
                            _ = inputs.blocking_send(Input::Checkpoint(link, state));
                        }
                    }
                    Task::List => self.list(&scribe),
                }
            }
        };
        thread::Builder::new().name("scribe".into()).spawn(work).map(drop)
    }

    fn list(&self, scribe: &Scribe) {
        self.is_list_wanted.store(false, SeqCst);
        let (began, attacks) = (Instant::now(), scribe.open_attacks());
        self.lists.send_replace(List { attacks, next_at: began + began.elapsed() * LISTS_PART });
    }
}
