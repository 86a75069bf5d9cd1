//! One recipient: what it has been told, and what it is still owed. It is handed the time, and does no I/O.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use floodwatch_model::controller_report::Notifying;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, UnixMs};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::customers::Spellings;
use super::digest::{Digest, Scale};
use super::floods::{Change, Lane, Open};
use super::incidents::{OpenIncident, OpenIncidents, TwinIncidents};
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
    unsent: VecDeque<Waiting>,
    /// Those that the service has rejected. They hold up no other, and get one more try with the next settings.
    #[serde(default)]
    refused: VecDeque<Waiting>,
    /// Whether the service has rejected the last message.
    #[serde(default)]
    is_refusing: bool,
    /// Those of other notifiers, which it ends too.
    #[serde(default)]
    adopted: OpenIncidents,
    /// Those that a twin which is up has opened itself, and still has open.
    #[serde(skip)]
    open_at_twin: BTreeSet<SmolStr>,
    /// Those that a twin has open in a region which this controller does not follow.
    #[serde(skip)]
    open_beyond: BTreeSet<SmolStr>,
    /// Those that it has opened, and that no twin has been seen to have. Their ends are left to no senior.
    #[serde(default)]
    told_alone: BTreeSet<SmolStr>,
    /// Those that a twin's report lists, and that this one has had too. The report of one that is down never changes.
    #[serde(default)]
    known_of_twins: BTreeSet<SmolStr>,
    /// Those that it has told of when their floods were over. A senior's end of one may have come before that.
    #[serde(default)]
    told_late: BTreeSet<SmolStr>,
    /// A run whose folder is lost may have told late of any flood that had ended by this time.
    #[serde(default)]
    pub lost_run_until_ms: Option<UnixMs>,
    /// A digest of where its messages go.
    #[serde(default)]
    pub destination: SmolStr,
    /// By these two, tables with one destination are told apart when they are renamed.
    #[serde(default)]
    pub audience: SmolStr,
    #[serde(default)]
    pub customers: Option<Vec<String>>,
    /// Names in its table that meant a customer with another case before 0.9.0, and still do.
    #[serde(default)]
    pub spellings: Spellings,
    /// The cluster's time since when it has followed the floods, and no message has been rejected.
    since_ms: Option<UnixMs>,
    #[serde(skip)]
    polled_ms: UnixMs,
    #[serde(skip)]
    has_retried_refused: bool,
    #[serde(skip)]
    is_sending: bool,
    #[serde(skip)]
    next_at: Mono,
    #[serde(skip)]
    pause: Duration,
    /// When a senior controller that tells the same people was last heard.
    #[serde(skip)]
    senior_heard_ms: UnixMs,
    /// Why the message that is next has failed.
    #[serde(skip)]
    failure: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Waiting {
    #[serde(flatten)]
    notice: Notice,
    /// A notifier that began after this, by the cluster's clock, may never have had it.
    #[serde(default)]
    as_of_ms: UnixMs,
    /// Why the service has rejected it.
    refusal: Option<String>,
    /// None unless it is left to a senior controller. Otherwise, how many of that one's reports have come since.
    #[serde(skip)]
    senior_reports: Option<usize>,
}

impl Notifier {
    /// `open` are those of the change's lane.
    pub fn on_change(
        &mut self,
        change: &Change,
        open: &Open,
        unread: &BTreeSet<RegionName>,
        keys: &Common,
        now: Mono,
    ) {
        let digest = &mut self.digests[change.lane as usize];
        let set = |digest: &mut Digest, key, flood| {
            if wants(keys, flood) || digest.knows(SmolStr::as_str(key)) {
                digest.set(key, flood, Scale { critical_bps: keys.critical_bps() }, now);
            }
        };
        if change.is_replaced {
            digest.keep_only(open, &change.floods, unread, |flood| wants(keys, flood));
        }
        change.floods.iter().for_each(|(key, flood)| set(digest, key, flood));
        if change.is_replaced {
            open.iter().for_each(|(key, flood)| set(digest, key, flood));
        }
    }

