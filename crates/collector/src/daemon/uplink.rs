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
use tokio::time::sleep;
use tracing::{info, warn};

/// So that junk cannot hold up the traffic.
const NOTES_AT_ONCE: usize = 32;

pub(super) struct Uplink {
    pub(super) judge: Address,
    pub(super) dscp: Option<Dscp>,
    /// A judge answers to the port that it heard from. So a socket for each tells whose note it is,
    /// whichever of its addresses the judge sends from.
    route: RwLock<Option<(Arc<UdpSocket>, SocketAddr)>>,
    pub(super) sent: AtomicU64,
    pub(super) failed: AtomicU64,
    notes: AtomicU64,
    is_answered: AtomicBool,
}

impl Uplink {
    pub(super) fn new(judge: Address, dscp: Option<Dscp>) -> Self {
        Self {
            judge,
            dscp,
            route: RwLock::default(),
            sent: 0.into(),
            failed: 0.into(),
            notes: 0.into(),
            is_answered: false.into(),
        }
    }

    pub(super) fn is_up(&self) -> bool {
        self.is_answered.load(Relaxed)
    }

    /// Whether it has neither an address yet, nor been tried.
    pub(super) fn is_starting(&self) -> bool {
        self.address().is_none() && self.failed.load(Relaxed) == 0
    }

    /// Where reports go now.
    pub(super) fn address(&self) -> Option<SocketAddr> {
        self.route.read().as_ref().map(|route| route.1)
    }

    /// Never blocks: a page that cannot leave is dropped, and the next one replaces it.
    pub(super) fn send(&self, datagram: &[u8]) {
        let has_left =
            self.route.read().as_ref().is_some_and(|(socket, to)| socket.send_to(datagram, to).is_ok());
        if has_left { &self.sent } else { &self.failed }.fetch_add(1, Relaxed);
    }

    /// Never blocks. `take` says whether a note was genuine.
    pub(super) fn read_notes(&self, take: impl Fn(&[u8]) -> bool) {
        let Some((socket, _)) = self.route.read().clone() else { return };
        // One byte more, so that a longer datagram is not cut to fit.
        let mut buffer = [0; wire::MAX_LEN + 1];
        for _ in 0..NOTES_AT_ONCE {
            let Ok(len) = socket.recv(&mut buffer) else { return };
            self.notes.fetch_add(take(&buffer[..len]).into(), Relaxed);
        }
    }

    /// Keeps to an address of the judge while notes come from it within `patience`, and otherwise tries the
    /// next, for good.
    pub(super) async fn maintain(&self, patience: impl Fn() -> Duration) {
        let (judge, mut logged) = (&self.judge, String::new());
        loop {
            let pace = sleep(patience());
            let trouble = match self.try_addresses(&patience).await {
                Ok(()) => {
                    format!("the judge at {judge} does not answer, so reports to it may count for nothing")
                }
                Err(error) => format!("cannot send reports to {judge}: {error}"),
            };
            if self.is_answered.swap(false, Relaxed) || logged != trouble {
                warn!("{trouble}");
                logged = trouble;
            }
            pace.await;
        }
    }

    /// Reports keep going to the last address until another is tried.
    async fn try_addresses(&self, patience: impl Fn() -> Duration) -> io::Result<()> {
        let mut outcome = Ok(());
        for address in floodwatch_daemon::dns::lookup(&self.judge).await? {
            outcome = self.route_to(address);
            while outcome.is_ok() && self.is_answered_within(patience()).await {
                if !self.is_answered.swap(true, Relaxed) {
                    info!("the judge at {} answers", self.judge);
                }
            }
        }
        outcome
    }

    async fn is_answered_within(&self, patience: Duration) -> bool {
        let before = self.notes.load(Relaxed);
        sleep(patience).await;
        self.notes.load(Relaxed) != before
    }

    fn route_to(&self, address: SocketAddr) -> io::Result<()> {
        if self.route.read().as_ref().is_none_or(|(_, to)| *to != address) {
            let socket = socket_towards(address, self.dscp)?;
            *self.route.write() = Some((socket.into(), address));
        }
        Ok(())
    }
}

pub(super) fn socket_towards(judge: SocketAddr, dscp: Option<Dscp>) -> io::Result<UdpSocket> {
    let local: IpAddr = match (judge.is_ipv4(), judge.ip().is_loopback()) {
        (true, true) => Ipv4Addr::LOCALHOST.into(),
        (true, false) => Ipv4Addr::UNSPECIFIED.into(),
        (false, true) => Ipv6Addr::LOCALHOST.into(),
        (false, false) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((local, 0))?;
    socket.set_nonblocking(true)?;
    match dscp.map(|dscp| dscp.traffic_class().into()) {
        Some(class) if judge.is_ipv4() => SockRef::from(&socket).set_tos_v4(class)?,
        Some(class) => SockRef::from(&socket).set_tclass_v6(class)?,
        None => {}
    }
    Ok(socket)
}
