//! Takes the UDP datagrams out of captured frames, and joins those that came in fragments.

use std::borrow::Cow;
use std::net::SocketAddr;

use etherparse::defrag::IpDefragPool;
use etherparse::{IpNumber, LaxIpSlice, SlicedPacket};
use floodwatch_flow::headers::ip_packet;

use crate::capture::Frame;

const UDP_HEADER_BYTES: usize = 8;
/// Fragments that are this many others apart are not joined, which bounds the memory.
const FRAGMENTS_APART: u64 = 512;

#[derive(Default)]
pub struct Datagrams {
    pool: IpDefragPool<u64>,
    fragments: u64,
    others: u64,
}

impl Datagrams {
    /// The sender and the payload of the datagram that this frame completes.
    pub fn on_frame<'a>(&mut self, frame: &Frame<'a>) -> Option<(SocketAddr, Cow<'a, [u8]>)> {
        let bytes = ip_packet(frame.link, frame.bytes);
        let packet = LaxIpSlice::from_slice(bytes).ok().map(|(packet, _)| packet);
        let Some(packet) = packet.filter(|packet| packet.payload().ip_number == IpNumber::UDP) else {
            self.others += 1;
            return None;
        };
        let udp: Cow<[u8]> = match (packet.payload().fragmented, &packet) {
            (true, _) => self.join(bytes)?.into(),
            (_, LaxIpSlice::Ipv4(ip)) => ip.payload().payload.into(),
            (_, LaxIpSlice::Ipv6(ip)) => ip.payload().payload.into(),
        };
        let port = u16::from_be_bytes(*udp.first_chunk()?);
        let payload = match udp {
            Cow::Borrowed(udp) => udp.get(UDP_HEADER_BYTES..)?.into(),
            Cow::Owned(udp) => udp.get(UDP_HEADER_BYTES..)?.to_vec().into(),
        };
        Some((SocketAddr::new(packet.source_addr(), port), payload))
    }

    fn join(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        self.fragments += 1;
        let now = self.fragments;
        if now.is_multiple_of(FRAGMENTS_APART) {
            self.pool.retain(|seen| seen + FRAGMENTS_APART > now);
        }
        Some(self.pool.process_sliced_packet(&SlicedPacket::from_ip(bytes).ok()?, now, ()).ok()??.payload)
    }

    /// Frames that were not UDP.
    pub fn others(&self) -> u64 {
        self.others
    }
}
