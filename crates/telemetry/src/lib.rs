//! What operators want to know beside the verdicts: what a flood is made of, and what traffic there is outside an alarm.
//!
//! ```text
//! weigher --tape--> publisher <--requests-- subscriber --> archive <--> other servers' archives
//!  (in a collector or lone vantage) ---items--> (in each server)
//! ```
//!
//! A server asks for what it wants, and each sender answers from its own samples. So the tracker knows nothing of all
//! this, and it works alike for whole cells, split cells and lone vantages. Nothing here bears on a verdict, and all of
//! it may be lost or late. Only [`archive`] does I/O.

pub mod archive;
pub mod explain;
pub mod load;
pub mod pcap;
pub mod profile;
pub mod publisher;
pub mod subscriber;
pub mod survey;
mod thinning;
pub mod wire;
