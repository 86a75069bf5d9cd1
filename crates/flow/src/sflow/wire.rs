//! Decodes sFlow version 5 (sflow.org/sflow_version_5.txt) in place, trusting no length and no count.

use std::net::{IpAddr, Ipv4Addr};

use floodwatch_model::sample::Sample;

use crate::headers::{self, Link, Reading, TCP_FLAGS, TunnelEnds};
use crate::health::Refused;
use crate::timing::{Fingerprint, Stamp};

// The upper 20 bits of a format name a vendor, so these match only the standard's own.
const FLOW_SAMPLE: u32 = 1;
const COUNTER_SAMPLE: u32 = 2;
const EXPANDED_FLOW_SAMPLE: u32 = 3;
const EXPANDED_COUNTER_SAMPLE: u32 = 4;
const INTERFACE_COUNTERS: u32 = 1;
const LAG_COUNTERS: u32 = 7;
const PORT_NAME: u32 = 1005;
const RAW_HEADER: u32 = 1;
const DECODED_ETHERNET: u32 = 2;
const DECODED_IPV4: u32 = 3;
const DECODED_IPV6: u32 = 4;
const GATEWAY: u32 = 1003;
/// The protocol of a raw header.
const ETHERNET: u32 = 1;
/// The format of an output port that is really a reason for discarding the packet.
const DISCARDED: u32 = 1;

/// One sampled packet.
#[derive(Clone, Copy, Debug)]
pub struct FlowSample {
    pub reading: Reading,
    pub origin: Origin,
    pub counts: Counts,
}

/// Who took a sample, and how. Samples in a row mostly share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The port's number, with its kind in the top byte unless it is an interface.
    pub sampler: u32,
    /// One in this many, by the agent's word.
    pub rate: u32,
    /// The interfaces by which the packet came and left. Zero unless that is a single, known one.
    pub input: u32,
    pub output: u32,
}

/// A sampler's running counts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Samples that it has made.
    pub sequence: u32,
    /// Packets that could have been sampled.
    pub pool: u32,
    /// Samples that the router had no room for.
    pub drops: u32,
}

/// A port's own count of the packets that it has received, and of those that it has sent. They wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortCount {
    pub port: u32,
    /// `None` if the agent does not know.
    pub packets: Option<u32>,
    pub sent: Option<u32>,
    /// The LAG that it is a member of, or 0.
    pub lag: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum Record<'a> {
    Flow(FlowSample),
    /// With the port's name, which is empty unless the agent gives it.
    Counters(PortCount, &'a [u8]),
}

/// A datagram whose header has been read.
pub struct Datagram<'a> {
    pub agent: IpAddr,
    /// One sender inside the agent, such as a line card. Each numbers and batches its datagrams by itself.
    pub sub_agent: u32,
    pub sequence: u32,
    pub uptime_ms: u32,
    count: u32,
    samples: &'a [u8],
}

impl<'a> Datagram<'a> {
    #[inline]
    pub fn open(bytes: &'a [u8]) -> Result<Self, Refused> {
        let mut xdr = Xdr(bytes);
        match xdr.words() {
            Some([5]) => Self::after_version(xdr).ok_or(Refused::Malformed),
            Some([version @ (2 | 4)]) => Err(Refused::OldSflow(version as u8)),
            _ => Err(Refused::UnknownFormat),
        }
    }

    #[inline]
    fn after_version(mut xdr: Xdr<'a>) -> Option<Self> {
        let agent = xdr.address()?;
        let [sub_agent, sequence, uptime_ms, count] = xdr.words()?;
        Some(Self { agent, sub_agent, sequence, uptime_ms, count, samples: xdr.0 })
    }

    #[inline]
    pub(super) fn stamp(&self) -> Stamp {
        Stamp { number: self.sequence, reading_ms: self.uptime_ms }
    }

    /// Tells a copy of this datagram from another with the same number, by its first sample's counts.
    #[inline(always)]
    pub(super) fn fingerprint(&self) -> Fingerprint {
        let first: [u32; 8] = Xdr(self.samples).words().unwrap_or_default();
        let seed = self.sequence ^ self.uptime_ms.rotate_left(16);
        Fingerprint::of(self.sequence, seed, first)
    }

