//! One `[notify.NAME]`: what it has told, and what it still has to. It is handed the time, and does no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::time::{Mono, UnixMs};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::digest::{Digest, Scale};
use super::floods::{Change, Lane, Open};
use super::notice::{Flood, Notice, Step};
use super::services::Failure;
use crate::listing::Senior;
use crate::rules::notify::Common;

/// Slack takes one message a second.
pub const PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Hours of a service's outage.
const MAX_UNSENT: usize = 500;
/// A senior controller that is in touch with the cluster has made the same notice within so many of its reports.
const SENIOR_LAG_REPORTS: usize = 3;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Notifier {
    /// By lane.
    digests: [Digest; 2],
    /// They go in order, so that no end passes its beginning.
    unsent: VecDeque<Notice>,
    #[serde(skip)]
    is_sending: bool,
    #[serde(skip)]
    next_at: Mono,
    #[serde(skip)]
    pause: Duration,
    /// When a senior controller that sends the same messages was last heard. Meanwhile this one sends none.
    #[serde(skip)]
    senior_heard_ms: Option<UnixMs>,
    /// How many notices were unsent at each of its last reports, the oldest first.
    #[serde(skip)]
    unsent_at_reports: VecDeque<usize>,
    /// Why the last try failed.
    #[serde(skip)]
    pub error: Option<String>,
}

impl Notifier {
    /// `open` are those of the change's lane.
    pub fn on_change(&mut self, change: &Change, open: &Open, keys: &Common, now: Mono) {
        let digest = &mut self.digests[change.lane as usize];
        let set = |digest: &mut Digest, key, flood| {
            if wants(keys, flood) || digest.knows(SmolStr::as_str(key)) {
                digest.set(key, flood, Scale { critical_bps: keys.critical_bps() }, now);
            }
        };
        change.floods.iter().for_each(|(key, flood)| set(digest, key, flood));
        if change.is_replaced {
            digest.keep_only(open, |flood| wants(keys, flood));
            open.iter().for_each(|(key, flood)| set(digest, key, flood));
        }
    }

    /// Call it for each lane that has been read. Returns whether there is anything new to save.
    pub fn poll(&mut self, lane: Lane, keys: &Common, now: Mono) -> bool {
        let notices = self.digests[lane as usize].poll(Scale { critical_bps: keys.critical_bps() }, now);
        let has_news = !notices.is_empty();
        self.unsent.extend(notices);
        while self.unsent.len() > MAX_UNSENT {
            // The first may be under way, and an end that is lost leaves an incident open.
            let place =
                self.unsent.iter().skip(1).position(|notice| notice.event != Step::Ended).unwrap_or(0);
            self.unsent.remove(1 + place);
        }
        has_news
    }

    /// A notice is dropped once the senior has outlived it, and no longer has it waiting. So none is lost if that dies.
    /// Returns whether there is anything new to save.
    pub fn on_senior(&mut self, senior: Option<&Senior>) -> bool {
        let Some(senior) = senior.filter(|own| own.is_working && !self.is_sending) else {
            (self.senior_heard_ms, self.unsent_at_reports) = Default::default();
            return false;
        };
        if self.senior_heard_ms < Some(senior.heard_ms) {
            (self.senior_heard_ms, self.error) = (Some(senior.heard_ms), None);
            self.unsent_at_reports.push_back(self.unsent.len());
        }
        let is_due = self.unsent_at_reports.len() > SENIOR_LAG_REPORTS;
        let outlived = self.unsent_at_reports.pop_front_if(|_| is_due).unwrap_or(0);
        let sent = outlived.min(self.unsent.len().saturating_sub(senior.queued));
        self.unsent.drain(..sent);
        self.unsent_at_reports.iter_mut().for_each(|count| *count = count.saturating_sub(sent));
        sent > 0
    }

    pub fn queued(&self) -> usize {
        self.unsent.len()
    }

    /// Its outcome must be given to `on_outcome`.
    pub fn start(&mut self, now: Mono) -> Option<Notice> {
        let is_free = !self.is_sending && now >= self.next_at && self.senior_heard_ms.is_none();
        let notice = self.unsent.front().filter(|_| is_free)?.clone();
        self.is_sending = true;
        Some(notice)
    }

    pub fn on_outcome(&mut self, outcome: Result<(), Failure>, now: Mono) {
        let failure = outcome.err();
        if failure.as_ref().is_none_or(|failure| failure.is_final) {
            self.unsent.pop_front();
            self.pause = Duration::ZERO;
        }
        self.pause = (2 * self.pause).clamp(PAUSE, LONGEST_PAUSE);
        let asked = failure.as_ref().and_then(|failure| failure.retry_after).unwrap_or_default();
        (self.is_sending, self.next_at) = (false, now + self.pause.max(asked));
        self.error = failure.map(|failure| failure.why);
    }

    /// The settings may have been mended.
    pub fn retry_now(&mut self) {
        (self.next_at, self.pause, self.error) = Default::default();
    }
}

fn wants(keys: &Common, flood: &Flood) -> bool {
    let is_named =
        |name: &String| flood.customer.as_ref().is_some_and(|own| own.to_lowercase() == name.to_lowercase());
    let reaches = |from: Option<f64>, peak: u64| from.is_some_and(|from| peak as f64 >= from);
    // A flood on whole links has no size, and is large.
    let is_large = keys.from_pps.or(keys.from_bps).is_none()
        || flood.victim.is_none()
        || reaches(keys.from_pps, flood.peak_pps)
        || reaches(keys.from_bps, flood.peak_bps);
    is_large
        && (keys.unconfirmed || flood.id.is_some())
        && keys.customers.as_ref().is_none_or(|names| names.iter().any(is_named))
}
