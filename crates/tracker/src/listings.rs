//! All that the tracker asks of the list of protected prefixes.
//!
//! Nothing else in the tracker is derived from the whole list, so a change costs only as much as what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_model::groups::{self, Limits, PrefixList};
use floodwatch_model::names::VantageId;
pub use floodwatch_stream::listing::Listed;
use floodwatch_stream::listing::Lookup;
use ipnet::IpNet;

use crate::decided::Decided;
use crate::group::Group;
use crate::prefix::Prefix;

/// What the rule needs to know about a victim's longest listed prefix.
#[derive(Clone, Debug)]
pub struct Terms {
    pub listed: Listed,
    pub limits: Limits,
    /// Its guards, and then the cell.
    pub groups: Vec<Group>,
}

#[derive(Clone)]
pub struct Listings {
    pub list: Arc<PrefixList>,
    pub decided: Decided,
    /// The prefixes that wait for [their cells' baselines](crate::inheritance). Sorted, and none lies in another.
    pub awaited: Arc<[Prefix]>,
}

impl Listings {
    /// None if the prefix is not protected: it is outside the list, or exempt.
    pub fn listed(&self, prefix: Prefix) -> Option<Listed> {
        let (listed, guards) = Listed::in_list(&self.list, prefix)?;
        (self.decided.has_cell() || guards.iter().any(|guard| self.decided.has_guard(guard)))
            .then_some(listed)
    }

    pub fn terms(&self, prefix: Prefix) -> Option<Terms> {
        let (listed, row) = (self.listed(prefix)?, self.longest(prefix));
        let guards = row.into_iter().flat_map(|row| &row.guards).filter(|it| self.decided.has_guard(it));
        let limits = row.map(|row| row.limits).unwrap_or_default();
        Some(Terms {
            listed,
            limits,
            groups: guards.map(Group::of).chain(self.decided.has_cell().then_some(Group::Cell)).collect(),
        })
    }

    /// Whether any address of the key waits for its cell's baselines.
    pub fn awaits_baselines(&self, key: Prefix) -> bool {
        let first = self.awaited.partition_point(|it| it.last() < key.first());
        self.awaited.get(first).is_some_and(|it| it.first() <= key.last())
    }

    /// The routers of a prefix's spanning guards whose cells did not relay it under the `former` list, which protected it.
    pub fn routers_gained(&self, former: &Self, prefix: Prefix) -> Vec<VantageId> {
        let (Some(before), Some(routers)) = (former.spanning_routers(prefix), self.spanning_routers(prefix))
        else {
            return Vec::new();
        };
        let cells = BTreeSet::from_iter(before.filter_map(|it| former.decided.cell_of(it)));
        routers.filter(|&it| former.decided.cell_of(it).is_none_or(|cell| !cells.contains(&cell))).collect()
    }

    /// None if the prefix is not protected, or if this is a cell's tracker.
    fn spanning_routers(&self, prefix: Prefix) -> Option<impl Iterator<Item = VantageId>> {
        let (_, guards) = Listed::in_list(&self.list, prefix).filter(|_| !self.decided.has_cell())?;
        Some(guards.iter().filter(|it| self.decided.has_guard(it)).flat_map(|it| it.vantages.iter().copied()))
    }

    /// None if all addresses of `block` have the same longest prefix.
    pub fn first_within(&self, block: Prefix) -> Option<Prefix> {
        self.rows_within(block).next()
    }

    /// The rows that are narrower than the block, and lie in it.
    pub fn rows_within(&self, block: Prefix) -> impl Iterator<Item = Prefix> {
        self.list.within(block.into()).map(|row| row.net.into()).filter(move |&row| row != block)
    }

    /// The addresses of a prefix that no narrower protected row has.
    pub fn parts_outside_rows(&self, prefix: Prefix) -> Vec<Prefix> {
        let all_of_v4 = Prefix::from(IpNet::default());
        let (mut parts, mut pending) = (Vec::new(), vec![prefix]);
        while let Some(part) = pending.pop() {
            if self.listed(part).is_some_and(|it| it.length > prefix.length()) {
                continue;
            }
            match self.first_within(part).is_some() || part != all_of_v4 && part.contains(all_of_v4) {
                true => {
                    pending.extend([part.last(), part.first()].map(|it| Prefix::new(it, part.length() + 1)))
                }
                false => parts.push(part),
            }
        }
        parts
    }

    /// The prefixes whose rows differ in `next`.
    pub fn changes(&self, next: &Self) -> Vec<Prefix> {
        floodwatch_stream::listing::changes(&self.list, &next.list)
    }

    /// Whether any tracker watches it, if not this one.
    pub fn is_protected(&self, prefix: Prefix) -> bool {
        Listed::in_list(&self.list, prefix).is_some()
    }

    /// An exempt prefix is not.
    pub fn is_outside(&self, prefix: Prefix) -> bool {
        !self.list.is_empty() && self.longest(prefix).is_none()
    }

    fn longest(&self, prefix: Prefix) -> Option<&groups::Prefix> {
        self.list.longest(prefix.into())
    }
}

impl Lookup for Listings {
    fn list(&self) -> &PrefixList {
        &self.list
    }

    fn listed(&self, prefix: Prefix) -> Option<Listed> {
        self.listed(prefix)
    }
}
