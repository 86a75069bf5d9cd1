//! The verdict that a fold is putting together, and the open attacks as they will be after it.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_record::folded::EndedAttack;
use floodwatch_record::{Begin, Change, End, Key, NetIndex, Profile, Record, RegionState};
use ipnet::IpNet;

use super::context::Context;

pub(super) struct Draft<'a> {
    state: &'a RegionState,
    seq: u64,
    began: Vec<Begin>,
    changed: BTreeMap<Key, Profile>,
    ends: Vec<End>,
    ended: BTreeMap<Key, EndedAttack>,
    /// Those of `began` that are wider than a host.
    new_carpets: NetIndex<Key>,
}

impl<'a> Draft<'a> {
    pub(super) fn new(state: &'a RegionState) -> Self {
        Self {
            state,
            seq: state.head().map_or(1, |head| head.seq + 1),
            began: Vec::new(),
            changed: BTreeMap::new(),
            ends: Vec::new(),
            ended: BTreeMap::new(),
            new_carpets: NetIndex::default(),
        }
    }

    pub(super) fn begin(&mut self, begin: Begin) -> Key {
        let key = Key { seq: self.seq, place: self.began.len() as u32 + 1 };
        if let Some(carpet) = begin.victim.filter(|net| net.prefix_len() < net.max_prefix_len()) {
            self.new_carpets.insert(carpet, key);
        }
        self.began.push(begin);
        key
    }

    pub(super) fn change(&mut self, key: Key, profile: Profile) {
        self.changed.insert(key, profile);
    }

    pub(super) fn end(&mut self, attack: EndedAttack, profile: Profile) {
        let (ended, began) = (attack.flooded.until, Some(attack.flooded.from));
        let began = began.filter(|&date| date < self.attack(attack.key).began);
        let last = Change { key: attack.key, victim: attack.victim, profile };
        self.ends.push(End { last, began, ended, calm_until: UnixMs(ended.0 + u64::from(attack.calm_ms)) });
        self.ended.insert(attack.key, attack);
    }

    /// One that was open before this verdict, or begins in it.
    pub(super) fn attack(&self, key: Key) -> &Begin {
        if key.seq == self.seq { &self.began[key.place as usize - 1] } else { &self.state.open()[&key] }
    }

    pub(super) fn profile(&self, key: Key) -> &Profile {
        self.changed.get(&key).unwrap_or(&self.attack(key).profile)
    }

    pub(super) fn begun(&self) -> impl Iterator<Item = Key> + Clone {
        (1..=self.began.len() as u32).map(|place| Key { seq: self.seq, place })
    }

    pub(super) fn ended(&self) -> &BTreeMap<Key, EndedAttack> {
        &self.ended
    }

    /// The attacks on wider prefixes that were open before this verdict, or begin in it.
    pub(super) fn around(&self, victim: IpNet) -> impl Iterator<Item = Key> {
        let keys = self.state.covering(victim).chain(self.new_carpets.around(victim));
        keys.filter(move |&key| self.attack(key).victim != Some(victim))
    }

    pub(super) fn open_count(&self) -> usize {
        self.state.open().len() + self.began.len() - self.ended.len()
    }

    pub(super) fn closes_the_alarm(&self) -> bool {
        self.state.is_alarm_open() && self.open_count() == 0
    }

    pub(super) fn is_empty(&self) -> bool {
        self.began.is_empty() && self.changed.is_empty() && self.ended.is_empty()
    }

    pub(super) fn finish(self, context: &Context, at: UnixMs) -> (Record, Vec<EndedAttack>) {
        let (status, evidence) = match self.open_count() {
            0 => (Ruling::Clear, Evidence { kind: None, ..context.cells.clone() }),
            _ => (Ruling::Attack, self.evidence(context.cells.clone())),
        };
        let after_head = self.state.head().map_or(Epoch(0), |head| Epoch(head.epoch.0 + 1));
        let change = |(key, profile)| Change { key, victim: self.state.open()[&key].victim, profile };
        let record = Record {
            region: context.region.clone(),
            seq: self.seq,
            epoch: at.epoch().max(after_head),
            status,
            began: self.began,
            changed: self.changed.into_iter().map(change).collect(),
            ended: self.ends,
            summary: evidence.into(),
        };
        (record, self.ended.into_values().collect())
    }

    /// The links and the victims' attacks show the same packets, so the larger figure stands.
    fn evidence(&self, cells: Evidence) -> Evidence {
        let stays = |key: &Key| !self.ended.contains_key(key);
        let touched = self.begun().chain(self.changed.keys().copied()).filter(stays);
        let mut total = self.state.open_index().total();
        for old in self.changed.keys().chain(self.ended.keys()).filter_map(|key| self.state.open().get(key)) {
            total.pps = total.pps.saturating_sub(old.profile.peak.pps);
            total.bps = total.bps.saturating_sub(old.profile.peak.bps);
        }
        for new in touched.clone().map(|key| self.profile(key)) {
            total.pps = total.pps.saturating_add(new.peak.pps);
            total.bps = total.bps.saturating_add(new.peak.bps);
        }
        let candidates = touched.chain(self.state.open_index().largest_first().find(stays));
        let largest =
            candidates.max_by_key(|&key| (!self.profile(key).vectors.is_empty(), self.profile(key).peak.pps));
        let kind = largest.and_then(|key| FloodKind::of(self.attack(key).victim, &self.profile(key).vectors));
        let opening = self.begun().filter(stays).filter_map(|key| self.attack(key).victim);
        Evidence {
            kind: cells.kind.or(kind),
            targets: self.state.targets_after(&BTreeSet::from_iter(self.ended.keys().copied()), opening),
            pps: cells.pps.max(total.pps),
            bps: cells.bps.max(total.bps),
            witnesses: cells.witnesses.max(largest.map_or(0, |key| self.profile(key).routers)),
            ..cells
        }
    }
}
