//! The traffic that operators expect at the victim. It may begin at any moment, so no calm need have shown it.

use floodwatch_model::expected::Signature;
use floodwatch_model::flowspec::{Match, Protocol, TcpFlags, bare_syns};

use crate::fields::Field;
use crate::ordinary::{CLIENT_PORTS, MOST_MATCHED, share_matched};

/// The packets of a row. Unless it names their flags, their source port or its SYNs' lengths, those are a client's ordinary ones.
pub(crate) fn packets_of(row: &Signature, is_ipv6: bool) -> Match {
    let mut packets = row.filter();
    if packets.tcp_flags == Some(TcpFlags::Syn) && packets.longer_than.or(packets.shorter_than).is_none() {
        packets.longer_than = bare_syns(is_ipv6).shorter_than.map(|length| length - 1);
    }
    if packets.fragment || !matches!(packets.protocol, Some(Protocol::Tcp | Protocol::Udp)) {
        return packets;
    }
    let tcp_flags = packets.tcp_flags.or((packets.protocol == Some(Protocol::Tcp)).then_some(TcpFlags::Ack));
    let from = packets.source_port.map_or(CLIENT_PORTS, |ports| ports.range());
    Field::SourcePort.with(Match { tcp_flags, ..packets }, from)
}

/// Those of the `expected` packets of which the rule matches over the allowed share.
pub(crate) fn harmed_by(expected: &[Match], rule: Match) -> Option<Match> {
    expected.iter().copied().find(|&packets| {
        // One side's port is the service's, and the other side has many.
        let has_one_source_port = Field::SourcePort.span(packets).len() == 1;
        let clients = if has_one_source_port { Field::DestinationPort } else { Field::SourcePort };
        share_matched(packets, &[clients], rule) > MOST_MATCHED
    })
}
