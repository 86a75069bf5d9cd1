//! What operators want to know beside the verdicts: what a flood is made of, how much of it the routers drop, and each
//! customer's [`traffic`].
//!
//! ```text
//! decoder --picks--> publisher <--watches, questions-- subscriber --> archive <--> other members' archives
//!  (in a collector or lone vantage) ----answers----> (in each server)
//! ```
//!
//! A server names the attacks that it wants watched, and later asks for their headers. Each sender answers from its own
//! samples. So no tracker has a part in it, and it works alike for whole cells, split cells and lone vantages. Nothing
//! here bears on a verdict, and all of it may be lost or late. Only [`archive`] and [`traffic::store`] do I/O.

pub mod archive;
pub mod effect;
pub mod pcap;
pub mod profile;
pub mod publisher;
pub mod rates;
pub mod series;
pub mod subscriber;
pub mod summary;
mod thinning;
pub mod traffic;
pub mod wire;

pub use floodwatch_model::header;
