//! Which rows the last versions have changed, so that a late request can be kept from undoing them.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use floodwatch_config::Rows;

/// No client gives a request up this soon after it has come.
pub const PROMPT: Duration = Duration::from_millis(500);
/// As long as a hub waits for the answer to a large change.
const KEPT_FOR: Duration = Duration::from_secs(600);

/// They are worked out on demand, since a whole new list takes long, and must not wait for this to come into force.
pub type ChangedRows = Arc<LazyLock<Rows, Box<dyn FnOnce() -> Rows + Send>>>;

/// What a request's client may have known.
#[derive(Clone, Copy)]
pub struct Basis {
    pub sent_at: Instant,
    /// The version in force then. None if the server could not find out in time.
    pub version: Option<u64>,
}

#[derive(Default)]
pub struct Trail(VecDeque<Step>);

struct Step {
    at: Instant,
    version: u64,
    revision: u64,
    /// None if they are not known.
    rows: Option<ChangedRows>,
}

impl Step {
    fn is_after(&self, basis: Basis) -> bool {
        basis.version.map_or(self.at > basis.sent_at, |known| self.version > known)
    }
}

impl Trail {
    /// The server is about to run that version. `rows` are against the one that it ran before.
    pub fn push(&mut self, now: Instant, version: u64, revision: u64, rows: Option<ChangedRows>) {
        self.0.push_back(Step { at: now, version, revision, rows });
        while self.0.get(1).is_some_and(|second| now - second.at > KEPT_FOR) {
            self.0.pop_front();
        }
        // It stands for all before it.
        self.0[0].rows = None;
    }

    pub fn after(&self, version: u64) -> Vec<ChangedRows> {
        let later = self.0.iter().rev().take_while(|step| step.version > version);
        later.filter_map(|step| step.rows.clone()).collect()
    }

    pub fn revision_at(&self, basis: Basis) -> Option<u64> {
        self.0.iter().rfind(|step| !step.is_after(basis)).map(|step| step.revision)
    }

    /// None if that may be any row. A busy server skips a version now and then. But if it has stalled, those may be a
    /// client's whole retry, and a later change that put the row back.
    pub fn changed_since(&self, basis: Basis) -> Option<Vec<ChangedRows>> {
        let (mut changed, mut has_skipped, mut was_held_up) = (Vec::new(), false, false);
        for (place, step) in self.0.iter().enumerate().rev().take_while(|(_, step)| step.is_after(basis)) {
            changed.push(step.rows.clone()?);
            let before = &self.0[place - 1];
            has_skipped |= step.version > before.version + 1;
            was_held_up |= step.at.saturating_duration_since(before.at.max(basis.sent_at)) > PROMPT;
        }
        (!has_skipped || !was_held_up).then_some(changed)
    }
}

#[test]
fn it_gives_the_steps_after_a_basis_unless_some_are_forgotten_or_were_missed_in_a_stall() {
    let (start, mut trail) = (Instant::now(), Trail::default());
    let at = |ms| start + Duration::from_millis(ms);
    let rows = || Some(Arc::new(LazyLock::new(Box::new(Rows::default) as _)));
    let count =
        |trail: &Trail, ms, version| Some(trail.changed_since(Basis { sent_at: at(ms), version })?.len());
    [(0, 1), (5_000, 2), (9_000, 4)]
        .into_iter()
        .for_each(|(ms, version)| trail.push(at(ms), version, 1, rows()));
    assert_eq!([count(&trail, 8_900, Some(4)), count(&trail, 8_900, Some(2))], [Some(0), Some(1)]);
    assert_eq!([count(&trail, 9_100, None), count(&trail, 7_000, None)], [Some(0), None]);
    assert_eq!(count(&trail, 8_400, Some(2)), None, "it stalled just after it had read the request");
    trail.push(at(900_000), 5, 1, rows());
    assert_eq!([count(&trail, 9_100, Some(4)), count(&trail, 8_900, Some(2))], [Some(1), None]);
}
