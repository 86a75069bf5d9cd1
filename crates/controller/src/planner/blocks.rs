//! Which routes or rules can be merged into one, to make room in a budget.
//!
//! A block is a /24 or /48 for diversions. For rules it is a match, with the widest prefix that a merged rule may have.

use std::collections::BTreeSet;

use foldhash::HashMap;
use ipnet::IpNet;

use crate::event::Target;
use crate::rules::around_both;

#[derive(Debug, Default)]
pub struct Blocks {
    members: HashMap<Target, Members>,
    /// The blocks whose merging would save a place. The best comes last.
    mergeable: BTreeSet<Saving>,
}

/// The prefixes of the routes that one route of the block would replace. That route itself may be among them.
#[derive(Debug, Default)]
struct Members {
    placed: BTreeSet<IpNet>,
    queued: BTreeSet<IpNet>,
    /// How many of them serve a flood that is going on.
    open: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Saving {
    has_queued: bool,
    pub places: usize,
    pub block: Target,
}

/// How one route is filed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Membership {
    pub block: Target,
    pub is_placed: bool,
    pub is_open: bool,
}

impl Blocks {
    pub fn refile(&mut self, route: IpNet, old: Option<Membership>, new: Option<Membership>) {
        for (membership, is_in) in [(old, false), (new, true)].into_iter().filter(|_| old != new) {
            let Some(Membership { block, is_placed, is_open }) = membership else { continue };
            let members = self.members.entry(block).or_default();
            if let Some(saving) = members.saving(block) {
                self.mergeable.remove(&saving);
            }
            let list = if is_placed { &mut members.placed } else { &mut members.queued };
            _ = if is_in { list.insert(route) } else { list.remove(&route) };
            members.open = members.open + usize::from(is_open && is_in) - usize::from(is_open && !is_in);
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

    pub fn members_of(&self, block: Target) -> impl Iterator<Item = Target> {
        let members = &self.members[&block];
        members.placed.iter().chain(&members.queued).map(move |&prefix| Target { prefix, ..block })
    }

    /// What takes the members' place. A rule drops packets, so it is no wider than it must be.
    pub fn merged(&self, block: Target) -> Target {
        let members = self.members_of(block).map(|member| member.prefix);
        let narrowest = block.filter.and_then(|_| members.reduce(around_both));
        Target { prefix: narrowest.unwrap_or(block.prefix), ..block }
    }
}

impl Members {
    /// The block's route takes over a member's place, so there must be one. Holds alone announce nothing new.
    fn saving(&self, block: Target) -> Option<Saving> {
        let places = self.placed.len().checked_sub(1)? + self.queued.len();
        (places > 0 && self.open > 0).then_some(Saving { has_queued: !self.queued.is_empty(), places, block })
    }
}
