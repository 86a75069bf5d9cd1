//! A group's traffic on its way from the decoders to a tracker. Nothing here does I/O or reads a clock.
//!
//! ```text
//! deliveries --> Intake --> Stream --> Playback --turns--> tracker
//! watermarks ---------------^
//! ```
//!
//! An [`Intake`] dates, classifies and thins each sample. A [`Stream`] holds what is left, and the routers' watermarks,
//! each with the time at which it arrived. A [`Playback`] cuts that into turns, and keeps the clock that the tracker
//! runs on.

pub mod chance;
pub mod intake;
pub mod listing;
mod listing_cache;
mod playback;
pub mod prefix;
mod queue;
pub mod sampling;
pub mod time;
pub mod trie;

pub use intake::{Intake, Summary, Survivor};
pub use playback::{Playback, STALL};
pub use queue::{Event, Stream, Told};
