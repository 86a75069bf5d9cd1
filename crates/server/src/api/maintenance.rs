//! Takes vantages out of service for a stated time, and brings them back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use floodwatch_config::VantageIds;
use floodwatch_model::names::{VantageId, check_label};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_record::{Schedule, Window};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::Api;
use super::access::Permit;
use super::error::{Answer, Refusal};

/// So that a forgotten window leaves no router unwatched for good.
const LONGEST_S: u32 = 30 * 86_400;
/// These keep a schedule well inside one slot.
const MOST_OUT: usize = 10_000;
const MOST_WINDOWS: usize = 100;
const COMMIT_WAIT: Duration = Duration::from_secs(3);
const COMMIT_POLL: Duration = Duration::from_millis(5);

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MaintenanceChange {
    /// Numbers and ranges, such as `1-6, 9`.
    #[schema(value_type = String)]
    pub vantages: VantageIds,
    /// For how long from now they are out of service. 0 brings them back.
    for_s: u32,
    note: Option<String>,
}

impl MaintenanceChange {
    pub fn read(body: &[u8]) -> Answer<Self> {
        let change: Self = serde_json::from_slice(body).map_err(invalid)?;
        change.note.as_deref().map(check_label).transpose().map_err(invalid)?;
        if !(1..=MOST_OUT as u64).contains(&change.vantages.count()) || change.for_s > LONGEST_S {
            return Err(invalid(format!("name 1 to {MOST_OUT} vantages, for 30 days at most")));
        }
        Ok(change)
    }
}

#[derive(Serialize, ToSchema)]
pub struct MaintenancePage {
    windows: Vec<MaintenanceWindow>,
}

#[derive(Serialize, ToSchema)]
struct MaintenanceWindow {
    #[schema(value_type = String)]
    vantages: VantageIds,
    until_ms: UnixMs,
    by: String,
    note: Option<String>,
}

/// The vantages that are out of service
#[utoipa::path(get, path = "/v1/maintenance", operation_id = "maintenance", responses(
    (status = 200, description = "The open windows, oldest first", body = MaintenancePage),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn list(State(api): State<Arc<Api>>) -> Answer<Json<MaintenancePage>> {
    api.confirmed_read().await?;
    let (now, schedule) = current(&api).await?;
    Ok(page(now, &schedule))
}

/// Take vantages out of service, or bring them back
///
/// It answers once that is durable, and is safe to repeat.
#[utoipa::path(post, path = "/v1/admin/maintenance", operation_id = "change_maintenance", security(("operator" = [])),
    request_body = MaintenanceChange, responses(
    (status = 200, description = "The windows that are now open", body = MaintenancePage),
    (status = 400, description = "It is not a valid change", body = Refusal),
    (status = 404, description = "No such vantage", body = Refusal),
    (status = 409, description = "A cell would have too few routers left to read clear", body = Refusal),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn change(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
    body: Bytes,
) -> Answer<Json<MaintenancePage>> {
    let MaintenanceChange { vantages, for_s, note } = MaintenanceChange::read(&body)?;
    let caller = permit.caller_in(&*api.confirmed_read().await?).await?;
    let (config, named): (_, BTreeSet<_>) = (api.revisions.config(), vantages.iter().collect());
    let committed = async {
        loop {
            let (now, before) = current(&api).await?;
            let is_known = |it: &&VantageId| {
                config.topology.seat(**it).is_some() || before.out(now).any(|out| out == **it)
            };
            if let Some(stranger) = named.iter().find(|it| !is_known(it)) {
                let error = format!("there is no vantage {stranger}");
                return Err(Refusal::new(StatusCode::NOT_FOUND, error).with_code("no-vantage"));
            }
            let mut next = before.without(now, &named);
            if for_s > 0 {
                let (until, by) = (now + Duration::from_secs(for_s.into()), caller.name.as_str().into());
                next.windows.push(Window { vantages: named.clone(), until, by, note: note.clone() });
                check(&config.topology, now, &next, &named)
                    .map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
            }
            // Another operator's may take its number.
            if commit(&api, next.clone()).await? == next {
                return Ok(page(now, &next));
            }
        }
    };
    let late = |_| Refusal::unavailable("the ledger has not taken it yet, and still may");
    let answer = timeout(COMMIT_WAIT, committed).await.map_err(late)??;
    tracing::info!("{} has set the maintenance of vantages {vantages} to {for_s} s", caller.name);
    Ok(answer)
}

async fn current(api: &Api) -> Answer<(UnixMs, Schedule)> {
    api.call(|node, now| (node.time(now).best, node.maintenance().clone())).await
}

/// Returns the schedule in force, once one has that number.
async fn commit(api: &Api, schedule: Schedule) -> Answer<Schedule> {
    let number = schedule.number;
    api.call(|node, now| node.propose_maintenance(now, schedule)).await?;
    while api.call(move |node, _| node.maintenance().number < number).await? {
        sleep(COMMIT_POLL).await;
    }
    Ok(current(api).await?.1)
}

fn check(
    topology: &Topology,
    now: UnixMs,
    next: &Schedule,
    named: &BTreeSet<VantageId>,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        next.windows.len() <= MOST_WINDOWS && next.out(now).count() <= MOST_OUT,
        "the limit is {MOST_OUT} vantages in {MOST_WINDOWS} windows: end some first"
    );
    let (cell_of, mut out) = (|vantage| Some(topology.place_of(vantage)?.0), BTreeMap::<_, usize>::new());
    next.out(now).filter_map(cell_of).for_each(|cell| *out.entry(cell).or_default() += 1);
    for place in named.iter().copied().filter_map(cell_of) {
        let cell = &topology.cells()[place];
        let (left, liars) = (cell.roster.len() - out[&place], topology.tolerance().liars(cell.roster.len()));
        anyhow::ensure!(
            left > liars,
            "that would leave {left} routers of cell {} in service, and it needs {} to read clear: take out \
             fewer, or take the whole cell off the roster",
            cell.name,
            liars + 1
        );
    }
    Ok(())
}

pub fn page(now: UnixMs, schedule: &Schedule) -> Json<MaintenancePage> {
    let window = |Window { vantages, until, by, note }: &Window| MaintenanceWindow {
        vantages: vantages.iter().copied().collect(),
        until_ms: *until,
        by: by.to_string(),
        note: note.clone(),
    };
    Json(MaintenancePage { windows: schedule.open(now).map(window).collect() })
}

fn invalid(why: impl ToString) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, why).with_code("bad-maintenance")
}
