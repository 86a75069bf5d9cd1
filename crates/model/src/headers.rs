//! Sampled headers of a victim's traffic, from which profiles are made.

use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::names::VantageId;
use crate::sample::Sample;
use crate::time::UnixMs;

/// What a [`Sample`]'s length has beyond the IP packet: an Ethernet header and a checksum.
const FRAMING_BYTES: u16 = 18;
const TCP_FLAGS: u8 = Sample::FIN | Sample::SYN | Sample::RST | Sample::PSH | Sample::ACK;

/// One sampled packet, or one record of a flow cache.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    pub at_ms: UnixMs,
    /// How many packets it stands for.
    pub weight: f32,
    #[schema(value_type = String)]
    pub source: IpAddr,
    #[schema(value_type = String)]
    pub destination: IpAddr,
    pub protocol: u8,
    /// Both ports are zero where the packet has none.
    pub source_port: u16,
    pub destination_port: u16,
    /// The IP packet's length. A packet of under 46 bytes reads 46, since Ethernet pads it to that.
    pub length: u16,
    /// FIN, SYN, RST, PSH and ACK, in their usual bits. Null unless it is TCP and the export gives them.
    pub tcp_flags: Option<u8>,
    pub fragment: Option<Fragment>,
    /// Whether the router says that it dropped the packet.
    pub discarded: bool,
    /// Whether it may be several packets together, with their mean length and all their flags.
    pub merged: bool,
    /// The interface that it came in by, or zero.
    pub ifindex: u32,
    /// The source's autonomous system, or zero.
    pub asn: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Fragment {
    First,
    /// Any fragment without ports. So the first fragment of a protocol that has none is among these.
    Later,
}

impl Header {
    /// A `length` of this stands for any up to it.
    pub const PADDED_LENGTH: u16 = 46;

    pub fn of(sample: &Sample, at_ms: UnixMs) -> Self {
        let address = |bits| Ipv6Addr::from_bits(bits).to_canonical();
        let has = |flag: u8| sample.flags & flag != 0;
        let has_ports = sample.source_port | sample.destination_port != 0;
        let fragment =
            has(Sample::FRAGMENT).then_some(if has_ports { Fragment::First } else { Fragment::Later });
        let has_flags =
            sample.protocol == Sample::TCP && !has(Sample::GUESSED) && fragment != Some(Fragment::Later);
        Self {
            at_ms,
            weight: sample.weight as f32,
            source: address(sample.source),
            destination: address(sample.destination),
            protocol: sample.protocol,
            source_port: sample.source_port,
            destination_port: sample.destination_port,
            length: sample.length.saturating_sub(FRAMING_BYTES),
            tcp_flags: has_flags.then_some(sample.flags & TCP_FLAGS),
            fragment,
            discarded: has(Sample::DISCARDED),
            merged: sample.has_merged_flags,
            ifindex: sample.input_interface,
            asn: sample.source_as,
        }
    }

    /// The sample as detection saw it.
    pub fn to_sample(&self) -> Sample {
        let is_guessed = self.protocol == Sample::TCP && self.fragment != Some(Fragment::Later);
        let tcp_flags = self.tcp_flags.unwrap_or((Sample::GUESSED | Sample::ACK) * u8::from(is_guessed));
        Sample {
            destination: Sample::destination_of(self.destination),
            source: Sample::destination_of(self.source),
            source_as: self.asn,
            input_interface: self.ifindex,
            output_interface: 0,
            weight: self.weight as u32,
            length: self.length.saturating_add(FRAMING_BYTES),
            source_port: self.source_port,
            destination_port: self.destination_port,
            protocol: self.protocol,
            flags: tcp_flags
                | (Sample::FRAGMENT * u8::from(self.fragment.is_some()))
                | (Sample::DISCARDED * u8::from(self.discarded)),
            has_merged_flags: self.merged,
        }
    }

    /// The bits of all the frames that it stands for, as sizes count them.
    pub fn bits(&self) -> f32 {
        self.weight * 8.0 * (f32::from(self.length) + f32::from(FRAMING_BYTES))
    }
}

/// The answer to `GET /v1/attacks/ID/headers`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttackHeaders {
    /// How many of the routers may lie.
    pub liars: usize,
    /// Sorted by vantage. Empty until the first headers have come, and once the attack has ended.
    pub routers: Vec<RouterHeaders>,
}

/// What one router has sampled of a victim's traffic, as one of its collectors heard it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouterHeaders {
    pub vantage: VantageId,
    /// Whether it guards the victim, and so sees again what has entered by the others.
    pub guard: bool,
    /// All traffic to the victim, flood or not, oldest first: the last second's, or more if that has few.
    pub recent: Vec<Header>,
    pub recent_pps: f32,
    /// Traffic to the victim from the ten minutes before the attack, outside earlier attacks.
    pub calm: Vec<Header>,
    pub calm_pps: f32,
}
