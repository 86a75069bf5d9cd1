//! Decodes sFlow version 5 (sflow.org/sflow_version_5.txt) in place, trusting no length and no count.

use std::net::{IpAddr, Ipv4Addr};

use crate::packet::{Flow, Headers, Link, Packet};

// The upper 20 bits of a format name a vendor, so these match only the standard's own.
const FLOW_SAMPLE: u32 = 1;
const COUNTER_SAMPLE: u32 = 2;
const EXPANDED_FLOW_SAMPLE: u32 = 3;
const EXPANDED_COUNTER_SAMPLE: u32 = 4;
const INTERFACE_COUNTERS: u32 = 1;
const RAW_HEADER: u32 = 1;
const DECODED_ETHERNET: u32 = 2;
const DECODED_IPV4: u32 = 3;
const DECODED_IPV6: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("not sFlow version 5")]
    Version,
    #[error("an unknown type of agent address")]
    Address,
    #[error("a field runs past the end")]
    Truncated,
    #[error("a sampling rate of zero")]
    ZeroRate,
}

/// One sender inside an exporter, such as a line card. Each numbers and batches its datagrams by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agent {
    pub address: IpAddr,
    sub_agent: u32,
}

/// The port that took a sample, with its running counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sampler {
    /// The port's number, with its kind in higher bits unless it is an interface.
    pub id: u64,
    /// The interface by which the packet came in, if the agent knows. None too if the packet left by that
    /// interface, since nothing then says on which way it was sampled.
    pub input: Option<u32>,
    /// Samples that it has made.
    pub sequence: u32,
    /// Packets that could have been sampled.
    pub pool: u32,
    /// Samples that the router had no room for.
    pub drops: u32,
}

/// A port's own count of the packets that it has received. It wraps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PortCount {
    pub port: u32,
    /// `None` if the agent does not know.
    pub packets: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub enum Sample {
    Flow(Packet, Sampler),
    Counters(PortCount),
}

/// A datagram whose header has been read.
pub struct Datagram<'a> {
    pub agent: Agent,
    pub sequence: u32,
    samples: Xdr<'a>,
}

impl<'a> Datagram<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut xdr = Xdr(bytes);
        if xdr.u32() != Ok(5) {
            return Err(Malformed::Version);
        }
        let address = match xdr.u32()? {
            0 => Ipv4Addr::UNSPECIFIED.into(),
            1 => xdr.array::<4>()?.into(),
            2 => xdr.array::<16>()?.into(),
            _ => return Err(Malformed::Address),
        };
        let [sub_agent, sequence, _uptime] = xdr.words()?;
        Ok(Self { agent: Agent { address, sub_agent }, sequence, samples: xdr })
    }

    /// A bad sample is the error, but spoils no other.
    pub fn samples(mut self, mut each: impl FnMut(Sample)) -> Result<(), Malformed> {
        let mut result = Ok(());
        for _ in 0..self.samples.u32()? {
            let (format, sample) = self.samples.tagged()?;
            result = result.and(match format {
                FLOW_SAMPLE | EXPANDED_FLOW_SAMPLE => {
                    flow_sample(sample, format == EXPANDED_FLOW_SAMPLE).map(&mut each)
                }
                COUNTER_SAMPLE | EXPANDED_COUNTER_SAMPLE => {
                    counter_sample(sample, format == EXPANDED_COUNTER_SAMPLE, &mut each)
                }
                _ => Ok(()),
            });
        }
        result
    }

    /// Gives one packet for each flow sample.
    pub fn packets(self, mut each: impl FnMut(Packet)) -> Result<(), Malformed> {
        self.samples(|sample| {
            if let Sample::Flow(packet, _) = sample {
                each(packet);
            }
        })
    }
}

