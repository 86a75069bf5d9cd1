//! Copies of an event stream in datagrams, so that a lost TCP segment delays nothing.
//!
//! TCP needs a round trip or more to repair each loss, and holds up all that follows. So on a path that loses
//! packets, a server also sends each chunk of its stream by UDP, several times, until the reader acknowledges it. The
//! reader takes each byte from whichever way brings it first.
//!
//! There is no second mode to fall back on. TCP always carries everything and sets the pace, and the merged bytes
//! are exactly TCP's, so the stream keeps its guarantees whatever becomes of the datagrams.
//! `journal/across-sites.md` has the rivals.

pub mod compression;
mod datagram;
mod merge;
mod need;
mod outbox;
mod port;

pub use datagram::Key;
pub use merge::merged;
pub use need::{Need, Tcp};
pub use port::{Copier, Port};

/// A reader asks for copies with this header. If the server agrees, its answer has the [`Key`] under the same name.
pub const HEADER: &str = "floodwatch-copies";
