//! What one region's verdicts add up to: its head, its open attacks, and those that ended lately.
//!
//! Applying a verdict costs in proportion to that verdict, however many attacks are open.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::time::{Epoch, UnixMs};
use floodwatch_model::verdict::{MAX_TARGETS, Ruling};
use imbl::OrdMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::folded::verdict::BeginExtras;
use crate::folded::{Fold, FoldState, OpenIndex};
use crate::net_index::NetIndex;
use crate::record::{Begin, End, Key, Profile, Record, Summary};
use crate::targets::target_of;

/// How many ended attacks are remembered, so that a judge that was cut off does not begin them again.
pub const MAX_SPANS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub seq: u64,
    pub epoch: Epoch,
    pub status: Ruling,
    pub summary: Summary,
}

impl From<&Record> for Head {
    fn from(record: &Record) -> Self {
        Self { seq: record.seq, epoch: record.epoch, status: record.status, summary: record.summary.clone() }
    }
}

/// The time for which an attack that has ended speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub victim: Option<IpNet>,
    pub from: UnixMs,
    /// The end of the calm behind it.
    pub to: UnixMs,
    /// How long that calm was. Format 2 did not keep it, so there the flood is taken to fill the span.
    #[serde(skip)]
    pub calm: Duration,
}

/// What format 3 knows of a region's ended attacks beside its [`Core`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Ends {
    count: u64,
    /// Of each span.
    calms_ms: Vec<u64>,
}

/// The part that a checkpoint holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Core {
    head: Option<Head>,
    open: OrdMap<Key, Arc<Begin>>,
    spans: VecDeque<Span>,
    /// The end of the span that was last forgotten.
    horizon: UnixMs,
    #[serde(skip)]
    ends: u64,
}

impl Core {
    pub(crate) fn with(mut self, Ends { count, calms_ms }: Ends) -> Self {
        self.spans.iter_mut().zip(calms_ms).for_each(|(span, ms)| span.calm = Duration::from_millis(ms));
        Self { ends: count, ..self }
    }
}

#[derive(Clone, Debug, Default)]
pub struct RegionState {
    pub(crate) core: Core,
    victims: NetIndex<Key>,
    without_victim: Option<Key>,
    spans: NetIndex<Span>,
    by_target: BTreeSet<(IpNet, Key)>,
    /// How many open attacks each target has. Each verdict asks that of all that it lists.
    attacks_on: HashMap<IpNet, usize>,
    /// Each target, under its oldest open attack.
    targets: BTreeMap<Key, IpNet>,
    open_index: OpenIndex,
    pub(crate) folds: FoldState,
}

impl From<Core> for RegionState {
    fn from(core: Core) -> Self {
        let mut region = Self::default();
        core.open.iter().for_each(|(key, begin)| region.index(*key, begin));
        core.spans.iter().for_each(|span| region.index_span(*span));
        Self { core, ..region }
    }
}

impl RegionState {
    pub fn head(&self) -> Option<&Head> {
        self.core.head.as_ref()
    }

    pub fn is_alarm_open(&self) -> bool {
        self.head().is_some_and(|head| head.status == Ruling::Attack)
    }

    /// An alarm that format 1 left open. The next verdict must turn it into attacks.
    pub fn migrated_alarm(&self) -> Option<&Head> {
        self.head().filter(|_| self.is_alarm_open() && self.core.open.is_empty())
    }

    /// Each with its latest profile.
    pub fn open(&self) -> &OrdMap<Key, Arc<Begin>> {
        &self.core.open
    }

    pub fn open_index(&self) -> &OpenIndex {
        &self.open_index
    }

    pub fn folds(&self) -> &FoldState {
        &self.folds
    }

    /// The open attack on exactly this victim.
    pub fn key_of(&self, victim: Option<IpNet>) -> Option<Key> {
        victim.map_or(self.without_victim, |victim| self.victims.at(victim).next())
    }

    /// The open attacks on `victim`, or on a prefix that holds it.
    pub fn covering(&self, victim: IpNet) -> impl Iterator<Item = Key> {
        self.victims.around(victim)
    }

    /// The open attacks on parts of `victim`.
    pub fn inside(&self, victim: IpNet) -> impl Iterator<Item = Key> {
        self.victims.inside(victim)
    }

