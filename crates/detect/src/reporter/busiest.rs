//! The busiest destination prefixes over many slots, and how each wide one's packets are spread.

use floodwatch_model::counters::{Counters, TOP_TARGETS};
use floodwatch_model::target::Target;

const PLACES: usize = 12;
/// A wide prefix is split by the last four bits of the next narrower length.
const CHILDREN: usize = 16;

/// Space-Saving (Metwally et al. 2005), for prefixes of one kind.
#[derive(Clone, Debug, Default)]
struct Table {
    targets: [Option<Target>; PLACES],
    /// A newcomer inherits the rank of the prefix that it evicts, since it may have been evicted itself.
    ranks: [f32; PLACES],
    /// Since the prefix took its place.
    packets: [f32; PLACES],
}

impl Table {
    /// Gives the prefix's place, and whether it is new there.
    fn add(&mut self, target: Target, packets: f32) -> (usize, bool) {
        let known = self.targets.iter().position(|&listed| listed == Some(target));
        // Ranks are never negative, so their bits sort as they do.
        let lowest = || (0..PLACES).min_by_key(|&place| self.ranks[place].to_bits());
        let place = known.or_else(lowest).unwrap_or_default();
        if known.is_none() {
            (self.targets[place], self.packets[place]) = (Some(target), 0.0);
        }
        self.ranks[place] += packets;
        self.packets[place] += packets;
        (place, known.is_none())
    }

    fn iter(&self) -> impl Iterator<Item = (usize, Target, f32)> {
        (0..PLACES).filter_map(|place| Some((place, self.targets[place]?, self.packets[place])))
    }
}

/// How a wide prefix's packets are spread, as far as the slots' short lists show.
#[derive(Clone, Copy, Debug)]
pub(super) struct Spread<'a> {
    /// Lower bounds.
    pub children: &'a [f32; CHILDREN],
    /// The most that one child can have had in slots that did not list it.
    pub unlisted: f32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Busiest {
    /// For narrow prefixes, and for those a step wider.
    unlisted: [f32; 2],
    narrow: Table,
    wide: Table,
    children: [[f32; CHILDREN]; PLACES],
}

impl Busiest {
    pub fn add(&mut self, counters: &Counters) {
        let Counters { top, wide, .. } = counters;
        for (unlisted, last) in self.unlisted.iter_mut().zip([top[TOP_TARGETS - 1], wide[1]]) {
            *unlisted += last.map_or(0.0, |(_, packets)| packets as f32);
        }
        for &(target, packets) in top.iter().flatten() {
            self.narrow.add(target, packets as f32);
        }
        for &(parent, packets) in wide.iter().flatten() {
            let mut children = [0.0; CHILDREN];
            for (child, packets) in children_in(parent, top) {
                children[child] += packets;
            }
            // A listed child's own count already holds the narrow prefixes inside it.
            for (child, packets) in children_in(parent, wide) {
                children[child] = packets.max(children[child]);
            }
            let (place, is_new) = self.wide.add(parent, packets as f32);
            let before = if is_new { [0.0; CHILDREN] } else { self.children[place] };
            self.children[place] = std::array::from_fn(|child| before[child] + children[child]);
        }
    }

    pub fn halve(&mut self) {
        let Self { unlisted, narrow, wide, children } = self;
        let tables = [&mut narrow.ranks, &mut narrow.packets, &mut wide.ranks, &mut wide.packets];
        for packets in tables.into_iter().flatten().chain(unlisted).chain(children.as_flattened_mut()) {
            *packets *= 0.5;
        }
    }

    /// Each listed prefix with a lower bound on its packets, and its spread if it is wide.
    pub fn iter(&self) -> impl Iterator<Item = (Target, f32, Option<Spread<'_>>)> {
        let narrow = self.narrow.iter().map(|(_, target, packets)| (target, packets, None));
        narrow.chain(self.wide.iter().map(|(place, target, packets)| {
            let unlisted = self.unlisted[usize::from(target.parent().is_none())];
            (target, packets, Some(Spread { children: &self.children[place], unlisted }))
        }))
    }
}

/// For each listed prefix that lies inside `parent`, the child that holds it.
fn children_in(parent: Target, listed: &[Option<(Target, u64)>]) -> impl Iterator<Item = (usize, f32)> {
    listed.iter().flatten().filter_map(move |&(target, packets)| {
        Some((usize::from(parent.child_holding(target)?) % CHILDREN, packets as f32))
    })
}
