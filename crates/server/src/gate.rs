//! A TCP listener that bounds its connections, in all and for each address.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use socket2::Type;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use floodwatch_daemon::bind::socket_for;
use tracing::warn;

const BACKLOG: u32 = 4096;
/// How long to wait when the process is out of files or memory.
const RETRY: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
pub struct GateMetrics {
    pub open: Gauge,
    pub refused: Counter,
}

pub struct Gate {
    listener: TcpListener,
    most: usize,
    occupancy: Arc<Occupancy>,
}

struct Occupancy {
    by_source: Mutex<HashMap<IpAddr, usize>>,
    metrics: GateMetrics,
}

/// One connection's place. Dropping it frees the place.
pub struct Pass {
    pub from: SocketAddr,
    occupancy: Arc<Occupancy>,
}

impl Gate {
    /// Must be called inside the runtime that will accept.
    pub fn bind(address: SocketAddr, most: usize, metrics: GateMetrics) -> io::Result<Self> {
        let socket = TcpSocket::from_std_stream(socket_for(address, Type::STREAM)?.into());
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        socket.bind(address)?;
        let occupancy = Arc::new(Occupancy { by_source: Mutex::default(), metrics });
        Ok(Self { listener: socket.listen(BACKLOG)?, most, occupancy })
    }

    pub fn most(&self) -> usize {
        self.most
    }

    pub fn refused(&self) -> Counter {
        self.occupancy.metrics.refused.clone()
    }

    /// The next connection within the limits. Others are closed at once.
    pub async fn accept(&self) -> (TcpStream, Pass) {
        loop {
            let (stream, from) = self.next().await;
            if let Some(pass) = self.admit(from) {
                return (stream, pass);
            }
            warn!("too many connections are open, so one from {from} is closed");
            self.occupancy.metrics.refused.inc();
        }
    }

    /// For a caller that keeps to the limits by closing older connections.
    pub async fn accept_any(&self) -> (TcpStream, Pass) {
        let (stream, from) = self.next().await;
        (stream, self.pass(from))
    }

    async fn next(&self) -> (TcpStream, SocketAddr) {
        loop {
            match self.listener.accept().await {
                // A listener on both families sees IPv4 addresses in IPv6's form.
                Ok((stream, from)) => {
                    return (stream, SocketAddr::new(from.ip().to_canonical(), from.port()));
                }
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// One source may take a quarter of the places. Loopback, where a proxy may stand for all, is exempt.
    fn admit(&self, from: SocketAddr) -> Option<Pass> {
        let (Occupancy { by_source, metrics }, source) = (&*self.occupancy, source(from));
        let held = by_source.lock().get(&source).copied().unwrap_or(0);
        let is_full =
            metrics.open.get() as usize >= self.most || (held >= self.most / 4 && !source.is_loopback());
        (!is_full).then(|| self.pass(from))
    }

    fn pass(&self, from: SocketAddr) -> Pass {
        *self.occupancy.by_source.lock().entry(source(from)).or_default() += 1;
        self.occupancy.metrics.open.inc();
        Pass { from, occupancy: self.occupancy.clone() }
    }
}

impl Pass {
    pub fn source(&self) -> IpAddr {
        source(self.from)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let (source, mut by_source) = (source(self.from), self.occupancy.by_source.lock());
        if let Some(held @ 2..) = by_source.remove(&source) {
            by_source.insert(source, held - 1);
        }
        self.occupancy.metrics.open.dec();
    }
}

/// An IPv6 host can use any address of its /64.
fn source(from: SocketAddr) -> IpAddr {
    match from.ip() {
        IpAddr::V6(ip) if !ip.is_loopback() => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_source_cannot_take_every_place() {
        let gate = Gate::bind("127.0.0.1:0".parse().unwrap(), 8, GateMetrics::default()).unwrap();
        let admit = |from: &str| gate.admit(from.parse().unwrap());
        let mut held = vec![admit("[2001:db8::1]:1").unwrap(), admit("[2001:db8::2]:1").unwrap()];
        assert!(admit("[2001:db8::3]:1").is_none());
        held.extend((0..6).map(|_| admit("127.0.0.1:1").unwrap()));
        assert!(admit("192.0.2.1:1").is_none());
        held.clear();
        assert!(gate.occupancy.by_source.lock().is_empty());
        assert!(admit("[2001:db8::3]:1").is_some());
    }
}
