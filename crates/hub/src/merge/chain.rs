//! The newest links of a copy, against which every shipment is checked.

use std::collections::VecDeque;

use floodwatch_ledger::{Link, Slot};

/// A server that is further behind than this has nothing to tell.
const MOST_LINKS: usize = 1024;

pub struct Chain(VecDeque<Link>);

/// How a slot or a link stands to the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    Held,
    /// The chain has another slot under its number.
    Contradicts,
    /// It lies beyond the head, or too far before it to tell.
    Unknown,
}

impl Chain {
    pub fn at(head: Link) -> Self {
        Self([head].into())
    }

    pub fn head(&self) -> Link {
        *self.0.back().expect("a chain always has its head")
    }

    pub fn fit(&self, link: Link) -> Fit {
        let place = link.number.checked_sub(self.0[0].number).and_then(|place| usize::try_from(place).ok());
        match place.and_then(|place| self.0.get(place)) {
            Some(own) if *own == link => Fit::Held,
            Some(_) => Fit::Contradicts,
            None => Fit::Unknown,
        }
    }

    /// Returns whether the slot followed the head.
    pub fn push(&mut self, slot: &Slot) -> bool {
        let follows = slot.prev() == self.head();
        if follows {
            self.0.push_back(slot.link());
            self.0.drain(..self.0.len().saturating_sub(MOST_LINKS));
        }
        follows
    }
}