    /// Call it for each lane that has been read. `open` lacks the floods of the `unread` regions. Returns whether there is
    /// anything new to save.
    pub fn poll(
        &mut self,
        lane: Lane,
        open: &Open,
        unread: &BTreeSet<RegionName>,
        keys: &Common,
        now: Mono,
        cluster_time: UnixMs,
    ) -> bool {
        let digest = &mut self.digests[lane as usize];
        let mut notices = digest.poll(unread, Scale { critical_bps: keys.critical_bps() }, now);
        // A twin may have named it after an attack that had ended before this notifier began.
        for place in 0..notices.len() {
            let Notice { event: Step::Began, campaign: false, incident, floods, .. } = &notices[place] else {
                continue;
            };
            let theirs =
                self.adopted.iter().find(|(_, theirs)| floods.iter().any(|own| theirs.is_about(own)));
            if let Some((name, _)) = theirs.filter(|_| !self.adopted.contains_key(incident)) {
                let own = incident.clone();
                digest.rename(&own, name);
                notices.iter_mut().filter(|it| it.incident == own).for_each(|it| it.incident = name.clone());
            }
        }
        notices.retain(|Notice { event, incident, .. }| {
            let is_left_to_twin = *event == Step::Ended && self.open_beyond.contains(incident);
            if is_left_to_twin {
                _ = (self.told_alone.remove(incident), self.told_late.remove(incident));
            }
            let may_go_on = self.adopted.get(incident).is_some_and(|theirs| theirs.may_lie_in(unread));
            !(is_left_to_twin || *event == Step::Ended && may_go_on)
        });
        for end in notices.iter_mut().filter(|notice| notice.event == Step::Ended) {
            if let Some(theirs) = self.adopted.remove(&end.incident) {
                end.severity = end.severity.max(theirs.end.severity);
            }
        }
        // What is being gathered may yet end one of them.
        if !digest.is_gathering() && !self.adopted.is_empty() {
            let mut kept = self.open_at_twin.clone();
            kept.extend(digest.incidents().map(|(name, _)| name));
            let over = self.adopted.extract_if(.., |name, own| {
                !kept.contains(name)
                    && !own.may_lie_in(unread)
                    && is_over(own, lane, open, keys) == Some(true)
            });
            notices.extend(over.map(|(_, own)| own.end));
        }
        let has_news = !notices.is_empty() || self.since_ms.is_none();
        self.since_ms.get_or_insert(cluster_time);
        self.polled_ms = cluster_time;
        self.unsent.extend(notices.into_iter().map(|notice| {
            let ends = notice.floods.iter().filter_map(|flood| flood.ended_ms);
            Waiting {
                as_of_ms: ends.fold(cluster_time, UnixMs::min),
                notice,
                refusal: None,
                senior_reports: None,
            }
        }));
        while self.unsent.len() > MAX_UNSENT {
            // The first may be under way, and an end that is lost leaves an incident open.
            let place =
                self.unsent.iter().skip(1).position(|own| own.notice.event != Step::Ended).unwrap_or(0);
            self.unsent.remove(1 + place);
        }
        has_news
    }

    /// All that the service may have open.
    pub fn incidents(&self) -> OpenIncidents {
        let ends = self.unsent.iter().filter(|own| own.notice.event == Step::Ended);
        let ending = ends.map(|own| OpenIncident::named(own.notice.clone(), UnixMs(0)));
        let adopted = self
            .adopted
            .clone()
            .into_iter()
            .map(|(name, own)| (name, OpenIncident { is_adopted: true, ..own }));
        let all = ending.chain(adopted).chain(self.digests.iter().flat_map(Digest::incidents));
        all.map(|(name, own)| {
            (name.clone(), OpenIncident { is_told_alone: self.told_alone.contains(&name), ..own })
        })
        .collect()
    }

    pub fn adopt(&mut self, theirs: OpenIncidents) {
        self.adopted.extend(theirs.into_iter().filter(|(_, own)| !own.end.floods.is_empty()));
    }

    /// Takes the incidents of its own customers, with their messages, from a `removed` notifier of the same destination.
    pub fn take_over(&mut self, removed: &mut Self, keys: &Common) {
        let is_served = |flood: &Flood| serves(keys, flood.customer.as_deref());
        let mut incidents = removed.incidents();
        let waiting = removed.unsent.iter().chain(&removed.refused).map(|own| &own.notice);
        let notices = waiting.chain(incidents.values().map(|own| &own.end));
        let served = notices.filter(|notice| notice.floods.iter().any(is_served));
        let names = BTreeSet::from_iter(served.map(|notice| notice.incident.clone()));
        for ending in removed.unsent.iter().filter(|own| own.notice.event == Step::Ended) {
            incidents.remove(&ending.notice.incident);
        }
        incidents.retain(|name, _| names.contains(name));
        self.adopt(incidents);
        self.told_late.extend(removed.told_late.intersection(&names).cloned());
        self.told_alone.extend(removed.told_alone.intersection(&names).cloned());
        for (own, theirs) in
            [(&mut self.unsent, &mut removed.unsent), (&mut self.refused, &mut removed.refused)]
        {
            let (mut taken, left) =
                theirs.drain(..).partition(|waiting| names.contains(&waiting.notice.incident));
            own.append(&mut taken);
            *theirs = left;
        }
        for (own, theirs) in self.digests.iter_mut().zip(&mut removed.digests) {
            own.take_untold(theirs, is_served);
        }
    }

