//! Takes vantages out of service for a stated time, and brings them back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use floodwatch_config::VantageIds;
use floodwatch_model::names::{CellName, VantageId, check_label};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_record::{Absences, Schedule, Window};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::Api;
use super::access::Permit;
use super::connection::Connection;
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
    pub for_s: u32,
    pub note: Option<String>,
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
    Extension(mut connection): Extension<Connection>,
    body: Bytes,
) -> Answer<Json<MaintenancePage>> {
    let MaintenanceChange { vantages, for_s, note } = MaintenanceChange::read(&body)?;
    let feed = api.confirmed_read().await?;
    connection.backdate(permit.age(&feed));
    let caller = permit.caller_in(&feed).await?;
    let (config, named): (_, BTreeSet<_>) = (api.revisions.config(), vantages.iter().collect());
    let committed = async {
        let mut basis = None;
        loop {
            let Standing { now, schedule: before, absences, changed_ago } = standing(&api, &named).await?;
            connection.ensure_open()?;
            // As with the configuration, it undoes nothing that was done since it came.
            let is_known = || connection.was_just_sent() || changed_ago > connection.sent_at.elapsed();
            if !basis.as_ref().map_or_else(is_known, |basis| *basis == absences) {
                return Err(Refusal::overtaken("the maintenance of these vantages"));
            }
            basis = Some(absences);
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
                check_size(now, &next)?;
                let [was_out, out] = [&before, &next].map(|it| it.out(now).collect());
                let advice = "take out fewer, or take the whole cell off the roster";
                check_service((&config.topology, &was_out), (&config.topology, &out), advice)?;
            }
            // Another operator's may take its number, or follow it at once.
            let after = commit(&api, next.clone()).await?;
            if named.iter().all(|&it| end_of(&after, it) == end_of(&next, it)) {
                return Ok(page(now, &after));
            }
        }
    };
    let late = |_| Refusal::unavailable("the ledger has not taken it yet, and still may");
    let answer = timeout(COMMIT_WAIT, committed).await.map_err(late)??;
    tracing::info!("{} has set the maintenance of vantages {vantages} to {for_s} s", caller.name);
    Ok(answer)
}

/// The schedule in force, and the past of some vantages.
struct Standing {
    now: UnixMs,
    schedule: Schedule,
    absences: Absences,
    changed_ago: Duration,
}

async fn standing(api: &Api, vantages: &BTreeSet<VantageId>) -> Answer<Standing> {
    let vantages = vantages.clone();
    api.call(move |node, now| Standing {
        now: node.time(now).best,
        schedule: node.maintenance().clone(),
        absences: node.absences().only(&vantages),
        changed_ago: node.rescheduled_ago(now.mono),
    })
    .await
}

fn end_of(schedule: &Schedule, vantage: VantageId) -> Option<UnixMs> {
    schedule.windows.iter().find(|it| it.vantages.contains(&vantage)).map(|it| it.until)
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

fn check_size(now: UnixMs, next: &Schedule) -> Answer<()> {
    if next.windows.len() > MOST_WINDOWS || next.out(now).count() > MOST_OUT {
        let why = format!("the limit is {MOST_OUT} vantages in {MOST_WINDOWS} windows: end some first");
        return Err(Refusal::new(StatusCode::CONFLICT, why));
    }
    Ok(())
}

/// A roster, and the vantages that are in maintenance.
type Service<'a> = (&'a Topology, &'a BTreeSet<VantageId>);

/// No change of either may leave a cell shorter of routers in service than it was.
pub(super) fn check_service(before: Service, after: Service, advice: &str) -> Answer<()> {
    let (before, after) = (short_cells(before), short_cells(after));
    let lack = |&(left, needed): &(usize, usize)| needed - left;
    match after.iter().find(|(cell, counts)| Some(lack(counts)) > before.get(*cell).map(lack)) {
        Some((cell, (left, needed))) => Err(Refusal::new(
            StatusCode::CONFLICT,
            format!(
                "that would leave {left} routers of cell {cell} in service, and it needs {needed} to read clear: {advice}"
            ),
        )),
        None => Ok(()),
    }
}

/// For each cell with too few routers in service: how many it has, and how many it needs.
fn short_cells<'a>((topology, out): Service<'a>) -> BTreeMap<&'a CellName, (usize, usize)> {
    let places: BTreeSet<_> = out.iter().filter_map(|&it| Some(topology.place_of(it)?.0)).collect();
    let counts = places.into_iter().map(|place| &topology.cells()[place]).map(|cell| {
        let left = cell.roster.iter().filter(|seat| !out.contains(&seat.vantage)).count();
        (&cell.name, (left, topology.tolerance().liars(cell.roster.len()) + 1))
    });
    counts.filter(|(_, (left, needed))| left < needed).collect()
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
