//! Turns floods into few notices. It is handed the time, and does no I/O.
//!
//! A flood is an incident of its own, unless it comes among many. Those share a campaign, which hides none for long:
//! one that is twice as large as any before it is told of at once, and the other newcomers every ten minutes.
//!
//! A liar chooses the sizes of unconfirmed floods, so among those it is a new router that stands out, and no size.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::mem;
use std::time::Duration;

use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Mono, UnixMs};
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use super::incidents::OpenIncident;
use super::mitigation::{Told, Unprotected};
use super::notice::{Flood, Notice, Severity, Step};
use super::single::Single;
use super::unconfirmed::Allowances;

/// A first notice waits this long, in which most of a campaign is recorded.
pub const GATHER_FOR: Duration = Duration::from_secs(2);
/// With their ends, so many incidents in `RECENT` are about the 100 messages an hour that Teams takes.
const MAX_RECENT: usize = 8;
const RECENT: Duration = Duration::from_mins(10);
/// A campaign takes new floods until none has come for this long.
const CLOSES_AFTER: Duration = Duration::from_mins(1);
const GROWTH_WORTH_TELLING: u64 = 10;
const FLOODS_LISTED: usize = 5;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Digest {
    /// By the flood's key.
    singles: BTreeMap<SmolStr, Single>,
    campaigns: Vec<Campaign>,
    #[serde(default)]
    gathered: BTreeMap<SmolStr, Flood>,
    #[serde(skip)]
    gathers_until: Option<Mono>,
    /// When each recent single began.
    #[serde(skip)]
    recent: VecDeque<Mono>,
    #[serde(skip)]
    allowances: Allowances,
    notices: Vec<Notice>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Campaign {
    incident: SmolStr,
    severity: Severity,
    count: usize,
    customers: BTreeSet<SmolStr>,
    largest: Vec<Flood>,
    /// The largest of those that have joined or grown since the last notice.
    untold: Vec<Flood>,
    /// A flood of over twice this stands out.
    told_bps: u64,
    /// Whether a flood on whole links has been told of. It has no size, so `told_bps` cannot show that.
    #[serde(default)]
    has_told_links: bool,
    /// Its members are not saved. After a restart, they are the other open floods that had begun by then.
    last_began_ms: UnixMs,
    /// With the size in bits a second at which each was last news.
    #[serde(skip)]
    members: HashMap<SmolStr, u64>,
    /// Whether the saved record has all its floods. That of 0.6.0 has none until every region has been read.
    #[serde(default)]
    is_on_record: bool,
    #[serde(skip)]
    unprotected: Unprotected,
    /// Both are None after a restart.
    #[serde(skip)]
    joined_at: Option<Mono>,
    #[serde(skip)]
    told_at: Option<Mono>,
}

/// From which size a flood is critical.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub critical_bps: u64,
}

impl Scale {
    /// One router can make up an unconfirmed flood of any size.
    fn severity(self, flood: &Flood) -> Severity {
        let is_large = flood.victim.is_none() || flood.peak_bps >= self.critical_bps;
        if is_large && flood.id.is_some() { Severity::Critical } else { Severity::Warning }
    }

    fn has_grown(self, flood: &Flood, known_bps: u64) -> bool {
        let turns_large = known_bps < self.critical_bps && self.critical_bps <= flood.peak_bps;
        turns_large || flood.id.is_some() && flood.peak_bps / GROWTH_WORTH_TELLING > known_bps
    }
}

impl Digest {
    pub fn knows(&self, key: &str) -> bool {
        self.singles.contains_key(key)
            || self.gathered.contains_key(key)
            || self.campaigns.iter().any(|campaign| campaign.members.contains_key(key))
    }

    pub fn is_gathering(&self) -> bool {
        !self.gathered.is_empty()
    }

    /// When the floods ended that are over, and have had no notice yet.
    pub fn untold_ends(&self) -> impl Iterator<Item = UnixMs> {
        self.gathered.values().filter_map(|flood| flood.ended_ms)
    }

    /// Takes those of `other`'s untold floods that are over. It hears of the open ones by itself.
    pub fn take_untold(&mut self, other: &mut Self, is_wanted: impl Fn(&Flood) -> bool) {
        self.gathered
            .extend(other.gathered.extract_if(.., |_, flood| flood.ended_ms.is_some() && is_wanted(flood)));
        self.notices.extend(other.notices.extract_if(.., |notice| notice.floods.iter().any(&is_wanted)));
    }

