//! Counts and cuts sorted hits.

use floodwatch_rule::trim::trimmed;

use super::Hit;
use crate::prefix::Prefix;

/// Counts hits by router. It keeps its tables, since it is used at each node.
pub struct Counter {
    liars: usize,
    /// All zero between two counts.
    by_router: Vec<[u32; 2]>,
    routers: Vec<usize>,
}

impl Counter {
    pub fn new(liars: usize) -> Self {
        Self { liars, by_router: Vec::new(), routers: Vec::new() }
    }

    /// Without the routers that have most of them.
    pub fn trimmed<'h>(&mut self, hits: impl IntoIterator<Item = &'h Hit>) -> f32 {
        let liars = self.liars;
        self.add(0, hits);
        trimmed(self.drain().map(|[count, _]| count), liars)
    }

    /// How many each router has of the one lot, and of the other.
    pub fn pairs<'h>(
        &mut self,
        one: impl IntoIterator<Item = &'h Hit>,
        other: impl IntoIterator<Item = &'h Hit>,
    ) -> Vec<[f32; 2]> {
        self.add(0, one);
        self.add(1, other);
        self.drain().collect()
    }

    fn add<'h>(&mut self, lot: usize, hits: impl IntoIterator<Item = &'h Hit>) {
        for router in hits.into_iter().map(|hit| hit.router as usize) {
            if router >= self.by_router.len() {
                self.by_router.resize(router + 1, [0; 2]);
            }
            if self.by_router[router] == [0; 2] {
                self.routers.push(router);
            }
            self.by_router[router][lot] += 1;
        }
    }

    fn drain(&mut self) -> impl Iterator<Item = [f32; 2]> {
        self.routers.drain(..).map(|router| std::mem::take(&mut self.by_router[router]).map(|it| it as f32))
    }
}

/// The hits that lie in a prefix.
pub fn within(hits: &[Hit], prefix: Prefix) -> &[Hit] {
    let hits = &hits[hits.partition_point(|hit| hit.address < prefix.first())..];
    &hits[..hits.partition_point(|hit| hit.address <= prefix.last())]
}

/// The runs of hits between some prefixes, which are sorted and do not overlap.
pub fn between(mut hits: &[Hit], prefixes: impl Iterator<Item = Prefix>) -> impl Iterator<Item = &[Hit]> {
    prefixes.map(Some).chain([None]).map(move |prefix| {
        let Some(prefix) = prefix else { return hits };
        let (before, rest) = hits.split_at(hits.partition_point(|hit| hit.address < prefix.first()));
        hits = &rest[within(rest, prefix).len()..];
        before
    })
}

pub fn without(hits: &[Hit], prefixes: &[Prefix]) -> Vec<Hit> {
    between(hits, prefixes.iter().copied()).flatten().copied().collect()
}
