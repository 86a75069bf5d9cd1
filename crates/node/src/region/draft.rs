//! Puts one verdict together: the largest begins first, then the ends and changes that fit.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodwatch_model::attack::Rate;
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Epoch, LEASE};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_record::{Begin, Change, End, Key, Profile, Record, RegionState};
use ipnet::IpNet;

use super::episode::{Episode, Standing};
use super::pending::{ASK_AFTER, Pending};
use super::watch::{Watch, vectors_of};
use crate::clock::Time;
use crate::links::{self, Links};

/// About how much JSON a verdict's begins may take, and all its lists. The difference keeps a storm of
/// begins from starving the ends.
const BEGINS_BYTES: usize = 14 << 10;
const LISTS_BYTES: usize = 16 << 10;
const END_BYTES: usize = 125;

fn json_bytes(profile: &Profile) -> usize {
    220 + 6 * (profile.vectors.len() + profile.source_ports.len() + profile.entrances.len())
}

pub(super) struct Draft<'a> {
    region: &'a RegionName,
    state: &'a RegionState,
    links: &'a Links,
    watch: &'a Watch,
    time: Time,
    seq: u64,
    began: Vec<Begin>,
    changed: Vec<Change>,
    ended: Vec<End>,
    /// The places in `began` of the attacks that stay open.
    opening: Vec<usize>,
    ending: BTreeSet<Key>,
    bytes: usize,
}

impl<'a> Draft<'a> {
    pub(super) fn new(
        region: &'a RegionName,
        state: &'a RegionState,
        links: &'a Links,
        watch: &'a Watch,
        time: Time,
    ) -> Self {
        let seq = state.head().map_or(1, |head| head.seq + 1);
        let (began, changed, ended, opening, ending, bytes) = Default::default();
        Self { region, state, links, watch, time, seq, began, changed, ended, opening, ending, bytes }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.began.is_empty() && self.changed.is_empty() && self.ended.is_empty()
    }

    pub(super) fn into_migration(mut self) -> Record {
        let head = self.state.head().expect("an open alarm has a verdict");
        for begin in links::attacks_of_format_1(head, self.time.best) {
            self.open(begin);
        }
        self.finish()
    }

    /// Floods that go on come before those that are over, which no one can act on. One that has fallen silent goes
    /// on, unless its calm `is_awaited`.
    pub(super) fn add_begins(
        &mut self,
        pending: &Pending,
        has_heard_all: bool,
        is_awaited: impl Fn(&Episode) -> bool,
    ) {
        let time = self.time;
        let owed = pending.with(Standing::Owed);
        let is_named = |episode: &Episode| {
            episode.begin.victim.is_some()
                || episode.is_unexplained
                || !owed.clone().any(|other| other.begin.victim.is_some() && other.touches(episode))
        };
        // Others may yet tell of calm between two floods, or that a flood goes on. And no end is dated by doubtful clocks.
        let is_due = |own: &&Episode| {
            // Stamps that may be wrong are recorded only if the time is not known, and the flood cannot wait for it.
            let waits = |told| time.is_known() || time.mono.since(told) >= ASK_AFTER;
            is_named(own)
                && !own.ahead.is_some_and(waits)
                && !(time.is_known() && pending.follows_silence(own))
        };
        let is_sure = has_heard_all && time.is_known();
        let goes_on = |own: &&Episode| {
            let is_silent = is_sure && !own.is_calm() && !is_awaited(own);
            let has_later_attack = self.state.key_of(own.begin.victim).is_some();
            (own.is_live(time) || is_silent) && !pending.is_superseded(own) && !has_later_attack
        };
        let (mut live, mut over): (Vec<_>, Vec<_>) = owed.clone().filter(is_due).partition(goes_on);
        live.sort_by_key(|own| Reverse(own.begin.profile.peak.bps));
        let is_followed = |own: &Episode| live.iter().any(|next| next.begin.victim == own.begin.victim);
        over.retain(|own| {
            own.is_calm() && (is_sure || pending.is_superseded(own) && (has_heard_all || is_followed(own)))
        });
        over.sort_by_key(|own| (own.begin.began, Reverse(own.begin.profile.peak.bps)));
        self.add_all(live, true, BEGINS_BYTES);
        self.add_all(over, false, BEGINS_BYTES);
    }

