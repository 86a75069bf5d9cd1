//! HTTP connections, and the limits that keep one client from costing the others anything.

use std::io;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tracing::warn;

use crate::gate::Gate;
use crate::tls::Stream;

const MAX_CONNECTIONS: usize = 4096;
/// Files kept back for the links, the report sockets and the store, so that readers cannot starve them.
const RESERVED_FILES: usize = crate::peers::MAX_CONNECTIONS + 512;
/// For the request line and headers, which may hold the longest cursor. Also bounds buffered output.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// For a TLS handshake, for a request's head, and between two requests.
const PATIENCE: Duration = Duration::from_secs(5);
/// A client that takes no bytes for this long is disconnected. A subscriber can resume from its cursor.
const MAX_STALL: Duration = Duration::from_secs(30);
/// Without this the kernel would hold megabytes of expired statuses for each stalled subscriber.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// Before TCP resends, beyond the round trip. Longer than Linux delays an acknowledgement.
const LEAST_TIMEOUT_US: usize = 50_000;
const TCP_RTO_MIN_US: libc::c_int = 45;
sockopt_impl!(LeastTimeoutUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// Raises the limit on open files as far as allowed, and says how many connections fit in it.
pub fn connection_limit() -> io::Result<usize> {
    let (_, files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files, files)?;
    let files = usize::try_from(files).unwrap_or(usize::MAX);
    let limit = files.saturating_sub(RESERVED_FILES).max(files / 2).min(MAX_CONNECTIONS);
    if limit < MAX_CONNECTIONS {
        warn!("only {files} open files are allowed, so the API takes {limit} connections at most");
    }
    Ok(limit)
}

pub async fn serve(gate: Gate, tls: Option<TlsAcceptor>, router: Router) {
    loop {
        let (tcp, pass) = gate.accept().await;
        let (tls, router) = (tls.clone(), router.clone());
        tokio::spawn(async move {
            // A client that hangs up or talks nonsense is its own affair, and must not fill the log.
            _ = converse(tcp, tls, router).await;
            drop(pass);
        });
    }
}

async fn converse(tcp: TcpStream, tls: Option<TlsAcceptor>, router: Router) -> io::Result<()> {
    SockRef::from(&tcp).set_tcp_user_timeout(Some(MAX_STALL))?;
    SockRef::from(&tcp).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // A stream has too few packets in flight to show a loss but by a timeout, and a few that double outlast a lease.
    SockRef::from(&tcp).set_tcp_thin_linear_timeouts(true)?;
    // Kernels before 6.15 refuse this, and keep their 200 ms.
    _ = setsockopt(&tcp, LeastTimeoutUs, &LEAST_TIMEOUT_US);
    let stream: Stream = match tls {
        Some(tls) => Box::new(timeout(PATIENCE, tls.accept(tcp)).await??),
        None => Box::new(tcp),
    };
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(io::Error::other)
}
