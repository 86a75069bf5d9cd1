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
}
