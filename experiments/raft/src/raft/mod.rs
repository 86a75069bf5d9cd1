//! openraft, with every member forwarding its proposal to the leader.

mod network;
mod store;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, Mutex};

use openraft::async_runtime::WatchReceiver;
use openraft::{Config, EmptyNode, SnapshotPolicy};
use tokio::time::timeout;

use self::network::{Link, Running};
use self::store::{Disk, Log, Reader, Verdicts};
use crate::world::{Contender, MEMBERS, Record, World, ms};

/// How often a proposal is sent again, besides at once when the leader changes.
const RETRY_MS: f64 = 5.0;
const HEARTBEAT_MS: f64 = 2.0;

openraft::declare_raft_types!(pub Types: D = Record, R = (), NodeId = usize, Node = EmptyNode);

type Raft = openraft::Raft<Types, Verdicts>;

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

/// A follower stands for election after a silence of `max_ms`, which is also the leader's lease, plus a
/// draw from `min_ms` to `max_ms`.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub min_ms: f64,
    pub max_ms: f64,
    pub pre_vote: bool,
}

impl fmt::Display for Tuning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "openraft {}-{} ms{}",
            self.min_ms,
            self.max_ms,
            if self.pre_vote { ", pre-vote" } else { "" }
        )
    }
}

impl Tuning {
    fn config(self) -> Config {
        let setting = |span| ms(span).as_millis() as u64;
        let config = Config {
            election_timeout_min: setting(self.min_ms),
            election_timeout_max: setting(self.max_ms),
            heartbeat_interval: setting(HEARTBEAT_MS),
            enable_pre_vote: Some(self.pre_vote),
            broadcast_submitted_on_append: Some(true),
            // Without it the leader panics when a follower comes back with less than it had.
            allow_log_reversion: Some(true),
            backoff: Some(format!("{0}ms {0}ms {0}ms", setting(HEARTBEAT_MS))),
            snapshot_policy: SnapshotPolicy::Never,
            ..Config::default()
        };
        config.validate().expect("the tuning is valid")
    }
}

pub struct OpenRaft {
    world: Arc<World>,
    tuning: Tuning,
    running: Running,
    disks: [Arc<Mutex<Disk>>; 3],
}

impl OpenRaft {
    pub fn new(world: &Arc<World>, tuning: Tuning) -> Self {
        Self { world: world.clone(), tuning, running: Running::default(), disks: Default::default() }
    }

    fn link(&self, from: usize) -> Link {
        Link { world: self.world.clone(), running: self.running.clone(), from, to: from }
    }
}

/// The members hold the links, and the links hold the members.
impl Drop for OpenRaft {
    fn drop(&mut self) {
        *self.running.lock().unwrap() = Default::default();
    }
}

impl Contender for OpenRaft {
    type Disk = Disk;

    async fn start(&mut self, me: usize, disk: Disk, first_boot: bool) {
        self.disks[me] = Arc::new(Mutex::new(disk));
        let log =
            Log { me, world: self.world.clone(), disk: Reader(self.disks[me].clone()), last_sync: None };
        let verdicts = Verdicts { me, world: self.world.clone(), seq: 0 };
        let raft = Raft::new(me, self.tuning.config().into(), self.link(me), log, verdicts).await;
        let raft = raft.expect("a store in memory opens");
        if first_boot && me == MEMBERS[2] {
            raft.initialize(BTreeSet::from(MEMBERS)).await.expect("the cluster is new");
        }
        self.running.lock().unwrap()[me] = Some(raft);
    }

    async fn kill(&mut self, member: usize) {
        let raft = self.running.lock().unwrap()[member].take();
        _ = raft.expect("it is running").shutdown().await;
    }

    fn disk(&self, member: usize) -> Disk {
        self.disks[member].lock().unwrap().clone()
    }

    fn propose(&self, me: usize, record: Record) {
        let Some(raft) = self.running.lock().unwrap()[me].clone() else { return };
        let (link, mut metrics) = (self.link(me), raft.server_metrics());
        tokio::spawn(async move {
            while link.world.learned_at(me, record.seq).is_none() {
                let leader = metrics.borrow_and_update().current_leader;
                let write = async move |raft: Raft| raft.client_write_ff(record, None).await;
                match leader {
                    Some(to) if to == me => _ = write(raft.clone()).await,
                    Some(to) => drop(Link { to, ..link.clone() }.call(write)),
                    None => {}
                }
                if let Ok(Err(_killed)) = timeout(ms(RETRY_MS), metrics.changed()).await {
                    return;
                }
            }
        });
    }

    fn leader(&self) -> usize {
        let running = self.running.lock().unwrap();
        let votes =
            running.iter().flatten().map(|raft| raft.server_metrics().borrow_watched().vote.leader_id);
        votes.max().expect("a member is running").node_id
    }

    fn elections(&self) -> u64 {
        self.disks.iter().map(|disk| disk.lock().unwrap().campaigns).sum()
    }
}
