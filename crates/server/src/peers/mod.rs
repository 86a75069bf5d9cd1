//! Links between servers. Each server dials every other, and sends only on what it dialled.
//!
//! The connection brings the keys, and carries what is large. Most messages go as datagrams, so any may be lost,
//! come twice or be overtaken. The node repeats whatever matters.

mod applied;
mod datagrams;
mod doorman;
mod errand;
mod frames;
mod hello;
mod knock;
mod links;
mod local;
mod wire;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use floodwatch_config::{Address, ServerConfig};
use floodwatch_model::names::ServerName;
use floodwatch_node::Message;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, watch};

pub use self::applied::Applied;
use self::errand::Answer;
pub use self::errand::{Desk, Errand, Outcome};
pub use self::hello::Logged;
use self::links::Links;
use self::local::Local;
use crate::backlog::TURNS;
use crate::gate::{Gate, Pass};
use crate::input::Input;
use crate::metrics::Metrics;

pub const MAX_CONNECTIONS: usize = 1024;
/// Longer than any pause between the pages of a copy that is getting on.
const COPYING_FOR: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Peers(Arc<Shared>);

struct Shared {
    local: Arc<Local>,
    links: Links,
    desk: Box<dyn Desk>,
    turns: Arc<Semaphore>,
    inputs: mpsc::Sender<Input>,
    copying_at: Mutex<Option<Instant>>,
}

impl Peers {
    /// Starts the links' tasks on the current runtime. They follow each change of the configuration.
    pub fn start(
        mut configs: watch::Receiver<Arc<ServerConfig>>,
        logged: watch::Receiver<Logged>,
        applied: Arc<Applied>,
        desk: impl Desk,
        metrics: &Arc<Metrics>,
        inputs: mpsc::Sender<Input>,
    ) -> Result<Self> {
        let config = configs.borrow_and_update().clone();
        let gate = Gate::bind(config.listen.peer, MAX_CONNECTIONS, metrics.peer_gate.clone())
            .with_context(|| format!("cannot listen for peers on {}", config.listen.peer))?;
        let (local, socket) = (
            Arc::new(Local::new(&config, logged, applied, metrics.peer_certificate_expiry.clone())?),
            datagrams::bind(config.listen.peer),
        );
        let links = Links::new(local.clone(), socket.clone(), metrics.clone(), config);
        let turns = Semaphore::new(TURNS).into();
        let peers = Self(Arc::new(Shared {
            local,
            links,
            desk: Box::new(desk),
            turns,
            inputs,
            copying_at: None.into(),
        }));

        if let Some(socket) = socket {
            let (own, foreign) = (peers.clone(), metrics.foreign_datagrams.clone());
            let open = move |datagram: &[u8]| own.0.links.open(datagram);
            tokio::spawn(datagrams::receive(
                socket,
                open,
                peers.0.inputs.clone(),
                peers.0.turns.clone(),
                foreign,
            ));
        }
        let own = peers.clone();
        tokio::spawn(async move {
            while configs.changed().await.is_ok() {
                let config = configs.borrow_and_update().clone();
                own.0.local.reconfigure(&config);
                own.0.links.reconfigure(config);
            }
        });
        tokio::spawn(peers.clone().keep_accepting(gate));
        Ok(peers)
    }

    /// Ends when a peer tells of an applied revision without this server, with its number.
    pub async fn until_removed(&self) -> u64 {
        self.0.local.until_removed().await
    }

    /// Never waits. A request for slots is lost if the answer to the last one may be on its way.
    pub fn send(&self, to: &ServerName, message: Message) {
        if !(message.asks_for_slots() && self.0.local.downloads.is_any_under_way()) {
            self.0.links.send(to, message);
        }
    }

    /// Where each peer is dialled now.
    pub fn addresses(&self) -> Vec<(ServerName, Address)> {
        self.0.links.addresses()
    }

    /// Those of the members: by this configuration, or by the ledger, which keeps a former one until it has handed over.
    pub fn member_addresses(&self, config: &ServerConfig) -> Vec<(ServerName, Address)> {
        let is_member = |name: &ServerName| {
            config.topology.members().any(|member| member == name) || self.0.local.is_logged_member(name)
        };
        self.addresses().into_iter().filter(|(name, _)| is_member(name)).collect()
    }

    /// A page has come of a copy that the ledger waits for.
    pub fn on_copying(&self) {
        *self.0.copying_at.lock() = Some(Instant::now());
    }

    /// Whether something large is on its way here.
    pub fn is_downloading(&self) -> bool {
        self.0.local.downloads.is_any_under_way()
            || self.0.copying_at.lock().is_some_and(|at| at.elapsed() < COPYING_FOR)
    }

    /// Runs one errand, on a connection of its own, so that no vote waits behind it.
    pub async fn ask(&self, peer: &ServerName, address: &Address, errand: &Errand) -> Result<Outcome> {
        let (wire, ..) = self.0.local.dial(peer, address, self.0.local.hello().for_errand()).await?;
        wire.ask::<Answer>(errand).await?.map_err(Error::msg)
    }

    /// Likewise, when many peers are asked for one large answer, which only one at a time should send.
    pub async fn ask_in_turn(
        &self,
        peer: &ServerName,
        address: &Address,
        errand: &Errand,
        turns: &Semaphore,
    ) -> Result<Outcome> {
        let (wire, ..) = self.0.local.dial(peer, address, self.0.local.hello().for_errand()).await?;
        wire.ask_in_turn::<Answer>(errand, turns).await?.map_err(Error::msg)
    }

    async fn keep_accepting(self, gate: Gate) {
        loop {
            let (tcp, pass) = gate.accept().await;
            tokio::spawn(self.clone().serve(tcp, pass));
        }
    }

    async fn serve(self, tcp: TcpStream, pass: Pass) {
        let Shared { local, links, turns, inputs, .. } = &*self.0;
        let served = async {
            let (wire, theirs) = local.answer(tcp, pass.from.ip()).await?;
            if theirs.errand {
                let own = self.clone();
                let answer = move |errand| match errand {
                    Errand::CheckDownloads => Ok(Outcome::Downloading(own.is_downloading())),
                    errand => errand::run(&*own.0.desk, errand),
                };
                return wire.answer(answer).await;
            }
            links.on_greeted(&theirs)?;
            tokio::select! {
                ended = wire.receive_all(&theirs.server, inputs, turns) => ended,
                conflict = local.until_conflict(&theirs) => Err(conflict.into()),
                conflict = links.until_replaced(&theirs) => Err(conflict.into()),
            }
        };
        if let Err(error) = served.await {
            local.complain(format!("refused a link from {}: {error:#}", pass.from.ip()));
        }
    }
}