    pub fn incidents(&self) -> impl Iterator<Item = (SmolStr, OpenIncident)> {
        let singles =
            self.singles.values().map(|own| OpenIncident::named(own.notice(Step::Ended), own.flood.began_ms));
        let of_campaign = |own: &Campaign| {
            OpenIncident::named(own.notice(Step::Ended, own.largest.clone()), own.last_began_ms)
        };
        singles.chain(self.campaigns.iter().map(of_campaign))
    }

    pub fn rename(&mut self, incident: &str, name: &SmolStr) {
        let its_own = self.singles.values_mut().filter(|own| own.incident() == incident);
        its_own.for_each(|own| own.incident = Some(name.clone()));
    }

    /// Drops, with no notice, each incident that has had a flood of any other customer.
    pub fn keep_customers(&mut self, is_theirs: impl Fn(Option<&str>) -> bool) {
        let has = |flood: &Flood| is_theirs(flood.customer.as_deref());
        self.singles.retain(|_, single| has(&single.flood));
        self.gathered.retain(|_, flood| has(flood));
        self.notices.retain(|notice| notice.floods.iter().all(has));
        self.campaigns.retain(|own| {
            own.largest.iter().all(has) && own.customers.iter().all(|name| is_theirs(Some(name)))
        });
    }

    /// Takes a flood that is new, has grown or has ended.
    pub fn set(&mut self, key: &SmolStr, flood: &Flood, scale: Scale, now: Mono) {
        if let Some(single) = self.singles.get_mut(key) {
            single.flood = flood.clone();
            let has_grown = match flood.id {
                Some(_) => {
                    scale.severity(flood) > single.severity
                        || flood.peak_bps / GROWTH_WORTH_TELLING > single.told_bps
                }
                None => scale.has_grown(flood, single.told_bps),
            };
            if has_grown && flood.ended_ms.is_none() {
                (single.told_bps, single.severity) = (flood.peak_bps, scale.severity(flood));
                self.notices.push(single.notice(Step::Grew));
                self.share(key);
            }
        } else if let Some(campaign) = self.campaigns.iter_mut().find(|own| own.members.contains_key(key)) {
            let known_bps = campaign.members[key];
            campaign.update(key, flood);
            if campaign.stands_out(flood, scale) {
                campaign.members.remove(key);
                self.begin_single(key.clone(), flood.clone(), scale);
            } else if scale.has_grown(flood, known_bps) {
                campaign.members.entry(key.clone()).and_modify(|bps| *bps = flood.peak_bps);
                campaign.note_untold(flood, &self.allowances);
            } else if flood.id.is_none() && flood.ended_ms.is_none() && self.allowances.has_new_router(flood)
            {
                campaign.note_untold(flood, &self.allowances);
            }
        } else if flood.confirmed_as.is_some() {
            self.gathered.remove(key);
        } else {
            self.gathered.insert(key.clone(), flood.clone());
            self.gathers_until.get_or_insert(now + GATHER_FOR);
        }
    }

    /// These are all the `open` floods outside the `unread` regions, and some that have `ended`. Call it before `set` is
    /// given any of them.
    ///
    /// A restored ledger may have given a flood another id, and its id to another flood. So an incident goes with its victim.
    pub fn keep_only(
        &mut self,
        open: &HashMap<SmolStr, Flood>,
        ended: &[(SmolStr, Flood)],
        unread: &BTreeSet<RegionName>,
        is_wanted: impl Fn(&Flood) -> bool,
    ) {
        let all = || ended.iter().map(|(key, flood)| (key, flood)).chain(open);
        let mut gone = Vec::new();
        let needs_heir =
            |_: &_, own: &mut Single| own.flood.ended_ms.is_none() && !unread.contains(&own.flood.region);
        for (_, mut single) in Vec::from_iter(self.singles.extract_if(.., needs_heir)) {
            let old = &single.flood;
            let heirs = all().filter(|(key, new)| {
                (&new.region, new.victim) == (&old.region, old.victim)
                    && new.ended_ms.is_none_or(|ended| ended >= old.began_ms)
                    && !self.singles.contains_key(*key)
            });
            match heirs
                .min_by_key(|(_, new)| (new.first_began().0.abs_diff(old.began_ms.0), new.id != old.id))
            {
                Some((key, new)) => {
                    if (&new.id, new.first_began()) != (&old.id, old.began_ms) {
                        single.incident = Some(single.incident());
                    }
                    self.singles.insert(key.clone(), single);
                }
                None => gone.push((single.incident(), single.notice(Step::Ended))),
            }
        }
        gone.retain(|(incident, _)| !self.is_open(incident));
        self.notices.extend(BTreeMap::from_iter(gone).into_values());
        self.gathered.retain(|key, flood| flood.ended_ms.is_some() || open.contains_key(key));
        let ended = BTreeSet::from_iter(ended.iter().map(|(key, _)| key));
        for place in 0..self.campaigns.len() {
            let Campaign { members, told_at, is_on_record, last_began_ms, .. } = &mut self.campaigns[place];
            let gone = members.extract_if(|key, _| !open.contains_key(key) && !ended.contains(key)).count();
            let (is_restarted, last_began_ms) = (told_at.is_none() || !*is_on_record, *last_began_ms);
            *is_on_record |= unread.is_empty();
            for (key, flood) in
                open.iter().filter(|(_, flood)| is_restarted || gone > 0 && flood.id.is_some())
            {
                if flood.began_ms <= last_began_ms && is_wanted(flood) && !self.knows(key) {
                    self.campaigns[place].members.insert(key.clone(), flood.peak_bps);
                }
            }
        }
    }

