//! Ports that stay ours while a server is down.
//!
//! A port that the kernel picks is free only until it is closed: any outgoing connection may take it
//! before the server binds it, or binds it again. So servers get ports from below the range that the
//! kernel hands out, in blocks. Holding a block's first port tells other drills that it is taken.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};
use floodwatch_config::Listen;

/// Linux hands out ports from 32,768, unless it is told otherwise.
const BLOCKS: std::ops::Range<u16> = 10_000 / BLOCK..32_000 / BLOCK;
const BLOCK: u16 = 4;
const TRIES: usize = 1000;

/// One server's addresses, ours until this is dropped.
pub struct Ports {
    pub listen: Listen,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Result<Self> {
        let mut blocks = std::iter::repeat_with(|| rand::random_range(BLOCKS)).take(TRIES);
        blocks.find_map(|block| Self::at(block * BLOCK)).context("cannot find free ports on 127.0.0.1")
    }

    fn at(first: u16) -> Option<Self> {
        let [claim, reports, api, peer] =
            [0, 1, 2, 3].map(|k| SocketAddr::from((Ipv4Addr::LOCALHOST, first + k)));
        let claim = TcpListener::bind(claim).ok()?;
        let free = [reports, peer].iter().all(|port| UdpSocket::bind(port).is_ok())
            && [api, peer].iter().all(|port| TcpListener::bind(port).is_ok());
        free.then_some(Self { listen: Listen { reports, peer, api }, _claim: claim })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_stays_taken_while_its_server_is_down() {
        let ports = Ports::claim().unwrap();
        assert!(Ports::at(ports.listen.reports.port() - 1).is_none());
    }
}
