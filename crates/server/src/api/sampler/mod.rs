//! Notes the open attacks for the charts, the metrics and whatever else follows them roughly.
//!
//! A sample puts together only the attacks that may have changed since the last.

mod noted;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::LEASE;
use floodwatch_model::view::VantageState::{Abstaining, Late, Silent};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

pub(super) use self::noted::Noted;
use self::noted::Sample;
use super::Api;

/// Twice in a chart's first step, so that none is skipped.
pub(super) const SAMPLE_GAP: Duration = Duration::from_millis(500);
/// Samples take one part in so many of a core at most.
const SAMPLES_PART: u32 = 3;

pub async fn keep_sampling(api: Arc<Api>) {
    loop {
        let began = Instant::now();
        sample_once(&api).await;
        let took = began.elapsed();
        sleep(SAMPLE_GAP.max(took.min(LEASE) * SAMPLES_PART).saturating_sub(took)).await;
    }
}

pub(super) async fn sample_once(api: &Arc<Api>) {
    // A task of its own, so that a reader who hangs up leaves no sample half noted.
    let api = api.clone();
    let sample = async move {
        let mut noted = api.noted.lock().await;
        *noted = go_on_from(&api, noted.take()).await;
        if noted.is_none() {
            api.ingest.set_entrances(Default::default());
            api.growth.lock().await.is_current = false;
            api.metrics.attacks.set(&[], []);
        }
    };
    _ = tokio::spawn(sample).await;
}

/// None if this server is behind or cut off, since it would note attacks that are over.
async fn go_on_from(api: &Arc<Api>, noted: Option<Noted>) -> Option<Noted> {
    let known =
        api.call(|node, now| node.is_ready(now).then(|| (node.time(now).best, node.topology().clone())));
    let (now, topology) = known.await.ok()??;
    let feed = api.node.feeds.borrow().clone()?;
    let open = api.open_attacks_as_of(feed.last_slot()).await.ok()?;
    let (own, version, prefixes) = (api.clone(), topology.version(), topology.prefixes().clone());
    let sample = move || {
        let mut noted = noted.unwrap_or_default();
        let sample =
            noted.go_on_to(open, version, |attack| own.charts.lock().add_reported(attack, &prefixes));
        (noted, sample)
    };
    let (noted, Sample { is_first, changed, ended }) = spawn_blocking(sample).await.ok()?;
    let (unheard, api) = (unheard(api, &changed).await, api.clone());
    let note = move || {
        let is_known = |attack: &Attack| {
            attack.pps > 0
                || unheard.as_ref().is_some_and(|all| !attack.entrances.iter().any(|own| all.contains(own)))
        };
        let ledger = &feed.statuses().ledger;
        if is_first {
            api.charts.lock().start_again(ledger.clone());
            api.growth.blocking_lock().note(ledger, &changed);
        } else {
            api.growth.blocking_lock().update(&changed, &ended);
        }
        api.charts.lock().note(now, &changed, &ended, is_known);
        api.ingest.set_entrances(noted.entrances().clone());
        api.unconfirmed.lock().on_attacks(noted.victims());
        api.profiles.on_changed_attacks(&changed, |id| noted.is_open(id));
        api.metrics.attacks.set(topology.regions(), noted.sizes());
        noted
    };
    spawn_blocking(note).await.ok()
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
