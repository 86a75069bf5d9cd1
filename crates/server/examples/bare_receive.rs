//! The yardstick for ingest: what one core spends on nothing but taking 200,000 datagrams a second.
//!
//! `cargo run --release -p floodwatch-server --example bare_receive -- SECONDS`, while a drill runs.
//! It sends to itself on loopback, gathers for 1 ms, and neither authenticates nor asks who sent.

use std::io::IoSliceMut;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::socket::{MsgFlags, MultiHeaders, recvmmsg};
use nix::time::ClockId;

const LEN: usize = 102;
const PER_SECOND: u32 = 200_000;
const SENDERS: u32 = 4;
const BATCH: usize = 256;
const GATHER: Duration = Duration::from_millis(1);

fn main() -> Result<()> {
    let span = Duration::from_secs(std::env::args().nth(1).map_or(Ok(10), |seconds| seconds.parse())?);
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.set_nonblocking(true)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    let (address, began) = (socket.local_addr()?, Instant::now());
    for _ in 0..SENDERS {
        thread::spawn(move || send(address, began));
    }
    let mut headers = MultiHeaders::<()>::preallocate(BATCH, None);
    let (mut buffers, mut received) = ([[0; LEN]; BATCH], 0);
    while began.elapsed() < span {
        let mut slices = buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let batch = recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
        let taken = batch.map_or(0, Iterator::count);
        received += taken;
        if taken < BATCH {
            thread::sleep(GATHER);
        }
    }
    let cpu = Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now()?);
    let per_second = received as f64 / span.as_secs_f64();
    println!("{per_second:.0} datagrams/s on {:.3} core", cpu.div_duration_f64(span));
    Ok(())
}

fn send(to: SocketAddr, began: Instant) -> Result<()> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    for sent in 0.. {
        let due = Duration::from_secs(1) * sent / (PER_SECOND / SENDERS);
        thread::sleep(due.saturating_sub(began.elapsed()));
        socket.send_to(&[0; LEN], to)?;
    }
    Ok(())
}
