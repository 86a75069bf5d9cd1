//! The usual way to a peer: one encrypted datagram for each message.
//!
//! TCP holds fresh messages behind a lost one, and yields to a flood that shares the link. Datagrams do
//! neither, and the node repeats whatever matters. They are relied on only while the peer says that full ones
//! reach it. Otherwise the link is *strained*, by a firewall or by a full queue that drops large packets first,
//! and each message goes both by TCP and in small pieces, at a rate that does not rise with the loss.
//! `journal/links-between-servers.md` has the rivals.

mod lanes;
mod probes;
mod receive;
mod seal;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwatch_daemon::bind;
use floodwatch_node::Message;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::time::interval;
use tracing::warn;

use self::lanes::Lanes;
use self::probes::Probes;
pub use self::receive::receive;
pub use self::seal::Key;
use self::seal::{FULL_BYTES, Foreign, PeerKeys, Sealer};
use crate::metrics::LinkMetrics;

/// A full queue drops a burst together, so pieces leave a beat apart.
const BEAT: Duration = Duration::from_millis(1);
/// A backlog that would take more beats than this is sent in bursts.
const DRAIN_BEATS: usize = 16;
/// The most pieces in one beat, shared among the peers, though each may have one.
const BEAT_DATAGRAMS: usize = 16;
/// Holds a tick's news of thousands of attacks.
const BUFFER_BYTES: usize = 4 << 20;
/// No message is this long. A probe's first byte is its word, and the rest is padding.
const PROBE_BYTES: usize = FULL_BYTES;

/// This server's end of the datagrams to and from one peer.
pub struct Datagrams {
    socket: Option<Arc<UdpSocket>>,
    outgoing: Mutex<Outgoing>,
    filled: Notify,
    keys: Mutex<PeerKeys>,
    metrics: LinkMetrics,
}

struct Outgoing {
    to: Option<SocketAddr>,
    sealer: Sealer,
    probes: Probes,
    lanes: Lanes,
}

impl Datagrams {
    pub fn new(socket: Option<Arc<UdpSocket>>, metrics: LinkMetrics) -> Self {
        let outgoing = Outgoing {
            to: None,
            sealer: Sealer::new(Key::random()),
            probes: Probes::default(),
            lanes: Lanes::default(),
        };
        Self { socket, outgoing: outgoing.into(), filled: Notify::new(), keys: Mutex::default(), metrics }
    }

    /// Takes the key of a peer that has proved its name. It outlives the connection that brought it.
    pub fn trust(&self, key: Key) {
        self.keys.lock().offer(key);
        // It may be a new process, which has yet to get our key.
        self.outgoing.lock().probes = Probes::default();
    }

    /// The peer holds `key` now.
    pub fn on_key_taken(&self, to: SocketAddr, key: Key) {
        let mut outgoing = self.outgoing.lock();
        (outgoing.to, outgoing.sealer) = (Some(to), Sealer::new(key));
    }

    /// The process that held our key is gone.
    pub fn on_refused(&self) {
        self.outgoing.lock().to = None;
    }

    /// Says whether the message has gone, so that TCP need not carry it.
    pub fn offer(&self, message: &Message) -> bool {
        let (Outgoing { to, sealer, probes, lanes }, now) = (&mut *self.outgoing.lock(), Instant::now());
        self.metrics.strained.set((to.is_some() && !probes.is_heard_well(now)).into());
        let (Some(socket), Some(to)) = (&self.socket, to) else { return false };
        if probes.take_turn(now) {
            let mut probe = [0; PROBE_BYTES];
            probe[0] = probes.hears_well(now).into();
            _ = socket.try_send_to(&sealer.seal_whole(&probe), *to);
        }
        if !message.may_repeat() {
            return false;
        }
        if !probes.is_heard_well(now) {
            lanes.push(sealer, message);
            self.filled.notify_one();
            return false;
        }
        postcard::to_slice(message, &mut [0; PROBE_BYTES - 1])
            .is_ok_and(|bytes| socket.try_send_to(&sealer.seal_whole(bytes), *to).is_ok())
    }

    /// Paces the pieces of a strained link.
    pub async fn keep_sending(self: Arc<Self>, peers: usize) {
        let Some(socket) = &self.socket else { return };
        let (mut beats, most) = (interval(BEAT), (BEAT_DATAGRAMS / peers).max(1));
        loop {
            self.filled.notified().await;
            beats.reset_immediately();
            while self.send_burst(socket, most) {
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

    /// The encoded message that the datagram completes, if it does.
    pub fn open(&self, datagram: &[u8]) -> Result<Option<Vec<u8>>, Foreign> {
        let whole = self.keys.lock().open(datagram)?;
        match whole {
            Some(probe) if datagram.len() == seal::MAX_DATAGRAM_BYTES => {
                self.outgoing.lock().probes.on_probe(Instant::now(), probe[0] == 1);
                Ok(None)
            }
            whole => Ok(whole.inspect(|_| _ = self.metrics.detoured.inc())),
        }
    }
}

/// All peers share the UDP port with the number of their TCP port. A configuration may give that port
/// to reports, and the server must still start.
pub fn bind(listen: SocketAddr) -> Option<Arc<UdpSocket>> {
    let socket = bind::udp(listen).and_then(|socket| {
        SockRef::from(&socket).set_recv_buffer_size(BUFFER_BYTES)?;
        UdpSocket::from_std(socket)
    });
    socket
        .inspect_err(|error| warn!("cannot use UDP {listen}, so loss will slow the links to peers: {error}"))
        .ok()
        .map(Arc::new)
}
