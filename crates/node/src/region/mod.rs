//! From what the judges say about one region to its next verdict and its lease.
//!
//! A proposal names the slot after the log's head, so one that was made from a stale state loses its slot,
//! and is made afresh from the state that won.

mod cover;
mod draft;
mod early;
mod entrances;
mod episode;
mod holds;
mod peaks;
mod pending;
mod size;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Calm, Flood, Hold, Recorded, SILENCE_HOLDS};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::{LEASE, Mono, TICK, TICK_MS, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_record::{Key, Record, RegionState};
use ipnet::IpNet;

use self::draft::Draft;
use self::episode::{COINCIDENCE, GAP, Outlook, Standing};
pub(crate) use self::episode::{Episode, Source};
use self::holds::Holds;
use self::peaks::Peaks;
use self::pending::Pending;
use self::size::Size;
use self::watch::{Quiet, Watch, attack_at};
use crate::attacks::Open;
use crate::clock::Time;
use crate::kept::Peak;
use crate::lease::Debt;
use crate::links::{self, Links};

/// Changes that cannot ride with a verdict wait this long after the last, and ends after the last that had one,
/// unless so many wait.
const REST: Duration = Duration::from_millis(500);
const FULL_VERDICT: usize = 50;
/// How long after an outage the other servers have to say that a kept flood, or a part of a carpet, still goes on.
const HEARING: Duration = Duration::from_millis(250);
/// How long judges that are heard have to find a kept flood calm: the longest hold, and a lease for word of it.
const CALM_AWAITED_FOR: Duration = Duration::from_secs(16);
const SWEEP_EVERY: Duration = Duration::from_millis(250);
/// How long a member's word stands. It is repeated each tick.
const WORD_LIFE: Duration = Duration::from_millis(250);
/// More ends than fit a verdict, and about as many as fit a message.
const MAX_WORD: usize = 200;
/// How long the links' flood must go unexplained beside victims' attacks, before it is an attack of its own.
const UNEXPLAINED_FOR: Duration = Duration::from_secs(1);
/// How long no judge must tell of an attack in a region that has left the configuration, before it ends.
const RETIRED_FOR: Duration = Duration::from_secs(10);

/// Whose word ends an attack.
pub(crate) struct Jury<'a> {
    /// The members besides this server.
    pub others: Vec<&'a ServerName>,
    /// How many of them must agree with it.
    pub needed: usize,
}

/// How far the ledger's state can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Contact {
    #[default]
    Lost,
    /// A majority answers, but decides no slot. That may hold an end which was proposed long ago.
    Stalled,
    Current,
}

#[derive(Clone, Copy, Debug, Default)]
struct Touch {
    contact: Contact,
    /// Since when a majority has answered without a break.
    since: Option<Mono>,
}

#[derive(Clone, Debug)]
pub(crate) struct Region {
    name: RegionName,
    links: Links,
    pending: Pending,
    watch: Watch,
    peaks: Peaks,
    holds: Holds<Key>,
    /// Of the floods that have no attack yet.
    sizes: BTreeMap<Option<IpNet>, Size>,
    /// Floods that were taken for part of an attack that has ended since, or may have, until the next review.
    orphans: Vec<Episode>,
    /// The other servers' words, sorted, and when each was said.
    words: BTreeMap<ServerName, (Vec<Key>, UnixMs)>,
    /// When this server learned of the region's head, which can be long after its epoch.
    recorded: Option<Mono>,
    /// Likewise, of the last verdict that ended an attack.
    ended: Option<Mono>,
    /// Since when some flood has been owed a verdict, with none recorded.
    owed_since: Option<Mono>,
    touch: Touch,
    /// Since when every cell has had a finding.
    heard_since: Option<Mono>,
    unexplained_since: Option<(Mono, UnixMs)>,
    /// When the links' flood was last seen before its own cells were calm, and until when they were.
    links_lull: Option<(UnixMs, UnixMs)>,
    /// The newest schedule of maintenance that a judge of the links' last flood knew.
    links_schedule: u64,
    /// When a judge last told of a flood, or the region last had cells.
    last_alive: Mono,
    next_sweep: Mono,
}

