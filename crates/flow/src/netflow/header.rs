//! Which packet header a flow record describes. A record of a tunnel may have two: the outer one, and the inner one.

use floodwatch_model::sample::Sample;

use super::fields::{Field, Values};
use super::template::Template;
use crate::headers::{TunnelEnds, has_ports, tunnel_overhead};

/// The IP protocols of IPv4 in IP, and of IPv6 in IP.
const IP_IN_IP: [u8; 2] = [4, 41];

#[derive(Clone, Copy)]
pub struct Header {
    pub source: u128,
    /// Zero if the record does not show it.
    pub destination: u128,
    pub is_ipv6: bool,
    pub protocol: u8,
    /// Zero where the protocol has none. Exporters put ICMP's type and code there.
    pub ports: [u16; 2],
    pub tcp_flags: u8,
    /// The least that the tunnel around it adds to each packet's bytes.
    pub overhead: u16,
}

impl Header {
    /// The one that names the victim: the inner one if the tunnel is the network's own, and otherwise the outer one.
    #[inline(always)]
    pub fn of(template: &Template, values: &Values, tunnels: &TunnelEnds) -> Self {
        // A template may have room for both families, and fill one.
        let (has_ipv4, has_ipv6) = (values[Field::Destination4] != 0, values.ipv6[1] != 0);
        let outer = Self::first(values, !has_ipv4 || has_ipv6 && template.is_ipv6_first);
        if (has_ipv4 & has_ipv6) | (values[Field::InnerDestination4] != 0) | (values.inner_ipv6[1] != 0) {
            return outer.or_inner(template, values, tunnels);
        }
        outer.alone(tunnels)
    }

    /// With no inner header, an own tunnel does not show its victim.
    #[inline(always)]
    fn alone(self, tunnels: &TunnelEnds) -> Self {
        let is_own = tunnels.joins(self.source, self.destination, self.protocol, self.ports[1]);
        Self { destination: if is_own { 0 } else { self.destination }, ..self }
    }

    /// By the first element of each kind.
    #[inline(always)]
    fn first(values: &Values, is_ipv6: bool) -> Self {
        let [source, destination] =
            if is_ipv6 { values.ipv6 } else { ipv4(values, [Field::Source4, Field::Destination4]) };
        let protocol = values[Field::Protocol] as u8;
        let (ports, tcp_flags) = (first_ports(values, protocol), values[Field::TcpFlags] as u8);
        Self { source, destination, is_ipv6, protocol, ports, tcp_flags, overhead: 0 }
    }

    /// An element that the template has only once belongs to the header that can have it.
    #[inline(never)]
    fn or_inner(self, template: &Template, values: &Values, tunnels: &TunnelEnds) -> Self {
        let has = |field| template.fields.has(field);
        let other = Self::first(values, !self.is_ipv6);
        let ([source, destination], is_ipv6) = match values[Field::InnerDestination4] {
            _ if values.inner_ipv6[1] != 0 => (values.inner_ipv6, true),
            0 => ([other.source, other.destination], other.is_ipv6),
            _ => (ipv4(values, [Field::InnerSource4, Field::InnerDestination4]), false),
        };
        // The same header again, perhaps with its IPv4 addresses written as IPv6.
        if destination == self.destination {
            return Self { is_ipv6: self.is_ipv6 && is_ipv6, ..self }.alone(tunnels);
        }
        let overhead = tunnel_overhead(self.is_ipv6, self.protocol, self.ports[1]);
        let (outer, protocol) = match overhead {
            _ if has(Field::InnerProtocol) => (self, Some(values[Field::InnerProtocol] as u8)),
            Some(_) => (self, None),
            None => (
                Self { protocol: IP_IN_IP[usize::from(is_ipv6)], ports: [0; 2], ..self },
                Some(self.protocol),
            ),
        };
        if !tunnels.has_both(outer.source, outer.destination) {
            return outer;
        }
        let Some(protocol) = protocol else { return Self { destination: 0, ..outer } };
        let inner_ports = [Field::InnerSourcePort, Field::InnerDestinationPort].map(|it| values[it] as u16);
        Self {
            source,
            destination,
            is_ipv6,
            protocol,
            ports: match has(Field::InnerSourcePort) && has_ports(protocol) {
                true => inner_ports,
                false => first_ports(values, protocol),
            },
            tcp_flags: if has(Field::InnerTcpFlags) {
                values[Field::InnerTcpFlags] as u8
            } else {
                self.tcp_flags
            },
            overhead: tunnel_overhead(outer.is_ipv6, outer.protocol, outer.ports[1]).unwrap_or(0),
        }
    }
}

#[inline(always)]
fn ipv4(values: &Values, fields: [Field; 2]) -> [u128; 2] {
    [Sample::ipv4(values[fields[0]] as u32), Sample::ipv4(values[fields[1]] as u32)]
}

#[inline(always)]
fn first_ports(values: &Values, protocol: u8) -> [u16; 2] {
    let port = |any, tcp, udp| match values[any] {
        0 => values[if protocol == Sample::TCP { tcp } else { udp }] as u16,
        port => port as u16,
    };
    let mask = u16::from(has_ports(protocol));
    [
        mask * port(Field::SourcePort, Field::TcpSourcePort, Field::UdpSourcePort),
        mask * port(Field::DestinationPort, Field::TcpDestinationPort, Field::UdpDestinationPort),
    ]
}
