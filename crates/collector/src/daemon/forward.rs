//! Passes routers' datagrams on to other collectors, on a thread of its own, so that detection never waits for it.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::socket::{setsockopt, sockopt};
use tracing::warn;

/// Of batches of up to 64 datagrams.
const QUEUE: usize = 256;
/// Towards each collector: as many as a router may have exporting processes.
const SOCKETS: usize = floodwatch_flow::netflow::MAX_SESSIONS;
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

/// Datagrams, each with the address and the port that it came from.
pub(super) type Batch = Vec<(SocketAddr, Vec<u8>)>;

/// A collector tells a router's exporting processes apart by their source ports (RFC 7011, section 8.4). So each port
/// of a router is forwarded from a socket of its own, which it shares only with other routers.
#[derive(Default)]
struct SourcePorts {
    /// For each router and socket: the port, and the count of datagrams when that was last heard.
    by_router: HashMap<IpAddr, Vec<(u16, u64)>>,
    datagrams: u64,
}

impl SourcePorts {
    /// The place of the socket for that source. When all are taken, the port that has been silent longest makes way.
    fn socket_of(&mut self, source: SocketAddr) -> usize {
        let ports = self.by_router.entry(source.ip()).or_default();
        let place = ports.iter().position(|&(port, _)| port == source.port()).unwrap_or_else(|| {
            if ports.len() < SOCKETS {
                ports.push((0, 0));
            }
            (0..ports.len()).min_by_key(|&place| ports[place].1).expect("it has a port")
        });
        self.datagrams += 1;
        ports[place] = (source.port(), self.datagrams);
        place
    }
}

impl Forwarding {
    /// None if there is nowhere to forward to.
    pub(super) fn start(&self) -> Result<Option<SyncSender<Batch>>> {
        if self.forward.is_empty() {
            return Ok(None);
        }
        let sockets_towards = |to| (0..SOCKETS).map(|_| self.socket_towards(to)).collect::<Result<Vec<_>>>();
        let routes = self.forward.iter().map(|&to| Ok((sockets_towards(to)?, to)));
        let (routes, keep_source) = (routes.collect::<Result<Vec<_>>>()?, self.keep_source);
        let (queue, batches) = mpsc::sync_channel::<Batch>(QUEUE);
        let forward = move || {
            let (mut ports, mut quiet_until) = (SourcePorts::default(), Instant::now());
            for (source, bytes) in batches.into_iter().flatten() {
                let (router, place) = (source.ip(), ports.socket_of(source));
                for (sockets, to) in &routes {
                    if let Err(error) =
                        floodwatch_udp::send_from(&sockets[place], keep_source.then_some(router), *to, &bytes)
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

#[test]
fn each_port_of_a_router_keeps_a_socket_of_its_own_while_others_come_and_go() {
    let mut ports = SourcePorts::default();
    let mut socket_of = |router: u8, port| ports.socket_of(([192, 0, 2, router], port).into());
    assert_eq!([(1, 5000), (1, 5001), (2, 5001), (1, 5000)].map(|it| socket_of(it.0, it.1)), [0, 1, 0, 0]);
    for passing in 6000..6200 {
        assert!((0..SOCKETS).contains(&socket_of(1, passing)) && socket_of(1, passing) != 1);
        assert_eq!(socket_of(1, 5001), 1);
    }
}
