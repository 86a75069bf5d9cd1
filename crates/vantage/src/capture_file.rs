//! Reads pcap and pcapng files as a stream, so that their size does not matter.

use std::io::Read;
use std::time::Duration;

use anyhow::{Context, bail};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapReader, PcapTsResolution};
use pcap_file::pcapng::{Block, PcapNgReader};

use crate::packet::{Headers, Link, Packet, find_ip, u16_at};

const PCAPNG_MAGIC: [u8; 4] = [0x0a, 0x0d, 0x0d, 0x0a];
/// The longest record. Capture tools keep at most 256 KiB of a packet.
const BUFFER_BYTES: usize = 1 << 20;
const UDP_HEADER_LEN: usize = 8;

pub struct Frame<'a> {
    /// Since 1970; zero where the file does not say.
    pub time: Duration,
    length: u32,
    link: Link,
    bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    fn new(kind: DataLink, time: Duration, length: u32, bytes: &'a [u8]) -> anyhow::Result<Self> {
        let cooked = |type_at| u16_at(bytes, type_at).map_or(Link::Unknown, Link::EtherType);
        let (link, skip) = match kind {
            DataLink::ETHERNET => (Link::Ethernet, 0),
            DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => (Link::Ip, 0),
            DataLink::NULL | DataLink::LOOP => (Link::Ip, 4),
            DataLink::LINUX_SLL => (cooked(14), 16),
            DataLink::LINUX_SLL2 => (cooked(0), 20),
            _ => bail!("link type {kind:?} is not supported: use Ethernet, raw IP, loopback or Linux cooked"),
        };
        Ok(Self { time, length, link, bytes: bytes.get(skip..).unwrap_or_default() })
    }

    pub fn packet(&self) -> Packet {
        let headers = Headers::read(self.link, self.bytes).unwrap_or_default();
        Packet { weight: 1, length: self.length, headers }
    }

    pub fn udp_payload(&self) -> Option<&'a [u8]> {
        let payload = match find_ip(self.link, self.bytes)? {
            etherparse::LaxIpSlice::Ipv4(ip) => ip.payload().clone(),
            etherparse::LaxIpSlice::Ipv6(ip) => ip.payload().clone(),
        };
        payload.payload.get(UDP_HEADER_LEN..).filter(|_| payload.ip_number == etherparse::IpNumber::UDP)
    }
}

/// Gives each frame in turn. After an error, the frames before the damage have been given.
pub fn read(mut input: impl Read, each: impl FnMut(Frame)) -> anyhow::Result<()> {
    let mut magic = [0; 4];
    input.read_exact(&mut magic).context("not a pcap or pcapng file")?;
    let input = magic.chain(input);
    if magic == PCAPNG_MAGIC { read_pcapng(input, each) } else { read_pcap(input, each) }
}

fn read_pcap(input: impl Read, mut each: impl FnMut(Frame)) -> anyhow::Result<()> {
    let mut reader = PcapReader::with_capacity(input, BUFFER_BYTES).context("not a pcap or pcapng file")?;
    let header = reader.header();
    let fraction_ns = match header.ts_resolution {
        PcapTsResolution::MicroSecond => 1000,
        PcapTsResolution::NanoSecond => 1,
    };
    // Raw, because real files break rules that do not matter here, such as their own snapshot length.
    while let Some(record) = reader.next_raw_packet() {
        let record = record.context(DAMAGED)?;
        let time = Duration::from_secs(record.ts_sec.into())
            + Duration::from_nanos(u64::from(record.ts_frac) * fraction_ns);
        each(Frame::new(header.datalink, time, record.orig_len, &record.data)?);
    }
    Ok(())
}

fn read_pcapng(input: impl Read, mut each: impl FnMut(Frame)) -> anyhow::Result<()> {
    let mut reader = PcapNgReader::with_capacity(input, BUFFER_BYTES).context(DAMAGED)?;
    while let Some(next) = reader.next_block() {
        let (block, state) = next.context(DAMAGED)?;
        let (interface, time, length, bytes) = match &block {
            Block::EnhancedPacket(it) => (it.interface_id, it.timestamp, it.original_len, &it.data),
            Block::Packet(it) => (it.interface_id.into(), it.timestamp, it.original_len, &it.data),
            Block::SimplePacket(it) => (0, Duration::ZERO, it.original_len, &it.data),
            _ => continue,
        };
        let interface = state.interfaces().get(interface as usize).context(DAMAGED)?;
        each(Frame::new(interface.linktype, time, length, bytes)?);
    }
    Ok(())
}

const DAMAGED: &str = "the file is damaged or cut short";
