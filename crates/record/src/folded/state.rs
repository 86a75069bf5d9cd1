//! What one region's folds add up to. Applying one costs in proportion to that fold, however many attacks are open,
//! unless an owner has lapsed or returned, or the clocks were set back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{GroupId, Incarnation, Marks, Period, Run, RunId, Watched};
use floodwatch_model::time::UnixMs;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{
    DebtLog, EndedAttacks, Fold, OwnerLog, Position, SenderState, Uptime, Victim, VictimEdit, VictimState,
    WatchLog,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FoldState {
    position: Position,
    senders: BTreeMap<Incarnation, SenderState>,
    victims: OrdMap<Victim, Arc<VictimState>>,
    ended: EndedAttacks,
    watched: WatchLog,
    revoked: BTreeMap<VantageId, (u64, UnixMs)>,
    /// A checkpoint holds it as a part of its own.
    #[serde(skip)]
    pub(crate) owners: OwnerLog,
    /// Likewise.
    #[serde(skip)]
    pub(crate) debts: DebtLog,
    #[serde(skip)]
    index: Index,
}

/// All of it follows from `victims`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Index {
    active_runs: BTreeSet<(RunId, Victim)>,
    reviews: BTreeSet<(Uptime, Victim)>,
    handovers: BTreeSet<(GroupId, Victim)>,
    /// The open attacks, by when their floods are known to have begun.
    attacks: BTreeSet<(UnixMs, Victim)>,
    waiting: BTreeSet<Victim>,
}

impl FoldState {
    /// Of the last fold.
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn senders(&self) -> &BTreeMap<Incarnation, SenderState> {
        &self.senders
    }

    /// All zero for a sender that is not known.
    pub fn marks(&self, sender: Incarnation) -> Marks {
        self.senders.get(&sender).map(|state| state.marks).unwrap_or_default()
    }

    pub fn victims(&self) -> &OrdMap<Victim, Arc<VictimState>> {
        &self.victims
    }

    pub fn ended(&self) -> &EndedAttacks {
        &self.ended
    }

    pub fn watched(&self) -> &WatchLog {
        &self.watched
    }

    pub fn owners(&self) -> &OwnerLog {
        &self.owners
    }

    pub fn debts(&self) -> &DebtLog {
        &self.debts
    }

    /// When an owner was last known to hear the cell.
    pub fn last_heard_at(&self, cell: CellId) -> Option<UnixMs> {
        self.watched.extent(cell).map(|extent| extent.until).max(self.owners.last_weighed_at(cell))
    }

    /// The last version of the configuration that withdrew a key which could speak for this router, and when.
    pub fn revocation(&self, vantage: VantageId) -> Option<(u64, UnixMs)> {
        self.revoked.get(&vantage).copied()
    }

    pub fn active_runs_of(&self, owner: Incarnation) -> impl Iterator<Item = (RunId, Victim)> {
        let runs = self.index.active_runs.range((RunId { by: owner, number: 0 }, None)..);
        runs.take_while(move |(id, _)| id.by == owner).copied()
    }

    /// The victims that must be looked at again, the earliest first.
    pub fn reviews(&self) -> impl Iterator<Item = (Uptime, Victim)> {
        self.index.reviews.iter().copied()
    }

    /// The runs that this group's trackers must be told of, for the victims from `first` on.
    pub fn handovers(&self, group: GroupId, first: Victim) -> impl Iterator<Item = &Run> {
        let victims =
            self.index.handovers.range((group, first)..).take_while(move |(other, _)| *other == group);
        victims.flat_map(|(_, victim)| self.victims[victim].handovers()).filter(move |run| run.group == group)
    }

    /// The legs that have handovers, in order, from `first` on.
    pub fn unowned_legs(&self, first: Option<(GroupId, Victim)>) -> impl Iterator<Item = (GroupId, Victim)> {
        self.index
            .handovers
            .range((first.map_or(Bound::Unbounded, Bound::Included), Bound::Unbounded))
            .copied()
    }

