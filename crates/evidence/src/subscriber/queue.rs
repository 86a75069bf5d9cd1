//! A queue with one place for each attack.

use std::collections::{HashMap, VecDeque};

use crate::wire::AttackKey;

/// As many as a sender watches.
const MOST_QUEUED: usize = 1 << 15;

pub(super) struct Queue<T> {
    order: VecDeque<AttackKey>,
    values: HashMap<AttackKey, T>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { order: VecDeque::new(), values: HashMap::new() }
    }
}

impl<T> Queue<T> {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn get(&self, attack: &AttackKey) -> Option<&T> {
        self.values.get(attack)
    }

    /// An attack that is queued keeps its place. A full queue loses its oldest.
    pub fn entry(&mut self, attack: &AttackKey, new: impl FnOnce() -> T) -> &mut T {
        if !self.values.contains_key(attack) {
            if self.len() >= MOST_QUEUED {
                self.pop();
            }
            self.order.push_back(attack.clone());
        }
        self.values.entry(attack.clone()).or_insert_with(new)
    }

    pub fn first(&self) -> Option<&T> {
        self.values.get(self.order.front()?)
    }

    pub fn pop(&mut self) -> Option<(AttackKey, T)> {
        let first = self.values.remove_entry(&self.order.pop_front()?);
        if self.order.is_empty() {
            *self = Self::default();
        }
        first
    }
}
