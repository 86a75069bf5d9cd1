//! Decides when subscribers are sent statuses, and builds the feeds.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::LedgerId;
use floodwatch_model::status::{RegionStatus, Statuses};
use floodwatch_model::time::{Mono, UnixMs};

use crate::feed::{Feed, Shared, Tail};

/// Checked each tick, which keeps status events within 250 ms of each other with a tick to spare.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(175);
/// A lease that readers hold is renewed early when less than this is left of it. Leases are short
/// when most reports are lost, and waiting for the heartbeat would then cost availability.
const RENEW_WITHIN: Duration = Duration::from_millis(200);
/// A status event lists every region, and each verdict changes one. So events that only move a `seq` are
/// paced, at this much for each region listed: 180 a second with 8 regions, and 22 with 64.
const PACE_PER_REGION: Duration = Duration::from_micros(700);
/// How many of them may come at once.
const BURST: u32 = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Publisher {
    tail: Arc<Tail>,
    version: u64,
    round: u64,
    published: Option<Arc<Feed>>,
    /// The feed that began this round.
    announced: Option<Arc<Feed>>,
    /// When the events so far would have been sent, at the pace.
    paced_until: Mono,
}

impl Publisher {
    pub(crate) fn tail(&mut self) -> &mut Tail {
        Arc::make_mut(&mut self.tail)
    }

    /// A feed for one reader.
    pub(crate) fn feed(
        &mut self,
        made: Mono,
        statuses: Statuses,
        ledger: Option<LedgerId>,
        confirmed: bool,
    ) -> Feed {
        self.version += 1;
        let (version, round, tail) = (self.version, self.round, self.tail.clone());
        Feed { version, round, made, confirmed, ledger, tail, statuses: Shared::new(statuses) }
    }

    /// Gives `feed` back if subscribers should be sent it.
    pub(crate) fn admit(&mut self, mut feed: Feed) -> Option<Arc<Feed>> {
        let is_round = self.is_round(&feed);
        let has_slots = self.published.as_ref().is_none_or(|last| !Arc::ptr_eq(&last.tail, &feed.tail));
        if is_round {
            self.round += 1;
            self.paced_until = self.paced_until.max(feed.made) + pace(&feed);
            self.paced_until = self.paced_until.min(feed.made + BURST * pace(&feed));
        } else if !has_slots {
            return None;
        }
        feed.round = self.round;
        self.published = Some(Arc::new(feed));
        if is_round {
            self.announced = self.published.clone();
        }
        self.published.clone()
    }

    fn is_round(&self, feed: &Feed) -> bool {
        let Some(last) = &self.announced else { return true };
        let mut pairs = last.statuses.regions.iter().zip(&feed.statuses.regions);
        let may_send = self.paced_until <= feed.made + (BURST - 1) * pace(feed);
        feed.made.since(last.made) >= HEARTBEAT
            || pairs
                .any(|(old, new)| is_news(old, new, feed.statuses.now_ms) || (may_send && old.seq != new.seq))
    }
}

fn pace(feed: &Feed) -> Duration {
    PACE_PER_REGION * feed.statuses.regions.len() as u32
}

fn is_news(old: &RegionStatus, new: &RegionStatus, now: UnixMs) -> bool {
    let ending = old.valid_until_ms.is_some_and(|until| until < now + RENEW_WITHIN);
    (old.status, &old.reason, old.alarm_open) != (new.status, &new.reason, new.alarm_open)
        || old.unconfirmed.is_empty() != new.unconfirmed.is_empty()
        || (ending && new.valid_until_ms > old.valid_until_ms)
}