    /// How many of the open attacks the fold has begun or taken over.
    pub fn attacks(&self) -> usize {
        self.index.attacks.len()
    }

    /// The victims of the open attacks whose floods began in that time, as far as is known by now.
    pub fn begun_in(&self, period: Period) -> impl Iterator<Item = Victim> {
        let later = self.index.attacks.range((period.from, None)..);
        later.take_while(move |(began, _)| *began <= period.until).map(|&(_, victim)| victim)
    }

    /// How many victims have a flood or an end that is not recorded yet. No region reads clear while one has.
    pub fn waiting(&self) -> usize {
        self.index.waiting.len()
    }

    /// Whole links do not count: what they wait for is their judges' calm.
    pub fn has_waiting_victim(&self) -> bool {
        self.index.waiting.last().is_some_and(Option::is_some)
    }

    pub(crate) fn apply(&mut self, fold: &Fold) {
        self.position = fold.position;
        if fold.set_back_ms > 0 {
            self.set_back(Duration::from_millis(fold.set_back_ms));
        }
        for &(sender, state) in &fold.senders {
            self.put_sender(sender, state);
        }
        for (victim, edit) in &fold.victims {
            self.edit(*victim, edit);
        }
        let has_owed = |sender| self.debts.get(sender).is_some_and(|it| !it.owed.debts.is_empty());
        if fold.debts.keys().any(has_owed) {
            // What they wait for may have been paid.
            self.index.waiting.clone().into_iter().for_each(|victim| self.make_due(victim));
        }
        self.debts.extend(fold.debts.clone());
        self.ended.forget_oldest(fold.forgotten as usize);
        for attack in &fold.ended {
            self.ended.push(attack.clone());
        }
        for &watched in &fold.watched {
            self.watched.add(watched);
        }
        for &(owner, watch) in &fold.watches {
            self.watched.add(Watched { cell: watch.cell, period: watch.period });
            self.owners.add(owner, watch);
        }
        self.revoked
            .extend(fold.revoked.iter().map(|&(vantage, version)| (vantage, (version, fold.position.at))));
    }

    fn put_sender(&mut self, sender: Incarnation, state: Option<SenderState>) {
        let Some(new) = state else {
            self.senders.remove(&sender);
            self.debts.remove(&sender);
            return;
        };
        let Some(old) = self.senders.insert(sender, new) else { return };
        if (old.is_live, old.marks.round) == (new.is_live, new.marks.round) {
            return;
        }
        for (id, victim) in self.active_runs_of(sender).collect::<Vec<_>>() {
            let state = Arc::make_mut(self.victims.get_mut(&victim).expect("an indexed victim is held"));
            // The heartbeats of the old round are about to be forgotten, so the run keeps what they said.
            for held in
                state.runs.iter_mut().filter(|held| held.run.id == id && held.round == old.marks.round)
            {
                Arc::make_mut(held).told_at = held.told_at.max(old.current_at);
            }
            self.make_due(victim);
        }
    }

    pub(crate) fn keep_only_outline(&mut self) {
        (self.victims, self.ended, self.index) = Default::default();
    }

    pub(crate) fn without_indexes(&self) -> Self {
        Self {
            position: self.position,
            senders: self.senders.clone(),
            victims: self.victims.clone(),
            ended: self.ended.without_indexes(),
            watched: self.watched.clone(),
            revoked: self.revoked.clone(),
            owners: self.owners.clone(),
            debts: self.debts.clone(),
            index: Index::default(),
        }
    }

    pub(crate) fn make_all_due(&mut self) {
        for victim in Vec::from_iter(self.victims.keys().copied()) {
            self.make_due(victim);
        }
    }

    fn make_due(&mut self, victim: Victim) {
        let state = Arc::make_mut(self.victims.get_mut(&victim).expect("only a held victim is reviewed"));
        if let Some(planned) = state.progress.review_at.replace(self.position.uptime) {
            self.index.reviews.remove(&(planned, victim));
        }
        self.index.reviews.insert((self.position.uptime, victim));
    }