    /// Takes on each incident of this lane that twins report, once. A twin that is `up` ends those that are over by itself.
    /// Returns whether there is anything new to save.
    pub fn on_twins(&mut self, twins: &TwinIncidents, lane: Lane, open: &Open, keys: &Common) -> bool {
        let TwinIncidents { up, down, beyond, known_to_twins } = twins;
        // Two that have adopted one incident must not wait for each other.
        self.open_at_twin =
            up.iter().filter(|(_, own)| !own.is_adopted).map(|(name, _)| name.clone()).collect();
        self.open_beyond.clone_from(beyond);
        self.adopted.retain(|name, _| !beyond.contains(name));
        self.told_alone.retain(|name| !known_to_twins.contains(name));
        self.known_of_twins.retain(|name| up.contains_key(name) || down.contains_key(name));
        let mut new = OpenIncidents::new();
        for (name, theirs) in up
            .iter()
            .chain(down)
            .filter(|(name, _)| !self.known_of_twins.contains(*name) || self.adopted.contains_key(*name))
        {
            new.extend(
                is_over(theirs, lane, open, keys)
                    .is_some_and(|is_over| !is_over || !up.contains_key(name))
                    .then(|| (name.clone(), theirs.clone())),
            );
        }
        let known = self.known_of_twins.len();
        self.known_of_twins.extend(new.keys().cloned());
        self.adopt(new);
        self.known_of_twins.len() > known
    }

    /// Other people are owed only what is about their own customers.
    pub fn set_destination(&mut self, destination: &SmolStr, keys: &Common) {
        if std::mem::replace(&mut self.destination, destination.clone()) == *destination {
            return;
        }
        let cut = |notice: &mut Notice| {
            notice.floods.retain(|flood| serves(keys, flood.customer.as_deref()));
            !notice.floods.is_empty()
        };
        self.digests.iter_mut().for_each(|digest| digest.keep_customers(|customer| serves(keys, customer)));
        self.adopted.retain(|_, own| cut(&mut own.end));
        self.refused.retain_mut(|own| cut(&mut own.notice));
        self.unsent.retain_mut(|own| cut(&mut own.notice));
        self.is_sending = false;
    }

    /// A notice is left to the senior only if that must have made it too. It is dropped once the senior has outlived it,
    /// and no longer has it waiting. So none is lost if that dies. Call it before each `start`, with the `regions` that
    /// this controller follows. Returns whether there is anything new to save.
    pub fn on_senior(&mut self, senior: Option<&Senior>, regions: &BTreeSet<RegionName>) -> bool {
        let Some(Senior { notifying: Some((notifying, its_regions)), heard_ms, .. }) = senior else {
            self.unsent.iter_mut().for_each(|own| own.senior_reports = None);
            return false;
        };
        let is_new_report = self.senior_heard_ms < *heard_ms;
        self.senior_heard_ms = self.senior_heard_ms.max(*heard_ms);
        for own in self.unsent.iter_mut().skip(self.is_sending.into()) {
            let hears_of_it = match own.notice.campaign {
                true => regions.is_subset(its_regions),
                false => own.notice.floods.iter().all(|flood| its_regions.contains(&flood.region)),
            };
            // The senior knows nothing of a second try, whose end must follow its beginning.
            let is_own = own.refusal.is_some()
                || [&self.told_late, &self.told_alone].iter().any(|told| told.contains(&own.notice.incident));
            own.senior_reports = (hears_of_it && !is_own && notifying.since_ms <= own.as_of_ms)
                .then(|| own.senior_reports.unwrap_or(0) + usize::from(is_new_report));
        }
        self.failure.take_if(|_| self.unsent.iter().all(|own| own.senior_reports.is_some()));
        let shared = self.unsent.iter().filter(|own| own.senior_reports.is_some()).count();
        let (mut sent, before) = (notifying.queued..shared, self.unsent.len());
        for own in std::mem::take(&mut self.unsent) {
            match own.senior_reports > Some(SENIOR_LAG_REPORTS) && sent.next().is_some() {
                true if own.notice.event == Step::Ended && Some(own.as_of_ms) <= self.lost_run_until_ms => {
                    self.told_late.insert(own.notice.incident.clone());
                    self.unsent.push_back(Waiting { senior_reports: None, ..own });
                }
                true => self.settle(Waiting { senior_reports: None, ..own }, None),
                false => self.unsent.push_back(own),
            }
        }
        self.unsent.len() < before
    }

    pub fn queued(&self) -> usize {
        self.unsent.len()
    }

    /// None while no other controller should rely on it.
    pub fn notifying(&self) -> Option<Notifying> {
        let since_ms = self.since_ms.filter(|_| self.failure.is_none() && !self.is_refusing)?;
        Some(Notifying { since_ms, queued: self.queued() })
    }

