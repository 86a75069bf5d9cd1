//! Plays a dump to a port on loopback, and takes datagrams off one with no other work.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwatch_udp::{Datagram, Port, Reader, Rhythm};

use crate::dump::{self, Dump};

#[derive(clap::Args)]
pub struct Send {
    dir: PathBuf,
    /// Its routers send, from their `exporter` addresses on loopback. Each run of as many as the dump has plays a copy
    roster: PathBuf,
    port: u16,
    /// How many /16s lie between one copy's destinations and the next's
    #[arg(long, default_value_t = 8)]
    blocks: u8,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = 40)]
    seconds: u64,
}

pub fn send(Send { dir, roster, port, blocks, threads, seconds }: Send) -> Result<()> {
    let mut roster = csv::Reader::from_path(roster)?;
    let column = roster.headers()?.iter().position(|it| it == "exporter").context("no exporters")?;
    let exporters =
        roster.records().map(|row| Ok(row?[column].parse()?)).collect::<Result<Vec<Ipv4Addr>>>()?;
    let (dump, to) = (Dump::read(&dir)?, SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let each = dump.records().map(|it| it.vantage as usize).max().context("the dump is empty")?;
    println!("sending");
    let start = Instant::now();
    let play = |part: usize| -> Result<(u64, Duration)> {
        let (socket, mut datagram) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, Vec::new());
        let (mut samples, mut lag) = (0, Duration::ZERO);
        let own = dump.records().filter(|it| it.vantage as usize % threads == part);
        for record in own.take_while(|it| it.at.as_secs() < seconds) {
            thread::sleep(record.at.saturating_sub(start.elapsed()));
            lag = lag.max(start.elapsed().saturating_sub(record.at));
            record.bytes.clone_into(&mut datagram);
            for &exporter in exporters.iter().skip(record.vantage as usize - 1).step_by(each) {
                datagram[8..12].copy_from_slice(&exporter.octets());
                floodwatch_udp::send_from(&socket, Some(exporter.into()), to, &datagram)?;
                samples += dump::samples(&datagram);
                dump::shift(&mut datagram, blocks);
            }
        }
        Ok((samples, lag))
    };
    let parts: Result<Vec<_>> = thread::scope(|scope| {
        let parts: Vec<_> = (0..threads).map(|part| scope.spawn(move || play(part))).collect();
        parts.into_iter().map(|part| part.join().expect("a panic aborts")).collect()
    });
    let (samples, lag) = parts?.into_iter().fold((0, Duration::ZERO), |a, b| (a.0 + b.0, a.1.max(b.1)));
    println!("{} samples a second, at most {lag:.1?} late", samples / seconds);
    Ok(())
}

#[derive(clap::Args)]
pub struct Sink {
    port: u16,
    #[arg(long, default_value_t = 8)]
    lanes: usize,
    #[arg(long, default_value_t = 1)]
    gather_ms: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

struct Idle;

impl Reader for Idle {
    fn take(&mut self, _: &[Datagram]) {}
    fn swept(&mut self) {}
    fn step(&mut self) {}
}

pub fn sink(Sink { port, lanes, gather_ms, seconds }: Sink) -> Result<()> {
    let port = Arc::new(Port::bind((Ipv4Addr::LOCALHOST, port).into(), lanes, 4 << 20)?);
    port.stamp_arrivals()?;
    let (gather, step) = (Duration::from_millis(gather_ms), Duration::from_millis(5));
    let rhythm = Rhythm { waking_lanes: lanes, gather, step, longest: u16::MAX.into() };
    floodwatch_udp::start(&port, rhythm, vec![Idle])?;
    thread::sleep(Duration::from_secs(seconds));
    println!("{} datagrams were lost", port.overflowed());
    Ok(())
}
