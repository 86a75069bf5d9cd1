//! The scribe's thread, which makes the checkpoints and lists the open attacks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, thread};

use bytes::Bytes;
use floodwatch_ledger::Link;
use floodwatch_node::{OpenAttacks, Scribe, ScribeTask};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// However many readers ask, lists take one part in so many of the thread's time.
const LISTS_PART: u32 = 3;
/// Nearly all are slots, of a megabyte at most. A checkpoint of 100,000 attacks holds up some dozens.
const MOST_WAITING: usize = 1024;

/// The ledger awaits only the last checkpoint that it has asked for, so a later one replaces any that is not yet taken.
pub type Checkpoints = watch::Receiver<Option<(Link, Bytes)>>;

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
    checkpoints: watch::Sender<Option<(Link, Bytes)>>,
    is_list_wanted: Arc<AtomicBool>,
}

pub fn channel() -> (ScribeHandle, ScribeThread) {
    let (sender, receiver) = mpsc::channel(MOST_WAITING);
    let (publish, lists) = watch::channel(List { attacks: None, next_at: Instant::now() });
    let is_list_wanted = Arc::new(AtomicBool::new(false));
    (
        ScribeHandle { tasks: sender, lists, is_list_wanted: is_list_wanted.clone() },
        ScribeThread {
            tasks: receiver,
            lists: publish,
            checkpoints: watch::Sender::new(None),
            is_list_wanted,
        },
    )
}

impl ScribeHandle {
    /// It waits only if the scribe is far behind. The server then counts as paused, until that has caught up a little.
    pub async fn run(&self, task: ScribeTask) {
        _ = self.tasks.send(Task::FromNode(task)).await;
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
            if !lists.has_changed().ok()? && !self.is_list_wanted.load(SeqCst) {
                // The place comes first, since a reader that hangs up must not leave the list wanted and not asked for.
                let place = self.tasks.reserve().await.ok()?;
                if !self.is_list_wanted.swap(true, SeqCst) {
                    place.send(Task::List);
                }
            }
            lists.changed().await.ok()?;
            lists.borrow().attacks.as_ref()?;
        }
    }
}

impl ScribeThread {
    /// The thread never waits for the node, which may be waiting for it.
    pub fn start(mut self, mut scribe: Scribe) -> io::Result<Checkpoints> {
        let checkpoints = self.checkpoints.subscribe();
        let work = move || {
            while let Some(task) = self.tasks.blocking_recv() {
                match task {
                    Task::FromNode(task) => {
                        if let Some(checkpoint) = scribe.run(task) {
                            self.checkpoints.send_replace(Some(checkpoint));
                        }
                    }
                    Task::List => self.list(&scribe),
                }
            }
        };
        thread::Builder::new().name("scribe".into()).spawn(work).map(|_| checkpoints)
    }

    fn list(&self, scribe: &Scribe) {
        self.is_list_wanted.store(false, SeqCst);
        let (began, attacks) = (Instant::now(), scribe.open_attacks());
        self.lists.send_replace(List { attacks, next_at: began + began.elapsed() * LISTS_PART });
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_node_waits_for_a_scribe_that_is_far_behind_and_never_the_scribe_for_the_node() {
    use futures_util::FutureExt;
    use tokio::task::unconstrained;

    let (handle, thread) = channel();
    let is_taken = || unconstrained(handle.run(ScribeTask::TakeCheckpoint)).now_or_never().is_some();
    assert_eq!((0..2 * MOST_WAITING).take_while(|_| is_taken()).count(), MOST_WAITING);
    let mut checkpoints = thread.start(Scribe::default()).unwrap();
    for _ in 0..4 * MOST_WAITING {
        handle.run(ScribeTask::TakeCheckpoint).await;
    }
    checkpoints.wait_for(Option::is_some).await.unwrap();
}
