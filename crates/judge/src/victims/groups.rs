//! Who speaks for which addresses in one region.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_model::attack::Basis;
use floodwatch_model::claim::Group;
use floodwatch_model::groups::{Limits, Prefix, PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::topology::Cell;
use floodwatch_model::wire::CellTag;
use ipnet::IpNet;
use rustc_hash::FxHashMap;

pub struct Groups {
    cells: Vec<Vec<VantageId>>,
    tags: Vec<CellTag>,
    cell_of: FxHashMap<VantageId, usize>,
    /// On the region's roster, in cells that other servers judge.
    pub elsewhere: BTreeSet<VantageId>,
    pub division: u32,
    tolerance: Tolerance,
    pub list: Arc<PrefixList>,
    /// In maintenance. They neither confirm a flood nor hold one open, and the liars stay those of the whole group.
    pub out: Arc<BTreeSet<VantageId>>,
    /// New to the roster, and until when no quorum waits for each.
    pub joining: FxHashMap<VantageId, Mono>,
    /// Since when this server has judged the region without a break.
    pub judged_since: Option<UnixMs>,
}

/// A cell or a guard.
#[derive(Clone, Copy)]
pub struct Members<'a> {
    pub group: Group,
    pub vantages: &'a [VantageId],
    pub division: u32,
    pub liars: usize,
    pub out: &'a BTreeSet<VantageId>,
}

impl Members<'_> {
    pub fn has(&self, vantage: VantageId) -> bool {
        holds(self.vantages, vantage)
    }

    pub fn serving(&self) -> impl Iterator<Item = &VantageId> {
        self.vantages.iter().filter(|vantage| !self.out.contains(vantage))
    }

    pub fn basis(&self) -> Basis {
        if self.group == Group::Cell { Basis::Cell } else { Basis::Guard }
    }
}

/// Most rosters have no gaps, which spares the search.
pub fn holds(sorted: &[VantageId], vantage: VantageId) -> bool {
    match sorted {
        [first, .., last] if (last.0 - first.0) as usize == sorted.len() - 1 => {
            (first..=last).contains(&&vantage)
        }
        _ => sorted.binary_search(&vantage).is_ok(),
    }
}

/// The longest listed prefix of some addresses. None if there is no list.
#[derive(Clone, Copy, Debug)]
pub struct Owner(Option<IpNet>);

impl Groups {
    pub fn new(cells: &[&Cell], tolerance: Tolerance, list: Arc<PrefixList>) -> Self {
        let roster = |cell: &&Cell| cell.roster.iter().map(|seat| seat.vantage).collect();
        let tags = cells.iter().map(|cell| CellTag::of(&cell.name)).collect();
        let cells: Vec<Vec<_>> = cells.iter().map(roster).collect();
        let seats =
            cells.iter().enumerate().flat_map(|(cell, roster)| roster.iter().map(move |&id| (id, cell)));
        Self {
            cell_of: seats.collect(),
            cells,
            tags,
            elsewhere: BTreeSet::new(),
            division: 0,
            tolerance,
            list,
            out: Arc::default(),
            joining: FxHashMap::default(),
            judged_since: None,
        }
    }

    /// None if the list leaves `net` out.
    pub fn owner(&self, net: IpNet) -> Option<Owner> {
        if self.list.is_empty() {
            return Some(Owner(None));
        }
        self.list.longest(net).map(|prefix| Owner(Some(prefix.net)))
    }

    pub fn prefix(&self, owner: Owner) -> Option<&Prefix> {
        self.list.get(owner.0?)
    }

    pub fn listed_length(&self, owner: Owner) -> u8 {
        owner.0.map_or(0, |net| net.prefix_len())
    }

    pub fn limits(&self, owner: Owner) -> Limits {
        let unlisted = Limits { is_exempt: !self.list.is_empty(), ..Limits::default() };
        self.prefix(owner).map_or(unlisted, |prefix| prefix.limits)
    }

    pub fn vantages(&self) -> impl Iterator<Item = VantageId> {
        self.cell_of.keys().copied()
    }

    /// None unless its cell is judged here.
    pub fn tag(&self, vantage: VantageId) -> Option<CellTag> {
        self.cell_of.get(&vantage).map(|&cell| self.tags[cell])
    }

    /// The owner's guards, and all cells.
    pub fn all(&self, owner: Owner) -> Vec<Members<'_>> {
        self.of(owner, self.cells.iter().filter_map(|roster| roster.first().copied()))
    }

    /// The owner's guards in this region, and then the cells of `vantages`.
    pub fn of(&self, owner: Owner, vantages: impl Iterator<Item = VantageId>) -> Vec<Members<'_>> {
        let guards = self.prefix(owner).into_iter().flat_map(|prefix| &prefix.guards);
        let guards = guards.filter(|guard| guard.vantages.iter().any(|id| self.cell_of.contains_key(id)));
        let mut cells: Vec<_> = vantages.filter_map(|id| self.cell_of.get(&id)).collect();
        cells.sort_unstable();
        cells.dedup();
        let guards = guards.map(|guard| (Group::of(guard), &guard.vantages));
        let all = guards.chain(cells.into_iter().map(|&cell| (Group::Cell, &self.cells[cell])));
        all.map(|(group, vantages)| Members {
            division: self.division,
            group,
            vantages,
            liars: self.tolerance.liars(vantages.len()),
            out: &self.out,
        })
        .collect()
    }
}

impl Owner {
    /// For an open attack whose prefix has left the list. It ends as if it were exempt.
    pub const NONE: Self = Self(None);
}
