//! Writes a Flowspec rule's NLRI and its action (RFC 8955 and 8956).

use std::ops::RangeInclusive;

use floodwatch_model::flowspec::{FlagTest, Match, RouteTarget, Treatment};
use ipnet::IpNet;
use rustbgpd_wire::{
    BitmaskMatch, ExtendedCommunity, FlowSpecAction, FlowSpecComponent, FlowSpecPrefix, FlowSpecRule,
    Ipv4Prefix, Ipv6Prefix, Ipv6PrefixOffset, NumericMatch,
};

/// The masks of RFC 8955, section 4.2.2.12.
const LATER_FRAGMENT: u8 = 0x02;
const FIRST_FRAGMENT: u8 = 0x04;

pub fn nlri(destination: IpNet, filter: Match) -> FlowSpecRule {
    let prefix = match destination {
        IpNet::V4(net) => FlowSpecPrefix::V4(Ipv4Prefix::new(net.network(), net.prefix_len())),
        IpNet::V6(net) => FlowSpecPrefix::V6(Ipv6PrefixOffset {
            prefix: Ipv6Prefix::new(net.network(), net.prefix_len()),
            offset: 0,
        }),
    };
    let protocol = filter.protocol.map(|protocol| u16::from(protocol.number(destination.addr())));
    let has_length = filter.longer_than.or(filter.shorter_than).is_some();
    let fragment =
        filter.fragment.then_some(LATER_FRAGMENT).or(filter.first_fragment.then_some(FIRST_FRAGMENT));
    // They must be in the order of their type codes.
    let components = [
        Some(FlowSpecComponent::DestinationPrefix(prefix)),
        protocol.map(|number| FlowSpecComponent::IpProtocol(range(number..=number))),
        filter.destination_port.map(|ports| FlowSpecComponent::DestinationPort(range(ports.range()))),
        filter.source_port.map(|ports| FlowSpecComponent::SourcePort(range(ports.range()))),
        filter.tcp_flags.map(|flags| FlowSpecComponent::TcpFlags(any_flags(flags.tests()))),
        has_length.then(|| FlowSpecComponent::PacketLength(range(filter.lengths()))),
        fragment.map(|set| FlowSpecComponent::Fragment(any_flags([FlagTest { set, unset: 0 }]))),
    ];
    FlowSpecRule { components: components.into_iter().flatten().collect() }
}

pub fn actions(then: Treatment) -> impl Iterator<Item = ExtendedCommunity> {
    let rate_bps = then.rate_bps.or((then == Treatment::default()).then_some(0));
    let redirect = |RouteTarget { asn, number }| match u16::try_from(asn) {
        Ok(asn) => FlowSpecAction::Redirect2Octet { asn, value: number },
        Err(_) => FlowSpecAction::Redirect4Octet { asn, value: number as u16 },
    };
    let actions = [
        rate_bps.map(|bits| FlowSpecAction::TrafficRateBytes { asn: 0, rate: bits as f32 / 8.0 }),
        then.redirect.map(redirect),
        then.mark.map(|dscp| FlowSpecAction::TrafficMarking { dscp }),
    ];
    actions.into_iter().flatten().map(|action| ExtendedCommunity::from_flowspec_action(&action))
}

/// One term, or two that are joined by AND.
fn range(values: RangeInclusive<u16>) -> Vec<NumericMatch> {
    let (low, high) = values.into_inner();
    let equal =
        NumericMatch { end_of_list: true, and_bit: false, lt: false, gt: false, eq: true, value: low.into() };
    let (from, up_to) =
        (NumericMatch { gt: true, ..equal }, NumericMatch { lt: true, value: high.into(), ..equal });
    match (low, high) {
        _ if low == high => vec![equal],
        (_, u16::MAX) => vec![from],
        (0, _) => vec![up_to],
        _ => vec![NumericMatch { end_of_list: false, ..from }, NumericMatch { and_bit: true, ..up_to }],
    }
}

fn any_flags(tests: impl IntoIterator<Item = FlagTest>) -> Vec<BitmaskMatch> {
    let mut terms = Vec::new();
    for FlagTest { set, unset } in tests {
        let has_all = BitmaskMatch {
            end_of_list: false,
            and_bit: false,
            not_bit: false,
            match_bit: true,
            value: set.into(),
        };
        let has_none = BitmaskMatch {
            and_bit: set != 0,
            not_bit: true,
            match_bit: false,
            value: unset.into(),
            ..has_all
        };
        terms.extend([has_all, has_none].into_iter().filter(|term| term.value != 0));
    }
    if let Some(last) = terms.last_mut() {
        last.end_of_list = true;
    }
    terms
}
