//! Which diversions of hosts can be merged into one of their block, a /24 or /48, to make room in a budget.

use std::collections::BTreeSet;

use foldhash::HashMap;
use ipnet::IpNet;

#[derive(Debug, Default)]
pub struct Blocks {
    members: HashMap<IpNet, Members>,
    /// The blocks whose merging would save a place. The best comes last.
    mergeable: BTreeSet<Saving>,
}

/// The routes that one route of the block would replace. That route itself may be among them.
#[derive(Debug, Default)]
struct Members {
    placed: BTreeSet<IpNet>,
    queued: BTreeSet<IpNet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saving {
    has_queued: bool,
    pub places: usize,
    pub block: IpNet,
}

/// How one route is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    pub block: IpNet,
    pub is_placed: bool,
}

impl Blocks {
    pub fn refile(&mut self, route: IpNet, old: Option<Membership>, new: Option<Membership>) {
        for (membership, is_in) in [(old, false), (new, true)].into_iter().filter(|_| old != new) {
            let Some(Membership { block, is_placed }) = membership else { continue };
            let members = self.members.entry(block).or_default();
            if let Some(saving) = members.saving(block) {
                self.mergeable.remove(&saving);
            }
            let list = if is_placed { &mut members.placed } else { &mut members.queued };
            _ = if is_in { list.insert(route) } else { list.remove(&route) };
            self.mergeable.extend(members.saving(block));
            if members.placed.is_empty() && members.queued.is_empty() {
                self.members.remove(&block);
            }
        }
    }

    /// First the blocks of hosts that wait for a place, and then the fullest.
    pub fn best_first(&self) -> impl Iterator<Item = Saving> {
        self.mergeable.iter().rev().copied()
    }

    pub fn hosts_of(&self, block: IpNet) -> impl Iterator<Item = IpNet> {
        let members = &self.members[&block];
        members.placed.iter().chain(&members.queued).copied().filter(move |&route| route != block)
    }
}

impl Members {
    /// The block's route takes over a member's place, so there must be one.
    fn saving(&self, block: IpNet) -> Option<Saving> {
        let places = self.placed.len().checked_sub(1)? + self.queued.len();
        (places > 0).then_some(Saving { has_queued: !self.queued.is_empty(), places, block })
    }
}
