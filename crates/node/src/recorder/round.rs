//! What the node and its recorder hand each other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use floodwatch_ledger::LedgerId;
use floodwatch_model::attack::VictimNews;
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{ReceiptPage, RunsPage};
use floodwatch_record::{Entry, State};

use crate::action::Action;
use crate::clock::Time;
use crate::lease::Debt;
use crate::message::Item;
use crate::region::{Contact, Source};

/// All that has come for the recorder since its last round.
#[derive(Clone, Debug)]
pub struct Round {
    /// In the order of their arrival, each with the time of that.
    pub(crate) inputs: Vec<Input>,
    pub(crate) context: Context,
}

#[derive(Clone, Debug)]
pub(crate) enum Input {
    Applied(Mono, Entry),
    Restored(Mono, Box<State>),
    /// The floods that began from `distrusted_since` on were found under a configuration that was not in force.
    Configured {
        now: Mono,
        topology: Arc<Topology>,
        distrusted_since: Option<UnixMs>,
    },
    /// The calm that this server has heard was found under such a configuration.
    CalmIsVoid,
    QuorumIsBack,
    PeerIsBack(Time, ServerName),
    /// These bytes of an [`Action::Keep`] are durable.
    Kept(Bytes),
    Finding(Time, Source, Finding),
    Victims(Time, Source, VictimNews),
    Tracked(Time, TrackerNews),
    /// With the stamp in its header.
    Runs(Time, UnixMs, RunsPage),
    /// A peer's news. Unless it `is_current`, its floods and its calm do not count.
    Page {
        time: Time,
        from: ServerName,
        source: Source,
        items: Arc<[Item]>,
        is_current: bool,
    },
}

/// What the node knew when it handed the round over.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub time: Time,
    pub source: Source,
    pub ledger: Option<LedgerId>,
    /// The number of the last slot among the inputs so far.
    pub slot: u64,
    pub contact: Contact,
    pub is_voting: bool,
    pub is_confirmed: bool,
    pub is_ready: bool,
    /// Set if a tick has passed since the last round, with the cells that only cached flows keep from calm.
    pub tick: Option<BTreeSet<CellName>>,
    pub proposing: Proposing,
    /// The other members, and how many of them make a majority with this one. None if it may propose no verdict.
    pub jury: Option<(Vec<ServerName>, usize)>,
}

/// Whether the round ends with an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proposing {
    No,
    /// If the round brings a flood that should not wait for the next tick.
    IfUrgent,
    Yes,
}

impl Proposing {
    pub(super) fn is_due(self, is_urgent: bool) -> bool {
        self == Self::Yes || self == Self::IfUrgent && is_urgent
    }
}

/// What came of a round. Give it to [`crate::Node::on_outcome`].
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub(crate) actions: Vec<Action>,
    /// What each peer that is back must hear first.
    pub(crate) greetings: Vec<(ServerName, Vec<Item>)>,
    pub(crate) urgent_for_all: Vec<Item>,
    pub(crate) urgent_for_voters: Vec<Item>,
    pub(crate) tick_news: Option<TickNews>,
    pub(crate) receipts: Vec<ReceiptPage>,
    pub(crate) offer: Option<Offer>,
    pub(crate) debts: BTreeMap<RegionName, Debt>,
}

impl Outcome {
    /// For a shell that sends them from the recorder's thread. Any that stay come out of [`crate::Node::take_receipts`].
    pub fn take_receipts(&mut self) -> Vec<ReceiptPage> {
        std::mem::take(&mut self.receipts)
    }
}

/// The recorder's part of a tick.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickNews {
    pub for_all: Vec<Item>,
    pub for_voters: Vec<Item>,
    pub keep: Option<Bytes>,
}

/// The verdicts that should follow a slot. It takes the place of the last offer, also if it has none.
#[derive(Clone, Debug)]
pub(crate) struct Offer {
    pub after_slot: u64,
    pub entries: Vec<OfferedEntry>,
    /// When the recorder wants to be asked again, if before the next tick.
    pub next_turn: Option<Mono>,
}

#[derive(Clone, Debug)]
pub(crate) struct OfferedEntry {
    pub bytes: Bytes,
    pub begins: u32,
}

impl From<Entry> for OfferedEntry {
    fn from(entry: Entry) -> Self {
        let begins = entry.verdict().map_or(0, |record| record.began.len() as u32);
        Self { bytes: entry.encode().into(), begins }
    }
}
