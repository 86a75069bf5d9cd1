//! The network between real collectors and one server: it delays datagrams, and loses them when it is cut.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use floodwatch_synth::scenario::Action;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::clock;
use crate::plan::{DEAFENS, Plan};

/// The most that is on its way in one direction of one sender's path. Beyond it datagrams are lost.
const IN_FLIGHT: usize = 4096;
/// Collectors that restart come back on new ports. No drill restarts them this often.
const MOST_SENDERS: usize = 4096;
const MOST_BYTES: usize = 2048;

#[derive(Clone)]
pub struct Relay {
    pub server: usize,
    pub to: SocketAddr,
    /// One way.
    pub delay: Duration,
    /// Empty until t0 is known.
    pub plan: Arc<OnceLock<Plan>>,
}

type Lane = mpsc::Sender<(Instant, Vec<u8>)>;

impl Relay {
    /// Serves for as long as the runtime lasts, at the address that it returns.
    pub async fn open(self) -> io::Result<SocketAddr> {
        let front = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?);
        let address = front.local_addr()?;
        tokio::spawn(async move {
            let (mut lanes, mut buffer) = (HashMap::new(), [0; MOST_BYTES]);
            loop {
                let Ok((length, sender)) = front.recv_from(&mut buffer).await else { continue };
                if !lanes.contains_key(&sender) && lanes.len() < MOST_SENDERS {
                    lanes.extend(self.join(front.clone(), sender).await.map(|lane| (sender, lane)));
                }
                lanes.get(&sender).inspect(|lane| self.pass(lane, DEAFENS, &buffer[..length]));
            }
        });
        Ok(address)
    }

    /// Gives a sender a port of its own, so that the server's notes find their way back.
    async fn join(&self, front: Arc<UdpSocket>, sender: SocketAddr) -> io::Result<Lane> {
        let back = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await?);
        let (relay, reports, notes) = (self.clone(), lane(back.clone(), self.to), lane(front, sender));
        tokio::spawn(async move {
            let mut buffer = [0; MOST_BYTES];
            loop {
                if let Ok(length) = back.recv(&mut buffer).await {
                    relay.pass(&notes, &[Action::Isolate], &buffer[..length]);
                }
            }
        });
        Ok(reports)
    }

    fn pass(&self, lane: &Lane, cut_by: &[Action], bytes: &[u8]) {
        if self.plan.get().is_none_or(|plan| plan.until(self.server, cut_by, clock::now()).is_none()) {
            _ = lane.try_send((Instant::now() + self.delay, bytes.to_vec()));
        }
    }
}

fn lane(socket: Arc<UdpSocket>, to: SocketAddr) -> Lane {
    let (lane, mut travelling): (Lane, _) = mpsc::channel(IN_FLIGHT);
    tokio::spawn(async move {
        while let Some((due, bytes)) = travelling.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            _ = socket.send_to(&bytes, to).await;
        }
    });
    lane
}
