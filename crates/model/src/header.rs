//! One sampled packet of a flood, as it is sent and stored.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::ops::RangeInclusive;
use std::time::Duration;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::expected::Signature;
use crate::flowspec::{Match, Ports, Protocol, TcpFlags, has_fixed_lengths};
use crate::names::{VantageId, ZoneName};
use crate::sample::Sample;
use crate::time::UnixMs;

/// What a [`Sample`]'s length has beyond the IP packet: an Ethernet header and a checksum.
pub(crate) const FRAMING_BYTES: u16 = 18;
const TCP_FLAGS: u8 = Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK;

/// Nearly every flood has been named this long after it began. So older traffic that belongs to no attack is calm.
pub const TIME_TO_NAME: Duration = Duration::from_secs(10);

/// One sampled packet, or one record of a flow cache. Files hold it, so any change is a new format of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    pub at_ms: UnixMs,
    /// How many packets it stands for.
    pub weight: f32,
    pub vantage: VantageId,
    /// The interface that it came in by, or zero.
    pub ifindex: u32,
    #[schema(value_type = String)]
    pub source: IpAddr,
    /// The source's autonomous system, or zero.
    pub asn: u32,
    #[schema(value_type = String)]
    pub destination: IpAddr,
    pub protocol: u8,
    /// Both ports are zero where the packet has none.
    pub source_port: u16,
    pub destination_port: u16,
    /// The IP packet's length. A packet of under 46 bytes reads 46, since Ethernet pads it to that.
    pub length: u16,
    /// FIN, SYN, RST, PSH and ACK, in their usual bits. None unless it is TCP and the export gives them.
    pub tcp_flags: Option<u8>,
    pub fragment: Option<Fragment>,
    /// Whether the router dropped the packet. None if its export cannot say.
    pub is_discarded: Option<bool>,
    /// Whether it may be several packets together, with their mean length and all their flags.
    pub is_merged: bool,
    /// What the export does not show, as a sum. 1: a port that reads zero may be any, and the packet any fragment.
    /// 2: the TCP flags were cut off. 4: the length is a mean of several packets, or takes in a link's header.
    #[serde(default)]
    pub guesses: u8,
    /// How many samples it stands for, up to 255. Only where a rule is tried is that more than one.
    #[serde(default = "one")]
    pub samples: u8,
}

fn one() -> u8 {
    1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Fragment {
    First,
    /// Or any fragment, if `guesses` says so.
    Later,
}

/// The answer to `GET /v1/attacks/ID/headers` and `GET /v1/calm`. Each weight is in packets a second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttackHeaders {
    /// By the name of a cell, or of one of the victim's guards, such as `guard 1`.
    pub groups: BTreeMap<String, GroupHeaders>,
    /// The cells, guards and zones whose calm traffic is not known, and may be anything. Null if none was asked for it.
    pub unheard: Option<BTreeSet<String>>,
    /// Whether the rule matches more addresses than the answer holds. Ask about narrower prefixes then.
    #[serde(default)]
    pub crowded: bool,
    /// Whether sources, and the hosts of a carpet, are cut down to their /24 or /48.
    #[serde(default)]
    pub masked: bool,
    /// The traffic that operators expect at some address of the victim, in a filter's words. Only an attack's answer has it.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub expected: Vec<Signature>,
}

/// What the routers of one cell or guard have sampled of a victim's traffic.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupHeaders {
    /// How many of those routers may lie.
    pub liars: usize,
    /// Packets of the attack's vectors, from the last half second, or from up to 8 s where they are few.
    pub flood: Vec<Header>,
    /// The victim's other packets of that time.
    pub other: Vec<Header>,
    /// The victim's packets of the ten minutes before the attack, outside earlier attacks.
    pub calm: Vec<Header>,
    /// By router, the time before which a steady service would have half of its calm samples.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub calm_middles_ms: BTreeMap<VantageId, UnixMs>,
}

