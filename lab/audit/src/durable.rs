//! "An alarm, once shown to any operator, is durably recorded under a per-region sequence number
//! and is never lost or reordered."

use floodwatch_model::status::Status;
use floodwatch_model::verdict::{Ruling, Verdict};

use crate::case::Case;
use crate::record::History;
use crate::report::Promise::{Durable, Progress};
use crate::report::Report;

pub(crate) fn check(case: &Case, report: &mut Report) {
    one_verdict_a_seq(case, report);
    statuses_agree(case, report);
    for shown in &case.shown {
        epochs_rise(shown.values().map(|shown| shown.verdict), report);
    }
    for history in &case.record.histories {
        history_is_whole(case, history, report);
    }
}

fn one_verdict_a_seq(case: &Case, report: &mut Report) {
    for verdict in &case.record.verdicts {
        let first = case.number(&verdict.region).and_then(|region| case.shown[region].get(&verdict.seq));
        if first.is_some_and(|first| first.verdict != verdict) {
            report
                .breach(Durable, format_args!("{} #{} was shown in two forms", verdict.region, verdict.seq));
        }
    }
}

fn epochs_rise<'a>(verdicts: impl Iterator<Item = &'a Verdict> + Clone, report: &mut Report) {
    for (older, newer) in verdicts.clone().zip(verdicts.skip(1)) {
        if newer.epoch <= older.epoch {
            report.breach(Durable, format_args!("{} #{} has no later epoch", newer.region, newer.seq));
        }
    }
}

fn statuses_agree(case: &Case, report: &mut Report) {
    for (seen, region, status) in case.statuses() {
        let agrees = match status.seq {
            None => status.status == Status::Unknown,
            Some(seq) => case.shown[region].get(&seq).is_none_or(|shown| {
                let attack = shown.verdict.status == Ruling::Attack;
                status.status != if attack { Status::Clear } else { Status::Attack }
                    && status.epoch == Some(shown.verdict.epoch)
                    && status.alarm_open == Some(attack)
            }),
        };
        // Saying "no alarm" with no seq is right only while the ledger has no verdict at all.
        let hides = status.seq.is_none()
            && status.alarm_open == Some(false)
            && seen.asked < seen.at
            && case.highest_before(region, seen.asked - case.truth.reader_skew) > 0;
        if !agrees || hides {
            let (server, when) = (seen.server, case.when(seen.at));
            report.breach(
                Durable,
                format_args!("server {server} contradicted the ledger at {when}: {status:?}"),
            );
        }
    }
}

fn history_is_whole(case: &Case, history: &History, report: &mut Report) {
    let History { server, region: name, asked, verdicts } = history;
    let Some(region) = case.number(name) else { return };
    let Some(kept) = verdicts else {
        return report.breach(Progress, format_args!("server {server} gave no history of {name}"));
    };
    if let Some(pair) = kept.windows(2).find(|pair| Some(pair[1].seq) != pair[0].seq.checked_add(1)) {
        let seq = pair[0].seq;
        return report
            .breach(Durable, format_args!("server {server}'s history of {name} jumps after #{seq}"));
    }
    epochs_rise(kept.iter(), report);
    let owed = case.highest_before(region, *asked - case.truth.reader_skew);
    let find = |seq: u64| kept.binary_search_by_key(&seq, |verdict| verdict.seq).ok().map(|at| &kept[at]);
    let changed = case.shown[region].range(..=owed).find(|&(&seq, shown)| find(seq) != Some(shown.verdict));
    let cut_short = kept.last().is_some_and(|last| last.seq < owed).then_some(owed);
    if let Some(seq) = changed.map(|(&seq, _)| seq).or(cut_short) {
        report.breach(
            Durable,
            format_args!("{name} #{seq} was shown, but is not so in server {server}'s history"),
        );
    }
}
