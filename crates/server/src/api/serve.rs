//! HTTP connections, and the limits that keep one client from costing the others anything.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::body::HttpBody;
use axum::http::{HeaderMap, HeaderValue, Method, Request, header};
use axum::response::{IntoResponse, Response};
use floodwatch_config::Role;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tracing::warn;

use super::access::{Admitted, Source};
use super::connection::{Connection, SharedSocket};
use super::distant::{Means, Path, Wishes};
use super::error::Refusal;
use super::metered::{Encrypted, Metered, charged};
use super::replica;
use super::room::{Place, Room};
use crate::gate::{Gate, GateMetrics};
use crate::tls::Stream;

/// That leaves 4,096 for anybody's streams.
const MAX_CONNECTIONS: usize = 4608;
/// Claims the streams and the memory that are kept for controllers. It counts only beside a token that may report.
const ROLE: &str = "floodwatch-role";
/// Files kept back for the links, the report sockets and the store, so that readers cannot starve them.
const RESERVED_FILES: usize = crate::peers::MAX_CONNECTIONS + 512;
/// For the request line and headers, with a proxy's cookies. Also bounds buffered output.
pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// For a TLS handshake, for a request's head, and between two requests.
const PATIENCE: Duration = Duration::from_secs(5);
/// A client that takes no bytes of an answer, or sends none of a body, for this long is disconnected. A subscriber can resume from its cursor.
pub const MAX_STALL: Duration = Duration::from_secs(30);
/// Without this the kernel would hold megabytes of expired statuses for each stalled subscriber.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// A read is given up at the first such look after its client has stopped sending. So a probe that closes its sending
/// half gets any answer that takes less.
const LOOK_FOR_CLIENT_EVERY: Duration = Duration::from_secs(1);
/// Before TCP resends, beyond the round trip. Longer than Linux delays an acknowledgement.
const LEAST_TIMEOUT_US: usize = 50_000;
const TCP_RTO_MIN_US: libc::c_int = 45;
sockopt_impl!(LeastTimeoutUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// Raises the limit on open files as far as allowed, and says how many connections fit in it.
fn connection_limit() -> io::Result<usize> {
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
    let files = usize::try_from(files).unwrap_or(usize::MAX);
    let limit = files.saturating_sub(RESERVED_FILES).max(files / 2).min(MAX_CONNECTIONS);
    if limit < MAX_CONNECTIONS {
        warn!("only {files} open files are allowed, so the API takes {limit} connections at most");
    }
    Ok(limit)
}

/// Binds the API's ports. What it returns starts to serve these routes. Call both inside the runtime that is to serve.
pub fn listen(
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    metrics: GateMetrics,
) -> anyhow::Result<impl FnOnce(Router)> {
    let gate = Gate::bind(address, connection_limit()?, metrics)
        .with_context(|| format!("cannot serve the API on {address}"))?;
    Ok(move |router| _ = tokio::spawn(serve(gate, Means::new(address), tls, router)))
}

async fn serve(gate: Gate, means: Means, tls: Option<TlsAcceptor>, router: Router) {
    let room = Room::new(gate.most(), gate.refused());
    loop {
        let (tcp, pass) = gate.accept_any().await;
        let (tls, router, place) = (tls.clone(), router.clone(), room.enter(pass.source()));
        let from = Source(pass.from.ip().to_canonical());
        let tcp = Arc::new(tcp.into());
        let path = Path::of(&tcp, &means);
        tokio::spawn(async move {
            tokio::select! {
                // A client that hangs up or talks nonsense is its own affair, and must not fill the log.
                _ = converse(tcp, from, path, tls, router, &place) => {}
                () = place.closed() => {}
            }
            place.leave();
            drop(pass);
        });
        // A burst of connections must not be let in faster than those that they displace can close.
        tokio::task::yield_now().await;
    }
}

async fn answer(
    router: Router,
    place: Arc<Place>,
    from: Source,
    path: Option<Path>,
    connection: Connection,
    mut request: Request<Incoming>,
) -> Result<Response, Infallible> {
    place.on_request();
    request.extensions_mut().insert(from);
    request.extensions_mut().insert(place.clone());
    request.extensions_mut().insert(connection.clone());
    let (claims_reserve, is_read) = (claims_reserve(request.headers()), request.method() == Method::GET);
    // The answer to a change must not be lost, and all of a hub's readers depend on its copy.
    let is_hub = request.uri().path().starts_with(replica::PREFIX);
    let may_wait = is_read && !is_hub;
    let wishes = Wishes::of(request.headers());
    let mut response = tokio::select! {
        biased;
        response = TowerToHyperService::new(router).call(request) => response?,
        () = until_closed(&connection), if is_read => Refusal::unavailable("the client has gone").into_response(),
    };
    let is_controller = claims_reserve
        && response.extensions().get().is_some_and(|Admitted(role)| role.includes(Role::Controller));
    let is_stream =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream");
    if is_stream && !place.begin_stream(is_controller || is_hub) {
        response = Refusal::unavailable("this server has all the streams that it can take: ask another")
            .into_response();
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    } else if let Some(path) = path.filter(|_| is_stream) {
        response = path.carry(response, from.0, wishes, is_controller || is_hub);
    } else if may_wait
        && !is_stream
        && let Err(busy) = place.begin_transfer(response.size_hint().lower() as usize, is_controller)
    {
        response = busy.into_response();
    }
    Ok(response.map(|body| charged(body, place)))
}

pub(super) fn claims_reserve(request: &HeaderMap) -> bool {
    request.get(ROLE).is_some_and(|role| role == "controller")
}

async fn until_closed(connection: &Connection) {
    sleep(LOOK_FOR_CLIENT_EVERY).await;
    while !connection.is_closed() {
        sleep(LOOK_FOR_CLIENT_EVERY).await;
    }
}

fn tune(tcp: &TcpStream) -> io::Result<()> {
    SockRef::from(tcp).set_tcp_user_timeout(Some(MAX_STALL))?;
    SockRef::from(tcp).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // A stream has too few packets in flight to show a loss but by a timeout, and a few that double outlast a lease.
    SockRef::from(tcp).set_tcp_thin_linear_timeouts(true)?;
    // Kernels before 6.15 refuse this, and keep their 200 ms.
    _ = setsockopt(tcp, LeastTimeoutUs, &LEAST_TIMEOUT_US);
    Ok(())
}

async fn converse(
    tcp: SharedSocket,
    from: Source,
    path: Option<Path>,
    tls: Option<TlsAcceptor>,
    router: Router,
    place: &Arc<Place>,
) -> io::Result<()> {
    tune(&tcp.lock())?;
    let (connection, tcp) = (Connection::of(&tcp), Metered::new(tcp, place.clone()));
    let stream: Stream = match tls {
        Some(tls) => Box::new(Encrypted(timeout(PATIENCE, Box::pin(tls.accept(tcp))).await??)),
        None => Box::new(tcp),
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        // A probe such as `nc -N` closes its sending half, and then waits for the answer.
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(
            TokioIo::new(stream),
            service_fn(|request| {
                answer(router.clone(), place.clone(), from, path.clone(), connection.clone(), request)
            }),
        )
        .await
        .map_err(io::Error::other)
}

#[cfg(test)]
#[tokio::test]
async fn a_read_is_given_up_once_its_client_has_gone_and_a_change_never() {
    use tokio::io::AsyncWriteExt;
    use tokio::sync::mpsc;

    // Each handler reports its method when it is dropped.
    struct Work(Method, mpsc::UnboundedSender<Method>);
    impl Drop for Work {
        fn drop(&mut self) {
            _ = self.1.send(self.0.clone());
        }
    }
    let (report, mut dropped) = mpsc::unbounded_channel();
    let router = Router::new().fallback(async move |method| {
        let _work = Work(method, report.clone());
        std::future::pending::<()>().await;
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, room) = (listener.local_addr().unwrap(), Room::new(72, Default::default()));
    let mut waiting = Vec::new();
    for (method, leaves) in [("POST", true), ("GET", false), ("GET", true)] {
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(format!("{method} / HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
        waiting.extend((!leaves).then_some(client));
        let (tcp, router, place) =
            (listener.accept().await.unwrap().0, router.clone(), room.enter(address.ip()));
        tokio::spawn(async move {
            converse(Arc::new(tcp.into()), Source(address.ip()), None, None, router, &place).await
        });
    }
    assert_eq!(timeout(MAX_STALL, dropped.recv()).await, Ok(Some(Method::GET)));
    assert!(timeout(LOOK_FOR_CLIENT_EVERY * 3 / 2, dropped.recv()).await.is_err());
}
