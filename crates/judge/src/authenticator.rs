//! The check that a datagram came from the holder of a key on a roster.

use floodwatch_model::keys::{FleetSecret, Sender, SenderKey};
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Header, Kind, MAX_LEN, Room};
use rustc_hash::FxHashMap;

use crate::Assignment;

/// The keys of those who report to one server.
pub struct Authenticator {
    // Only the configuration inserts, so a fast hash is safe against chosen collisions.
    holders: FxHashMap<(Sender, u16, CellTag), Holder>,
    judges_seed: u64,
}

pub(crate) struct Holder {
    pub(crate) key: SenderKey,
    region: u32,
    pub(crate) source: u32,
}

/// A page whose sender is known. Only an [`Authenticator`] makes one.
pub struct Verified<'a> {
    pub(crate) holder: &'a Holder,
    pub(crate) header: Header,
    pub(crate) body: &'a [u8],
    pub(crate) judges_seed: u64,
}

/// All that it takes to answer a page.
#[derive(Clone)]
pub struct Reply {
    key: SenderKey,
    header: Header,
}

impl Reply {
    /// Sorts one sender's pages as they were sent.
    pub(crate) fn order(&self) -> (UnixMs, u32) {
        (self.header.stamp, self.header.sequence)
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.header.is_urgent
    }

    /// For an answer that bears its own time, in place of the page's.
    pub(crate) fn stamped(&self, stamp: UnixMs) -> Self {
        Self { key: self.key.clone(), header: Header { stamp, ..self.header } }
    }

    pub fn seal<'a>(
        &self,
        kind: Kind,
        buffer: &'a mut [u8; MAX_LEN],
        body: impl FnOnce(&mut [u8]) -> usize,
    ) -> &'a [u8] {
        Header { kind, asks_for_note: false, ..self.header }.seal(&self.key, buffer, body)
    }
}

impl Verified<'_> {
    /// By its sender's clock.
    pub fn stamp(&self) -> UnixMs {
        self.header.stamp
    }

    pub fn sender(&self) -> Sender {
        self.holder.key.sender
    }

    pub fn reply(&self) -> Reply {
        Reply { key: self.holder.key.clone(), header: self.header }
    }

    /// A place among the assignments that the authenticator was given.
    pub fn region(&self) -> usize {
        self.holder.region as usize
    }

    /// Whether it is for the judge's owners.
    pub fn is_relayed(&self) -> bool {
        matches!(self.header.kind, Kind::Relayed | Kind::RelayedWithLinks | Kind::Recalled)
    }

    /// Whether the judge should be polled now, and not at its next step.
    pub fn is_urgent(&self) -> bool {
        self.header.is_urgent
    }
}

impl Authenticator {
    pub fn new(assignments: &[Assignment], secret: &FleetSecret) -> Self {
        let mut holders = FxHashMap::default();
        for (region, assignment) in (0..).zip(assignments) {
            for (place, source) in (0..).zip(&assignment.sources) {
                for &generation in &source.generations {
                    let (key, cell) = match source.sender {
                        Sender::Vantage(vantage) => {
                            (secret.key(vantage, generation).into(), CellTag::default())
                        }
                        Sender::Collector(collector) => (
                            secret.collector_key(collector, generation).into(),
                            CellTag::of(&assignment.cells[source.cell].name),
                        ),
                    };
                    holders.insert((source.sender, generation, cell), Holder { key, region, source: place });
                }
            }
        }
        Self { holders, judges_seed: secret.judges_seed() }
    }

    /// Forgets the keys that a later revision has taken from their senders.
    pub fn withdraw_keys(&mut self, later: &Topology) {
        let collectors = FxHashMap::from_iter(later.collectors().iter().map(|it| (it.id, &it.keys)));
        self.holders.retain(|(sender, generation, _), _| {
            let keys = match sender {
                Sender::Vantage(vantage) => later.seat(*vantage).map(|(_, seat)| &seat.keys),
                Sender::Collector(collector) => collectors.get(collector).copied(),
            };
            keys.is_none_or(|keys| keys.contains(generation))
        });
    }

    pub fn open<'a>(&'a self, datagram: &[u8], room: &'a mut Room) -> Result<Verified<'a>, DropReason> {
        let envelope = Envelope::parse(datagram)?;
        let Envelope { sender, generation, header, .. } = envelope;
        let holder = self.holders.get(&(sender, generation, header.cell)).ok_or(DropReason::UnknownKey)?;
        let body = envelope.open(&holder.key, room)?;
        let page = Verified { holder, header, body, judges_seed: self.judges_seed };
        // A note that is sent back to a judge has a right tag.
        (page.is_relayed() || matches!(header.kind, Kind::Links | Kind::Runs | Kind::Spells))
            .then_some(page)
            .ok_or(DropReason::Malformed)
    }
}
