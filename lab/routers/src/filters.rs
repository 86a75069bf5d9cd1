//! The routes and Flowspec rules that routers have been given to drop traffic.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};

use floodwatch_model::flowspec::Match;
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;
use ipnet::IpNet;

use crate::packet::{self, Fragment, Packet};

#[derive(Clone, Debug, Default)]
pub struct Filters {
    /// A blackhole has no match.
    pub discards: BTreeSet<(IpNet, Option<Match>)>,
    /// The place of a router that applies none of them.
    pub ignored_by: Option<usize>,
}

impl Filters {
    pub(crate) fn drop_at(&self, router: usize, packet: &Packet) -> bool {
        let mut around = self.discards.iter().filter(|(prefix, _)| prefix.contains(&packet.destination));
        let matches = |&(prefix, filter): &(IpNet, Option<Match>)| {
            // A header never has less than Ethernet's padding leaves, but the router knows the IP length.
            let header = Header { length: packet.ip_length() as u16, ..header_of(packet) };
            filter.is_none_or(|filter| header.is_matched_by(prefix, filter) != Some(false))
        };
        self.ignored_by != Some(router) && around.any(matches)
    }
}

fn header_of(packet: &Packet) -> Header {
    let source = match packet.destination {
        IpAddr::V4(_) => Ipv4Addr::from_bits(packet.source).into(),
        IpAddr::V6(_) => packet.source_v6().into(),
    };
    let has_ports =
        matches!(packet.protocol, packet::TCP | packet::UDP) && packet.fragment != Fragment::Later;
    let tcp_flags = packet.tcp_flags & !packet::URG;
    let sample = Sample {
        source: Sample::destination_of(source),
        destination: Sample::destination_of(packet.destination),
        protocol: packet.ip_protocol(),
        source_port: if has_ports { packet.source_port } else { 0 },
        destination_port: if has_ports { packet.destination_port } else { 0 },
        flags: tcp_flags | if packet.fragment == Fragment::Whole { 0 } else { Sample::FRAGMENT },
        ..Sample::default()
    };
    Header::of(&sample, Default::default(), Default::default())
}
