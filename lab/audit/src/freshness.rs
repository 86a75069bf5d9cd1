//! "If a region lacks a reachable quorum, or its data is more than 1 s old, it reads unknown,
//! never clear."

use floodwatch_model::status::Status;
use floodwatch_model::time::{LEASE, TICK};
use floodwatch_model::verdict::Ruling;

use crate::case::Case;
use crate::report::Promise::NoFalseClear;
use crate::report::Report;
use crate::time::{Span, UnixUs};
use crate::truth::{Expect, spans_of};

pub(crate) fn check(case: &Case, report: &mut Report) {
    let truth = case.truth;
    let lease = LEASE + truth.clock_error();
    let barred: Vec<_> = (0..truth.regions.len()).map(|region| never_clear(case, region)).collect();
    for (seen, region, status) in case.statuses().filter(|(.., status)| status.status != Status::Unknown) {
        let mut breach = |what: &str| {
            let (name, server, when) = (&status.region, seen.server, case.when(seen.at));
            report.breach(NoFalseClear, format_args!("server {server} said {name} was {what}, at {when}"));
        };
        let until = status.valid_until_ms.map_or(UnixUs(u64::MAX), UnixUs::from);
        if until > seen.at + lease {
            breach("known for more than a lease ahead");
        }
        if status.status == Status::Clear && until > seen.asked {
            let within = |span: &Span| span.contains(seen.asked) && span.contains(seen.at);
            // A vantage's clock that is ahead stretches its lease by as much.
            if barred[region].iter().any(within) && until > seen.asked + truth.vantage_skew {
                breach("clear while it was flooded or blind");
            } else if spans_of(&truth.cut_off, &seen.server)
                .any(|span| within(&span.without_first(lease + TICK)))
            {
                breach("clear without a quorum");
            }
        }
    }
}

/// When no report that could support a clear is younger than a lease.
fn never_clear(case: &Case, region: usize) -> Vec<Span> {
    let (truth, name) = (case.truth, &case.truth.regions[region]);
    // A report that was made as the flood began may still be calm.
    let grace = LEASE + TICK + truth.clock_error();
    let mut spans: Vec<_> = spans_of(&truth.blind, name).collect();
    for flood in truth.floods_in(name) {
        if flood.expect != Expect::Eventually {
            spans.push(flood.span.without_first(flood.ramp));
        }
        // Even a flood that was hard to see must not be learned as normal once it is flagged.
        let alarms = case.shown[region].values().filter(|shown| shown.verdict.status == Ruling::Attack);
        let flagged = alarms.map(|shown| shown.at).find(|&at| flood.span.contains(at));
        spans.extend(flagged.map(|at| Span::new(at, flood.span.end)));
    }
    spans.into_iter().map(|span| span.without_first(grace)).collect()
}
