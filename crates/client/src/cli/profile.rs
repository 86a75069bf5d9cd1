//! An attack's profile, as `floodwatch attacks ID` prints it.

use floodwatch_model::flowspec::Protocol;
use floodwatch_model::profile::{AttackProfile, InterfaceShare};
use floodwatch_model::sample::Sample;

use crate::table::columns;
use crate::words;

const SHARES_IN_A_ROW: usize = 5;

fn protocol(number: u8) -> String {
    match number {
        Sample::ICMP => "icmp".into(),
        Sample::ICMPV6 => "icmpv6".into(),
        _ => Protocol::from(number).to_string(),
    }
}

pub fn in_words(it: &AttackProfile) -> String {
    if it.samples == 0 {
        return "No server holds a sample of this attack.\n".into();
    }
    let known = |share: Option<f64>| share.map_or("not known".into(), percent);
    let rows = [
        ("Source networks", largest(&it.sources, |own| (own.prefix.to_string(), own.share))),
        ("Source ASNs", largest(&it.asns, |own| (format!("AS{}", own.asn), own.share))),
        ("Protocols", largest(&it.protocols, |own| (protocol(own.protocol), own.share))),
        ("Source ports", largest(&it.source_ports, |own| (own.port.to_string(), own.share))),
        ("Destination ports", largest(&it.destination_ports, |own| (own.port.to_string(), own.share))),
        ("IP lengths", largest(&it.lengths, |own| (format!("{}-{}", own.from, own.to), own.share))),
        ("TCP flags", largest(&it.tcp_flags, |own| (own.flags.clone(), own.share))),
        ("Fragments", if it.fragment_share > 0.0 { percent(it.fragment_share) } else { String::new() }),
        ("Interfaces", largest(&it.interfaces, |own| (interface(own), own.share))),
        ("Matched by rules", known(it.matched_share)),
        ("Discarded by routers", known(it.discarded_share)),
    ];
    let rows =
        rows.into_iter().filter(|(_, shares)| !shares.is_empty()).map(|(name, shares)| [name.into(), shares]);
    columns(
        [
            "PROFILE",
            &format!("SHARES OF ITS PACKETS, FROM {}", words::count(it.samples, "sample").to_uppercase()),
        ],
        rows,
    )
}

fn largest<T>(rows: &[T], row: impl Fn(&T) -> (String, f64)) -> String {
    let shown = rows.iter().take(SHARES_IN_A_ROW).map(row);
    floodwatch_model::names::list(shown.map(|(name, share)| format!("{name} ({})", percent(share))))
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.*}%", usize::from(share > 0.0 && share < 0.095), 100.0 * share)
}

fn interface(InterfaceShare { vantage, router, ifindex, name, .. }: &InterfaceShare) -> String {
    let router = router.clone().unwrap_or(format!("router {vantage}"));
    match (name, ifindex) {
        (Some(name), _) => format!("{router} {name}"),
        (None, 0) => router,
        (None, _) => format!("{router} ifIndex {ifindex}"),
    }
}
