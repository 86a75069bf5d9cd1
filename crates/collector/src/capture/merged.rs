//! Undoes receive offload, which is on by default and merges up to 64 KiB of a flow's packets into one frame.
//!
//! With `PACKET_VNET_HDR`, a `virtio_net_hdr` (linux/virtio_net.h) comes before each frame, and says how to
//! cut it up again.

use floodwatch_flow::TunnelEnds;
use floodwatch_flow::headers::{self, Link};
use floodwatch_model::sample::Sample;

pub const PREFIX_LEN: usize = 10;
const GSO_TYPE_AT: usize = 1;
const GSO_SIZE_AT: usize = 4;
const TRANSPORT_START_AT: usize = 6;
const GSO_UDP_L4: u8 = 5;
const UDP_HEADER_LEN: u32 = 8;
const TCP_DATA_OFFSET_AT: usize = 12;
/// Ethernet, IPv4 and TCP with timestamps. Some cards merge without saying where the headers end.
const USUAL_HEADERS_LEN: u32 = 66;

/// The packets that a message stands for, with their mean length. `length` is from before it was cut to fit.
#[inline]
pub fn packets(link: Link, message: &[u8], length: usize, tunnels: &TunnelEnds) -> Option<Sample> {
    let (prefix, frame) = message.split_first_chunk::<PREFIX_LEN>()?;
    let length = length.checked_sub(PREFIX_LEN)? as u32;
    let sample = headers::read(link, frame, length, 0, tunnels).sample;
    let segment_len = u32::from(field(prefix, GSO_SIZE_AT));
    if segment_len == 0 {
        return Some(sample);
    }
    let headers_len = headers_len(prefix, frame).unwrap_or(USUAL_HEADERS_LEN).min(length);
    let payload_len = length - headers_len;
    let weight = payload_len.div_ceil(segment_len).max(1);
    // The decoder counts the checksum that was stripped, and so must each segment.
    let checksum = u32::from(sample.length).saturating_sub(length);
    Some(Sample {
        weight,
        length: (headers_len + checksum + payload_len / weight).min(u16::MAX.into()) as u16,
        ..sample
    })
}

/// What each segment repeats.
fn headers_len(prefix: &[u8; PREFIX_LEN], frame: &[u8]) -> Option<u32> {
    let start = Some(field(prefix, TRANSPORT_START_AT)).filter(|&start| start > 0)?;
    let transport_len = match prefix[GSO_TYPE_AT] {
        GSO_UDP_L4 => UDP_HEADER_LEN,
        _ => 4 * u32::from(frame.get(usize::from(start) + TCP_DATA_OFFSET_AT)? >> 4),
    };
    Some(u32::from(start) + transport_len)
}

fn field(prefix: &[u8; PREFIX_LEN], offset: usize) -> u16 {
    u16::from_ne_bytes([prefix[offset], prefix[offset + 1]])
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn segments_carry_no_less_than_their_frame(message: Vec<u8>, cut_off in 0..1_usize << 20) {
        let length = message.len() + cut_off;
        if let Some(Sample { weight, length: mean @ ..=0xfffe, .. }) = packets(Link::Ethernet, &message, length, &TunnelEnds::new([])) {
            let bytes = weight as usize * (mean as usize + 1);
            proptest::prop_assert!(weight > 0 && bytes > length - PREFIX_LEN);
        }
    }
}
