//! What each contender is put through.

use std::sync::Arc;

use tokio::time::{Instant, sleep, sleep_until};

use crate::world::{Contender, MEMBERS, Record, World, in_ms, ms};

/// From a flood's onset to a judge's finding, but for the report's hop.
const DETECTION_MS: f64 = 70.0;
/// The members' judges reach their findings within this of each other.
const SPREAD_MS: f64 = 2.0;
/// A record that takes longer counts as never learned.
const PATIENCE_MS: f64 = 5_000.0;

/// What the deadline leaves for the ledger, after detection and the hops of the report and the stream.
pub fn budget_ms(rtt_ms: f64) -> f64 {
    150.0 + 10.0 + 4.0 * rtt_ms - DETECTION_MS - rtt_ms
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Killed,
    Paused,
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    Normal,
    LeaderAtOnset(Fault),
    FollowerAtOnset(Fault),
    /// The leader is killed at any time in the round trip and two syncs that follow the proposal.
    LeaderInMidCommit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Intact,
    Wiped,
    RolledBack,
}

pub struct Aftermath {
    /// The committed record's number went to another record.
    pub lost: bool,
    /// The member that was behind learned nothing in the 2 s before the heal.
    pub waited: bool,
    /// After the heal, some member could not learn a further record.
    pub stuck: bool,
}

pub struct Trial<C> {
    pub world: Arc<World>,
    pub cluster: C,
}

impl<C: Contender> Trial<C> {
    /// Starts three members, and has them agree on record 1.
    async fn boot(&mut self) {
        for member in MEMBERS {
            self.cluster.start(member, C::Disk::default(), true).await;
        }
        let proposed = self.propose(&MEMBERS, 1).await;
        self.wait(&MEMBERS, 1, proposed).await;
        sleep(ms(100.0 + 4.0 * self.world.rtt_ms + 100.0 * self.world.random())).await;
    }

    /// Each member proposes a record of its own. Returns when the first did.
    async fn propose(&self, members: &[usize], seq: u64) -> Instant {
        let began = Instant::now();
        let mut order = members.to_vec();
        order.sort_by_cached_key(|_| self.world.random().to_bits());
        for member in order {
            self.cluster.propose(member, Record { seq, mark: (1e9 * self.world.random()) as u64 });
            sleep(ms(SPREAD_MS / 2.0 * self.world.random())).await;
        }
        began
    }

    /// Milliseconds from `since` until the last of these members has learned the record.
    async fn wait(&self, members: &[usize], seq: u64, since: Instant) -> f64 {
        while since.elapsed() < ms(PATIENCE_MS) {
            let times: Option<Vec<_>> = members.iter().map(|&m| self.world.learned_at(m, seq)).collect();
            match times.and_then(|times| times.into_iter().max()) {
                Some(last) => return in_ms(last - since),
                None => sleep(ms(5.0)).await,
            }
        }
        f64::INFINITY
    }

    /// Milliseconds from the first proposal to the slowest surviving member's learning the result.
    pub async fn commit(mut self, case: Case) -> f64 {
        self.boot().await;
        let victim = (self.cluster.leader() + usize::from(matches!(case, Case::FollowerAtOnset(_)))) % 3;
        let others = [(victim + 1) % 3, (victim + 2) % 3];
        if let Case::LeaderAtOnset(fault) | Case::FollowerAtOnset(fault) = case {
            match fault {
                Fault::Killed => self.cluster.kill(victim).await,
                Fault::Paused => self.world.pause(victim, ms(PATIENCE_MS)),
                Fault::CutOff => self.world.cut_off(victim, true),
            }
            sleep(ms(DETECTION_MS + self.world.rtt_ms / 2.0)).await;
        }
        let proposed = self.propose(&MEMBERS, 2).await;
        if case == Case::LeaderInMidCommit {
            sleep_until(proposed + ms((self.world.rtt_ms + 4.0) * self.world.random())).await;
            self.cluster.kill(victim).await;
        }
        self.wait(if case == Case::Normal { &MEMBERS } else { &others }, 2, proposed).await
    }

    /// Commits a record a second, while each member stalls now and then for spans drawn from `stall_ms`.
    /// Returns the elections, and each commit's time. A reader follows two servers, so one member that is
    /// stalled delays nobody: the time is that of the second member to learn.
    pub async fn stalls(mut self, seconds: u64, every_ms: f64, stall_ms: fn(f64) -> f64) -> (u64, Vec<f64>) {
        self.boot().await;
        for member in MEMBERS {
            let world = self.world.clone();
            tokio::spawn(async move {
                loop {
                    sleep(ms(world.exponential(every_ms))).await;
                    world.pause(member, ms(stall_ms(world.random())));
                    world.awake(member).await;
                }
            });
        }
        let (before, began, mut times) = (self.cluster.elections(), Instant::now(), Vec::new());
        for second in 0..seconds {
            sleep_until(began + ms(1_000.0 * second as f64)).await;
            let proposed = self.propose(&MEMBERS, second + 2).await;
            let mut quickest_pair = f64::INFINITY;
            for pair in [[0, 1], [0, 2], [1, 2]] {
                quickest_pair = quickest_pair.min(self.wait(&pair, second + 2, proposed).await);
            }
            times.push(quickest_pair);
        }
        (self.cluster.elections() - before, times)
    }

    /// Two members commit a record while the third is cut off. One of the two restarts on a harmed disk,
    /// and, if `outage`, the other is cut off for 2 s just as the third comes back. Then all is healed.
    pub async fn bad_disk(mut self, harm: Harm, outage: bool) -> Aftermath {
        self.boot().await;
        let leader = self.cluster.leader();
        let (harmed, behind) = ((leader + 1) % 3, (leader + 2) % 3);
        let old_disk = self.cluster.disk(harmed);
        self.world.cut_off(behind, true);
        let proposed = self.propose(&[leader, harmed], 2).await;
        assert!(self.wait(&[leader, harmed], 2, proposed).await.is_finite(), "a majority commits");

        self.cluster.kill(harmed).await;
        self.world.cut_off(leader, outage);
        sleep(ms(100.0)).await;
        let disk = match harm {
            Harm::Intact => self.cluster.disk(harmed),
            Harm::Wiped => C::Disk::default(),
            Harm::RolledBack => old_disk,
        };
        self.cluster.start(harmed, disk, false).await;
        self.world.cut_off(behind, false);
        self.propose(&[behind], 2).await;
        sleep(ms(2_000.0)).await;
        let waited = self.world.learned_at(behind, 2).is_none();

        self.world.cut_off(leader, false);
        sleep(ms(2_000.0)).await;
        let proposed = self.propose(&MEMBERS, 3).await;
        let stuck = self.wait(&MEMBERS, 3, proposed).await.is_infinite();
        Aftermath { lost: self.world.forked(2), waited, stuck }
    }
}
