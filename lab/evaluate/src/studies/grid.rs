//! A table of demands, each tried on every size of cell under both threats. The judges run both of their tests.

use rayon::prelude::*;

use super::Effort;
use crate::case::{Case, QUARTER, THIRD};
use crate::review::Review;
use crate::table::{Results, entry, milliseconds};

pub const DEADLINE_MS: f64 = 150.0;

type Cases = Box<dyn Fn(Case) -> Vec<Case> + Sync>;

pub struct Demand {
    pub what: String,
    /// Turns a bare case into the trials.
    pub cases: Cases,
    /// Floods are timed from this long after their onset.
    pub from_ms: f64,
    pub limit_ms: f64,
    pub measure: Measure,
}

/// The figure that a demand's entries show.
#[derive(Clone, Copy, PartialEq)]
pub enum Measure {
    Slowest,
    Lingering,
    /// Also demands that the evidence is complete.
    Evidence,
}

impl Demand {
    pub fn new(
        what: impl ToString,
        limit_ms: f64,
        cases: impl Fn(Case) -> Vec<Case> + Sync + 'static,
    ) -> Self {
        Self {
            what: what.to_string(),
            cases: Box::new(cases),
            from_ms: 0.0,
            limit_ms,
            measure: Measure::Slowest,
        }
    }

    fn faults(&self, review: &Review) -> Vec<String> {
        let faults = review.faults(self.from_ms + self.limit_ms);
        match self.measure {
            Measure::Slowest | Measure::Lingering => faults,
            Measure::Evidence => [faults, review.evidence_faults()].concat(),
        }
    }

    fn figure(&self, review: &Review) -> String {
        let caught = review.times_ms.iter().copied().filter(|took| took.is_finite());
        match (self.measure, caught.clone().reduce(f64::max)) {
            (_, None) if self.faults(review).is_empty() => "no alarm".into(),
            (_, None) => String::new(),
            (Measure::Slowest, Some(ms)) if ms < self.from_ms => "sooner".into(),
            (Measure::Slowest, Some(ms)) => milliseconds(ms - self.from_ms),
            (Measure::Lingering, _) => milliseconds(review.lingered_s * 1000.0),
            (Measure::Evidence, Some(ms)) => milliseconds(ms),
        }
    }
}

pub fn grid(title: &str, demands: &[Demand], effort: &Effort, results: &mut Results) {
    let columns: Vec<_> = [QUARTER, THIRD]
        .into_iter()
        .flat_map(|threat| effort.cells.iter().map(move |&it| (it, threat)))
        .collect();
    let mut trials = Vec::new();
    for (row, demand) in demands.iter().enumerate() {
        for (column, &((roster, seeds), threat)) in columns.iter().enumerate() {
            let bare = (0..seeds)
                .map(|k| Case::new(roster, threat, effort.seed + k + 100 * row as u64).with_victims());
            trials.extend(bare.flat_map(&demand.cases).map(|case| (row, column, case)));
        }
    }
    let reviews: Vec<_> =
        trials.par_iter().with_max_len(1).map(|(.., case)| Review::of(&case.play())).collect();
    let mut rows: Vec<_> = demands.iter().map(|demand| vec![demand.what.clone()]).collect();
    let reviewed: Vec<_> = trials.iter().zip(reviews).collect();
    for group in reviewed.chunk_by(|(a, _), (b, _)| (a.0, a.1) == (b.0, b.1)) {
        let row = group[0].0.0;
        let demand = &demands[row];
        for ((.., case), review) in group {
            results.note(&demand.what, case, &demand.faults(review));
        }
        let review = group.iter().map(|(_, review)| review.clone()).sum();
        rows[row].push(entry(demand.figure(&review), &demand.faults(&review)));
    }
    let names = columns.iter().map(|((roster, _), threat)| format!("{roster} at {}", threat.name));
    results.table(title, &[String::new()].into_iter().chain(names).collect::<Vec<_>>(), rows);
}
