//! Notices that the ledger no longer holds a verdict that a reader has seen.
//!
//! A read is never behind a verdict that was shown before it began, and a verdict never changes. So a
//! later read of the history that lacks the verdict proves a restore, where a lagging stream proves nothing.

use std::fmt;

use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use serde::Serialize;

use crate::{Client, clock};

/// Names one verdict, even if its `seq` is used again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Seen {
    pub region: RegionName,
    pub seq: u64,
    pub epoch: Epoch,
}

impl fmt::Display for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} #{}", self.region, self.seq)
    }
}

/// Those of `seen` that are proved gone. A cluster that does not answer proves nothing.
pub(crate) async fn gone(client: &Client, seen: Vec<Seen>) -> Vec<Seen> {
    let board = client.board().await.unwrap_or_default();
    let mut gone = Vec::new();
    for seen in seen {
        let Some(status) = board.status(clock::now(), &seen.region) else { continue };
        let confirmed = status.seq.is_some() || status.alarm_open == Some(false);
        if !confirmed || (status.seq, status.epoch) == (Some(seen.seq), Some(seen.epoch)) {
            continue;
        }
        // Even a higher `seq` may belong to a restored ledger that has grown past ours.
        let page = client.verdicts(&seen.region, seen.seq.saturating_sub(1)).await;
        if page.is_ok_and(|page| page.first().map(|verdict| verdict.epoch) != Some(seen.epoch)) {
            gone.push(seen);
        }
    }
    gone
}
