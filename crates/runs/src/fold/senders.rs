//! Which owners are live, and until when their heartbeats speak for their runs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwatch_model::run::{Debts, Incarnation, Marks, Owner, Run};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_record::folded::{DebtLog, FoldState, HeldDebts, HeldRun, Position, SenderState, Uptime};

use crate::LIVE_FOR;

/// A sender with no active run is forgotten after this. If it returns, it only has to start a new round.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

/// The ledger's senders, with this fold's changes on top.
pub(super) struct Senders<'a> {
    state: &'a FoldState,
    now: Uptime,
    edits: BTreeMap<Incarnation, Option<SenderState>>,
    debts: DebtLog,
}

impl<'a> Senders<'a> {
    pub(super) fn new(state: &'a FoldState, now: Uptime) -> Self {
        Self { state, now, edits: BTreeMap::new(), debts: DebtLog::new() }
    }

    pub(super) fn get(&self, sender: Incarnation) -> Option<SenderState> {
        self.edits.get(&sender).copied().unwrap_or_else(|| self.state.senders().get(&sender).copied())
    }

    pub(super) fn put(&mut self, sender: Incarnation, state: SenderState) {
        self.edits.insert(sender, Some(state));
    }

    /// Only the newest list counts.
    pub(super) fn put_debts(&mut self, sender: Incarnation, new: HeldDebts) {
        let old = self.debts.get(&sender).or(self.state.debts().get(&sender));
        if old.map_or(new.owed.number > 0, |old| new.is_newer_than(old)) {
            self.debts.insert(sender, new);
        }
    }

    /// Before this fold.
    pub(super) fn had_active_run(&self, sender: Incarnation) -> bool {
        self.state.active_runs_of(sender).next().is_some()
    }

    /// An owner that has started again will say no more under its earlier boots, so nothing waits for those.
    fn retire_earlier_boots(&mut self) {
        let all = BTreeSet::from_iter(self.state.senders().keys().chain(self.edits.keys()).copied());
        let all = all
            .into_iter()
            .filter_map(|sender| Some((sender, self.get(sender).filter(|state| state.is_live)?)));
        for boots in Vec::from_iter(all).chunk_by_mut(|(one, _), (other, _)| one.owner == other.owner) {
            boots.sort_by_key(|(_, state)| Reverse(state.current_at));
            for &(earlier, state) in &boots[1..] {
                self.put(earlier, SenderState { is_live: false, ..state });
            }
        }
    }

    /// Judges fail with their servers, and no server's failure may hold an end up for long. So once one has heard the whole
    /// group calm, the others that follow the flood are waited for only a lease. They read that in their own ledgers.
    pub(super) fn doubt_other_judges(&mut self, closed: &Run, now: Position) {
        let is_judges = |run: &Run| matches!(run.id.by.owner, Owner::Judge(_));
        if !is_judges(closed) || !closed.is_group_calm {
            return;
        }
        for held in self.state.victims().get(&closed.victim).into_iter().flat_map(|victim| &victim.runs) {
            let (run, by) = (&held.run, held.run.id.by);
            if let Some(state) = self.get(by).filter(|_| self.follows(held))
                && is_judges(run)
                && run.group == closed.group
                && by != closed.id.by
            {
                self.put(by, SenderState { doubted_at: state.doubted_at.or(Some(now.uptime)), ..state });
            }
        }
    }

    /// For how much longer a doubted judge that has fallen silent may still see the run's flood, in routers that another
    /// judge does not hear. Until then only the calm of the whole group ends that run.
    pub(super) fn may_yet_object_for(&self, held: &HeldRun) -> Option<Duration> {
        let is_silent = |state: &SenderState| !state.is_live && state.doubted_at.is_some();
        let state = self.get(held.run.id.by).filter(is_silent)?;
        Some((state.heard_at + LIVE_FOR).since(self.now))
            .filter(|left| held.run.is_active() && !left.is_zero())
    }

    /// Call it once the batches have been taken. Nothing waits for an owner that `has_left` the configuration.
    pub(super) fn expire(&mut self, now: Position, has_left: impl Fn(Owner) -> bool) {
        self.retire_earlier_boots();
        for (&sender, state) in self.state.senders() {
            if lapses_at(self.state, sender).is_some_and(|at| at <= now.uptime || has_left(sender.owner)) {
                self.edits.entry(sender).or_insert(Some(SenderState { is_live: false, ..*state }));
            } else if state.current_at + FORGET_AFTER < now.at
                && self.state.active_runs_of(sender).next().is_none()
            {
                self.edits.entry(sender).or_insert(None);
            }
        }
    }

    /// Each sender's debts, unless it has none.
    pub(super) fn debts(&self) -> impl Iterator<Item = (Incarnation, &Debts)> {
        let unchanged = self.state.debts().iter().filter(|(sender, _)| !self.debts.contains_key(sender));
        let all = unchanged.chain(&self.debts).map(|(&sender, held)| (sender, &held.owed.debts));
        all.filter(|(_, debts)| !debts.is_empty())
    }

    /// Whether it has spoken lately. One with no active run stays live however long it is silent.
    pub(super) fn is_heard(&self, sender: Incarnation) -> bool {
        self.get(sender).is_some_and(|state| state.is_live && self.now < state.heard_at + LIVE_FOR)
    }

    /// Whether the run is active, and its owner would tell of its end.
    pub(super) fn follows(&self, held: &HeldRun) -> bool {
        let sender = self.get(held.run.id.by);
        held.run.is_active() && sender.is_some_and(|state| state.is_live && state.marks.round == held.round)
    }

    /// The last time at which an active run is known to have been so.
    pub(super) fn active_at(&self, held: &HeldRun) -> UnixMs {
        let states =
            self.get(held.run.id.by).into_iter().chain(self.state.senders().get(&held.run.id.by).copied());
        let heartbeats = states.filter(|state| state.marks.round == held.round).map(|state| state.current_at);
        heartbeats.fold(held.told_at, UnixMs::max)
    }

    /// The ledger lets go of an active run. Only changes travel, so an owner that was merely cut off would never mention
    /// it again. A new round makes it.
    pub(super) fn on_abandoned(&mut self, held: &HeldRun) {
        if let Some(state) = self.get(held.run.id.by).filter(|state| state.marks.round == held.round) {
            let marks = Marks { round: held.round.saturating_add(1), ..Marks::default() };
            self.put(held.run.id.by, SenderState { marks, ..state });
        }
    }

    pub(super) fn into_edits(self) -> (Vec<(Incarnation, Option<SenderState>)>, DebtLog) {
        (self.edits.into_iter().collect(), self.debts)
    }
}

/// When the sender's silence begins to matter.
pub(super) fn lapses_at(state: &FoldState, sender: Incarnation) -> Option<Uptime> {
    let live = state.senders().get(&sender).filter(|state| state.is_live)?;
    let at = match live.doubted_at {
        Some(doubted_at) => (live.heard_at.max(doubted_at) + LEASE).min(live.heard_at + LIVE_FOR),
        None => live.heard_at + LIVE_FOR,
    };
    state.active_runs_of(sender).next().map(|_| at)
}
