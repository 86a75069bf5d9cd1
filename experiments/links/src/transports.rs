//! One link over each transport. Every one drops a message that finds 1,024 waiting.

use std::any::Any;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use quinn::congestion::{Controller, ControllerFactory};
use quinn::{ClientConfig, Endpoint, ServerConfig, TransportConfig};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::mpsc;

const QUEUE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Transport {
    /// Without TLS, which flatters its CPU
    Tcp,
    /// QUIC datagrams, under the library's Cubic
    Quic,
    /// QUIC datagrams, with a window that loss does not shrink
    QuicFixed,
    /// One encrypted UDP datagram for each message, as the servers send
    Udp,
}

pub struct Link {
    pub send: Box<dyn Fn(Bytes)>,
    pub received: mpsc::Receiver<Bytes>,
}

impl Transport {
    pub async fn open(self, address: SocketAddr, is_answering: bool) -> Result<Link> {
        let (deliver, received) = mpsc::channel(QUEUE);
        let send = match self {
            Self::Tcp => tcp(connect(address, is_answering).await?, deliver),
            Self::Quic | Self::QuicFixed => {
                quic(address, is_answering, self == Self::QuicFixed, deliver).await?
            }
            Self::Udp => udp(address, is_answering, deliver).await?,
        };
        Ok(Link { send, received })
    }
}

async fn connect(address: SocketAddr, is_answering: bool) -> Result<TcpStream> {
    let tcp = match is_answering {
        true => TcpListener::bind(address).await?.accept().await?.0,
        false => TcpStream::connect(address).await?,
    };
    tcp.set_nodelay(true)?;
    Ok(tcp)
}

fn tcp(tcp: TcpStream, deliver: mpsc::Sender<Bytes>) -> Box<dyn Fn(Bytes)> {
    let ((from, mut to), (queue, mut queued)) = (tcp.into_split(), mpsc::channel::<Bytes>(QUEUE));
    tokio::spawn(async move {
        while let Some(message) = queued.recv().await {
            to.write_all(&[&(message.len() as u16).to_be_bytes()[..], &message].concat()).await?;
        }
        anyhow::Ok(())
    });
    tokio::spawn(async move {
        let mut from = BufReader::new(from);
        while let Ok(len) = from.read_u16().await {
            let mut message = vec![0; len.into()];
            from.read_exact(&mut message).await?;
            deliver.send(message.into()).await?;
        }
        anyhow::Ok(())
    });
    Box::new(move |message| _ = queue.try_send(message))
}

/// The answering end hands over its certificate by TCP first.
async fn quic(
    address: SocketAddr,
    is_answering: bool,
    is_fixed: bool,
    deliver: mpsc::Sender<Bytes>,
) -> Result<Box<dyn Fn(Bytes)>> {
    let mut transport = TransportConfig::default();
    if is_fixed {
        transport.congestion_controller_factory(Arc::new(FixedWindow));
    }
    let connection = if is_answering {
        let made = rcgen::generate_simple_self_signed(["peer".into()])?;
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let mut config = ServerConfig::with_single_cert(vec![made.cert.der().clone()], key.into())?;
        config.transport_config(transport.into());
        let endpoint = Endpoint::server(config, address)?;
        connect(address, true).await?.write_all(made.cert.der()).await?;
        endpoint.accept().await.context("nobody came")?.await?
    } else {
        let (mut certificate, mut roots) = (Vec::new(), rustls::RootCertStore::empty());
        connect(address, false).await?.read_to_end(&mut certificate).await?;
        roots.add(certificate.into())?;
        let mut config = ClientConfig::with_root_certificates(roots.into())?;
        config.transport_config(transport.into());
        Endpoint::client((Ipv4Addr::UNSPECIFIED, 0).into())?.connect_with(config, address, "peer")?.await?
    };
    let reader = connection.clone();
    tokio::spawn(async move {
        while let Ok(message) = reader.read_datagram().await {
            _ = deliver.send(message).await;
        }
    });
    Ok(Box::new(move |message| _ = connection.send_datagram(message)))
}

#[derive(Clone)]
struct FixedWindow;

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        4 << 20
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

/// The cipher is here for its cost alone, so its key and nonce are constant.
async fn udp(
    address: SocketAddr,
    is_answering: bool,
    deliver: mpsc::Sender<Bytes>,
) -> Result<Box<dyn Fn(Bytes)>> {
    let cipher =
        || LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[0; 32]).expect("the key has 32 bytes"));
    let nonce = || Nonce::assume_unique_for_key([0; 12]);
    let socket = Arc::new(
        UdpSocket::bind(if is_answering { address } else { (Ipv4Addr::UNSPECIFIED, 0).into() }).await?,
    );
    socket.connect(if is_answering { socket.peek_sender().await? } else { address }).await?;
    let (reader, opener, sealer) = (socket.clone(), cipher(), cipher());
    tokio::spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok(len) = reader.recv(&mut buffer).await {
            if let Ok(message) = opener.open_in_place(nonce(), Aad::empty(), &mut buffer[..len]) {
                _ = deliver.send(Bytes::copy_from_slice(message)).await;
            }
        }
    });
    Ok(Box::new(move |message| {
        let mut datagram = message.to_vec();
        sealer.seal_in_place_append_tag(nonce(), Aad::empty(), &mut datagram).expect("it is small");
        _ = socket.try_send(&datagram);
    }))
}
