//! Notes the open attacks for the charts, the metrics and whatever else follows them roughly.
//!
//! A sample walks all of them. So with many attacks samples come less often: while no verdict is recorded they cost the
//! same however many are open, and otherwise a part of a core at most.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Heads;
use floodwatch_model::time::LEASE;
use floodwatch_model::view::VantageState::{Abstaining, Late, Silent};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use super::Api;
use super::sizes::SAMPLE_GAP;

/// About as many sizes as a pair of collectors sends.
const IDLE_ATTACKS_PER_S: f64 = 700.0;
/// Samples take one part in so many of a core.
const SAMPLES_PART: u32 = 3;

pub(super) struct Sample {
    began: Instant,
    took: Duration,
    count: usize,
    heads: Heads,
}

impl Sample {
    /// Whether the next one is left out.
    fn stands(&self, now: Instant, heads: &Heads) -> bool {
        let is_idle = heads.regions == self.heads.regions;
        let idle_for = Duration::from_secs_f64(self.count as f64 / IDLE_ATTACKS_PER_S);
        now < self.began + self.took.min(LEASE) * SAMPLES_PART || is_idle && now < self.began + idle_for
    }
}

pub async fn keep_sampling(api: Arc<Api>) {
    let (mut ticks, mut last) = (interval(SAMPLE_GAP), None);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        last = sample_once(&api, last).await;
        if last.is_none() {
            api.ingest.set_open_attacks(&[]);
            api.growth.lock().await.is_current = false;
            api.metrics.attacks.set(&[], Vec::new());
        }
    }
}

pub(super) async fn sample_once(api: &Arc<Api>, last: Option<Sample>) -> Option<Sample> {
    // A server that is behind, or cut off, would note attacks that are over.
    let known =
        api.call(|node, now| node.is_ready(now).then(|| (node.time(now).best, node.topology().clone())));
    let (now, topology) = known.await.ok()??;
    let feed = api.node.feeds.borrow().clone()?;
    if let Some(last) = last.filter(|last| last.stands(Instant::now(), &feed.heads())) {
        api.charts.lock().unchanged_until = now;
        return Some(last);
    }
    let (began, heads) = (Instant::now(), feed.heads());
    let open = api.open_attacks_as_of(feed.last_slot()).await.ok()?;
    let mut open = spawn_blocking(move || open.newest(None, usize::MAX)).await.ok()?;
    let (unheard, api, count) = (unheard(api, &open).await, api.clone(), open.len());
    let note = move || {
        let is_known = |attack: &Attack| {
            attack.pps > 0
                || unheard.as_ref().is_some_and(|all| !attack.entrances.iter().any(|own| all.contains(own)))
        };
        open.iter_mut().for_each(|attack| api.charts.lock().add_reported(attack, topology.prefixes()));
        api.charts.lock().note(now, feed.statuses().ledger.clone(), &open, is_known);
        api.growth.blocking_lock().note(&feed.statuses().ledger, &open);
        api.ingest.set_open_attacks(&open);
        api.unconfirmed.lock().on_attacks(&open);
        api.profiles.on_open_attacks(&open);
        api.metrics.attacks.set(topology.regions(), open);
    };
    spawn_blocking(note).await.ok()?;
    Some(Sample { began, took: began.elapsed(), count, heads })
}

/// The routers that cannot tell whether a flood has stopped, in the regions where one seems to have.
async fn unheard(api: &Api, open: &[Attack]) -> Option<BTreeSet<VantageId>> {
    let unseen = open.iter().filter(|attack| attack.victim.is_some() && attack.pps == 0);
    let regions = BTreeSet::from_iter(unseen.map(|attack| attack.region.clone()));
    let found = api.call(move |node, now| {
        let cells = regions.iter().flat_map(|region| node.topology().cells_of(region));
        let seats = cells.flat_map(|cell| cell.roster.iter().zip(node.vantage_states(now, cell)));
        let unheard = seats.filter(|(_, view)| matches!(view.state, Late | Silent | Abstaining));
        unheard.map(|(seat, _)| seat.vantage).collect()
    });
    found.await.ok()
}

#[test]
fn with_no_verdict_ten_times_the_attacks_take_no_more_work_and_a_verdict_is_sampled_at_once() {
    let (start, heads) = (Instant::now(), |seq| Heads { regions: [("r0".parse().unwrap(), seq)].into() });
    let sample = |began, count| Sample { began, took: Duration::ZERO, count, heads: heads(1) };
    let [few, many] = [300, 3000].map(|count| {
        let (mut last, mut walked) = (sample(start, count), 0);
        for now in (1..=900).map(|tick| start + SAMPLE_GAP * tick) {
            assert!(!last.stands(now, &heads(2)));
            if !last.stands(now, &heads(1)) {
                (last, walked) = (sample(now, count), walked + count);
            }
        }
        walked
    });
    assert!(few == 900 * 300 && many < few * 6 / 5, "{few} and {many}");
}
