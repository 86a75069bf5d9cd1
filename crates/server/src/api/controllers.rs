//! Each controller's last report. A copy is kept on disk, since the routes of a controller that is down stay out.
//!
//! A controller that is up reports to every server. The last report of one that is down is copied from whichever
//! server heard it last.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use floodwatch_config::Role;
use floodwatch_model::controller_report::{ControllerReport, Displacement, LastReport};
use floodwatch_model::mitigation::{ControllerStatus, DOWN_AFTER, Order};
use floodwatch_model::time::UnixMs;
use floodwatch_model::update::LastOrders;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use super::Api;
use super::callers::Bearer;
use super::past::Unrecorded;
use super::route_list::RouteList;
use crate::peers::{Errand, Outcome};
use crate::rota::Rota;

const FILE: &str = "controllers.json";
const VERSION: u32 = 1;
const MAX_CONTROLLERS: usize = 16;
const MAX_FORGOTTEN: usize = 256;
const SAVE_EVERY: Duration = Duration::from_secs(1);
/// Long lists are saved less often, since the ledger shares the disk.
const PAUSE_FOR_A_BYTE: Duration = Duration::from_micros(1);
/// How far behind the saved time of the last report may be.
const HEARD_WITHIN_MS: u64 = 60_000;
/// A controller reports through each hub once a second, and counts as down after 5 s.
const CHANGE_HUB_AFTER: Duration = Duration::from_secs(2);

pub type ReportDates = BTreeMap<String, UnixMs>;

pub struct Controllers {
    pub heard: Mutex<BTreeMap<String, Heard>>,
    /// When an operator retired each, so that no copy brings it back.
    forgotten: Mutex<ReportDates>,
    /// Locked while it is written.
    file: Mutex<PathBuf>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heard {
    /// None if it was before this server started.
    #[serde(skip)]
    pub at: Option<Instant>,
    /// When its diversions last came.
    #[serde(skip)]
    pub listed_at: Option<Instant>,
    /// Its sender's, if it came while this server had no quorum, and so could have missed a revocation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubtful: Option<Bearer>,
    pub at_ms: UnixMs,
    /// Its rows have been moved to `list`.
    report: ControllerReport,
    #[serde(default)]
    pub list: Arc<RouteList>,
    /// A new list that is still coming, part by part.
    #[serde(skip)]
    draft: Option<Arc<RouteList>>,
    #[serde(skip)]
    pub unrecorded: Arc<Mutex<Unrecorded>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    version: u32,
    controllers: BTreeMap<String, Heard>,
    #[serde(default)]
    forgotten: ReportDates,
}

impl Heard {
    pub fn is_up(&self) -> bool {
        self.at.is_some_and(|at| at.elapsed() < DOWN_AFTER)
    }

    pub fn last_report(&self) -> LastReport {
        LastReport { up: self.is_up(), heard_ms: self.at_ms, report: self.report.clone() }
    }

    /// A controller that is down carries out no order.
    pub fn next_displaced(&self) -> &[Displacement] {
        if self.is_up() { &self.report.next_displaced } else { &[] }
    }

    pub fn status(&self, name: String) -> ControllerStatus {
        let ControllerReport { trouble, outputs, .. } = self.report.clone();
        let cut = self.list.is_cut.then(|| "it has more routes than this server lists".into());
        ControllerStatus {
            name: name.into(),
            up: self.is_up(),
            out_of_reach: false,
            has_order: None,
            is_reporting_order: false,
            heard_ms: self.at_ms,
            trouble: trouble.or(cut),
            outputs,
        }
    }

    /// A report from before the order may count the orders of a ledger that has been restored since.
    pub fn mark_order(&self, status: &mut ControllerStatus, ledger: Option<&str>, order: &Order) {
        let is_among = |last: &LastOrders| {
            ledger.and_then(|ledger| last.get(ledger)) >= Some(&order.id) && self.at_ms >= order.given_ms
        };
        let has_order = is_among(&self.report.last_orders);
        status.has_order = Some(has_order);
        status.is_reporting_order = !has_order && self.is_up() && is_among(&self.report.orders_taken);
    }

    /// Before 0.6, the list was saved inside the report.
    fn migrate(&mut self) {
        if let Some(diversions) = self.report.diversions.take() {
            self.list = RouteList::of(diversions).into();
        }
    }

    /// For a list that did not come by a report.
    fn note_withdrawals(&self) {
        self.unrecorded.lock().add(self.list.rows().map(|row| &row.diversion));
    }

    fn note_withdrawals_in(&self, report: &ControllerReport) {
        let changed = report.changes.iter().flat_map(|changes| &changes.rows).map(|row| &row.diversion);
        self.unrecorded.lock().add(changed.chain(report.diversions.iter().flatten()));
    }

