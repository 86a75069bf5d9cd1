//! The traffic that any host may have. Rules spare it unless the victim is known not to have it, and its vital
//! kinds always.

use std::sync::LazyLock;

use floodwatch_model::flowspec::Protocol::{Gre, Icmp, Other, Tcp, Udp};
use floodwatch_model::flowspec::TcpFlags::{self, Only};
use floodwatch_model::flowspec::{LONGEST_DNS, LONGEST_LATER_FRAGMENT, LONGEST_NTP, Match};
use floodwatch_model::header::Header;
use floodwatch_model::sample::Sample;

use crate::fields::Field::{self, DestinationPort, Length, SourcePort};
use crate::fields::{ANY, Span, flag_set, overlap};

/// A shorter answer has no room for a record.
const SHORTEST_DNS: u16 = 57;
/// Every current TCP stack opens with more options than its segment size, and so with over 46 bytes in IPv4.
const HANDSHAKE_LENGTHS: Span = 47..=84;
pub(crate) const CLIENT_PORTS: Span = 1_024..=u16::MAX;
/// QUIC, IKE, OpenVPN, STUN, IPsec behind a NAT, SIP and WireGuard.
pub(crate) const SERVER_PORTS: [u16; 7] = [443, 500, 1_194, 3_478, 4_500, 5_060, 51_820];
/// IP in IP, IPv6 in IP, ESP, AH and SCTP.
const OTHER_PROTOCOLS: [u8; 5] = [4, 41, 50, 51, 132];
/// Rules may match this much of each kind.
pub(crate) const MOST_MATCHED: f64 = 0.01;

struct Kind {
    packets: Match,
    /// The fields in which its packets are spread evenly. In any other, they may all have any one value.
    spread: &'static [Field],
    /// A host depends on it even where it is too rare to be sampled, so no calm can show that it may be dropped.
    is_vital: bool,
}

/// For IPv4 and for IPv6.
static KINDS: LazyLock<[Vec<Kind>; 2]> = LazyLock::new(|| [kinds(false), kinds(true)]);

fn kinds(is_ipv6: bool) -> Vec<Kind> {
    let of = |protocol, from: Span, to: Span, lengths: Span| {
        let all = Match { protocol: Some(protocol), ..Match::default() }.with_lengths(lengths);
        DestinationPort.with(SourcePort.with(all, from), to)
    };
    // IPv6 has a longer header.
    let more = if is_ipv6 { 20 } else { 0 };
    let handshake = || HANDSHAKE_LENGTHS.start() + more..=HANDSHAKE_LENGTHS.end() + more;
    let tcp = |flags, from, to, lengths| Match { tcp_flags: Some(flags), ..of(Tcp, from, to, lengths) };
    let kind = |packets, spread| Kind { packets, spread, is_vital: false };
    let vital = |packets, spread| Kind { packets, spread, is_vital: true };
    // "Packet too big" is as short as a ping, or quotes all that fits the least MTU. G.711 sends 160 bytes in each packet.
    let (too_big, voice) = if is_ipv6 { (1_280, 220) } else { (576, 200) };
    let mut kinds = vec![
        vital(tcp(TcpFlags::Ack, ANY, ANY, ANY), &[]),
        vital(tcp(Only(Sample::SYN), CLIENT_PORTS, ANY, handshake()), &[SourcePort]),
        vital(tcp(Only(Sample::SYN | Sample::ACK), ANY, CLIENT_PORTS, handshake()), &[DestinationPort]),
        kind(tcp(Only(Sample::RST), ANY, ANY, ANY), &[SourcePort]),
        kind(tcp(Only(Sample::RST | Sample::ACK), ANY, ANY, ANY), &[SourcePort]),
        // Any port may be a service's, but for port 0 and that of HTTP, which has no UDP and is many floods' target.
        kind(of(Udp, CLIENT_PORTS, 81..=u16::MAX, 0..=1_500), &[SourcePort, Length]),
        kind(of(Udp, CLIENT_PORTS, 1..=79, 0..=1_500), &[SourcePort, Length]),
        kind(of(Udp, CLIENT_PORTS, 443..=443, ANY), &[SourcePort]),
        kind(of(Udp, CLIENT_PORTS, 53..=53, 0..=200), &[SourcePort]),
        kind(of(Udp, CLIENT_PORTS, 123..=123, 0..=LONGEST_NTP), &[SourcePort]),
        kind(of(Udp, CLIENT_PORTS, CLIENT_PORTS, voice..=voice), &[SourcePort]),
        vital(of(Udp, 53..=53, CLIENT_PORTS, SHORTEST_DNS + more..=LONGEST_DNS), &[DestinationPort]),
        kind(of(Udp, 123..=123, ANY, 0..=LONGEST_NTP), &[]),
        kind(Match { fragment: true, ..of(Udp, ANY, ANY, 0..=LONGEST_LATER_FRAGMENT) }, &[]),
        kind(of(Icmp, ANY, ANY, 0..=128), &[]),
        kind(of(Icmp, ANY, ANY, too_big..=too_big), &[]),
        kind(of(Gre, ANY, ANY, ANY), &[]),
    ];
    for port in SERVER_PORTS {
        kinds.push(kind(of(Udp, port..=port, CLIENT_PORTS, ANY), &[DestinationPort]));
        kinds.push(kind(of(Udp, port..=port, port..=port, ANY), &[]));
    }
    kinds.extend(OTHER_PROTOCOLS.map(|number| kind(of(Other(number), ANY, ANY, ANY), &[])));
    kinds
}

