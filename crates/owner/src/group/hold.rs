//! Makes a live owner's runs wait for a replay, so that the fold sees both in their order.
//!
//! A verdict never changes. So a flood that began in a gap would be recorded in two parts if its live run came first, and
//! one that ended there would be dated by its last sight before the gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Run, RunId, RunState};
use floodwatch_model::time::UnixMs;

/// For a flood that began after the gap, or that waits for a replay of few routers.
const NEW_FLOODS_WAIT: Duration = Duration::from_secs(3);
/// For one that was there when the gap ended, and for an end. A busy server takes seconds to replay an outage.
const OTHERS_WAIT: Duration = Duration::from_secs(10);
/// For the end of an attack that it has never seen. That waits even for a cold owner to become warm, as after an upgrade.
const ABSENCES_WAIT: Duration = Duration::from_secs(30);

/// What a replay has yet to bring.
pub(super) struct Awaited {
    /// Whether it is of more routers than may lie.
    pub is_urgent: bool,
    /// Whether it can begin.
    pub has_baselines: bool,
    /// Sorted.
    pub routers: Vec<VantageId>,
    /// How many of the cell's routers may lie.
    pub liars: usize,
}

impl Awaited {
    /// Liars alone can cause a replay. So one for few routers holds up only the floods that liars could hide anyway.
    fn is_needed_for(&self, run: &Run) -> bool {
        let others =
            run.witnesses.iter().filter(|it| self.routers.binary_search(&it.vantage).is_err()).count();
        let is_all_listed = run.witnesses.len() >= run.routers as usize;
        matches!(run.group, GroupId::Cell(_))
            && is_all_listed
            && others < run.witnesses.len()
            && others <= self.liars
    }
}

/// Its dates are by the owner's clock.
#[derive(Default)]
pub(super) struct Hold {
    /// Since when an urgent replay has been awaited.
    since: Option<UnixMs>,
    /// The last version of each, and since when it has been held.
    runs: BTreeMap<RunId, (Run, UnixMs)>,
    /// Those that have gone out as active.
    followed: BTreeSet<RunId>,
    /// Whether an urgent replay may be about to name the victims of what the links show.
    pub has_victims_to_come: bool,
}

impl Hold {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether the floods of the gap are still held.
    pub fn can_wait(&self, now: UnixMs) -> bool {
        self.since.is_some_and(|since| now < since + OTHERS_WAIT)
    }

    /// Takes a turn's runs, and gives those that may go out now.
    pub fn pass(&mut self, now: UnixMs, awaited: &Awaited, runs: Vec<Run>) -> Vec<Run> {
        self.since = awaited.is_urgent.then(|| self.since.unwrap_or(now));
        let since = self.since;
        let is_within = |wait| since.is_some_and(|since| now < since + wait);
        let must_wait = |run: &Run, held_since: UnixMs| match run.state {
            RunState::Absent { .. } if is_within(ABSENCES_WAIT) => true,
            _ if !awaited.has_baselines => false,
            _ if is_within(NEW_FLOODS_WAIT) => true,
            _ if is_within(OTHERS_WAIT) && (!run.is_active() || Some(run.first_seen_at) <= since) => true,
            _ => now < held_since + NEW_FLOODS_WAIT && awaited.is_needed_for(run),
        };
        let due = self.runs.extract_if(.., |_, (run, held_since)| !must_wait(run, *held_since));
        let mut passed = Vec::from_iter(due.map(|(_, (run, _))| run));
        self.followed.extend(passed.iter().filter(|run| run.is_active()).map(|run| run.id));
        for run in runs {
            let (is_followed, held) = (self.followed.remove(&run.id), self.runs.get(&run.id));
            if held.is_some() || must_wait(&run, now) && (!is_followed || run.calm().is_some()) {
                // Other owners' calm must not wait for it.
                passed.extend(is_followed.then(|| Run { state: RunState::Unheard, ..run.clone() }));
                let held_since = held.map_or(now, |&(_, since)| since);
                self.runs.insert(run.id, (run, held_since));
            } else {
                self.followed.extend(run.is_active().then_some(run.id));
                passed.push(run);
            }
        }
        self.has_victims_to_come = awaited.has_baselines
            && (is_within(NEW_FLOODS_WAIT)
                || is_within(OTHERS_WAIT) && self.runs.values().any(|it| it.0.is_active()));
        passed
    }

    pub fn into_runs(self) -> impl Iterator<Item = Run> {
        self.runs.into_values().map(|(run, _)| run)
    }
}

#[test]
fn a_slow_replay_holds_a_flood_of_its_gap_longer_than_a_new_one_and_a_cold_owner_only_an_absence() {
    use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, Period, RunIds};

    let mut ids = RunIds::new(Incarnation { owner: Owner::Judge(JudgeId::default()), boot: Boot(1) });
    let mut run =
        |first_ms| Run::new(ids.next_id(), GroupId::Cell(Default::default()), None, UnixMs(first_ms));
    let calm = Period { from: UnixMs(100_000), until: UnixMs(102_000) };
    let runs = [run(97_000), run(101_000), Run { state: RunState::Absent { calm }, ..run(50_000) }];
    for (has_baselines, expected_s) in [(true, [110, 103, 130]), (false, [102, 102, 130])] {
        let (mut hold, mut passed_s) = (Hold::default(), BTreeMap::new());
        let awaited = Awaited { is_urgent: true, has_baselines, routers: Vec::new(), liars: 1 };
        for now_s in 100..140 {
            let found = if now_s == 102 { runs.to_vec() } else { Vec::new() };
            passed_s.extend(hold.pass(UnixMs(1000 * now_s), &awaited, found).iter().map(|it| (it.id, now_s)));
        }
        assert_eq!(Vec::from_iter(passed_s.into_values()), expected_s);
    }
}
