//! Every customer's traffic, flood or not, in steps of 10 s.
//!
//! ```text
//! reading thread      evidence thread                 each member
//!     tally --counts--> statements --parts--> fetches --> sums --rows--> store <--> other members' stores
//! ```
//!
//! A reading thread adds every sample to its customer's count. Once its routers' watermarks have passed a step, a sender
//! closes one *statement* for each set of routers that share their collectors. A member takes one twin's statement for each
//! set, adds those up, and stores the step. Only [`store`] does I/O.

mod accounts;
pub(crate) mod blocks;
pub mod busiest;
pub(crate) mod fetches;
mod load;
pub mod series;
pub(crate) mod statements;
pub mod store;
mod sums;
pub(crate) mod tally;
pub mod wire;

use floodwatch_model::ids::CustomerId;
use serde::{Deserialize, Serialize};

pub use self::load::Load;
pub use self::statements::Heard;
pub use self::sums::Row;

/// The length of the finest steps. Steps are numbered from the Unix epoch.
pub const STEP_MS: u64 = 10_000;
/// Senders and servers hold this many steps in memory.
const HELD_STEPS: u64 = crate::wire::REACH.as_millis() as u64 / STEP_MS;

/// Whose traffic it is: the first half of a [`CustomerId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Account(pub [u8; 8]);

impl Account {
    /// All protected addresses together.
    pub const ALL: Self = Self([0; 8]);
    const NO_CUSTOMER: Self = Self([0xff; 8]);

    pub fn of(customer: &str) -> Self {
        Self(*CustomerId::of(customer).0.first_chunk().expect("an id is longer"))
    }
}

/// The steps that a span of Unix milliseconds overlaps, each with its share of the span.
#[inline]
fn steps_of(from_ms: u64, until_ms: u64) -> impl Iterator<Item = (u64, f64)> {
    let until_ms = until_ms.max(from_ms + 1);
    (from_ms / STEP_MS..until_ms.div_ceil(STEP_MS)).map(move |step| {
        let overlap_ms = until_ms.min((step + 1) * STEP_MS) - from_ms.max(step * STEP_MS);
        (step, overlap_ms as f64 / (until_ms - from_ms) as f64)
    })
}
