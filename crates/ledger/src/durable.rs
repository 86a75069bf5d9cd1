//! What the log keeps on disk, whatever the disk is. These types, in postcard, are part of the stored format.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

use crate::ballot::Tip;
use crate::gaps::{Gap, Gaps};
use crate::incarnations::Incarnations;
use crate::members::{LedgerId, Members};
use crate::slot::{Link, Slot};

/// A page of history ends with the slot that takes it past this.
pub const PAGE_BYTES: usize = 256 << 10;

/// The state after a slot, from which a server can go on without the history before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub link: Link,
    pub members: Members,
    /// The log does not interpret it.
    pub state: Bytes,
}

/// A server's promises and bookkeeping. Each write replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Meta {
    /// Those of the slot after the head.
    pub(crate) members: Option<Members>,
    pub(crate) tip: Tip,
    /// Of the ballots in `tip`.
    pub(crate) bodies: Vec<Slot>,
    pub(crate) lives: Incarnations,
    /// Whether a recovery has ever finished on this disk.
    pub(crate) joined: bool,
    pub(crate) excused: BTreeSet<ServerName>,
    pub(crate) gaps: Gaps,
}

impl Meta {
    pub fn head(&self) -> Link {
        self.tip.head
    }

    /// None until the disk belongs to a ledger.
    pub fn members(&self) -> Option<&Members> {
        self.members.as_ref()
    }

    /// The history that this disk is known to lack, in ascending order.
    pub fn missing(&self) -> &[Gap] {
        self.gaps.as_slice()
    }

    /// The slot after the head that this member has voted for. It may have been chosen, and shown.
    pub fn voted(&self) -> Option<&Slot> {
        let hash = self.tip.voted()?.hash;
        self.bodies.iter().find(|body| body.link().hash == hash)
    }

    /// The disk has been given every slot up to this one, while its server was stopped.
    pub fn fill_up_to(&mut self, number: u64, but_for: &[Gap]) {
        self.gaps.fill_up_to(number, but_for);
    }

    /// Declares members dead. The next recovery does not wait for them, unless this disk is an old copy.
    pub fn excuse(&mut self, members: impl IntoIterator<Item = ServerName>) {
        self.excused = members.into_iter().collect();
    }
}

/// What a checker needs, to tell one situation from another.
#[cfg(feature = "planted")]
impl Meta {
    pub fn tip(&self) -> impl std::hash::Hash + std::fmt::Debug + use<> {
        self.tip
    }

    pub fn bodies(&self) -> &[Slot] {
        &self.bodies
    }
}

/// What a start reads. The default is an empty disk. Leave out whatever is damaged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stored {
    pub meta: Option<Meta>,
    pub checkpoint: Option<Checkpoint>,
    /// The slots after the checkpoint, as far as they can be read.
    pub tail: Vec<Slot>,
}

/// One write. It must reach the disk whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub meta: Meta,
    /// Replaces the stored one.
    pub checkpoint: Option<Checkpoint>,
    /// Chosen slots, in any order. Each replaces whatever is stored under its number.
    pub slots: Vec<Slot>,
}

impl Write {
    /// Founds a ledger on a stopped server's history, which ends at `base` with `state`, and lacks `missing`.
    /// The other members must be empty, or be founded alike. They all have to be there for the first start.
    pub fn found(
        ledger: LedgerId,
        voters: impl IntoIterator<Item = ServerName>,
        (base, state): (Link, Bytes),
        missing: &[Gap],
    ) -> Self {
        let voters = voters.into_iter().collect();
        let members = Members { ledger, founded: base.number + 1, voters, fenced: BTreeSet::new() };
        let slot = Slot::after(base, Some(&members), &[]);
        let link = slot.link();
        let mut meta = Meta { members: Some(members.clone()), tip: Tip::at(link), ..Meta::default() };
        missing.iter().for_each(|gap| meta.gaps.add(*gap));
        Self { meta, checkpoint: Some(Checkpoint { link, members, state }), slots: vec![slot] }
    }
}

impl Write {
    /// For a copy of a ledger, which never votes. With these slots it has all up to `head`, but for the `holes`.
    pub fn of_copy(
        ledger: LedgerId,
        (head, holes): (Link, &[Gap]),
        slots: Vec<Slot>,
        state: Option<(Link, Bytes)>,
    ) -> Self {
        let members = Members { ledger, founded: 0, voters: BTreeSet::new(), fenced: BTreeSet::new() };
        let checkpoint = state.map(|(link, state)| Checkpoint { link, members: members.clone(), state });
        let mut meta = Meta { members: Some(members), tip: Tip::at(head), ..Meta::default() };
        holes.iter().for_each(|hole| meta.gaps.add(*hole));
        Self { meta, checkpoint, slots }
    }
}

/// A disk for simulations: clone it to roll it back later, and remove from it to damage it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStore {
    pub meta: Option<Meta>,
    pub checkpoint: Option<Checkpoint>,
    pub slots: BTreeMap<u64, Slot>,
}

impl MemoryStore {
    pub fn stored(&self) -> Stored {
        let after = self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.link.number);
        let tail = (after + 1..).map_while(|number| self.slots.get(&number).cloned()).collect();
        Stored { meta: self.meta.clone(), checkpoint: self.checkpoint.clone(), tail }
    }

    pub fn write(&mut self, write: &Write) {
        self.meta = Some(write.meta.clone());
        self.checkpoint = write.checkpoint.clone().or(self.checkpoint.take());
        self.slots.extend(write.slots.iter().map(|slot| (slot.number(), slot.clone())));
    }

    /// The answer to [`crate::Action::Load`].
    pub fn load(&self, range: RangeInclusive<u64>) -> Vec<Slot> {
        let mut page = page(range.rev().map_while(|number| self.slots.get(&number).cloned()));
        page.reverse();
        page
    }
}

/// As many of `slots` as make a page.
pub fn page(slots: impl IntoIterator<Item = Slot>) -> Vec<Slot> {
    let mut bytes = 0;
    let has_room = |slot: &Slot| {
        let had_room = bytes < PAGE_BYTES;
        bytes += slot.bytes().len();
        had_room
    };
    slots.into_iter().take_while(has_room).collect()
}
