//! Decides when subscribers are sent verdicts and statuses, and builds the feeds.

use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::LedgerId;
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use floodwatch_model::time::{Mono, UnixMs};

use crate::feed::{Feed, Shared, Tail};

/// Checked each tick, which keeps status events within 250 ms of each other with a tick to spare.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(175);
/// A lease that readers hold is renewed early when less than this is left of it. Leases are short
/// when most reports are lost, and waiting for the heartbeat would then cost availability.
const RENEW_WITHIN: Duration = Duration::from_millis(200);
/// A verdict voids its region's status, so the two go together. But a status event lists every region and goes to
/// every reader, so events are paced, by these times for each region listed. A new alarm never waits.
const BEGIN_PACE: Pace = Pace { per_region: Duration::from_micros(300), most: Duration::from_millis(20) };
/// How many events with new attacks may come at once.
const BURST: u32 = 4;
/// For ends, changes and unconfirmed floods.
const REST_PACE: Pace = Pace { per_region: Duration::from_millis(3), most: HEARTBEAT };

struct Pace {
    per_region: Duration,
    most: Duration,
}

impl Pace {
    fn step(&self, feed: &Feed) -> Duration {
        self.most.min(self.per_region * feed.statuses.regions.len() as u32)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Publisher {
    tail: Arc<Tail>,
    version: u64,
    published: Option<Arc<Feed>>,
    /// When the events so far would have been sent, at the pace for new attacks.
    paced_until: Mono,
    /// When what has been held back must go.
    due: Option<Mono>,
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
        revision: u64,
    ) -> Feed {
        self.version += 1;
        let (version, tail) = (self.version, self.tail.clone());
        Feed {
            version,
            made,
            confirmed,
            is_stalled: false,
            revision,
            ledger,
            tail,
            statuses: Shared::new(statuses),
        }
    }

    pub(crate) fn due(&self) -> Option<Mono> {
        self.due
    }

    /// Gives `feed` back if subscribers should be sent it.
    pub(crate) fn admit(&mut self, feed: Feed) -> Option<Arc<Feed>> {
        let due = self.published.as_ref().map_or(Some(feed.made), |last| self.turn(last, &feed));
        self.due = due.filter(|&due| feed.made < due);
        due.filter(|&due| due <= feed.made)?;
        let step = BEGIN_PACE.step(&feed);
        self.paced_until = (self.paced_until.max(feed.made) + step).min(feed.made + BURST * step);
        self.published = Some(Arc::new(feed));
        self.published.clone()
    }

    /// When `feed` should follow `last`. None if it has nothing new.
    fn turn(&self, last: &Feed, feed: &Feed) -> Option<Mono> {
        let mut pairs = last.statuses.regions.iter().zip(&feed.statuses.regions);
        if feed.made.since(last.made) >= HEARTBEAT
            || pairs.clone().any(|(old, new)| is_urgent(old, new, feed.statuses.now_ms))
        {
            Some(feed.made)
        } else if feed.tail.last_begin > last.tail.head {
            Some(Mono(self.paced_until.0.saturating_sub((BURST - 1) * BEGIN_PACE.step(feed))))
        } else {
            let is_changed = !Arc::ptr_eq(&last.tail, &feed.tail)
                || pairs.any(|(old, new)| old.unconfirmed.is_empty() != new.unconfirmed.is_empty());
            is_changed.then(|| last.made + REST_PACE.step(feed))
        }
    }
}

fn is_urgent(old: &RegionStatus, new: &RegionStatus, now: UnixMs) -> bool {
    let is_end = (old.status, new.status) == (Status::Attack, Status::Clear);
    let ending = old.valid_until_ms.is_some_and(|until| until < now + RENEW_WITHIN);
    (!is_end && (old.status, &old.reason, old.alarm_open) != (new.status, &new.reason, new.alarm_open))
        || (ending && new.valid_until_ms > old.valid_until_ms)
}

#[cfg(test)]
mod tests {
    use floodwatch_model::time::Epoch;

    use super::*;

    /// With 64 regions, a slot comes in each millisecond of a second. Gives the number of events, and the
    /// longest that a slot waited.
    fn storm(begins: bool, alarms_at: impl Fn(u64) -> usize) -> (usize, u64) {
        let (mut publisher, mut sent, mut events, mut longest) = (Publisher::default(), 0, 0, 0);
        for ms in 1..=1000 {
            let tail = publisher.tail();
            (tail.head, tail.last_begin) = (ms, if begins { ms } else { 0 });
            let status = |region| RegionStatus {
                region: format!("r{region}").parse().unwrap(),
                status: if region < alarms_at(ms) { Status::Attack } else { Status::Clear },
                reason: None,
                seq: Some(ms),
                epoch: Some(Epoch(ms)),
                alarm_open: Some(region < alarms_at(ms)),
                valid_until_ms: Some(UnixMs(ms + 1000)),
                cached_only: false,
                calm_as_of_ms: None,
                partly_watched: false,
                unconfirmed: Vec::new(),
            };
            let statuses = Statuses {
                regions: (0..64).map(status).collect(),
                now_ms: UnixMs(ms),
                ..Statuses::default()
            };
            let feed = publisher.feed(Mono(Duration::from_millis(ms)), statuses, None, true, 0);
            match publisher.admit(feed) {
                Some(_) => (sent, events) = (ms, events + 1),
                None => assert!(publisher.due().is_some() && alarms_at(ms) <= alarms_at(ms - 1)),
            }
            longest = longest.max(ms - sent);
        }
        (events, longest)
    }

    #[test]
    fn no_alarm_waits_and_all_else_is_paced() {
        assert!(matches!(storm(true, |_| 64), (50..=56, ..20)), "new attacks");
        assert!(matches!(storm(false, |ms| 64 - ms as usize / 16), (6, ..175)), "ends");
        assert!(matches!(storm(true, |ms| ms as usize / 16), (62.., ..16)), "alarms");
    }
}
