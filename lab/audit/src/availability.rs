//! Unknown is always safe, so something must demand answers: this does.

use std::time::Duration;

use crate::case::Case;
use crate::record::{Event, Told};
use crate::report::Promise::Progress;
use crate::report::Report;
use crate::time::{Span, UnixUs, union};
use crate::truth::{Expect, RECOVERY, spans_of};

/// The share of region-time that may be unknown with no excuse.
const UNEXCUSED: f64 = 0.01;
/// How long a read may take, besides the network.
const ANSWER: Duration = Duration::from_secs(1);

pub(crate) fn check(case: &Case, report: &mut Report) {
    regions_are_known(case, report);
    reads_are_answered(case, report);
}

fn regions_are_known(case: &Case, report: &mut Report) {
    let truth = case.truth;
    let mut gaps = vec![Vec::new(); truth.regions.len()];
    let mut unstranded = gaps.clone();
    for (&reader, streams) in &case.readers() {
        let strandings = union(truth.strandings(reader).chain(spans_of(&truth.doubting, &reader)));
        for (region, own) in find_gaps(case, streams).into_iter().enumerate() {
            unstranded[region].extend(own.iter().flat_map(|gap| gap.outside(&strandings)));
            gaps[region].extend(own);
        }
    }
    let length =
        |spans: &[Span]| spans.iter().map(|span| span.overlap(truth.run).length().as_secs_f64()).sum::<f64>();
    let (mut unknown_s, mut unexcused_s, mut owed_s) = (0.0, 0.0, 0.0);
    for ((name, gaps), unstranded) in truth.regions.iter().zip(gaps).zip(unstranded) {
        let faint =
            truth.floods_in(name).filter(|flood| flood.expect != Expect::Deadline).map(|flood| flood.span);
        let hindered = spans_of(&truth.hindered, name).chain(faint).map(|span| span.extended(RECOVERY));
        let excuses = union(hindered.chain(truth.excuses()).chain(spans_of(&truth.graceless, name)));
        unknown_s += length(&union(gaps));
        owed_s += length(&[truth.run]) - length(&excuses);
        let blamed = union(unstranded).into_iter().filter(|gap| gap.length() > truth.handover);
        unexcused_s += length(&union(blamed.chain(excuses.iter().copied()))) - length(&excuses);
    }
    report.availability = 1.0 - unknown_s / (length(&[truth.run]) * truth.regions.len() as f64);
    if unexcused_s > UNEXCUSED * owed_s + 1e-6 {
        report.breach(
            Progress,
            format_args!("{unexcused_s:.2} of {owed_s:.0} region-seconds were unknown with no cause"),
        );
    }
}

/// What one reader makes of one region: it keeps the highest seq that it has seen, and shows an
/// unexpired status with that seq from any of its streams.
#[derive(Clone)]
struct View {
    highest: u64,
    /// Each stream's latest status, as (seq, known until).
    latest: Vec<(u64, UnixUs)>,
    /// The start of the gap that the reader is in, or will be in if it hears no more.
    known_until: UnixUs,
}

impl View {
    fn update(&mut self, at: UnixUs, seq: u64, gaps: &mut Vec<Span>) {
        self.highest = self.highest.max(seq);
        let current = self.latest.iter().filter(|(seq, _)| *seq == self.highest);
        match current.map(|&(_, until)| until).max().filter(|&until| until > at) {
            Some(until) => {
                if self.known_until < at {
                    gaps.push(Span::new(self.known_until, at));
                }
                self.known_until = until;
            }
            None => self.known_until = self.known_until.min(at),
        }
    }
}

/// For each region, the times at which this reader showed unknown.
fn find_gaps(case: &Case, streams: &[&[Event]]) -> Vec<Vec<Span>> {
    let mut gaps = vec![Vec::new(); case.truth.regions.len()];
    let mut events: Vec<_> = streams
        .iter()
        .enumerate()
        .flat_map(|(lane, events)| events.iter().map(move |event| (lane, event)))
        .collect();
    events.sort_by_key(|(_, event)| event.at);
    let blank = View { highest: 0, latest: vec![(0, UnixUs(0)); streams.len()], known_until: UnixUs(0) };
    let mut views = vec![blank; gaps.len()];
    for (lane, event) in events {
        if let Some((region, verdict)) = case.verdict(event) {
            views[region].update(event.at, verdict.seq, &mut gaps[region]);
        } else if let Told::Statuses(statuses) = event.told {
            for row in case.rows(statuses) {
                let (view, seq) = (&mut views[row.region], row.seq.unwrap_or(0));
                view.latest[lane] = (seq, row.known_until);
                view.update(event.at, seq, &mut gaps[row.region]);
            }
        }
    }
    for (view, gaps) in views.iter().zip(&mut gaps) {
        gaps.push(Span::new(view.known_until, case.truth.run.end));
    }
    gaps
}

fn reads_are_answered(case: &Case, report: &mut Report) {
    let truth = case.truth;
    for poll in case.record.polls.iter().filter(|poll| truth.run.contains(poll.asked)) {
        let allowed = Span::new(poll.asked, poll.asked + ANSWER + truth.network_delay);
        let answered = poll.answer.is_some() && poll.at <= allowed.end;
        if !answered
            && !spans_of(&truth.absent, &poll.server).any(|gone| gone.extended(RECOVERY).overlaps(allowed))
        {
            let (server, when) = (poll.server, case.when(poll.asked));
            report
                .breach(Progress, format_args!("server {server} did not answer a read at {when} within 1 s"));
        }
    }
}
