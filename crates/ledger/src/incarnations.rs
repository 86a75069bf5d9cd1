//! The crash vector of Michael et al., "Recovering Shared Objects Without Stable Storage" (DISC 2017).

use std::collections::BTreeMap;

use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

/// The newest known life of each member. Zero stands for none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<ServerName, u64>);

impl Incarnations {
    pub fn of(&self, member: &ServerName) -> u64 {
        self.0.get(member).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ServerName, u64)> {
        self.0.iter().map(|(member, life)| (member, *life))
    }

    /// Whether `life` was news.
    pub fn raise(&mut self, member: &ServerName, life: u64) -> bool {
        let news = life > self.of(member);
        if news {
            self.0.insert(member.clone(), life);
        }
        news
    }
}
