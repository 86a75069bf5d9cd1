//! Which samples a collector relays if it owns its cell, and some guards reach into other cells.

use std::sync::Arc;

use floodwatch_model::groups::{Guard, PrefixList};
use floodwatch_model::names::VantageId;
use floodwatch_stream::listing::{Listed, ListingCache, Lookup};
use floodwatch_stream::prefix::Prefix;
use floodwatch_stream::{Event, Stream, Survivor, Told};

/// Passes the prefixes that have a guard with routers both inside and outside of one cell.
pub struct GuardFilter {
    prefixes: SpanningPrefixes,
    cache: ListingCache,
    passed: Vec<Survivor>,
}

struct SpanningPrefixes {
    list: Arc<PrefixList>,
    /// Sorted.
    cell: Vec<VantageId>,
}

impl GuardFilter {
    /// None if no guard of the list spans this cell and another. `cell` must be sorted.
    pub fn new(list: Arc<PrefixList>, cell: Vec<VantageId>) -> Option<Self> {
        let prefixes = SpanningPrefixes { list, cell };
        let is_needed = prefixes.list.values().flat_map(|terms| &terms.guards).any(|it| prefixes.spans(it));
        is_needed.then(|| Self { prefixes, cache: ListingCache::default(), passed: Vec::new() })
    }

    /// Adds the samples that pass to `copy`, with all watermarks and each router's whole load.
    pub fn copy(&mut self, stream: &Stream, copy: &mut Stream) {
        let Self { prefixes, cache, passed } = self;
        for (Told { router, at, event }, samples) in stream.iter() {
            let Event::Delivery { summary, .. } = event else {
                copy.push(router, at, event);
                continue;
            };
            passed.clear();
            passed.extend(samples.iter().filter(|it| cache.get(prefixes, it.destination()).is_ok()));
            copy.push_thinned(router, at, summary, passed);
        }
    }
}

impl SpanningPrefixes {
    fn spans(&self, Guard { vantages }: &Guard) -> bool {
        let inside = vantages.iter().filter(|it| self.cell.binary_search(it).is_ok()).count();
        (1..vantages.len()).contains(&inside)
    }
}

impl Lookup for SpanningPrefixes {
    fn list(&self) -> &PrefixList {
        &self.list
    }

    fn listed(&self, prefix: Prefix) -> Option<Listed> {
        let (listed, guards) = Listed::in_list(&self.list, prefix)?;
        guards.iter().any(|guard| self.spans(guard)).then_some(listed)
    }
}