    /// The attacks on exactly this victim that ended before the region's first fold.
    pub fn spans_on(&self, victim: Option<IpNet>) -> impl Iterator<Item = Span> {
        let of_links =
            self.spans().take_while(move |_| victim.is_none()).filter(|span| span.victim.is_none());
        victim.into_iter().flat_map(|victim| self.spans.at(victim)).chain(of_links)
    }

    /// All the remembered attacks, the last to end first.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.core.spans.iter().rev().copied()
    }

    pub(crate) fn to_ends(&self) -> Ends {
        let calms_ms = self.core.spans.iter().map(|span| span.calm.as_millis() as u64).collect();
        Ends { count: self.core.ends, calms_ms }
    }

    /// The targets of a verdict that ends the attacks `ending` and opens some on `opening`. One that is
    /// listed stays for as long as it is attacked, and the oldest of the others fill the room.
    pub fn targets_after(&self, ending: &BTreeSet<Key>, opening: impl Iterator<Item = IpNet>) -> Vec<IpNet> {
        let opening: Vec<_> = opening.map(target_of).collect();
        let opened = BTreeSet::from_iter(&opening);
        let mut leaving = HashMap::<_, usize>::new();
        for victim in ending.iter().filter_map(|key| self.core.open.get(key)?.victim) {
            *leaving.entry(target_of(victim)).or_default() += 1;
        }
        let stays =
            |target: &IpNet| self.attacks_on.get(target) > leaving.get(target) || opened.contains(target);
        let listed = self.head().map_or(&[][..], |head| head.summary.targets());
        let mut targets: BTreeSet<_> = listed.iter().copied().filter(stays).collect();
        let mut others = self.targets.values().copied().filter(stays).chain(opening.iter().copied());
        while targets.len() < MAX_TARGETS
            && let Some(target) = others.next()
        {
            targets.insert(target);
        }
        targets.into_iter().collect()
    }

    pub(crate) fn apply_fold(&mut self, fold: &Fold) {
        if let Some(record) = &fold.verdict {
            self.apply_begins(record);
            for end in &record.ended {
                self.close(end.last.key);
            }
        }
        self.folds.apply(fold);
    }

    /// For a state that is only [an outline](crate::State::to_outline).
    pub(crate) fn apply_outline(&mut self, fold: &Fold) {
        self.folds.apply(fold);
        let Some(record) = &fold.verdict else { return };
        self.core.head = Some(record.into());
        record.keyed_begins().for_each(|(key, begin)| self.insert_outline(key, begin));
        for change in record.changed.iter().filter(|change| change.victim.is_none()) {
            if let Some(begin) = self.core.open.get_mut(&change.key) {
                Arc::make_mut(begin).profile = change.profile.clone();
            }
        }
        record.ended.iter().for_each(|end| _ = self.remove(end.last.key));
    }

    /// It must have no indexes yet.
    pub(crate) fn keep_only_outline(&mut self) {
        self.folds.keep_only_outline();
        for (&key, begin) in &std::mem::take(&mut self.core.open) {
            self.insert_outline(key, begin);
        }
    }

    /// Only an attack on whole links keeps its profile, which their judges are told of.
    fn insert_outline(&mut self, key: Key, begin: &Begin) {
        let profile = if begin.victim.is_none() { begin.profile.clone() } else { Profile::default() };
        self.core.open.insert(key, Begin { customer: None, profile, ..*begin }.into());
        self.index_victim(key, begin.victim);
    }

    /// It shares the open attacks, the runs and the ended attacks, so its cost does not grow with them.
    pub(crate) fn without_indexes(&self) -> Self {
        Self { core: self.core.clone(), folds: self.folds.without_indexes(), ..Self::default() }
    }

    pub(crate) fn to_extras(&self) -> Vec<BeginExtras> {
        self.core.open.values().map(|begin| BeginExtras::of(begin)).collect()
    }

    pub(crate) fn restore_folds(&mut self, folds: FoldState, extras: Vec<BeginExtras>) {
        self.folds = folds.indexed();
        for (begin, extras) in self.core.open.iter_mut().map(|(_, begin)| begin).zip(extras) {
            extras.put_into(Arc::make_mut(begin));
        }
    }

    /// Panics if the folds and the verdicts disagree. It walks the whole state, so it is for simulations.
    pub fn check_invariants(&self) {
        self.folds.check_invariants();
        for (&victim, state) in self.folds.victims() {
            assert_eq!(
                state.progress.attack.is_some(),
                self.key_of(victim).is_some(),
                "{victim:?}: {state:?}"
            );
        }
        assert_eq!(self.folds.attacks(), self.open().len(), "each open attack has a victim of its own");
        assert_eq!(self.is_alarm_open(), !self.open().is_empty());
    }

    /// For a verdict from before the folds, which remember their own ended attacks.
    pub(crate) fn apply(&mut self, record: &Record, is_format_3: bool) {
        self.apply_begins(record);
        record.ended.iter().for_each(|end| self.end(end, is_format_3));
    }

    /// With the head and the changes.
    fn apply_begins(&mut self, record: &Record) {
        self.core.head = Some(record.into());
        for (key, begin) in record.keyed_begins() {
            self.core.open.insert(key, Arc::new(begin.clone()));
            self.index(key, begin);
        }
        for change in &record.changed {
            if let Some(begin) = self.core.open.get_mut(&change.key) {
                self.open_index.remove(change.key, begin);
                Arc::make_mut(begin).profile = change.profile.clone();
                self.open_index.insert(change.key, begin);
            }
        }
    }

    fn index(&mut self, key: Key, begin: &Begin) {
        self.open_index.insert(key, begin);
        self.index_victim(key, begin.victim);
        if let Some(target) = begin.victim.map(target_of) {
            let attacks = self.attacks_on.entry(target).or_default();
            *attacks += 1;
            if *attacks == 1 {
                self.targets.insert(key, target);
            }
            self.by_target.insert((target, key));
        }
    }

    fn index_victim(&mut self, key: Key, victim: Option<IpNet>) {
        match victim {
            Some(victim) => self.victims.insert(victim, key),
            // One that is over already may be recorded beside the open one, and must not take its place.
            None => _ = self.without_victim.get_or_insert(key),
        }
    }

    /// The open attacks with this target, oldest first.
    fn on_target(&self, target: IpNet) -> impl Iterator<Item = Key> {
        let later = self.by_target.range((target, Key::default())..);
        later.take_while(move |(own, _)| *own == target).map(|&(_, key)| key)
    }

    fn index_span(&mut self, span: Span) {
        if let Some(victim) = span.victim {
            self.spans.insert(victim, span);
        }
    }

    fn close(&mut self, key: Key) -> Option<Arc<Begin>> {
        let begin = self.remove(key)?;
        self.open_index.remove(key, &begin);
        begin.victim.inspect(|&victim| self.forget_target(key, target_of(victim)));
        Some(begin)
    }

    fn remove(&mut self, key: Key) -> Option<Arc<Begin>> {
        let begin = self.core.open.remove(&key)?;
        match begin.victim {
            Some(victim) => self.victims.remove(victim, key),
            None if self.without_victim == Some(key) => {
                let mut later =
                    self.core.open.range(Key { seq: self.head().map_or(0, |h| h.seq), place: 0 }..);
                self.without_victim = later.find(|(_, begin)| begin.victim.is_none()).map(|(key, _)| *key);
            }
            None => {}
        }
        Some(begin)
    }

    fn end(&mut self, end: &End, is_format_3: bool) {
        let Some(begin) = self.close(end.last.key) else { return };
        let calm = if is_format_3 { end.calm_until.since(end.ended) } else { Duration::ZERO };
        let span = Span { victim: begin.victim, from: begin.began, to: end.calm_until, calm };
        self.core.ends += u64::from(is_format_3);
        self.core.spans.push_back(span);
        self.index_span(span);
        if self.core.spans.len() > MAX_SPANS
            && let Some(oldest) = self.core.spans.pop_front()
        {
            self.core.horizon = oldest.to;
            oldest.victim.inspect(|&victim| self.spans.remove(victim, oldest));
        }
    }

    fn forget_target(&mut self, key: Key, target: IpNet) {
        self.by_target.remove(&(target, key));
        match self.attacks_on.get_mut(&target) {
            Some(attacks @ 2..) => *attacks -= 1,
            _ => _ = self.attacks_on.remove(&target),
        }
        if self.targets.remove(&key).is_some() {
            let oldest = self.on_target(target).next();
            self.targets.extend(oldest.map(|oldest| (oldest, target)));
        }
    }
}
