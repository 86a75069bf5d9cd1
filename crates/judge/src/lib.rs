//! Decides from reports and samples whether a flood is real. Nothing here does I/O or reads a clock.
//!
//! An [`Authenticator`] turns datagrams into [`Verified`] pages, and each goes to its region's [`RegionJudge`].
//! That holds the test of whole [`links`], which also gives the quorum that a clear needs, and a tracker for each
//! group that no one collector hears.

mod assignment;
mod authenticator;
mod entrances;
mod judges;
pub mod links;
mod owners;
mod queue;
mod reach;
mod region;
mod replays;
mod run_lease;
mod trackers;
mod unconfirmed;
mod weighing;

pub use assignment::Assignment;
pub use authenticator::{Authenticator, Reply, Verified};
pub use entrances::Entrances;
pub use judges::Judges;
pub use owners::{Owners, OwnersTurn, PageQueue, RelayedPage};
pub use queue::SampleQueue;
pub use region::{Output, RegionJudge, Vouched};
pub use weighing::{Samples, Turn, Weighed};
