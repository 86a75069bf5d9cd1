//! The controller's list of routes, and what each server has yet to be told of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwatch_model::controller_report::{ListChanges, ListRow};
use floodwatch_model::mitigation::{Diversion, DiversionState};

/// A row has under 4 KiB, so this many fit a report.
const ROWS_IN_REPORT: usize = 2_000;

#[derive(Debug, Default)]
pub struct SharedList {
    rows: BTreeMap<u64, ListRow>,
    pub counts: BTreeMap<DiversionState, usize>,
    /// Some server has had every withdrawn route whose number is before this.
    pub heard: u64,
    /// By the server's place among the client's.
    backlogs: BTreeMap<usize, Backlog>,
}

#[derive(Debug, Default)]
struct Backlog {
    /// While it is being sent the whole list: the number from which that goes on.
    whole_from: Option<u64>,
    /// The numbers of the other rows that it lacks, or that have been removed.
    changed: BTreeSet<u64>,
    /// Withdrawn routes that left the list before it had them. It must hear of those too, since it records them.
    unsent: BTreeMap<u64, ListRow>,
}

impl SharedList {
    pub fn apply(&mut self, changes: impl Iterator<Item = (u64, Option<ListRow>)>) {
        for (number, row) in changes {
            let is_removed = row.is_none();
            let old = match row {
                Some(row) => {
                    *self.counts.entry(row.diversion.state).or_default() += 1;
                    self.rows.insert(number, row)
                }
                None => self.rows.remove(&number),
            };
            if let Some(old) = &old {
                *self.counts.entry(old.diversion.state).or_default() -= 1;
            }
            let dropped = old.filter(|old| is_removed && old.diversion.state == DiversionState::Withdrawn);
            for backlog in self.backlogs.values_mut() {
                let is_to_come = backlog.whole_from.is_some_and(|from| number >= from);
                if let Some(row) =
                    dropped.as_ref().filter(|_| is_to_come || backlog.changed.contains(&number))
                {
                    backlog.unsent.insert(number, row.clone());
                } else if is_to_come {
                    continue;
                }
                backlog.changed.insert(number);
            }
        }
    }

    pub fn diversions(&self) -> impl Iterator<Item = &Arc<Diversion>> {
        self.rows.values().map(|row| &row.diversion)
    }

    pub fn for_new_reporters(&self) -> Self {
        Self {
            rows: self.rows.clone(),
            counts: self.counts.clone(),
            heard: self.heard,
            backlogs: BTreeMap::new(),
        }
    }

    /// The number before which `next_for` has given the server every row.
    pub fn given_to(&self, server: usize) -> u64 {
        let Some(Backlog { whole_from, changed, .. }) = self.backlogs.get(&server) else { return 0 };
        let end = self.rows.last_key_value().map_or(0, |(number, _)| number + 1);
        whole_from.iter().chain(changed.first()).fold(end, |first, &number| first.min(number))
    }

    /// Whether the last `next_for` has left rows for another.
    pub fn has_more_for(&self, server: usize) -> bool {
        self.backlogs.get(&server).is_some_and(|own| own.whole_from.is_some() || !own.changed.is_empty())
    }

    /// What to tell a server that has taken the revision `after`. With no `after`, the whole list begins again.
    pub fn next_for(&mut self, server: usize, after: Option<u64>) -> Option<ListChanges> {
        let backlog = self.backlogs.entry(server).or_default();
        if after.is_none() {
            (backlog.whole_from, backlog.changed) = (Some(0), backlog.unsent.keys().copied().collect());
        }
        let mut changes = ListChanges { after, ..ListChanges::default() };
        if let Some(from) = backlog.whole_from {
            let mut rows = self.rows.range(from..).map(|(_, row)| row);
            changes.rows.extend(rows.by_ref().take(ROWS_IN_REPORT).cloned());
            backlog.whole_from = rows.next().map(|row| row.number);
            changes.incomplete = backlog.whole_from.is_some();
            return Some(changes);
        }
        backlog.changed.first()?;
        for number in Vec::from_iter(backlog.changed.iter().copied().take(ROWS_IN_REPORT)) {
            // It stays among the changed, so that the next report removes it.
            if let Some(row) = backlog.unsent.remove(&number) {
                changes.rows.push(row);
                continue;
            }
            backlog.changed.remove(&number);
            match self.rows.get(&number) {
                Some(row) => changes.rows.push(row.clone()),
                None => changes.removed.push(number),
            }
        }
        Some(changes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use floodwatch_model::mitigation::{Action, Diversion};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::listing::Listing;
    use crate::state::MOST_PAST;

    fn row(number: u64, version: u64) -> (u64, Option<ListRow>) {
        let blank = Listing::default().blank_row(Default::default(), Action::Divert, DiversionState::Held);
        let diversion = Arc::new(Diversion { reason: Some(version.to_string()), ..blank });
        (number, Some(ListRow { number, diversion, memo: None }))
    }

    #[test]
    fn a_server_hears_of_every_withdrawal_though_the_list_keeps_only_the_last() {
        let (mut listing, mut list) = (Listing::default(), SharedList::default());
        list.next_for(0, None).unwrap();
        let withdrawn =
            Arc::new(listing.blank_row(Default::default(), Action::Divert, DiversionState::Withdrawn));
        (0..3 * MOST_PAST).for_each(|_| listing.add_past(withdrawn.clone()));
        list.apply(listing.take_changes(usize::MAX));
        assert_eq!(listing.forget_oldest(list.given_to(0)), None);
        list.next_for(1, None).unwrap();
        assert_eq!(listing.forget_oldest(list.given_to(1)), Some(3 * MOST_PAST - ROWS_IN_REPORT));
        while list.next_for(1, Some(1)).is_some() {}
        assert_eq!(listing.forget_oldest(list.given_to(1)), Some(MOST_PAST));
        list.apply(listing.take_changes(usize::MAX));
        let (mut heard, mut listed) = (0, BTreeSet::new());
        // A server has restarted, and asks for the whole list.
        let mut after = None;
        while let Some(changes) = list.next_for(0, after.replace(1)) {
            heard += changes.rows.len();
            listed.extend(changes.rows.iter().map(|row| row.number));
            changes.removed.iter().for_each(|number| _ = listed.remove(number));
        }
        assert_eq!((heard, listed.len()), (3 * MOST_PAST, MOST_PAST));
    }

    #[test]
    fn a_server_ends_with_the_whole_list_though_it_changes_between_the_parts() {
        let (mut list, mut random) = (SharedList::default(), SmallRng::seed_from_u64(1));
        list.apply((0..30_000).map(|number| row(number, 0)));
        let (mut copy, mut reports) = (BTreeMap::new(), 0);
        while let Some(changes) = list.next_for(0, (reports > 0).then_some(reports)) {
            assert!(changes.rows.len() + changes.removed.len() <= ROWS_IN_REPORT);
            changes.removed.iter().for_each(|number| _ = copy.remove(number));
            copy.extend(changes.rows.into_iter().map(|row| (row.number, row)));
            reports += 1;
            let numbers =
                Vec::from_iter((0..500).map(|_| random.random_range(0..31_000)).filter(|_| reports < 25));
            list.apply(
                numbers
                    .into_iter()
                    .map(|own| if own % 2 == reports % 2 { (own, None) } else { row(own, reports) }),
            );
        }
        assert_eq!((copy.len(), copy == list.rows), (list.counts[&DiversionState::Held], true));

        list.apply([row(7, 99)].into_iter());
        assert_eq!(list.next_for(0, Some(reports)).unwrap().rows.len(), 1);
    }
}
