//! The speaker's process. One loop owns the tables and serves every peer in turn.

mod control;
mod dial;
mod http;
mod link;
mod saved;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use floodwatch_daemon::health;
use floodwatch_daemon::signals::{Signal, Signals};
use floodwatch_daemon::systemd::{Pulse, bad_configuration};
use floodwatch_model::time::Mono;
use floodwatch_routes::{PeerSettings, SPEAKER_SOCKET};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{mpsc, watch};
use tracing::{info, warn};

use self::control::Request;
use self::http::Status;
use self::link::Link;
use self::saved::Saver;
use crate::peer::{Neighbors, neighbors};
use crate::speaker::Speaker;
use crate::wire::Closed;

/// How often the timers are looked at. The shortest is a KEEPALIVE each second.
const TIMER_PERIOD: Duration = Duration::from_millis(100);

pub struct Settings {
    /// The controller's, which has the socket and the saved tables.
    pub state_dir: PathBuf,
    /// From the rules file. The controller's first snapshot replaces them.
    pub peers: Vec<PeerSettings>,
    pub metrics: Option<SocketAddr>,
}

/// Runs until SIGTERM or SIGINT. It then closes its sessions with no NOTIFICATION, so graceful restart keeps the routes.
pub async fn run(settings: Settings) -> Result<()> {
    let mut signals = Signals::listen()?;
    let stop = async {
        while signals.next().await == Signal::Reload {
            info!("reload the controller instead: it passes the rules on");
        }
    };
    run_until(settings, stop).await
}

pub async fn run_until(settings: Settings, stop: impl Future<Output = ()>) -> Result<()> {
    let mut daemon = Daemon::new(&settings).map_err(bad_configuration)?;
    let listener = control::Listener::bind(settings.state_dir.join(SPEAKER_SOCKET)).await?;
    let (request_sender, mut requests) = mpsc::channel(1);
    let sessions = watch::Sender::new(daemon.speaker.sessions());
    let status = watch::Sender::new(daemon.status());
    if let Some(address) = settings.metrics {
        health::start(address, status.subscribe())?;
    }
    tokio::spawn(control::serve(listener, request_sender, sessions.subscribe()));

    let (mut stop, mut pulse) = (pin!(stop), Pulse::default());
    loop {
        daemon.serve_peers();
        let current = daemon.speaker.sessions();
        if *sessions.borrow() != current {
            sessions.send_replace(current);
        }
        status.send_replace(daemon.status());
        pulse.beat(None);
        // A peer that never stops sending would otherwise keep the controller's socket from being served.
        tokio::task::coop::consume_budget().await;
        tokio::select! {
            () = &mut stop => break,
            Some(request) = requests.recv() => daemon.on_request(request),
            Some(()) = any_ready(&mut daemon.links) => {}
            () = tokio::time::sleep(TIMER_PERIOD) => {}
        }
    }
    daemon.saver.finish(daemon.speaker.to_save()).await;
    Ok(())
}

pub fn check_passwords(peers: &[PeerSettings]) -> Result<()> {
    for peer in peers {
        if let Some(file) = &peer.md5_password_file {
            dial::read_key(file, peer.address)?;
        }
    }
    Ok(())
}

async fn any_ready(links: &mut BTreeMap<Neighbors, Link>) -> Option<()> {
    links.values_mut().map(Link::ready).collect::<FuturesUnordered<_>>().next().await
}

struct Daemon {
    speaker: Speaker,
    links: BTreeMap<Neighbors, Link>,
    saver: Saver,
    started_at: Instant,
}

impl Daemon {
    fn new(settings: &Settings) -> Result<Self> {
        check_passwords(&settings.peers)?;
        floodwatch_config::make_private_folder(&settings.state_dir)?;
        let saver = Saver::new(&settings.state_dir);
        let saved = saver.load().inspect_err(|error| warn!("{error:#}; waiting for the controller's tables"));
        let speaker = Speaker::new(Mono::default(), settings.peers.clone(), saved.unwrap_or_default());
        Ok(Self { speaker, links: BTreeMap::new(), saver, started_at: Instant::now() })
    }

    fn now(&self) -> Mono {
        Mono(self.started_at.elapsed())
    }

    fn serve_peers(&mut self) {
        let now = self.now();
        self.speaker.on_time(now);
        // A session with no table yet would stop the router's restart timer, and its loss would drop every stale route.
        for peer in self.speaker.peers_mut().filter(|peer| peer.table().is_some()) {
            let (key, was_established) = (neighbors(peer.settings()), peer.is_established());
            let link = self.links.remove(&key).unwrap_or_else(|| Link::new(peer.settings()));
            self.links.insert(key, link.serve(now, peer));
            if peer.is_established() && !was_established {
                info!("the session with {} is established", key.0);
            }
        }
        let emptied = self.speaker.take_emptied(now);
        self.close(emptied);
        self.saver.poll(|| self.speaker.to_save());
    }

    fn on_request(&mut self, request: Request) {
        match request {
            Request::Tables(answer) => _ = answer.send(self.speaker.tables()),
            Request::Apply(update, answer) => {
                _ = answer.send(self.speaker.on_update(self.now(), update).map(|ended| {
                    self.saver.on_change();
                    self.close(ended);
                }));
            }
        }
    }

    fn close(&mut self, ended: BTreeMap<Neighbors, Closed>) {
        for (key, closed) in ended {
            info!("closing the session with {}: {}", key.0, closed.reason);
            self.saver.on_change();
            if let Some(link) = self.links.remove(&key) {
                link.close(closed);
            }
        }
    }

    fn status(&self) -> Status {
        Status::of(&self.speaker, self.saver.is_failing())
    }
}