impl Region {
    pub(crate) fn new(name: RegionName, topology: Arc<Topology>, now: Mono) -> Self {
        Self {
            name,
            links: Links::default(),
            pending: Pending::default(),
            watch: Watch::new(topology),
            peaks: Peaks::default(),
            holds: Holds::default(),
            sizes: BTreeMap::new(),
            orphans: Vec::new(),
            words: BTreeMap::new(),
            recorded: None,
            ended: None,
            owed_since: None,
            touch: Touch::default(),
            heard_since: None,
            unexplained_since: None,
            links_lull: None,
            links_schedule: 0,
            last_alive: now,
            next_sweep: now,
        }
    }

    pub(crate) fn set_topology(&mut self, topology: Arc<Topology>) {
        self.links.set_cells(&topology, &self.name);
        self.watch.topology = topology;
    }

    /// Call it before `tick`.
    pub(crate) fn set_cached(&mut self, is_cached: impl Fn(&CellName) -> bool) {
        self.links.set_cached(is_cached);
    }

    pub(crate) fn forget_calm(&mut self) {
        self.links.forget_calm();
    }

    /// Returns whether it tells of a new flood, as do `on_flood` and `on_kept`. `schedule` is what its judge knew.
    pub(crate) fn on_finding(
        &mut self,
        state: &RegionState,
        time: Time,
        finding: &Finding,
        schedule: u64,
    ) -> bool {
        let flood = (!time.is_future(finding.seen)).then(|| self.links.on_finding(finding)).flatten();
        let Some(flood) = flood else { return false };
        self.links_schedule = self.links_schedule.max(schedule);
        self.on_flood(state, time, &flood, Source { said: flood.seen, schedule })
    }

    pub(crate) fn on_flood(
        &mut self,
        state: &RegionState,
        time: Time,
        flood: &Flood,
        source: Source,
    ) -> bool {
        if time.is_future(flood.seen) {
            return false;
        }
        // The server that passed it on may have a wrong clock.
        let said = if time.is_future(source.said) { time.best } else { source.said };
        self.last_alive = time.mono;
        let mut episode = Episode::of(flood, Source { said, ..source });
        if let Some(key) = attack_at(state, flood.victim, flood.seen, time) {
            let before = self.watch.on_flood(key, &state.open()[&key], time, flood, &episode);
            if self.touch.contact == Contact::Current {
                return false;
            }
            // A judge that takes the attack for open may date a new flood by the old.
            episode.begin.began = if flood.since > before { flood.since } else { flood.seen };
        } else {
            if !flood.cells.is_empty() {
                self.sizes.entry(flood.victim).or_default().complete(flood, &mut episode);
            }
            for key in carpets_around(state, &self.watch, &episode) {
                let carpet = &state.open()[&key];
                if episode.start() <= self.watch.last_news(key, carpet) {
                    self.watch.on_parts_size(key, carpet, flood, episode.said);
                }
            }
            tell_carpets(state, &mut self.watch, &self.holds, &episode);
        }
        self.on_episode(state, time, episode)
    }

    /// Takes a flood that another server keeps. If it is recorded, it may still tell when that was last seen.
    pub(crate) fn on_kept(&mut self, state: &RegionState, time: Time, episode: Episode) -> bool {
        self.watch.on_episode(state, time, &episode);
        let is_new = self.pending.add_kept(episode, outlook(state, &self.watch, time, self.touch));
        self.on_pending(time, is_new)
    }

    fn on_episode(&mut self, state: &RegionState, time: Time, episode: Episode) -> bool {
        let is_new = self.pending.add(episode, outlook(state, &self.watch, time, self.touch));
        self.on_pending(time, is_new)
    }

    fn on_pending(&mut self, time: Time, is_new: bool) -> bool {
        if is_new {
            self.owed_since.get_or_insert(time.mono);
        }
        is_new
    }

    pub(crate) fn on_peaks(&mut self, state: &RegionState, peaks: &[Peak]) {
        peaks.iter().for_each(|&peak| self.peaks.add(state, &mut self.watch, peak));
    }