    /// Call it several times a second, and not before `keep_only`.
    pub fn poll(&mut self, unread: &BTreeSet<RegionName>, scale: Scale, now: Mono) -> Vec<Notice> {
        self.allowances.expire(now);
        self.gathers_until.take_if(|until| now >= *until);
        if self.gathers_until.is_none() {
            let (mut floods, mut passed): (Vec<_>, Vec<_>) =
                mem::take(&mut self.gathered).into_iter().partition(|(_, flood)| flood.ended_ms.is_none());
            // Those of a long absence are a campaign by themselves, which must not swallow one that runs.
            if passed.len() < MAX_RECENT {
                floods.append(&mut passed);
            }
            self.take_gathered(floods, scale, now);
            self.take_gathered(passed, scale, now);
        }
        // One that had passed was begun all the same, since PagerDuty drops an end that had no beginning.
        let is_over = |flood: &Flood| {
            flood.ended_ms.is_some() && !self.gathered.values().any(|next| next.is_one_with(flood))
        };
        let over = self.singles.iter().filter(|(_, own)| is_over(&own.flood));
        for key in Vec::from_iter(over.map(|(key, _)| key.clone())) {
            self.end_single(&key);
        }
        self.review_mitigation(now);
        self.campaigns.retain_mut(|campaign| {
            let is_over = campaign.members.is_empty()
                && !campaign.is_open(now)
                && (campaign.is_on_record || unread.is_empty());
            let quiet = now.since(*campaign.told_at.get_or_insert(now));
            let is_due = quiet >= if campaign.is_open(now) { RECENT } else { CLOSES_AFTER }
                || campaign.untold.iter().any(|flood| scale.severity(flood) > campaign.severity)
                || quiet >= CLOSES_AFTER
                    && campaign
                        .untold
                        .iter()
                        .any(|own| own.id.is_none() && self.allowances.has_new_router(own));
            if is_over {
                self.notices.push(campaign.notice(Step::Ended, campaign.largest.clone()));
            } else if is_due && !campaign.untold.is_empty() {
                self.notices.push(campaign.tell(Step::Grew, scale, &mut self.allowances, now));
            }
            self.notices.extend(campaign.tell_unprotected(now));
            !is_over
        });
        mem::take(&mut self.notices)
    }

    /// Attacks on one victim in several regions get one notice.
    fn review_mitigation(&mut self, now: Mono) {
        let mut due = BTreeMap::new();
        for (key, single) in self.singles.iter_mut().filter(|(_, own)| own.flood.ended_ms.is_none()) {
            if single.told_mitigation.review(&single.flood, now) {
                due.insert(key.clone(), single.incident());
            }
        }
        due.keys().for_each(|key| self.share(key));
        let incidents = BTreeMap::from_iter(due.iter().map(|(key, incident)| (incident, key)));
        self.notices.extend(incidents.into_values().map(|key| self.singles[key].notice(Step::Mitigation)));
    }

