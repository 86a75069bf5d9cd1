//! Tells where a prefix list has changed since a snapshot was taken, so that no snapshot need hold the list.
//!
//! The rows of each /16 or IPv6 /32 are added up by exclusive or, each with a check word. Where one row has come or
//! gone, the difference of two sums is that row. Any other difference stands for the whole block.

use std::collections::BTreeMap;

use floodwatch_model::groups::{self, PrefixList};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::chance::Digester;
use crate::listings::Listed;
use crate::prefix::Prefix;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RowSum {
    first: u128,
    length: u8,
    /// The bits of the row's fineness, or zero if it is exempt.
    fineness: u32,
    check: u64,
}

impl RowSum {
    fn new(prefix: Prefix, fineness: u32) -> Self {
        let check = Digester { seed: fineness.into() }.of(prefix);
        Self { first: prefix.first(), length: prefix.length(), fineness, check }
    }

    fn xor(self, other: Self) -> Self {
        Self {
            first: self.first ^ other.first,
            length: self.length ^ other.length,
            fineness: self.fineness ^ other.fineness,
            check: self.check ^ other.check,
        }
    }

    fn single_row(self) -> Option<Prefix> {
        Some(Prefix::new(self.first, self.length.min(128))).filter(|&it| self == Self::new(it, self.fineness))
    }
}

/// It is empty for a list that protects everything. A row that is wider than a block has a sum of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDigest(BTreeMap<IpNet, RowSum>);

impl ListDigest {
    pub fn of(list: &PrefixList) -> Self {
        let mut digest = Self::default();
        list.iter().for_each(|row| digest.toggle(row));
        digest
    }

    /// The row of `prefix` differs between these lists.
    pub fn update(&mut self, prefix: Prefix, lists: [&PrefixList; 2]) {
        let net = IpNet::from(prefix);
        let rows = lists.into_iter().filter_map(|list| list.longest(net)).filter(|row| row.net == net);
        rows.for_each(|row| self.toggle(row));
    }

    fn toggle(&mut self, row: &groups::Prefix) {
        let prefix = Prefix::from(row.net);
        let fineness = if row.limits.is_exempt { 0.0 } else { Listed::of(0, &row.limits).fineness };
        let block = Prefix::new(prefix.first(), prefix.length().min(prefix.widest_block().length())).into();
        let sum = self.sum(&block).xor(RowSum::new(prefix, fineness.to_bits()));
        _ = if sum == RowSum::default() { self.0.remove(&block) } else { self.0.insert(block, sum) };
    }

    fn sum(&self, block: &IpNet) -> RowSum {
        self.0.get(block).copied().unwrap_or_default()
    }

    /// Prefixes that contain every row that has come, gone, or changed how closely it is watched. Each says whether it
    /// is just that row, so that no other has changed with it.
    pub fn changes_since(&self, former: &Self) -> Vec<(Prefix, bool)> {
        if self.0.is_empty() && !former.0.is_empty() {
            return vec![(Prefix::default(), false)];
        }
        let blocks = self.0.keys().chain(former.0.keys().filter(|block| !self.0.contains_key(block)));
        let change = |block: &IpNet| {
            let difference = self.sum(block).xor(former.sum(block));
            (difference != RowSum::default())
                .then(|| difference.single_row().map_or(((*block).into(), false), |row| (row, true)))
        };
        blocks.filter_map(change).collect()
    }
}

#[test]
fn one_changed_row_of_a_block_is_told_exactly_and_more_as_the_block() {
    let net = |text: &str| text.parse::<IpNet>().unwrap();
    let digest = |rows: &[&str]| {
        let rows = rows.iter().map(|row| groups::Listing { net: net(row), ..Default::default() });
        ListDigest::of(&PrefixList::new(rows.collect()).unwrap())
    };
    let before = digest(&["10.0.0.0/8", "10.1.1.0/24", "10.2.1.0/24", "10.4.0.0/24"]);
    let after = digest(&["10.0.0.0/8", "10.1.1.0/24", "10.1.2.0/24", "10.2.2.0/24", "2001:db8::/29"]);
    let changes = ["10.1.2.0/24", "10.2.0.0/16", "2001:db8::/29", "10.4.0.0/24"];
    assert_eq!(after.changes_since(&before), changes.map(|it| (net(it).into(), it != "10.2.0.0/16")));
}
