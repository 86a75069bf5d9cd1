//! Which samples a collector relays if it owns its cell, and some guards reach into other cells.

use std::sync::Arc;

use floodwatch_model::groups::{Guard, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_stream::listing::{Listed, ListingCache, Lookup};
use floodwatch_stream::prefix::Prefix;

/// Passes the prefixes that have a guard with routers both inside and outside of one cell.
pub struct GuardFilter {
    prefixes: SpanningPrefixes,
    cache: ListingCache,
}

struct SpanningPrefixes {
    list: Arc<PrefixList>,
    /// Sorted.
    cell: Vec<VantageId>,
}

impl GuardFilter {
    /// `cell` must be sorted, and `seed` secret.
    pub fn new(list: Arc<PrefixList>, cell: Vec<VantageId>, seed: u64) -> Self {
        Self { prefixes: SpanningPrefixes { list, cell }, cache: ListingCache::new(seed) }
    }

    #[inline]
    pub(crate) fn passes(&mut self, destination: u128) -> bool {
        self.cache.get(&self.prefixes, destination).is_ok()
    }
}

impl Lookup for SpanningPrefixes {
    fn list(&self) -> &PrefixList {
        &self.list
    }

    fn listed(&self, prefix: Prefix) -> Option<Listed> {
        let spans = |Guard { vantages }: &Guard| {
            let inside = vantages.iter().filter(|it| self.cell.binary_search(it).is_ok()).count();
            (1..vantages.len()).contains(&inside)
        };
        let (listed, guards) = Listed::in_list(&self.list, prefix)?;
        guards.iter().any(spans).then_some(listed)
    }
}
