//! Links between servers. Each server dials every other, and sends only on what it dialled.
//!
//! A link may lose messages while it is down or full. The node repeats whatever matters. On a lossy path a
//! message also takes a detour, so it may come twice, or be overtaken.

mod detour;
mod doorman;
mod hello;
mod knock;
mod wire;

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwatch_config::{Address, ServerConfig};
use floodwatch_model::names::ServerName;
use floodwatch_node::Message;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::timeout;
use tracing::{info, warn};

use self::detour::Detour;
use self::doorman::Doorman;
use self::hello::{Conflict, Hello};
use self::knock::knock;
use self::wire::{STUCK, Wire, promptly};
use crate::backlog::TURNS;
use crate::driver::Input;
use crate::gate::{Gate, Pass};
use crate::metrics::{LinkMetrics, Metrics};
use crate::tls::{MutualTls, Stream};

const QUEUE: usize = 1024;
/// A peer that starts dials this server, which cuts the wait short. So this only matters after a cut.
const REDIAL: Duration = Duration::from_millis(100);
pub const MAX_CONNECTIONS: usize = 1024;
const REPEAT_COMPLAINT: Duration = Duration::from_secs(60);
const MAX_COMPLAINTS: usize = 512;

/// The sending ends of all links.
pub struct Peers(BTreeMap<ServerName, Link>);

struct Link {
    queue: mpsc::Sender<Message>,
    detour: Arc<Detour>,
    metrics: LinkMetrics,
}

/// What the links' tasks share.
struct Local {
    hello: Hello,
    tls: Option<MutualTls>,
    doorman: Doorman,
    /// Tells a dialler that its peer is back.
    redial: BTreeMap<ServerName, Notify>,
    detours: BTreeMap<ServerName, Arc<Detour>>,
    turns: Arc<Semaphore>,
    complaints: Mutex<HashMap<String, Instant>>,
}

impl Peers {
    /// Starts the links' tasks on the current runtime.
    pub fn start(config: &ServerConfig, metrics: &Metrics, inputs: mpsc::Sender<Input>) -> Result<Self> {
        let gate = Gate::bind(config.listen.peer, MAX_CONNECTIONS, metrics.peer_gate.clone())
            .with_context(|| format!("cannot listen for peers on {}", config.listen.peer))?;
        let detour = |peer: &ServerName| (peer.clone(), Arc::new(Detour::new(metrics.link(peer))));
        let local = Arc::new(Local {
            hello: Hello::new(&config.topology, config.name.clone(), &config.fleet_secret),
            tls: config.peer_tls.as_ref().map(MutualTls::new).transpose().context("in [tls]")?,
            redial: config.peers.keys().map(|name| (name.clone(), Notify::new())).collect(),
            detours: config.peers.keys().map(detour).collect(),
            doorman: Doorman::default(),
            turns: Semaphore::new(TURNS).into(),
            complaints: Mutex::default(),
        });
        let mut links = BTreeMap::new();
        for (peer, address) in &config.peers {
            let ((sender, queue), metrics) = (mpsc::channel(QUEUE), metrics.link(peer));
            let detour = local.detours[peer].clone();
            links.insert(peer.clone(), Link { queue: sender, detour, metrics: metrics.clone() });
            tokio::spawn(local.clone().keep_dialling(peer.clone(), address.clone(), queue, metrics));
        }
        let (detours, foreign) = (local.detours.clone(), metrics.foreign_datagrams.clone());
        tokio::spawn(detour::serve(config.listen.peer, detours, inputs.clone(), foreign));
        tokio::spawn(local.keep_accepting(gate, inputs));
        Ok(Self(links))
    }

    /// Never waits. A server that only a newer revision lists has no link yet.
    pub fn send(&self, to: &ServerName, message: Message) {
        let Some(link) = self.0.get(to) else { return };
        link.detour.offer(&message);
        if link.queue.try_send(message).is_err() {
            link.metrics.dropped.inc();
        }
    }
}

