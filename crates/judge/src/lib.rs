//! Decides from reports and claims whether a flood is real. Nothing here does I/O or reads a clock.
//!
//! An [`Authenticator`] turns datagrams into [`Verified`] pages, and each goes to its region's
//! [`RegionJudge`]. That holds two tests: [`victims`] for floods on one address or prefix, and [`links`] for
//! floods that move a cell's whole links, and for the quorum that a clear needs.

mod assignment;
mod authenticator;
mod entrances;
mod judges;
pub mod links;
mod region;
mod replays;
mod trackers;
mod twins;
mod unconfirmed;
mod unheard;
pub mod victims;

pub use assignment::Assignment;
pub use authenticator::{Authenticator, Reply, Verified};
pub use entrances::Entrances;
pub use judges::Judges;
pub use region::{Output, RegionJudge, Vouched};
