//! Scores one link against its own normal.
//!
//! One rule serves every axis. A class of packets is over its **limit** when it has tripled, and has a
//! fixed share of all packets besides. All packets together are over theirs when they have tripled. A link
//! is a witness on an axis once the excess is more than chance, and has outlasted a burst.
//! Below that, its scores say how near each axis has lately been, for the cell's geometric median.
//! `docs/links.md` has the reasons and the figures.

mod average;
mod backlog;
mod baseline;
mod confirm;
mod counts;
mod excess;
mod exempt;
mod fall;
mod learn;
mod link;
mod peaks;

pub use self::baseline::Baseline;
pub use self::counts::Counts;
pub use self::learn::WARM_UP;
pub use self::link::Link;
