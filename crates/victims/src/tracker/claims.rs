//! What a tracker tells the judges about a key, and what it makes of their answers.

use floodwatch_judge::victims::carpet::{self, key_of};
use floodwatch_judge::victims::rule::RECENT_MS;
use floodwatch_model::attack::Vector;
use floodwatch_model::claim::{Claim, Finding, LONGEST_MS, Part};
use floodwatch_model::time::Mono;
use floodwatch_model::wire::note::{Kinds, Note};
use ipnet::IpNet;

use super::{REFRESH_MS, Rising, Tracker, millis};
use crate::blindness::{Sight, Sights};
use crate::key::Key;
use crate::outbox::{Answer, adds_up};
use crate::prefixes::Match;
use crate::routers::{Millis, Unheard};
use crate::watch::{Entry, Watch};

impl Tracker {
    pub(super) fn claim(&mut self, place: usize, state: &mut Rising, parts: Vec<Part>, is_news: bool) {
        let Watch { key, owner, .. } = self.intake.watches[place];
        // No note names a flood that waits inside an open attack.
        let is_unanswerable = !self.hearing.is_current(self.now) || self.intake.is_in_attack(key, owner);
        let (now, watch) = (self.now, &mut self.intake.watches[place]);
        let (was_attacked, is_open) = (watch.is_attacked, watch.open.is_some());
        let confirmed =
            parts.iter().filter_map(|part| part.finding.as_ref()).filter(|finding| finding.is_confirmed);
        // Where the group is spread, only the judges can name a carpet. Here it must still look as wide.
        let is_shown = |named: &Key| parts.iter().any(|part| carpet::is_shown(key.net(), named.net(), part));
        let named = watch.lately_named(now).filter(|named| !key.is_host() && is_shown(named));
        let seen = confirmed.clone().filter(|_| !key.is_host());
        let carpets: Vec<_> = seen
            .clone()
            .filter(|finding| carpet::is_going_on(finding))
            .map(|finding| Key::of(finding.victim))
            .chain(named)
            .collect();
        watch.has_covered |= !carpets.is_empty();
        match carpets.is_empty() {
            false => self.intake.carpets.insert(key, carpets),
            true => self.intake.carpets.remove(&key),
        };
        for finding in seen {
            let (victim, at) = (Key::of(finding.victim), now.saturating_sub(finding.latest_ms.into()));
            let before = watch.carpets.extract_if(.., |carpet| carpet.0 == victim).next();
            watch.carpets.push((victim, before.map_or(at, |before| before.1.max(at))));
        }
        watch.carpets.drain(..watch.carpets.len().saturating_sub(carpet::MOST));
        let hold_ms = confirmed.clone().map(|finding| u64::from(finding.hold_ms)).min();
        let is_volume = confirmed.clone().any(|finding| finding.vectors.contains(&Vector::Volume));
        let latest = confirmed.map(|finding| now.saturating_sub(finding.latest_ms.into())).max();
        // An attack that has ended may still be thought open. Its return must be repeated like any news.
        let was_confirmed = std::mem::replace(&mut state.is_confirmed, latest.is_some());
        if is_open && is_news && (!was_attacked || state.is_confirmed && !was_confirmed && !adds_up(&parts)) {
            (state.unanswered_until, state.is_answered) = (now + REFRESH_MS, false);
        }
        let is_answered = is_open && state.is_answered;
        watch.is_attacked = latest.is_some() || is_open && !parts.is_empty();
        watch.is_volume = is_volume || watch.is_volume && watch.is_attacked;
        watch.flooded = watch.flooded.max(latest);
        // A flood's samples count for one attack. Whatever came after them would begin another.
        match (latest.zip(hold_ms), state.over) {
            // Judges who add up tables see more samples, and so hold an attack for less long.
            (Some(_), _) if parts.iter().any(|part| !part.tables.is_empty()) => state.over = None,
            // As a flood slides out of the windows it looks thinner, but judges keep to the hold that it had.
            (Some((latest, hold_ms)), over) => {
                let is_fading = |&over: &Millis| now >= latest + u64::from(RECENT_MS / 2) && over > now;
                state.over = over.filter(is_fading).or(Some(latest + hold_ms));
            }
            // Not even a table is left.
            (None, None) if was_attacked && !watch.is_attacked => {
                watch.forget_flood(now, &mut self.intake.routers)
            }
            (None, Some(over)) if now >= over => {
                state.over = None;
                watch.forget_flood(now, &mut self.intake.routers);
            }
            _ => {}
        }
        let unheard = Unheard::new(&self.intake.routers, now, self.hearing.hold_ms());
        state.sights.iter_mut().for_each(|sights| unheard.forget_former(sights));
        let from = |entry: &Entry| &self.intake.routers[entry.router as usize];
        let is_hidden = |sights| watch.log.iter().any(|entry| unheard.may_miss(from(entry), sights));
        let is_hidden = is_open && !watch.is_attacked && state.sights.as_ref().is_some_and(is_hidden);
        // Where the judges add up, only they can say that a rise is no flood.
        if watch.is_attacked || was_attacked || is_hidden || adds_up(&parts) && is_unanswerable {
            watch.learned = now;
        }
        let age = |at: Millis| now.saturating_sub(at).try_into().unwrap_or(u32::MAX);
        let whole = watch.carpets.iter().find(|carpet| carpet.0 == key).map(|carpet| carpet.1);
        let flooded = if key.is_host() { watch.flooded } else { whole };
        let (calm_ms, flooded_ms) = (flooded.max(self.started).map_or(0, age), flooded.map(age));
        let narrower = watch.carpets.iter().filter(|carpet| carpet.0 != key);
        let carpets = narrower.map(|carpet| (carpet.0.net(), age(carpet.1))).collect();
        if watch.is_attacked && !was_attacked {
            self.on_attacked(place);
        }
        (state.has_claim, state.claimed) = (!parts.is_empty(), now);
        if state.has_claim || is_open {
            let answer = match is_answered {
                true => Answer::Given,
                false if parts.iter().any(|part| self.is_recordable(place, part)) => Answer::Due,
                false => Answer::NotDue,
            };
            let is_cold = !(self.intake.is_warm() && self.intake.watches[place].is_warm());
            let claim = Claim { key: key.net(), calm_ms, flooded_ms, carpets, is_cold, parts };
            let latest = if is_open { state.opened } else { self.news() };
            let sights = state.sights.clone().unwrap_or(Sights { latest, ..Sights::default() });
            self.outbox.put(now, key, claim, sights, is_news, answer);
        } else {
            self.outbox.remove(key);
        }
    }

