//! Makes a live owner's runs wait for a replay, so that the fold sees both in their order.
//!
//! A verdict never changes. So a flood that began in a gap would be recorded in two parts if its live run came first, and
//! one that ended there would be dated by its last sight before the gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Run, RunId, RunState};
use floodwatch_model::time::Mono;

const LONGEST: Duration = Duration::from_secs(3);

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

#[derive(Default)]
pub(super) struct Hold {
    /// Set while an urgent replay is awaited.
    until: Option<Mono>,
    /// The last version of each, and when it goes out at the latest.
    runs: BTreeMap<RunId, (Run, Mono)>,
    /// Those that have gone out as active.
    followed: BTreeSet<RunId>,
}

impl Hold {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether it holds any flood, whatever its routers.
    pub fn holds_all(&self, now: Mono) -> bool {
        self.until > Some(now)
    }

    /// Takes a turn's runs, and gives those that may go out now.
    pub fn pass(&mut self, now: Mono, awaited: &Awaited, runs: Vec<Run>) -> Vec<Run> {
        self.until = awaited.is_urgent.then(|| self.until.unwrap_or(now + LONGEST));
        let holds_all = self.holds_all(now);
        let must_wait = |run: &Run| awaited.has_baselines && (holds_all || awaited.is_needed_for(run));
        let due = self.runs.extract_if(.., |_, (run, until)| *until <= now || !must_wait(run));
        let mut passed = Vec::from_iter(due.map(|(_, (run, _))| run));
        self.followed.extend(passed.iter().filter(|run| run.is_active()).map(|run| run.id));
        for run in runs {
            let is_followed = self.followed.remove(&run.id);
            if self.runs.contains_key(&run.id) || must_wait(&run) && (!is_followed || run.calm().is_some()) {
                // Other owners' calm must not wait for it.
                passed.extend(is_followed.then(|| Run { state: RunState::Unheard, ..run.clone() }));
                let until = self.runs.get(&run.id).map_or(now + LONGEST, |&(_, until)| until);
                self.runs.insert(run.id, (run, until));
            } else {
                self.followed.extend(run.is_active().then_some(run.id));
                passed.push(run);
            }
        }
        passed
    }

    pub fn into_runs(self) -> impl Iterator<Item = Run> {
        self.runs.into_values().map(|(run, _)| run)
    }
}
