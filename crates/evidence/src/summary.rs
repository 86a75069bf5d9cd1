//! Turns a profile's headers into the shares that the API gives.

use std::collections::BTreeMap;

use floodwatch_model::attack::Attack;
use floodwatch_model::flowspec::Match;
use floodwatch_model::profile::{
    AsnShare, AttackProfile, FlagsShare, InterfaceShare, LengthShare, PortShare, ProtocolShare, SourceShare,
};
use floodwatch_model::sample::Sample;
use floodwatch_model::topology::Topology;
use ipnet::IpNet;

use crate::header::{Header, network_of, packets};
use crate::profile::{Profile, Side};
use crate::wire::DATE_MARGIN;

const MOST_ROWS: usize = 32;
/// The first length of each bin. All that fills an MTU of 1,500 is in one.
const LENGTH_BINS: [u16; 10] = [0, 64, 128, 256, 512, 768, 1024, 1280, 1400, 1501];

/// The attack's headers, the oldest first. A packet that passes both an entrance and the victim's guard counts once.
pub fn flood_of(profile: &Profile, attack: &Attack, topology: &Topology) -> Vec<Header> {
    let side_of = Side::of_routers(attack.victim, topology.prefixes());
    let is_in_time = |it: &&Header| attack.ended_ms.is_none_or(|at| it.at_ms <= at + DATE_MARGIN);
    let mut flood = Vec::from_iter(profile.headers().filter(is_in_time).copied());
    let side = Side::counted(flood.iter().map(|it| (side_of(it.vantage), it.weight.into())));
    flood.retain(|header| side_of(header.vantage) == side);
    flood.sort_by_key(|header| header.at_ms);
    flood
}

/// `latest` is the flood's last seconds, if it is still there. `rules` is None if no controller has reported.
pub fn summary(
    (whole, latest): (&Profile, &Profile),
    attack: &Attack,
    topology: &Topology,
    rules: Option<&[(IpNet, Match)]>,
) -> AttackProfile {
    let [flood, latest] = [whole, latest].map(|profile| flood_of(profile, attack, topology));
    let present = if latest.is_empty() { &flood } else { &latest };
    let port = |port, share| PortShare { port, share };
    let interface = |key @ (vantage, ifindex), share| InterfaceShare {
        vantage,
        router: topology.seat(vantage).and_then(|(_, seat)| seat.name.as_deref()).map(Into::into),
        ifindex,
        name: whole.interface_names.get(&key).cloned(),
        share,
    };
    AttackProfile {
        samples: flood.len(),
        sources: shares(
            &flood,
            |it| Some(network_of(it.source)),
            |prefix, share| SourceShare { prefix, share },
        ),
        asns: shares(&flood, |it| (it.asn != 0).then_some(it.asn), |asn, share| AsnShare { asn, share }),
        protocols: shares(&flood, Header::sure_protocol, |protocol, share| ProtocolShare { protocol, share }),
        source_ports: shares(&flood, |it| it.sure_ports()[0], port),
        destination_ports: shares(&flood, |it| it.sure_ports()[1], port),
        lengths: shares(
            &flood,
            |it| Some(length_bin(it.length)),
            |(from, to), share| LengthShare { from, to, share },
        ),
        tcp_flags: shares(
            &flood,
            |it| it.tcp_flags,
            |bits, share| FlagsShare { flags: flag_names(bits), share },
        ),
        interfaces: shares(&flood, |it| Some((it.vantage, it.ifindex)), interface),
        fragment_share: known_share(&flood, |it| Some(it.fragment.is_some())).unwrap_or(0.0),
        matched_share: rules.and_then(|rules| known_share(present, |header| is_matched(header, rules))),
        discarded_share: known_share(present, |header| header.is_discarded),
    }
}

fn is_matched(header: &Header, rules: &[(IpNet, Match)]) -> Option<bool> {
    let mut outcomes = rules.iter().map(|&(prefix, rule)| header.is_matched_by(prefix, rule));
    match outcomes.clone().any(|outcome| outcome == Some(true)) {
        true => Some(true),
        false => outcomes.all(|outcome| outcome.is_some()).then_some(false),
    }
}

/// The share that passes a test, if that can be told of most of the flood. The rest counts as failing it.
fn known_share(flood: &[Header], test: impl Fn(&Header) -> Option<bool>) -> Option<f64> {
    let (mut known, mut passing, all) = (0.0, 0.0, packets(flood));
    for (passes, weight) in flood.iter().filter_map(|it| Some((test(it)?, f64::from(it.weight)))) {
        (known, passing) = (known + weight, passing + if passes { weight } else { 0.0 });
    }
    (2.0 * known > all).then(|| rounded(passing / all))
}

/// Each key's share of all the packets, the largest first.
fn shares<Key: Ord, Row>(
    flood: &[Header],
    key: impl Fn(&Header) -> Option<Key>,
    row: impl Fn(Key, f64) -> Row,
) -> Vec<Row> {
    let (mut sums, all) = (BTreeMap::<Key, f64>::new(), packets(flood));
    for (key, header) in flood.iter().filter_map(|it| Some((key(it)?, it))) {
        *sums.entry(key).or_default() += f64::from(header.weight);
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|one, other| other.1.total_cmp(&one.1));
    sums.into_iter().take(MOST_ROWS).map(|(key, sum)| row(key, rounded(sum / all))).collect()
}

fn rounded(share: f64) -> f64 {
    (share * 1e4).round() / 1e4
}

fn length_bin(length: u16) -> (u16, u16) {
    let next = LENGTH_BINS.partition_point(|&first| first <= length);
    (LENGTH_BINS[next - 1], LENGTH_BINS.get(next).map_or(u16::MAX, |first| first - 1))
}

fn flag_names(bits: u8) -> String {
    let all = [
        (Sample::SYN, "syn"),
        (Sample::FIN, "fin"),
        (Sample::RST, "rst"),
        (Sample::PSH, "psh"),
        (Sample::ACK, "ack"),
    ];
    let names = Vec::from_iter(all.into_iter().filter(|(bit, _)| bits & bit != 0).map(|(_, name)| name));
    if names.is_empty() { "none".into() } else { names.join("+") }
}
