//! After a stall, the datagrams that have waited are read before anything is concluded from them.
//!
//! A router whose datagrams are still in a socket is not silent, and half a backlog would show a flood that ends there.

use std::time::Duration;

use floodwatch_model::time::{LEASE, Mono};
use floodwatch_stream::STALL;

/// A backlog has been read once this long has brought no more of it. That is several sweeps of all sockets.
const QUIET: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Stall {
    asked_at: Option<Mono>,
    /// When the backlog was first and last noticed.
    backlog: Option<(Mono, Mono)>,
}

impl Stall {
    /// Something has been waiting since `at`.
    pub fn on_read(&mut self, now: Mono, at: Mono) {
        if now.since(at) > STALL {
            let first = self.backlog.filter(|&(_, last)| now < last + QUIET).map_or(now, |(first, _)| first);
            self.backlog = Some((first, now));
        }
    }

    /// The next question is answered with no, whatever waits.
    pub fn give_up(&mut self) {
        *self = Self::default();
    }

    /// A collector that stays behind waits for a lease at most.
    pub fn is_catching_up(&mut self, now: Mono) -> bool {
        if let Some(before) = self.asked_at.replace(now) {
            self.on_read(now, before);
        }
        self.backlog.is_some_and(|(first, last)| now < (last + QUIET).min(first + LEASE))
    }
}
