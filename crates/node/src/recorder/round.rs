//! What the node and its recorder hand each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use floodwatch_ledger::{LedgerId, Link, Slot};
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::run::TrackerNews;
use floodwatch_model::time::{Mono, UnixMs};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::runs::{ReceiptPage, RunsPage};
use floodwatch_record::folded::VictimEdit;
use floodwatch_record::{Entry, State};
use floodwatch_runs::LedgerView;

use crate::attacks::OpenAttacks;
use crate::clock::Time;
use crate::held::HeldBatches;
use crate::lease::Owed;
use crate::message::{Item, Source};
use crate::scribe::ScribeTask;

/// All that has come for the recorder since its last round.
#[derive(Clone, Debug)]
pub struct Round {
    /// In the order of their arrival, each with the time of that.
    pub(crate) inputs: Vec<Input>,
    pub(crate) context: Context,
}

#[derive(Clone, Debug)]
pub(crate) enum Input {
    Applied(Mono, Slot),
    Restored(LedgerId, Link, Box<State>),
    CheckpointIsDue,
    /// The versions from before this start, and when each was replaced.
    Remembered(Vec<(Arc<Topology>, UnixMs)>),
    Configured {
        now: Mono,
        topology: Arc<Topology>,
        /// When the ledger put it in force.
        since: UnixMs,
        /// When the ledger replaced the version that this server ran, if it knows.
        ended_at: Option<UnixMs>,
    },
    /// The calm that this server has heard was found under a configuration that was not in force.
    CalmIsVoid,
    PeerIsBack(ServerName),
    Finding(Time, Source, Finding),
    Tracked(Time, TrackerNews),
    /// With the stamp in its header.
    Runs(Time, UnixMs, RunsPage),
    /// From a peer that runs the configuration in force.
    PeersNews(Time, Arc<[Item]>),
}

/// What the node knew when it handed the round over.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub time: Time,
    pub source: Source,
    pub ledger: Option<LedgerId>,
    /// The number of the last slot among the inputs so far.
    pub slot: u64,
    pub is_voting: bool,
    pub is_confirmed: bool,
    pub is_ready: bool,
    /// Since the last round.
    pub has_ticked: bool,
    pub proposing: Proposing,
    /// Whether it may propose a verdict.
    pub may_fold: bool,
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
    /// What each peer that is back must hear first.
    pub(crate) greetings: Vec<(ServerName, Vec<Item>)>,
    pub(crate) urgent_for_all: Vec<Item>,
    pub(crate) urgent_for_voters: Vec<Item>,
    pub(crate) tick_news: Option<TickNews>,
    pub(crate) receipts: Vec<ReceiptPage>,
    pub(crate) views: Vec<LedgerView>,
    pub(crate) offer: Option<Offer>,
    pub(crate) held: Arc<HeldBatches>,
    /// None unless the round has brought a slot.
    pub(crate) open: Option<OpenAttacks>,
    pub(crate) checkpoint: Option<ScribeTask>,
    pub(crate) owed: BTreeMap<RegionName, Owed>,
    /// Whether the ledger has stopped taking the runs of this server's judges.
    pub(crate) is_stalled: bool,
}

impl Outcome {
    /// The victims whose attacks would begin if its offer were chosen.
    pub fn offered_victims(&self) -> Vec<String> {
        let offered = self.offer.iter().flat_map(|offer| &offer.entries).filter(|entry| entry.begins > 0);
        let entries: Vec<_> = offered.filter_map(|entry| Entry::decode(&entry.bytes).ok()).collect();
        let begins = entries.iter().filter_map(Entry::verdict).flat_map(|record| &record.began);
        begins.filter_map(|begin| Some(begin.victim?.to_string())).collect()
    }

    /// For a shell that sends them from the recorder's thread. Any that stay come out of [`crate::Node::take_receipts`].
    pub fn take_receipts(&mut self) -> Vec<ReceiptPage> {
        std::mem::take(&mut self.receipts)
    }

    /// Likewise, in place of [`crate::Node::take_ledger_views`].
    pub fn take_ledger_views(&mut self) -> Vec<LedgerView> {
        std::mem::take(&mut self.views)
    }

    /// Likewise, in place of [`crate::Node::open_attacks`]. [`OpenAttacks::with_sizes`] adds their sizes now.
    pub fn take_open_attacks(&mut self) -> Option<OpenAttacks> {
        self.open.take()
    }
}

/// The recorder's part of a tick.
#[derive(Clone, Debug, Default)]
pub(crate) struct TickNews {
    pub for_all: Vec<Item>,
    pub keep: Option<floodwatch_runs::Write>,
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
    /// Whether a clear may wait for it: it ends an attack, brings its end nearer, or is a region's first verdict.
    pub is_closing: bool,
}

impl From<Entry> for OfferedEntry {
    fn from(entry: Entry) -> Self {
        let begins = entry.verdict().map_or(0, |record| record.began.len() as u32);
        let closes = |edit: &VictimEdit| match edit {
            VictimEdit::Removed => true,
            VictimEdit::Changed { put, .. } => put.iter().any(|held| !held.run.is_active()),
        };
        let is_closing = entry.verdict().is_some_and(|record| !record.ended.is_empty() || record.seq == 1)
            || matches!(&entry, Entry::Folded(fold) if fold.victims.iter().any(|(_, edit)| closes(edit)));
        Self { bytes: entry.encode().into(), begins, is_closing }
    }
}