    /// No attack ends while the time is not known, and no stamp can be checked. Calm and words are said again.
    pub(crate) fn on_calm(&mut self, state: &RegionState, time: Time, calm: &Calm, said: UnixMs) {
        self.pending.on_calm(state, time, calm);
        let key = state.key_of(Some(calm.victim)).filter(|key| state.open()[key].began == calm.began);
        if let Some(key) = key.filter(|_| time.allows(calm.seen.max(said))) {
            // A sighting that a wrong clock stamped ahead is given as now, again and again.
            if calm.was_seen && calm.since < calm.seen {
                self.watch.on_last_seen(key, &state.open()[&key], calm.since);
            }
            self.holds.on_calm(time.mono, key, &calm.vouches);
            let (begin, quiet) = (&state.open()[&key], Quiet { since: calm.since, until: calm.seen, said });
            let is_early = calm.is_lapsed && calm.seen < self.watch.last_seen(key, begin) + SILENCE_HOLDS;
            if !is_early && !self.holds.is_held(key) {
                self.watch.on_quiet(key, begin, quiet);
            }
        }
    }

    pub(crate) fn on_hold(&mut self, state: &RegionState, time: Time, hold: &Hold) {
        self.pending.on_hold(time.mono, hold);
        if let Some(key) = state.key_of(Some(hold.victim)).filter(|key| state.open()[key].began == hold.began)
        {
            self.holds.on_hold(time.mono, key, *hold);
            if self.holds.is_held(key) {
                self.watch.on_held(key);
            }
        }
    }

    /// The member may have heard more of a flood than this server did, and so knows better when it ended.
    pub(crate) fn on_word(
        &mut self,
        state: &RegionState,
        time: Time,
        from: &ServerName,
        word: &[(Key, u32)],
        said: UnixMs,
    ) {
        if !time.allows(said) {
            return;
        }
        for &(key, ticks) in word {
            if let Some(begin) = state.open().get(&key) {
                self.watch.on_last_seen(key, begin, said - TICK * ticks);
            }
        }
        self.words.insert(from.clone(), (word.iter().map(|&(key, _)| key).collect(), said));
    }

    /// `state` already holds the record. Call `review` before the next proposal.
    pub(crate) fn on_recorded(&mut self, now: Mono, record: &Record) {
        self.recorded = Some(now);
        record.keyed_begins().for_each(|(key, begin)| self.watch.on_began(key, begin, record.epoch.start()));
        record.changed.iter().for_each(|change| self.watch.on_changed(change.key, &change.profile));
        for end in &record.ended {
            self.ended = Some(now);
            self.watch.remember(end);
            let is_newer = |last: &Episode| last.seen > end.calm_until.min(end.ended + GAP);
            self.orphans.extend(self.watch.on_ended(end.last.key).filter(is_newer));
        }
        record.began.iter().for_each(|begin| self.pending.on_told(begin.victim));
        self.owed_since = self.owed_since.map(|_| now);
    }

    pub(crate) fn on_restored(&mut self, state: &RegionState) {
        state.open().iter().for_each(|(&key, begin)| self.watch.on_changed(key, &begin.profile));
        self.orphans.extend(self.watch.gone(state).into_iter().filter_map(|key| self.watch.on_ended(key)));
    }

    /// Holds the pending floods against the ledger and the time.
    pub(crate) fn review(&mut self, state: &RegionState, time: Time, contact: Contact) {
        if self.touch.contact == Contact::Current && contact != Contact::Current {
            // So that they are kept, and their ends are dated rightly even if every server restarts.
            self.orphans.extend(self.watch.last_words());
        }
        let since = (contact != Contact::Lost).then(|| self.touch.since.unwrap_or(time.mono));
        self.touch = Touch { contact, since };
        // A short flood may have stopped before the next word on its carpet.
        for part in self.pending.with(Standing::Sheltered).chain(self.pending.with(Standing::Doubtful)) {
            if state.key_of(part.begin.victim).is_none() {
                tell_carpets(state, &mut self.watch, &self.holds, part);
            }
        }
        self.peaks.review(state, &mut self.watch);
        let outlook = outlook(state, &self.watch, time, self.touch);
        self.orphans.drain(..).for_each(|episode| _ = self.pending.add_kept(episode, outlook));
        self.pending.review(outlook).iter().for_each(|covered| self.watch.on_episode(state, time, covered));
        self.note_debt(time.mono);
    }

