//! How each attack's size went, for its chart.
//!
//! This is telemetry: each server notes the sizes that it knows, and saves them as well as it can. It forgets the
//! attacks that ended longest ago. The ledger keeps every attack's times and peak for good.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use floodwatch_model::attack::{Attack, AttackId, Entrance, MAX_ENTRANCES, Rate};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::time::UnixMs;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use utoipa::ToSchema;

use super::Api;
use super::error::{Answer, Refusal};
use super::sampler::SAMPLE_GAP;
use crate::line_file::LineFile;

/// A chart takes some 2 KB of JSON, so a campaign's are saved over a minute or so.
const SAVED_AT_ONCE: usize = 256;
/// The next try writes every chart.
const PAUSE_AFTER_FAILED_SAVE: Duration = Duration::from_secs(60);
const FIRST_STEP_MS: u64 = 1000;
const MAX_POINTS: usize = 256;
/// At under 5 KB each.
const MAX_ATTACKS: usize = 20_000;

/// The answer to `GET /v1/attacks/ID/sizes`.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sizes {
    /// When the first step starts.
    from_ms: UnixMs,
    /// It doubles whenever an attack outlasts 256 steps.
    step_ms: u64,
    /// The largest size in each step, or null if this server knew none. Empty if it holds nothing.
    pps: Vec<Option<u64>>,
    bps: Vec<Option<u64>>,
    /// Likewise, the plain sum of what its entrances reported.
    #[serde(default)]
    reported_pps: Vec<Option<u64>>,
    #[serde(default)]
    reported_bps: Vec<Option<u64>>,
    /// Each entrance's own largest figures, the loudest first.
    entrances: Vec<Entrance>,
}

/// A line of the charts' file.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    ledger: Option<String>,
    id: AttackId,
    sizes: Sizes,
    #[serde(default)]
    reported_peak: Rate,
}

pub fn file(data_dir: &std::path::Path) -> LineFile<Saved> {
    LineFile::new(data_dir.join("charts.jsonl"))
}

struct Series {
    /// Ids count within a ledger.
    ledger: Option<Arc<str>>,
    from: UnixMs,
    step_ms: u64,
    /// The sure packets and bits a second, and then the reported ones. Not a number where nothing was noted, which `f32::max` passes over.
    points: Vec<Point>,
    /// The size that was last noted, which stands until the next. None once the attack has ended.
    latest: Option<Point>,
    /// The largest that has been noted or shown.
    reported_peak: Rate,
    entrances: Vec<Entrance>,
    noted: UnixMs,
    /// What `noted` was when it was last saved.
    saved: Option<UnixMs>,
}

type Point = [f32; 4];

const GAP: Point = [f32::NAN; 4];

fn larger(a: Point, b: Point) -> Point {
    std::array::from_fn(|figure| a[figure].max(b[figure]))
}

impl Series {
    fn new(from: UnixMs) -> Self {
        Self {
            ledger: None,
            from,
            step_ms: FIRST_STEP_MS,
            points: Vec::new(),
            latest: None,
            reported_peak: Rate::default(),
            entrances: Vec::new(),
            noted: from,
            saved: None,
        }
    }

    /// An open attack is saved each time that it has lasted half as long again.
    fn is_due(&self, now: UnixMs) -> bool {
        self.saved.is_none_or(|saved| {
            saved != self.noted && (self.noted != now || 2 * now.since(saved) >= saved.since(self.from))
        })
    }

    /// Draws the latest size at that time. The steps since the last sample, which came late, get the size before.
    fn draw(&mut self, now: UnixMs, before: Option<Point>) {
        let Some(latest) = self.latest else { return };
        let age_ms = now.0.saturating_sub(self.from.0);
        while age_ms / self.step_ms >= MAX_POINTS as u64 {
            self.points = self.points.chunks(2).map(|pair| pair.iter().copied().fold(GAP, larger)).collect();
            self.step_ms *= 2;
        }
        let step = (age_ms / self.step_ms) as usize;
        self.points.reserve_exact((step + 1).next_power_of_two().saturating_sub(self.points.len()));
        self.points.resize(self.points.len().max(step), before.unwrap_or(GAP));
        self.points.resize(self.points.len().max(step + 1), GAP);
        self.points[step] = larger(self.points[step], latest);
        self.noted = now;
    }

