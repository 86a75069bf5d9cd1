//! Reads verdicts from a cluster.
//!
//! [`Client`] makes single requests. A [`Subscription`] follows two servers and merges what they say
//! in a [`Board`], which is pure. A [`Feed`] adds every verdict once and in order, and an [`AttackFeed`] the open
//! attacks. [`table`] draws them.

mod arrival;
mod attack_feed;
mod board;
mod body;
mod change;
pub mod cli;
pub mod clock;
mod connector;
mod error;
mod feed;
mod follower;
mod http;
mod knock;
mod lane;
mod orders;
mod prefix_copy;
mod restore;
mod seen;
mod standing_orders;
mod stream_clock;
mod subscription;
pub mod table;
pub mod words;

pub use arrival::{Arrival, Event};
pub use attack_feed::{AttackFeed, AttackUpdate, OpenAttacks, begun};
pub use board::{Board, is_confirmed};
pub use body::{taking_compression, text_of};
pub use connector::{Credentials, connector};
pub use error::Error;
pub use feed::{Feed, Update};
pub use follower::{Contents, Follower, RawEvent};
pub use http::Client;
pub use orders::take_newer;
pub use prefix_copy::PrefixCopy;
pub use seen::Seen;
pub use standing_orders::StandingOrders;
pub use subscription::Subscription;
