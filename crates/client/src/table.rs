//! Statuses and verdicts as people read them.

use std::fmt::Write;

use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};

use crate::Board;

const TARGETS_IN_A_ROW: usize = 2;

/// A heading and a line for each region, each ending in a newline. Statuses differ without colour too.
pub fn render(board: &Board, now: Now, colour: bool) -> String {
    render_some(board, board.statuses(now), colour)
}

pub(crate) fn render_some(board: &Board, mut statuses: Vec<RegionStatus>, colour: bool) -> String {
    statuses.sort_by_cached_key(|status| natural_order(status.region.as_str()));
    let width = statuses.iter().map(|status| status.region.as_str().len()).fold("REGION".len(), usize::max);
    let mut table = format!("{:width$}  {:8} {:>6}  {:20}  DETAIL\n", "REGION", "STATUS", "SEQ", "DECIDED");
    for status in &statuses {
        let seq = status.seq.map_or("-".into(), |seq| seq.to_string());
        let decided = status.epoch.map_or("-".into(), |epoch| format!("{:.0}", timestamp(epoch.start())));
        let (word, paint) = look(status.status);
        let word = if colour { format!("\x1b[{paint}m{word:8}\x1b[0m") } else { format!("{word:8}") };
        let detail = detail(status, board.verdict(&status.region));
        let row = format!("{:width$}  {word} {seq:>6}  {decided:20}  {detail}", status.region);
        _ = writeln!(table, "{}", row.trim_end());
    }
    table
}

/// One line with the whole verdict.
pub fn verdict_line(verdict: &Verdict) -> String {
    let Verdict { region, seq, epoch, status, evidence, .. } = verdict;
    let what = match status {
        Ruling::Attack => format!("ATTACK {}", summary(evidence, usize::MAX)),
        Ruling::Clear => "clear".into(),
    };
    format!("{:.3} {region} #{seq} {what}", timestamp(epoch.start()))
}

/// One line for a status that was read at `at`.
pub(crate) fn status_line(at: UnixMs, status: &RegionStatus) -> String {
    let line = format!(
        "{:.3} {} reads {} {}",
        timestamp(at),
        status.region,
        look(status.status).0,
        detail(status, None)
    );
    line.trim_end().to_owned()
}

/// A calendar time, which prints as RFC 3339 in UTC.
pub fn timestamp(time: UnixMs) -> jiff::Timestamp {
    let time = i64::try_from(time.0).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX)
}

/// Such as "syn on 203.0.113.0/24, 1.2 Mpps, 610.0 Mbit/s, 902 of 1250 witnesses".
pub fn summary(evidence: &Evidence, most_targets: usize) -> String {
    let mut text = evidence.kind.map_or("flood".into(), |kind| format!("{kind:?}").to_lowercase());
    for (k, target) in evidence.targets.iter().take(most_targets).enumerate() {
        _ = write!(text, "{} {target}", if k == 0 { " on" } else { "" });
    }
    if let more @ 1.. = evidence.targets.len().saturating_sub(most_targets) {
        _ = write!(text, " and {more} more");
    }
    let Evidence { pps, bps, witnesses, roster, .. } = *evidence;
    format!("{text}, {}pps, {}bit/s, {witnesses} of {roster} witnesses", scaled(pps), scaled(bps))
}

/// Keeps a server's text from steering the terminal.
pub(crate) fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn look(status: Status) -> (&'static str, &'static str) {
    match status {
        Status::Attack => ("ATTACK", "1;97;41"),
        Status::Clear => ("clear", "32"),
        Status::Unknown => ("UNKNOWN", "1;33"),
    }
}

fn detail(status: &RegionStatus, verdict: Option<&Verdict>) -> String {
    let flood = verdict.map(|verdict| summary(&verdict.evidence, TARGETS_IN_A_ROW));
    let reason = printable(status.reason.as_deref().unwrap_or_default());
    match (status.status, status.alarm_open, flood) {
        (Status::Clear, ..) => String::new(),
        (Status::Attack, _, flood) => flood.unwrap_or_default(),
        (Status::Unknown, Some(true), Some(flood)) => format!("{reason}; ALARM OPEN: {flood}"),
        (Status::Unknown, Some(true), None) => format!("{reason}; ALARM OPEN"),
        (Status::Unknown, ..) => reason,
    }
}

fn scaled(count: u64) -> String {
    let units = [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
    match units.into_iter().find(|&(unit, _)| count as f64 >= unit) {
        Some((unit, prefix)) => format!("{:.1} {prefix}", count as f64 / unit),
        None => format!("{count} "),
    }
}

/// Puts r2 before r10.
fn natural_order(name: &str) -> (String, usize) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), name.len())
}