    fn take_gathered(&mut self, mut floods: Vec<(SmolStr, Flood)>, scale: Scale, now: Mono) {
        // One victim's floods go by their starts and then their keys, so that every controller names their incident alike.
        let sizes = HashMap::<_, _>::from_iter(floods.iter().map(|(_, flood)| (flood.victim, size(flood))));
        floods.sort_by_key(|(_, flood)| (Reverse(sizes[&flood.victim]), flood.began_ms));
        self.recent.retain(|began| now.since(*began) < RECENT);
        let is_confirmed = floods.iter().all(|(_, flood)| flood.id.is_some());
        if !is_confirmed {
            floods = self.begin_allowed_singles(floods, scale, now);
        }
        if let Some(place) = self.campaigns.iter().position(|own| own.is_open(now)) {
            for (key, flood) in floods {
                match self.campaigns[place].stands_out(&flood, scale) {
                    true => self.begin_single(key, flood, scale),
                    false => self.campaigns[place].join(key, &flood, &self.allowances, now),
                }
            }
        } else if is_confirmed
            && (self.recent.len() + floods.len() <= MAX_RECENT || floods.len() == 1 && self.is_calm(now))
        {
            self.recent.extend(floods.iter().map(|_| now));
            floods.into_iter().for_each(|(key, flood)| self.begin_single(key, flood, scale));
        } else if let Some((key, first)) = floods.iter().min_by_key(|(key, flood)| (flood.first_began(), key))
        {
            let mut campaign = Campaign::new(format_smolstr!("campaign-{key}-{}", first.first_began().0));
            floods.into_iter().for_each(|(key, flood)| campaign.join(key, &flood, &self.allowances, now));
            self.notices.push(campaign.tell(Step::Began, scale, &mut self.allowances, now));
            self.campaigns.push(campaign);
        }
    }

    /// Gives unconfirmed floods incidents of their own, each router's first before any one's second. Returns the others.
    fn begin_allowed_singles(
        &mut self,
        mut floods: Vec<(SmolStr, Flood)>,
        scale: Scale,
        now: Mono,
    ) -> Vec<(SmolStr, Flood)> {
        for takes_any_router in [false, true] {
            for (key, flood) in mem::take(&mut floods) {
                let has_turn = takes_any_router || self.allowances.has_new_router(&flood);
                if has_turn && self.recent.len() < MAX_RECENT && self.allowances.spend(&flood, now) {
                    self.recent.push_back(now);
                    self.begin_single(key, flood, scale);
                } else {
                    floods.push((key, flood));
                }
            }
        }
        floods
    }

    /// A campaign that began now would soon have closed with one flood, and be no fewer messages.
    fn is_calm(&self, now: Mono) -> bool {
        self.recent.back().is_none_or(|last| now.since(*last) >= CLOSES_AFTER)
    }

    /// An attack joins the incident of one on its victim in another region, since both have their sum as their size.
    fn begin_single(&mut self, key: SmolStr, flood: Flood, scale: Scale) {
        let (told_bps, severity) = (flood.peak_bps, scale.severity(&flood));
        let told_mitigation = Told::of(&flood);
        let mut single =
            Single { told_bps, severity, told_mitigation, flood, incident: None, elsewhere: BTreeMap::new() };
        let mut event = Step::Began;
        if let Some(other) = self.singles.values().find(|own| own.flood.is_one_with(&single.flood)) {
            (single.incident, event) = (Some(other.incident()), Step::Grew);
            single.learn_of(other);
        }
        match self.notices.iter_mut().rfind(|own| Some(&own.incident) == single.incident.as_ref()) {
            Some(waiting) => *waiting = single.notice(waiting.event),
            None => self.notices.push(single.notice(event)),
        }
        self.singles.insert(key.clone(), single);
        self.share(&key);
    }

    /// Brings the incident's other floods up to date with this one.
    fn share(&mut self, key: &str) {
        let Some((key, single)) = self.singles.remove_entry(key) else { return };
        self.singles
            .values_mut()
            .filter(|own| own.incident() == single.incident())
            .for_each(|own| own.learn_of(&single));
        self.singles.insert(key, single);
    }

    fn is_open(&self, incident: &str) -> bool {
        self.singles.values().any(|own| own.incident() == incident)
    }

    fn end_single(&mut self, key: &str) {
        self.share(key);
        let last = self.singles.remove(key).filter(|single| !self.is_open(&single.incident()));
        self.notices.extend(last.map(|single| single.notice(Step::Ended)));
    }
}

impl Campaign {
    fn new(incident: SmolStr) -> Self {
        let (count, customers, largest, untold, told_bps, last_began_ms, members) = Default::default();
        let (severity, joined_at, told_at) = (Severity::Warning, None, None);
        Self {
            incident,
            severity,
            count,
            customers,
            largest,
            untold,
            told_bps,
            has_told_links: false,
            last_began_ms,
            members,
            is_on_record: true,
            unprotected: Unprotected::default(),
            joined_at,
            told_at,
        }
    }

    fn is_open(&self, now: Mono) -> bool {
        // A liar would otherwise have one begin and end every minute.
        let lasts = if self.is_confirmed() { CLOSES_AFTER } else { RECENT };
        self.joined_at.is_some_and(|joined_at| now.since(joined_at) < lasts)
    }

    fn is_confirmed(&self) -> bool {
        self.largest.iter().all(|flood| flood.id.is_some())
    }