    /// A flood that is part of one before it needs no attack of its own.
    fn add_all(&mut self, episodes: Vec<&Episode>, are_live: bool, most_bytes: usize) {
        let mut taken: Vec<&Episode> = Vec::new();
        // The time can come back between two reviews.
        let time = self.time;
        for &episode in episodes.iter().filter(|episode| !time.is_future(episode.seen)) {
            if self.bytes + json_bytes(&episode.begin.profile) > most_bytes {
                break;
            }
            if !taken.iter().any(|wider| self.holds(wider, episode) && (are_live || wider.touches(episode))) {
                taken.push(episode);
                // An open attack is told of its parts afterwards.
                self.add(&self.with_parts(episode, if are_live { &[] } else { &episodes }), are_live);
            }
        }
    }

    /// With the vectors of those of `others` that it will stand for.
    fn with_parts(&self, wider: &Episode, others: &[&Episode]) -> Episode {
        let mut whole = wider.clone();
        let is_part = |part: &&&Episode| {
            self.holds(wider, part) && wider.start() <= part.confirmed && part.start() <= wider.seen
        };
        others
            .iter()
            .filter(is_part)
            .for_each(|part| whole.begin.profile.merge(&vectors_of(&part.begin.profile)));
        whole
    }

    fn holds(&self, wider: &Episode, inner: &Episode) -> bool {
        match (wider.begin.victim, inner.begin.victim) {
            (Some(wider), Some(inner)) => self.watch.cover().holds(wider, inner),
            (wider, inner) => wider == inner,
        }
    }

    fn add(&mut self, episode: &Episode, is_live: bool) {
        let covered = |victim| episode.covered_until(victim, self.state, self.watch, self.time);
        let after =
            episode.begin.victim.and_then(covered).filter(|&to| to < episode.seen).unwrap_or_default();
        // A record that began after its evidence would not cover it, and it would be recorded in every tick.
        let began = episode.begin.began.max(after).min(episode.seen);
        // Evidence that came ahead of the time which the members carry is dated by its arrival.
        let began =
            episode.ahead.map_or(began, |told| began.min(self.time.best - self.time.mono.since(told)));
        let begin = Begin { began, ..episode.to_begin() };
        if is_live {
            return self.open(begin);
        }
        let key = Key { seq: self.seq, place: self.began.len() as u32 + 1 };
        let last = Change { key, victim: begin.victim, profile: begin.profile.clone() };
        self.ended.push(End { last, ended: episode.seen.max(begin.began), calm_until: episode.reach() });
        self.bytes += json_bytes(&begin.profile) + END_BYTES;
        self.began.push(begin);
    }

    fn open(&mut self, begin: Begin) {
        self.bytes += json_bytes(&begin.profile);
        self.opening.push(self.began.len());
        self.began.push(begin);
    }

    fn open_after(&self) -> usize {
        self.state.open().len() + self.opening.len() - self.ending.len()
    }

    /// When a carpet narrows, the verdict that ends it begins what is left. The last attack waits while the
    /// links show a flood, which then either stops or becomes an attack of its own.
    pub(super) fn add_ends(&mut self, keys: impl Iterator<Item = Key>, pending: &Pending) {
        for key in keys {
            let end = self.watch.end(key, &self.state.open()[&key]);
            let carpet = end.last.victim.filter(|net| net.prefix_len() < net.max_prefix_len());
            let left = carpet.map_or(Vec::new(), |carpet| self.what_is_left(carpet, &end, pending));
            let is_last = self.open_after() == 1 && left.is_empty();
            if self.bytes + END_BYTES > LISTS_BYTES || (is_last && self.links.flood(self.time).is_some()) {
                break;
            }
            self.bytes += END_BYTES;
            self.ending.insert(key);
            self.add_all(left, true, LISTS_BYTES);
            self.ended.push(end);
        }
    }

