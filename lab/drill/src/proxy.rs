//! A link with a length, that can be cut.
//!
//! A real partition sends no reset. Connections stay open and hear nothing, and what was written
//! meanwhile arrives late if they survive. A cut here does the same, since a reset would tell the
//! servers at once what they should have to find out.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use floodwatch_audit::UnixUs;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc;

use crate::clock;
use crate::plan::{Plan, Route};

const CHUNK_BYTES: usize = 16 << 10;
/// The most that is on its way in one direction. Beyond it the sender waits, as for a full window.
const CHUNKS_IN_FLIGHT: usize = 256;

#[derive(Clone)]
pub struct Link {
    pub to: SocketAddr,
    /// One way.
    pub delay: Duration,
    pub route: Route,
    /// Empty until t0 is known.
    pub plan: Arc<OnceLock<Plan>>,
}

/// A server also sends datagrams to the port that it dialled.
async fn bind_both() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        match UdpSocket::bind(listener.local_addr()?).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            bound => return Ok((listener, bound?)),
        }
    }
}

impl Link {
    /// Serves for as long as the runtime lasts, at the address that it returns.
    pub async fn open(self) -> io::Result<SocketAddr> {
        let (listener, socket) = bind_both().await?;
        let address = listener.local_addr()?;
        let link = Arc::new(self);
        tokio::spawn(link.clone().relay(socket.into()));
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((near, _)) => drop(tokio::spawn(link.clone().carry(near))),
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Ok(address)
    }

    /// Datagrams go one way only, and a cut loses them.
    async fn relay(self: Arc<Self>, socket: Arc<UdpSocket>) {
        let mut buffer = [0; 2048];
        while let Ok(len) = socket.recv(&mut buffer).await {
            let (link, socket, datagram) = (self.clone(), socket.clone(), buffer[..len].to_vec());
            let deliver = async move {
                if !link.delay.is_zero() {
                    tokio::time::sleep(link.delay).await;
                }
                if link.cut_until().is_none() {
                    _ = socket.send_to(&datagram, link.to).await;
                }
            };
            tokio::spawn(deliver);
        }
    }

    fn cut_until(&self) -> Option<UnixUs> {
        self.plan.get()?.cut_until(self.route, clock::now())
    }

    async fn whole(&self) {
        while let Some(end) = self.cut_until() {
            clock::sleep_until(end).await;
        }
    }

    async fn carry(self: Arc<Self>, mut near: TcpStream) -> io::Result<()> {
        // A handshake cannot cross a cut, so a caller that gives up meanwhile was never connected.
        let mut early = Vec::new();
        while let Some(end) = self.cut_until() {
            tokio::select! {
                () = clock::sleep_until(end) => {}
                read = near.read_buf(&mut early), if early.len() < CHUNK_BYTES => if read? == 0 {
                    return Ok(());
                },
            }
        }
        clock::sleep_until(clock::now() + 2 * self.delay).await;
        let far = TcpStream::connect(self.to).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((from_near, to_near), (from_far, to_far)) = (near.into_split(), far.into_split());
        tokio::join!(self.pipe(early, from_near, to_far), self.pipe(Vec::new(), from_far, to_near));
        Ok(())
    }

    /// Carries one direction, starting with `first`. Its end travels like its data.
    async fn pipe(&self, first: Vec<u8>, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let (sender, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let read = async move {
            let (mut chunk, mut buffer) = (first, vec![0; CHUNK_BYTES]);
            while sender.send((clock::now() + self.delay, chunk)).await.is_ok() {
                let Ok(count @ 1..) = from.read(&mut buffer).await else { break };
                chunk = buffer[..count].to_vec();
            }
            _ = sender.send((clock::now() + self.delay, Vec::new())).await;
        };
        let write = async move {
            while let Some((due, chunk)) = in_flight.recv().await {
                clock::sleep_until(due).await;
                self.whole().await;
                if to.write_all(&chunk).await.is_err() {
                    break;
                }
            }
        };
        tokio::join!(read, write);
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_audit::Span;
    use floodwatch_synth::scenario::Action;

    use super::*;
    use crate::plan::Fault;

    const CUT: Duration = Duration::from_millis(300);

    async fn link(delay: Duration) -> (SocketAddr, TcpListener, Arc<OnceLock<Plan>>) {
        let far = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (to, plan) = (far.local_addr().unwrap(), Arc::<OnceLock<Plan>>::default());
        let near = Link { to, delay, route: Route::Peer { from: 0, to: 1 }, plan: plan.clone() }.open().await;
        (near.unwrap(), far, plan)
    }

    /// Returns when it heals.
    fn cut(plan: &OnceLock<Plan>, length: Duration) -> UnixUs {
        let span = Span::new(clock::now(), clock::now() + length);
        plan.set(Plan { faults: vec![Fault::new(1, Action::Split, span)] }).unwrap();
        span.end
    }

    #[tokio::test]
    async fn delays_each_way() {
        let delay = Duration::from_millis(40);
        let (near, far, _) = link(delay).await;
        let mut caller = TcpStream::connect(near).await.unwrap();
        let (mut called, _) = far.accept().await.unwrap();
        let sent = clock::now();
        caller.write_u8(1).await.unwrap();
        let echo = called.read_u8().await.unwrap();
        called.write_u8(echo).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 1);
        assert!(clock::now().since(sent) >= 2 * delay);
    }

    #[tokio::test]
    async fn a_cut_holds_back_data_and_even_a_close() {
        for data in [&b"late"[..], b""] {
            let (near, far, plan) = link(Duration::ZERO).await;
            let mut caller = TcpStream::connect(near).await.unwrap();
            let (mut called, _) = far.accept().await.unwrap();
            let heals = cut(&plan, CUT);
            caller.write_all(data).await.unwrap();
            drop(caller);
            let mut first = [0; 16];
            let count = called.read(&mut first).await.unwrap();
            assert_eq!((&first[..count], clock::now() >= heals), (data, true));
        }
    }

    #[tokio::test]
    async fn a_call_that_is_given_up_during_a_cut_never_arrives() {
        let (near, far, plan) = link(Duration::ZERO).await;
        let heals = cut(&plan, 5 * CUT);
        TcpStream::connect(near).await.unwrap().write_u8(1).await.unwrap();
        let mut patient = TcpStream::connect(near).await.unwrap();
        patient.write_u8(2).await.unwrap();
        assert_eq!(far.accept().await.unwrap().0.read_u8().await.unwrap(), 2);
        assert!(clock::now() >= heals);
        assert!(tokio::time::timeout(CUT, far.accept()).await.is_err());
    }
}
