//! "Each region's status only moves forward", and "verdicts may not be dropped".

use crate::case::Case;
use crate::record::{Event, StreamId, Told};
use crate::report::Promise::{ForwardOnly, Progress};
use crate::report::Report;

pub(crate) fn check(case: &Case, report: &mut Report) {
    for (&stream, events) in &case.record.streams {
        follow(case, stream, events, report);
    }
    reads_are_current(case, report);
}

/// How far one stream has got in one region.
#[derive(Clone, Copy, Default)]
struct Place {
    /// The last verdict that it carried.
    carried: Option<u64>,
    /// The highest seq that it has carried or named in a status.
    highest: Option<u64>,
}

fn follow(case: &Case, stream: StreamId, events: &[Event], report: &mut Report) {
    let mut places = vec![Place::default(); case.truth.regions.len()];
    for event in events {
        let mut breach = |region: usize, what: &str, seq: u64| {
            let (name, server, when) = (&case.truth.regions[region], event.server, case.when(event.at));
            report.breach(
                ForwardOnly,
                format_args!("{stream:?} {what} {name} #{seq}, from server {server} at {when}"),
            );
        };
        if let Some((region, verdict)) = case.verdict(event) {
            let Place { carried, highest } = places[region];
            // A stream starts at the seq of its first status, and owes each verdict after that.
            let in_turn = match (carried, highest) {
                (Some(carried), _) => Some(verdict.seq) == carried.checked_add(1),
                (None, Some(highest)) => verdict.seq <= highest.saturating_add(1),
                (None, None) => true,
            };
            if !in_turn {
                breach(region, "skipped to or repeated", verdict.seq);
            }
            places[region] = Place { carried: Some(verdict.seq), highest: highest.max(Some(verdict.seq)) };
        } else if let Told::Statuses(statuses) = event.told {
            for row in case.rows(statuses) {
                let place = &mut places[row.region];
                if row.known && row.seq < place.highest {
                    breach(row.region, "went back to", row.seq.unwrap_or(0));
                }
                if place.carried.is_none() && place.highest.is_some() && row.seq > place.highest {
                    place.carried = place.highest;
                }
                place.highest = place.highest.max(row.seq);
            }
        }
    }
    for (region, place) in places.iter().enumerate() {
        let owed = case.highest_before(region, case.truth.run.end);
        if place.carried.or(place.highest).unwrap_or(0) < owed {
            report.breach(
                Progress,
                format_args!("{stream:?} never got {} #{owed}", case.truth.regions[region]),
            );
        }
    }
}

/// A read is never behind what anyone was told before it began.
fn reads_are_current(case: &Case, report: &mut Report) {
    for poll in &case.record.polls {
        for row in poll.answer.map_or(&[][..], |answer| case.rows(answer)) {
            let owed = case.highest_before(row.region, poll.asked - case.truth.reader_skew);
            if let Some(seq) = row.seq.filter(|&seq| seq < owed) {
                let (name, server, when) =
                    (&case.truth.regions[row.region], poll.server, case.when(poll.asked));
                report.breach(
                    ForwardOnly,
                    format_args!("server {server} read {name} #{seq} at {when}, after #{owed} was shown"),
                );
            }
        }
    }
}
