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
use super::blocks::Blocks;
use crate::profile::Side;

/// The leaf of the addresses that are not protected.
pub const UNLISTED: usize = 0;
/// So many leaves of rows that have gone are always put up with.
const SPARE_LEAVES: usize = 1024;

pub struct Accounts {
    pub list: Arc<PrefixList>,
    trie: Trie,
    blocks: Blocks,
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
        Self::completed(list, &[Prefix::default()], Default::default())
    }

    /// It compiles only what has changed.
    pub fn with_list(&self, list: Arc<PrefixList>) -> Self {
        if self.trie.is_overgrown(&list, 0) || self.len() > 2 * list.values().count() + SPARE_LEAVES {
            return Self::of(list);
        }
        let changed = changes(&self.list, &list);
        Self::completed(list, &changed, (self.trie.clone(), self.blocks.clone(), self.leaves.clone()))
    }

    fn completed(list: Arc<PrefixList>, changed: &[Prefix], former: (Trie, Blocks, LeafTable)) -> Self {
        let (mut trie, mut blocks, mut leaves) = former;
        changed.iter().for_each(|&prefix| trie.forget(prefix));
        trie.complete(&mut Numbering(&list, &mut leaves));
        blocks.update(changed, &list, &trie);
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
        Self { list, trie, blocks, leaves, guarding }
    }

    /// How many leaves there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.leaves.accounts.len()
    }

    #[inline(always)]
    pub fn prefetch_leaf(&self, destination: u128) {
        self.blocks.prefetch(destination);
    }

    pub fn has_guards(&self) -> bool {
        !self.guarding.is_empty()
    }

    #[inline(always)]
    pub fn leaf(&self, destination: u128) -> usize {
        self.blocks.find(destination).unwrap_or_else(|| self.walk(destination))
    }

    #[inline(never)]
    fn walk(&self, destination: u128) -> usize {
        self.trie.find(destination).filter(|_| destination != 0).unwrap_or(UNLISTED)
    }

    pub fn account(&self, leaf: usize) -> Account {
        self.leaves.accounts[leaf]
    }

    pub fn is_guarded(&self, leaf: usize) -> bool {
        self.leaves.guards[leaf] != 0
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

#[test]
fn every_address_has_the_account_and_side_of_its_longest_row_through_any_edits() {
    use floodwatch_model::groups::Listing;
    use floodwatch_model::sample::Sample;
    use rand::{Rng, SeedableRng};

    let (rng, mut rows) = (&mut rand::rngs::SmallRng::seed_from_u64(1), std::collections::BTreeMap::new());
    let mut accounts = Accounts::of(Arc::default());
    for added in [0, 1, 3, 30, 2000, 2, 300, 0, 1] {
        rows.retain(|_, _| added > 0 && rng.random_bool(0.9));
        for _ in 0..added {
            let (middle, bits) =
                [(Sample::ipv4(0x0a01_0203), 32), (0x2001_0db8 << 96, 120)][rng.random_range(0..2)];
            let address = middle ^ rng.random::<u128>() >> (127 - rng.random_range(0..bits));
            rows.insert(
                Prefix::new(address, 128 - rng.random_range(0..=bits) / rng.random_range(1..3)),
                rng.random_range(0..200),
            );
        }
        let listing = |(&net, &k): (&Prefix, &u32)| Listing {
            net: net.into(),
            customer: (k > 0).then(|| format!("c{}", k / 2).into()),
            guards: vec![vec![VantageId(k % 3), VantageId(100 + k)]],
            ..Listing::default()
        };
        let list = Arc::new(PrefixList::new(rows.iter().map(listing).collect()).unwrap());
        accounts = accounts.with_list(list.clone());
        let edges = rows.keys().flat_map(|row| [[row.first(), row.last()], row.beside()]).flatten();
        for address in edges.chain([Sample::ipv4(0x0a01_0203), 1]) {
            let row = list.longest(Prefix::host(address).into()).map(|row| Terms::clone(row));
            let wanted = row.or(list.is_empty().then(Terms::default)).map(|terms| {
                (
                    terms.customer.as_deref().map_or(Account::NO_CUSTOMER, Account::of),
                    terms.is_guard(VantageId(1)),
                )
            });
            let (leaf, router) = (accounts.leaf(address), accounts.guard_bits(VantageId(1)));
            let found = (leaf != UNLISTED)
                .then(|| (accounts.account(leaf), accounts.side(leaf, &router) == Side::Guard));
            assert_eq!(found, wanted, "{:?}", Prefix::host(address));
        }
    }
}
