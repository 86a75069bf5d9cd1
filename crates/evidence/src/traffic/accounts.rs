//! The prefix list, compiled for counting. The evidence thread compiles it, and all reading threads share it.
//!
//! The intake's own trie cannot serve: it is small only because it makes one leaf of all customers with the same limits.

use std::sync::Arc;

use floodwatch_model::groups::{Guard, PrefixList, Terms};
use floodwatch_model::names::VantageId;
use floodwatch_stream::listing::changes;
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::trie::{Leaves, Trie};
use rustc_hash::FxHashMap;

use super::Account;
use crate::profile::Side;

/// The leaf of the addresses that are not protected.
pub const UNLISTED: usize = 0;
/// So many leaves of rows that have gone are always put up with.
const SPARE_LEAVES: usize = 1024;

pub struct Accounts {
    pub list: Arc<PrefixList>,
    trie: Trie,
    leaves: LeafTable,
    /// For each router of any guard, a bit for each guard list that it is in.
    guarding: FxHashMap<VantageId, GuardBits>,
}

#[derive(Clone, Default)]
pub struct GuardBits(Option<Arc<[u64]>>);

/// A leaf stands for a customer's rows with the same guards.
#[derive(Clone)]
struct LeafTable {
    accounts: Vec<Account>,
    /// Each leaf's guards, as a number from `guard_lists`.
    guards: Vec<u32>,
    places: FxHashMap<(Account, u32), usize>,
    guard_lists: FxHashMap<Vec<Guard>, u32>,
}

impl Default for LeafTable {
    fn default() -> Self {
        let guard_lists = FxHashMap::from_iter([(Vec::new(), 0)]);
        Self {
            accounts: vec![Account::NO_CUSTOMER],
            guards: vec![0],
            places: Default::default(),
            guard_lists,
        }
    }
}

impl LeafTable {
    fn leaf_of(&mut self, terms: &Terms) -> usize {
        let guards = self.guard_lists.get(&terms.guards).copied().unwrap_or_else(|| {
            let number = self.guard_lists.len() as u32;
            *self.guard_lists.entry(terms.guards.clone()).or_insert(number)
        });
        let account = terms.customer.as_deref().map_or(Account::NO_CUSTOMER, Account::of);
        *self.places.entry((account, guards)).or_insert_with(|| {
            self.accounts.push(account);
            self.guards.push(guards);
            self.accounts.len() - 1
        })
    }
}

struct Numbering<'a>(&'a PrefixList, &'a mut LeafTable);

impl Leaves for Numbering<'_> {
    fn list(&self) -> &PrefixList {
        self.0
    }

    fn leaf_of(&mut self, prefix: Prefix) -> usize {
        match self.0.longest(prefix.into()) {
            Some(row) => self.1.leaf_of(row),
            None if self.0.is_empty() => self.1.leaf_of(&Terms::default()),
            None => UNLISTED,
        }
    }
}

impl Accounts {
    pub fn of(list: Arc<PrefixList>) -> Self {
        Self::completed(list, Trie::default(), LeafTable::default())
    }

    /// It compiles only what has changed.
    pub fn with_list(&self, list: Arc<PrefixList>) -> Self {
        if self.trie.is_overgrown(&list, 0) || self.len() > 2 * list.values().count() + SPARE_LEAVES {
            return Self::of(list);
        }
        let mut trie = self.trie.clone();
        changes(&self.list, &list).into_iter().for_each(|prefix| trie.forget(prefix));
        Self::completed(list, trie, self.leaves.clone())
    }

    fn completed(list: Arc<PrefixList>, mut trie: Trie, mut leaves: LeafTable) -> Self {
        trie.complete(&mut Numbering(&list, &mut leaves));
        let mut bits = FxHashMap::<VantageId, Vec<u64>>::default();
        for (guards, &number) in &leaves.guard_lists {
            for &vantage in guards.iter().flat_map(|guard| &guard.vantages) {
                let own =
                    bits.entry(vantage).or_insert_with(|| vec![0; leaves.guard_lists.len().div_ceil(64)]);
                own[number as usize / 64] |= 1 << (number % 64);
            }
        }
        let guarding =
            bits.into_iter().map(|(vantage, own)| (vantage, GuardBits(Some(own.into())))).collect();
        Self { list, trie, leaves, guarding }
    }

    /// How many leaves there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.leaves.accounts.len()
    }

    #[inline(always)]
    pub fn leaf(&self, destination: u128) -> usize {
        self.trie.find(destination).filter(|_| destination != 0).unwrap_or(UNLISTED)
    }

    pub fn account(&self, leaf: usize) -> Account {
        self.leaves.accounts[leaf]
    }

    pub fn guard_bits(&self, router: VantageId) -> GuardBits {
        self.guarding.get(&router).cloned().unwrap_or_default()
    }

    #[inline(always)]
    pub fn side(&self, leaf: usize, router: &GuardBits) -> Side {
        let Some(bits) = &router.0 else { return Side::Entering };
        let number = self.leaves.guards[leaf] as usize;
        if bits[number / 64] >> (number % 64) & 1 == 1 { Side::Guard } else { Side::Entering }
    }
}
