//! Sets up clusters, and does to them what operators and faults do.

use std::time::Duration;

use bytes::Bytes;
use floodwatch_ledger::{MemoryStore, Standing};
use floodwatch_modelcheck::cluster::{Cluster, Pace};
use floodwatch_modelcheck::server::{Input, Server, Shape};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

pub fn lan() -> Pace {
    Pace::new(MS / 5, MS / 10)
}

pub fn wan() -> Pace {
    Pace::new(MS * 31, MS * 3)
}

pub fn ready(shape: Shape) -> Cluster {
    Cluster::ready(shape, lan(), Pace::new(MS, MS), 1)
}

pub fn with_checkpoints(members: usize, learners: usize) -> Shape {
    Shape { slots_per_checkpoint: Some(4), ..Shape::new(members, learners) }
}

/// Whether an entry that `member` proposes is chosen there in time.
pub fn commits(cluster: &mut Cluster, member: usize, within: Duration) -> bool {
    let entry = Bytes::from(format!("at {:?}", cluster.now));
    cluster.apply(member, Input::KeepProposing(entry.clone()));
    let is_chosen = cluster.run_until(within, |c| {
        let known = c.servers[member].ledger.head().number as usize;
        c.promises.shown.iter().take(known).any(|slot| slot.entries().contains(&entry))
    });
    cluster.servers[member].standing_entries.clear();
    assert_eq!(cluster.promises.breach, None);
    is_chosen
}

pub fn commit(cluster: &mut Cluster, member: usize, slots: u32) {
    for mark in 0..slots {
        let before = cluster.servers[member].seq();
        cluster.apply(member, Input::Propose(mark));
        assert!(cluster.run_until(SECOND, |c| c.servers[member].seq() > before));
    }
    cluster.run_for(SECOND / 2);
}

pub fn restart(cluster: &mut Cluster, server: usize, disk: Option<MemoryStore>) {
    cluster.apply(server, Input::Restart { disk, nonce: cluster.now.as_nanos() as u64 });
}

pub fn wipe(cluster: &mut Cluster, server: usize) {
    restart(cluster, server, Some(MemoryStore::default()));
}

pub fn cut_off(cluster: &mut Cluster, servers: &[usize]) {
    cluster.open_only(lan(), |from, to| !servers.contains(&from) && !servers.contains(&to));
}

pub fn assert_whole(cluster: &mut Cluster) {
    assert!(cluster.run_until(10 * SECOND, Cluster::is_at_rest));
    assert_eq!(cluster.promises.breach, None);
    for server in &cluster.servers {
        assert!(server.disk.slots.values().eq(&cluster.promises.shown), "{}", server.summary());
    }
}

pub fn standings(cluster: &Cluster) -> Vec<Standing> {
    cluster.servers.iter().map(Server::standing).collect()
}
