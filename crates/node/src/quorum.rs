//! Reads, and the lease that a finished read gives on the ledger's heads.
//!
//! The lease counts from the moment that the read began, by the monotonic clock, so a server that
//! loses its majority stops vouching within a second whatever its wall clock or its links do.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_ledger::ReadId;
use floodwatch_model::time::{Mono, UnixMs};

use crate::clock::{Moment, Time};

/// Short of a second by more than the vantages' clocks may be ahead.
const QUORUM_LEASE: Duration = Duration::from_millis(900);
/// Leaves time to send "unknown" within the second that an answer may take.
const READ_TIMEOUT: Duration = Duration::from_millis(700);

/// Heartbeats end every 100 ms, whatever the round trip, so this much without one is trouble.
const IN_TOUCH_FOR: Duration = Duration::from_millis(250);

/// Stands for one read. Tickets rise, and are answered in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

#[derive(Clone, Debug)]
struct Read {
    id: ReadId,
    began: Mono,
    /// None for the node's own heartbeat.
    ticket: Option<(Ticket, Moment)>,
}

/// Reads that the ledger has confirmed, and that have not been answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Done {
    pub up_to: Ticket,
    /// When the last of them began.
    pub began: Moment,
    /// When the first can wait no longer.
    pub due: Mono,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Quorum {
    reads: VecDeque<Read>,
    pub done: Option<Done>,
    last_ticket: Ticket,
    lease_ends: Mono,
    /// The latest that the time can be then. A machine that stood still learns of that by a leap of the time.
    lease_ends_by: UnixMs,
    last_done: Mono,
}

impl Quorum {
    pub(crate) fn begin_heartbeat(&mut self, id: ReadId, now: Mono) {
        self.reads.push_back(Read { id, began: now, ticket: None });
    }

    pub(crate) fn begin_read(&mut self, id: ReadId, now: Mono, moment: Moment) -> Ticket {
        self.last_ticket.0 += 1;
        self.reads.push_back(Read { id, began: now, ticket: Some((self.last_ticket, moment)) });
        self.last_ticket
    }

    pub(crate) fn on_done(&mut self, id: ReadId, time: Time) {
        while let Some(read) = self.reads.pop_front_if(|read| read.id <= id) {
            (self.lease_ends, self.last_done) = (read.began + QUORUM_LEASE, time.mono);
            self.lease_ends_by = time.latest + self.lease_ends.since(time.mono);
            if let Some((up_to, began)) = read.ticket {
                let due = self.done.map_or(read.began + READ_TIMEOUT, |done| done.due);
                self.done = Some(Done { up_to, began, due });
            }
        }
    }

    /// Returns the last ticket that has waited too long. The lease ends with it: it is older than that
    /// read, so neither the answer nor a stream that starts from it may lean on it.
    pub(crate) fn time_out(&mut self, now: Mono) -> Option<Ticket> {
        let mut failed = None;
        while let Some(read) = self.reads.pop_front_if(|read| now.since(read.began) >= READ_TIMEOUT) {
            failed = read.ticket.map(|(ticket, _)| ticket).or(failed);
        }
        failed.inspect(|_| (self.lease_ends, self.done) = (Mono::default(), None))
    }

    /// Ends the lease, and fails every read that is under way. Returns the last of their tickets.
    pub(crate) fn void(&mut self) -> Option<Ticket> {
        self.lease_ends = Mono::default();
        let done = self.done.take().map(|done| done.up_to);
        self.reads.drain(..).filter_map(|read| read.ticket).next_back().map(|(ticket, _)| ticket).or(done)
    }

    /// Whether a majority has answered just now.
    pub(crate) fn is_in_touch(&self, now: Mono) -> bool {
        now < self.lease_ends && now.since(self.last_done) < IN_TOUCH_FOR
    }

    /// What is left of the lease, by both clocks.
    pub(crate) fn vouches_for(&self, time: Time) -> Option<Duration> {
        Some(self.confirmed_for(time.mono)?.min(self.lease_ends_by.since(time.earliest)))
    }

    /// What is left of it by the monotonic clock.
    pub(crate) fn confirmed_for(&self, now: Mono) -> Option<Duration> {
        (now < self.lease_ends).then(|| self.lease_ends.since(now))
    }
}
