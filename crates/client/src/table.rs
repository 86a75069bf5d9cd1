//! Statuses, attacks and verdicts as people read them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::fmt::Write;

use floodwatch_model::attack::Attack;
use floodwatch_model::attack::AttackId;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::time::UnixMs;
use floodwatch_model::totals;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};

use crate::Board;
pub use crate::words::timestamp;
use crate::words::{self, and_more, both_sizes, count, printable, size};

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
        let largest = own.iter().min_by_key(|attack| Reverse(attack.size().reported.bps)).map(|attack| {
            let flood = words::flood(&attack.vectors, attack.victim, attack.customer.as_deref());
            format!("{flood}, {}{}", size_now(&[attack]), and_more(own.len() - 1))
        });
        let recorded =
            || board.verdict(&status.region).map(|verdict| summary(&verdict.evidence, TARGETS_IN_A_ROW));
        let detail = detail(status, largest.or_else(recorded));
        let row = format!("{:width$}  {word} {seq:>6}  {decided:20}  {detail}", status.region);
        _ = writeln!(table, "{}", row.trim_end());
    }
    table
}

/// `now` is for the age of those that are open. A victim that several regions see at once has one row.
pub fn attacks<'a>(attacks: impl IntoIterator<Item = &'a Attack>, names: &Names, now: UnixMs) -> String {
    let heading = ["ID", "VICTIM", "CUSTOMER", "VECTORS", "NOW", "PEAK", "BEGAN", "FOR", "ENTRANCES"];
    columns(heading, totals::rows(attacks).into_iter().map(|parts| attack_row(parts, names, now)))
}

fn attack_row(mut parts: Vec<&Attack>, names: &Names, now: UnixMs) -> [String; 9] {
    parts.sort_by_key(|attack| Reverse(attack.peak().reported.bps));
    let (largest, all) = (parts[0], || parts.iter().copied());
    let vectors: BTreeSet<_> = all().flat_map(|attack| attack.vectors.iter().copied()).collect();
    // A flood may have entered by one region several times.
    let mut regions = BTreeSet::new();
    let by_region = Vec::from_iter(all().filter(|attack| regions.insert(&attack.region)));
    let listed: Vec<_> = by_region.iter().flat_map(|attack| attack.entrances.iter().copied()).collect();
    let began = all().map(|attack| attack.began_ms).fold(largest.began_ms, UnixMs::min);
    let until = all().map(|attack| attack.ended_ms.unwrap_or(now)).fold(began, UnixMs::max);
    let explanation = largest.explained_by.as_ref().map(|id| format!(", see {id}"));
    let explanation = explanation.or(all().all(|it| it.dismissed.is_some()).then(|| ", dismissed".into()));
    [
        Vec::from_iter(all().map(|attack| attack.id.to_string())).join(","),
        words::victim(largest.victim) + &explanation.unwrap_or_default(),
        largest.customer.as_deref().unwrap_or("-").into(),
        words::mix(&Vec::from_iter(vectors)),
        size_now(&parts),
        both_sizes(totals::peak(&parts)),
        format!("{:.0}", timestamp(began)),
        words::age(until.since(began)),
        entrances(names, &listed, by_region.iter().map(|attack| attack.routers as usize).sum()),
    ]
}

