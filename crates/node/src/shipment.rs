//! What a server sends to a hub: every slot as it is stored, and the statuses after the newest.

use floodwatch_ledger::{LedgerId, Link, Slot, page};
use floodwatch_model::status::Statuses;
use serde::{Deserialize, Serialize};

use crate::feed::Feed;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shipment {
    pub ledger: LedgerId,
    /// Whether a majority of that ledger stands behind the server.
    pub is_confirmed: bool,
    /// The server's newest slot.
    pub head: Link,
    /// They follow each other, and those of the shipment before.
    #[serde(with = "in_base64")]
    pub slots: Vec<Slot>,
    /// As of `head`. None while slots before that are still to be sent.
    pub statuses: Option<Statuses>,
}

/// One hub's stream. Like a subscriber it pulls from the newest feed, so nothing is queued for it.
#[derive(Debug)]
pub struct Shipper {
    /// The number of the last slot that the hub has, or has been sent.
    sent: u64,
    /// That of the feed whose statuses were sent last.
    version: Option<u64>,
}

#[derive(Debug)]
pub enum ShipperStep {
    Send(Shipment),
    /// Read the slots that follow this one from the store, and give them to [`Shipper::ship`].
    Load {
        after: u64,
    },
    /// Wait for a newer feed.
    Wait,
}

impl Shipper {
    pub fn after(slot: u64) -> Self {
        Self { sent: slot, version: None }
    }

    pub fn step(&mut self, feed: &Feed) -> ShipperStep {
        let unsent = self.sent.saturating_add(1)..=feed.tail.head;
        let is_behind = !unsent.is_empty();
        let slots = page(unsent.map_while(|number| Some(feed.tail.slot(number)?.slot.clone())));
        match (is_behind, slots.is_empty()) {
            (true, true) => ShipperStep::Load { after: self.sent },
            (false, _) if self.version == Some(feed.version) => ShipperStep::Wait,
            _ => self.ship(feed, slots).map_or(ShipperStep::Wait, ShipperStep::Send),
        }
    }

    /// None until the server has joined a ledger.
    pub fn ship(&mut self, feed: &Feed, mut slots: Vec<Slot>) -> Option<Shipment> {
        let ledger = feed.ledger?;
        slots.retain(|slot| slot.number() <= feed.tail.head);
        self.sent = slots.last().map_or(self.sent, Slot::number);
        self.version = (self.sent >= feed.tail.head).then_some(feed.version);
        let statuses = self.version.map(|_| Statuses::clone(&feed.statuses));
        Some(Shipment { ledger, is_confirmed: feed.confirmed, head: feed.link(), slots, statuses })
    }
}

mod in_base64 {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use floodwatch_ledger::Slot;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(slots: &[Slot], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(slots.iter().map(|slot| BASE64_STANDARD.encode(slot.bytes())))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Slot>, D::Error> {
        let decode = |text: String| {
            Slot::decode(BASE64_STANDARD.decode(text).map_err(Error::custom)?.into()).map_err(Error::custom)
        };
        Vec::<String>::deserialize(from)?.into_iter().map(decode).collect()
    }
}
