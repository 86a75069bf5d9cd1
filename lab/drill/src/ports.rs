//! Ports that stay ours while a server is down.
//!
//! A port that the kernel picks is free only until it is closed: any outgoing connection may take it
//! before the server binds it, or binds it again. So servers get ports from below the range that the
//! kernel hands out, in blocks. Holding a block's first port tells other drills that it is taken.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result, ensure};
use floodwatch_config::Listen;

/// Where the kernel says which ports it hands out.
const HANDED_OUT: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const LOWEST: u16 = 1024;
const BLOCK: u16 = 4;
const TRIES: usize = 1000;

/// One server's addresses, ours until this is dropped.
pub struct Ports {
    pub listen: Listen,
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Result<Self> {
        let range =
            std::fs::read_to_string(HANDED_OUT).with_context(|| format!("cannot read {HANDED_OUT}"))?;
        let first: u16 = range.split_whitespace().next().unwrap_or_default().parse()?;
        // The upper half of what is below has the fewest known services.
        let below = (first / 2).max(LOWEST) / BLOCK..first / BLOCK;
        ensure!(!below.is_empty(), "{HANDED_OUT} begins at {first}, which leaves no ports for servers");
        let mut blocks = std::iter::repeat_with(|| rand::random_range(below.clone())).take(TRIES);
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