    /// The time of the oldest news that it has not delivered.
    pub fn owes_since(&self) -> Option<UnixMs> {
        let untold = self.digests.iter().flat_map(Digest::untold_ends);
        self.unsent.iter().map(|own| own.as_of_ms).chain(untold).filter(|&time| time > UnixMs(0)).min()
    }

    pub fn error(&self) -> Option<String> {
        let refusal = || Some(format!("a message was refused: {}", self.refused.back()?.refusal.as_ref()?));
        self.failure.clone().or_else(refusal)
    }

    /// Its outcome must be given to `on_outcome`.
    pub fn start(&mut self, now: Mono) -> Option<Notice> {
        if self.is_sending || now < self.next_at {
            return None;
        }
        if !std::mem::replace(&mut self.has_retried_refused, true) {
            self.refused.drain(..).rev().for_each(|own| self.unsent.push_front(own));
        }
        let next = self.unsent.remove(self.unsent.iter().position(|own| own.senior_reports.is_none())?)?;
        let notice = next.notice.clone();
        let is_its_end =
            |own: &Waiting| own.notice.event == Step::Ended && own.notice.incident == notice.incident;
        if notice.floods.iter().all(|flood| flood.ended_ms.is_some()) && notice.event != Step::Ended
            || self.unsent.iter().any(is_its_end)
        {
            self.told_late.insert(notice.incident.clone());
        }
        self.unsent.push_front(next);
        self.is_sending = true;
        Some(notice)
    }

    pub fn on_outcome(&mut self, outcome: Result<(), Failure>, now: Mono) {
        if !std::mem::take(&mut self.is_sending) {
            return;
        }
        let mut failure = outcome.err();
        let asked = failure.as_ref().and_then(|failure| failure.retry_after).unwrap_or_default();
        let refusal = failure.take_if(|failure| failure.is_final).map(|failure| failure.why);
        if let Some(own) = self.unsent.pop_front_if(|_| failure.is_none()) {
            self.pause = Duration::ZERO;
            if std::mem::replace(&mut self.is_refusing, refusal.is_some()) {
                self.since_ms = self.since_ms.max(Some(self.polled_ms));
            }
            if own.notice.event == Step::Began && refusal.is_none() {
                self.told_alone.insert(own.notice.incident.clone());
            }
            self.settle(own, refusal);
        }
        self.pause = (2 * self.pause).clamp(PAUSE, LONGEST_PAUSE);
        (self.next_at, self.failure) = (now + self.pause.max(asked), failure.map(|failure| failure.why));
    }

    fn settle(&mut self, own: Waiting, refusal: Option<String>) {
        if own.notice.event == Step::Ended {
            self.told_late.remove(&own.notice.incident);
            self.told_alone.remove(&own.notice.incident);
        }
        if refusal.is_some() && own.refusal.is_none() {
            self.refused.push_back(Waiting { refusal, ..own });
            self.refused.drain(..self.refused.len().saturating_sub(MAX_UNSENT));
        } else if own.notice.event == Step::Ended
            && let Some(earlier) =
                self.refused.iter().find(|other| other.notice.incident == own.notice.incident)
        {
            // The next try of its beginning would otherwise leave the incident open.
            self.refused.push_back(Waiting { refusal: earlier.refusal.clone(), ..own });
        }
    }

    /// The settings may have been mended.
    pub fn retry_now(&mut self) {
        (self.next_at, self.pause, self.failure, self.has_retried_refused) = Default::default();
    }

    /// As after a restart.
    pub fn saved_copy(&self) -> Self {
        serde_json::to_value(self).and_then(serde_json::from_value).expect("it is plain data")
    }
}

/// None if the incident is of the other lane.
fn is_over(incident: &OpenIncident, lane: Lane, open: &Open, keys: &Common) -> Option<bool> {
    (incident.end.confirmed == (lane == Lane::Attacks))
        .then(|| incident.is_over(open, |flood| wants(keys, flood)))
}

fn serves(keys: &Common, customer: Option<&str>) -> bool {
    let is_named = |name: &String| customer == Some(name);
    keys.customers.as_ref().is_none_or(|names| names.iter().any(is_named))
}

fn wants(keys: &Common, flood: &Flood) -> bool {
    let reaches = |from: Option<f64>, peak: u64| from.is_some_and(|from| peak as f64 >= from);
    // A flood on whole links has no size, and is large.
    let is_large = keys.from_pps.or(keys.from_bps).is_none()
        || flood.victim.is_none()
        || reaches(keys.from_pps, flood.peak_pps)
        || reaches(keys.from_bps, flood.peak_bps);
    let is_believed =
        flood.id.is_some() || keys.unconfirmed_from_bps().is_some_and(|from| flood.peak_bps >= from);
    is_large && is_believed && serves(keys, flood.customer.as_deref())
}