    fn note_debt(&mut self, now: Mono) {
        let is_owed = self.owed().next().is_some();
        self.owed_since = is_owed.then(|| self.owed_since.unwrap_or(now));
    }

    /// Drops the other pending floods.
    pub(crate) fn retain(&mut self, now: Mono, keeps: impl Fn(&Episode) -> bool) {
        self.pending.retain(keeps);
        self.note_debt(now);
    }

    /// What this server's judges must be told of the kept floods. Call it after `tick`.
    pub(crate) fn ask(&mut self, state: &RegionState, time: Time) -> Vec<Recorded> {
        self.pending.ask(state, time)
    }

    pub(crate) fn tick(&mut self, state: &RegionState, time: Time, contact: Contact) {
        self.links.expire(time);
        self.links.settle().into_iter().for_each(|until| self.pending.on_links_calm(until));
        self.heard_since = self.links.are_heard(time).then(|| self.heard_since.unwrap_or(time.mono));
        self.watch.expire(time);
        self.holds.expire(time.mono);
        self.pending.expire_holds(time.mono);
        self.words.retain(|_, (_, said)| *said + LEASE > time.best && !time.is_future(*said));
        if time.mono >= self.next_sweep {
            self.next_sweep = time.mono + SWEEP_EVERY;
            self.watch.sweep(state, time);
            self.sizes.retain(|_, size| {
                size.expire(time);
                size.get().is_some()
            });
        }
        self.weigh_links(state, time);
        if self.links.has_cells() {
            self.last_alive = time.mono;
        } else if time.mono.since(self.last_alive) >= RETIRED_FOR {
            let quiet = Quiet { since: time.best, until: time.best, said: time.best };
            state.open().keys().take(MAX_WORD).for_each(|&key| self.watch.on_explained(key, quiet));
        }
        self.review(state, time, contact);
    }

    /// Begins and ends the attack with no victim. A victim's attack that began at another time explains the
    /// links' flood if it comes through a good share of the witnesses: half to end, and a quarter not to begin.
    fn weigh_links(&mut self, state: &RegionState, time: Time) {
        let (open, flood) = (state.key_of(None), self.links.flood(time));
        let is_explained = |flood: &Flood, share: u32| {
            // A judge dates the flood anew after a break in its reports.
            let since = open.map_or(flood.since, |key| state.open()[&key].began.min(flood.since));
            // What is left of a carpet explains it too, while that waits for the carpet's end.
            let doubtful =
                self.pending.with(Standing::Doubtful).filter(|it| state.key_of(it.begin.victim).is_none());
            let pending = self.owed().chain(self.pending.with(Standing::Sheltered)).chain(doubtful);
            let pending = pending.filter(|episode| episode.is_live(time));
            let pending = pending.map(|episode| (&episode.begin, &episode.begin.profile));
            self.watch.going_on(state, time, flood.seen).chain(pending).any(|(begin, profile)| {
                let apart = begin.began.since(since).max(since.since(begin.began));
                begin.victim.is_some() && (apart <= COINCIDENCE || profile.routers >= flood.routers / share)
            })
        };
        let unexplained = flood.as_ref().filter(|flood| open.is_none() && !is_explained(flood, 4));
        let is_replaced = open.is_some() && flood.as_ref().is_some_and(|flood| is_explained(flood, 2));
        self.unexplained_since =
            unexplained.map(|flood| self.unexplained_since.unwrap_or((time.mono, flood.seen)));
        if let Some((flood, (first, since))) = unexplained.zip(self.unexplained_since)
            && time.mono.since(first) >= UNEXPLAINED_FOR
        {
            let source = Source { said: flood.seen, schedule: self.links_schedule };
            let episode = Episode::of(&Flood { since, ..flood.clone() }, source);
            let knew = state.head().map_or(UnixMs(0), |head| head.epoch.start() + TICK);
            self.on_episode(state, time, Episode { is_unexplained: true, knew, ..episode });
        }
        let Some(key) = open else { return self.links.forget_hits() };
        let begin = &state.open()[&key];
        if self.links.over_since(time).is_some() {
            self.links_lull = Some((self.watch.last_seen(key, begin), time.best));
        }
        if let Some(flood) = flood.filter(|_| is_replaced) {
            // Another cell's silence may have held it open until the victim's flood came.
            let lull = self.links_lull.filter(|it| it.0 >= begin.began && flood.seen <= it.1 + COINCIDENCE);
            let over = lull.map_or(flood.seen, |(seen, _)| seen);
            self.watch.on_explained(key, Quiet { since: over, until: over, said: time.best });
        } else if let Some((since, until)) = self.links.long_calm(time) {
            self.watch.on_quiet(key, begin, Quiet { since, until, said: time.best });
        }
    }