    /// Every hub passes on reports of its own, whose changes do not follow the other hubs'. So the list keeps to one hub.
    fn follows_another_hub(&self, report: &ControllerReport) -> bool {
        self.report.sent_to != report.sent_to
            && self.report.started_ms == report.started_ms
            && self.at.is_some_and(|at| at.elapsed() < CHANGE_HUB_AFTER)
    }

    fn take(&mut self, mut report: ControllerReport) {
        self.note_withdrawals_in(&report);
        if let Some(diversions) = report.diversions.take() {
            (self.list, self.draft, self.listed_at) = (RouteList::of(diversions).into(), None, self.at);
        } else if let Some(changes) = report.changes.take() {
            if changes.after.is_none() {
                self.draft = Some(Arc::default());
            }
            let is_complete = !changes.incomplete;
            Arc::make_mut(self.draft.as_mut().unwrap_or(&mut self.list)).apply(changes);
            if let Some(list) = self.draft.take_if(|_| is_complete) {
                self.list = list;
            }
            self.listed_at = self.at;
        }
        self.report = report;
    }
}

impl Controllers {
    /// A file that cannot be read stops nothing: every controller that is up reports again.
    pub fn open(data_dir: &Path) -> Self {
        let file = data_dir.join(FILE);
        let Saved { controllers: heard, forgotten, .. } = load(&file).unwrap_or_else(|why| {
            warn!("controllers that are down are not listed, since {} is unreadable: {why}", file.display());
            Saved::default()
        });
        Self { heard: Mutex::new(heard), forgotten: Mutex::new(forgotten), file: Mutex::new(file) }
    }

    /// `doubtful` is as in [`Heard`]. The error says why the report does not fit.
    pub fn take(
        &self,
        name: String,
        report: ControllerReport,
        at_ms: UnixMs,
        doubtful: Option<Bearer>,
    ) -> Result<(), &'static str> {
        let mut heard = self.heard.lock();
        if heard.get(&name).is_some_and(|last| last.follows_another_hub(&report)) {
            // The followed hub may fail before it has passed these on.
            if doubtful.is_none() {
                heard[&name].note_withdrawals_in(&report);
            }
            return Ok(());
        }
        let after = report.changes.as_ref().map_or(Some(report.revision), |changes| changes.after);
        // A saved report may be from an earlier run of the controller, whose revisions had the same numbers.
        let is_followed = |last: &Heard| {
            last.at.is_some()
                && (last.report.sent_to, Some(last.report.revision)) == (report.sent_to, after)
                && (last.draft.is_some() || !last.list.wants_renewal())
        };
        if report.diversions.is_none() && after.is_some() && !heard.get(&name).is_some_and(is_followed) {
            return Err("send the whole list");
        }
        if heard.len() >= MAX_CONTROLLERS && !heard.contains_key(&name) {
            let down = heard.iter().filter(|(_, heard)| !heard.is_up());
            let oldest = down.min_by_key(|(_, heard)| (heard.at, heard.at_ms));
            let oldest = oldest.ok_or("this server has as many controllers as it takes")?.0.clone();
            heard.remove(&oldest);
        }
        let own = heard.entry(name).or_default();
        (own.at, own.at_ms, own.doubtful) = (Some(Instant::now()), at_ms, doubtful);
        own.take(report);
        Ok(())
    }

    pub fn forget(&self, name: String, now: UnixMs) {
        let (mut heard, mut forgotten) = (self.heard.lock(), self.forgotten.lock());
        let last_heard = heard.remove(&name).map_or(now, |heard| heard.at_ms);
        forgotten.insert(name, now.max(last_heard));
        if forgotten.len() > MAX_FORGOTTEN {
            let oldest = forgotten.values().min().copied();
            forgotten.retain(|_, at| Some(*at) != oldest);
        }
    }

    /// No report from then or earlier is wanted.
    fn dates(&self) -> ReportDates {
        let heard = self.heard.lock();
        let mut dates = self.forgotten.lock().clone();
        let date = |heard: &Heard| if heard.is_up() { UnixMs(u64::MAX) } else { heard.at_ms };
        dates.extend(heard.iter().map(|(name, heard)| (name.clone(), date(heard))));
        dates
    }

