//! A second way to a peer, for when the path to it loses packets.
//!
//! TCP yields to loss, and reports and floods do not. So on a link that they fill, TCP shrinks to a segment
//! or two for each round trip, and fresh messages wait for seconds behind stale ones. While a connection is
//! losing packets, its messages therefore go by UDP as well: small, paced, and at a bounded rate that does not rise
//! with the loss. TCP still carries everything, so nothing depends on UDP getting through a firewall.

mod lanes;
mod seal;
mod strain;

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_model::names::ServerName;
use floodwatch_node::Message;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::net::UdpSocket;
use tokio::sync::{Notify, mpsc};
use tokio::time::{interval, sleep};
use tracing::warn;

use self::lanes::Lanes;
pub use self::seal::Key;
use self::seal::{Foreign, MAX_DATAGRAM_BYTES, Opener, Sealer};
use self::strain::Strain;
use crate::driver::Input;
use crate::metrics::LinkMetrics;
use floodwatch_daemon::bind;

/// A full queue drops a burst together, so datagrams leave a beat apart.
const BEAT: Duration = Duration::from_millis(1);
/// A backlog that would take more beats than this is sent in bursts.
const DRAIN_BEATS: usize = 16;
/// The most datagrams in one beat, shared among the peers, though each may have one.
const BEAT_DATAGRAMS: usize = 16;
/// Reading rests for a beat after so many, so that junk cannot take the node's thread.
const FOREIGN_PER_BEAT: u64 = 32;

/// This server's end of the detours to and from one peer.
pub struct Detour {
    outgoing: Mutex<Outgoing>,
    filled: Notify,
    opener: Mutex<Option<Opener>>,
    metrics: LinkMetrics,
}

struct Outgoing {
    to: Option<SocketAddr>,
    strain: Strain,
    lanes: Lanes,
}

impl Detour {
    pub fn new(metrics: LinkMetrics) -> Self {
        let outgoing = Outgoing { to: None, strain: Strain::default(), lanes: Lanes::new(Sealer::random()) };
        Self { outgoing: outgoing.into(), filled: Notify::new(), opener: Mutex::default(), metrics }
    }

    /// For that peer's eyes only.
    pub fn key(&self) -> Key {
        self.outgoing.lock().lanes.key()
    }

    /// Takes the key of a peer that has proved its name. It outlives the connection that brought it.
    pub fn trust(&self, key: Key) {
        let mut opener = self.opener.lock();
        if !opener.as_ref().is_some_and(|opener| opener.has(&key)) {
            *opener = Some(Opener::new(key));
        }
    }

    pub fn on_linked(&self, to: SocketAddr, connection: OwnedFd) {
        let mut outgoing = self.outgoing.lock();
        outgoing.to = Some(to);
        outgoing.strain.watch(connection, Instant::now());
    }

    pub fn on_unlinked(&self) {
        self.outgoing.lock().strain.lose_connection();
    }

    /// The process that held the key is gone.
    pub fn on_refused(&self) {
        self.outgoing.lock().strain = Strain::default();
    }

    /// Does nothing while TCP is doing well.
    pub fn offer(&self, message: &Message) {
        let mut outgoing = self.outgoing.lock();
        let strained = outgoing.strain.is_strained(Instant::now());
        self.metrics.strained.set(strained.into());
        if strained {
            outgoing.lanes.push(message);
            self.filled.notify_one();
        }
    }

    pub async fn keep_sending(self: Arc<Self>, socket: Arc<UdpSocket>, peers: usize) {
        let (mut beats, most) = (interval(BEAT), (BEAT_DATAGRAMS / peers).max(1));
        loop {
            self.filled.notified().await;
            beats.reset_immediately();
            while self.send_burst(&socket, most) {
                beats.tick().await;
            }
        }
    }

    /// Returns whether there was anything to send.
    fn send_burst(&self, socket: &UdpSocket, most: usize) -> bool {
        let Outgoing { to: Some(to), lanes, .. } = &mut *self.outgoing.lock() else { return false };
        let count = lanes.backlog().div_ceil(DRAIN_BEATS).min(most);
        for datagram in std::iter::from_fn(|| lanes.pop()).take(count) {
            // One that cannot leave is one more that is lost.
            _ = socket.try_send_to(&datagram, *to);
        }
        count > 0
    }

    pub fn open(&self, datagram: &[u8]) -> Result<Option<Message>, Foreign> {
        let whole = self.opener.lock().as_mut().ok_or(Foreign)?.open(datagram)?;
        let message = whole.map(|bytes| postcard::from_bytes(&bytes).map_err(|_| Foreign)).transpose()?;
        Ok(message.inspect(|_| _ = self.metrics.detoured.inc()))
    }
}

/// All detours share the UDP port with the number of the peers' TCP port. A configuration may give that port
/// to reports, and the server must still start.
pub fn bind(listen: SocketAddr) -> Option<Arc<UdpSocket>> {
    let socket = bind::udp(listen).and_then(UdpSocket::from_std).map(Arc::new);
    socket
        .inspect_err(|error| warn!("cannot use UDP {listen}, so loss will slow the links to peers: {error}"))
        .ok()
}

pub async fn receive(
    socket: Arc<UdpSocket>,
    open: impl Fn(&[u8]) -> Option<(ServerName, Option<Message>)>,
    inputs: mpsc::Sender<Input>,
    foreign: Counter,
) {
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    loop {
        match open(socket.recv(&mut buffer).await.map_or(&[][..], |len| &buffer[..len])) {
            Some((from, Some(message))) => _ = inputs.send(Input::Message(from, message, None)).await,
            Some((_, None)) => {}
            None if foreign.inc().is_multiple_of(FOREIGN_PER_BEAT) => sleep(BEAT).await,
            None => {}
        }
    }
}
