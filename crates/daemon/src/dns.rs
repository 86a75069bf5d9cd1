//! The one name lookup. It asks the system's resolver, and keeps the last answer for as long as that fails.
//!
//! A lookup runs on a thread of its own, and outlives a caller that gives up. So one that takes five seconds,
//! behind a dead first name server, still ends, and its answer serves every later call at once.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{io, thread};

use floodwatch_config::{Address, read_text, replace_durably};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tracing::{info, warn};
use url::Host;

/// An answer, or a failure, this young is not asked for again.
const FRESH: Duration = Duration::from_secs(1);
/// How long a lookup may take before the last answer is used instead.
const GRACE: Duration = Duration::from_millis(50);
/// How long one address has to itself before the next is tried as well (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

/// Names come from configuration alone, which bounds this.
static NAMES: LazyLock<Mutex<HashMap<String, Arc<Name>>>> = LazyLock::new(Mutex::default);

/// Where the last answers are kept: a line for each name, with its addresses.
static FILE: Mutex<Option<PathBuf>> = Mutex::new(None);

/// Makes the last answers outlast a restart. Call it before the first lookup. It waits for the disk.
pub fn remember_in(path: PathBuf) {
    for line in read_text(&path).unwrap_or_default().lines() {
        let mut words = line.split(' ');
        let name = Name::of(words.next().unwrap_or_default());
        name.state.send_modify(|state| state.ips = words.filter_map(|ip| ip.parse().ok()).collect());
    }
    *FILE.lock() = Some(path);
}

/// It waits for the disk.
fn save() {
    let Some(path) = &*FILE.lock() else { return };
    let line = |name: &Arc<Name>| {
        let ips: String = name.state.borrow().ips.iter().map(|ip| format!(" {ip}")).collect();
        format!("{}{ips}\n", name.text)
    };
    let text: String = NAMES.lock().values().map(line).collect();
    if let Err(error) = replace_durably(path, text.as_bytes()) {
        warn!("a start while DNS is down would lack an address: {error:#}");
    }
}

/// Every address of `address`, never none: those with a route first, and among them IPv4, since a server may
/// listen on no other. Only a name that has never had an answer can take long, or fail.
pub async fn lookup(address: &Address) -> io::Result<Vec<SocketAddr>> {
    Ok(with_port(lookup_host(&address.host).await?, address.port))
}

pub async fn lookup_host(host: &Host) -> io::Result<Vec<IpAddr>> {
    match host {
        Host::Domain(name) => Name::of(name).lookup().await,
        Host::Ipv4(ip) => Ok(vec![(*ip).into()]),
        Host::Ipv6(ip) => Ok(vec![(*ip).into()]),
    }
}

/// As `lookup`, but it never waits, needs no runtime, and is empty until the first answer.
pub fn known(address: &Address) -> Vec<SocketAddr> {
    let ips = match &address.host {
        Host::Domain(name) => Name::of(name).refreshed().borrow().ips.clone(),
        Host::Ipv4(ip) => vec![(*ip).into()],
        Host::Ipv6(ip) => vec![(*ip).into()],
    };
    with_port(ips, address.port)
}

/// Connects to whichever of its addresses answers first. The caller sets the time limit.
pub async fn connect(address: &Address) -> io::Result<TcpStream> {
    connect_in_segments(address, None).await
}

/// The same, and neither end sends a TCP segment of over `most` bytes.
pub async fn connect_in_segments(address: &Address, most: Option<u32>) -> io::Result<TcpStream> {
    race(lookup(address).await?, |socket| most.map_or(Ok(()), |bytes| socket.set_tcp_mss(bytes))).await
}

/// For a caller that writes at once. The handshake's last ACK goes with its first bytes, which saves a packet and a wake-up.
pub async fn connect_to_write(address: &Address) -> io::Result<TcpStream> {
    race(lookup(address).await?, |socket| socket.set_tcp_quickack(false)).await
}