/// The total of one victim's attacks.
fn size_now(parts: &[&Attack]) -> String {
    let total = totals::sum(parts, Attack::size);
    if parts.iter().all(|attack| attack.ended_ms.is_some()) {
        "ended".into()
    } else if parts[0].victim.is_some() && total.reported.pps == 0 {
        "not seen now".into()
    } else {
        both_sizes(total)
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
    verdict_lines_with(verdict, |_| None)
}

/// The same, for a reader that knows the customers of the attacks that change or end.
pub fn verdict_lines_with<'a>(
    verdict: &Verdict,
    customer: impl Fn(&AttackId) -> Option<&'a str>,
) -> Vec<String> {
    let began = verdict.began.iter().map(|a| {
        let flood = words::flood(&a.vectors, a.victim, a.customer.as_deref());
        format!(
            "ATTACK {} began: {flood}, {}, {}",
            a.id,
            both_sizes(a.size()),
            count(a.routers as usize, "router")
        )
    });
    let changed = verdict.changed.iter().map(|a| {
        format!(
            "{} changed: {}, peak {}",
            a.id,
            words::flood(&a.vectors, a.victim, customer(&a.id)),
            both_sizes(a.peak())
        )
    });
    let ended = verdict.ended.iter().map(|a| {
        format!("{} ended: {}, peak {}", a.id, words::target(a.victim, customer(&a.id)), both_sizes(a.peak()))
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
    partial_summary(evidence, most_targets, evidence.targets.len())
}

/// For evidence that lists only the first of its `target_count` targets.
pub fn partial_summary(evidence: &Evidence, most_targets: usize, target_count: usize) -> String {
    let mut text = evidence.kind.as_ref().map_or("flood".into(), words::word);
    for (k, target) in evidence.targets.iter().take(most_targets).enumerate() {
        _ = write!(text, "{} {target}", if k == 0 { " on" } else { "" });
    }
    let more = and_more(target_count.saturating_sub(most_targets));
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
    let calm = status.calm_as_of_ms.map(|time| format!("calm as of {:.0}", timestamp(time)));
    let parts =
        [calm, status.reason.as_deref().map(printable), alarm, words::unconfirmed(&status.unconfirmed)];
    parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

/// Puts r2 before r10.
fn natural_order(name: &str) -> (String, usize) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), name.len())
}

#[test]
fn a_victim_in_two_regions_has_one_row_with_the_total_of_both_sizes() {
    let attack = |id: &str, began_ms: u64, ended_ms: Option<u64>, sure_gbps: u64| -> Attack {
        let (bps, reported) = (sure_gbps * 1_000_000_000, 60_000_000_000_u64);
        let fields = serde_json::json!({
            "id": id, "region": &id[..2], "victim": "192.0.2.7/32", "vectors": ["ntp"], "source_ports": [], "basis": "cell",
            "slow": false, "began_ms": began_ms, "ended_ms": ended_ms, "pps": 1, "bps": bps, "peak_pps": 1, "peak_bps": bps,
            "reported_bps": reported, "peak_reported_bps": reported, "routers": 3, "entrances": [], "entrance_rates": [],
        });
        serde_json::from_value(fields).unwrap()
    };
    let all = [
        attack("eu-9-1", 9000, None, 20),
        attack("us-4-1", 8000, None, 3),
        attack("us-2-1", 1000, Some(5000), 46),
    ];
    let table = attacks(&all, &Names::new(), UnixMs(20_000));
    let [_, open, ended] = table.lines().collect::<Vec<_>>()[..] else { panic!("{table}") };
    assert!(open.starts_with("eu-9-1,us-4-1") && open.ends_with("12s  6 routers"), "{table}");
    assert_eq!(open.matches("120.0 Gbit/s (23.0 Gbit/s sure)").count(), 2, "{table}");
    assert!(ended.contains("60.0 Gbit/s") && !ended.contains("sure"), "{table}");
}

#[test]
fn an_alarm_on_whole_links_points_to_the_attack_that_explains_it() {
    let fields = serde_json::json!({
        "id": "r0-2-1", "region": "r0", "victim": null, "vectors": [], "source_ports": [], "basis": "links", "slow": false,
        "began_ms": 1, "ended_ms": 1, "pps": 0, "bps": 0, "peak_pps": 0, "peak_bps": 0, "routers": 3, "entrances": [],
        "entrance_rates": [], "explained_by": "r0-3-1",
    });
    let table = attacks([&serde_json::from_value(fields).unwrap()], &Names::new(), UnixMs(9));
    assert!(table.contains("r0-2-1  whole links, see r0-3-1"), "{table}");
}
