//! Collectors leave their baselines with the servers, for any collector that starts, returns or gains routers.
//!
//! They travel as the texts of [`parts`](crate::parts) do. A server files them by their heading.

use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_tables::Blob;
use serde::{Deserialize, Serialize};

use crate::parts::Summary;

/// Of the heading, and of what follows it.
const FORMAT: u8 = 1;
pub const MAX_DEPOSIT_BYTES: u32 = 64 << 20;
/// So many fit in an answer.
pub const LABELS_PER_PAGE: usize = 24;

/// A deposit begins with this, and goes on with the baselines of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    format: u8,
    pub learned_until: UnixMs,
    pub routers: Vec<VantageId>,
}

/// Names a deposit that can be fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub learned_until: UnixMs,
    pub text: Summary,
}

/// Each of the `routers` has the date of its baselines.
pub fn deposit_of(routers: &[(VantageId, UnixMs)], baselines: &impl Serialize) -> (Heading, Blob) {
    let (routers, dates): (_, Vec<_>) = routers.iter().copied().unzip();
    let heading = Heading::new(dates.into_iter().max().unwrap_or_default(), routers);
    let deposit = Blob::encode(&(&heading, baselines));
    (heading, deposit)
}

impl Heading {
    pub fn new(learned_until: UnixMs, routers: Vec<VantageId>) -> Self {
        Self { format: FORMAT, learned_until, routers }
    }

    pub fn of(deposit: &Blob) -> Option<Self> {
        postcard::from_bytes(deposit.bytes()).ok().filter(|heading: &Self| heading.format == FORMAT)
    }
}
