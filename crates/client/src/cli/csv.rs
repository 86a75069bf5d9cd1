//! Attacks and verdicts for a spreadsheet.

use std::io::{self, Write};

use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Verdict;

use crate::table::{self, Names};
use crate::words::{self, printable, word};

pub const ATTACK_HEADING: &str = "id,region,victim,customer,vectors,source_ports,basis,began_at,ended_at,\
    began_ms,ended_ms,pps,bps,peak_pps,peak_bps,routers,entrances,\
    reported_pps,reported_bps,peak_reported_pps,peak_reported_bps,explained_by,dismissed_by";
pub const VERDICT_HEADING: &str =
    "decided_at,region,seq,status,event,attack,victim,customer,vectors,pps,bps,reported_pps,reported_bps";

pub fn attack(out: &mut impl Write, attack: &Attack, names: &Names) -> io::Result<()> {
    let Attack { id, region, began_ms, ended_ms, pps, bps, peak_pps, peak_bps, routers, .. } = attack;
    let entrances = attack.entrances.iter().map(|&vantage| table::name(names, vantage));
    let fields = [
        id.to_string(),
        region.to_string(),
        joined(attack.victim),
        joined(&attack.customer),
        words::mix(&attack.vectors),
        joined(&attack.source_ports),
        word(&attack.basis),
        began_ms.plain(),
        joined(ended_ms.map(UnixMs::plain)),
        began_ms.0.to_string(),
        joined(ended_ms.map(|ended| ended.0)),
    ];
    let sizes = [*pps, *bps, *peak_pps, *peak_bps, u64::from(*routers)].map(|size| size.to_string());
    let reported = [attack.size().reported, attack.peak().reported].into_iter().flat_map(figures);
    row(
        out,
        fields
            .into_iter()
            .chain(sizes)
            .chain([joined(entrances)])
            .chain(reported)
            .chain([joined(&attack.explained_by), joined(attack.dismissed.as_ref().map(|it| &it.by))]),
    )
}

/// A row for each attack that it begins, changes or ends, or else one for the verdict itself.
pub fn verdict(
    out: &mut impl Write,
    verdict: &Verdict,
    customer_of: impl Fn(&AttackId) -> String,
) -> io::Result<()> {
    let Verdict { region, seq, epoch, status, evidence, .. } = verdict;
    let began = verdict.began.iter().map(|a| {
        (
            ["began".into(), a.id.to_string(), joined(a.victim), joined(&a.customer), words::mix(&a.vectors)],
            a.size(),
        )
    });
    let changed = verdict.changed.iter().map(|a| {
        (
            [
                "changed".into(),
                a.id.to_string(),
                joined(a.victim),
                customer_of(&a.id),
                words::mix(&a.vectors),
            ],
            a.peak(),
        )
    });
    let ended = verdict.ended.iter().map(|a| {
        (["ended".into(), a.id.to_string(), joined(a.victim), customer_of(&a.id), "".into()], a.peak())
    });
    let mut events: Vec<_> = began.chain(changed).chain(ended).collect();
    if events.is_empty() {
        let (targets, kind) = (joined(&evidence.targets), joined(evidence.kind.as_ref().map(word)));
        let rate = Rate { pps: evidence.pps, bps: evidence.bps };
        events.push((["".into(), "".into(), targets, "".into(), kind], Size { sure: rate, reported: rate }));
    }
    events.into_iter().try_for_each(|(event, size)| {
        let head = [epoch.start().plain(), region.to_string(), seq.to_string(), word(status)];
        row(out, head.into_iter().chain(event).chain(figures(size.sure)).chain(figures(size.reported)))
    })
}

fn figures(rate: Rate) -> [String; 2] {
    [rate.pps.to_string(), rate.bps.to_string()]
}

fn joined(items: impl IntoIterator<Item = impl ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(" ")
}

fn row(out: &mut impl Write, fields: impl Iterator<Item = String>) -> io::Result<()> {
    writeln!(out, "{}", fields.map(|text| field(&text)).collect::<Vec<_>>().join(","))
}

/// A spreadsheet would run what starts like a formula, and some split at semicolons too.
fn field(text: &str) -> String {
    let is_formula = |part: &str| part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
    let text = printable(text);
    let parts = text.split(';').map(|part| format!("{}{part}", if is_formula(part) { "'" } else { "" }));
    let text = parts.collect::<Vec<_>>().join(";");
    if text.contains([',', ';', '"']) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_stays_text() {
        let fields = ["acme", "=1+1", " @x", "a, \"b\"", "a;=1", "a\nb"].map(super::field);
        assert_eq!(fields, ["acme", "'=1+1", "' @x", "\"a, \"\"b\"\"\"", "\"a;'=1\"", "a b"]);
    }
}
