//! Passes routers' datagrams on to other collectors, on a thread of its own, so that detection never waits for it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::socket::{setsockopt, sockopt};
use tracing::warn;

/// Of batches of up to 64 datagrams.
const QUEUE: usize = 256;
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args, Clone, Default)]
pub(crate) struct Forwarding {
    /// Pass each router's datagrams on to this collector too; may be repeated
    #[arg(long, value_name = "IP:PORT", env = "FLOODWATCH_FORWARD", value_delimiter = ' ')]
    forward: Vec<SocketAddr>,
    /// Forward from each router's own address, as NetFlow and IPFIX need; needs CAP_NET_RAW
    #[arg(long, env = "FLOODWATCH_KEEP_SOURCE", requires = "forward")]
    keep_source: bool,
}

/// Datagrams, each with its router's address.
pub(super) type Batch = Vec<(IpAddr, Vec<u8>)>;

impl Forwarding {
    /// None if there is nowhere to forward to.
    pub(super) fn start(&self) -> Result<Option<SyncSender<Batch>>> {
        if self.forward.is_empty() {
            return Ok(None);
        }
        let routes = self.forward.iter().map(|&to| Ok((self.socket_towards(to)?, to)));
        let (routes, keep_source) = (routes.collect::<Result<Vec<_>>>()?, self.keep_source);
        let (queue, batches) = mpsc::sync_channel::<Batch>(QUEUE);
        let forward = move || {
            let mut quiet_until = Instant::now();
            for (router, bytes) in batches.into_iter().flatten() {
                for (socket, to) in &routes {
                    if let Err(error) =
                        floodwatch_udp::send_from(socket, keep_source.then_some(router), *to, &bytes)
                        && Instant::now() >= quiet_until
                    {
                        warn!("cannot forward from {router} to {to}: {error}");
                        quiet_until = Instant::now() + COMPLAIN_EVERY;
                    }
                }
            }
        };
        thread::Builder::new().name("forward".into()).spawn(forward)?;
        Ok(Some(queue))
    }

    fn socket_towards(&self, to: SocketAddr) -> Result<UdpSocket> {
        let any =
            if to.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((any, 0)).with_context(|| format!("cannot forward to {to}"))?;
        if self.keep_source {
            setsockopt(&socket, sockopt::IpTransparent, &true).context("--keep-source needs CAP_NET_RAW")?;
        }
        Ok(socket)
    }
}
