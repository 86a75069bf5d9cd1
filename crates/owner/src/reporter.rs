//! One region's runs, sizes and unconfirmed floods, on their way to the servers within a budget.

use floodwatch_model::ids::CellId;
use floodwatch_model::run::{Incarnation, OwnerClock};
use floodwatch_model::time::{LEASE, Mono, TICK};
use floodwatch_model::wire::runs::News;
use floodwatch_runs::Outbox;
use floodwatch_tracker::Report;

use crate::Findings;
use crate::telemetry::Telemetry;

/// How many pages can be sent now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub for_runs: usize,
    /// For what is repeated every second anyway. It must leave some for new runs.
    pub for_telemetry: usize,
}

pub struct Reporter {
    me: Incarnation,
    clock: OwnerClock,
    pub outbox: Outbox,
    telemetry: Telemetry,
    /// It waits for a tick, so that many items share a page.
    telemetry_due: Mono,
    receipt_due: Mono,
}

impl Reporter {
    pub fn new(me: Incarnation, clock: OwnerClock, outbox: Outbox) -> Self {
        let (telemetry, telemetry_due, receipt_due) = Default::default();
        Self { me, clock, outbox, telemetry, telemetry_due, receipt_due }
    }

    pub fn take(&mut self, now: Mono, cell: CellId, Findings { reports, watched, next_look }: Findings) {
        for report in reports {
            match report {
                Report::Run(run) => self.outbox.put(now, run),
                Report::Size(size) => self.outbox.put_size(now, size),
                Report::Unconfirmed(flood) => self.telemetry.add_sighting(flood.into()),
            }
        }
        watched.iter().for_each(|watch| self.outbox.watch(watch));
        self.outbox.on_turn(cell, next_look);
    }

    /// Each piece of news fills one page.
    pub fn poll(&mut self, now: Mono, room: impl Fn() -> Room, mut send: impl FnMut(News)) {
        for batch in self.outbox.poll_at_most(now, room().for_runs) {
            self.receipt_due = now + LEASE;
            send(News::Batch(batch));
        }
        // A ledger that was restored or founded again lacks the batch on which this sender's calm rests.
        if now >= self.receipt_due && room().for_runs > 0 {
            self.receipt_due = now + LEASE;
            send(News::Idle(self.me));
        }
        if now >= self.telemetry_due {
            self.telemetry_due = now + TICK;
            for _ in 0..room().for_telemetry {
                let (date, sizes) = (self.clock.date(now), || self.outbox.next_sizes(now));
                let Some(news) = self.telemetry.next_page(self.me, date, sizes) else { break };
                send(news);
            }
        }
    }
}
