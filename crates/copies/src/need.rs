//! How many copies of a chunk are worth their packets, by what TCP has met on the same path. Pure.
//!
//! A packet costs both ends more than the bytes in it, and most paths lose none.
//! `journal/what-a-stream-costs.md` has the figures.

use crate::outbox::MOST_COPIES;

/// The share of pieces that may be lost with all their copies.
const LOST_WHOLLY: f64 = 1e-5;
/// Loss is averaged over about this many segments: 20 s of a calm stream, and a second of a campaign.
const SEGMENTS: f64 = 128.0;
/// A path that loses less is left to TCP. A reader's other stream covers for it.
const NEGLIGIBLE_LOSS: f64 = 1e-3;

/// The kernel's figures for a connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp {
    /// Segments with data so far, and how many of those were retransmissions. Both wrap around.
    pub sent: u32,
    pub resent: u32,
    /// How many more bytes the congestion window lets out now.
    pub room_bytes: usize,
}

#[derive(Default)]
pub struct Need {
    last: Tcp,
    loss: f64,
    /// Of the chunks since TCP last sent anything, which the kernel may not have been handed yet.
    queued_bytes: usize,
}

impl Need {
    pub fn is_lossy(&mut self, tcp: Tcp) -> bool {
        let sent = f64::from(tcp.sent.wrapping_sub(self.last.sent));
        if sent > 0.0 {
            let lost = f64::from(tcp.resent.wrapping_sub(self.last.resent)) / sent;
            self.loss = lost + (self.loss - lost) * (-sent / SEGMENTS).exp();
            (self.last, self.queued_bytes) = (tcp, 0);
        }
        self.loss >= NEGLIGIBLE_LOSS
    }

    /// Call it for each chunk, before TCP gets that. One that must wait a round trip for the window gets a copy too.
    pub fn copies(&mut self, tcp: Tcp, chunk_bytes: usize) -> usize {
        let is_lossy = self.is_lossy(tcp);
        self.queued_bytes += chunk_bytes;
        if !is_lossy {
            return usize::from(self.queued_bytes > tcp.room_bytes);
        }
        let is_enough = |copies: &usize| self.loss.powi(1 + *copies as i32) <= LOST_WHOLLY;
        (1..MOST_COPIES).find(is_enough).unwrap_or(MOST_COPIES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The copies for the last of so many chunks, each of one segment.
    fn after(need: &mut Need, chunks: u32, lost_one_in: u32) -> usize {
        let chunk = |turn: u32| {
            let is_lost = u32::from(turn.is_multiple_of(lost_one_in));
            let (sent, resent) = (need.last.sent.wrapping_add(1), need.last.resent.wrapping_add(is_lost));
            need.copies(Tcp { sent, resent, room_bytes: 10_000 }, 500)
        };
        *Vec::from_iter((1..=chunks).map(chunk)).last().unwrap()
    }

    #[test]
    fn copies_begin_with_the_first_loss_follow_its_rate_and_end_after_it() {
        let last = Tcp { sent: u32::MAX - 1500, ..Tcp::default() };
        let mut need = Need { last, ..Need::default() };
        let spells = [(1000, u32::MAX), (1, 1), (1000, 50), (1000, 10), (1000, 3), (1000, u32::MAX)];
        assert_eq!(spells.map(|(chunks, one_in)| after(&mut need, chunks, one_in)), [0, 2, 3, 5, 7, 0]);
    }

    #[test]
    fn on_a_sound_path_only_what_is_beyond_the_window_gets_a_copy() {
        let (mut need, tcp) = (Need::default(), Tcp { sent: 1, resent: 0, room_bytes: 5000 });
        assert_eq!([2000; 4].map(|bytes| need.copies(tcp, bytes)), [0, 0, 1, 1]);
        assert_eq!(need.copies(Tcp { sent: 9, ..tcp }, 2000), 0);
    }
}