    /// As JSON, the newest last report of a controller that is down, if it is later than the one that a peer knows.
    pub fn later_than(&self, known: &ReportDates) -> Option<String> {
        let is_later = |(name, heard): &(&String, &Heard)| {
            !heard.is_up() && heard.doubtful.is_none() && known.get(*name) < Some(&heard.at_ms)
        };
        let heard = self.heard.lock();
        let later = heard.iter().filter(is_later).max_by_key(|(_, heard)| heard.at_ms);
        let later = later.map(|(name, heard)| (name.clone(), heard.clone()))?;
        drop(heard);
        Some(serde_json::to_string(&later).expect("a report is plain data"))
    }

    fn take_copy(&self, name: String, copy: Heard) {
        let mut heard = self.heard.lock();
        let is_later = match heard.get(&name) {
            Some(own) => !own.is_up() && own.at_ms < copy.at_ms,
            None => heard.len() < MAX_CONTROLLERS && self.forgotten.lock().get(&name) < Some(&copy.at_ms),
        };
        if is_later {
            let unrecorded = heard.remove(&name).map(|own| own.unrecorded).unwrap_or_default();
            let copy = Heard { listed_at: Some(Instant::now()), unrecorded, ..copy };
            copy.note_withdrawals();
            heard.insert(name, copy);
        }
    }

    /// Changes when a save is due.
    fn gist(&self) -> Vec<impl PartialEq + use<>> {
        let gist = |(name, heard): (&String, &Heard)| {
            (name.clone(), heard.listed_at, heard.is_up(), heard.doubtful, heard.at_ms.0 / HEARD_WITHIN_MS)
        };
        self.heard.lock().iter().map(gist).collect()
    }

    /// Returns how many bytes it wrote.
    pub fn save(&self) -> Result<usize> {
        let file = self.file.lock();
        let controllers = self.heard.lock().clone();
        let forgotten = self.forgotten.lock().clone();
        let json = serde_json::to_vec(&Saved { version: VERSION, controllers, forgotten })?;
        floodwatch_config::replace_durably(&file, &json).map(|()| json.len())
    }
}

fn load(file: &Path) -> Result<Saved> {
    let mut saved: Saved = match std::fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Saved::default()),
        json => serde_json::from_slice(&json?)?,
    };
    ensure!(saved.version == VERSION, "it has version {}", saved.version);
    saved.controllers.values_mut().for_each(Heard::migrate);
    saved.controllers.values().for_each(Heard::note_withdrawals);
    Ok(saved)
}

pub async fn keep_copying(controllers: Arc<Controllers>, mut rota: Rota) {
    loop {
        let answer = rota.ask_next(|_| Errand::FetchLastReport(controllers.dates())).await;
        if let Some((_, Outcome::LastReport(Some(json)))) = answer
            && let Ok(Ok((name, copy))) = spawn_blocking(move || serde_json::from_str(&json)).await
        {
            controllers.take_copy(name, copy);
        }
    }
}

/// A server with no quorum takes reports, since people need them most then. Once it knows the tokens in force, it
/// drops those of a revoked one. Until then it passes none of them on.
pub(super) async fn drop_revoked(api: Arc<Api>) {
    loop {
        sleep(SAVE_EVERY).await;
        let (feed, running) = (api.node.feeds.borrow().clone(), api.callers.borrow().version);
        if feed.is_some_and(|feed| feed.is_confirmed() && running >= feed.config_version()) {
            let counts = |heard: &mut Heard| {
                heard.doubtful.take().is_none_or(|it| api.callers.borrow().gives(it, Role::Controller))
            };
            api.controllers.heard.lock().retain(|_, heard| counts(heard));
        }
    }
}

