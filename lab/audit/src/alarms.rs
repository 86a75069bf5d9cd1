//! "Liars can neither raise nor suppress an alarm. A real attack is flagged within 3 ticks plus
//! network delay."

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::status::Status;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_synth::fits;

use crate::case::{Case, Shown};
use crate::report::Promise::{Deadline, NoFalseAlarm, Progress};
use crate::report::{Onset, Report};
use crate::time::{Span, UnixUs, union};
use crate::truth::{Expect, Flood, RECOVERY, spans_of};

pub(crate) fn check(case: &Case, report: &mut Report) {
    for shown in case.shown.iter().flat_map(BTreeMap::values) {
        match shown.verdict.status {
            Ruling::Attack => alarm_has_a_flood(case, shown, report),
            Ruling::Clear => clear_is_news(case, shown, report),
        }
    }
    alarms_end(case, report);
    let arrivals = Arrivals::new(case);
    for flood in case.truth.floods.iter().filter(|flood| flood.expect != Expect::NotClear) {
        flood_has_an_alarm(case, &arrivals, flood, report);
    }
}

/// `span`, stretched to the end of every excuse that starts within it.
fn stretched(span: Span, excuses: impl Iterator<Item = Span>) -> Span {
    union(excuses).into_iter().fold(span, |span, excuse| match excuse.overlaps(span) {
        true => Span { end: span.end.max(excuse.end), ..span },
        false => span,
    })
}

/// The latest true time that a verdict's epoch can stand for.
fn decided(case: &Case, verdict: &Verdict) -> UnixUs {
    UnixUs::from(verdict.epoch.start()) + TICK + case.truth.clock_error()
}

fn alarm_has_a_flood(case: &Case, shown: &Shown, report: &mut Report) {
    let (truth, &Shown { verdict, at }) = (case.truth, shown);
    let (name, seq, when) = (&verdict.region, verdict.seq, case.when(at));
    // An outage may hold back an alarm, but only one that was decided during a flood.
    let explains = |flood: &Flood| {
        let lasting = flood.span.extended(RECOVERY);
        // Liars' reports from just before the onset count among the witnesses, and may date the alarm.
        Span { start: lasting.start - LEASE, ..lasting }.contains(decided(case, verdict))
            && stretched(lasting, truth.excuses()).contains(at + truth.reader_skew)
    };
    if !truth.floods_in(name).any(explains) {
        return report.breach(NoFalseAlarm, format_args!("{name} #{seq} at {when} had no flood"));
    }
    targets_had_a_flood(case, shown, report);
}

/// While an alarm is open its targets only grow, so it may still name those of an earlier flood, unless a
/// clear has closed that one.
fn targets_had_a_flood(case: &Case, &Shown { verdict, at }: &Shown, report: &mut Report) {
    let truth = case.truth;
    let (name, seq, when) = (&verdict.region, verdict.seq, case.when(at));
    let earlier = || {
        let region = case.number(name).into_iter();
        region.flat_map(|region| case.shown[region].range(..seq).rev()).map(|(_, shown)| shown.verdict)
    };
    let opened = earlier().take_while(|v| v.status == Ruling::Attack).last().unwrap_or(verdict);
    let cleared =
        earlier().find(|v| v.status == Ruling::Clear).map(|clear| UnixUs::from(clear.epoch.start()));
    // One that was held back is dated by its first flood, and names those that came while it waited too.
    let alarm = Span::new(decided(case, opened), at.max(decided(case, verdict) + TICK));
    let lasting = |flood: &Flood| flood.span.extended(RECOVERY);
    // Or it is dated to the end of an outage, through which one flood ran into the next. Across a longer calm
    // a clear would have parted them, so an outage alone excuses no target.
    let belongs = |flood: &&Flood| {
        stretched(lasting(flood), truth.excuses()).overlaps(alarm)
            && stretched(lasting(flood), truth.floods_in(name).map(lasting)).overlaps(alarm)
            && cleared.is_none_or(|cleared| cleared < flood.span.extended(LEASE).end)
    };
    let hit = || truth.floods_in(name).filter(belongs).flat_map(|flood| &flood.targets);
    for named in verdict.evidence.targets.iter().filter(|named| !hit().any(|target| fits(named, target))) {
        report.breach(NoFalseAlarm, format_args!("{name} #{seq} at {when} named the innocent {named}"));
    }
}

/// A clear that is recorded long after its epoch may pass over a flood, which then comes as a new alarm.
/// No other check sees that: the flood began under an open alarm, and its own alarm is within the recovery.
fn clear_is_news(case: &Case, &Shown { verdict, at }: &Shown, report: &mut Report) {
    let truth = case.truth;
    let wait = Span::new(decided(case, verdict), at);
    let excused = truth.faulty.iter().any(|fault| fault.extended(RECOVERY).overlaps(wait));
    if truth.run.contains(wait.start) && wait.length() > CALM_BEFORE_CLEAR + truth.network_delay && !excused {
        let (name, seq, when, age) = (&verdict.region, verdict.seq, case.when(at), wait.length());
        report.breach(Progress, format_args!("the clear {name} #{seq} at {when} was {age:.1?} old"));
    }
}

