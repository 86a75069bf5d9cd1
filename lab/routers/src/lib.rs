//! Plays routers that export realistic traffic.
//!
//! A [`Carrier`] is the routers and customers of a scenario. A [`Script`] is all the traffic that crosses
//! them, and the truth about it. A [`Player`] samples that traffic at any range of the routers, and hands
//! back their datagrams. Nothing here opens a socket, reads a clock, or knows how floods are detected.

mod carrier;
mod draw;
mod elephants;
mod export;
mod filters;
pub mod packet;
mod player;
mod roles;
mod script;
pub mod shape;
mod stream;
pub mod traffic;
mod truth;
mod vectors;

pub use carrier::{BackOff, Carrier, Customer, Router};
pub use draw::Draw;
pub use filters::Filters;
pub use player::{Datagram, FRAME_S, Player};
pub use script::Script;
pub use truth::{Event, EventKind, TrueAttack};

/// The calm after a scenario, in which its last attacks can end.
pub const SETTLE_S: f64 = 25.0;
