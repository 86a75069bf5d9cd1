//! Rule 8: an attack is not recorded as over while a live owner owes time that touches it.
//!
//! Liars can make an owner miss their own routers' time, so a debt counts only if it is of more routers than may lie in a
//! cell or in one of the victim's guards, or of routers without which the flood is too little to confirm. It does not
//! count for time that another owner has watched with no debt of that kind.

use std::collections::BTreeSet;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::ids::CellId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Debt, Debts, Owner, Period, Run};
use floodwatch_model::time::{LEASE, UnixMs};

use super::layout::Case;
use super::leg::JOIN_WITHIN;
use super::timeline::Stretch;
use crate::DATING_ERROR;

/// Some time of one victim's flood, to be held against the owners' debts.
pub(super) struct Unsettled<'a> {
    case: Case<'a>,
    runs: Vec<&'a Run>,
    flooded: Period,
    /// A flood that was seen in this time would be part of it.
    reach: Period,
}

impl<'a> Unsettled<'a> {
    pub(super) fn of(case: Case<'a>, stretch: &Stretch) -> Self {
        let runs = Vec::from_iter(stretch.runs.iter().map(|&place| &case.runs[place].run));
        let flooded = stretch.extent.flooded;
        // A debt is in the time of export, and a flow cache tells of a flood up to a timeout later.
        let after = runs.iter().map(|run| run.end_delay()).fold(JOIN_WITHIN, Ord::max);
        let reach = Period { from: flooded.from - JOIN_WITHIN, until: flooded.until + after };
        Self { case, runs, flooded, reach }
    }

    /// Only its first moment.
    pub(super) fn at_onset(self) -> Self {
        let onset = Period { until: self.flooded.from, ..self.flooded };
        Self { flooded: onset, reach: onset, ..self }
    }

    /// Whether an owner is replaying such time from senders that have returned.
    pub(super) fn is_being_replayed(&self) -> bool {
        self.is_held_by(|debt| !debt.is_away)
    }

    /// Senders that are still away may be dead. They hold only the floods of their own cell or guard, and as silent
    /// witnesses do, for ten minutes.
    pub(super) fn is_owed(&self) -> bool {
        self.is_held_by(|debt| !debt.is_away || self.case.now.at < debt.period().from + SILENCE_HOLDS)
    }

    fn is_held_by(&self, counts: impl Fn(&Debt) -> bool) -> bool {
        let Case { recorded, senders, now, .. } = self.case;
        let holds_it = |(sender, debts): (_, &Debts)| {
            let touching = debts.iter().filter(|it| it.period().overlaps(self.reach) && counts(it));
            let is_unweighed = |cell| {
                let debts = touching.clone().filter(|it| it.cell.is_none_or(|own| own == cell));
                let owed = debts.clone().map(Debt::period).reduce(Period::hull);
                let is_away = debts.clone().all(|it| it.is_away);
                owed.is_some_and(|owed| self.needs(cell, debts) && !self.was_weighed(cell, owed, is_away))
            };
            let any_cell = self.own_cells().filter(|_| touching.clone().any(|it| it.cell.is_none()));
            let mut cells = touching.clone().filter_map(|it| it.cell).chain(any_cell);
            senders.is_heard(sender) && cells.any(is_unweighed)
        };
        now.at < self.flooded.until + SILENCE_HOLDS
            && senders.debts().any(holds_it)
            && self.runs.iter().any(|run| recorded.context.may_be_listed(run))
    }

    fn own_cells(&self) -> impl Iterator<Item = CellId> {
        self.runs.iter().filter_map(|run| self.case.recorded.context.roster.cell_of(run))
    }

    /// Whether the routers of these debts, which one owner has in that cell, can add to what is known of the flood.
    fn needs<'b>(&self, cell: CellId, debts: impl Iterator<Item = &'b Debt> + Clone) -> bool {
        let roster = self.case.recorded.context.roster;
        let liars = |routers| roster.topology().tolerance().liars(routers);
        let named = BTreeSet::<VantageId>::from_iter(debts.clone().flat_map(|it| &it.named).copied());
        let is_much_of_cell = roster.cell(cell).is_some_and(|own| {
            let routers = debts.clone().map(|it| it.routers as usize).fold(named.len(), usize::max);
            routers > liars(own.roster.len())
                && (debts.clone().any(|it| !it.is_away) || self.own_cells().any(|own| own == cell))
        });
        let is_much_of_guard = roster.guards(self.case.victim).any(|guard| {
            guard.vantages.iter().filter(|it| named.contains(it)).count() > liars(guard.vantages.len())
        });
        let rests_on_them = |run: &&Run| {
            let owed = run.entrances().iter().filter(|it| named.contains(&it.vantage)).count();
            owed > 0 && (run.routers as usize).saturating_sub(owed) <= roster.liars(run)
        };
        is_much_of_cell || is_much_of_guard || self.runs.iter().any(rests_on_them)
    }

    /// Whether the owners that owe nothing of the kind have, between them, watched the part of `owed` that was flooded.
    /// A debtor whose senders are away cannot tell what they hold. An owner that hears them can: a gap between its
    /// watches that it does not owe is in no ring.
    fn was_weighed(&self, cell: CellId, owed: Period, is_away: bool) -> bool {
        let Case { recorded, senders, .. } = self.case;
        let wanted = owed.map(|date| date.clamp(self.flooded.from, self.flooded.until + DATING_ERROR));
        let owes_it = |owner: Owner| {
            senders.debts().filter(|(sender, _)| sender.owner == owner).any(|(sender, debts)| {
                let spoke_until = senders.get(sender).map_or(UnixMs(0), |it| it.current_at);
                let debts = debts.iter().filter(|it| {
                    it.cell.is_none_or(|own| own == cell)
                        && it.period().overlaps(self.reach)
                        && (self.reach.from <= spoke_until || senders.is_heard(sender))
                });
                self.needs(cell, debts)
            })
        };
        let others = recorded.context.folds().owners().of(cell).filter(|&(owner, _)| !owes_it(owner));
        let mut watched = Vec::new();
        for (_, watches) in others {
            let periods = watches.iter().map(|it| it.period);
            if is_away { watched.extend(periods.reduce(Period::hull)) } else { watched.extend(periods) }
        }
        watched.retain(|it| it.overlaps(wanted));
        watched.sort();
        let goes_on = |until: UnixMs, next: &Period| {
            if next.from <= until + LEASE { until.max(next.until) } else { until }
        };
        !watched.is_empty() && watched.iter().fold(wanted.from, goes_on) >= wanted.until
    }
}
