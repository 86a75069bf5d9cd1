//! What one log for all regions costs: a new entry may have to wait for the slot in flight.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

use crate::cluster::{Cluster, Pace};
use crate::latency::trials;
use crate::server::{Input, Shape};

const SYNC: Duration = Duration::from_micros(500);
const PATIENCE: Duration = Duration::from_secs(30);
const NEWS: Bytes = Bytes::from_static(b"news");

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub members: usize,
    pub rtt: Duration,
    pub loss: f64,
    pub is_one_gone: bool,
    /// Each member adds this many bytes of its own to every proposal, so no two are alike.
    pub bytes: usize,
    /// Whether they propose in every slot, or only when there is news. The latter is what a log for each region sees.
    pub is_busy: bool,
}

/// From when one member has news until the last server that can hear has it in a slot. The others have it within
/// half a round trip, since they relay it.
/// The times are sorted.
pub fn entry_times(load: Load, seeds: u64) -> Vec<Duration> {
    let link = Pace::new(load.rtt.mul_f64(0.475), load.rtt / 20);
    let boot = |seed| Cluster::ready(Shape::new(load.members, 1), link, Pace::new(SYNC, SYNC), seed);
    trials(boot, seeds, |cluster, seed| entry_time(cluster, load, seed))
}

fn entry_time(mut cluster: Cluster, load: Load, seed: u64) -> Duration {
    let Load { members, rtt, loss, is_one_gone, bytes, is_busy } = load;
    let (alive, link) = (usize::from(is_one_gone)..cluster.servers.len(), cluster.links[0][1]);
    cluster.open_only(Pace { loss, ..link }, |from, to| alive.contains(&from) && alive.contains(&to));
    for member in alive.start..members {
        let own = Bytes::from(vec![cluster.rng.random_range(2..=255); bytes + member]);
        if is_busy {
            cluster.apply(member, Input::KeepProposing(own));
        } else {
            cluster.servers[member].standing_entries.push(own);
        }
    }
    let warm_up = (rtt + SYNC * 4).mul_f64(cluster.rng.random_range(5.0..10.0));
    cluster.run_for(warm_up);
    let (began, first) = (cluster.now, cluster.rng.random_range(alive.start..members));
    for member in alive.start..members {
        let delay =
            if member == first { Duration::ZERO } else { rtt.mul_f64(cluster.rng.random_range(0.0..0.5)) };
        cluster.schedule(delay, member, Input::KeepProposing(NEWS));
    }
    let all_have_it = |c: &Cluster| {
        let slot = c.promises.shown.iter().find(|slot| slot.entries().contains(&NEWS));
        slot.is_some_and(|slot| alive.clone().all(|k| c.servers[k].ledger.head().number >= slot.number()))
    };
    assert!(cluster.run_until(PATIENCE, all_have_it), "no commit with seed {seed}");
    assert_eq!(cluster.promises.breach, None);
    cluster.now - began
}