    /// The unconfirmed floods of routers that no message has named go before all others.
    fn note_untold(&mut self, flood: &Flood, allowances: &Allowances) {
        if flood.id.is_none() && allowances.has_new_router(flood) {
            self.untold.retain(|own| allowances.has_new_router(own));
        } else if flood.id.is_none() && self.untold.iter().any(|own| allowances.has_new_router(own)) {
            return;
        }
        rank(&mut self.untold, flood);
    }

    fn join(&mut self, key: SmolStr, flood: &Flood, allowances: &Allowances, now: Mono) {
        (self.count, self.joined_at) = (self.count + 1, Some(now));
        self.last_began_ms = self.last_began_ms.max(flood.began_ms);
        self.customers.extend(flood.customer.clone());
        self.note_untold(flood, allowances);
        self.members.insert(key.clone(), flood.peak_bps);
        self.update(&key, flood);
    }

    fn update(&mut self, key: &str, flood: &Flood) {
        rank(&mut self.largest, flood);
        self.unprotected.set(key, flood);
        for listed in self.untold.iter_mut().filter(|own| own.id == flood.id) {
            listed.mitigation.clone_from(&flood.mitigation);
        }
        if flood.ended_ms.is_some() {
            self.members.remove(key);
        }
    }

    /// Each such flood doubles the mark, or is the first to be critical or on whole links. So they are few.
    fn stands_out(&mut self, flood: &Flood, scale: Scale) -> bool {
        let is_graver = match flood.victim {
            None => !self.has_told_links,
            Some(_) => scale.severity(flood) == Severity::Critical && self.told_bps < scale.critical_bps,
        };
        let stands_out = flood.id.is_some()
            && flood.ended_ms.is_none()
            && (flood.peak_bps / 2 > self.told_bps || is_graver);
        if stands_out {
            self.raise_marks(flood);
        }
        stands_out
    }

    fn raise_marks(&mut self, told: &Flood) {
        self.told_bps = self.told_bps.max(told.peak_bps);
        self.has_told_links |= told.victim.is_none();
    }

    fn tell(&mut self, event: Step, scale: Scale, allowances: &mut Allowances, now: Mono) -> Notice {
        let floods = mem::take(&mut self.untold);
        for flood in &floods {
            self.severity = self.severity.max(scale.severity(flood));
            self.raise_marks(flood);
            if flood.id.is_none() {
                allowances.spend(flood, now);
            }
        }
        self.told_at = Some(now);
        self.notice(event, floods)
    }

    fn tell_unprotected(&mut self, now: Mono) -> Option<Notice> {
        let mut largest = Vec::new();
        let mut floods = self.unprotected.take_untold(|key| self.members.contains_key(key), now);
        floods.sort_unstable_by(|a, b| a.id.cmp(&b.id));
        floods.iter().for_each(|flood| rank(&mut largest, flood));
        let unprotected = Some(self.unprotected.told_count());
        (!largest.is_empty()).then(|| Notice { unprotected, ..self.notice(Step::Mitigation, largest) })
    }

    fn notice(&self, event: Step, floods: Vec<Flood>) -> Notice {
        Notice {
            event,
            incident: self.incident.clone(),
            severity: self.severity,
            campaign: true,
            confirmed: self.is_confirmed(),
            count: self.count,
            customers: self.customers.len(),
            unprotected: None,
            floods,
        }
    }
}

/// A flood on whole links has no size, so it comes after the others.
fn size(flood: &Flood) -> (bool, u64) {
    (flood.victim.is_some(), flood.peak_bps)
}

/// Keeps the largest few, each victim once. One on whole links always keeps a place, since it makes a campaign critical.
/// Of unconfirmed floods, each router has one place.
fn rank(largest: &mut Vec<Flood>, flood: &Flood) {
    let is_rival = |own: &Flood| !flood.routers.is_empty() && own.routers == flood.routers;
    if largest.iter().any(|own| is_rival(own) && size(own) > size(flood)) {
        return;
    }
    largest.retain(|own| !is_rival(own));
    let is_same =
        |own: &mut Flood| (&own.id, own.victim) == (&flood.id, flood.victim) || own.is_one_with(flood);
    let others = largest.extract_if(.., is_same).filter(|own| own.region != flood.region);
    let flood = others.fold(flood.clone(), |all, own| all.joined(&own));
    largest.insert(largest.partition_point(|own| size(own) >= size(&flood)), flood);
    if largest.len() > FLOODS_LISTED {
        let has_one_on_links = largest.iter().filter(|own| own.victim.is_none()).count() == 1;
        largest.remove(FLOODS_LISTED - usize::from(has_one_on_links));
    }
}