    fn note(&mut self, now: UnixMs, attack: &Attack, is_known: bool) {
        let sizes = [attack.pps, attack.bps, attack.reported_pps, attack.reported_bps];
        let before = self.latest.replace(if is_known { sizes.map(|size| size as f32) } else { GAP });
        self.draw(now, before);
        self.reported_peak = self.reported_peak.at_least(attack.peak().reported);
        let mut entrances = [&self.entrances[..], &attack.entrance_rates].concat();
        entrances.sort_unstable_by_key(|entrance| entrance.vantage);
        entrances.dedup_by(|new, kept| {
            let is_same = new.vantage == kept.vantage;
            if is_same {
                (kept.pps, kept.bps) = (kept.pps.max(new.pps), kept.bps.max(new.bps));
            }
            is_same
        });
        entrances.sort_by_key(|entrance| std::cmp::Reverse(entrance.bps));
        self.entrances = entrances[..entrances.len().min(MAX_ENTRANCES)].to_vec();
    }
}

#[derive(Default)]
pub struct Charts {
    ledger: Option<Arc<str>>,
    series: HashMap<AttackId, Series>,
    noted: UnixMs,
    /// Whether a sample has been noted since the last saving.
    has_news: bool,
}

impl From<Sizes> for Series {
    fn from(
        Sizes { from_ms: from, step_ms, pps, bps, reported_pps, reported_bps, entrances }: Sizes,
    ) -> Self {
        let point = |step: usize| {
            let [pps, bps, reported_pps, reported_bps] =
                [&pps, &bps, &reported_pps, &reported_bps].map(|sizes| sizes.get(step).copied().flatten());
            // Charts from before 0.6 have only the sure sizes.
            [pps, bps, reported_pps.or(pps), reported_bps.or(bps)]
                .map(|size| size.map_or(f32::NAN, |size| size as f32))
        };
        let (step_ms, points) = (step_ms.max(FIRST_STEP_MS), Vec::from_iter((0..pps.len()).map(point)));
        let noted = UnixMs(from.0.saturating_add(step_ms.saturating_mul(points.len() as u64)));
        Self { step_ms, points, entrances, noted, saved: Some(noted), ..Self::new(from) }
    }
}

impl Charts {
    pub fn restored(saved: impl Iterator<Item = Saved>) -> Self {
        let mut charts = Self::default();
        for Saved { ledger, id, sizes, reported_peak } in saved {
            charts.follow(ledger.clone());
            charts.series.insert(
                id,
                Series { ledger: ledger.and(charts.ledger.clone()), reported_peak, ..sizes.into() },
            );
            charts.make_room(0);
        }
        charts
    }

    /// Verdicts of 0.5.0 and before hold only the sure size. For those the reported one is added up from the
    /// entrances' figures, and its peak is kept with the chart. An attack that has ended gets nothing added, since
    /// every server must give the same history, and each has its own charts.
    pub fn add_reported(&mut self, attack: &mut Attack, prefixes: &PrefixList) {
        if attack.ended_ms.is_some() {
            return;
        }
        if attack.reported_pps == 0 {
            let listed = attack.victim.and_then(|victim| prefixes.longest(victim));
            let is_guard = |vantage| listed.is_some_and(|prefix| prefix.is_guard(vantage));
            let sum =
                Rate::reported(attack.entrance_rates.iter().map(|it| (it.rate(), is_guard(it.vantage))));
            Rate { pps: attack.reported_pps, bps: attack.reported_bps } = sum.at_least(attack.size().sure);
        }
        let mut peak = attack.peak().reported.at_least(attack.size().reported);
        if let Some(series) = self.series.get_mut(&attack.id).filter(|series| series.from == attack.began_ms)
        {
            peak = peak.at_least(series.reported_peak);
            series.reported_peak = peak;
        }
        Rate { pps: attack.peak_reported_pps, bps: attack.peak_reported_bps } = peak;
    }

    fn follow(&mut self, ledger: Option<String>) {
        if ledger.is_some() && self.ledger.as_deref() != ledger.as_deref() {
            self.ledger = ledger.map(Arc::from);
        }
    }

