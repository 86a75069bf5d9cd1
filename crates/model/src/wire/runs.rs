//! The bodies that carry runs to the servers, and their answers. Each is one value in postcard's encoding.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{DropReason, MAX_BODY};
use crate::names::{MAX_NAME_LEN, RegionName};
use crate::run::{
    Batch, Handover, Incarnation, Lane, MAX_SOURCE_PORTS, MAX_WITNESSES, Receipt, Run, SizeNow,
};
use crate::time::UnixMs;
use crate::unconfirmed::UnconfirmedSighting;

/// The most that the fields of a page take, apart from its region and the items of its lists.
const MAX_FIXED_BYTES: usize = 96;
/// The room in any page for the items of its lists. The longest run takes about half of it.
pub const ITEM_BYTES: usize = MAX_BODY - MAX_NAME_LEN - MAX_FIXED_BYTES;

/// What an owner sends to the servers about one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunsPage {
    pub region: RegionName,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    Batch(Batch),
    Sizes {
        sender: Incarnation,
        sizes: Vec<SizeNow>,
    },
    /// Asks for a receipt, and adds nothing to the log.
    Idle(Incarnation),
    /// These are for the judges. `sent_at` is the present by the clock that dated the sightings.
    Unconfirmed {
        sender: Incarnation,
        sent_at: UnixMs,
        sightings: Vec<UnconfirmedSighting>,
    },
}

/// What a server answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptPage {
    pub region: RegionName,
    pub receipt: Receipt,
    /// Those of the owner's groups, in turn.
    pub handovers: Vec<Handover>,
}

impl RunsPage {
    /// The runs of a batch that tells of new floods.
    pub fn new_runs(&self) -> &[Run] {
        match &self.news {
            News::Batch(batch) if batch.id.lane == Lane::New => &batch.runs,
            _ => &[],
        }
    }

    /// Its lists must fit [`ITEM_BYTES`].
    pub fn write(&self, body: &mut [u8]) -> usize {
        write(self, body)
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        read(body, |page: &Self| match &page.news {
            News::Batch(batch) => {
                batch.runs.iter().all(Run::is_well_formed)
                    && batch
                        .heartbeat
                        .watched
                        .iter()
                        .all(|watched| watched.period.from <= watched.period.until)
            }
            News::Sizes { .. } | News::Idle(_) => true,
            News::Unconfirmed { sightings, .. } => sightings
                .iter()
                .all(|it| it.victim == it.victim.trunc() && it.entrances.len() <= MAX_WITNESSES),
        })
    }

    /// A server must hold this against the key that sealed the page.
    pub fn sender(&self) -> Incarnation {
        match &self.news {
            News::Batch(batch) => batch.id.sender,
            News::Sizes { sender, .. } | News::Idle(sender) | News::Unconfirmed { sender, .. } => *sender,
        }
    }
}

impl ReceiptPage {
    /// Its handovers must fit [`ITEM_BYTES`].
    pub fn write(&self, body: &mut [u8]) -> usize {
        write(self, body)
    }

    pub fn read(body: &[u8]) -> Result<Self, DropReason> {
        let is_well_formed = |handover: &Handover| {
            handover.victim.is_none_or(|victim| victim == victim.trunc())
                && handover.source_ports.len() <= MAX_SOURCE_PORTS
                && handover.witnesses.len() <= MAX_WITNESSES
        };
        read(body, |page: &Self| page.handovers.iter().all(is_well_formed))
    }
}

/// How many bytes a value takes in a page, and in the ledger.
pub fn encoded_len(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect("it is plain data")
}

/// As many of the first items as fit one page.
pub fn page_of<T: Serialize>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    page_beside(0, items)
}

/// The same, for a page whose other items take so many bytes.
pub fn page_beside<T: Serialize>(mut bytes: usize, items: impl IntoIterator<Item = T>) -> Vec<T> {
    let fits = |item: &T| {
        bytes += encoded_len(item);
        bytes <= ITEM_BYTES
    };
    items.into_iter().take_while(fits).collect()
}

fn write(page: &impl Serialize, body: &mut [u8]) -> usize {
    postcard::to_slice(page, body).expect("a page lists no more than fits").len()
}

fn read<T: DeserializeOwned>(body: &[u8], is_well_formed: impl Fn(&T) -> bool) -> Result<T, DropReason> {
    match postcard::take_from_bytes(body) {
        Ok((page, [])) if is_well_formed(&page) => Ok(page),
        _ => Err(DropReason::Malformed),
    }
}
