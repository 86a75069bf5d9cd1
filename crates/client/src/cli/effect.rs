//! What mitigation has done to an attack, as `floodwatch attacks ID` prints it.

use std::time::Duration;

use floodwatch_model::effect::{Effect, Leak, RouteChange};

use super::profile::percent;
use crate::table::columns;
use crate::words;

/// The newest of the changes. `--effect` prints all.
pub const CHANGES_WITH_AN_ATTACK: usize = 12;

pub fn in_words(effect: &Effect, is_open: bool, most_changes: usize) -> String {
    let steps = effect.offered_bps.iter().zip(&effect.discarded_bps);
    let known = Vec::from_iter(steps.filter_map(|(&offered, &discarded)| Some((offered?, discarded))));
    let last_ms = effect.from_ms + Duration::from_millis(effect.step_ms * effect.offered_bps.len() as u64);
    let last =
        known.last().filter(|_| is_open).map(|last| traffic(format!("Up to {}", last_ms.plain()), &[*last]));
    let length = words::age(Duration::from_millis(effect.step_ms * known.len() as u64));
    let mut text = match known.is_empty() {
        true => "No server knows what routers were offered of this attack.\n".into(),
        false => {
            let rows = last.into_iter().chain([traffic(format!("The mean of {length}"), &known)]);
            columns(["EFFECT", "OFFERED", "DROPPED BY ROUTERS"], rows)
        }
    };
    if !effect.leaking.is_empty() {
        text += &format!(
            "\n{}",
            columns(["LEAKING", "VANTAGE", "DELIVERS", "NOTE"], effect.leaking.iter().map(leak))
        );
    }
    if !effect.actions.is_empty() {
        let (older, newest) = effect.actions.split_at(effect.actions.len().saturating_sub(most_changes));
        text +=
            &format!("\n{}", columns(["WHEN", "STATE", "WHAT", "OUTPUT", "BY"], newest.iter().map(change)));
        if !older.is_empty() {
            text += &format!("Add --effect for {}.\n", words::count(older.len(), "earlier change"));
        }
    }
    text
}

/// The mean of some steps.
fn traffic(name: String, steps: &[(u64, Option<u64>)]) -> [String; 3] {
    let mean = |sum: u128, count: usize| words::bit_rate((sum / count as u128) as u64);
    let marked = Vec::from_iter(steps.iter().filter_map(|&(offered, discarded)| Some((offered, discarded?))));
    let (offered, discarded) =
        marked.iter().fold((0, 0), |sums, it| (sums.0 + u128::from(it.0), sums.1 + u128::from(it.1)));
    let dropped = match marked.len() {
        0 => "not known: their exports cannot say".into(),
        count => {
            format!("{} ({})", mean(discarded, count), percent(discarded as f64 / offered.max(1) as f64))
        }
    };
    [name, mean(steps.iter().map(|it| u128::from(it.0)).sum(), steps.len()), dropped]
}

fn leak(Leak { vantage, router, bps, note }: &Leak) -> [String; 4] {
    let name = router.clone().unwrap_or(format!("router {vantage}"));
    [name, vantage.to_string(), words::bit_rate(*bps), note.clone().unwrap_or_default()]
}

fn change(
    RouteChange { at_ms, action, prefix, rule, state, by, reason, controller, output }: &RouteChange,
) -> [String; 5] {
    let rule = rule.as_ref().map_or(String::new(), |rule| format!(" ({rule})"));
    let reason = reason.as_ref().map_or(String::new(), |reason| format!(": {reason}"));
    [
        at_ms.plain(),
        words::word(state),
        format!("{action} {prefix}{rule}{reason}"),
        // A customer is told of neither.
        if controller.is_empty() {
            "-".into()
        } else {
            format!("{} of {controller}", output.as_deref().unwrap_or("-"))
        },
        by.as_deref().unwrap_or("policy").into(),
    ]
}

#[test]
fn it_has_the_last_step_the_mean_each_leak_and_the_newest_changes() {
    let change = |at_ms, state| {
        serde_json::json!({"at_ms": at_ms, "action": "flowspec", "prefix": "192.0.2.1/32", "rule": "discard udp",
            "state": state, "controller": "one", "output": "edge"})
    };
    let effect = serde_json::json!({
        "from_ms": 0, "step_ms": 1000, "offered_bps": [null, 2_000_000, 4_000_000], "discarded_bps": [null, 0, 3_000_000],
        "leaking": [{"vantage": 5, "router": "ams\u{1b}5", "bps": 1_000_000}],
        "actions": [change(5, "announced"), change(9, "withdrawn")],
    });
    let text = in_words(&serde_json::from_value(effect).unwrap(), true, 1);
    let lines = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")));
    assert_eq!(lines[1], "Up to 1970-01-01T00:00:03.000Z 4.0 Mbit/s 3.0 Mbit/s (75%)");
    assert!(
        lines[2].ends_with("3.0 Mbit/s 1.5 Mbit/s (50%)") && lines[5].ends_with("5 5 1.0 Mbit/s"),
        "{text}"
    );
    assert!(lines[8].ends_with("withdrawn flowspec 192.0.2.1/32 (discard udp) edge of one policy"), "{text}");
    assert!(lines[9] == "Add --effect for 1 earlier change." && !text.contains('\u{1b}'), "{text}");
}
