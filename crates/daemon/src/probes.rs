//! The port on which a collector or a controller answers probes and Prometheus. It needs no token, so whoever
//! reaches it must not be able to use up the daemon's files or memory.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::Type;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bind::socket_for;

/// One more closes the oldest.
const MAX_CONNECTIONS: usize = 64;
const BACKLOG: u32 = 1024;
const MAX_HEAD_BYTES: usize = 16 << 10;
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection carries one request.
const LIFETIME: Duration = Duration::from_secs(30);
/// How long to wait when the process is out of files or memory.
const RETRY: Duration = Duration::from_millis(20);

/// Must be called inside the runtime that will serve.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::from_std_stream(socket_for(address, Type::STREAM)?.into());
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((tcp, _)) = listener.accept().await else {
            sleep(RETRY).await;
            continue;
        };
        open.retain(|task| !task.is_finished());
        if open.len() >= MAX_CONNECTIONS
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
            _ = oldest.await;
        }
        open.push_back(tokio::spawn(timeout(LIFETIME, answer(tcp, routes.clone()))));
    }
}

async fn answer(tcp: TcpStream, routes: Router) -> hyper::Result<()> {
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIMEOUT)
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_HEAD_BYTES)
        .serve_connection(TokioIo::new(tcp), TowerToHyperService::new(routes))
        .await
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use futures_util::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn idle_connections_are_bounded_and_closed_and_keep_out_no_probe() {
        let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", get(async || "ok"))));
        let mut idle = Vec::new();
        for _ in 0..3 * MAX_CONNECTIONS {
            idle.push(TcpStream::connect(address).await.unwrap());
        }
        let (mut probe, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
        probe.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        probe.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("ok"), "{answer}");

        let closed = async |tcps: &mut [TcpStream], wait| {
            let ends = tcps.iter_mut().map(async |tcp| tcp.read_to_end(&mut Vec::new()).await);
            timeout(wait, join_all(ends)).await.is_ok()
        };
        assert!(closed(&mut idle[..2 * MAX_CONNECTIONS], HEAD_TIMEOUT / 2).await);
        assert!(closed(&mut idle, LIFETIME).await);
    }
}
