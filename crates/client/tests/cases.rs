//! Plays `cases.json`, which the page's board must pass too.
//!
//! Times are true milliseconds from the start. A case's `clock_error` is the reader's, and a step's is the
//! server's. A server `says`, for each region, `STATUS SEQ LEASE_END`, then any unconfirmed floods as
//! `VICTIM*ROUTERS`; or `cut-off`. The reader `reads` `STATUS SEQ`, then `open` for an open alarm, then the
//! unconfirmed floods, and after a colon how the reason starts. `trade` is the server that it would leave.

use std::time::Duration;

use floodwatch_client::Board;
use floodwatch_client::words::word;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Epoch, Mono, Now, UnixMs};
use floodwatch_model::verdict::Verdict;
use serde_json::{Value, from_value, json};

const T0: i64 = 1_800_000_000_000;

fn status(region: &str, text: &Value) -> Value {
    let words: Vec<_> = text.as_str().unwrap().split(' ').collect();
    let [status, seq, rest @ ..] = &words[..] else {
        return json!({"region": region, "status": "unknown", "reason": "no quorum"});
    };
    let number = |text: &str| text.parse::<i64>().unwrap();
    let floods = rest.iter().filter_map(|flood| flood.split_once('*'));
    json!({
        "region": region, "status": status, "seq": number(seq), "epoch": number(seq), "alarm_open": *status == "attack",
        "valid_until_ms": rest.first().map(|until| T0 + number(until)),
        "reason": rest.is_empty().then_some("too few heard"),
        "unconfirmed": Vec::from_iter(floods.map(|(victim, n)| json!({"victim": victim, "vantages": number(n), "bps": 1}))),
    })
}

fn statuses(step: &Value, said: &Value) -> Statuses {
    let written = step["written"].as_i64().or(step["at"].as_i64()).unwrap();
    from_value(json!({
        "regions": Vec::from_iter(said.as_object().unwrap().iter().map(|(region, text)| status(region, text))),
        "now_ms": T0 + written + step["clock_error"].as_i64().unwrap_or(0),
        "ledger": step["ledger"].as_str().unwrap_or("a"),
        "zone_ledgers": step["zones"].as_array().cloned().unwrap_or_default(),
    }))
    .unwrap()
}

fn check(board: &Board, now: Now, expected: &Value, context: &str) {
    let (readings, expected) = (board.statuses(now), expected.as_object().unwrap());
    assert!(readings.iter().map(|reading| reading.region.as_str()).eq(expected.keys()), "{context}");
    for (reading, expected) in readings.iter().zip(expected.values().map(|text| text.as_str().unwrap())) {
        let (gist, why) = expected.split_once(": ").unwrap_or((expected, ""));
        let mut words = vec![word(&reading.status), reading.seq.unwrap_or(0).to_string()];
        words.extend((reading.alarm_open == Some(true)).then(|| "open".into()));
        words.extend(reading.unconfirmed.iter().map(|flood| format!("{}*{}", flood.victim, flood.vantages)));
        assert_eq!(words.join(" "), gist, "{context}");
        assert!(reading.reason.as_deref().unwrap_or_default().starts_with(why), "{context}: {reading:?}");
    }
}

#[test]
fn the_board_passes_every_shared_case() {
    for case in serde_json::from_str::<Vec<Value>>(include_str!("cases.json")).unwrap() {
        let mut board = Board::default();
        for step in case["steps"].as_array().unwrap() {
            let (at, context) = (step["at"].as_i64().unwrap(), format!("{}: {step}", case["name"]));
            let wall = UnixMs((T0 + at + case["clock_error"].as_i64().unwrap()) as u64);
            let now = Now { wall, mono: Mono(Duration::from_millis(at as u64)) };
            let server = |key: &str| step[key].as_u64().map(|server| server as usize);
            if let Some(server) = server("connects") {
                board.on_connected(server, now.mono);
            } else if let Some(said) = step.get("says") {
                board.on_statuses(now, server("server").unwrap(), &statuses(step, said));
            } else if let Some(answer) = step.get("answer").map(|said| statuses(step, said)) {
                let gone = board.seen().into_iter().filter(|seen| seen.is_disproved_by(&answer));
                gone.for_each(|seen| board.forget(&seen.region));
            } else if step.get("trade").is_some() {
                assert_eq!(board.dispensable(now, [0, 1]), server("trade"), "{context}");
            } else if let Some(text) = step["verdict"].as_str() {
                let [region, ruling, seq] = Vec::from_iter(text.split(' '))[..] else { panic!("{context}") };
                let (seq, ruling) = (seq.parse().unwrap(), from_value(ruling.into()).unwrap());
                if board.follows(server("server").unwrap()) {
                    board.on_verdict(&Verdict::plain(
                        region.parse().unwrap(),
                        seq,
                        Epoch(seq),
                        ruling,
                        Default::default(),
                    ));
                }
            } else {
                check(&board, now, &step["reads"], &context);
            }
        }
    }
}
