//! Decides when subscribers are sent statuses, and builds the feeds.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::verdict::Verdict;

use crate::feed::{Feed, Shared, Tails};

/// Checked each tick, which keeps status events within 250 ms of each other with a tick to spare.
const HEARTBEAT: Duration = Duration::from_millis(175);
/// A lease that readers hold is renewed early when less than this is left of it. Leases are short
/// when most reports are lost, and waiting for the heartbeat would then cost availability.
const RENEW_WITHIN: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(crate) struct Publisher {
    tails: Arc<Tails>,
    version: u64,
    last: Option<(Mono, Arc<Feed>)>,
}

impl Publisher {
    pub(crate) fn show(&mut self, verdict: Verdict) {
        Arc::make_mut(&mut self.tails).push(verdict);
    }

    pub(crate) fn head(&self, region: &RegionName) -> Option<&Verdict> {
        self.tails.head(region)
    }

    pub(crate) fn feed(&mut self, statuses: Statuses, confirmed: bool) -> Arc<Feed> {
        self.version += 1;
        Arc::new(Feed {
            version: self.version,
            confirmed,
            tails: self.tails.clone(),
            statuses: Shared::new(statuses),
        })
    }

    /// Whether subscribers should be sent `feed`. If so, it counts as sent.
    pub(crate) fn admit(&mut self, now: Mono, feed: &Arc<Feed>) -> bool {
        let due = self.last.as_ref().is_none_or(|(sent, last)| {
            let mut pairs = last.statuses.regions.iter().zip(&feed.statuses.regions);
            now.since(*sent) >= HEARTBEAT
                || !Arc::ptr_eq(&last.tails, &feed.tails)
                || pairs.any(|(old, new)| is_news(old, new, feed.statuses.now_ms))
        });
        if due {
            self.last = Some((now, feed.clone()));
        }
        due
    }
}

fn is_news(old: &RegionStatus, new: &RegionStatus, now: UnixMs) -> bool {
    let ending = old.valid_until_ms.is_some_and(|until| until < now + RENEW_WITHIN);
    (old.status, &old.reason, old.seq) != (new.status, &new.reason, new.seq)
        || (ending && new.valid_until_ms > old.valid_until_ms)
}
