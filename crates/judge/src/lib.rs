//! Decides from reports and samples whether a flood is real. Nothing here does I/O or reads a clock.
//!
//! An [`Authenticator`] turns datagrams into [`Verified`] pages, and each goes to its region's [`RegionJudge`].
//! That holds the test of whole [`links`], which also gives the quorum that a clear needs, and the [`Owners`] of the
//! groups that no one collector hears, whose senders relay their samples.

mod assignment;
mod authenticator;
mod entrances;
mod judges;
pub mod links;
mod owners;
mod region;
mod replays;
mod unconfirmed;

pub use assignment::Assignment;
pub use authenticator::{Authenticator, Reply, Verified};
pub use entrances::{AttackEntrances, Entrances};
pub use judges::Judges;
pub use owners::{Owners, OwnersTurn, PageQueue, RelayedPage};
pub use region::{Output, RegionJudge, Vouched};