    /// Call it before the first sample after a time with none, which stays a gap in each chart.
    pub(super) fn start_again(&mut self, ledger: Option<String>) {
        self.follow(ledger);
        self.series.values_mut().for_each(|series| series.latest = None);
    }

    /// All of them, or some that are due. They count as saved from now on.
    fn take_for_saving(&mut self, is_all: bool) -> Vec<Saved> {
        if !std::mem::take(&mut self.has_news) && !is_all {
            return Vec::new();
        }
        let due = self.series.iter_mut().filter(|(_, series)| is_all || series.is_due(self.noted));
        let due = due.take(if is_all { usize::MAX } else { SAVED_AT_ONCE });
        let ids = Vec::from_iter(due.map(|(id, series)| {
            series.saved = Some(series.noted);
            id.clone()
        }));
        ids.into_iter()
            .map(|id| Saved {
                ledger: self.series[&id].ledger.as_deref().map(String::from),
                sizes: self.sizes(&id),
                reported_peak: self.series[&id].reported_peak,
                id,
            })
            .collect()
    }

    /// The other open attacks keep their sizes.
    pub(super) fn note(
        &mut self,
        now: UnixMs,
        changed: &[Attack],
        ended: &[AttackId],
        is_known: impl Fn(&Attack) -> bool,
    ) {
        (self.noted, self.has_news) = (now, true);
        for id in ended {
            self.series.get_mut(id).into_iter().for_each(|series| series.latest = None);
        }
        let (known, new): (Vec<_>, Vec<_>) =
            changed.iter().filter(|it| it.victim.is_some()).partition(|it| self.series.contains_key(&it.id));
        known.into_iter().for_each(|attack| self.note_one(now, attack, is_known(attack)));
        self.make_room(new.len());
        for attack in new.into_iter().take(MAX_ATTACKS.saturating_sub(self.series.len())) {
            self.note_one(now, attack, is_known(attack));
        }
        for series in self.series.values_mut().filter(|series| series.noted != now) {
            series.draw(now, series.latest);
        }
    }

    fn note_one(&mut self, now: UnixMs, attack: &Attack, is_known: bool) {
        let series = self.series.entry(attack.id.clone()).or_insert_with(|| Series::new(attack.began_ms));
        // A restore may have given its id to another.
        if series.from != attack.began_ms {
            *series = Series::new(attack.began_ms);
        }
        series.ledger.clone_from(&self.ledger);
        series.note(now, attack, is_known);
    }

    /// A recovery keeps the ids of the attacks that it keeps, and gives those of the others again.
    fn may_be_anothers(&self, id: &AttackId) -> bool {
        self.series.get(id).is_some_and(|series| series.ledger != self.ledger)
    }

    fn make_room(&mut self, new: usize) {
        let excess = (self.series.len() + new).saturating_sub(MAX_ATTACKS);
        if excess > 0 {
            let ended = self.series.iter().filter(|(_, series)| series.latest.is_none());
            let mut ended: Vec<_> = ended.map(|(id, series)| (series.noted, id.clone())).collect();
            ended.sort_unstable();
            // More than it must, so that this is seldom done.
            ended.iter().take(excess + MAX_ATTACKS / 100).for_each(|(_, id)| _ = self.series.remove(id));
        }
    }

    fn sizes(&self, id: &AttackId) -> Sizes {
        let Some(Series { from, step_ms, points, entrances, .. }) = self.series.get(id) else {
            return Sizes::default();
        };
        let column = |k: usize| points.iter().map(|at| (!at[k].is_nan()).then_some(at[k] as u64)).collect();
        Sizes {
            from_ms: *from,
            step_ms: *step_ms,
            pps: column(0),
            bps: column(1),
            reported_pps: column(2),
            reported_bps: column(3),
            entrances: entrances.clone(),
        }
    }
}

/// No sample waits for the disk.
pub async fn keep_saving(api: Arc<Api>, mut file: LineFile<Saved>) {
    loop {
        sleep(SAMPLE_GAP).await;
        let api = api.clone();
        let save = move || {
            let changed = api.charts.lock().take_for_saving(false);
            (changed.is_empty() || file.save(&changed, || api.charts.lock().take_for_saving(true)), file)
        };
        let Ok((is_saved, returned)) = spawn_blocking(save).await else { return };
        file = returned;
        if !is_saved {
            sleep(PAUSE_AFTER_FAILED_SAVE).await;
        }
    }
}