/// No report waits for the disk.
pub(super) fn keep_saving(api: Arc<Api>) -> impl Future<Output = ()> {
    let (mut saved, mut is_failing) = (api.controllers.gist(), false);
    async move {
        loop {
            sleep(SAVE_EVERY).await;
            let (gist, api) = (api.controllers.gist(), api.clone());
            if gist == saved {
                continue;
            }
            match spawn_blocking(move || api.controllers.save()).await {
                Ok(Ok(bytes)) => {
                    (saved, is_failing) = (gist, false);
                    sleep(PAUSE_FOR_A_BYTE * bytes as u32).await;
                }
                Ok(Err(why)) if !is_failing => {
                    warn!("the controllers' reports are not being saved: {why:#}");
                    is_failing = true;
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn opened(json: &str) -> BTreeMap<String, Heard> {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(FILE), json).unwrap();
        Controllers::open(dir.path()).heard.into_inner()
    }

    #[test]
    fn a_dead_controllers_report_is_copied_once_and_not_after_it_was_retired() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        std::fs::write(dirs[0].path().join(FILE), include_str!("../../tests/fixtures/controllers-v1.json"))
            .unwrap();
        let [peer, own] = dirs.each_ref().map(|dir| Controllers::open(dir.path()));
        let (name, copy): (String, Heard) =
            serde_json::from_str(&peer.later_than(&own.dates()).unwrap()).unwrap();
        own.take_copy(name.clone(), copy.clone());
        assert_eq!(own.heard.lock().len(), 1);
        assert_eq!(peer.later_than(&own.dates()), None);
        own.forget(name.clone(), UnixMs(0));
        own.save().unwrap();
        let own = Controllers::open(dirs[1].path());
        own.take_copy(name, copy);
        assert!(own.heard.lock().is_empty());
        assert_eq!(peer.later_than(&own.dates()), None);
    }

    #[test]
    fn a_list_changes_row_by_row_and_a_new_one_is_shown_only_once_it_is_whole() {
        let dir = tempfile::tempdir().unwrap();
        let controllers = Controllers::open(dir.path());
        let send = |revision: u64, after: Option<u64>, set: &[u8], removed: &[u8], incomplete: bool| {
            let row = |number| {
                json!({"number": number, "diversion": {"prefix": format!("10.0.{number}.0/24"), "action": "divert",
                    "state": "held", "controller": "one", "attacks": []}})
            };
            let rows = Vec::from_iter(set.iter().map(row));
            let report = json!({"outputs": [], "revision": revision,
                "changes": {"after": after, "rows": rows, "removed": removed, "incomplete": incomplete}});
            controllers.take("one".into(), serde_json::from_value(report).unwrap(), UnixMs(0), None)?;
            Ok(Vec::from_iter(controllers.heard.lock()["one"].list.rows().map(|row| row.number)))
        };
        assert_eq!(send(1, Some(0), &[1], &[], false), Err("send the whole list"));
        assert_eq!(send(2, None, &[1, 2], &[], false), Ok(vec![1, 2]));
        assert_eq!(send(3, Some(2), &[2, 3], &[1], false), Ok(vec![2, 3]));
        assert_eq!(send(5, Some(4), &[], &[2], false), Err("send the whole list"));
        assert_eq!(send(6, None, &[7], &[], true), Ok(vec![2, 3]));
        assert_eq!(send(7, Some(6), &[8], &[], false), Ok(vec![7, 8]));
        controllers.save().unwrap();
        assert_eq!(Controllers::open(dir.path()).heard.lock()["one"].list.rows().count(), 2);
    }

    #[test]
    fn a_list_keeps_to_one_hubs_reports_until_that_falls_silent() {
        let dir = tempfile::tempdir().unwrap();
        let controllers = Controllers::open(dir.path());
        let send = |hub: usize, revision: u64, after: Option<u64>, number: u8| {
            let row = json!({"number": number, "diversion": {"prefix": "10.0.0.0/24", "action": "divert",
                "state": "held", "controller": "one", "attacks": []}});
            let report = json!({"outputs": [], "sent_to": hub, "revision": revision,
                "changes": {"after": after, "rows": [row], "removed": [], "incomplete": false}});
            controllers.take("one".into(), serde_json::from_value(report).unwrap(), UnixMs(0), None)?;
            Ok(Vec::from_iter(controllers.heard.lock()["one"].list.rows().map(|row| row.number)))
        };
        let hear_last_at = |at| controllers.heard.lock().get_mut("one").unwrap().at = Some(at);
        assert_eq!(send(0, 1, None, 1), Ok(vec![1]));
        hear_last_at(Instant::now() + Duration::from_secs(3_600));
        assert_eq!(send(1, 1, None, 7), Ok(vec![1]));
        assert_eq!(send(1, 2, Some(1), 8), Ok(vec![1]));
        assert_eq!(send(0, 2, Some(1), 2), Ok(vec![1, 2]));
        hear_last_at(Instant::now() - CHANGE_HUB_AFTER);
        assert_eq!(send(1, 3, Some(2), 9), Err("send the whole list"));
        assert_eq!(send(1, 4, None, 9), Ok(vec![9]));
    }

    #[test]
    fn saved_reports_open_as_down_and_damaged_or_later_ones_as_none() {
        let fixture = include_str!("../../tests/fixtures/controllers-v1.json");
        let heard = &opened(fixture)["one"];
        assert!(!heard.is_up());
        assert_eq!(heard.list.sorted()[0].prefix.to_string(), "192.0.2.0/24");
        assert_eq!(
            opened(include_str!("../../tests/fixtures/controllers-0.6.0.json"))["a"].list.sorted().len(),
            12
        );
        assert!(opened(&fixture[..fixture.len() / 2]).is_empty());
        assert!(opened(&fixture.replace(r#""version":1"#, r#""version":2"#)).is_empty());
    }
}