    /// Stops its learning, and takes its samples out of the blocks around it.
    fn on_attacked(&mut self, place: usize) {
        let intake = &mut self.intake;
        let watch = &mut intake.watches[place];
        watch.learned = self.now;
        let key = watch.key;
        for block in key.blocks(watch.owner.length) {
            if let Some(place) = intake.place(block).filter(|&place| !intake.watches[place].is_attacked) {
                intake.watches[place].forget(key, &mut intake.routers);
            }
        }
    }

    /// Whether judges will record its flood. That needs no open attack around it.
    fn is_recordable(&self, place: usize, part: &Part) -> bool {
        let watches = &self.intake.watches;
        let Watch { key, owner, .. } = watches[place];
        let blocks = key.blocks(owner.length).filter_map(|block| self.intake.place(block));
        let around: Vec<_> = blocks.flat_map(|block| watches[block].lately_named(self.now)).collect();
        let is_new = |finding: &Finding| around.iter().all(|it| !it.contains(Key::of(finding.victim)));
        part.finding.as_ref().is_some_and(|finding| finding.is_confirmed && is_new(finding))
    }

    pub fn on_note(&mut self, now: Mono, note: &Note) {
        self.now = self.now.max(millis(now));
        self.hearing.on_note(self.now, note);
        self.absence.on_note(self.now, note);
        note.maintenance.update(&mut self.in_maintenance);
        note.victims.iter().for_each(|&(victim, kinds)| self.on_open(victim, kinds));
    }

    /// What stands for the sight of an attack that is first heard of now. Until the judges have had the time to list
    /// them all, it may be of any age.
    pub(super) fn news(&self) -> Sight {
        Sight { at: if self.hearing.has_listed_all() { self.now } else { 0 }, window_ms: LONGEST_MS }
    }

    /// A judge says that an attack on `victim` is open. From then on its calm is claimed too.
    fn on_open(&mut self, victim: IpNet, kinds: Kinds) {
        let owner = self.intake.prefixes.owner_of(Key::of(victim));
        let owner = owner.unwrap_or(Match { is_exempt: true, ..Match::default() });
        let key = Key::of(key_of(victim, owner.length.saturating_sub(128 - victim.max_prefix_len())));
        let place = self.intake.place(key).unwrap_or_else(|| self.intake.watch(self.now, key, owner));
        let news = self.news();
        let (watch, state) = (&mut self.intake.watches[place], self.rising.entry(key).or_default());
        if watch.open.is_none() {
            state.opened = news;
        }
        // Two carpets can share a block, and a judge can lag behind another.
        watch.open = Some(watch.open.map_or(kinds, |held| held.and(kinds)));
        watch.on_named(self.now, Key::of(victim));
        (state.named, state.is_answered) = (self.hearing.now(), self.now >= state.unanswered_until);
        if state.is_answered {
            self.outbox.on_answered(key);
        }
        if state.has_claim && !std::mem::replace(&mut watch.is_attacked, true) {
            self.on_attacked(place);
        }
    }
}