impl Local {
    async fn keep_dialling(
        self: Arc<Self>,
        peer: ServerName,
        address: Address,
        mut queue: mpsc::Receiver<Message>,
        metrics: LinkMetrics,
    ) {
        loop {
            let dialled = self.dial(&peer, &address).await;
            metrics.conflict.set(dialled.as_ref().is_err_and(|error| error.is::<Conflict>()).into());
            match dialled {
                Ok(wire) => {
                    info!("linked to {peer}");
                    metrics.up.set(1);
                    if let Err(error) = wire.send_all(&mut queue).await {
                        warn!("lost the link to {peer}: {error:#}");
                    }
                    metrics.up.set(0);
                    self.detours[&peer].on_unlinked();
                }
                Err(error) => {
                    if is_refusal(&error) {
                        self.detours[&peer].on_refused();
                    }
                    self.complain(format!("no link to {peer} at {address}: {error:#}"));
                }
            }
            while queue.try_recv().is_ok() {
                metrics.dropped.inc();
            }
            _ = timeout(REDIAL, self.redial[&peer].notified()).await;
        }
    }

    async fn dial(&self, peer: &ServerName, address: &Address) -> Result<Wire> {
        let address = address.clone();
        let address = tokio::task::spawn_blocking(move || address.resolve()).await??;
        self.doorman.expect(peer, address.ip());
        let tcp = promptly(knock(|| TcpStream::connect(address))).await?;
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(STUCK))?;
        let (detour, connection) = (&self.detours[peer], tcp.as_fd().try_clone_to_owned()?);
        let stream = match &self.tls {
            Some(tls) => promptly(tls.connect(peer, tcp)).await?,
            None => Box::new(tcp),
        };
        let (wire, theirs) = Wire::greet(stream, &self.hello.with_detour(detour.key())).await?;
        self.hello.check(&theirs)?;
        if theirs.server != *peer {
            return Err(Conflict::WrongServer { wanted: peer.clone(), found: theirs.server }.into());
        }
        detour.on_linked(address, connection);
        Ok(wire)
    }

    async fn keep_accepting(self: Arc<Self>, gate: Gate, inputs: mpsc::Sender<Input>) {
        loop {
            let (tcp, pass) = gate.accept().await;
            tokio::spawn(self.clone().serve(tcp, pass, inputs.clone()));
        }
    }

    async fn serve(self: Arc<Self>, tcp: TcpStream, pass: Pass, inputs: mpsc::Sender<Input>) {
        let served = async {
            let (wire, peer) = self.doorman.admit(pass.from.ip(), self.answer(tcp)).await?;
            if let Some(redial) = self.redial.get(&peer) {
                redial.notify_waiters();
            }
            wire.receive_all(&peer, &inputs, &self.turns).await
        };
        if let Err(error) = served.await {
            self.complain(format!("refused a link from {}: {error:#}", pass.from.ip()));
        }
    }

    async fn answer(&self, tcp: TcpStream) -> Result<(Wire, ServerName)> {
        let (stream, credential): (Stream, _) = match &self.tls {
            Some(tls) => promptly(tls.accept(tcp)).await.map(|(stream, shown)| (stream, Some(shown)))?,
            None => (Box::new(tcp), None),
        };
        let (wire, theirs) = Wire::greet(stream, &self.hello).await?;
        if let Some(credential) = credential {
            credential.check_holder(&theirs.server)?;
        }
        self.hello.check(&theirs).with_context(|| format!("server {}", theirs.server))?;
        if let Some((detour, key)) = self.detours.get(&theirs.server).zip(theirs.detour) {
            detour.trust(key);
        }
        Ok((wire, theirs.server))
    }

    /// Logs a trouble once a minute, however often it recurs, and a bounded number of different ones.
    fn complain(&self, trouble: String) {
        let mut complaints = self.complaints.lock();
        complaints.retain(|_, logged| logged.elapsed() < REPEAT_COMPLAINT);
        if complaints.len() < MAX_COMPLAINTS && !complaints.contains_key(&trouble) {
            warn!("{trouble}");
            complaints.insert(trouble, Instant::now());
        }
    }
}

/// Whether a dial failed on an answer, and not for lack of one.
fn is_refusal(error: &anyhow::Error) -> bool {
    error.is::<Conflict>() || error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::ConnectionRefused)
}
