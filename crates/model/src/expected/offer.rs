//! The row that would excuse one attack's traffic.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DefaultCeiling, ExpectationKey, NewExpectation, Signature};
use crate::attack::{Attack, REFLECTORS, Rate, Vector};
use crate::flowspec::{Match, Ports, Protocol, TcpFlags};
use crate::profile::{AttackProfile, PortShare};

/// What is left of the traffic must be too little to be named, so a test must pass nearly all of it.
const NEARLY_ALL: f64 = 0.9;
const OFFERED_FOR_S: u32 = 7 * 86_400;

/// The answer to `GET /v1/attacks/ID/expectation`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExpectationOffer {
    /// Null if the attack has no victim or no samples, or is more than one kind of traffic.
    pub expectation: Option<NewExpectation>,
}

impl ExpectationOffer {
    pub fn of(attack: &Attack, profile: &AttackProfile) -> Self {
        let row = |(prefix, traffic)| {
            let key = ExpectationKey { prefix, traffic };
            let Rate { pps, bps } = DefaultCeiling::of(key, std::slice::from_ref(attack)).rate;
            let (by, note) = (None, None);
            NewExpectation {
                prefix,
                traffic,
                ceiling_pps: pps,
                ceiling_bps: bps,
                for_s: OFFERED_FOR_S,
                by,
                note,
            }
        };
        Self { expectation: attack.victim.zip(signature(&attack.vectors, profile)).map(row) }
    }
}

/// It names a port if the traffic has one, and else its lengths.
fn signature(vectors: &[Vector], profile: &AttackProfile) -> Option<Signature> {
    // Later fragments have no ports, so they need a row of their own.
    if vectors.contains(&Vector::Fragment) || profile.fragment_share > 1.0 - NEARLY_ALL {
        return None;
    }
    let protocol = Protocol::from(profile.protocols.first().filter(|it| it.share >= NEARLY_ALL)?.protocol);
    let port = |shares: &[PortShare]| {
        shares.first().filter(|it| it.share >= NEARLY_ALL).map(|it| Ports::from(it.port))
    };
    let destination_port = port(&profile.destination_ports);
    let is_reflected = REFLECTORS.iter().any(|(_, vector)| vectors.contains(vector));
    let source_port = port(&profile.source_ports).filter(|_| is_reflected || destination_port.is_none());
    let tcp_flags = match vectors {
        [Vector::Syn] => Some(TcpFlags::Syn),
        [Vector::SynAck] => Some(TcpFlags::SynAck),
        [Vector::Rst] => Some(TcpFlags::Rst),
        _ => None,
    };
    let filter =
        Match { protocol: Some(protocol), destination_port, source_port, tcp_flags, ..Match::default() };
    let lengths = profile.lengths.first().filter(|it| it.share >= NEARLY_ALL);
    let lengths = lengths.filter(|_| destination_port.or(source_port).is_none());
    let signature =
        Signature::try_from(lengths.map_or(filter, |it| filter.with_lengths(it.from..=it.to))).ok()?;
    vectors.iter().all(|&vector| signature.could_be(vector)).then_some(signature)
}

#[test]
fn it_is_as_narrow_as_the_profile_allows_and_none_for_a_mixed_flood() {
    use crate::profile::{LengthShare, ProtocolShare};
    let offered = |vectors: &[Vector], protocol, [source, destination]: [(u16, f64); 2]| {
        let ports = |(port, share)| vec![PortShare { port, share }];
        let profile = AttackProfile {
            protocols: vec![ProtocolShare { protocol, share: 1.0 }],
            source_ports: ports(source),
            destination_ports: ports(destination),
            lengths: vec![LengthShare { from: 256, to: 511, share: 1.0 }],
            ..AttackProfile::default()
        };
        signature(vectors, &profile).map(String::from).unwrap_or_default()
    };
    let (one, many) = ((123, 1.0), (9, 0.1));
    assert_eq!(offered(&[Vector::Udp], 17, [(7000, 1.0), (5004, 0.95)]), "udp to port 5004");
    assert_eq!(offered(&[Vector::Udp], 17, [many, many]), "udp of 256-511 bytes");
    assert_eq!(offered(&[Vector::Ntp], 17, [one, many]), "udp from port 123");
    assert_eq!(offered(&[Vector::Syn], 6, [many, (443, 1.0)]), "tcp syn to port 443");
    assert_eq!(offered(&[Vector::Udp, Vector::Ntp], 17, [many, (5004, 1.0)]), "");
    assert_eq!(offered(&[Vector::Fragment], 17, [many, many]), "");
}
