//! Takes vantages out of service for a stated time, and brings them back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use floodwatch_config::VantageIds;
use floodwatch_model::base::{Base, Write, next_stamp};
use floodwatch_model::names::{CellName, VantageId, ZoneName, check_label};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_record::{Rescheduling, Schedule, Window};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::access::Permit;
use super::base::Present;
use super::error::{Answer, Refusal};

/// So that a forgotten window leaves no router unwatched for good.
const LONGEST_S: u32 = 30 * 86_400;
/// These keep a schedule well inside one slot.
const MOST_OUT: usize = 10_000;
const MOST_WINDOWS: usize = 100;
const COMMIT_WAIT: Duration = Duration::from_secs(3);
const COMMIT_POLL: Duration = Duration::from_millis(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MaintenanceOptions {
    /// The `base` of a list or of an earlier answer. Without it, the answer is 428.
    #[param(value_type = Option<String>)]
    pub base: Option<Base>,
}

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
    /// For a change.
    base: Base,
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
    Ok(standing(&api, &BTreeSet::new()).await?.page())
}

/// Take vantages out of service, or bring them back
///
/// It answers once that is durable. It writes the maintenance of each vantage that it names, even if that stays as it is.
#[utoipa::path(post, path = "/v1/admin/maintenance", operation_id = "change_maintenance", security(("operator" = [])),
    params(MaintenanceOptions), request_body = MaintenanceChange, responses(
    (status = 200, description = "The windows that are now open", body = MaintenancePage),
    (status = 400, description = "It is not a valid change", body = Refusal),
    (status = 404, description = "No such vantage", body = Refusal),
    (status = 409, description = "Their maintenance was written after `base`, or a cell would have too few routers left to read clear", body = Refusal),
    (status = 428, description = "It needs a base, and the answer has the present one", body = Refusal),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn change(
    State(api): State<Arc<Api>>,
    options: Result<Query<MaintenanceOptions>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    body: Bytes,
) -> Answer<Json<MaintenancePage>> {
    let Query(MaintenanceOptions { base }) = options?;
    let MaintenanceChange { vantages, for_s, note } = MaintenanceChange::read(&body)?;
    let feed = api.confirmed_read().await?;
    let caller = permit.caller_in(&feed).await?;
    let (config, named): (_, BTreeSet<_>) = (api.revisions.config(), vantages.iter().collect());
    let committed = async {
        loop {
            let Standing { now, present, schedule: before, written } = standing(&api, &named).await?;
            let known = present.known_by(base.as_ref())?.schedule;
            if written.values().any(|last| last.version > known) {
                return Err(Refusal::written_since("the maintenance of these vantages", present.base()));
            }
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
                check_size(&api, now, &next)?;
                let [was_out, out] = [&before, &next].map(|it| it.out(now).collect());
                let advice = "take out fewer, or take the whole cell off the roster";
                check_service((&config.topology, &was_out), (&config.topology, &out), advice)?;
            }
            // Another operator's may take its number, or follow it at once.
            let last = written.values().map(|last| last.stamp).max().unwrap_or(0);
            let stamp = next_stamp(last, now, rand::random());
            let after =
                commit(&api, Rescheduling { schedule: next.clone(), vantages: named.clone(), stamp }).await?;
            if after.has_taken(&next) {
                return Ok(after.page());
            }
        }
    };
    let late = |_| Refusal::unavailable("the ledger has not taken it yet, and still may");
    let answer = timeout(COMMIT_WAIT, committed).await.map_err(late)??;
    tracing::info!("{} has set the maintenance of vantages {vantages} to {for_s} s", caller.name);
    Ok(answer)
}

/// What one request has left of some routers' maintenance, on its way to another zone.
#[derive(Serialize, Deserialize)]
pub(super) struct StampedWindow {
    stamp: u64,
    /// It is over at once if the request has ended their maintenance.
    window: Window,
}

/// Ends come first, since they make room.
pub(super) async fn to_forward(api: &Api, vantages: Vec<VantageId>) -> Answer<Vec<StampedWindow>> {
    let Standing { schedule, written, .. } = standing(api, &vantages.into_iter().collect()).await?;
    let mut alike = BTreeMap::<_, BTreeSet<_>>::new();
    for (vantage, last) in written.into_iter().filter(|(_, last)| last.stamp > 0) {
        let place = schedule.windows.iter().position(|it| it.vantages.contains(&vantage));
        alike.entry((place, last.stamp)).or_default().insert(vantage);
    }
    let ended = Window { vantages: BTreeSet::new(), until: UnixMs(0), by: Default::default(), note: None };
    let stamped = |((place, stamp), vantages): ((Option<usize>, _), _)| StampedWindow {
        stamp,
        window: Window { vantages, ..place.map_or(&ended, |place| &schedule.windows[place]).clone() },
    };
    Ok(alike.into_iter().map(stamped).collect())
}

