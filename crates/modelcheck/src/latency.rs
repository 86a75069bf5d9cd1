//! How long a commit takes when every member proposes a different attack at about the same instant.

use std::time::Duration;

use floodwatch_ledger::Standing;
use floodwatch_model::verdict::Ruling;
use rand::Rng;

use crate::cluster::{Cluster, Pace};
use crate::server::{Input, Shape};

const SYNC: Duration = Duration::from_micros(500);
const PATIENCE: Duration = Duration::from_secs(30);

/// What happens to one member, drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    None,
    /// Dead, paused or cut off since before the proposals: the others cannot tell which.
    Gone,
    /// It goes at a random moment of the commit.
    GoesMidway,
    /// Each sync takes 500 ms.
    SlowDisk,
}

impl Trouble {
    pub const ALL: [Self; 4] = [Self::None, Self::Gone, Self::GoesMidway, Self::SlowDisk];
}

/// From the first proposal by an untroubled member until the last server that can hear has the verdict.
/// Proposals are spread over one round trip. Links vary by a tenth, and a sync takes 0.5 to 1 ms.
pub fn commit_time(members: usize, rtt: Duration, trouble: Trouble, seed: u64) -> Duration {
    let shape = Shape { members, learners: 1, bug: None };
    let mut cluster =
        Cluster::new(shape, Pace::new(rtt.mul_f64(0.475), rtt / 20), Pace::new(SYNC, SYNC), seed);
    assert!(cluster.run_until(PATIENCE, |c| c.servers.iter().all(|s| s.standing() == Standing::Ready)));
    let victim = cluster.rng.random_range(0..members);
    let mut first = Duration::MAX;
    for member in 0..members {
        let (delay, mark) = (rtt.mul_f64(cluster.rng.random()), cluster.rng.random());
        cluster.schedule(delay, member, Input::Propose { status: Ruling::Attack, mark });
        if member != victim || trouble == Trouble::None {
            first = first.min(cluster.now + delay);
        }
    }
    match trouble {
        Trouble::None => {}
        Trouble::Gone => cluster.isolate(victim),
        Trouble::GoesMidway => {
            let delay = rtt.mul_f64(cluster.rng.random_range(0.0..1.5));
            cluster.run_for(delay);
            cluster.isolate(victim);
        }
        Trouble::SlowDisk => cluster.disks[victim] = Pace::new(Duration::from_millis(500), Duration::ZERO),
    }
    let deaf = matches!(trouble, Trouble::Gone | Trouble::GoesMidway).then_some(victim);
    let all_have_it = |c: &Cluster| (0..shape.servers()).all(|k| Some(k) == deaf || c.servers[k].seq() > 0);
    assert!(cluster.run_until(PATIENCE, all_have_it), "no commit with seed {seed}");
    assert_eq!(cluster.promises.breach, None);
    cluster.now.saturating_sub(first)
}