/// How an attack's size went
///
/// By this server's own notes. Another server may hold more.
#[utoipa::path(get, path = "/v1/attacks/{id}/sizes", params(("id" = String, Path)), responses(
    (status = 200, description = "The series, which is empty if this server holds none", body = Sizes),
    (status = 400, description = "That is no attack's id", body = Refusal),
))]
pub async fn sizes(
    State(api): State<Arc<Api>>,
    id: Result<Path<AttackId>, PathRejection>,
) -> Answer<Json<Sizes>> {
    let Path(id) = id?;
    let (sizes, may_be_anothers) = {
        let charts = api.charts.lock();
        (charts.sizes(&id), charts.may_be_anothers(&id))
    };
    if may_be_anothers {
        let recorded = async { api.attack(&*api.open_attacks(Some(id.region.clone())).await?, &id).await };
        if !recorded.await.is_ok_and(|attack| sizes.begin_in(&attack)) {
            return Ok(Json(Sizes::default()));
        }
    }
    Ok(Json(sizes))
}

impl Sizes {
    fn begin_in(&self, attack: &Attack) -> bool {
        attack.began_ms <= self.from_ms && attack.ended_ms.is_none_or(|ended| self.from_ms <= ended)
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::attack::Basis;
    use floodwatch_model::groups::Listing;
    use floodwatch_model::names::VantageId;
    use floodwatch_record::{Begin, Profile};

    use super::*;

    fn attack(seq: usize, pps: u64) -> Attack {
        let (victim, profile) = ("192.0.2.1/32".parse().ok(), Profile::default());
        let begin = Begin {
            victim,
            customer: None,
            basis: Basis::Cell,
            is_slow: false,
            began: UnixMs(0),
            profile,
            within: None,
        };
        let entrance_rates = vec![Entrance { vantage: VantageId(pps as u32 % 100), pps, bps: 8 * pps }];
        let plain = begin.to_attack(format!("r0-{seq}-1").parse().unwrap(), Profile::default(), None);
        Attack { pps, bps: 8 * pps, entrance_rates, ..plain }
    }

    #[test]
    fn version_1_opens_but_for_a_broken_line_and_a_later_version_as_empty() {
        let (dir, fixture) =
            (tempfile::tempdir().unwrap(), include_str!("../../tests/fixtures/charts-v1.jsonl"));
        let count = |text: &str| {
            std::fs::write(dir.path().join("charts.jsonl"), text).unwrap();
            file(dir.path()).read().count()
        };
        let texts = [fixture, &fixture[..fixture.len() - 9], &fixture.replacen(":1}", ":3}", 1)];
        assert_eq!(texts.map(count), [2, 1, 0]);
    }

    #[test]
    fn the_reported_size_adds_entrances_but_no_guard_and_its_peak_outlasts_a_restart_but_changes_no_ended_attack()
     {
        let guard = vec![VantageId(8), VantageId(9)];
        let listing = Listing {
            net: "192.0.2.0/24".parse().unwrap(),
            customer: None,
            guards: vec![guard],
            limits: Default::default(),
        };
        let (prefixes, mut charts) = (PrefixList::new(vec![listing]).unwrap(), Charts::default());
        let entrance = |(vantage, pps)| Entrance { vantage: VantageId(vantage), pps, bps: 8 * pps };
        let entrance_rates = [(1, 900), (8, 500), (9, 490), (2, 50), (3, 50)].map(entrance).into();
        let mut open = Attack { entrance_rates, ..attack(1, 190) };
        charts.add_reported(&mut open, &prefixes);
        assert_eq!([open.pps, open.reported_pps, open.peak_reported_pps], [190, 1000, 1000]);
        charts.note(UnixMs(0), &[open], &[], |_| true);
        let (mut charts, mut unseen) =
            (Charts::restored(charts.take_for_saving(true).into_iter()), attack(1, 0));
        charts.add_reported(&mut unseen, &prefixes);
        assert_eq!([unseen.reported_bps, unseen.peak_reported_bps], [0, 8000]);
        assert_eq!(charts.sizes(&unseen.id).reported_pps, [Some(1000)]);
        let recorded = Attack { ended_ms: Some(UnixMs(9)), ..attack(1, 0) };
        let mut shown = recorded.clone();
        charts.add_reported(&mut shown, &prefixes);
        assert_eq!(shown, recorded);
    }

    #[test]
    fn a_long_attack_keeps_its_spike_and_its_gap_in_a_bounded_series() {
        let mut charts = Charts::default();
        for s in (0..86_400).filter(|s| !(40_000..50_000).contains(s)) {
            if s == 50_000 {
                charts.start_again(None);
            }
            charts.note(UnixMs(s * 1000), &[attack(1, if s == 777 { 9001 } else { s % 100 })], &[], |_| true);
        }
        let Sizes { step_ms, pps, entrances, .. } = charts.sizes(&attack(1, 0).id);
        assert_eq!((step_ms, pps.len(), entrances.len()), (512_000, 169, MAX_ENTRANCES));
        assert_eq!([pps[0], pps[1], pps[45_000 / 512], pps[168]], [Some(99), Some(9001), None, Some(99)]);
        assert_eq!(entrances[0], Entrance { vantage: VantageId(1), pps: 9001, bps: 72_008 });
    }

    #[test]
    fn a_size_stands_until_the_next_or_the_end_but_not_through_an_outage() {
        let (mut charts, id) = (Charts::default(), attack(1, 0).id);
        charts.note(UnixMs(500), &[attack(1, 7)], &[], |_| true);
        charts.note(UnixMs(2500), &[], &[], |_| true);
        charts.start_again(None);
        charts.note(UnixMs(4500), &[attack(1, 9)], &[], |_| true);
        charts.note(UnixMs(5500), &[], std::slice::from_ref(&id), |_| true);
        assert_eq!(charts.sizes(&id).pps, [Some(7), Some(7), Some(7), None, Some(9)]);
    }

    #[test]
    fn a_chart_is_saved_seldom_while_it_is_open_and_whole_once_it_has_ended() {
        let (mut charts, mut saved) = (Charts::default(), Vec::new());
        for s in 0..1_010 {
            let open = Vec::from_iter((s < 1_000).then(|| attack(1, s)));
            let ended = Vec::from_iter((s == 1_000).then(|| attack(1, 0).id));
            charts.note(UnixMs(s * 1000), &open, &ended, |_| s % 50 > 9);
            saved.extend(charts.take_for_saving(false));
        }
        assert!((10..25).contains(&saved.len()), "{}", saved.len());
        let id = attack(1, 0).id;
        assert_eq!(Charts::restored(saved.into_iter()).sizes(&id), charts.sizes(&id));
    }

    #[test]
    fn those_that_ended_longest_ago_are_forgotten_and_another_ledger_puts_the_rest_in_doubt() {
        let mut charts = Charts::default();
        for seq in 2..2 * MAX_ATTACKS {
            let ended = Vec::from_iter((seq > 2).then(|| attack(seq - 1, 0).id));
            charts.note(UnixMs(seq as u64), &[attack(1, 5), attack(seq, 5)], &ended, |_| true);
            assert!(charts.series.len() <= MAX_ATTACKS);
        }
        let holds = |charts: &Charts, seq| !charts.sizes(&attack(seq, 0).id).pps.is_empty();
        assert_eq!([1, 2, MAX_ATTACKS * 3 / 2].map(|seq| holds(&charts, seq)), [true, false, true]);
        charts.start_again(Some("another".into()));
        charts.note(UnixMs(1 << 20), &[attack(2, 5)], &[], |_| true);
        let mut charts = Charts::restored(charts.take_for_saving(true).into_iter());
        charts.start_again(Some("another".into()));
        assert!(holds(&charts, 1));
        let later = Attack { began_ms: UnixMs(1 << 20), ..attack(1, 0) };
        assert!(charts.may_be_anothers(&later.id) && !charts.may_be_anothers(&attack(2, 0).id));
        assert_eq!([&attack(1, 0), &later].map(|it| charts.sizes(&it.id).begin_in(it)), [true, false]);
    }
}
