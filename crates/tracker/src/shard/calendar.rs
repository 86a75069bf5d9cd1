//! When each key next learns.
//!
//! A heap of all keys would cost several cache misses for each turn. Learning need not be punctual, so keys that are due
//! at about the same time share one list.

use std::collections::BTreeMap;

use super::table::KeyId;
use crate::time::Ms;

/// A key is taken up to this much after it is due.
const SLOT_MS: Ms = 32;

/// By the ends of their slots. No list is empty.
#[derive(Default)]
pub struct Calendar(BTreeMap<Ms, Vec<KeyId>>);

impl Calendar {
    pub fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    pub fn add(&mut self, due: Ms, key: KeyId) {
        self.0.entry(due + (-due).rem_euclid(SLOT_MS)).or_default().push(key);
    }

    pub fn has_due(&self, now: Ms) -> bool {
        self.0.first_key_value().is_some_and(|(&due, _)| due <= now)
    }

    /// The key that will be taken next.
    pub fn next(&self) -> Option<KeyId> {
        self.0.first_key_value()?.1.last().copied()
    }

    pub fn take_due(&mut self, now: Ms) -> Option<KeyId> {
        let mut first = self.0.first_entry().filter(|first| *first.key() <= now)?;
        let key = first.get_mut().pop();
        if first.get().is_empty() {
            first.remove();
        }
        key
    }
}