    /// A bad sample is the error, but spoils no other.
    #[inline(always)]
    pub fn records(&self, tunnels: &TunnelEnds, mut each: impl FnMut(Record<'a>)) -> Result<(), Refused> {
        let (mut samples, mut is_sound) = (Xdr(self.samples), true);
        for _ in 0..self.count {
            let (format, sample) = samples.tagged().ok_or(Refused::Malformed)?;
            match format {
                FLOW_SAMPLE | EXPANDED_FLOW_SAMPLE => {
                    is_sound &=
                        flow_sample(sample, format == EXPANDED_FLOW_SAMPLE, tunnels, &mut each).is_some();
                }
                COUNTER_SAMPLE | EXPANDED_COUNTER_SAMPLE => {
                    match counter_sample(sample, format == EXPANDED_COUNTER_SAMPLE) {
                        Some(Some((count, name))) => each(Record::Counters(count, name)),
                        Some(None) => {}
                        None => is_sound = false,
                    }
                }
                _ => {}
            }
        }
        if is_sound { Ok(()) } else { Err(Refused::Malformed) }
    }
}

/// The expanded form has two words for the sampler and for each of the two ports, where the plain one has one.
#[inline(always)]
fn flow_sample<'a>(
    mut xdr: Xdr,
    is_expanded: bool,
    tunnels: &TunnelEnds,
    each: &mut impl FnMut(Record<'a>),
) -> Option<()> {
    let [sequence, sampler, rate, pool, drops, in_format, input, out_format, output, records] = if is_expanded
    {
        let [sequence, kind, index, rate, pool, drops, in_format, input, out_format, output, n] =
            xdr.words()?;
        [sequence, kind << 24 ^ index, rate, pool, drops, in_format, input, out_format, output, n]
    } else {
        let [sequence, sampler, rate, pool, drops, input, output, n] = xdr.words()?;
        [sequence, sampler, rate, pool, drops, input >> 30, input, output >> 30, output, n]
    };
    // The records all describe one packet. The raw header knows most, and the others fill in for it.
    let (all, mut header, mut source_as) = (xdr, None, 0);
    for _ in 0..records {
        match xdr.tagged()? {
            (RAW_HEADER, record) => header = header.or(Some(record)),
            (GATEWAY, record) => source_as = source_as_of(record).unwrap_or(0),
            _ => {}
        }
    }
    let [input, output] = [input * u32::from(in_format == 0), output * u32::from(out_format == 0)];
    let (origin, counts) = (Origin { sampler, rate, input, output }, Counts { sequence, pool, drops });
    let flow = |mut reading: Reading| {
        reading.sample.flags |= Sample::DISCARDED * u8::from(out_format == DISCARDED);
        reading.sample = Sample {
            source_as,
            input_interface: input,
            output_interface: output,
            has_status: true,
            ..reading.sample
        };
        Record::Flow(FlowSample { reading, origin, counts })
    };
    // The two ways do not meet again, or a common sample would be copied through memory as the others are.
    match header.and_then(common_reading) {
        Some(reading) => each(flow(reading)),
        None => {
            // Hosts send samples of their applications' requests in the same form.
            if let reading @ Reading { length: 1.., .. } = any_reading(header, all, records, tunnels)? {
                each(flow(reading));
            }
        }
    }
    Some(())
}

#[inline(always)]
fn common_reading(mut header: Xdr) -> Option<Reading> {
    let [ETHERNET, length @ (1..), _, kept] = header.words()? else { return None };
    headers::read_common(header.0.get(..kept as usize)?, length)
}

#[inline(never)]
fn any_reading(header: Option<Xdr>, all: Xdr, records: u32, tunnels: &TunnelEnds) -> Option<Reading> {
    let mut reading = Reading::default();
    if let Some(mut header) = header {
        let [protocol, length, stripped, kept] = header.words()?;
        reading = headers::read(link(protocol), header.0.get(..kept as usize)?, length, stripped, tunnels);
    }
    if reading.is_whole { Some(reading) } else { filled_in(reading, all, records, tunnels) }
}

/// A gateway record begins with the next hop, the router's own AS, and the source's.
fn source_as_of(mut gateway: Xdr) -> Option<u32> {
    gateway.address()?;
    gateway.words().map(|[_, source_as]| source_as)
}

/// Takes from the agent's own decoding what the raw header lacks.
fn filled_in(mut reading: Reading, mut xdr: Xdr, records: u32, tunnels: &TunnelEnds) -> Option<Reading> {
    // The inside of one of the network's own tunnels was cut off, and the agent would name its end.
    let is_tunnel = reading.sample.destination == 0 && reading.sample.protocol != 0;
    for _ in 0..records {
        let (format, mut record) = xdr.tagged()?;
        if !matches!(format, DECODED_ETHERNET | DECODED_IPV4 | DECODED_IPV6) {
            continue;
        }
        let [length] = record.words()?;
        if reading.length == 0 {
            reading = Reading::new(reading.sample, length, 0, false, reading.is_readable);
        }
        if format != DECODED_ETHERNET && !is_tunnel {
            let decoded = decoded_packet(format, record, tunnels)?;
            if reading.sample.destination == 0 {
                reading = Reading::new(decoded, reading.length, length, false, decoded.destination != 0);
            } else if reading.sample.destination == decoded.destination {
                let Sample { flags, length, weight, guesses, .. } = reading.sample;
                // An agent that decodes only the bytes which it has kept leaves the same fields zero.
                let filled = (Sample::UNSURE_PORTS
                    * u8::from(decoded.source_port | decoded.destination_port != 0))
                    | (Sample::UNSURE_FLAGS * u8::from(decoded.flags != 0));
                let guesses = guesses & !filled;
                reading.sample = Sample { flags: flags | decoded.flags, length, weight, guesses, ..decoded };
            }
        }
    }
    Some(reading)
}

fn decoded_packet(format: u32, mut record: Xdr, tunnels: &TunnelEnds) -> Option<Sample> {
    let [protocol] = record.words()?.map(|protocol| protocol as u8);
    let mut address = || match format {
        DECODED_IPV4 => record.words().map(|[v4]| Sample::ipv4(v4)),
        _ => record.array().map(u128::from_be_bytes),
    };
    let (source, destination) = (address()?, address()?);
    let destination =
        if format == DECODED_IPV4 { destination } else { Sample::ipv6_destination(destination) };
    let [source_port, destination_port, flags] = record.words()?.map(|word| word as u16);
    let flags = if protocol == Sample::TCP { flags as u8 & TCP_FLAGS } else { 0 };
    let destination =
        if tunnels.joins(source, destination, protocol, destination_port) { 0 } else { destination };
    let sample = Sample { destination, source, protocol, flags, ..Sample::default() };
    let has_ports = headers::has_ports(protocol);
    Some(if has_ports { Sample { source_port, destination_port, ..sample } } else { sample })
}

#[inline(never)]
fn counter_sample(mut xdr: Xdr<'_>, is_expanded: bool) -> Option<Option<(PortCount, &[u8])>> {
    let records = if is_expanded { xdr.words::<4>()?[3] } else { xdr.words::<3>()?[2] };
    let (mut count, mut lag, mut name) = (None, 0, None);
    for _ in 0..records {
        match xdr.tagged() {
            Some((INTERFACE_COUNTERS, mut record)) => {
                // A counter that the agent lacks is all ones for good, so it adds nothing to a difference.
                let sum = |[unicast, multicast, broadcast]: [u32; 3]| {
                    (unicast != u32::MAX).then(|| unicast.wrapping_add(multicast).wrapping_add(broadcast))
                };
                let ([port, ..], packets) = (record.words::<8>()?, sum(record.words()?));
                let sent = record.words::<5>().and_then(|_| record.words()).and_then(sum);
                count = count.or(Some((port, packets, sent)));
            }
            // Two padded MAC addresses come before it (sflow.org/sflow_lag.txt).
            Some((LAG_COUNTERS, mut record)) => lag = record.words::<5>().map_or(0, |[.., lag]| lag),
            Some((PORT_NAME, mut record)) => {
                name = record.words().and_then(|[len]| record.0.get(..len as usize))
            }
            None if count.is_none() => return None,
            None => break,
            Some(_) => {}
        }
    }
    Some(
        count.map(|(port, packets, sent)| (PortCount { port, packets, sent, lag }, name.unwrap_or_default())),
    )
}

fn link(header_protocol: u32) -> Link {
    match header_protocol {
        ETHERNET => Link::Ethernet,
        7 | 14 => Link::Ppp,
        11 | 12 => Link::Ip,
        13 => Link::Mpls,
        _ => Link::Unknown,
    }
}

/// The unread part of some XDR data.
#[derive(Clone, Copy)]
struct Xdr<'a>(&'a [u8]);

impl Xdr<'_> {
    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    #[inline(always)]
    fn words<const N: usize>(&mut self) -> Option<[u32; N]> {
        let (words, _) = self.0.split_off(..4 * N)?.as_chunks();
        Some(std::array::from_fn(|index| u32::from_be_bytes(words[index])))
    }

    #[inline(always)]
    fn address(&mut self) -> Option<IpAddr> {
        match self.words()? {
            [0] => Some(Ipv4Addr::UNSPECIFIED.into()),
            [1] => Some(self.array::<4>()?.into()),
            [2] => Some(self.array::<16>()?.into()),
            _ => None,
        }
    }

    /// A format and its data, which is padded to whole words.
    #[inline(always)]
    fn tagged(&mut self) -> Option<(u32, Self)> {
        let [format, length] = self.words()?;
        let data = self.0.get(..length as usize)?;
        self.0 = &self.0[((data.len() + 3) & !3).min(self.0.len())..];
        Some((format, Self(data)))
    }
}
