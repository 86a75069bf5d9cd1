//! Statuses, attacks and verdicts as people read them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fmt::Write;

use floodwatch_model::attack::Attack;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};

use crate::Board;
pub use crate::words::timestamp;
use crate::words::{self, and_more, count, printable, size};

const TARGETS_IN_A_ROW: usize = 2;
const ENTRANCES_IN_A_ROW: usize = 3;

/// Routers' names, where they have one.
pub type Names = HashMap<VantageId, String>;

/// A heading and a line for each region, each ending in a newline. Statuses differ without colour too.
/// Each region's largest attack is named if `open` has it, and otherwise what its last verdict said.
pub fn regions(board: &Board, mut statuses: Vec<RegionStatus>, open: &[Attack], colour: bool) -> String {
    statuses.sort_by_cached_key(|status| natural_order(status.region.as_str()));
    let width = statuses.iter().map(|status| status.region.as_str().len()).fold("REGION".len(), usize::max);
    let mut table = format!("{:width$}  {:8} {:>6}  {:20}  DETAIL\n", "REGION", "STATUS", "SEQ", "DECIDED");
    for status in &statuses {
        let seq = status.seq.map_or("-".into(), |seq| seq.to_string());
        let decided = status.epoch.map_or("-".into(), |epoch| format!("{:.0}", timestamp(epoch.start())));
        let (word, paint) = look(status);
        let word = if colour { format!("\x1b[{paint}m{word:8}\x1b[0m") } else { format!("{word:8}") };
        let own: Vec<_> = open.iter().filter(|attack| attack.region == status.region).collect();
        let largest = own.iter().min_by_key(|attack| Reverse(attack.bps)).map(|attack| {
            let flood = words::flood(&attack.vectors, attack.victim, attack.customer.as_deref());
            format!("{flood}, {}{}", size_now(attack), and_more(own.len() - 1))
        });
        let recorded =
            || board.verdict(&status.region).map(|verdict| summary(&verdict.evidence, TARGETS_IN_A_ROW));
        let detail = detail(status, largest.or_else(recorded));
        let row = format!("{:width$}  {word} {seq:>6}  {decided:20}  {detail}", status.region);
        _ = writeln!(table, "{}", row.trim_end());
    }
    table
}

/// `now` is for the age of those that are open.
pub fn attacks<'a>(attacks: impl IntoIterator<Item = &'a Attack>, names: &Names, now: UnixMs) -> String {
    let row = |attack: &Attack| {
        [
            attack.id.to_string(),
            words::victim(attack.victim),
            attack.customer.as_deref().unwrap_or("-").into(),
            words::mix(&attack.vectors),
            size_now(attack),
            size(attack.peak_pps, attack.peak_bps),
            format!("{:.0}", timestamp(attack.began_ms)),
            words::age(attack.ended_ms.unwrap_or(now).since(attack.began_ms)),
            entrances(names, &attack.entrances, attack.routers as usize),
        ]
    };
    let heading = ["ID", "VICTIM", "CUSTOMER", "VECTORS", "NOW", "PEAK", "BEGAN", "FOR", "ENTRANCES"];
    columns(heading, attacks.into_iter().map(row))
}

fn size_now(attack: &Attack) -> String {
    match attack {
        Attack { ended_ms: Some(_), .. } => "ended".into(),
        Attack { victim: None, .. } => size(0, 0),
        Attack { pps: 0, .. } => "not seen now".into(),
        Attack { pps, bps, .. } => size(*pps, *bps),
    }
}

/// The first few by name, and how many more `routers` there are.
pub(crate) fn entrances(names: &Names, listed: &[VantageId], routers: usize) -> String {
    match listed.is_empty() {
        true => count(routers, "router"),
        false => {
            words::some_of(listed.iter().map(|&vantage| name(names, vantage)), routers, ENTRANCES_IN_A_ROW)
        }
    }
}

pub fn name(names: &Names, vantage: VantageId) -> String {
    names.get(&vantage).cloned().unwrap_or_else(|| vantage.to_string())
}

