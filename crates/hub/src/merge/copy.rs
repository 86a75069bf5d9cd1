//! The slots of one zone, on their way to the disk. A slot is checked, written, synced and only then applied.

use floodwatch_ledger::{Checkpoint, Gap, LedgerId, Link, Slot, Stored, Write};
use floodwatch_node::Mirror;
use floodwatch_server::shared::Skip;

use super::chain::Chain;

/// The weight of slots after which a checkpoint is due, unless the state itself weighs more. It bounds what a start replays.
const CHECKPOINT_WEIGHT: usize = 2 << 20;
/// What a slot takes in memory besides its bytes.
const SLOT_WEIGHT: usize = 512;
/// How much may wait for the disk. Beyond it the streams wait.
const MOST_UNWRITTEN: usize = 4 << 20;

pub struct Copy {
    /// What has been received, and the ledger that it is of.
    pub chain: Chain,
    pub ledger: Option<LedgerId>,
    /// What has been synced.
    pub mirror: Mirror,
    /// A later release has written the mirror's next slot.
    pub is_unreadable: bool,
    /// The slots that the zone has lost.
    pub holes: Vec<Gap>,
    /// The zone's own state after those. The slots between a hole and this are stored, but never applied.
    awaited: Option<Checkpoint>,
    unwritten: Vec<Slot>,
    unwritten_weight: usize,
    /// Earlier slots that the disk has damaged, and that have been fetched again.
    mended: Vec<Slot>,
    writing: Option<Writing>,
    /// It is 0 while the disk has no checkpoint.
    weight_to_checkpoint: usize,
}

struct Writing {
    ledger: LedgerId,
    slots: Vec<Slot>,
    restores: Option<Checkpoint>,
}

impl Copy {
    /// The slots after the last that can be read are copied again.
    pub fn open(stored: &Stored) -> Self {
        let (mut mirror, mut is_unreadable, mut weight_to_checkpoint) = (Mirror::default(), false, 0);
        // Without its journal the store serves none of these, so they are copied again.
        let tail = if stored.meta.is_some() { &stored.tail[..] } else { &[] };
        if let Some(Checkpoint { link, members, state }) = &stored.checkpoint {
            let members = stored.meta.as_ref().and_then(|meta| meta.members()).unwrap_or(members);
            mirror.ledger = Some(members.ledger);
            is_unreadable = mirror.restore(*link, state).is_err() || !apply(&mut mirror, tail);
            weight_to_checkpoint = CHECKPOINT_WEIGHT.max(state.len());
        }
        let holes = stored.meta.iter().flat_map(|meta| meta.missing()).copied();
        Self {
            chain: Chain::at(mirror.head()),
            ledger: mirror.ledger,
            holes: holes.filter(|hole| hole.last.number <= mirror.head().number).collect(),
            mirror,
            is_unreadable,
            awaited: None,
            unwritten: Vec::new(),
            unwritten_weight: 0,
            mended: Vec::new(),
            writing: None,
            weight_to_checkpoint: weight_to_checkpoint.saturating_sub(tail.iter().map(weight).sum()),
        }
    }

    pub fn has_room(&self) -> bool {
        self.unwritten_weight < MOST_UNWRITTEN
    }

    pub fn is_synced(&self) -> bool {
        self.unwritten.is_empty() && self.writing.is_none()
    }

    /// It takes the slot only if that follows the last.
    pub fn push(&mut self, ledger: LedgerId, slot: Slot) {
        if self.chain.push(&slot) {
            (self.ledger, self.unwritten_weight) = (Some(ledger), self.unwritten_weight + weight(&slot));
            self.unwritten.push(slot);
        }
    }

    /// It does nothing unless the next slot lies in a hole.
    pub fn skip(&mut self, Skip { holes, checkpoint }: Skip) {
        let first = self.chain.head().number + 1;
        if let Some(hole) = holes.into_iter().find(|hole| (hole.first..=hole.last.number).contains(&first)) {
            self.holes.push(Gap { first, ..hole });
            (self.chain, self.ledger) = (Chain::at(hole.last), Some(checkpoint.members.ledger));
            self.awaited = Some(checkpoint);
        }
    }

    pub fn mend(&mut self, slots: Vec<Slot>) {
        self.mended.extend(slots);
    }

    /// Call [`Self::on_synced`] once it is durable. There is one write at a time.
    pub fn take_write(&mut self) -> Option<Write> {
        let (ledger, head) = (self.ledger.filter(|_| self.writing.is_none())?, self.chain.head());
        let restores = self.awaited.take_if(|checkpoint| checkpoint.link.number <= head.number);
        if self.unwritten.is_empty() && self.mended.is_empty() && restores.is_none() {
            return None;
        }
        let own = || {
            (self.weight_to_checkpoint == 0)
                .then(|| (self.mirror.head(), self.mirror.state().checkpoint().into()))
        };
        let state: Option<(Link, _)> = restores.as_ref().map(|it| (it.link, it.state.clone())).or_else(own);
        let allowed =
            state.as_ref().map_or(self.weight_to_checkpoint, |(_, state)| CHECKPOINT_WEIGHT.max(state.len()));
        self.weight_to_checkpoint = allowed.saturating_sub(std::mem::take(&mut self.unwritten_weight));
        let mut slots = std::mem::take(&mut self.unwritten);
        self.writing = Some(Writing { ledger, slots: slots.clone(), restores });
        slots.append(&mut self.mended);
        Some(Write::of_copy(ledger, (head, &self.holes), slots, state))
    }

    pub fn on_synced(&mut self) {
        let Writing { ledger, slots, restores } = self.writing.take().expect("a write was under way");
        self.mirror.ledger = Some(ledger);
        let is_restored = restores.is_none_or(|it| self.mirror.restore(it.link, &it.state).is_ok());
        self.is_unreadable = self.is_unreadable || !is_restored || !apply(&mut self.mirror, &slots);
    }
}

/// Applies those that follow the mirror's head. It returns whether this release could read them.
fn apply(mirror: &mut Mirror, slots: &[Slot]) -> bool {
    slots.iter().all(|slot| slot.prev() != mirror.head() || mirror.apply(slot).is_ok())
}

fn weight(slot: &Slot) -> usize {
    SLOT_WEIGHT + slot.bytes().len()
}
