//! This server's end of every connection to a peer: who it is, and whom it will talk to.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwatch_config::{Address, ServerConfig};
use floodwatch_daemon::dns;
use floodwatch_daemon::systemd::bad_configuration;
use floodwatch_model::names::ServerName;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::sync::{SetOnce, watch};
use tokio::time::timeout;
use tracing::warn;

use super::applied::Applied;
use super::doorman::Doorman;
use super::frames::Downloads;
use super::hello::{Conflict, Hello, Logged};
use super::knock::knock;
use super::wire::{SILENCE, STUCK, Silence, Wire, promptly};
use crate::tls::{MutualTls, Stream};

const REPEAT_COMPLAINT: Duration = Duration::from_secs(60);
const MAX_COMPLAINTS: usize = 512;
/// With its headers it is under 500 bytes, and every path must pass 576.
const SMALL_SEGMENT: u32 = 400;

pub struct Local {
    hello: watch::Sender<Hello>,
    logged: watch::Receiver<Logged>,
    applied: Arc<Applied>,
    removed_by: SetOnce<u64>,
    tls: Mutex<Option<Arc<MutualTls>>>,
    expiry: Gauge,
    doorman: Doorman,
    pub downloads: Downloads,
    complaints: Mutex<HashMap<String, Instant>>,
}

impl Local {
    pub fn new(
        config: &ServerConfig,
        logged: watch::Receiver<Logged>,
        applied: Arc<Applied>,
        expiry: Gauge,
    ) -> Result<Self> {
        let tls = MutualTls::new(config).context("in [tls]").map_err(bad_configuration)?;
        expiry.set(tls.as_ref().map_or(0, |tls| tls.expiry));
        Ok(Self {
            hello: watch::Sender::new(Hello::new(config, rand::random())),
            logged,
            applied,
            removed_by: SetOnce::new(),
            tls: tls.map(Arc::new).into(),
            expiry,
            doorman: Doorman::default(),
            downloads: Downloads::default(),
            complaints: Mutex::default(),
        })
    }

    pub fn reconfigure(&self, config: &ServerConfig) {
        match MutualTls::new(config) {
            // Turning TLS on or off takes a restart.
            Ok(new) => {
                if let (Some(held), Some(new)) = (&mut *self.tls.lock(), new) {
                    self.expiry.set(new.expiry);
                    *held = new.into();
                }
            }
            Err(why) => warn!("links keep their old certificate: {why:#}"),
        }
        let process = self.hello.borrow().process;
        self.hello.send_replace(Hello::new(config, process));
    }

    pub fn hello(&self) -> Hello {
        let mut hello = self.hello.borrow().clone().with_log(&self.logged.borrow());
        hello.voucher = self.tls.lock().as_ref().and_then(|tls| tls.voucher.clone());
        hello
    }

    pub fn is_logged_member(&self, name: &ServerName) -> bool {
        self.logged.borrow().members.contains(name)
    }

    fn check(&self, ours: &Hello, theirs: &Hello) -> Result<(), Conflict> {
        if ours.is_removed_by(theirs) {
            _ = self.removed_by.set(theirs.revision);
        }
        ours.check(theirs).and_then(|()| self.applied.check(theirs))
    }

    pub async fn until_removed(&self) -> u64 {
        *self.removed_by.wait().await
    }

    /// With the address that answered, and its greeting.
    pub async fn dial(
        &self,
        peer: &ServerName,
        address: &Address,
        ours: Hello,
    ) -> Result<(Wire, SocketAddr, Hello)> {
        let known = dns::lookup(address).await?;
        self.doorman.expect(peer, known.iter().map(SocketAddr::ip).collect());
        let patience = SILENCE * known.len() as u32;
        let connect = |segment| async move {
            // Each address has its turn, however many before it are silent.
            let attempts = knock(move || dns::connect_in_segments(address, segment));
            anyhow::Ok(timeout(patience, attempts).await.ok().context(Silence)??)
        };
        let (wire, answered, theirs) = match self.greet(peer, address, connect(None).await?, &ours).await {
            // Small packets have passed, and a greeting is a large one.
            Err(error) if error.is::<Silence>() => {
                self.greet(peer, address, connect(Some(SMALL_SEGMENT)).await?, &ours).await
            }
            greeted => greeted,
        }?;
        self.check(&ours, &theirs)?;
        if theirs.server != *peer {
            return Err(Conflict::WrongServer { wanted: peer.clone(), found: theirs.server }.into());
        }
        Ok((wire, answered, theirs))
    }

    async fn greet(
        &self,
        peer: &ServerName,
        address: &Address,
        tcp: TcpStream,
        ours: &Hello,
    ) -> Result<(Wire, SocketAddr, Hello)> {
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_user_timeout(Some(STUCK))?;
        let answered = tcp.peer_addr()?;
        let tls = self.tls.lock().clone();
        let stream = match tls {
            Some(tls) => promptly(tls.connect(peer, address, tcp)).await?,
            None => Box::new(tcp),
        };
        Wire::greet(stream, ours, &self.downloads).await.map(|(wire, theirs)| (wire, answered, theirs))
    }

    pub async fn answer(&self, tcp: TcpStream, from: IpAddr) -> Result<(Wire, Hello)> {
        let handshake = async {
            tcp.set_nodelay(true)?;
            SockRef::from(&tcp).set_tcp_user_timeout(Some(STUCK))?;
            let tls = self.tls.lock().clone();
            let (stream, credential): (Stream, _) = match &tls {
                Some(tls) => promptly(tls.accept(tcp)).await.map(|(stream, shown)| (stream, Some(shown)))?,
                None => (Box::new(tcp), None),
            };
            let ours = self.hello();
            let (wire, theirs) = Wire::greet(stream, &ours, &self.downloads).await?;
            if let Some((tls, credential)) = tls.zip(credential) {
                let later = theirs.voucher.as_ref().filter(|voucher| voucher.revision > ours.revision);
                let is_vouched_for =
                    |(voucher, at)| tls.is_vouched_for(&credential, &theirs.server, at, voucher);
                if !later.zip(theirs.address.as_ref()).is_some_and(is_vouched_for) {
                    tls.check_holder(&credential, &theirs.server)?;
                }
            }
            self.check(&ours, &theirs).with_context(|| format!("server {}", theirs.server))?;
            Ok((wire, theirs))
        };
        self.doorman.admit(from, handshake).await
    }

    /// Ends when a change of the configuration or of the log no longer admits the peer.
    pub async fn until_conflict(&self, theirs: &Hello) -> Conflict {
        let (mut ours, mut logged) = (self.hello.subscribe(), self.logged.clone());
        loop {
            if let Err(conflict) = self.hello().check(theirs) {
                return conflict;
            }
            tokio::select! {
                _ = ours.changed() => {}
                Ok(()) = logged.changed() => {}
            }
        }
    }

    /// Logs a trouble once a minute, however often it recurs, and a bounded number of different ones.
    pub fn complain(&self, trouble: String) {
        let mut complaints = self.complaints.lock();
        complaints.retain(|_, logged| logged.elapsed() < REPEAT_COMPLAINT);
        if complaints.len() < MAX_COMPLAINTS && !complaints.contains_key(&trouble) {
            warn!("{trouble}");
            complaints.insert(trouble, Instant::now());
        }
    }
}
