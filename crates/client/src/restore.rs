//! Notices that a ledger has kept its identity but lost a verdict, as when every disk is rolled back.
//!
//! A read is never behind a verdict that was shown before it began, and a verdict never changes. So a
//! later read that lacks the verdict proves a restore, where a lagging stream proves nothing.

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

/// Those of `seen`, in `ledger`, that are proved gone. A cluster that does not answer proves nothing.
pub(crate) async fn gone(client: &Client, ledger: Option<String>, seen: Vec<Seen>) -> Vec<Seen> {
    let Some(answer) = client.confirmed_statuses(&ledger).await else { return Vec::new() };
    let mut gone = Vec::new();
    for seen in seen {
        // Even a higher `seq` may belong to a restored ledger that has grown past ours.
        let is_outgrown = async || {
            let page = client.page(&seen.region, seen.seq.saturating_sub(1), 1).await;
            let differs = |verdict: &Verdict| verdict.seq == seen.seq && verdict.epoch != seen.epoch;
            page.is_ok_and(|page| page.verdicts.first().is_some_and(differs))
        };
        let has_grown = seen.status(&answer).is_some_and(|status| status.seq > Some(seen.seq));
        if seen.is_disproved_by(&answer) || (has_grown && is_outgrown().await) {
            gone.push(seen);
        }
    }
    gone
}