    /// The floods that are owed a verdict.
    pub(crate) fn owed(&self) -> impl Iterator<Item = &Episode> + Clone {
        self.pending.with(Standing::Owed)
    }

    /// The floods that are owed one if the attacks that cover them have ended meanwhile, or end too early.
    /// So are those from the future, if the time is put right.
    pub(crate) fn doubtful(&self, time: Time) -> impl Iterator<Item = &Episode> {
        let past = self.pending.with(Standing::Sheltered).filter(move |episode| !episode.is_live(time));
        self.pending.with(Standing::Doubtful).chain(past).chain(self.pending.early())
    }

    /// What goes to disk in an outage.
    pub(crate) fn kept(&self, time: Time) -> impl Iterator<Item = &Episode> {
        self.owed().chain(self.doubtful(time))
    }

    /// What judges have lately said to hold the kept floods.
    pub(crate) fn kept_holds(&self) -> impl Iterator<Item = Hold> {
        self.pending.holds()
    }

    /// All that the ledger does not hold.
    pub(crate) fn peaks(&self, state: &RegionState) -> Vec<Peak> {
        self.peaks.all(state, |key, begin| self.watch.profile(key, begin).peak)
    }

    /// As far as some disk has them.
    pub(crate) fn shown_peaks(&self, state: &RegionState) -> Vec<Peak> {
        self.peaks.all(state, |key, begin| self.watch.shown(key, begin))
    }

    /// Those for this tick's news.
    pub(crate) fn take_peaks(&mut self, state: &RegionState) -> Vec<Peak> {
        self.peaks.news(state, &mut self.watch, MAX_WORD)
    }

    pub(crate) fn is_owed(&self) -> bool {
        self.owed_since.is_some()
    }