/// The routers' own zone has checked that their cells can spare them.
pub(super) async fn take_forwarded(api: &Api, zone: &ZoneName, windows: Vec<StampedWindow>) -> Answer<()> {
    for StampedWindow { stamp, window } in windows {
        let taken = async {
            loop {
                let Standing { now, schedule, written, .. } = standing(api, &window.vantages).await?;
                let older = written.into_iter().filter(|(_, last)| last.stamp < stamp);
                let vantages = BTreeSet::from_iter(older.map(|(vantage, _)| vantage));
                if vantages.is_empty() {
                    return Answer::Ok(());
                }
                let mut schedule = schedule.without(now, &vantages);
                if now < window.until {
                    schedule.windows.push(Window { vantages: vantages.clone(), ..window.clone() });
                    check_size(api, now, &schedule)?;
                }
                commit(api, Rescheduling { schedule, vantages, stamp }).await?;
            }
        };
        let late = |_| Refusal::unavailable("the ledger has not taken it yet, and still may");
        timeout(COMMIT_WAIT, taken).await.map_err(late)??;
        let vantages = VantageIds::from_iter(window.vantages);
        tracing::info!("the maintenance of vantages {vantages} is now as in zone {zone}");
    }
    Ok(())
}

/// The schedule in force, and the past of some vantages.
struct Standing {
    now: UnixMs,
    present: Present,
    schedule: Schedule,
    /// For each of them, the request that last named it.
    written: BTreeMap<VantageId, Write>,
}

impl Standing {
    /// Whether their last write is that schedule, or one with its number that says the same of them.
    fn has_taken(&self, wanted: &Schedule) -> bool {
        let is_as_wanted = |it| terms_of(&self.schedule, it) == terms_of(wanted, it);
        self.written.iter().all(|(&vantage, last)| last.version == wanted.number && is_as_wanted(vantage))
    }

    fn page(&self) -> Json<MaintenancePage> {
        page(self.now, &self.schedule, self.present.base())
    }
}

async fn standing(api: &Api, vantages: &BTreeSet<VantageId>) -> Answer<Standing> {
    let vantages = vantages.clone();
    api.call(move |node, now| {
        let now = node.time(now).best;
        let written = vantages.into_iter().map(|it| (it, node.maintenance_write(it).unwrap_or_default()));
        Ok(Standing {
            now,
            present: Present::of(node)?,
            schedule: node.maintenance().clone(),
            written: written.collect(),
        })
    })
    .await?
}

fn terms_of(schedule: &Schedule, vantage: VantageId) -> Option<(UnixMs, &Option<String>)> {
    schedule.windows.iter().find(|it| it.vantages.contains(&vantage)).map(|it| (it.until, &it.note))
}

/// Returns once a schedule has its number.
async fn commit(api: &Api, change: Rescheduling) -> Answer<Standing> {
    let (number, vantages) = (change.schedule.number, change.vantages.clone());
    api.call(|node, now| node.propose_maintenance(now, change)).await?;
    while api.call(move |node, _| node.maintenance().number < number).await? {
        sleep(COMMIT_POLL).await;
    }
    standing(api, &vantages).await
}

/// The schedule has the windows of all zones.
fn check_size(api: &Api, now: UnixMs, next: &Schedule) -> Answer<()> {
    let zones = 1 + api.revisions.config().cluster.zone_keys.len();
    let (most_windows, most_out) = (MOST_WINDOWS * zones, MOST_OUT * zones);
    if next.windows.len() > most_windows || next.out(now).count() > most_out {
        let why = format!("the limit is {most_out} vantages in {most_windows} windows: end some first");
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

pub fn page(now: UnixMs, schedule: &Schedule, base: Base) -> Json<MaintenancePage> {
    let window = |Window { vantages, until, by, note }: &Window| MaintenanceWindow {
        vantages: vantages.iter().copied().collect(),
        until_ms: *until,
        by: by.to_string(),
        note: note.clone(),
    };
    Json(MaintenancePage { windows: schedule.open(now).map(window).collect(), base })
}

fn invalid(why: impl ToString) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, why).with_code("bad-maintenance")
}