/// Whether any host may get such a packet.
pub(crate) fn includes(header: &Header) -> bool {
    KINDS[usize::from(header.destination.is_ipv6())]
        .iter()
        .any(|kind| header.passes(kind.packets) != Some(false))
}

/// The packets of QUIC servers, if the rule matches over the allowed share of them.
pub(crate) fn quic_harmed_by(rule: Match) -> Option<Match> {
    let udp = Match { protocol: Some(Udp), ..Match::default() };
    let packets = DestinationPort.with(SourcePort.with(udp, 443..=443), CLIENT_PORTS);
    (share_matched(packets, &[DestinationPort], rule) > MOST_MATCHED).then_some(packets)
}

/// The share of such `packets` that the rule matches, if they are `spread` evenly in those fields.
pub(crate) fn share_matched(packets: Match, spread: &[Field], rule: Match) -> f64 {
    let needs_head = |own: Match| {
        own.first_fragment || own.tcp_flags.is_some() || own.source_port.or(own.destination_port).is_some()
    };
    let share = |field: &Field| {
        let whole = field.span(packets);
        let share = overlap(&whole, &field.span(rule)).len() as f64 / whole.len() as f64;
        if spread.contains(field) { share } else { share.ceil() }
    };
    let may_meet = rule.protocol == packets.protocol
        && !(rule.fragment && needs_head(packets) || packets.fragment && needs_head(rule))
        && flag_set(rule.tcp_flags) & flag_set(packets.tcp_flags) != 0;
    if may_meet { Field::ALL.iter().map(share).product() } else { 0.0 }
}

/// Whether the rule matches at most 1% of each kind of traffic that any host may have.
pub fn spares_ordinary(rule: Match, is_ipv6: bool) -> bool {
    rule.protocol.is_some() && harmed_by(rule, &[], MOST_MATCHED, is_ipv6, false).is_none()
}

/// The packets of a kind of which the rule, together with the `others`, matches over the `most`. Any other rule that
/// does so by itself rests on the victim's calm, and does not count.
pub(crate) fn harmed_by(
    rule: Match,
    others: &[Match],
    most: f64,
    is_ipv6: bool,
    only_vital: bool,
) -> Option<Match> {
    let is_harmed = |Kind { packets, spread, .. }: &&Kind| {
        let share = |&rule: &Match| share_matched(*packets, spread, rule);
        share(&rule) > 0.0
            && share(&rule) + others.iter().map(share).filter(|&own| own <= most).sum::<f64>() > most
    };
    KINDS[usize::from(is_ipv6)]
        .iter()
        .filter(|kind| kind.is_vital || !only_vital)
        .find(is_harmed)
        .map(|kind| kind.packets)
}