/// The expanded form has two words for the sampler and for each of the two ports, where the plain one has one.
#[inline]
fn flow_sample(mut sample: Xdr, expanded: bool) -> Result<Sample, Malformed> {
    let sequence = sample.u32()?;
    let id = if expanded { u64::from_be_bytes(sample.array()?) } else { sample.u32()?.into() };
    let [weight, pool, drops] = sample.words()?;
    if weight == 0 {
        return Err(Malformed::ZeroRate);
    }
    let [input, output] = if expanded {
        sample.words().map(|[_, input, _, output]| [input, output])?
    } else {
        sample.words()?
    };
    let input = (input != 0 && input != output).then_some(input);
    // The records all describe one packet. The raw header knows most, and the others fill in for it.
    let (mut length, mut headers) = (None, None);
    for _ in 0..sample.u32()? {
        match sample.tagged()? {
            (RAW_HEADER, mut record) => {
                let [protocol, frame_length, _stripped, kept] = record.words()?;
                length = Some(frame_length);
                headers = Headers::read(link(protocol), record.take(kept as usize)?).or(headers);
            }
            (DECODED_ETHERNET, mut record) => length = length.or(Some(record.u32()?)),
            (format @ (DECODED_IPV4 | DECODED_IPV6), mut record) => {
                length = length.or(Some(record.u32()?));
                headers = headers.or(Some(decoded_flow(format, record)?.into()));
            }
            _ => {}
        }
    }
    let packet = Packet { weight, length: length.unwrap_or(0), headers: headers.unwrap_or_default() };
    Ok(Sample::Flow(packet, Sampler { id, input, sequence, pool, drops }))
}

fn counter_sample(mut sample: Xdr, expanded: bool, mut each: impl FnMut(Sample)) -> Result<(), Malformed> {
    let _sequence_and_source = sample.take(if expanded { 12 } else { 8 })?;
    for _ in 0..sample.u32()? {
        if let (INTERFACE_COUNTERS, mut record) = sample.tagged()? {
            let [port, .., unicast, multicast, broadcast] = record.words::<11>()?;
            // A counter that the agent lacks is all ones for good, so it adds nothing to a difference.
            let packets =
                (unicast != u32::MAX).then(|| unicast.wrapping_add(multicast).wrapping_add(broadcast));
            each(Sample::Counters(PortCount { port, packets }));
        }
    }
    Ok(())
}

fn link(header_protocol: u32) -> Link {
    match header_protocol {
        1 => Link::Ethernet,
        11 | 12 => Link::Ip,
        13 => Link::Mpls,
        _ => Link::Unknown,
    }
}

fn decoded_flow(format: u32, mut record: Xdr) -> Result<Flow, Malformed> {
    let protocol = record.u32()? as u8;
    let mut address = || match format {
        DECODED_IPV4 => record.array::<4>().map(IpAddr::from),
        _ => record.array::<16>().map(IpAddr::from),
    };
    let (source, destination) = (address()?, address()?);
    let [source_port, _destination_port, tcp_flags] = record.words()?;
    Ok(Flow {
        source,
        destination,
        protocol,
        source_port: Some(source_port as u16),
        tcp_flags: Some(tcp_flags as u8),
        fragment: false,
    })
}

/// The unread part of some XDR data.
struct Xdr<'a>(&'a [u8]);

impl<'a> Xdr<'a> {
    fn take(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..len).ok_or(Malformed::Truncated)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        self.take(N)?.try_into().map_err(|_| Malformed::Truncated)
    }

    fn u32(&mut self) -> Result<u32, Malformed> {
        self.array().map(u32::from_be_bytes)
    }

    fn words<const N: usize>(&mut self) -> Result<[u32; N], Malformed> {
        let (words, _) = self.take(4 * N)?.as_chunks();
        Ok(std::array::from_fn(|index| u32::from_be_bytes(words[index])))
    }

    /// A format and its data, which is padded to whole words.
    fn tagged(&mut self) -> Result<(u32, Self), Malformed> {
        let [format, len] = self.words()?;
        let data = self.take(len as usize)?;
        self.0 = self.0.get(data.len().wrapping_neg() % 4..).unwrap_or_default();
        Ok((format, Self(data)))
    }
}
