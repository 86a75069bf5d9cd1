//! Carries a stream from a sender to the owners of its group. Nothing here does I/O or reads a clock.
//!
//! ```text
//! stream --> Sender --pages--> Receiver --> stream --> owner
//!             |  ^---- acks ------'
//!             '--> Ring ---------> Replay ---> stream --> a second instance of the owner
//! ```
//!
//! A [`Sender`] decides nothing about floods. It writes its stream as numbered records, and sends them within a budget.
//! If the traffic is too much for that, it thins the loudest destinations, and what stays weighs as much more. Spare
//! budget repeats the newest records that an owner lacks.
//!
//! A [`Receiver`] passes each sample on at once, and only once. A watermark waits until the records before it have come
//! or have been given up, and the time of those that were given up counts as unheard. So loss is never taken for calm.
//! The time of a sender's outage is owed, until a [`Replay`] has played it.
//!
//! Pages and acks are bodies of `floodwatch_model::wire` datagrams, which authenticate them. A lone vantage holds its
//! own key, so the receiver believes no more of a page than its router could have exported.

pub mod bucket;
mod guards;
mod log;
mod page;
mod recall;
mod receiver;
mod record;
mod replay;
mod ring;
mod sender;

use floodwatch_stream::time::Ms;

pub use guards::GuardFilter;
pub use receiver::{Gap, Owing, Receiver, Source};
pub use replay::Replay;
pub use ring::{Chore, Ring};
pub use sender::{Outgoing, Sender, SenderSettings, Statistics, samples_per_s};

/// A record is repeated until it is this old. What is older is only in the ring.
const REPEAT_FOR_MS: Ms = 3000;
/// When a record is this old, the last of its repeats has arrived.
const GIVE_UP_AFTER_MS: Ms = REPEAT_FOR_MS + 500;
/// A router tells of its load at least this often, even if the intake keeps none of its samples.
const QUIET_SUMMARY_MS: Ms = 200;
/// A page for the ring that is not full waits this long. A crash loses that.
const SPOOL_AFTER_MS: Ms = 1000;
/// A replay starts the tracker's longest window before its gap.
pub const LEAD_IN_MS: Ms = 10_000;
/// A judge can date nothing more than a day before its start.
const LONGEST_UNWEIGHED_MS: Ms = 23 * 3_600_000;

/// What a sender with that budget can write in the time for which records are held.
fn log_bytes(pages_per_s: f64) -> usize {
    (pages_per_s * page::ROOM as f64 * GIVE_UP_AFTER_MS as f64 * 1e-3) as usize
}
