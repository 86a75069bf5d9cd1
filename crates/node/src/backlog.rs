//! What a node that is short of CPU skips of one peer's messages.
//!
//! News comes each tick, however slowly it is taken. Worked through in order, it would put the log's
//! messages ever further behind, and the quorum would never come back. So it gives way, and of a backlog
//! only the newest counts. No flood is lost: its server repeats it until it is recorded.

use std::collections::VecDeque;

use floodwatch_model::time::TICK_MS;

use crate::clock::Stamp;

/// The place of `Body::News`.
const NEWS: u8 = 0;
/// A tick's news of 5,000 open attacks is some 50 messages.
const MOST_WAITING: usize = 1024;

/// Messages that wait their turn. They are still encoded, since decoding is much of their cost.
pub struct Backlog<Frame>(VecDeque<(u64, Frame)>);

impl<Frame> Default for Backlog<Frame> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Frame: AsRef<[u8]>> Backlog<Frame> {
    /// Gives back a frame that must not wait. News replaces any that is two ticks older.
    pub fn offer(&mut self, frame: Frame) -> Option<Frame> {
        let Ok(((stamp, NEWS), _)) = postcard::take_from_bytes::<(Stamp, u8)>(frame.as_ref()) else {
            return Some(frame);
        };
        let sent = stamp.sent_ms();
        while self.0.pop_front_if(|(older, _)| older.abs_diff(sent) >= 2 * TICK_MS).is_some() {}
        self.0.drain(..self.0.len().saturating_sub(MOST_WAITING));
        self.0.push_back((sent, frame));
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop(&mut self) -> Option<Frame> {
        self.0.pop_front().map(|(_, frame)| frame)
    }
}
