//! Scenarios, synthetic traffic and liars.
//!
//! A [`Scenario`] is a file. A [`World`] is what follows from its seed: cells, rosters, and the truth
//! about its floods. A [`Fleet`] plays any range of that world's vantages through the real reporter,
//! and hands back datagrams. Nothing here opens a socket or reads a clock.

mod common;
mod crew;
mod draw;
mod feed;
mod fleet;
mod layout;
mod liar;
pub mod scenario;
mod schedule;
mod script;
mod search;
mod senders;
mod site;
mod station;
mod traffic;
mod world;

pub use floodwatch_score::WARM_UP;

pub use common::{Datagram, true_clocks};
pub use fleet::Fleet;
pub use scenario::Scenario;
pub use schedule::{Schedule, Spell};
pub use script::share_of;
pub use senders::{body_of, parts_of_link_page};
pub use traffic::{SLOT, Spike};
pub use world::{TrueFlood, World, fits};
