//! The open attacks as a controller follows them.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_client::{AttackFeed, AttackUpdate, Client};
use tokio::time::timeout;

use crate::fake_cluster::{FakeCluster, Mode, TOKEN};
use crate::harness::{A, B};
use crate::support::PATIENCE;

const C: &str = "192.0.2.0/24";

struct Reader {
    feed: AttackFeed,
    cluster: FakeCluster,
    /// Every victim that was ever shown as open.
    shown: BTreeSet<String>,
    restores: usize,
}

impl Reader {
    fn new(cluster: FakeCluster) -> Self {
        let client = Client::new(&cluster.urls, Some(TOKEN), None).unwrap();
        let feed = cluster.runtime.block_on(async { AttackFeed::new(&client) });
        Self { feed, cluster, shown: BTreeSet::new(), restores: 0 }
    }

    /// Until exactly these are open, and a stream is live.
    #[track_caller]
    fn until_open(&mut self, victims: &[&str]) {
        let wanted: BTreeSet<_> = victims.iter().map(ToString::to_string).collect();
        let follow = async {
            loop {
                let update = self.feed.next().await;
                self.restores += usize::from(matches!(update, AttackUpdate::Restored(_)));
                let Some(open) = self.feed.open() else { continue };
                let open: BTreeSet<_> =
                    open.values().map(|attack| attack.victim.unwrap().to_string()).collect();
                self.shown.extend(open.clone());
                if open == wanted && self.feed.is_current() && matches!(update, AttackUpdate::Statuses) {
                    return;
                }
            }
        };
        let followed = self.cluster.runtime.block_on(async { timeout(PATIENCE, follow).await });
        assert!(followed.is_ok(), "gave up waiting for {victims:?}: {:?}", self.feed.open());
    }
}

#[test]
fn starts_with_what_is_open_and_never_shows_what_ended_during_an_outage() {
    let cluster = FakeCluster::start();
    cluster.attack("r0", &[A]);
    cluster.attack("r0", &[A, B]);
    cluster.world().replays_slowly = true;
    let mut reader = Reader::new(cluster);
    reader.until_open(&[A, B]);
    reader.cluster.attack("r0", &[B]);
    reader.until_open(&[B]);
    for (fault, then) in [(Mode::Down, A), (Mode::CutOff, B)] {
        reader.cluster.world().modes = [fault; 3];
        let is_noticed = async {
            while !matches!(reader.feed.next().await, AttackUpdate::Trouble(_)) {}
            timeout(Duration::from_millis(300), async {
                loop {
                    reader.feed.next().await;
                }
            })
            .await
        };
        _ = reader.cluster.runtime.block_on(is_noticed);
        reader.cluster.attack("r0", &[C]);
        reader.cluster.attack("r0", &[then]);
        reader.cluster.world().modes = [Mode::Up; 3];
        reader.until_open(&[then]);
    }
    assert!(!reader.shown.contains(C) && reader.restores == 0);
}

#[test]
fn starts_over_after_a_recovery_or_a_rollback() {
    for identity in [1, 0] {
        let mut reader = Reader::new(FakeCluster::start());
        for victim in [A, B, A] {
            reader.cluster.attack("r0", &[victim]);
            reader.until_open(&[victim]);
        }
        let mut world = reader.cluster.world();
        world.identity = identity;
        world.ledger.truncate(2);
        drop(world);
        reader.cluster.attack("r0", &[C]);
        reader.until_open(&[C]);
        while reader.restores == 0 {
            reader.until_open(&[C]);
        }
        reader.cluster.attack("r0", &[B]);
        reader.until_open(&[B]);
    }
}

#[test]
fn a_link_too_slow_for_the_stream_still_brings_the_last_region() {
    let mut reader = Reader::new(FakeCluster::start());
    reader.until_open(&[]);
    reader.cluster.world().replays_slowly = true;
    // A replay of these would take five minutes.
    reader.cluster.world().pace = Some(Duration::from_secs(1));
    reader.cluster.world().modes = [Mode::Down; 3];
    let is_noticed = async { while !matches!(reader.feed.next().await, AttackUpdate::Trouble(_)) {} };
    reader.cluster.runtime.block_on(is_noticed);
    for _ in 0..300 {
        reader.cluster.attack("r0", &[A]);
        reader.cluster.clear("r0");
    }
    reader.cluster.attack("r1", &[B]);
    reader.cluster.world().modes = [Mode::Up; 3];
    reader.until_open(&[B]);
}

#[test]
fn a_verdicts_age_does_not_depend_on_the_readers_clock() {
    let cluster = FakeCluster::start();
    let mut world = cluster.world();
    (world.readers_ahead, world.last_epoch) = (Duration::from_hours(1), 0);
    world.ledger.iter_mut().zip(1..).for_each(|(verdict, epoch)| verdict.epoch.0 = epoch);
    drop(world);
    let mut reader = Reader::new(cluster);
    let age = loop {
        reader.cluster.attack("r0", &[A]);
        reader.until_open(&[A]);
        reader.cluster.clear("r0");
        // On a stalled machine the verdict may come as part of a replay, which has no age.
        let ended = async {
            loop {
                match reader.feed.next().await {
                    AttackUpdate::Verdict { age, .. } => return Some(age),
                    AttackUpdate::Replaced => return None,
                    _ => {}
                }
            }
        };
        if let Some(age) = reader.cluster.runtime.block_on(async { timeout(PATIENCE, ended).await }).unwrap()
        {
            break age;
        }
    };
    assert!(age < PATIENCE, "{age:?}");
}
