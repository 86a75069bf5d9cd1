//! Makes the most expensive sFlow: SYNs from spoofed sources to random destinations, 128 bytes of each.
//!
//! `sflow_load DATAGRAMS` writes a pcap to standard output, for `floodwatch inspect --sflow`.
//! `sflow_load DATAGRAMS PORT PER_SECOND` sends to a vantage on loopback.

#[path = "../tests/all/build.rs"]
#[allow(dead_code)]
mod build;

use std::io::{self, BufWriter};
use std::net::{Ipv4Addr, UdpSocket};
use std::time::{Duration, Instant};

use clap::Parser;
use nix::sys::socket::{setsockopt, sockopt};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};

/// As many as fit a 1,500-byte packet.
const SAMPLES: usize = 7;
const DISTINCT_DATAGRAMS: usize = 16_384;
/// Datagrams for each system call, without which one core cannot send what one core can read.
const SEGMENTS: usize = 40;
const SEQUENCE_AT: usize = 16;

#[derive(Parser)]
struct Options {
    datagrams: usize,
    #[arg(requires = "per_second")]
    port: Option<u16>,
    per_second: Option<u32>,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let pool: Vec<_> = (0..DISTINCT_DATAGRAMS).map(|_| datagram()).collect();
    let datagrams = pool.iter().cycle().take(options.datagrams);
    if let Some((port, per_second)) = options.port.zip(options.per_second) {
        return send(datagrams, port, per_second);
    }
    let header = PcapHeader { datalink: DataLink::RAW, ..Default::default() };
    let mut writer = PcapWriter::with_header(BufWriter::new(io::stdout().lock()), header)?;
    for datagram in datagrams {
        let frame = build::udp("192.0.2.1", "192.0.2.2", 40_000, datagram);
        writer.write_packet(&PcapPacket::new(Duration::ZERO, frame.len() as u32, frame)?)?;
    }
    Ok(writer.flush()?)
}

fn datagram() -> Vec<u8> {
    let address = || Ipv4Addr::from_bits(rand::random()).to_string();
    let samples: [_; SAMPLES] = std::array::from_fn(|_| {
        let frame = build::ethernet(&[&[8, 0], &build::syn(&address(), &address()), &[0; 74]]);
        build::flow_sample(1000, &[build::raw_header(1, 132, &frame)])
    });
    build::datagram(0, 0, &samples)
}

fn send<'a>(datagrams: impl Iterator<Item = &'a Vec<u8>>, port: u16, per_second: u32) -> anyhow::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (began, mut batch, mut in_batch) = (Instant::now(), Vec::new(), 0);
    for (datagram, sequence) in datagrams.zip(1u32..) {
        let at = batch.len() + SEQUENCE_AT;
        batch.extend(datagram);
        batch[at..at + 4].copy_from_slice(&sequence.to_be_bytes());
        in_batch += 1;
        if in_batch == (per_second as usize / 1000).clamp(1, SEGMENTS) {
            std::thread::sleep(
                (Duration::from_secs(sequence.into()) / per_second).saturating_sub(began.elapsed()),
            );
            setsockopt(&socket, sockopt::UdpGsoSegment, &(datagram.len() as i32))?;
            socket.send_to(&batch, (Ipv4Addr::LOCALHOST, port))?;
            batch.clear();
            in_batch = 0;
        }
    }
    eprintln!("sent for {:.2?}", began.elapsed());
    Ok(())
}