/// Each column as wide as its longest entry.
pub fn columns<const N: usize>(heading: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows = rows.map(|row| row.map(|cell| printable(&cell)));
    let rows: Vec<_> = [heading.map(String::from)].into_iter().chain(rows).collect();
    let widths: [_; N] =
        std::array::from_fn(|k| rows.iter().map(|row| row[k].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.chars().count()));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

/// A line for each attack that the verdict begins, changes or ends, and one if it leaves the region clear.
pub fn verdict_lines(verdict: &Verdict) -> Vec<String> {
    let began = verdict.began.iter().map(|a| {
        let flood = words::flood(&a.vectors, a.victim, a.customer.as_deref());
        format!(
            "ATTACK {} began: {flood}, {}, {}",
            a.id,
            size(a.pps, a.bps),
            count(a.routers as usize, "router")
        )
    });
    let changed = verdict.changed.iter().map(|a| {
        format!(
            "{} changed: {}, peak {}",
            a.id,
            words::flood(&a.vectors, a.victim, None),
            size(a.peak_pps, a.peak_bps)
        )
    });
    let ended = (verdict.ended.iter()).map(|a| {
        format!("{} ended: {}, peak {}", a.id, words::victim(a.victim), size(a.peak_pps, a.peak_bps))
    });
    let mut lines: Vec<_> = began.chain(changed).chain(ended).collect();
    match verdict.status {
        Ruling::Clear => lines.push("clear".into()),
        // Verdicts from before 0.4 list no attacks.
        Ruling::Attack if lines.is_empty() => {
            lines.push(format!("ATTACK {}", summary(&verdict.evidence, usize::MAX)))
        }
        Ruling::Attack => {}
    }
    let (time, Verdict { region, seq, .. }) = (timestamp(verdict.epoch.start()), verdict);
    lines.into_iter().map(|line| format!("{time:.3} {region} #{seq} {line}")).collect()
}

/// The same on one line.
pub fn verdict_line(verdict: &Verdict) -> String {
    verdict_lines(verdict).join("; ")
}

/// One line for a status that was read at `at`.
pub(crate) fn status_line(at: UnixMs, status: &RegionStatus) -> String {
    let line =
        format!("{:.3} {} reads {} {}", timestamp(at), status.region, look(status).0, detail(status, None));
    line.trim_end().to_owned()
}

/// Such as "syn on 203.0.113.0/24, 1.2 Mpps, 610.0 Mbit/s, 902 of 1250 witnesses".
pub fn summary(evidence: &Evidence, most_targets: usize) -> String {
    let mut text = evidence.kind.as_ref().map_or("flood".into(), words::word);
    for (k, target) in evidence.targets.iter().take(most_targets).enumerate() {
        _ = write!(text, "{} {target}", if k == 0 { " on" } else { "" });
    }
    let more = and_more(evidence.targets.len().saturating_sub(most_targets));
    let Evidence { pps, bps, witnesses, roster, .. } = *evidence;
    format!("{text}{more}, {}, {witnesses} of {roster} witnesses", size(pps, bps))
}

fn look(status: &RegionStatus) -> (&'static str, &'static str) {
    match status.status {
        Status::Attack => ("ATTACK", "1;97;41"),
        Status::Clear if status.unconfirmed.is_empty() => ("clear", "32"),
        Status::Clear => ("clear?", "1;33"),
        Status::Unknown => ("UNKNOWN", "1;33"),
    }
}

fn detail(status: &RegionStatus, flood: Option<String>) -> String {
    let alarm = match (status.status, status.alarm_open) {
        (Status::Attack, _) => flood,
        (Status::Unknown, Some(true)) => {
            Some(flood.map_or("ALARM OPEN".into(), |flood| format!("ALARM OPEN: {flood}")))
        }
        _ => None,
    };
    let parts = [status.reason.as_deref().map(printable), alarm, words::unconfirmed(&status.unconfirmed)];
    parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

/// Puts r2 before r10.
fn natural_order(name: &str) -> (String, usize) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), name.len())
}
