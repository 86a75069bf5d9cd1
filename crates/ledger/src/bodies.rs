//! The slots that ballots name, and their transfer in pieces that fit a datagram.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::slot::{Hash, MAX_BATCH, Slot};

/// Leaves room in a datagram for a tip and the header.
pub const PIECE_BYTES: usize = 768;
/// A full batch, and its members.
const MAX_PIECES: usize = MAX_BATCH / PIECE_BYTES + 8;
/// A few new floods, each with a long list of entrances.
const SHORT_PIECES: u16 = 8;
/// Pieces sent for one request.
pub const MAX_WANTED: usize = 256;
/// Each of six voters can name two bodies, in the open slot and in the next.
const MAX_BODIES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub number: u64,
    hash: Hash,
    index: u16,
    count: u16,
    bytes: Bytes,
}

impl Piece {
    pub fn count(slot: &Slot) -> u16 {
        slot.bytes().len().div_ceil(PIECE_BYTES) as u16
    }

    /// Whether sparing a copy of this body is worth a round trip when a piece is lost.
    pub fn is_long(slot: &Slot) -> bool {
        Self::count(slot) > SHORT_PIECES
    }

    pub fn of(slot: &Slot, index: u16) -> Option<Self> {
        let (count, start) = (Self::count(slot), usize::from(index) * PIECE_BYTES);
        let bytes = || slot.bytes().slice(start..slot.bytes().len().min(start + PIECE_BYTES));
        (index < count).then(|| Self {
            number: slot.number(),
            hash: slot.link().hash,
            index,
            count,
            bytes: bytes(),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Partial {
    number: u64,
    /// Empty until a piece tells us how many there are.
    pieces: Vec<Option<Bytes>>,
    missing: usize,
    /// Resends to let pass before asking again.
    rest: usize,
    asked: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bodies {
    whole: BTreeMap<Hash, Slot>,
    partial: BTreeMap<Hash, Partial>,
}

impl Bodies {
    pub fn get(&self, hash: &Hash) -> Option<&Slot> {
        self.whole.get(hash)
    }

    pub fn insert(&mut self, slot: Slot) {
        self.partial.remove(&slot.link().hash);
        self.whole.insert(slot.link().hash, slot);
    }

    fn partial(&mut self, number: u64, hash: Hash) -> &mut Partial {
        self.partial.entry(hash).or_insert(Partial {
            number,
            pieces: Vec::new(),
            missing: 0,
            rest: 0,
            asked: 0,
        })
    }

    pub fn on_piece(&mut self, Piece { number, hash, index, count, bytes }: Piece) {
        let count = usize::from(count);
        if self.whole.contains_key(&hash) || count > MAX_PIECES || bytes.len() > PIECE_BYTES {
            return;
        }
        let partial = self.partial(number, hash);
        if partial.pieces.is_empty() {
            (partial.pieces, partial.missing) = (vec![None; count], count);
        }
        let Some(piece @ None) = partial.pieces.get_mut(usize::from(index)) else { return };
        *piece = Some(bytes);
        partial.missing -= 1;
        // The rest may be right behind it.
        partial.rest = 1;
        if partial.missing == 0 {
            let pieces: Vec<&[u8]> = partial.pieces.iter().flatten().map(|piece| &piece[..]).collect();
            let slot = Slot::decode(pieces.concat().into());
            self.partial.remove(&hash);
            slot.into_iter().for_each(|slot| self.insert(slot));
        }
    }

    /// Call it at each resend for a body that is needed. Gives how often it was asked for before, and the
    /// pieces to ask for now. The more they are, the longer until the next request.
    pub fn take_request(&mut self, number: u64, hash: Hash) -> Option<(usize, Vec<u16>)> {
        let partial = self.partial(number, hash);
        if partial.rest > 0 {
            partial.rest -= 1;
            return None;
        }
        let missing = (0..).zip(&partial.pieces).filter(|(_, piece)| piece.is_none());
        let pieces: Vec<u16> = missing.map(|(index, _)| index).take(MAX_WANTED).collect();
        partial.rest = if pieces.is_empty() { 3 } else { pieces.len() / 32 };
        partial.asked += 1;
        Some((partial.asked - 1, pieces))
    }

    pub fn drop_decided(&mut self, head: u64) {
        self.whole.retain(|_, slot| slot.number() > head);
        self.partial.retain(|_, partial| partial.number > head);
    }

    pub fn is_full(&self) -> bool {
        self.whole.len() + self.partial.len() > MAX_BODIES
    }

    pub fn retain(&mut self, is_named: impl Fn(&Hash) -> bool) {
        self.whole.retain(|hash, _| is_named(hash));
        self.partial.retain(|hash, _| is_named(hash));
    }
}
