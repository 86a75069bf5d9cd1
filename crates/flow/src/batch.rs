//! What one datagram came to, whatever its format.

use std::ops::Range;

use crate::timing::Micros;

/// Its samples are in the scratch buffer.
#[derive(Default)]
pub struct Batch {
    /// `None` if there is nothing to deliver, or nobody can say when it passed.
    pub span: Option<Range<Micros>>,
    /// Samples that were read, and those of them with no destination or no credible rate.
    pub read: u32,
    pub unreadable: u32,
    pub unrated: u32,
    /// Of those that were read: the ones with a sampling rate above 1, and those that were taken for unsampled.
    pub scaled: u32,
    pub guessed: u32,
    /// Whether the export states no rate for some of them, so that the roster's applies if it has one.
    pub lacks_rate: bool,
    /// Whether the router's counts have just become larger by a new rate, and not by more traffic.
    pub is_rescaled: bool,
    /// About how many more had no template.
    pub unread: u32,
    /// Samples that were lost or dropped, and that the weights make up for.
    pub made_up: f32,
    /// Whether it ends a silence that held nothing back: its sender is new, or what it sent meanwhile was lost.
    pub has_no_backlog: bool,
}
