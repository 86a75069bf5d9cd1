//! Verdicts travel through a server in runs, so that a page of history costs little more than one verdict.

use std::ops::Deref;
use std::sync::Arc;

use floodwatch_model::verdict::Verdict;

use crate::slot::{Slot, Tip, follows};

/// Consecutive verdicts of one region, and at least one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Run(Arc<Vec<Verdict>>);

impl Run {
    /// The part of `verdicts` that continues the history at `tip`, up to the first that does not fit.
    pub fn after(tip: &Tip, mut verdicts: Vec<Verdict>) -> Option<Self> {
        let known = verdicts.iter().position(|verdict| tip.is_followed_by(verdict))?;
        verdicts.drain(..known);
        let fitting = verdicts.windows(2).take_while(|pair| follows(&pair[0], &pair[1])).count();
        verdicts.truncate(fitting + 1);
        Some(Self(Arc::new(verdicts)))
    }

    /// Where the history stands after it.
    pub fn tip(&self) -> Tip {
        Tip { head: self.last().cloned().map(Arc::new), slot: Slot::default() }
    }
}

impl Deref for Run {
    type Target = [Verdict];

    fn deref(&self) -> &[Verdict] {
        &self.0
    }
}

/// About how many bytes of memory they take. A list of targets counts twice, for its allocation.
pub fn weight(verdicts: &[Verdict]) -> usize {
    let targets = verdicts.iter().map(|verdict| 2 * size_of_val(&verdict.evidence.targets[..]));
    size_of_val(verdicts) + targets.sum::<usize>()
}