    /// For how long floods have been owed with no verdict recorded.
    pub(crate) fn stalled_for(&self, now: Mono) -> Duration {
        self.owed_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// The attacks that this server agrees to end.
    pub(crate) fn word(&self, state: &RegionState, said: UnixMs) -> Vec<(Key, u32)> {
        let ago_ms = |key| said.0.saturating_sub(self.watch.last_seen(key, &state.open()[&key]).0);
        let ticks = |key| ago_ms(key).div_ceil(TICK_MS).try_into().unwrap_or(u32::MAX);
        self.watch.quiet().take(MAX_WORD).map(|key| (key, ticks(key))).collect()
    }

    pub(crate) fn snapshot(&self, state: &RegionState) -> Vec<Open> {
        self.watch.snapshot(state)
    }

    /// When a verdict that begins an attack may next be proposed: at once if this tick has none, and
    /// otherwise at the next. An alarm with no victim gets its first at once.
    pub(crate) fn next_turn(&self, state: &RegionState, time: Time) -> Mono {
        let (Some(head), Some(recorded)) = (state.head(), self.recorded) else { return time.mono };
        let is_nameless = state.open().len() == 1 && state.key_of(None).is_some();
        match is_nameless && head.epoch <= time.best.epoch() {
            true => time.mono,
            false => (recorded + TICK).min(time.mono + (head.epoch.start() + TICK).since(time.best)),
        }
    }

    /// The verdict that should follow the head of `state`, if any.
    pub(crate) fn next_verdict(&self, state: &RegionState, time: Time, jury: &Jury) -> Option<Record> {
        let is_rested = |last: Option<Mono>| {
            self.watch.backlog() >= FULL_VERDICT || last.is_none_or(|last| time.mono.since(last) >= REST)
        };
        let mut draft = Draft::new(&self.name, state, &self.links, &self.watch, time);
        if state.migrated_alarm().is_some() {
            return Some(draft.into_migration());
        }
        if self.next_turn(state, time) > time.mono || (self.owed_since.is_none() && !is_rested(self.ended)) {
            return None;
        }
        let Outlook { has_heard_all, .. } = outlook(state, &self.watch, time, self.touch);
        let is_awaited = |episode: &Episode| {
            let asked = self.pending.asked_since(episode).unwrap_or(time.mono);
            time.mono.since(asked) < HEARING
                || self.heard_since.is_some_and(|heard| time.mono.since(heard.max(asked)) < CALM_AWAITED_FOR)
        };
        draft.add_begins(&self.pending, has_heard_all, is_awaited);
        if draft.is_empty() && !is_rested(self.ended) {
            return None;
        }
        if time.is_known() && has_heard_all {
            let agrees = |member: &&&ServerName, key: &Key| {
                let word =
                    self.words.get(**member).filter(|(_, said)| *said + WORD_LIFE + delay(time) > time.best);
                word.is_some_and(|(keys, _)| keys.binary_search(key).is_ok())
            };
            let is_agreed =
                |key: &Key| jury.others.iter().filter(|member| agrees(member, key)).count() >= jury.needed;
            draft.add_ends(self.watch.quiet().take(MAX_WORD).filter(is_agreed), &self.pending);
        }
        if !draft.is_empty() || is_rested(self.recorded) {
            draft.add_changes();
        }
        let is_first =
            state.head().is_none() && self.links.has_cells() && self.links.calm_lease(time).is_ok();
        (is_first || !draft.is_empty()).then(|| draft.finish())
    }

    pub(crate) fn debt(&self) -> Debt {
        Debt { owed_since: self.owed_since, flooded_at: self.watch.seen() }
    }
}

fn outlook<'a>(
    state: &'a RegionState,
    watch: &'a Watch,
    time: Time,
    Touch { contact, since }: Touch,
) -> Outlook<'a> {
    let has_heard_all = since.is_some_and(|since| time.mono.since(since) >= HEARING);
    Outlook { state, watch, time, contact, has_heard_all }
}

/// The open attacks on wider prefixes that had begun when it was last seen.
fn carpets_around(state: &RegionState, watch: &Watch, part: &Episode) -> Vec<Key> {
    let around = part.begin.victim.into_iter().flat_map(|victim| watch.cover().open(state, victim));
    let is_wider =
        |key: &Key| state.open()[key].victim != part.begin.victim && part.seen >= state.open()[key].began;
    around.filter(is_wider).collect()
}

/// Of a flood that has no attack of its own. A carpet stays open after its flood, and what begins then is no part of it.
fn tell_carpets(state: &RegionState, watch: &mut Watch, holds: &Holds<Key>, part: &Episode) {
    for key in carpets_around(state, watch, part) {
        let carpet = &state.open()[&key];
        let last = watch.last_news(key, carpet);
        // Its judges hold it while they await its calm. If that is overdue, no other attack can have the vectors.
        let is_held_open = part.seen > last + GAP + LEASE && holds.has_silent_witnesses(key);
        if part.start() <= last || is_held_open {
            watch.on_part(key, carpet, &part.begin.profile);
        }
    }
}

/// The finding as a flood with no victim.
pub(crate) fn episode_of(finding: &Finding, schedule: u64) -> Episode {
    let flood = Flood { since: finding.since, seen: finding.seen, ..links::flood_from(&finding.evidence) };
    Episode::of(&flood, Source { said: finding.seen, schedule })
}

/// At most how long a message from a member is on its way.
fn delay(time: Time) -> Duration {
    time.latest.since(time.earliest)
}
