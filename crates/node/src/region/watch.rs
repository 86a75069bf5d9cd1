//! What judges say about the open attacks: their sizes, their changes, and whether they may end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Flood, Rate};
use floodwatch_model::time::{LEASE, Mono, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_record::{Begin, Change, End, Key, MAX_SPANS, Profile, RegionState, Span};
use ipnet::IpNet;

use super::cover::Cover;
use super::entrances;
use super::episode::{Episode, GAP};
use super::size::{Size, higher};
use crate::attacks::Open;
use crate::clock::Time;

/// One judge's calm counts only this long after the last flood that any judge saw. It is short of the calm
/// that an end needs by what the judges' stamps differ.
pub(super) const VETO: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
struct Watched {
    profile: Arc<Profile>,
    /// The highest peak that some server has on its disk, beside the ledger.
    saved: Rate,
    /// The end of the newest evidence of the flood.
    seen: UnixMs,
    /// When the flood last came back after a pause in which the attack may have ended, unknown to this server.
    resumed: UnixMs,
    /// Newer evidence that came while the time was not known, and when it last came.
    unchecked: Option<(UnixMs, Mono)>,
    size: Size,
    /// What judges have told this server of the flood since it `resumed`.
    recent: Option<Episode>,
}

/// A stretch in which a judge heard no flood.
#[derive(Clone, Copy, Debug)]
pub(super) struct Quiet {
    pub since: UnixMs,
    pub until: UnixMs,
    pub said: UnixMs,
}

/// The victims' attacks, added up.
#[derive(Clone, Debug, Default)]
pub(super) struct Total {
    pub rate: Rate,
    pub largest: Option<(u64, Key)>,
}

#[derive(Clone, Debug)]
pub(super) struct Watch {
    pub topology: Arc<Topology>,
    attacks: BTreeMap<Key, Watched>,
    changed: BTreeSet<Key>,
    /// Those with a peak that the other servers have not been told of.
    risen: BTreeSet<Key>,
    quiet: BTreeMap<Key, Quiet>,
    total: Total,
    /// Of the last attacks, by their spans' ends and victims. No checkpoint has this.
    ended: BTreeMap<(UnixMs, Option<IpNet>), Profile>,
    /// The newest evidence of any victim's flood.
    seen: UnixMs,
}

impl Watched {
    fn newest(&self) -> UnixMs {
        self.unchecked.map_or(self.seen, |(seen, _)| seen.max(self.seen))
    }

    fn note_return(&mut self, since: UnixMs, seen: UnixMs) {
        if seen >= self.newest() + VETO {
            self.resumed = if since > self.newest() { since } else { seen };
            self.recent.iter_mut().for_each(Episode::forget_profile);
        }
    }

    /// Evidence that was stamped ahead of its arrival does not count.
    fn check(&mut self, time: Time) {
        if let Some((seen, told)) = self.unchecked.take_if(|_| time.is_known()) {
            if !time.is_future(seen + time.mono.since(told)) {
                self.seen = self.seen.max(seen);
            }
            self.resumed = self.resumed.min(self.seen);
            self.size.retain(|flood, _| flood.seen <= self.seen);
        }
    }

    /// On its flood, if this server has been told of it.
    fn last_word(&self) -> Option<Episode> {
        let recent = self.recent.clone()?;
        let (begin, seen) = (Begin { began: self.resumed, ..recent.begin }, self.newest());
        let confirmed = recent.confirmed.max(self.resumed);
        Some(Episode { begin, seen, said: recent.said.max(seen), confirmed, ..recent })
    }
}

impl Total {
    fn add(&mut self, key: Key, rate: Rate) {
        self.rate.pps = self.rate.pps.saturating_add(rate.pps);
        self.rate.bps = self.rate.bps.saturating_add(rate.bps);
        self.largest = self.largest.max(Some((rate.pps, key)));
    }
}

impl Watch {
    pub(super) fn new(topology: Arc<Topology>) -> Self {
        let (attacks, changed, risen, quiet, total, ended, seen) = Default::default();
        Self { topology, attacks, changed, risen, quiet, total, ended, seen }
    }

    pub(super) fn cover(&self) -> Cover<'_> {
        Cover(self.topology.prefixes())
    }

    /// Notes whether its profile is worth a verdict. One that has reached another cell is, since a judge that
    /// restarts knows only from the ledger whose silence holds it.
    fn compare(&mut self, key: Key, recorded: &Profile) -> bool {
        let profile = &self.attacks[&key].profile;
        let mut added = entrances::elsewhere(&self.topology, &profile.entrances, &recorded.entrances);
        let is_changed = profile.outgrows(recorded) || added.next().is_some();
        if is_changed {
            self.changed.insert(key);
        }
        is_changed
    }

    fn entry(&mut self, key: Key, begin: &Begin) -> &mut Watched {
        self.attacks.entry(key).or_insert_with(|| Watched {
            profile: Arc::new(begin.profile.clone()),
            saved: Rate::default(),
            seen: begin.began,
            resumed: begin.began,
            unchecked: None,
            size: Size::default(),
            recent: None,
        })
    }

    fn update(&mut self, key: Key, begin: &Begin, time: Time, news: &Episode) {
        let topology = self.topology.clone();
        let (watched, seen) = (self.entry(key, begin), news.seen);
        entrances::merge(&topology, Arc::make_mut(&mut watched.profile), &news.begin.profile);
        watched.note_return(news.begin.began, seen);
        if seen >= watched.resumed {
            let recent = watched.recent.get_or_insert_with(|| news.clone());
            recent.merge(news);
            recent.schedule = news.schedule;
        }
        match time.is_known() {
            true => watched.seen = watched.seen.max(seen),
            false => watched.unchecked = Some((watched.newest().max(seen), time.mono)),
        }
        self.compare(key, &begin.profile);
        if self.quiet.get(&key).is_some_and(|quiet| quiet.until < seen + VETO) {
            self.quiet.remove(&key);
        }
        if begin.victim.is_some() {
            self.seen = self.seen.max(seen);
        }
    }

    /// Returns when the flood was seen before.
    pub(super) fn on_flood(
        &mut self,
        key: Key,
        begin: &Begin,
        time: Time,
        flood: &Flood,
        news: &Episode,
    ) -> UnixMs {
        let watched = self.entry(key, begin);
        let (before, mut news) = (watched.newest(), news.clone());
        watched.size.complete(flood, &mut news);
        self.update(key, begin, time, &news);
        before
    }

    /// A flood inside a carpet gets no attack of its own, so the carpet's must have its vectors and its size.
    pub(super) fn on_part(&mut self, key: Key, begin: &Begin, part: &Profile) {
        Arc::make_mut(&mut self.entry(key, begin).profile).merge(&vectors_of(part));
        self.compare(key, &begin.profile);
    }

    /// It counts from the next word on the carpet.
    pub(super) fn on_parts_size(&mut self, key: Key, begin: &Begin, flood: &Flood, said: UnixMs) {
        self.entry(key, begin).size.add_inner(flood, said);
    }

    /// Takes a pending flood, if an open attack is its own.
    pub(super) fn on_episode(&mut self, state: &RegionState, time: Time, episode: &Episode) {
        let victim = episode.begin.victim;
        let Some(key) =
            attack_at(state, victim, episode.seen, time).filter(|_| !time.is_future(episode.seen))
        else {
            return;
        };
        let (begin, began) = (&state.open()[&key], episode.begin.began);
        let mut ended = victim.into_iter().flat_map(|victim| state.spans_around(victim));
        // If it was merged with the last attack's flood, nothing tells whose vectors and size it has.
        if began + GAP < begin.began && ended.any(|span| span.victim == victim && span.to > began + GAP) {
            let mut dates = episode.clone();
            dates.forget_profile();
            return self.update(key, begin, time, &dates);
        }
        self.update(key, begin, time, episode);
    }

    /// Some server has it on its disk.
    pub(super) fn on_peak(&mut self, key: Key, begin: &Begin, peak: Rate) {
        let watched = self.entry(key, begin);
        if higher(watched.saved, peak) != watched.saved {
            watched.saved = higher(watched.saved, peak);
            Arc::make_mut(&mut watched.profile).raise(peak);
            self.risen.insert(key);
        }
    }

    /// The peak that readers are shown.
    pub(super) fn shown(&self, key: Key, begin: &Begin) -> Rate {
        shown(self.attacks.get(&key), begin)
    }

    pub(super) fn take_risen(&mut self) -> BTreeSet<Key> {
        std::mem::take(&mut self.risen)
    }

    pub(super) fn on_last_seen(&mut self, key: Key, begin: &Begin, seen: UnixMs) {
        let watched = self.entry(key, begin);
        watched.note_return(seen, seen);
        watched.seen = watched.seen.max(seen);
    }

    pub(super) fn on_quiet(&mut self, key: Key, begin: &Begin, quiet: Quiet) {
        if quiet.until >= self.entry(key, begin).newest() + VETO {
            self.on_explained(key, quiet);
        }
    }

    pub(super) fn on_held(&mut self, key: Key) {
        self.quiet.remove(&key);
    }

    /// The attack may end though its flood goes on.
    pub(super) fn on_explained(&mut self, key: Key, quiet: Quiet) {
        let held = self.quiet.entry(key).or_insert(quiet);
        if quiet.said >= held.said {
            *held = quiet;
        }
    }

    pub(super) fn on_began(&mut self, key: Key, begin: &Begin, at: UnixMs) {
        self.entry(key, begin).size.add(&begin.to_flood(), at);
        if begin.victim.is_some() {
            self.total.add(key, begin.profile.peak);
        }
    }

    /// The ledger holds `recorded`, which this server may not have seen all of.
    pub(super) fn on_changed(&mut self, key: Key, recorded: &Profile) {
        let Some(watched) = self.attacks.get_mut(&key) else { return };
        let mut profile = recorded.clone();
        entrances::merge(&self.topology, &mut profile, &watched.profile);
        watched.profile = Arc::new(profile);
        if !self.compare(key, recorded) {
            self.changed.remove(&key);
        }
    }

    pub(super) fn remember(&mut self, End { last, calm_until, .. }: &End) {
        let profile = Profile { routers: last.profile.routers, ..vectors_of(&last.profile) };
        self.ended.insert((*calm_until, last.victim), profile);
        if self.ended.len() > MAX_SPANS {
            self.ended.pop_first();
        }
    }

    /// Its vectors and how many routers it came through, if this server has read its end.
    pub(super) fn profile_of(&self, span: Span) -> Option<&Profile> {
        self.ended.get(&(span.to, span.victim))
    }

    /// Returns the last word on its flood, which may be newer than the end.
    pub(super) fn on_ended(&mut self, key: Key) -> Option<Episode> {
        self.changed.remove(&key);
        self.quiet.remove(&key);
        // A victim's attack may have taken its place. If none explains the links, that is found anew.
        Some(Episode { is_unexplained: false, ..self.attacks.remove(&key)?.last_word()? })
    }

    pub(super) fn expire(&mut self, time: Time) {
        self.quiet.retain(|_, quiet| quiet.said + LEASE > time.best && !time.is_future(quiet.until));
    }

    /// Visits every attack, so it runs a few times a second and never for a verdict.
    pub(super) fn sweep(&mut self, state: &RegionState, time: Time) {
        self.total = Total::default();
        if time.is_future(self.seen) {
            self.seen = UnixMs(0);
        }
        for (&key, watched) in &mut self.attacks {
            watched.check(time);
            if time.is_future(watched.seen) {
                watched.seen = time.best;
            }
            watched.size.expire(time);
            watched
                .recent
                .iter_mut()
                .filter(|it| time.is_future(it.said))
                .for_each(|it| it.said = watched.seen);
            if let Some(flood) = watched.size.get().filter(|_| Some(key) != state.key_of(None)) {
                self.total.add(key, flood.rate);
            }
        }
    }

    pub(super) fn total(&self) -> &Total {
        &self.total
    }

    pub(super) fn seen(&self) -> UnixMs {
        self.seen
    }

    /// This server's word: the attacks that a judge finds calm, and no judge still sees. Oldest first.
    pub(super) fn quiet(&self) -> impl Iterator<Item = Key> {
        self.quiet.keys().copied()
    }

    /// How many ends and changes wait.
    pub(super) fn backlog(&self) -> usize {
        self.quiet.len() + self.changed.len()
    }

    pub(super) fn changed(&self) -> impl Iterator<Item = Key> {
        self.changed.iter().copied()
    }

    /// The open attacks that are not quiet, newest first. While the time is not known none gets quiet, so they must
    /// have been seen about `at`.
    pub(super) fn going_on<'a>(
        &'a self,
        state: &'a RegionState,
        time: Time,
        at: UnixMs,
    ) -> impl Iterator<Item = (&'a Begin, &'a Profile)> {
        let open = state.open().iter().rev().filter(|(key, _)| !self.quiet.contains_key(key));
        let was_seen = move |key| {
            let recent = self.attacks.get(key).and_then(|watched| watched.recent.as_ref());
            recent.is_some_and(|recent| recent.reach() >= at)
        };
        let open = open.filter(move |(key, _)| time.is_known() || was_seen(key));
        open.map(|(key, begin)| (&**begin, self.profile(*key, begin)))
    }

    pub(super) fn profile<'a>(&'a self, key: Key, begin: &'a Begin) -> &'a Profile {
        self.attacks.get(&key).map_or(&begin.profile, |watched| &watched.profile)
    }

    pub(super) fn change(&self, key: Key, begin: &Begin) -> Change {
        Change { key, victim: begin.victim, profile: self.profile(key, begin).clone() }
    }

    /// By this server, its judges or the members. It is the attack's begin if none has seen more.
    pub(super) fn last_seen(&self, key: Key, begin: &Begin) -> UnixMs {
        self.attacks.get(&key).map_or(begin.began, Watched::newest)
    }

    /// Until when its flood is known to have gone on, or may have in a cache.
    pub(super) fn last_news(&self, key: Key, begin: &Begin) -> UnixMs {
        let recent = self.attacks.get(&key).and_then(|watched| watched.recent.as_ref());
        recent.map(Episode::last_news).unwrap_or_default().max(self.last_seen(key, begin))
    }

    /// A restarted judge's calm dates from its start, so it dates an end only if nobody remembers the flood.
    fn ended(&self, key: Key, begin: &Begin) -> UnixMs {
        let (quiet, seen) = (self.quiet[&key], self.last_seen(key, begin));
        (if seen > begin.began { seen } else { seen.max(quiet.since) }).min(quiet.until).max(begin.began)
    }

    /// On each open attack's flood that this server has been told of.
    pub(super) fn last_words(&self) -> impl Iterator<Item = Episode> {
        self.attacks.values().filter_map(Watched::last_word)
    }

    pub(super) fn end(&self, key: Key, begin: &Begin) -> End {
        End {
            last: self.change(key, begin),
            ended: self.ended(key, begin),
            calm_until: self.quiet[&key].until,
        }
    }

    /// Both are sorted by key, so they are walked together.
    pub(super) fn snapshot(&self, state: &RegionState) -> Vec<Open> {
        let mut watched = self.attacks.iter().peekable();
        let open = state.open().iter().map(|(&key, begin)| {
            let own = watched.next_if(|(own, _)| **own == key).map(|(_, own)| own);
            let flood = own.and_then(|own| own.size.get()).cloned();
            let (profile, peak) = (own.map(|own| own.profile.clone()), shown(own, begin));
            Open { key, begin: begin.clone(), profile, peak, flood, runs: None }
        });
        open.collect()
    }

    /// The attacks that a jump to a checkpoint has ended.
    pub(super) fn gone(&self, state: &RegionState) -> Vec<Key> {
        self.attacks
            .keys()
            .chain(self.quiet.keys())
            .copied()
            .filter(|key| !state.open().contains_key(key))
            .collect()
    }
}

/// With its source ports, and nothing else.
pub(super) fn vectors_of(part: &Profile) -> Profile {
    Profile { vectors: part.vectors.clone(), source_ports: part.source_ports.clone(), ..Profile::default() }
}

fn shown(watched: Option<&Watched>, begin: &Begin) -> Rate {
    higher(begin.profile.peak, watched.map_or(Rate::default(), |watched| watched.saved))
}

/// The open attack that news of that date belongs to. Older news is of an earlier flood, unless a wrong clock dated
/// the attack.
pub(super) fn attack_at(state: &RegionState, victim: Option<IpNet>, seen: UnixMs, time: Time) -> Option<Key> {
    let is_its = |began| seen >= began || time.is_future(began);
    state.key_of(victim).filter(|key| is_its(state.open()[key].began))
}
