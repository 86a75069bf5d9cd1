//! A profile is a weighted sample of a flood's headers. Every share, and the pcap, is worked out from that when asked for.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwatch_model::headers::Header;
use floodwatch_model::names::VantageId;
use floodwatch_model::profile::{
    AsnShare, AttackProfile, FlagsShare, InterfaceShare, LengthShare, PortShare, ProtocolShare, SourceShare,
};
use floodwatch_model::sample::Sample;
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::thinning::thin;
use crate::wire::{Interface, Sighting};

/// So a share is right to within 3 points, 19 times in 20.
pub const PROFILE_HEADERS: usize = 1024;
const MOST_ROWS: usize = 32;
/// The first length of each bin. All that fills an MTU of 1,500 is in one.
const LENGTH_BINS: [u16; 10] = [0, 64, 128, 256, 512, 768, 1024, 1280, 1400, 1501];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// Each packet counts once: through one twin, and at its entrance or at its guard.
    pub sightings: Vec<Sighting>,
    pub interfaces: BTreeMap<(VantageId, u32), Interface>,
    pub routers: BTreeMap<VantageId, String>,
}

/// The /24, or in IPv6 the /48.
pub fn network_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

pub fn packets<'a>(sightings: impl IntoIterator<Item = &'a Sighting>) -> f64 {
    sightings.into_iter().fold(0.0, |sum, it| sum + f64::from(it.header.weight))
}

/// Which of two samplings of one flood is the better. The packets are only an estimate, which a few headers often put
/// higher than many do. So they are divided by its error.
pub(crate) fn worth(sightings: &[Sighting]) -> f64 {
    packets(sightings) * (sightings.len().min(PROFILE_HEADERS) as f64).sqrt()
}

impl Profile {
    /// Adds what has been gathered since. For the time that both cover, the better sampling stands.
    pub fn extend(&mut self, later: Self) {
        let until = self.sightings.iter().map(|it| it.header.at_ms).max();
        let (both, new): (Vec<_>, Vec<_>) =
            later.sightings.into_iter().partition(|it| Some(it.header.at_ms) <= until);
        if worth(&both) > worth(&self.sightings) {
            self.sightings = both;
        }
        self.sightings.extend(new);
        // The seed is fixed, so that an attack's profile reads the same each time.
        thin(&mut self.sightings, PROFILE_HEADERS, &mut SmallRng::seed_from_u64(until.unwrap_or_default().0));
        self.sightings.sort_by_key(|it| it.header.at_ms);
        self.interfaces.extend(later.interfaces);
        self.routers.extend(later.routers);
    }

    /// `present` is the flood now, if it is still there.
    pub fn summary(&self, present: &[Sighting]) -> AttackProfile {
        let has_ports = |it: &Header| it.source_port | it.destination_port != 0;
        let port = |port, share| PortShare { port, share };
        let interface = |key @ (vantage, ifindex), share| InterfaceShare {
            vantage,
            router: self.routers.get(&vantage).cloned(),
            ifindex,
            name: self.interfaces.get(&key).and_then(|it| it.name.clone()),
            share,
        };
        AttackProfile {
            samples: self.sightings.len(),
            sources: self.shares(
                |it| Some(network_of(it.header.source)),
                |prefix, share| SourceShare { prefix, share },
            ),
            asns: self.shares(
                |it| Some(it.header.asn).filter(|&asn| asn != 0),
                |asn, share| AsnShare { asn, share },
            ),
            protocols: self
                .shares(|it| Some(it.header.protocol), |protocol, share| ProtocolShare { protocol, share }),
            source_ports: self.shares(|it| has_ports(&it.header).then_some(it.header.source_port), port),
            destination_ports: self
                .shares(|it| has_ports(&it.header).then_some(it.header.destination_port), port),
            lengths: self.shares(
                |it| Some(length_bin(it.header.length)),
                |(from, to), share| LengthShare { from, to, share },
            ),
            tcp_flags: self.shares(
                |it| it.header.tcp_flags,
                |bits, share| FlagsShare { flags: flag_names(bits), share },
            ),
            interfaces: self.shares(|it| Some((it.vantage, it.header.ifindex)), interface),
            fragment_share: self
                .shares(|it| it.header.fragment.map(drop), |(), share| share)
                .pop()
                .unwrap_or(0.0),
            matched_share: None,
            discarded_share: self.discarded_share(if present.is_empty() { &self.sightings } else { present }),
        }
    }

    fn shares<Key: Ord, Row>(
        &self,
        key: impl Fn(&Sighting) -> Option<Key>,
        row: impl Fn(Key, f64) -> Row,
    ) -> Vec<Row> {
        largest_shares(&self.sightings, key).take(MOST_ROWS).map(|(key, share)| row(key, share)).collect()
    }

    /// It is known if routers that can say carry most of the flood. The others count as dropping nothing.
    fn discarded_share(&self, flood: &[Sighting]) -> Option<f64> {
        let can_say = |it: &&Sighting| {
            it.header.discarded
                || self
                    .interfaces
                    .range((it.vantage, 0)..=(it.vantage, u32::MAX))
                    .any(|(_, own)| own.marks_discards)
        };
        let (all, discarded) = (packets(flood), packets(flood.iter().filter(|it| it.header.discarded)));
        (2.0 * packets(flood.iter().filter(can_say)) > all).then(|| rounded(discarded / all))
    }
}

/// Each key's share of all the packets, the largest first.
pub fn largest_shares<Key: Ord>(
    sightings: &[Sighting],
    key: impl Fn(&Sighting) -> Option<Key>,
) -> impl Iterator<Item = (Key, f64)> {
    let (mut sums, all) = (BTreeMap::<Key, f64>::new(), packets(sightings));
    for (key, sighting) in sightings.iter().filter_map(|it| Some((key(it)?, it))) {
        *sums.entry(key).or_default() += f64::from(sighting.header.weight);
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|one, other| other.1.total_cmp(&one.1));
    sums.into_iter().map(move |(key, sum)| (key, rounded(sum / all)))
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
