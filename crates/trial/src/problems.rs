//! What is wrong with an export, and what to set on the router.

use std::time::Duration;

use floodwatch_flow::Counters;
use floodwatch_model::link::Abstention;
use serde::Serialize;

/// Fewer missed samples than one in this many are normal.
const RARE: u64 = 100;
/// A router that still sends its counters does so more often than this.
const SILENT_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    pub code: &'static str,
    pub text: String,
}

impl Problem {
    pub fn new(code: &'static str, text: impl Into<String>) -> Self {
        Self { code, text: text.into() }
    }
}

/// Those of the datagrams that have come between two readings.
pub fn in_counters(before: &Counters, now: &Counters) -> Vec<Problem> {
    let rise =
        |((code, now), (_, before)): ((&'static str, u64), (&str, u64))| (code, now.saturating_sub(before));
    let refused =
        now.refused().zip(before.refused()).map(rise).map(|it| (it, now.datagrams - before.datagrams));
    let missed = now.missed().zip(before.missed()).map(rise).map(|it| (it, now.samples - before.samples));
    let common = refused.chain(missed).filter(|&((_, count), of)| count * RARE > of);
    common.filter_map(|((code, _), _)| Some(Problem::new(code, advice(code)?))).collect()
}

fn advice(code: &str) -> Option<&'static str> {
    Some(match code {
        "unknown_format" => "Its datagrams are not sFlow 5, IPFIX, NetFlow 9 or NetFlow 5.",
        "old_sflow" => "It sends an old version of sFlow. Set it to version 5.",
        "malformed" => {
            "Its datagrams are cut short or invalid. Check the exporter's packet size against the path's MTU."
        }
        "duplicate" => "Its datagrams arrive twice. The copies are ignored.",
        "too_many_streams" => {
            "More exporters send from this address than one router has. Give each its own source address."
        }
        "no_template" => {
            "Its records cannot be read until it sends their template. Have it repeat templates every 10 to 30 s."
        }
        "bad_template" => "It sends templates that are invalid, or too many of them.",
        "lost" => "Its datagrams are lost on the way. Check the path, and any rate limit on exports.",
        "dropped" => {
            "The router drops samples. Sample fewer packets, or raise its limit on samples a second."
        }
        "unreadable" => {
            "Its samples show no destination address. Export 128 bytes of each header, or the addresses of each flow."
        }
        "unrated" => {
            "It does not state its sampling rate, so its samples are not counted. Have it export its sampler options."
        }
        _ => return None,
    })
}

/// Why an export that can be read proves no calm.
pub fn of_abstention(cause: Abstention, silent_for: Duration) -> Option<Problem> {
    let (code, text) = match cause {
        Abstention::NoSamples if silent_for > SILENT_AFTER => ("silent", "It has stopped sending."),
        Abstention::NoSamples => {
            ("no_samples", "It sends no packet samples. Turn on sampling at ports that carry traffic.")
        }
        Abstention::Sparse => (
            "sparse",
            "It sends too few samples to show calm. Sample more packets: aim at 200 samples a second.",
        ),
        Abstention::Slow => (
            "slow",
            "It exports a flow cache, so an alarm waits for the cache's timeout, and it cannot show calm. \
             Shorten the timeouts, or export packet samples.",
        ),
        Abstention::NoRate => (
            "no_rate",
            "Its samples cannot be scaled: it states no sampling rate, or drops samples without saying so.",
        ),
        Abstention::Unreadable => ("unreadable", advice("unreadable")?),
        Abstention::Learning | Abstention::Vanished => return None,
    };
    Some(Problem::new(code, text))
}