    fn edit(&mut self, victim: Victim, edit: &VictimEdit) {
        let VictimEdit::Changed { put, removed, progress } = edit else {
            if let Some(state) = self.victims.remove(&victim) {
                self.index.remove(victim, &state);
            }
            return;
        };
        let state = Arc::make_mut(self.victims.entry(victim).or_default());
        self.index.remove(victim, state);
        state.runs.retain(|held| !removed.contains(&held.run.id));
        for new in put {
            match state.runs.iter_mut().find(|held| held.run.id == new.run.id) {
                Some(held) => held.clone_from(new),
                None => {
                    state.runs.reserve_exact(1);
                    state.runs.push(new.clone());
                }
            }
        }
        state.progress.clone_from(progress);
        self.index.insert(victim, state);
    }

    fn set_back(&mut self, by: Duration) {
        let now = self.position.at;
        let redate = |date: UnixMs| if date > now { now.min(date - by) } else { date };
        for sender in self.senders.values_mut() {
            sender.current_at = redate(sender.current_at);
        }
        for state in self.victims.iter_mut().map(|(_, state)| Arc::make_mut(state)) {
            state.progress.attack = state.progress.attack.map(|period| period.set_back(now, by));
            for held in state.runs.iter_mut().map(Arc::make_mut) {
                held.told_at = redate(held.told_at);
                held.run.set_back(now, by);
            }
        }
        for held in self.debts.values_mut() {
            held.owed.debts = std::mem::take(&mut held.owed.debts).redated(redate);
        }
        self.index = Index::of(&self.victims);
        self.ended.set_back(now, by);
        self.watched.forget_after(now);
        self.owners.forget_after(now);
    }

    /// Call it once the state has been read from a checkpoint.
    pub(crate) fn indexed(self) -> Self {
        Self { index: Index::of(&self.victims), ..self }
    }

    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.index, Index::of(&self.victims), "the index follows from the victims");
        for (victim, state) in &self.victims {
            for held in &state.runs {
                assert_eq!(held.run.victim, *victim);
                assert!(held.run.is_well_formed(), "{held:?}");
                assert!(held.run.last_seen_at <= self.position.at, "{held:?} is dated after its fold");
            }
            let is_live = |sender| self.senders.get(&sender).is_some_and(|state| state.is_live);
            let has_owner = state.runs.iter().any(|held| held.run.is_active() && is_live(held.run.id.by));
            assert!(has_owner || state.progress.review_at.is_some(), "nothing will ever end {state:?}");
        }
    }
}

impl VictimState {
    fn handovers(&self) -> impl Iterator<Item = &Run> {
        self.runs.iter().map(|held| &held.run).filter(|run| self.progress.handovers.contains(&run.id))
    }
}

impl Index {
    fn of(victims: &OrdMap<Victim, Arc<VictimState>>) -> Self {
        let mut index = Self::default();
        for (&victim, state) in victims {
            index.insert(victim, state);
        }
        index
    }

    fn insert(&mut self, victim: Victim, state: &VictimState) {
        let active = state.runs.iter().filter(|held| held.run.is_active());
        self.active_runs.extend(active.map(|held| (held.run.id, victim)));
        self.reviews.extend(state.progress.review_at.map(|at| (at, victim)));
        self.handovers.extend(state.handovers().map(|run| (run.group, victim)));
        self.attacks.extend(state.progress.attack.map(|period| (period.from, victim)));
        self.waiting.extend(state.progress.waiting_since.map(|_| victim));
    }

    fn remove(&mut self, victim: Victim, state: &VictimState) {
        for held in state.runs.iter().filter(|held| held.run.is_active()) {
            self.active_runs.remove(&(held.run.id, victim));
        }
        if let Some(at) = state.progress.review_at {
            self.reviews.remove(&(at, victim));
        }
        for run in state.handovers() {
            self.handovers.remove(&(run.group, victim));
        }
        if let Some(period) = state.progress.attack {
            self.attacks.remove(&(period.from, victim));
        }
        self.waiting.remove(&victim);
    }
}