/// A region does not go on reading attack once it is calm.
fn alarms_end(case: &Case, report: &mut Report) {
    let truth = case.truth;
    let may_read_attack: Vec<Vec<Span>> = (truth.regions.iter())
        .map(|region| {
            let hindered = || spans_of(&truth.hindered, region).map(|span| span.extended(RECOVERY));
            let lasting =
                |flood: &Flood| stretched(flood.span.extended(RECOVERY), truth.excuses().chain(hindered()));
            truth.floods_in(region).map(|flood| lasting(flood).extended(CALM_BEFORE_CLEAR)).collect()
        })
        .collect();
    for (seen, region, status) in case.statuses().filter(|(.., status)| status.status == Status::Attack) {
        let live = status.valid_until_ms.is_some_and(|until| UnixUs::from(until) > seen.at);
        if live && !may_read_attack[region].iter().any(|span| span.contains(seen.at + truth.reader_skew)) {
            let (name, server, when) = (&status.region, seen.server, case.when(seen.at));
            report
                .breach(Progress, format_args!("server {server} still said attack in calm {name} at {when}"));
        }
    }
}

/// For each reader and region, the attack verdicts that either stream carried, as (arrival, seq).
struct Arrivals(BTreeMap<u32, Vec<Vec<(UnixUs, u64)>>>);

impl Arrivals {
    fn new(case: &Case) -> Self {
        let of_reader = |(reader, streams): (u32, Vec<&[_]>)| {
            let mut arrivals = vec![Vec::new(); case.truth.regions.len()];
            for event in streams.into_iter().flatten() {
                if let Some((region, verdict)) =
                    case.verdict(event).filter(|(_, v)| v.status == Ruling::Attack)
                {
                    arrivals[region].push((event.at, verdict.seq));
                }
            }
            (reader, arrivals)
        };
        Self(case.readers().into_iter().map(of_reader).collect())
    }

    /// When the last reader that `counts` first had an alarm numbered after `seq`. `None` if one never did.
    fn slowest(&self, region: usize, seq: u64, counts: impl Fn(u32) -> bool) -> Option<UnixUs> {
        let first = |reader: &Vec<Vec<(UnixUs, u64)>>| {
            reader[region].iter().filter(|arrival| arrival.1 > seq).map(|arrival| arrival.0).min()
        };
        let counted = self.0.iter().filter(|&(&reader, _)| counts(reader)).map(|(_, arrivals)| arrivals);
        counted.map(first).collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

fn flood_has_an_alarm(case: &Case, arrivals: &Arrivals, flood: &Flood, report: &mut Report) {
    let (truth, name, onset) = (case.truth, &flood.region, flood.span.start);
    let Some(region) = case.number(name) else { return };
    let timed = flood.expect == Expect::Deadline;
    let limit = if timed { 3 * TICK } else { flood.span.length() } + truth.network_delay;
    let before = case.highest_before(region, onset - truth.reader_skew);
    let open = case.shown[region].get(&before).is_some_and(|shown| shown.verdict.status == Ruling::Attack);
    let due = Span::new(onset, onset + limit);
    let is_owed = |reader| !truth.strandings(reader).any(|span| span.overlaps(due));
    let excused =
        truth.excuses().any(|excuse| excuse.overlaps(due)) || !arrivals.0.keys().copied().any(is_owed);
    if open {
        report.untimed_onsets += usize::from(timed);
        return;
    }
    // An alarm that was decided after the flood was long over belongs to a later flood.
    let during = flood.span.extended(LEASE);
    let alarms: Vec<_> = (case.shown[region].values().map(|shown| shown.verdict))
        .filter(|verdict| verdict.seq > before && verdict.status == Ruling::Attack)
        .take_while(|verdict| UnixUs::from(verdict.epoch.start()) < during.end)
        .collect();
    let took = |at: Option<UnixUs>| at.filter(|_| !alarms.is_empty()).map(|at| at.since(onset));
    let in_ms = |took: Option<Duration>| took.map_or(f64::INFINITY, |took| took.as_secs_f64() * 1e3);
    if timed {
        report.onsets.push(Onset {
            region: name.clone(),
            at_s: onset.seconds_from(truth.run.start),
            took_ms: in_ms(took(arrivals.slowest(region, before, |_| true))),
        });
    }
    if excused {
        return;
    }
    let took = took(arrivals.slowest(region, before, is_owed));
    let (when, took_ms) = (case.when(onset), in_ms(took));
    if took.is_none_or(|took| took > limit + truth.reader_skew) {
        report.breach(
            Deadline,
            format_args!("the flood in {name} at {when} took {took_ms:.0} ms, not {limit:?}"),
        );
    } else if timed && flood.aimed && alarms.iter().all(|alarm| alarm.evidence.targets.is_empty()) {
        report.breach(Deadline, format_args!("no alarm named a target of the flood in {name} at {when}"));
    }
}
