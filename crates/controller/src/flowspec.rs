//! The Flowspec rules (RFC 8955) that match an attack's vectors.

use std::collections::BTreeSet;
use std::fmt;

use floodwatch_model::attack::{REFLECTORS, Vector};
use serde::{Deserialize, Serialize};

/// Resolvers ask for answers of at most 1,232 bytes, which is 1,280 with the IPv6 and UDP headers.
const LONGEST_ORDINARY_DNS: u16 = 1_280;
/// Time is told in 76 bytes, or in some 280 with NTS. An answer to `monlist` has 468.
const LONGEST_ORDINARY_NTP: u16 = 300;
/// A tunnel that overflows the MTU makes two fragments, and even halves have under 850 bytes each.
const LONGEST_ORDINARY_LATER_FRAGMENT: u16 = 900;

/// What a packet to the victim must be, besides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Match {
    /// First, so that a vector's own rule sorts, and is sent, ahead of the one for its fragments.
    pub fragment: bool,
    pub protocol: Option<Protocol>,
    pub source_port: Option<u16>,
    pub longer_than: Option<u16>,
    pub tcp_flags: Option<TcpFlags>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
    Icmp,
    Gre,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TcpFlags {
    Syn,
    SynAck,
    Ack,
    Rst,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Cover {
    pub matches: BTreeSet<Match>,
    /// The vectors that those may not stop.
    pub missed: Vec<Vector>,
}

/// Unless `is_broad`, it takes only the rules that leave a victim's ordinary traffic alone.
pub fn cover(vectors: &[Vector], source_ports: &[u16], is_broad: bool) -> Cover {
    let mut cover = Cover::default();
    let fragments =
        Match { longer_than: (!is_broad).then_some(LONGEST_ORDINARY_LATER_FRAGMENT), ..udp_fragments() };
    for &vector in vectors {
        let mut matches = narrow(vector, fragments);
        if matches.is_empty() && is_broad {
            matches = broad(vector, source_ports);
        }
        // An attacker who sends bare fragments chooses their length.
        let is_missed = matches.is_empty() || (vector == Vector::Fragment && !is_broad);
        cover.missed.extend(is_missed.then_some(vector));
        cover.matches.extend(matches);
    }
    cover
}

fn narrow(vector: Vector, fragments: Match) -> Vec<Match> {
    let longer_than = match vector {
        Vector::Fragment => return vec![fragments],
        Vector::Dns => Some(LONGEST_ORDINARY_DNS),
        Vector::Ntp => Some(LONGEST_ORDINARY_NTP),
        _ => None,
    };
    let port = REFLECTORS.iter().find(|(_, reflector)| *reflector == vector).map(|&(port, _)| port);
    // Only a datagram's first fragment has its ports.
    port.map(|port| vec![Match { longer_than, ..udp_from(port) }, fragments]).unwrap_or_default()
}

fn broad(vector: Vector, source_ports: &[u16]) -> Vec<Match> {
    let tcp = |flags| Match { tcp_flags: Some(flags), ..all(Protocol::Tcp) };
    vec![match vector {
        Vector::Syn => tcp(TcpFlags::Syn),
        Vector::SynAck => tcp(TcpFlags::SynAck),
        Vector::Ack => tcp(TcpFlags::Ack),
        Vector::Rst => tcp(TcpFlags::Rst),
        Vector::Tcp => all(Protocol::Tcp),
        Vector::Udp => all(Protocol::Udp),
        Vector::Icmp => all(Protocol::Icmp),
        Vector::Gre => all(Protocol::Gre),
        // Its port may be that of a service which the victim uses, such as QUIC or IPsec.
        Vector::Reflection => {
            let ports = source_ports.iter().filter(|&port| REFLECTORS.iter().all(|(known, _)| known != port));
            return ports.flat_map(|&port| [udp_from(port), udp_fragments()]).collect();
        }
        // A rule for these would match everything, and be a blackhole without its safeguards.
        _ => return Vec::new(),
    }]
}

fn all(protocol: Protocol) -> Match {
    Match { protocol: Some(protocol), ..Match::default() }
}

fn udp_from(port: u16) -> Match {
    Match { source_port: Some(port), ..all(Protocol::Udp) }
}

fn udp_fragments() -> Match {
    Match { fragment: true, ..all(Protocol::Udp) }
}

impl fmt::Display for Match {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use floodwatch_client::words::word;
        let words = [
            self.protocol.as_ref().map(word),
            self.tcp_flags.as_ref().map(word),
            self.source_port.map(|port| format!("from port {port}")),
            self.fragment.then(|| "fragments".into()),
            self.longer_than.map(|bytes| format!("over {bytes} bytes")),
        ];
        f.write_str(&words.into_iter().flatten().collect::<Vec<_>>().join(" "))
    }
}

#[cfg(test)]
mod tests {
    use Vector::*;

    use super::*;

    fn words(vectors: &[Vector], is_broad: bool) -> (Vec<String>, Vec<Vector>) {
        let Cover { matches, missed } = cover(vectors, &[53, 443], is_broad);
        (matches.iter().map(ToString::to_string).collect(), missed)
    }

    #[test]
    fn amplification_gets_a_rule_for_each_port_and_one_for_later_fragments() {
        let rules =
            ["udp from port 53 over 1280 bytes", "udp from port 11211", "udp fragments over 900 bytes"];
        assert_eq!(words(&[Dns, Memcached], false), (rules.map(String::from).into(), vec![]));
    }

    #[test]
    fn the_short_fragments_of_a_victims_own_tunnels_are_taken_only_if_asked_for() {
        assert_eq!(words(&[Fragment], false), (vec!["udp fragments over 900 bytes".into()], vec![Fragment]));
        assert_eq!(words(&[Fragment], true), (vec!["udp fragments".into()], vec![]));
        assert_eq!(words(&[Cldap], true).0, ["udp from port 389", "udp fragments"]);
    }

    #[test]
    fn what_looks_like_ordinary_traffic_gets_a_rule_only_if_asked_for() {
        let vectors = [Syn, SynAck, Ack, Rst, Tcp, Udp, Icmp, Gre, Other, Volume, Reflection];
        assert_eq!(words(&vectors, false), (vec![], vectors.into()));
        let rules = ["tcp syn", "udp from port 443", "udp fragments"];
        assert_eq!(words(&[Syn, Volume, Reflection], true), (rules.map(String::from).into(), vec![Volume]));
    }
}
