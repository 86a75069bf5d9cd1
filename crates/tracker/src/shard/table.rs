//! The keys that are followed.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use hashbrown::HashTable;

use crate::chance::{Digest, Digester};
use crate::key::Key;
use crate::listings::Listed;
use crate::prefetch::Wanted;
use crate::prefix::Prefix;

/// A key's place in its table. Another key may get it once that one is removed.
pub type KeyId = u32;

/// Keys lie side by side in pages of so many, so a growing table copies none.
const PAGE_KEYS: usize = 64;

/// A key's place, under some more bits of its digest. The table's own seven would take one unknown host in ten for a key.
#[derive(Clone, Copy, Debug)]
struct Marked(u32);

impl Marked {
    const ID_MASK: u32 = (1 << 26) - 1;

    fn new(id: KeyId, digest: Digest) -> Self {
        assert!(id <= Self::ID_MASK, "no shard has the memory for so many keys");
        Self(id | (digest >> 16) as u32 & !Self::ID_MASK)
    }

    #[inline]
    fn id(self) -> KeyId {
        self.0 & Self::ID_MASK
    }

    #[inline]
    fn may_be(self, digest: Digest) -> bool {
        self.0 ^ (digest >> 16) as u32 <= Self::ID_MASK
    }
}

pub struct KeyTable {
    /// A key's address follows from its place, so it can be fetched ahead with no other cache miss.
    pages: Vec<Box<[Key; PAGE_KEYS]>>,
    /// The places that hold only a stand-in.
    vacant: Vec<KeyId>,
    pub digester: Digester,
    /// Five bytes for each key, so that it stays in the cache. A digest is secret, and long enough never to be another
    /// key's.
    by_digest: HashTable<Marked>,
    by_address: BTreeMap<Prefix, KeyId>,
}

impl KeyTable {
    pub fn new(seed: u64) -> Self {
        Self {
            pages: Vec::new(),
            vacant: Vec::new(),
            digester: Digester { seed },
            by_digest: HashTable::new(),
            by_address: BTreeMap::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.by_digest.len()
    }

    #[inline]
    pub fn find_digest(&self, digest: Digest) -> Option<KeyId> {
        self.by_digest
            .find(digest, |it| it.may_be(digest) && self[it.id()].digest == digest)
            .map(|it| it.id())
    }

    /// Asks for what a [guess](Self::guess) will read.
    #[inline]
    pub fn prefetch(&self, digest: Digest, wanted: &mut Wanted) {
        self.by_digest.find(digest, |_| true).into_iter().for_each(|it| wanted.line(it));
    }

    /// It reads no key's memory, and so may give a wrong key. None is always right.
    #[inline]
    pub fn guess(&self, digest: Digest) -> Option<KeyId> {
        self.by_digest.find(digest, |it| it.may_be(digest)).map(|it| it.id())
    }

    /// The key that was sought by a [guess](Self::guess), or by an earlier call of this.
    #[inline]
    pub fn confirm(&self, digest: Digest, guess: Option<KeyId>) -> Option<KeyId> {
        if self[guess?].digest == digest { guess } else { self.find_digest(digest) }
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
        self.from(Prefix::default())
    }

    /// They must differ.
    pub fn pair_mut(&mut self, one: KeyId, other: KeyId) -> (&mut Key, &mut Key) {
        let [(page, one), (other_page, other)] = [one, other].map(place);
        let [one, other] = match self.pages.get_disjoint_mut([page, other_page]).is_ok() {
            true => {
                let [first, second] = self.pages.get_disjoint_mut([page, other_page]).expect("they differ");
                [&mut first[one], &mut second[other]]
            }
            false => self.pages[page].get_disjoint_mut([one, other]).expect("they differ"),
        };
        (one, other)
    }

    /// The prefix must not be followed yet.
    pub fn insert(&mut self, key: Key) -> KeyId {
        let id = self.vacant.pop().unwrap_or_else(|| self.add_page());
        let (prefix, digest) = (key.prefix, self.digester.of(key.prefix));
        self[id] = Key { digest, ..key };
        let digest_of = |it: &Marked| self.pages[place(it.id()).0][place(it.id()).1].digest;
        self.by_digest.insert_unique(digest, Marked::new(id, digest), digest_of);
        self.by_address.insert(prefix, id);
        id
    }

    /// Gives its first place.
    fn add_page(&mut self) -> KeyId {
        let first = (self.pages.len() * PAGE_KEYS) as KeyId;
        let page = Box::<[Key]>::from_iter(std::iter::repeat_with(stand_in).take(PAGE_KEYS));
        self.pages.extend(page.try_into());
        self.vacant.extend((first + 1..first + PAGE_KEYS as KeyId).rev());
        first
    }

    pub fn remove(&mut self, id: KeyId) -> Key {
        let key = std::mem::replace(&mut self[id], stand_in());
        self.by_digest.find_entry(key.digest, |other| other.id() == id).expect("it is followed").remove();
        self.by_address.remove(&key.prefix);
        self.vacant.push(id);
        key
    }

    pub fn check_invariants(&self) {
        let held = self.pages.len() * PAGE_KEYS - self.vacant.len();
        assert_eq!([self.by_digest.len(), self.by_address.len()], [held; 2]);
        for (&prefix, &id) in &self.by_address {
            assert!(self[id].may_have_claims || self[id].claims.is_empty());
            assert_eq!((self[id].prefix, self.find(prefix)), (prefix, Some(id)));
        }
    }
}

fn stand_in() -> Key {
    Key::new(Prefix::default(), Listed::of(0, &Default::default()), Default::default())
}

/// Its page, and its place in that.
#[inline]
fn place(id: KeyId) -> (usize, usize) {
    (id as usize / PAGE_KEYS, id as usize % PAGE_KEYS)
}

impl Index<KeyId> for KeyTable {
    type Output = Key;

    #[inline]
    fn index(&self, id: KeyId) -> &Key {
        &self.pages[place(id).0][place(id).1]
    }
}

impl IndexMut<KeyId> for KeyTable {
    #[inline]
    fn index_mut(&mut self, id: KeyId) -> &mut Key {
        &mut self.pages[place(id).0][place(id).1]
    }
}
