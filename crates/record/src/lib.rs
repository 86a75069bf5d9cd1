//! What the log holds, and the state that follows from it.
//!
//! These types are stored and hashed, in postcard, so their layout never changes: a new kind of entry
//! is a new variant at the end. Readers are sent the types of `floodwatch_model::verdict` instead.

mod dismissals;
mod entry;
pub mod folded;
mod maintenance;
mod net_index;
mod orders;
mod past;
mod record;
mod region;
mod state;
mod stored_order;
mod targets;
mod version;

pub use dismissals::{Dismissals, MOST_DISMISSED};
pub use entry::{BadBytes, Entry, Revision};
pub use maintenance::{Absences, Rescheduling, Schedule, Window};
pub use net_index::NetIndex;
pub use orders::{Given, MOST_ROUTES, MOST_STANDING, OrderPick, OrderRank, Orders};
pub use past::{PastAction, PastActions, PastOrder};
pub use record::{Begin, Change, End, Key, Profile, Record, Summary, attack};
pub use region::{Head, MAX_SPANS, RegionState, Span};
pub use state::{RECOVERED_AT, Revised, Snapshot, State};
pub use targets::target_of;
pub use version::{ConfigChange, ConfigVersion};
