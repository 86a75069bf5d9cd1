//! What servers say to each other. Any message may be lost, repeated or late.

use std::sync::Arc;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::finding::Finding;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::UnixMs;
use floodwatch_model::unconfirmed::UnconfirmedSighting;
use floodwatch_model::view::CellView;
use floodwatch_model::wire::runs::RunsPage;
use floodwatch_record::{ConfigVersion, Given};
use serde::{Deserialize, Serialize};

use crate::clock::Stamp;
use crate::views::States;

/// What the items of one message may weigh. With the rest it then fits a datagram of 1,200 bytes.
pub(crate) const PAGE_BYTES: usize = 1100;
/// About what a message weighs without its items.
const HEAD_BYTES: usize = 52;

/// Encoded with postcard. Any change needs a new version of the links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) stamp: Stamp,
    pub(crate) body: Body,
}

impl Message {
    /// The answer may be a whole checkpoint.
    pub fn asks_for_slots(&self) -> bool {
        matches!(&self.body, Body::Log(message) if message.asks_for_slots())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "half of all messages are the log's")]
pub(crate) enum Body {
    /// Sent to each member in every tick, and to learners in every second. It must stay first: the backlog reads its number.
    News(Page),
    /// New floods, which wait for nothing.
    Urgent(Page),
    /// An operator's order.
    Order(Page),
    Log(floodwatch_ledger::Message),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    /// Whether the sender has caught up with the ledger.
    pub is_ready: bool,
    /// The sender's best estimate of the time.
    pub said: UnixMs,
    /// The number of the schedule of maintenance that its judges know.
    pub schedule: u64,
    /// The number of the configuration's version that they run.
    pub revision: u64,
    /// The first bytes of the id of the sender's ledger, if it holds one.
    pub ledger: Option<[u8; 3]>,
    pub items: Arc<[Item]>,
}

/// When a server passed on its judge's word, and which schedule of maintenance it knew.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub said: UnixMs,
    pub schedule: u64,
}

/// Each stands alone, and whatever matters is said again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Item {
    Finding(Finding),
    Unconfirmed(RegionName, Vec<Unconfirmed>),
    View(CellView),
    /// One of the equal parts of a cell's roster, by its number.
    States(CellName, u32, States),
    /// An operator's order, for the cell's judges, and whether it holds even under an alarm.
    Relearn(CellName, bool),
    /// An operator's order, for the members to propose.
    Revision(ConfigVersion),
    /// An operator's order to the controllers, for the members to propose.
    Given(Given, Option<u64>),
    /// Likewise, a new schedule.
    Maintenance(floodwatch_record::Rescheduling),
    /// An owner's page with its stamp, for the servers that may not hear that owner.
    Runs(UnixMs, RunsPage),
    /// An unconfirmed flood in full, for the history of the servers that do not judge its cell.
    Sighting(RegionName, UnconfirmedSighting),
}

impl Item {
    /// Whether it counts only if its judge knew the routers and keys that are in force.
    pub(crate) fn rests_on_a_roster(&self) -> bool {
        matches!(self, Self::Runs(..) | Self::Finding(_))
    }
}

impl Message {
    /// Whether it is routine news, which should give way to the rest on a busy link.
    pub fn may_wait(&self) -> bool {
        matches!(self.body, Body::News(_))
    }

    pub fn is_for_the_log(&self) -> bool {
        matches!(self.body, Body::Log(_))
    }

    /// News as messages of about `bytes` that each stand alone, for a link that loses packets.
    pub fn split(&self, bytes: usize) -> Vec<Self> {
        let (page, body): (_, fn(Page) -> Body) = match &self.body {
            Body::News(page) => (page, Body::News),
            Body::Urgent(page) => (page, Body::Urgent),
            Body::Order(_) | Body::Log(_) => return vec![self.clone()],
        };
        let part = |items| Self { stamp: self.stamp, body: body(Page { items, ..*page }) };
        paginate(page.items.iter().cloned(), bytes.saturating_sub(HEAD_BYTES)).into_iter().map(part).collect()
    }

    /// Whether a link may send it twice on purpose. An operator's order would take effect twice.
    pub fn may_repeat(&self) -> bool {
        !matches!(self.body, Body::Order(_))
    }
}

/// Packs items into as many messages' worth as they need, in order, and into one at least.
pub(crate) fn paginate(items: impl IntoIterator<Item = Item>, bytes: usize) -> Vec<Arc<[Item]>> {
    let (mut pages, mut page, mut room) = (Vec::new(), Vec::new(), bytes);
    for item in items {
        let size = postcard::experimental::serialized_size(&item).expect("items are plain data");
        if size > room && !page.is_empty() {
            pages.push(page.drain(..).collect());
            room = bytes;
        }
        room = room.saturating_sub(size);
        page.push(item);
    }
    pages.push(page.into());
    pages
}
