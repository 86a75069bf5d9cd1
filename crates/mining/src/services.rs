//! The victim's services, as far as its calm samples outline them.
//!
//! A service of 2% has a dozen samples, and a search that tries many rules finds some that slip between those. So a
//! service stands for all the packets that it is likely to have: any client's port, and lengths a little beyond those seen.

use std::collections::{BTreeMap, HashMap};

use floodwatch_model::flowspec::{Match, TcpFlags};

use crate::caution::SAMPLES_AGAINST_FIXED;
use crate::fields::{ANY, Field};
use crate::traffic::{FEWEST_SAMPLES, Point, Traffic};

const PORTS: [Field; 2] = [Field::SourcePort, Field::DestinationPort];

/// Only those that more routers show than the traffic has `liars`.
pub(crate) fn services(traffic: &Traffic) -> Vec<Match> {
    let ports = |point: &Point| [0, 1].map(|side| (side, PORTS[side].value(&point.header)));
    let with_ports = || traffic.calm.iter().filter(|point| point.header.has_ports());
    let mut points_at = HashMap::<_, Vec<&Point>>::new();
    for point in with_ports() {
        ports(point).into_iter().for_each(|port| points_at.entry(port).or_default().push(point));
    }
    let counts =
        HashMap::<_, _>::from_iter(points_at.into_iter().map(|(port, own)| (port, traffic.sure_count(own))));
    // Of a packet's two ports, the commoner is the service's and the other its client's.
    let mut services = BTreeMap::<Match, Vec<&Point>>::new();
    for point in with_ports() {
        let [source, destination] = ports(point);
        let (side, port) = if counts[&source] > counts[&destination] { source } else { destination };
        // Calls have no common port. Where doubt diverts, all such packets of a protocol are one service.
        let port = port.filter(|_| !traffic.may_divert || counts[&(side, port)] >= FEWEST_SAMPLES);
        let protocol = Some(point.header.rule_protocol());
        let packets =
            Match { protocol, tcp_flags: point.header.tcp_flags.map(TcpFlags::Only), ..Match::default() };
        services.entry(PORTS[side].with(packets, port.map_or(ANY, |own| own..=own))).or_default().push(point);
    }
    let outline = |(packets, points): (Match, Vec<&Point>)| {
        let has_port = packets.source_port.or(packets.destination_port).is_some();
        let fewest = if has_port || !traffic.may_divert { FEWEST_SAMPLES } else { SAMPLES_AGAINST_FIXED };
        if traffic.sure_count(points.iter().copied()) < fewest {
            return None;
        }
        let has_guesses =
            traffic.sure_count(points.iter().copied().filter(|own| own.header.sure_length().is_none())) > 0.0;
        let Some(lengths) = traffic.shown_span(Field::Length, &points).filter(|_| !has_guesses) else {
            return Some(packets);
        };
        // One length is one kind of message. A range may go on into the next cell.
        let (first, last) = (*lengths.start(), *lengths.end());
        let wider = Field::Length.cells(first.saturating_sub(1), last.saturating_add(1));
        Some(packets.with_lengths(if first == last { lengths } else { wider }))
    };
    services.into_iter().filter_map(outline).collect()
}
