//! Mistakes made on purpose, to show that the simulator would notice. A release build has none of this.

use std::borrow::Cow;

use floodwatch_model::finding::Finding;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    Log(floodwatch_ledger::Bug),
    /// A clear finding's lease never runs out.
    EndlessLease,
}

pub(crate) fn bend(bug: Option<Bug>, finding: &Finding) -> Cow<'_, Finding> {
    match (bug, finding.ruling) {
        (Some(Bug::EndlessLease), Ruling::Clear) => {
            Cow::Owned(Finding { valid_until: UnixMs(u64::MAX), ..finding.clone() })
        }
        _ => Cow::Borrowed(finding),
    }
}
