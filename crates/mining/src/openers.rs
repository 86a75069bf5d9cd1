//! Rules for the addresses that send much of a flood's ordinary SYNs. No other field tells those from a client's.

use std::collections::BTreeMap;

use floodwatch_model::flowspec::{Match, Protocol, TcpFlags};
use floodwatch_model::header::network_of;
use floodwatch_model::sample::Sample;

use crate::PRICE_OF_CHANGE;
use crate::traffic::{FEWEST_SAMPLES, Point, Traffic};

/// Each is for one address and one port, and adds to the `rules`. An address that any router's calm has is a client.
pub(crate) fn rules_for_openers(traffic: &Traffic, rules: &[Match]) -> Vec<Match> {
    let mut by_opener = BTreeMap::<_, Vec<&Point>>::new();
    for point @ Point { header, .. } in traffic.flood.iter().filter(|own| own.is_named) {
        let may_be_masked = header.source == network_of(header.source).addr();
        if header.tcp_flags == Some(Sample::SYN)
            && !may_be_masked
            && !point.is_matched_by(rules)
            && let [_, Some(port)] = header.sure_ports()
        {
            by_opener.entry((header.source, port)).or_default().push(point);
        }
    }
    let least_load = PRICE_OF_CHANGE * traffic.sure_load(&traffic.risen);
    by_opener.retain(|&(source, _), points| {
        traffic.sure_count(points.iter().copied()) >= FEWEST_SAMPLES
            && traffic.sure_load(points.iter().copied()) >= least_load
            // Liars can add their f routers to the one by which a new client enters.
            && traffic.sure(points.iter().copied(), Point::load).len() > traffic.most_liars()
            && traffic.is_calm_heard
            && traffic.calm.iter().all(|own| own.header.source != source)
    });
    let rule = |(source, port): (std::net::IpAddr, u16)| Match {
        protocol: Some(Protocol::Tcp),
        source: Some(source.into()),
        destination_port: Some(port.into()),
        tcp_flags: Some(TcpFlags::Syn),
        ..Match::default()
    };
    by_opener.into_keys().map(rule).collect()
}
