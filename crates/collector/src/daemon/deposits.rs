//! Leaves a collector's baselines with its judges, and fetches those that others have learned in its absence.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwatch_daemon::shelf::{Heading, MAX_DEPOSIT_BYTES, deposit_of};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_tables::Blob;
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use super::clock;
use super::fetch::Fetcher;
use super::plan::Plan;
use super::revision::Revision;
use super::shared::Shared;
use crate::tracking::{Baselines, Collector, are_enough_answers};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// Baselines change fastest at the start, so the pause between two deposits doubles from the first to the last.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LAST_PAUSE: Duration = Duration::from_secs(60);

pub(super) async fn keep_fetching(shared: Arc<Shared>) -> Result<()> {
    loop {
        sleep(ASK_EVERY).await;
        let (asked, dates): (Vec<_>, Vec<_>) = with(&shared, Collector::lacking).await?.into_iter().unzip();
        let Some(known_as_of) = dates.into_iter().min() else { continue };
        let judges = judges(&shared.revision.read());
        match fetch(judges, known_as_of).await {
            Ok(held) => with(&shared, move |it| take(it, clock::now().mono, &asked, &held)).await?,
            Err(why) => debug!("cannot fetch baselines yet: {why:#}"),
        }
    }
}

pub(super) fn take(collector: &Collector, now: Mono, asked: &[VantageId], held: &[Baselines]) {
    let taken = collector.on_baselines(now, asked, held);
    if taken > 0 {
        info!("took the baselines of {taken} routers from the servers");
    }
}

/// A judge may have been down or lost its disk, so all are asked.
pub(super) async fn fetch(
    (plan, judges): (Arc<Plan>, Vec<SocketAddr>),
    newer_than: UnixMs,
) -> Result<Vec<Baselines>> {
    let fetchers = judges.into_iter().map(|judge| Fetcher::new(judge, &plan)).collect::<Result<Vec<_>>>()?;
    let answers = join_all(fetchers.iter().map(Fetcher::labels)).await;
    let (answered, has_any) =
        (answers.iter().flatten().count(), answers.iter().flatten().any(|it| !it.is_empty()));
    anyhow::ensure!(are_enough_answers(answered, answers.len(), has_any), "too few judges answer");
    let mut wanted = HashMap::new();
    for (fetcher, labels) in fetchers.iter().zip(answers) {
        let newer = labels.into_iter().flatten().filter(|label| label.learned_until > newer_than);
        wanted.extend(newer.map(|label| (label.text.digest, (fetcher, label.text))));
    }
    let mut held = Vec::new();
    for (fetcher, summary) in wanted.into_values() {
        let deposit = fetcher.text(summary, || {}).await?;
        held.extend(deposit.decode::<(Heading, Baselines)>().map(|(_, baselines)| baselines));
    }
    Ok(held)
}

pub(super) async fn keep_leaving(shared: Arc<Shared>) -> Result<()> {
    let mut pause = FIRST_PAUSE;
    loop {
        sleep(pause).await;
        pause = LAST_PAUSE.min(2 * pause);
        let make = |it: &Collector| {
            it.deposits(clock::now().mono).iter().map(|it| deposit_of(&it.routers, it).1).collect::<Vec<_>>()
        };
        let mut deposits = with(&shared, make).await?;
        let (plan, judges) = judges(&shared.revision.read());
        for large in deposits.extract_if(.., |deposit| deposit.bytes().len() > MAX_DEPOSIT_BYTES as usize) {
            warn!("a cell's baselines take {} bytes, which no server keeps", large.bytes().len());
        }
        let outcomes = join_all(judges.into_iter().map(|judge| leave(judge, &plan, &deposits))).await;
        let failures = outcomes.into_iter().filter_map(Result::err);
        failures.for_each(|why| debug!("cannot leave the baselines with a judge: {why:#}"));
    }
}

async fn leave(judge: SocketAddr, plan: &Plan, deposits: &[Blob]) -> Result<()> {
    let fetcher = Fetcher::new(judge, plan)?;
    for deposit in deposits {
        fetcher.leave(deposit).await?;
    }
    Ok(())
}

pub(super) fn judges(revision: &Revision) -> (Arc<Plan>, Vec<SocketAddr>) {
    (revision.plan.clone(), revision.uplinks.iter().filter_map(|uplink| uplink.address()).collect())
}

async fn with<T: Send + 'static>(
    shared: &Arc<Shared>,
    work: impl FnOnce(&Collector) -> T + Send + 'static,
) -> Result<T> {
    let shared = shared.clone();
    Ok(spawn_blocking(move || work(&shared.cells_for_copying().collector)).await?)
}
