//! How long a commit takes when every member proposes something different at about the same instant.

use std::time::Duration;

use floodwatch_model::time::TICK;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use crate::cluster::{Cluster, Pace};
use crate::server::{Input, Shape};

const SYNC: Duration = Duration::from_micros(500);
const TRIALS_PER_BOOT: u64 = 50;
const PATIENCE: Duration = Duration::from_secs(30);

/// What happens to one member, drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    None,
    /// Nothing, but all propose one of three slots within a tenth of a round trip, and links vary by a quarter.
    Tie,
    /// Dead, paused or cut off since before the proposals: the others cannot tell which.
    Gone,
    /// The same, while every other link loses a tenth of its messages.
    GoneAmidLoss,
    /// It goes at a random moment of the commit.
    GoesMidway,
    /// The same, while each message takes from a fifth of its usual time to nearly twice it.
    GoesAmidJitter,
    /// As many members as may be out at once go at a random moment of the commit.
    MinorityGoes,
    /// Each sync takes 500 ms.
    SlowDisk,
    /// Each of its links, in each direction, is cut or not at random.
    HalfCut,
    /// The same, from a random moment of the commit, for as many members as may be out at once.
    HalfCutMidway,
}

impl Trouble {
    pub const ALL: [Self; 10] = [
        Self::None,
        Self::Tie,
        Self::Gone,
        Self::GoneAmidLoss,
        Self::GoesMidway,
        Self::GoesAmidJitter,
        Self::MinorityGoes,
        Self::SlowDisk,
        Self::HalfCut,
        Self::HalfCutMidway,
    ];
}

/// From the first proposal by an untroubled member until the last server that can hear has the slot.
/// Proposals are spread over one round trip. Links vary by a tenth, and a sync takes 0.5 to 1 ms.
/// The times are sorted.
pub fn commit_times(members: usize, rtt: Duration, trouble: Trouble, seeds: u64) -> Vec<Duration> {
    let link = match trouble {
        Trouble::GoesAmidJitter => Pace::new(rtt.mul_f64(0.1), rtt.mul_f64(0.8)),
        Trouble::Tie => Pace::new(rtt.mul_f64(0.375), rtt / 8),
        _ => Pace::new(rtt.mul_f64(0.475), rtt / 20),
    };
    let boot = |seed| Cluster::ready(Shape::new(members, 1), link, Pace::new(SYNC, SYNC), seed);
    trials(boot, seeds, |cluster, seed| commit_time(cluster, rtt, trouble, seed))
}

/// A first boot takes longer than a trial, so each serves many. The results are sorted.
pub(crate) fn trials(
    boot: impl Fn(u64) -> Cluster + Sync,
    seeds: u64,
    trial: impl Fn(Cluster, u64) -> Duration + Sync,
) -> Vec<Duration> {
    let run = |first: u64| {
        let booted = boot(first);
        let run_one = |seed| {
            let mut cluster = booted.clone();
            cluster.rng = SmallRng::seed_from_u64(seed);
            let phase = TICK.mul_f64(cluster.rng.random());
            cluster.run_for(phase);
            trial(cluster, seed)
        };
        (first..seeds.min(first + TRIALS_PER_BOOT)).map(run_one).collect::<Vec<_>>()
    };
    let boots = (0..seeds.div_ceil(TRIALS_PER_BOOT)).into_par_iter();
    let mut times: Vec<_> = boots.flat_map_iter(|nth| run(nth * TRIALS_PER_BOOT)).collect();
    times.sort();
    times
}

fn commit_time(mut cluster: Cluster, rtt: Duration, trouble: Trouble, seed: u64) -> Duration {
    let (members, link) = (cluster.promises.members().voters.len(), cluster.links[0][1]);
    if trouble == Trouble::GoneAmidLoss {
        cluster.open_only(Pace { loss: 0.1, ..link }, |_, _| true);
    }
    let victim = cluster.rng.random_range(0..members);
    let count =
        if matches!(trouble, Trouble::MinorityGoes | Trouble::HalfCutMidway) { members / 2 } else { 1 };
    let victims: Vec<_> = (victim..victim + count).map(|member| member % members).collect();
    let is_healthy = matches!(trouble, Trouble::None | Trouble::Tie);
    let (mut first, spread) = (Duration::MAX, if trouble == Trouble::Tie { rtt / 10 } else { rtt });
    for member in 0..members {
        let (delay, mark) = (spread.mul_f64(cluster.rng.random()), cluster.rng.random::<u32>());
        cluster.schedule(
            delay,
            member,
            Input::Propose(if trouble == Trouble::Tie { mark % 3 } else { mark }),
        );
        if !victims.contains(&member) || is_healthy {
            first = first.min(cluster.now + delay);
        }
    }
    if matches!(
        trouble,
        Trouble::GoesMidway | Trouble::GoesAmidJitter | Trouble::MinorityGoes | Trouble::HalfCutMidway
    ) {
        let delay = rtt.mul_f64(cluster.rng.random_range(0.0..1.5));
        cluster.run_for(delay);
    }
    match trouble {
        Trouble::None | Trouble::Tie => {}
        Trouble::Gone
        | Trouble::GoneAmidLoss
        | Trouble::GoesMidway
        | Trouble::GoesAmidJitter
        | Trouble::MinorityGoes => victims.iter().for_each(|&k| cluster.cut_links(k, 1.0)),
        Trouble::HalfCut | Trouble::HalfCutMidway => victims.iter().for_each(|&k| cluster.cut_links(k, 0.5)),
        Trouble::SlowDisk => cluster.disks[victim] = Pace::new(Duration::from_millis(500), Duration::ZERO),
    }
    let is_cut = |k| victims.contains(&k) && !is_healthy && trouble != Trouble::SlowDisk;
    let all_have_it = |c: &Cluster| (0..c.servers.len()).all(|k| is_cut(k) || c.servers[k].seq() > 0);
    assert!(cluster.run_until(PATIENCE, all_have_it), "no commit with seed {seed}");
    assert_eq!(cluster.promises.breach, None);
    cluster.now.saturating_sub(first)
}
