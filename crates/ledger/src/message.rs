//! What servers tell each other. Any message may be lost, repeated or overtaken.

use std::collections::BTreeSet;

use floodwatch_model::names::ServerName;
use serde::{Deserialize, Serialize};

use crate::ballot::Tip;
use crate::bodies::Piece;
use crate::clocks::Stamp;
use crate::durable::Checkpoint;
use crate::gaps::Lack;
use crate::incarnations::Incarnations;
use crate::members::LedgerId;
use crate::reads::ReadId;
use crate::slot::{Hash, Link, Slot};

/// Those that a commit or a read waits for fit in a datagram. History, checkpoints and welcomes may not.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// None from a server with an empty disk.
    pub(crate) ledger: Option<LedgerId>,
    pub(crate) stamp: Stamp,
    pub(crate) lives: Incarnations,
    pub(crate) body: Body,
}

impl Message {
    /// The answer may be a whole checkpoint.
    pub fn asks_for_slots(&self) -> bool {
        matches!(self.body, Body::Fetch { .. })
    }
}

/// What a model checker needs, to bound its search.
#[cfg(feature = "planted")]
impl Message {
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Beat(_))
    }

    /// The round that it promises, if any.
    pub fn round(&self) -> Option<u32> {
        let Body::Tip { tip, .. } = &self.body else { return None };
        Some(tip.promised?.round)
    }
}

/// A `nonce` is drawn at each start, so that no answer to an earlier process is taken for this one's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    Beat(Beat),
    /// A running server's synced state, with the bodies that fit and that the receiver may lack.
    Tip {
        tip: Tip,
        body: Option<Slot>,
    },
    Piece(Piece),
    /// Asks for pieces of a body: for the first ones, if none is listed.
    Want {
        hash: Hash,
        pieces: Vec<u16>,
    },
    /// `head` is the number of the reader's. The round's challenge is mixed into `nonce`.
    Read {
        nonce: u64,
        id: ReadId,
        head: u64,
    },
    /// See [`Tip::reach`]. It `confirms` the reader's head if it reaches that far.
    Reach {
        nonce: u64,
        id: ReadId,
        head: Link,
        reach: u64,
        confirms: bool,
    },
    /// With a `pass`, it is part of a roll call.
    Join {
        nonce: u64,
        pass: Option<u64>,
    },
    /// `roll` has the pass, and the sender's own nonce.
    Welcome {
        nonce: u64,
        roll: Option<(u64, u64)>,
        welcome: Welcome,
    },
    /// Asks for the slots after this one, or else a checkpoint. Nothing shows that a checkpoint continues our
    /// history, so only a voter at work sends one, unless the asker `is_stranded`: it cannot start without.
    Fetch {
        after: u64,
        is_stranded: bool,
    },
    Slots(Vec<Slot>),
    Checkpoint(Checkpoint),
    /// Asks for stored slots, from the last backwards.
    Fill {
        first: u64,
        last: u64,
    },
    /// In ascending order, up to `last`. It is empty if the sender lacks that one.
    Page {
        last: u64,
        slots: Vec<Slot>,
    },
}

/// What each server tells every other at each tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Beat {
    pub head: Link,
    /// The number of the head on its disk.
    pub synced: u64,
    /// It has recovered, and its disk takes writes.
    pub fit: bool,
    /// It has recovered, and is a voter.
    pub voting: bool,
    /// An empty server takes up the sender's ledger when this many servers offer it.
    pub offers_needed: Option<u8>,
    /// Only from a server that has no ledger.
    pub blank: Option<Blank>,
    /// The history that is not on its disk.
    pub missing: Lack,
    /// It has copied all that the members kept beside the log when its head was this slot.
    pub copied_at: Option<u64>,
    /// The members that it has not heard to be fit for a minute.
    pub silent: BTreeSet<ServerName>,
}

/// What a server brings to a founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blank {
    pub nonce: u64,
    pub has_token: bool,
}

/// A server's synced promises, for one that is starting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Welcome {
    pub running: bool,
    pub joined: bool,
    pub tip: Tip,
    pub bodies: Vec<Slot>,
}