    /// The largest first.
    fn what_is_left<'p>(&self, carpet: IpNet, end: &End, pending: &'p Pending) -> Vec<&'p Episode> {
        let is_ending = |key| key == end.last.key || self.ending.contains(&key);
        let cover = self.watch.cover();
        let is_bared = |victim| cover.holds(carpet, victim) && cover.open(self.state, victim).all(is_ending);
        let sheltered = pending.with(Standing::Sheltered).filter(|own| own.seen + LEASE > end.calm_until);
        let mut left: Vec<_> = sheltered
            .filter(|own| {
                own.begin.victim.is_some_and(is_bared) && !own.is_calm() && !pending.is_superseded(own)
            })
            .collect();
        left.sort_by_key(|own| Reverse(own.begin.profile.peak.bps));
        left
    }

    pub(super) fn add_changes(&mut self) {
        for key in self.watch.changed().filter(|key| !self.ending.contains(key)) {
            let change = self.watch.change(key, &self.state.open()[&key]);
            self.bytes += json_bytes(&change.profile);
            if self.bytes > LISTS_BYTES {
                break;
            }
            self.changed.push(change);
        }
    }

    pub(super) fn finish(self) -> Record {
        let status = if self.open_after() > 0 { Ruling::Attack } else { Ruling::Clear };
        let cells = self.links.evidence(self.time);
        let evidence =
            if status == Ruling::Attack { self.evidence(cells) } else { Evidence { kind: None, ..cells } };
        let after_head = self.state.head().map_or(Epoch(0), |head| Epoch(head.epoch.0 + 1));
        let Self { region, seq, began, changed, ended, time, .. } = self;
        // A slow clock can hide in the width of a known time, so the evidence has a say within that.
        let stamps = began.iter().map(|begin| begin.began).chain(ended.iter().map(|end| end.ended));
        let heard = stamps.chain(ended.iter().filter(|end| end.last.key.seq < seq).map(|end| end.calm_until));
        let heard = heard.max().filter(|_| time.is_known()).unwrap_or_default().min(time.latest);
        let epoch = time.best.max(heard).epoch().max(after_head);
        Record { region: region.clone(), seq, epoch, status, began, changed, ended, summary: evidence.into() }
    }

    /// The links and the victims' attacks show the same packets, so the larger figure stands.
    fn evidence(&self, cells: Evidence) -> Evidence {
        let opening = self.opening.iter().map(|&place| &self.began[place]);
        let total = self.watch.total();
        let rate = opening.clone().fold(total.rate, |sum, begin| Rate {
            pps: sum.pps.saturating_add(begin.profile.peak.pps),
            bps: sum.bps.saturating_add(begin.profile.peak.bps),
        });
        let stays = |key: &Key| !self.ending.contains(key);
        let largest = total.largest.filter(|(_, key)| stays(key) && self.state.open().contains_key(key));
        let oldest = || self.state.open().keys().copied().find(stays).map(|key| (0, key));
        let largest = largest.or_else(oldest).map(|(pps, key)| {
            let begin = &self.state.open()[&key];
            (pps, begin.victim, self.watch.profile(key, begin))
        });
        let new = opening.clone().map(|begin| (begin.profile.peak.pps, begin.victim, &begin.profile));
        let largest = new.chain(largest).max_by_key(|&(pps, _, profile)| (!profile.vectors.is_empty(), pps));
        Evidence {
            kind: cells
                .kind
                .or(largest.and_then(|(_, victim, profile)| FloodKind::of(victim, &profile.vectors))),
            targets: self.state.targets_after(&self.ending, opening.filter_map(|begin| begin.victim)),
            pps: cells.pps.max(rate.pps),
            bps: cells.bps.max(rate.bps),
            witnesses: cells.witnesses.max(largest.map_or(0, |(_, _, profile)| profile.routers)),
            ..cells
        }
    }
}