impl AttackHeaders {
    /// Whether all the calm traffic is known, wherever it enters.
    pub fn is_calm_heard(&self) -> bool {
        self.unheard.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Adds another zone's answer about the same prefix, or that it has given none.
    pub fn add_zone(&mut self, zone: &ZoneName, answer: Option<Self>) {
        let Some(unheard) = &mut self.unheard else { return };
        let Some(Self { groups, unheard: Some(its_unheard), crowded, masked, .. }) = answer else {
            unheard.insert(format!("zone {zone}"));
            return;
        };
        let in_zone = |group: String| format!("{group} in zone {zone}");
        unheard.extend(its_unheard.into_iter().map(in_zone));
        self.groups.extend(groups.into_iter().map(|(name, group)| (in_zone(name), group)));
        (self.crowded, self.masked) = (self.crowded || crowded, self.masked || masked);
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Header> {
        self.groups.values_mut().flat_map(|own| [&mut own.flood, &mut own.other, &mut own.calm]).flatten()
    }
}

impl Header {
    /// A `length` of this stands for any up to it.
    pub const PADDED_LENGTH: u16 = 46;

    pub fn of(sample: &Sample, vantage: VantageId, at_ms: UnixMs) -> Self {
        let address = |bits| Ipv6Addr::from_bits(bits).to_canonical();
        let has = |flag: u8| sample.flags & flag != 0;
        let has_ports = sample.source_port | sample.destination_port != 0;
        let is_first = has_ports || (sample.protocol != Sample::TCP && has(Sample::FIRST_FRAGMENT));
        let fragment =
            has(Sample::FRAGMENT).then_some(if is_first { Fragment::First } else { Fragment::Later });
        let lacks_flags = has(Sample::GUESSED) || sample.guesses & Sample::UNSURE_FLAGS != 0;
        let has_flags = sample.protocol == Sample::TCP && !lacks_flags && fragment != Some(Fragment::Later);
        Self {
            at_ms,
            weight: sample.weight as f32,
            vantage,
            ifindex: sample.input_interface,
            source: address(sample.source),
            asn: sample.source_as,
            destination: address(sample.destination),
            protocol: sample.protocol,
            source_port: sample.source_port,
            destination_port: sample.destination_port,
            length: sample.length.saturating_sub(FRAMING_BYTES),
            tcp_flags: has_flags.then_some(sample.flags & TCP_FLAGS),
            fragment,
            is_discarded: (sample.has_status || has(Sample::DISCARDED)).then_some(has(Sample::DISCARDED)),
            is_merged: sample.has_merged_flags,
            guesses: sample.guesses,
            samples: 1,
        }
    }

    /// The sample as detection saw it, as far as its class depends on that.
    pub fn to_sample(&self) -> Sample {
        let is_guessed =
            self.protocol == Sample::TCP && self.has_ports() && !self.is_unsure(Sample::UNSURE_FLAGS);
        let tcp_flags = self.tcp_flags.unwrap_or((Sample::GUESSED | Sample::ACK) * u8::from(is_guessed));
        Sample {
            destination: Sample::destination_of(self.destination),
            length: self.length.saturating_add(FRAMING_BYTES),
            source_port: self.source_port,
            destination_port: self.destination_port,
            protocol: self.protocol,
            flags: tcp_flags | (Sample::FRAGMENT * u8::from(self.fragment.is_some())),
            has_merged_flags: self.is_merged,
            ..Sample::default()
        }
    }

    /// Cuts the source down to its /24 or /48, and likewise the host in a carpet of that length.
    pub fn mask(&mut self, victim_length: u8) {
        let masked = |address: IpAddr, least: u8| {
            IpNet::new(address, network_of(address).prefix_len().max(least))
                .map_or(address, |it| it.network())
        };
        (self.source, self.destination) = (masked(self.source, 0), masked(self.destination, victim_length));
    }

    pub fn has_ports(&self) -> bool {
        matches!(self.protocol, Sample::TCP | Sample::UDP) && self.fragment != Some(Fragment::Later)
    }

    fn is_unsure(&self, guess: u8) -> bool {
        self.guesses & guess != 0
    }

    /// None if the export has no protocol, or ends among IPv6's extension headers. A router looks behind those (RFC 8956,
    /// section 3.3).
    pub fn sure_protocol(&self) -> Option<u8> {
        let is_extension = self.destination.is_ipv6() && matches!(self.protocol, 43 | 44 | 51 | 60);
        Some(self.protocol).filter(|&number| number != 0 && !is_extension)
    }

    /// As a rule names it.
    pub fn rule_protocol(&self) -> Protocol {
        Protocol::from(self.protocol).to(self.destination)
    }

    /// The source's and the destination's. None for one that the packet or its export lacks.
    pub fn sure_ports(&self) -> [Option<u16>; 2] {
        let is_sure = |port| self.has_ports() && (port != 0 || !self.is_unsure(Sample::UNSURE_PORTS));
        [self.source_port, self.destination_port].map(|port| is_sure(port).then_some(port))
    }

    pub fn sure_length(&self) -> Option<u16> {
        (!self.is_unsure(Sample::UNSURE_LENGTH)).then_some(self.length)
    }

    /// Whether a Flowspec rule matches it. None if that depends on a field which this export lacks or only guesses.
    pub fn is_matched_by(&self, destination: IpNet, rule: Match) -> Option<bool> {
        if destination.contains(&self.destination) { self.passes(rule) } else { Some(false) }
    }

    /// The same, whatever its destination.
    #[inline]
    pub fn passes(&self, rule: Match) -> Option<bool> {
        let mut is_sure = true;
        let mut may_pass = |outcome: Option<bool>| {
            is_sure &= outcome.is_some();
            outcome != Some(false)
        };
        let protocol = |wanted: Protocol| Some(self.sure_protocol()? == wanted.number(self.destination));
        let passes = rule.source.is_none_or(|source| source.contains(&self.source))
            && rule.protocol.is_none_or(|wanted| may_pass(protocol(wanted)))
            && (!rule.fragment || may_pass(self.is_fragment(Fragment::Later)))
            && (!rule.first_fragment || may_pass(self.is_fragment(Fragment::First)))
            && rule.source_port.is_none_or(|wanted| may_pass(self.has_port(0, wanted)))
            && rule.destination_port.is_none_or(|wanted| may_pass(self.has_port(1, wanted)))
            && rule.lengths().is_none_or(|wanted| may_pass(self.has_length(wanted, rule)))
            && rule.tcp_flags.is_none_or(|wanted| may_pass(self.has_flags(wanted)));
        if passes { (is_sure && rule.icmp_type.is_none()).then_some(true) } else { Some(false) }
    }

    /// Whether the export may have missed the packet's ports, and with them the signs of a fragment.
    pub fn may_hide_ports(&self) -> bool {
        self.sure_protocol().is_none()
            || (self.is_unsure(Sample::UNSURE_PORTS) && self.source_port | self.destination_port == 0)
    }

    fn is_fragment(&self, wanted: Fragment) -> Option<bool> {
        (!self.may_hide_ports()).then_some(self.fragment == Some(wanted))
    }

    fn has_port(&self, side: usize, wanted: Ports) -> Option<bool> {
        self.sure_ports()[side]
            .map_or_else(|| self.lacks_transport(), |port| Some(wanted.range().contains(&port)))
    }

    fn has_flags(&self, wanted: TcpFlags) -> Option<bool> {
        match self.tcp_flags {
            Some(flags) if self.is_merged => merged_flags_pass(flags, wanted),
            Some(flags) => Some(wanted.matches(flags)),
            None => self.lacks_transport(),
        }
    }

    /// The outcome of a test of ports or flags that the header lacks: it fails if the packet surely has none.
    fn lacks_transport(&self) -> Option<bool> {
        (!self.has_ports() && !self.may_hide_ports()).then_some(false)
    }

    fn has_length(&self, wanted: RangeInclusive<u16>, rule: Match) -> Option<bool> {
        let longest = self.sure_length().or_else(|| has_fixed_lengths(rule).then_some(self.length))?;
        let shortest = if longest == Self::PADDED_LENGTH { 0 } else { longest };
        let may_pass = *wanted.start() <= longest && shortest <= *wanted.end();
        (may_pass == (wanted.contains(&shortest) && wanted.contains(&longest))).then_some(may_pass)
    }
}

/// A flow's record has the flags of all of its packets together. None if some of those may pass the test and others not.
fn merged_flags_pass(flags: u8, wanted: TcpFlags) -> Option<bool> {
    const SYN_ACK: u8 = Sample::SYN | Sample::ACK;
    const RST_ACK: u8 = Sample::RST | Sample::ACK;
    const USUAL: [u8; 7] = [
        Sample::SYN,
        SYN_ACK,
        Sample::ACK,
        Sample::PSH | Sample::ACK,
        Sample::FIN | Sample::ACK,
        Sample::RST,
        RST_ACK,
    ];
    // A flow of just those is one packet, sent again and again.
    let parts = USUAL.into_iter().filter(|own| own & !flags == 0 && !matches!(flags, SYN_ACK | RST_ACK));
    let outcome = wanted.matches(flags);
    parts.map(|own| wanted.matches(own)).all(|own| own == outcome).then_some(outcome)
}

/// The /24, or in IPv6 the /48.
pub fn network_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

pub fn packets<'a>(headers: impl IntoIterator<Item = &'a Header>) -> f64 {
    headers.into_iter().fold(0.0, |sum, header| sum + f64::from(header.weight))
}

#[test]
fn a_zone_that_gives_no_answer_or_a_partial_one_leaves_the_calm_unheard() {
    let answer = |unheard: &[&str]| AttackHeaders {
        groups: [("guard 1".into(), GroupHeaders::default())].into(),
        unheard: Some(unheard.iter().map(|&name| name.into()).collect()),
        ..AttackHeaders::default()
    };
    let mut all = answer(&[]);
    all.add_zone(&"eu".parse().unwrap(), Some(answer(&[])));
    assert!(all.is_calm_heard() && all.groups.len() == 2);
    all.add_zone(&"us".parse().unwrap(), Some(answer(&["c1"])));
    all.add_zone(&"asia".parse().unwrap(), None);
    assert_eq!(Vec::from_iter(all.unheard.unwrap()), ["c1 in zone us", "zone asia"]);
}

#[test]
fn a_whole_connections_record_says_nothing_of_one_packets_flags() {
    let passes = |flags, wanted: &str| merged_flags_pass(flags, wanted.parse().unwrap());
    let whole = Sample::SYN | Sample::ACK | Sample::PSH | Sample::FIN;
    assert_eq!(["syn", "odd", "ack", "rst"].map(|it| passes(whole, it)), [None, None, None, Some(false)]);
    assert_eq!(["ack", "only-psh-ack"].map(|it| passes(Sample::PSH | Sample::ACK, it)), [Some(true), None]);
    assert_eq!(["syn-ack", "syn"].map(|it| passes(Sample::SYN | Sample::ACK, it)), [Some(true), Some(false)]);
}
