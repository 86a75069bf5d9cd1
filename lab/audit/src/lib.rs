//! Holds what readers recorded against the promises.
//!
//! It sees only what a client of the API can see (a [`Record`]) and what was done to the cluster
//! (a [`Truth`]), and shares no logic with the servers or the client library.

mod alarms;
mod attacks;
mod availability;
mod case;
mod durable;
mod forward;
mod freshness;
mod ledger;
mod record;
mod report;
mod time;
mod truth;

pub use attacks::{Attack, Flaw, GRACE, Review, may_be_called, review};
pub use record::{Record, StatusesId, StreamId, VerdictId};
pub use report::{Breaches, Onset, Promise, Report, TimesToAlarm};
pub use time::{Span, UnixUs};
pub use truth::{Expect, Flood, Owed, Truth, Victim};

/// Runs every checker.
pub fn audit(record: &Record, truth: &Truth) -> Report {
    let case = case::Case::new(record, truth);
    let mut report =
        Report { verdicts: case.shown.iter().map(|shown| shown.len()).sum(), ..Report::default() };
    durable::check(&case, &mut report);
    forward::check(&case, &mut report);
    alarms::check(&case, &mut report);
    freshness::check(&case, &mut report);
    availability::check(&case, &mut report);
    report
}
