//! Scenarios, synthetic traffic and liars.
//!
//! A [`Scenario`] is a file. A [`World`] is what follows from its seed: cells, rosters, and the truth
//! about its floods. A [`Fleet`] plays any range of that world's vantages through the real reporter,
//! and hands back datagrams. Nothing here opens a socket or reads a clock.

mod crew;
mod draw;
mod fleet;
mod liar;
pub mod scenario;
mod schedule;
mod script;
mod search;
mod traffic;
mod world;

pub use floodwatch_detect::WARM_UP;

pub use fleet::{Datagram, Fleet, Share};
pub use scenario::Scenario;
pub use schedule::{Schedule, Spell};
pub use script::share_of;
pub use search::now as true_clocks;
pub use traffic::Spike;
pub use world::{TrueFlood, World, fits};
