//! An attack's rights to routes and rules.

use std::collections::{VecDeque, vec_deque};

use floodwatch_model::mitigation::Action;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::event::Target;

/// An attack's right to one route or rule at one output.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grant {
    pub output: SmolStr,
    pub target: Target,
    pub action: Action,
}

/// A sorted set. Nearly every attack has one or two grants, for which a B-tree would take over a kilobyte. A wide victim
/// gains and loses its many in order, so those come and go at the ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Grant>")]
pub struct Grants(VecDeque<Grant>);

impl Grants {
    pub fn iter(&self) -> vec_deque::Iter<'_, Grant> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, grant: &Grant) -> bool {
        self.0.binary_search(grant).is_ok()
    }

    pub fn insert(&mut self, grant: Grant) {
        if let Err(place) = self.0.binary_search(&grant) {
            self.0.insert(place, grant);
        }
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, grant: &Grant) -> bool {
        self.0.binary_search(grant).map(|place| self.0.remove(place)).is_ok()
    }

    /// Returns whether it has removed any.
    pub fn remove_all(&mut self, test: impl Fn(&Grant) -> bool) -> bool {
        let before = self.0.len();
        self.0.retain(|grant| !test(grant));
        self.0.len() < before
    }

    pub fn extend(&mut self, more: impl IntoIterator<Item = Grant>) {
        *self = self.0.drain(..).chain(more).collect();
    }
}

impl From<Vec<Grant>> for Grants {
    fn from(mut grants: Vec<Grant>) -> Self {
        grants.sort();
        grants.dedup();
        grants.shrink_to_fit();
        Self(grants.into())
    }
}

impl FromIterator<Grant> for Grants {
    fn from_iter<I: IntoIterator<Item = Grant>>(grants: I) -> Self {
        Vec::from_iter(grants).into()
    }
}

impl<'a> IntoIterator for &'a Grants {
    type Item = &'a Grant;
    type IntoIter = vec_deque::Iter<'a, Grant>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
