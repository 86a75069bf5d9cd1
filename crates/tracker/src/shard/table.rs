//! The keys that are followed.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::chance::{Digest, Digester};
use crate::key::Key;
use crate::prefix::Prefix;

/// A key's place in its table. Another key may get it once that one is removed.
pub type KeyId = u32;

pub struct KeyTable {
    /// Boxed, so that finding a key reads none of its memory, and a growing table copies none.
    keys: Slab<Box<Key>>,
    pub digester: Digester,
    /// A digest is secret, and long enough never to be another key's.
    by_digest: FxHashMap<Digest, KeyId>,
    by_address: BTreeMap<Prefix, KeyId>,
}

impl KeyTable {
    pub fn new(seed: u64) -> Self {
        Self {
            keys: Slab::new(),
            digester: Digester { seed },
            by_digest: FxHashMap::default(),
            by_address: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    pub fn find_digest(&self, digest: Digest) -> Option<KeyId> {
        self.by_digest.get(&digest).copied()
    }

    #[inline]
    pub fn find(&self, prefix: Prefix) -> Option<KeyId> {
        self.find_digest(self.digester.of(prefix))
    }

    /// The followed blocks around a prefix, narrowest first.
    pub fn around(&self, prefix: Prefix, listed_length: u8) -> impl Iterator<Item = KeyId> {
        prefix.blocks(listed_length).filter_map(|block| self.find(block))
    }

    /// None unless the narrowest block around the prefix is followed.
    pub fn narrowest_around(&self, prefix: Prefix, listed_length: u8) -> Option<KeyId> {
        self.find(prefix.blocks(listed_length).next()?)
    }

    /// The followed keys that a sample for `address` counts for, narrowest first.
    pub fn on_path(&self, address: u128, listed_length: u8) -> impl Iterator<Item = KeyId> {
        let host = Prefix::host(address);
        self.find(host).into_iter().chain(self.around(host, listed_length))
    }

    /// The keys that lie in a prefix, its own included, in the order of their addresses.
    pub fn within(&self, prefix: Prefix) -> impl Iterator<Item = KeyId> {
        self.by_address.range(prefix..=Prefix::host(prefix.last())).map(|(_, &id)| id)
    }

    /// The same, without the hosts.
    pub fn blocks_within(&self, prefix: Prefix) -> impl Iterator<Item = KeyId> {
        let keys = self.by_address.range(prefix..=Prefix::host(prefix.last()));
        keys.filter(|(key, _)| !key.is_host()).map(|(_, &id)| id)
    }

    /// The keys from `first` on, in the order of their addresses.
    pub fn from(&self, first: Prefix) -> impl Iterator<Item = &Key> {
        self.by_address.range(first..).map(|(_, &id)| &self[id])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.keys.iter().map(|(_, key)| &**key)
    }

    pub fn pair_mut(&mut self, one: KeyId, other: KeyId) -> (&mut Key, &mut Key) {
        let (one, other) = self.keys.get2_mut(one as usize, other as usize).expect("both are followed");
        (one, other)
    }

    /// The prefix must not be followed yet.
    pub fn insert(&mut self, key: Key) -> KeyId {
        let prefix = key.prefix;
        let id = self.keys.insert(key.into()) as KeyId;
        self.by_digest.insert(self.digester.of(prefix), id);
        self.by_address.insert(prefix, id);
        id
    }

    pub fn remove(&mut self, id: KeyId) -> Key {
        let key = self.keys.remove(id as usize);
        self.by_digest.remove(&self.digester.of(key.prefix));
        self.by_address.remove(&key.prefix);
        *key
    }

    pub fn check_invariants(&self) {
        assert_eq!([self.by_digest.len(), self.by_address.len()], [self.keys.len(); 2]);
        for (&prefix, &id) in &self.by_address {
            assert_eq!((self[id].prefix, self.find(prefix)), (prefix, Some(id)));
        }
    }
}

impl Index<KeyId> for KeyTable {
    type Output = Key;

    #[inline]
    fn index(&self, id: KeyId) -> &Key {
        &self.keys[id as usize]
    }
}

impl IndexMut<KeyId> for KeyTable {
    #[inline]
    fn index_mut(&mut self, id: KeyId) -> &mut Key {
        &mut self.keys[id as usize]
    }
}
