//! One copy of each distinct value, so that a state is a few pointers to hash, compare and clone.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::{fmt, ptr};

use dashmap::DashMap;

/// Equal only to itself, which after interning means equal in value.
pub struct Id<T: 'static> {
    value: &'static T,
}

/// Its values are never freed: they are few beside the states that are made of them.
pub struct Interner<T: 'static>(DashMap<&'static T, ()>);

impl<T: Eq + Hash> Interner<T> {
    pub fn new() -> Self {
        Self(DashMap::new())
    }

    pub fn intern(&self, value: T) -> Id<T> {
        let known = self.0.get(&value).map(|entry| *entry.key());
        Id { value: known.unwrap_or_else(|| self.0.entry(Box::leak(Box::new(value))).or_default().key()) }
    }
}

impl<T> Id<T> {
    pub fn address(self) -> usize {
        ptr::from_ref(self.value).addr()
    }
}

impl<T> Deref for Id<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value
    }
}

impl<T> Clone for Id<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Id<T> {}

impl<T> PartialEq for Id<T> {
    fn eq(&self, other: &Self) -> bool {
        self.address() == other.address()
    }
}

impl<T> Eq for Id<T> {}

impl<T> Hash for Id<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.address().hash(state);
    }
}

impl<T: fmt::Debug> fmt::Debug for Id<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.value.fmt(f)
    }
}
