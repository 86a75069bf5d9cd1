//! Notices that a ledger has kept its identity but lost a verdict, as when every disk is rolled back.
//!
//! A read is never behind a verdict that was shown before it began, and a verdict never changes. So a
//! later read that lacks the verdict proves a restore, where a lagging stream proves nothing.
//!
//! A server ends any stream whose cursor is not of its history. So only a new connection gives cause for a read.

use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::verdict::Verdict;

use crate::board::is_confirmed;
use crate::{Client, Seen};

impl Seen {
    /// By the answer to a `GET /v1/regions` that began after this was seen.
    pub fn is_disproved_by(&self, answer: &Statuses) -> bool {
        self.status(answer).is_some_and(|status| {
            status.seq < Some(self.seq) || (status.seq == Some(self.seq) && status.epoch != Some(self.epoch))
        })
    }

    fn status<'a>(&self, answer: &'a Statuses) -> Option<&'a RegionStatus> {
        answer.regions.iter().find(|status| status.region == self.region && is_confirmed(status))
    }
}

#[derive(Default)]
pub(crate) struct Check {
    /// The verdicts that are proved gone.
    pub gone: Vec<Seen>,
    /// Whether any other is still in doubt. A cluster that does not answer proves nothing.
    pub has_doubt: bool,
}

/// Holds what was `seen` in `ledger` against a new read.
pub(crate) async fn check(client: &Client, ledger: Option<String>, seen: Vec<Seen>) -> Check {
    let mut check = Check::default();
    if seen.is_empty() {
        return check;
    }
    let Some(answer) = client.confirmed_statuses(&ledger).await else {
        return Check { has_doubt: true, ..check };
    };
    for seen in seen {
        let is_gone = match seen.status(&answer) {
            // Even a higher `seq` may belong to a restored ledger that has grown past ours.
            Some(status) if status.seq > Some(seen.seq) => {
                let page = client.page(&seen.region, seen.seq.saturating_sub(1), 1).await;
                let differs = |verdict: &Verdict| verdict.seq == seen.seq && verdict.epoch != seen.epoch;
                page.ok().map(|page| page.verdicts.first().is_some_and(differs))
            }
            status => status.map(|_| seen.is_disproved_by(&answer)),
        };
        check.has_doubt |= is_gone.is_none();
        check.gone.extend((is_gone == Some(true)).then_some(seen));
    }
    check
}
