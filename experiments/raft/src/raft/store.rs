//! openraft's log and state machine. Syncs overlap, and applying needs none: the best case for it.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex};

use futures_util::{Stream, TryStreamExt};
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::{EntryPayload, LogState, RaftLogReader, RaftSnapshotBuilder};
use tokio::task::JoinHandle;

use super::Types;
use crate::world::World;

#[derive(Clone, Default)]
pub struct Disk {
    vote: Option<VoteOf<Types>>,
    log: BTreeMap<u64, EntryOf<Types>>,
    /// How often this member has voted for itself in a new term.
    pub campaigns: u64,
}

#[derive(Clone)]
pub struct Reader(pub Arc<Mutex<Disk>>);

pub struct Log {
    pub me: usize,
    pub world: Arc<World>,
    pub disk: Reader,
    pub last_sync: Option<JoinHandle<()>>,
}

impl RaftLogReader<Types> for Reader {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.0.lock().unwrap().log.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.0.lock().unwrap().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Reader;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.disk.0.lock().unwrap().log.values().last().map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: None, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Reader {
        self.disk.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.world.sync(self.me).await;
        let mut disk = self.disk.0.lock().unwrap();
        disk.vote = Some(*vote);
        disk.campaigns += u64::from(!vote.committed && vote.leader_id.node_id == self.me);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
    {
        self.disk.0.lock().unwrap().log.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)));
        let (me, world, earlier) = (self.me, self.world.clone(), self.last_sync.take());
        self.last_sync = Some(tokio::spawn(async move {
            world.sync(me).await;
            if let Some(earlier) = earlier {
                _ = earlier.await;
            }
            callback.io_completed(Ok(()));
        }));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.disk.0.lock().unwrap().log.retain(|&index, _| last.is_some_and(|last| index <= last.index));
        Ok(())
    }

    async fn purge(&mut self, _: LogIdOf<Types>) -> io::Result<()> {
        Err(no_snapshots())
    }
}

/// The first record in the log with the next number is the verdict. It is rebuilt at each start.
#[derive(Clone)]
pub struct Verdicts {
    pub me: usize,
    pub world: Arc<World>,
    pub seq: u64,
}

impl RaftStateMachine<Types> for Verdicts {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok(Default::default())
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            if let EntryPayload::Normal(record) = entry.payload
                && record.seq == self.seq + 1
            {
                self.seq = record.seq;
                self.world.learn(self.me, record);
            }
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        Err(no_snapshots())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(None)
    }
}

impl RaftSnapshotBuilder<Types> for Verdicts {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        Err(no_snapshots())
    }
}

pub fn no_snapshots() -> io::Error {
    io::Error::other("the log is kept whole")
}
