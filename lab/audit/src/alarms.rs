//! "Liars can neither raise nor suppress an alarm. A real attack is flagged within 3 ticks plus
//! network delay."

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::status::Status;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK};
use floodwatch_model::verdict::{Ruling, Verdict};
use floodwatch_synth::fits;

use crate::attacks::{Attack, Flaw, GRACE, review};
use crate::case::{Case, Shown};
use crate::ledger;
use crate::report::Promise::{Deadline, Progress};
use crate::report::{Onset, Report};
use crate::time::{Span, UnixUs, stretched, union};
use crate::truth::{Expect, Flood, Owed, RECOVERY, Victim, spans_of};

pub(crate) fn check(case: &Case, report: &mut Report) {
    let shown = case.shown.iter().flat_map(BTreeMap::values);
    shown
        .filter(|shown| shown.verdict.status == Ruling::Clear)
        .for_each(|it| clear_is_news(case, it, report));
    alarms_end(case, report);
    let arrivals = Arrivals::new(case);
    for flood in case.truth.floods.iter().filter(|flood| flood.expect != Expect::NotClear) {
        flood_has_an_alarm(case, &arrivals, flood, report);
    }

    let (seqs, attacks): (Vec<_>, Vec<_>) = ledger::read(case, report).into_iter().unzip();
    let review = review(&attacks, case.truth);
    for Flaw { promise, attack, what } in review.flaws {
        let (Attack { region, victim, shown, .. }, seq) = (&attacks[attack], seqs[attack]);
        let (victim, when) = (victim.map_or("no victim".into(), |net| net.to_string()), case.when(*shown));
        report.breach(promise, format_args!("the attack on {victim} of {region} #{seq} at {when} {what}"));
    }
    (report.attacks, report.victims) = (attacks.len(), case.truth.victims.len());
    for (victim, named) in case.truth.victims.iter().zip(review.named) {
        let first = named.first().and_then(|&k| Some((case.number(&attacks[k].region)?, seqs[k])));
        victim_is_named(case, &arrivals, victim, first, report);
    }
}

/// The latest true time that a verdict's epoch can stand for.
fn decided(case: &Case, verdict: &Verdict) -> UnixUs {
    UnixUs::from(verdict.epoch.start()) + TICK + case.truth.clock_error()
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
    let victims = truth.all_victims();
    let may_read_attack: Vec<Vec<Span>> = (truth.regions.iter())
        .map(|region| {
            let lasting = |victim: &Victim| {
                let hindered = spans_of(&truth.hindered, region).chain(truth.outages.iter().copied());
                stretched(victim.lasting(), hindered.map(|span| span.extended(victim.linger)))
            };
            union(victims.iter().filter(|victim| victim.regions.contains(region)).map(lasting))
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

/// For each reader and region, the verdicts that either stream carried with an alarm or a begin, as (arrival, seq).
struct Arrivals(BTreeMap<u32, Vec<Vec<(UnixUs, u64)>>>);

impl Arrivals {
    fn new(case: &Case) -> Self {
        let of_reader = |(reader, streams): (u32, Vec<&[_]>)| {
            let mut arrivals = vec![Vec::new(); case.truth.regions.len()];
            for event in streams.into_iter().flatten() {
                if let Some((region, verdict)) =
                    case.verdict(event).filter(|(_, v)| v.status == Ruling::Attack || !v.began.is_empty())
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

/// `first` is the region and the seq of the first verdict that names it.
fn victim_is_named(
    case: &Case,
    arrivals: &Arrivals,
    victim: &Victim,
    first: Option<(usize, u64)>,
    report: &mut Report,
) {
    let (truth, net, onset) = (case.truth, victim.net, victim.span.start);
    let due = Span::new(onset, onset + victim.within.unwrap_or(victim.span.length() + GRACE));
    let took = |counts: &dyn Fn(u32) -> bool| {
        first.and_then(|(region, seq)| arrivals.slowest(region, seq - 1, counts)).map(|at| at.since(onset))
    };
    let took_ms = in_ms(took(&|_| true));
    report.victims_named += usize::from(took_ms.is_finite());
    if victim.owed == Owed::Named {
        let (region, at_s) = (victim.regions[0].clone(), onset.seconds_from(truth.run.start));
        report.onsets.push(Onset { region, at_s, took_ms });
    }
    let is_owed = |reader| !truth.strandings(reader).any(|span| span.overlaps(due));
    let excused =
        truth.excuses().any(|excuse| excuse.overlaps(due)) || !arrivals.0.keys().copied().any(is_owed);
    let is_listed = || {
        let mut statuses = case.statuses().filter(|(seen, ..)| due.contains(seen.at));
        statuses.any(|(.., status)| status.unconfirmed.iter().any(|claim| fits(&claim.victim, &net)))
    };
    let is_paid = match victim.owed {
        Owed::Nothing => true,
        _ if took(&is_owed).is_some_and(|took| took <= due.length() + truth.reader_skew) => true,
        owed => owed == Owed::Noticed && is_listed(),
    };
    if !is_paid && !excused {
        let (when, limit) = (case.when(onset), due.length());
        report.breach(Deadline, format_args!("naming {net} at {when} took {took_ms:.0} ms, not {limit:?}"));
    }
}

fn in_ms(took: Option<Duration>) -> f64 {
    took.map_or(f64::INFINITY, |took| took.as_secs_f64() * 1e3)
}
