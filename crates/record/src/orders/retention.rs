//! Which orders stay in the state once they are no longer among the last. The log keeps all.

use std::collections::{BTreeMap, BTreeSet};

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::Approval;
use floodwatch_model::mitigation::OrderKind::{Confirm, Dismiss, Release};

use super::{Kept, MOST_KEPT, MOST_STANDING, Orders};
use crate::past::PastOrder;

/// What stays beside the orders that stand. Each keeps all that those before it do. It goes by the kind of entry, so that
/// a log means the same from any checkpoint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Keeps {
    /// The hubs' routes that have ended here, and may stand in a zone that has missed their end.
    EndedRoutes,
    /// The newest of the hubs' other orders that are over.
    EndingsToo,
    /// Whatever ended one of those routes or cut it down, and every approval for an open attack.
    AllWithForce,
}

impl Orders {
    /// An order's own date may be wrong, so only the log says what has expired. Of the orders about one attack,
    /// the newest of each kind is needed.
    pub(super) fn make_room(&mut self, keeps: Keeps, is_open: impl Fn(&AttackId) -> bool) {
        let Some(last_old) = self.count.checked_sub(MOST_KEPT as u64) else { return };
        let newest_first = self.kept.iter().rev();
        let standing =
            Vec::from_iter(newest_first.clone().filter(|kept| kept.has_force(kept.is_unended(), &is_open)));
        let (mut newest, mut needed) = (BTreeSet::new(), BTreeSet::new());
        for kept in &standing {
            let is_newest = |id| newest.insert((id, [Confirm, Dismiss].map(|kind| kind == kept.given.kind)));
            if kept.given.attack.as_ref().is_none_or(is_newest) && kept.id <= last_old {
                needed.insert(kept.id);
            }
        }
        let ended = newest_first.filter(|kept| kept.id <= last_old && kept.may_stand_elsewhere());
        let ended = ended.take(MOST_STANDING);
        needed.extend(ended.clone().map(|kept| kept.id));
        if keeps >= Keeps::EndingsToo {
            needed.extend(self.old_endings().take(MOST_STANDING).map(|kept| kept.id));
        }
        if keeps >= Keeps::AllWithForce {
            let endings = ended.filter_map(|kept| kept.ended_by);
            let endings =
                BTreeSet::from_iter(endings.chain(self.cutting_down(&standing).take(MOST_STANDING)));
            // Only the hubs' orders are forwarded.
            let of_hubs = self.kept.iter().filter(|kept| kept.stamped.is_some()).map(|kept| kept.id);
            needed.extend(of_hubs.filter(|id| endings.contains(id)));
            needed.extend(sole_approvals(&standing, last_old).take(MOST_STANDING));
        }
        let stays = |kept: &Kept| kept.id > last_old || needed.contains(&kept.id);
        let given_at = |id| self.kept.iter().find(|kept| kept.id == id).map(|kept| kept.given.at);
        let past =
            |kept: &Kept| PastOrder { order: kept.to_order(), ended_ms: kept.ended_by.and_then(given_at) };
        self.retired.extend(self.kept.iter().filter(|kept| !stays(kept)).map(past));
        self.retired.drain(..self.retired.len().saturating_sub(MOST_KEPT));
        self.kept.retain(stays);
    }

    /// The ids of the orders that have replaced one of the hubs' `standing` routes, or released a piece of one.
    fn cutting_down(&self, standing: &[&Kept]) -> impl Iterator<Item = u64> {
        let marks = standing.iter().filter(|kept| kept.stamped.is_some()).map(|kept| &kept.marks);
        let pieces = BTreeSet::from_iter(marks.clone().flat_map(|marks| &marks.released));
        let mut kinds = BTreeSet::new();
        let releases = self.kept.iter().rev().filter(move |Kept { given, stamped, .. }| {
            (given.kind == Release && stamped.is_some())
                && given.prefix.is_some_and(|prefix| pieces.contains(&prefix))
                && kinds.insert((given.prefix, given.only))
        });
        marks.filter_map(|marks| marks.replaced_by).chain(releases.map(|kept| kept.id))
    }

    /// Newest first: the hubs' orders before the last ones that are over, and may have ended others.
    fn old_endings(&self) -> impl Iterator<Item = &Kept> {
        let last_old = self.count.saturating_sub(MOST_KEPT as u64);
        let is_over =
            |kept: &Kept| kept.stamped.is_some() && !kept.is_unended() && !kept.may_stand_elsewhere();
        self.kept.iter().rev().filter(move |kept| kept.id <= last_old && is_over(kept))
    }

    /// A hub's order with a lower stamp may have been ended by one that the state no longer holds.
    pub fn forgotten_before(&self) -> u64 {
        let oldest = self.old_endings().nth(MOST_STANDING - 1);
        oldest.and_then(|kept| kept.stamped.as_ref()).map_or(0, |it| it.stamp)
    }
}

/// The ids up to `last_old` of the confirmations that approve a route which no newer one of their attack does. `standing`
/// has the newest first.
fn sole_approvals(standing: &[&Kept], last_old: u64) -> impl Iterator<Item = u64> {
    let mut by_attack = BTreeMap::<_, Vec<&Approval>>::new();
    standing.iter().filter_map(move |kept| {
        let (own, newer) = (kept.given.approves.as_ref()?, by_attack.entry(&kept.given.attack).or_default());
        let is_new = |route| newer.iter().all(|other| !other.proposals.contains(route));
        let is_needed = kept.id <= last_old && own.proposals.iter().any(is_new);
        newer.push(own);
        is_needed.then_some(kept.id)
    })
}
