//! The way to one judge: reports out, notes in.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use floodwatch_config::{Address, Dscp};
use floodwatch_model::wire;
use parking_lot::RwLock;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{info, warn};

pub(super) struct Uplink {
    pub(super) judge: Address,
    dscp: Option<Dscp>,
    /// A judge answers to the port that it heard from. So a socket for each tells whose note it is,
    /// whichever of its addresses the judge sends from.
    route: RwLock<Option<(Arc<UdpSocket>, SocketAddr)>>,
    pub(super) sent: AtomicU64,
    pub(super) failed: AtomicU64,
    pub(super) is_answered: AtomicBool,
}

impl Uplink {
    pub(super) fn new(judge: Address, dscp: Option<Dscp>) -> Self {
        Self {
            judge,
            dscp,
            route: RwLock::default(),
            sent: 0.into(),
            failed: 0.into(),
            is_answered: false.into(),
        }
    }

    /// Never blocks: a page that cannot leave is dropped, and the next one replaces it.
    pub(super) fn send(&self, datagram: &[u8]) {
        let has_left =
            self.route.read().as_ref().is_some_and(|(socket, to)| socket.send_to(datagram, to).is_ok());
        if has_left { &self.sent } else { &self.failed }.fetch_add(1, Relaxed);
    }

    /// Keeps to an address of the judge while notes come from it, and otherwise tries the next, for good.
    /// `take` says whether a note was genuine.
    pub(super) async fn maintain(&self, patience: Duration, take: impl Fn(&[u8]) -> bool) {
        let (judge, mut trouble) = (&self.judge, None);
        let mut report = |now: String| {
            if self.is_answered.swap(false, Relaxed) || trouble.as_ref() != Some(&now) {
                warn!("{now}");
            }
            trouble = Some(now);
        };
        loop {
            let retry = sleep(patience);
            let mut outcome = Ok(());
            match floodwatch_daemon::dns::lookup(judge).await {
                Ok(addresses) => {
                    for address in addresses {
                        outcome = self.follow(address, patience, &take).await;
                    }
                }
                Err(error) => outcome = Err(error),
            }
            report(match outcome {
                Ok(()) => {
                    format!("the judge at {judge} does not answer, so reports to it may count for nothing")
                }
                Err(error) => format!("cannot send reports to {judge}: {error}"),
            });
            retry.await;
        }
    }

    /// Ends once no note has come for `patience`. Reports go there until another address is tried.
    async fn follow(
        &self,
        address: SocketAddr,
        patience: Duration,
        take: impl Fn(&[u8]) -> bool,
    ) -> io::Result<()> {
        let current = self.route.read().clone().filter(|(_, to)| *to == address);
        let socket = current.map_or_else(|| self.socket_towards(address), |(socket, _)| Ok(socket))?;
        *self.route.write() = Some((socket.clone(), address));
        let socket = AsyncFd::with_interest(socket, Interest::READABLE)?;
        // One byte more, so that a longer datagram is not cut to fit.
        let (mut buffer, mut deadline) = ([0; wire::MAX_LEN + 1], Instant::now() + patience);
        while let Ok(len) =
            timeout_at(deadline, socket.async_io(Interest::READABLE, |it| it.recv(&mut buffer))).await
        {
            if take(&buffer[..len?]) {
                deadline = Instant::now() + patience;
                if !self.is_answered.swap(true, Relaxed) {
                    info!("the judge at {} answers", self.judge);
                }
            }
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    fn socket_towards(&self, judge: SocketAddr) -> io::Result<Arc<UdpSocket>> {
        let local: IpAddr = match (judge.is_ipv4(), judge.ip().is_loopback()) {
            (true, true) => Ipv4Addr::LOCALHOST.into(),
            (true, false) => Ipv4Addr::UNSPECIFIED.into(),
            (false, true) => Ipv6Addr::LOCALHOST.into(),
            (false, false) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((local, 0))?;
        socket.set_nonblocking(true)?;
        match self.dscp.map(|dscp| dscp.traffic_class().into()) {
            Some(class) if judge.is_ipv4() => SockRef::from(&socket).set_tos_v4(class)?,
            Some(class) => SockRef::from(&socket).set_tclass_v6(class)?,
            None => {}
        }
        Ok(socket.into())
    }
}