async fn race(
    addresses: Vec<SocketAddr>,
    prepare: impl Fn(SockRef) -> io::Result<()> + Copy,
) -> io::Result<TcpStream> {
    let attempt = |address: SocketAddr| async move {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        prepare(SockRef::from(&socket))?;
        socket.connect(address).await
    };
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(untried.next().map(attempt));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

fn with_port(ips: Vec<IpAddr>, port: u16) -> Vec<SocketAddr> {
    ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect()
}

type Resolve = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

struct Name {
    text: String,
    resolve: Box<Resolve>,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// The last answer.
    ips: Vec<IpAddr>,
    /// Why the last lookup failed, if it did.
    failure: Option<String>,
    asking_since: Option<Instant>,
    ended_at: Option<Instant>,
}

impl Name {
    fn of(text: &str) -> Arc<Self> {
        let new = || Self { text: text.into(), resolve: Box::new(ask_the_system), state: Default::default() };
        NAMES.lock().entry(text.into()).or_insert_with(|| Arc::new(new())).clone()
    }

    async fn lookup(self: Arc<Self>) -> io::Result<Vec<IpAddr>> {
        let mut state = self.clone().refreshed();
        let deadline = {
            let now = state.borrow();
            now.asking_since.filter(|_| !now.ips.is_empty()).map(|since| since + GRACE)
        };
        let ended = async { _ = state.wait_for(|state| state.asking_since.is_none()).await };
        match deadline {
            Some(deadline) => _ = timeout_at(deadline, ended).await,
            None => ended.await,
        }
        match &*state.borrow() {
            State { ips, failure, .. } if ips.is_empty() => Err(io::Error::other(format!(
                "cannot look up {}: {}",
                self.text,
                failure.as_deref().unwrap_or("")
            ))),
            State { ips, .. } => Ok(ips.clone()),
        }
    }

    /// Starts a lookup, unless one is under way or has just ended.
    fn refreshed(self: Arc<Self>) -> watch::Receiver<State> {
        let is_due = self.state.send_if_modified(|state| {
            let is_due =
                state.asking_since.is_none() && state.ended_at.is_none_or(|at| at.elapsed() >= FRESH);
            state.asking_since = state.asking_since.or(is_due.then(Instant::now));
            is_due
        });
        if is_due {
            let name = self.clone();
            let ask = move || name.on_answer((name.resolve)(&name.text));
            if let Err(error) = thread::Builder::new().name("dns".into()).spawn(ask) {
                self.on_answer(Err(error));
            }
        }
        self.state.subscribe()
    }

    fn on_answer(&self, answer: io::Result<Vec<IpAddr>>) {
        let is_news = answer.as_ref().is_ok_and(|ips| *ips != self.state.borrow().ips);
        self.state.send_modify(|state| {
            let (name, had_failed) = (&self.text, state.failure.take().is_some());
            match answer {
                Ok(ips) => {
                    had_failed.then(|| info!("{name} can be looked up again"));
                    state.ips = ips;
                }
                Err(error) => {
                    if !had_failed && !state.ips.is_empty() {
                        warn!("cannot look up {name}, so its last addresses stay in use: {error}");
                    }
                    state.failure = Some(error.to_string());
                }
            }
            (state.asking_since, state.ended_at) = (None, Some(Instant::now()));
        });
        if is_news {
            save();
        }
    }
}

fn ask_the_system(name: &str) -> io::Result<Vec<IpAddr>> {
    let mut ips: Vec<_> = (name, 0).to_socket_addrs()?.map(|address| address.ip()).collect();
    // In a fixed order, so that a name server that shuffles them changes nothing.
    ips.sort_by_cached_key(|&ip| (!has_route(ip), ip));
    ips.dedup();
    if ips.is_empty() { Err(io::Error::other("it has no address")) } else { Ok(ips) }
}

/// Connecting a UDP socket asks the routes, and sends nothing.
fn has_route(to: IpAddr) -> bool {
    let any = if to.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((any, 0)).and_then(|socket| socket.connect((to, 9))).is_ok()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// A name whose lookups wait for what the test sends.
    fn scripted() -> (Arc<Name>, mpsc::Sender<io::Result<Vec<IpAddr>>>) {
        let (answers, asked) = mpsc::channel();
        let asked = Mutex::new(asked);
        let resolve = Box::new(move |_: &str| asked.lock().recv().unwrap_or(Ok(Vec::new())));
        (Arc::new(Name { text: "a.test".into(), resolve, state: Default::default() }), answers)
    }

    async fn settle(name: &Name) {
        _ = name.state.subscribe().wait_for(|state| state.asking_since.is_none()).await;
    }

    #[tokio::test]
    async fn the_last_answer_serves_while_lookups_hang_or_fail_and_until_a_new_one() {
        let ((name, answers), [old, new]) = (scripted(), [1, 2].map(|k| vec![IpAddr::from([192, 0, 2, k])]));
        answers.send(Err(io::Error::other("no such name"))).unwrap();
        assert!(name.clone().lookup().await.unwrap_err().to_string().contains("a.test: no such name"));
        let age = || name.state.send_modify(|state| state.ended_at = None);

        age();
        assert!(timeout(GRACE, name.clone().lookup()).await.is_err(), "the first caller gives up");
        answers.send(Ok(old.clone())).unwrap();
        assert_eq!(name.clone().lookup().await.unwrap(), old);

        for (answer, then) in [(Err(io::Error::other("down")), &old), (Ok(new.clone()), &new)] {
            age();
            assert_eq!(name.clone().lookup().await.unwrap(), old, "the lookup hangs");
            answers.send(answer).unwrap();
            settle(&name).await;
            assert_eq!(name.clone().lookup().await.unwrap(), *then);
        }
    }

    #[tokio::test]
    async fn a_connection_is_made_to_whichever_address_listens() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let deaf = tokio::net::TcpSocket::new_v4().unwrap();
        deaf.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (open, closed) = (listener.local_addr().unwrap(), deaf.local_addr().unwrap());
        assert_eq!(race(vec![closed, open], |_| Ok(())).await.unwrap().peer_addr().unwrap(), open);
        assert_eq!(
            race(vec![closed], |_| Ok(())).await.unwrap_err().kind(),
            io::ErrorKind::ConnectionRefused
        );
    }
}
