//! The pieces of one stream that its reader has not acknowledged, and when each goes again. Pure.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::datagram::Cipher;

/// When a piece is sent, in milliseconds from the first time. Copies do not wait to hear of a loss, which would cost
/// the round trip that they are there to save: at 45 ms four go, and with a tenth lost one piece in 10,000 loses all.
/// The gaps double, so that a long path or a full queue gets few more.
const COPIES_AT_MS: [u64; MOST_COPIES] = [0, 5, 15, 35, 75, 155, 315];
pub const MOST_COPIES: usize = 7;
/// A piece that is not acknowledged holds its place for this long, however few copies it gets.
const HELD_FOR: Duration = Duration::from_millis(COPIES_AT_MS[MOST_COPIES - 1]);
/// A verdict of 16 KB and its status take about eight. What does not fit is left to TCP.
pub const MAX_PIECES: usize = 32;
/// A reader acknowledges about twice a second or more, so after this long the path is closed to UDP.
const MAX_SILENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Outbox {
    pieces: VecDeque<Piece>,
    reader: Option<Reader>,
}

struct Reader {
    address: SocketAddr,
    holds: u64,
    heard: Instant,
}

struct Piece {
    end: u64,
    datagram: Vec<u8>,
    made: Instant,
    sent: usize,
    copies: usize,
}

impl Piece {
    fn due(&self) -> Option<Instant> {
        (self.sent < self.copies).then(|| self.made + Duration::from_millis(COPIES_AT_MS[self.sent]))
    }
}

impl Outbox {
    /// Only one that says something new counts, so a replay can neither move the copies nor keep them coming.
    pub fn on_acknowledgement(&mut self, now: Instant, address: SocketAddr, holds: u64) {
        if self.reader.as_ref().is_none_or(|reader| reader.holds < holds) {
            self.reader = Some(Reader { address, holds, heard: now });
            self.pieces.retain(|piece| piece.end > holds);
        }
    }

    pub fn on_chunk(&mut self, now: Instant, cipher: &Cipher, offset: u64, chunk: &[u8], copies: usize) {
        self.pieces.retain(|piece| now <= piece.made + HELD_FOR);
        let is_heard = self.reader.as_ref().is_some_and(|reader| now < reader.heard + MAX_SILENCE);
        if is_heard && self.pieces.len() < MAX_PIECES {
            cipher.seal_chunk(offset, chunk, |end, datagram| {
                self.pieces.push_back(Piece { end, datagram, made: now, sent: 0, copies });
            });
            self.pieces.truncate(MAX_PIECES);
        }
    }

    /// Sends what is due, and says when to call again.
    pub fn poll(&mut self, now: Instant, mut send: impl FnMut(&[u8], SocketAddr)) -> Option<Instant> {
        let to = self.reader.as_ref()?.address;
        for piece in self.pieces.iter_mut().filter(|piece| piece.due().is_some_and(|due| due <= now)) {
            send(&piece.datagram, to);
            piece.sent += 1;
        }
        self.pieces.iter().filter_map(Piece::due).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    /// Acknowledgements are (time, port, bytes held), and chunks have ten bytes. Gives each copy's time and port.
    fn play(acknowledgements: &[(u64, u16, u64)], chunks: &[u64]) -> Vec<(u64, u16)> {
        play_with(MOST_COPIES, acknowledgements, chunks)
    }

    fn play_with(copies: usize, acknowledgements: &[(u64, u16, u64)], chunks: &[u64]) -> Vec<(u64, u16)> {
        let (mut outbox, cipher, start) = (Outbox::default(), Cipher::new(&Key::random()), Instant::now());
        let mut sent = Vec::new();
        for ms in 0..3000 {
            let now = start + Duration::from_millis(ms);
            for &(_, port, holds) in acknowledgements.iter().filter(|it| it.0 == ms) {
                outbox.on_acknowledgement(now, ([192, 0, 2, 1], port).into(), holds);
            }
            for (_, place) in chunks.iter().zip(0..).filter(|(at, _)| **at == ms) {
                outbox.on_chunk(now, &cipher, 10 * place, &[b'x'; 10], copies);
            }
            outbox.poll(now, |_, to| sent.push((ms, to.port())));
        }
        sent
    }

    #[test]
    fn copies_go_until_they_are_acknowledged() {
        assert_eq!(play(&[(0, 1, 0), (145, 1, 10)], &[100]), [(100, 1), (105, 1), (115, 1), (135, 1)]);
    }

    #[test]
    fn a_reader_that_is_not_heard_gets_a_bounded_number_and_then_none() {
        assert_eq!(play(&[], &[100]), []);
        assert_eq!(play(&[(0, 1, 0)], &[100; 99]).len(), MAX_PIECES * COPIES_AT_MS.len());
        assert_eq!(play(&[(0, 1, 0), (1900, 1, 0)], &[2000]), []);
    }

    #[test]
    fn single_copies_are_as_bounded_as_many() {
        let chunks = Vec::from_iter((100..400).chain([500]));
        assert_eq!(play_with(1, &[(0, 1, 0)], &chunks).len(), MAX_PIECES + 1);
    }

    #[test]
    fn copies_follow_a_new_port_but_not_a_replay() {
        let acknowledgements = [(0, 1, 0), (12, 2, 10), (102, 1, 0), (103, 3, 10), (110, 2, 20)];
        assert_eq!(play(&acknowledgements, &[10, 100]), [(10, 1), (100, 2), (105, 2)]);
    }
}
