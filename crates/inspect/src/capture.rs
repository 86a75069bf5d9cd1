//! Reads pcap and pcapng files as a stream, so that their size does not matter.

use std::io::{Cursor, Read};

use anyhow::{Context, anyhow, bail};
use floodwatch_flow::headers::Link;
use pcap_parser::{Block, Linktype, PcapBlockOwned, PcapError, create_reader};

/// The longest record. Capture tools keep at most 256 KiB of a packet.
const BUFFER_BYTES: usize = 1 << 20;
/// Holds either format's header, which the library wants from its first read, also from a pipe.
const HEAD_BYTES: u64 = 4096;
/// pcapng's first form of a packet, which the library leaves unread.
const OLD_PACKET_BLOCK: u32 = 2;
const DAMAGED: &str = "the file is damaged or cut short";

pub struct Frame<'a> {
    /// On the wire.
    pub length: u32,
    pub link: Link,
    pub bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    fn new(kind: Linktype, length: u32, bytes: &'a [u8]) -> anyhow::Result<Self> {
        let cooked = |type_at: usize| match bytes.get(type_at..).and_then(<[u8]>::first_chunk) {
            Some(&ether_type) => Link::EtherType(u16::from_be_bytes(ether_type)),
            None => Link::Unknown,
        };
        // The upper bits say whether frames end in a checksum.
        let (link, skip) = match Linktype(kind.0 & 0xffff) {
            Linktype::ETHERNET => (Link::Ethernet, 0),
            Linktype::RAW | Linktype::IPV4 | Linktype::IPV6 => (Link::Ip, 0),
            Linktype::NULL | Linktype::LOOP => (Link::Ip, 4),
            Linktype::LINUX_SLL => (cooked(14), 16),
            Linktype::LINUX_SLL2 => (cooked(0), 20),
            Linktype(other) => {
                bail!("link type {other} is not supported: use Ethernet, raw IP, loopback or Linux cooked")
            }
        };
        Ok(Self { length, link, bytes: bytes.get(skip..).unwrap_or_default() })
    }
}

/// What the blocks so far say about those to come.
#[derive(Default)]
struct Section {
    links: Vec<Linktype>,
    is_big_endian: bool,
}

impl Section {
    fn number(&self, bytes: &[u8]) -> u32 {
        let append = |number: u32, &byte: &u8| number << 8 | u32::from(byte);
        if self.is_big_endian { bytes.iter().fold(0, append) } else { bytes.iter().rfold(0, append) }
    }
}

/// Gives each frame in turn. After an error, the frames before the damage have been given.
pub fn read(mut input: impl Read + Send, mut each: impl FnMut(Frame)) -> anyhow::Result<()> {
    let mut head = Vec::new();
    input.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let mut reader = create_reader(BUFFER_BYTES, Cursor::new(head).chain(input))
        .map_err(|_| anyhow!("not a pcap or pcapng file"))?;
    let mut section = Section::default();
    loop {
        let (size, block) = match reader.next() {
            Ok(next) => next,
            Err(PcapError::Eof) => return Ok(()),
            Err(PcapError::Incomplete(_)) => {
                let before = reader.data().len();
                reader.refill().map_err(|_| anyhow!("the file cannot be read"))?;
                if before > 0 && reader.data().len() == before {
                    bail!(DAMAGED);
                }
                continue;
            }
            Err(_) => bail!(DAMAGED),
        };
        if let Some((interface, length, bytes)) = packet_of(&block, &mut section) {
            each(Frame::new(*section.links.get(interface as usize).context(DAMAGED)?, length, bytes)?);
        }
        reader.consume_noshift(size);
    }
}

/// A packet's interface, length and bytes. Other blocks may describe the interfaces.
fn packet_of<'a>(block: &PcapBlockOwned<'a>, section: &mut Section) -> Option<(u32, u32, &'a [u8])> {
    // pcapng pads a packet to whole words.
    let unpadded = |bytes: &'a [u8], length: u32| bytes.get(..length as usize).unwrap_or(bytes);
    match block {
        PcapBlockOwned::Legacy(it) => return Some((0, it.origlen, it.data)),
        PcapBlockOwned::NG(Block::EnhancedPacket(it)) => {
            return Some((it.if_id, it.origlen, unpadded(it.data, it.caplen)));
        }
        PcapBlockOwned::NG(Block::SimplePacket(it)) => {
            return Some((0, it.origlen, unpadded(it.data, it.origlen)));
        }
        PcapBlockOwned::LegacyHeader(header) => section.links.push(header.network),
        PcapBlockOwned::NG(Block::InterfaceDescription(interface)) => section.links.push(interface.linktype),
        PcapBlockOwned::NG(Block::SectionHeader(header)) => {
            *section = Section { links: Vec::new(), is_big_endian: header.big_endian() }
        }
        PcapBlockOwned::NG(Block::Unknown(it))
            if section.number(&it.block_type.to_le_bytes()) == OLD_PACKET_BLOCK =>
        {
            let (head, bytes) = it.data.split_first_chunk::<20>()?;
            let [interface, kept, length] = [0..2, 12..16, 16..20].map(|field| section.number(&head[field]));
            return Some((interface, length, unpadded(bytes, kept)));
        }
        PcapBlockOwned::NG(_) => {}
    }
    None
}
