//! Sizes, times and floods as people read them.

use std::time::Duration;

use floodwatch_model::attack::{Unconfirmed, Unwatched, Vector};
use floodwatch_model::names::list;
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::Serialize;

/// A calendar time, which prints as RFC 3339 in UTC.
pub fn timestamp(time: UnixMs) -> jiff::Timestamp {
    time.timestamp()
}

/// Such as "1.2 Mpps, 610.0 Gbit/s". A flood on whole links has zeros, since its size is not known.
pub fn size(pps: u64, bps: u64) -> String {
    match (pps, bps) {
        (0, 0) => "size unknown".into(),
        (_, 0) => format!("{}pps", scaled(pps)),
        _ => format!("{}pps, {}bit/s", scaled(pps), scaled(bps)),
    }
}

pub fn bit_rate(bps: u64) -> String {
    format!("{}bit/s", scaled(bps))
}

/// The reported size, with the sure one beside it if that is a quarter lower or more.
pub fn both_sizes(Size { sure, reported }: Size) -> String {
    let differs = sure.bps < reported.bps && sure.bps <= reported.bps / 4 * 3;
    let beside = if differs { format!(" ({}bit/s sure)", scaled(sure.bps)) } else { String::new() };
    size(reported.pps, reported.bps) + &beside
}

/// Such as "nobody watched cell ams of r1 from 2027-01-05T10:40:00Z until now".
pub fn unwatched(Unwatched { region, cells, from_ms, until_ms }: &Unwatched) -> String {
    let names = some_of(cells.iter().map(ToString::to_string), cells.len(), 3);
    let until = until_ms.map_or("now".into(), |until| format!("{:.0}", timestamp(until)));
    let noun = match cells.len() {
        0 => "a former cell",
        1 => "cell ",
        _ => "cells ",
    };
    format!("nobody watched {noun}{names} of {region} from {:.0} until {until}", timestamp(*from_ms))
}

/// Such as "dns+ntp on 203.0.113.7/32 (acme)".
pub fn flood(vectors: &[Vector], victim: Option<IpNet>, customer: Option<&str>) -> String {
    format!("{} on {}", mix(vectors), target(victim, customer))
}

/// A victim with its customer.
pub fn target(net: Option<IpNet>, customer: Option<&str>) -> String {
    let customer = customer.map(|name| format!(" ({})", printable(name))).unwrap_or_default();
    format!("{}{customer}", victim(net))
}

pub fn victim(victim: Option<IpNet>) -> String {
    victim.map_or("whole links".into(), |victim| victim.to_string())
}

pub fn mix(vectors: &[Vector]) -> String {
    if vectors.is_empty() { "flood".into() } else { vectors.iter().map(word).collect::<Vec<_>>().join("+") }
}

/// An enum's value as the API spells it.
pub fn word(value: &impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|word| word.as_str().map(String::from)).unwrap_or_default()
}

/// The best supported, and a count of the others. None if there is none.
pub fn unconfirmed(floods: &[Unconfirmed]) -> Option<String> {
    let Unconfirmed { victim, vantages, bps } = floods.first()?;
    let (routers, more) = (count(*vantages as usize, "router"), and_more(floods.len() - 1));
    Some(format!("UNCONFIRMED flood on {victim}, {}bit/s at {routers}{more}", scaled(*bps)))
}

/// Such as "1 router" or "3 routers".
pub fn count(count: usize, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

pub fn and_more(count: usize) -> String {
    if count == 0 { String::new() } else { format!(" and {count} more") }
}

/// The first `most` of `total`.
pub fn some_of(items: impl Iterator<Item = String>, total: usize, most: usize) -> String {
    let shown: Vec<_> = items.take(most).collect();
    list(&shown) + &and_more(total.saturating_sub(shown.len()))
}

pub fn age(age: Duration) -> String {
    match age.as_secs() {
        s @ ..60 => format!("{s}s"),
        s @ ..3600 => format!("{}m{:02}s", s / 60, s % 60),
        s => format!("{}h{:02}m", s / 3600, s / 60 % 60),
    }
}

/// Keeps a server's text from steering the terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

pub(crate) fn scaled(count: u64) -> String {
    let units = [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")];
    match units.into_iter().find(|&(unit, _)| count as f64 >= unit) {
        Some((unit, prefix)) => format!("{:.1} {prefix}", count as f64 / unit),
        None => format!("{count} "),
    }
}
