//! What keeps a distant reader's stream prompt when packets are lost. `journal/across-sites.md` has the figures.
//!
//! A reader that asks for it gets copies in datagrams. For any other, TCP is helped to notice a loss.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::response::Response;
use bytes::Bytes;
use floodwatch_copies::{HEADER, Port};
use floodwatch_daemon::bind;
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use socket2::SockRef;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::timeout;
use tracing::warn;

use super::events::starts_with_a_verdict;

// The start of `struct tcp_info`, which every kernel fills. Its last field here is `tcpi_rtt`.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 18]);

/// A nearer reader is at the server's own site. TCP repairs a loss there in 50 ms, and copies would more than double
/// what the reader costs.
const LEAST_ROUND_TRIP_US: u32 = 5_000;
/// Comments follow a verdict for about three round trips of a continent, so that a lost resend shows too.
const COMMENTS: u32 = 10;
const COMMENT_EVERY: Duration = Duration::from_millis(15);
/// With no blank line, so that not even a simple parser takes it for an event.
const COMMENT: Bytes = Bytes::from_static(b":\n");

/// The UDP port has the API's number. A configuration may give that to reports, and the server must still start.
pub fn port_for_copies(api: SocketAddr) -> Option<Arc<Port>> {
    let socket = bind::udp(api).and_then(UdpSocket::from_std);
    socket
        .inspect_err(|why| warn!("cannot use UDP {api}, so loss will delay distant readers: {why}"))
        .ok()
        .map(Port::start)
}

/// What can be done for one connection.
#[derive(Clone, Default)]
pub struct Path {
    copies: Option<Arc<Port>>,
    /// BBR does not slow down for random loss. Under Cubic each lost comment would halve the window.
    has_bbr: bool,
}

impl Path {
    /// The round trip is 0 if the handshake gave no measure of it, as when it lost a packet.
    pub fn of(tcp: &TcpStream, copies: &Option<Arc<Port>>) -> Self {
        match getsockopt(tcp, TcpInfo) {
            Ok([.., 1..LEAST_ROUND_TRIP_US]) => Self::default(),
            _ => Self {
                copies: copies.clone(),
                has_bbr: SockRef::from(tcp).set_tcp_congestion(b"bbr").is_ok(),
            },
        }
    }

    pub fn carry(self, stream: Response, reader: IpAddr, wants_copies: bool) -> Response {
        match self.copies {
            Some(port) if wants_copies => copied(stream, &port, reader),
            _ if self.has_bbr => stream.map(with_comments),
            _ => stream,
        }
    }
}

fn copied(mut stream: Response, port: &Arc<Port>, reader: IpAddr) -> Response {
    let (key, mut copier) = port.open(reader);
    stream.headers_mut().insert(HEADER, HeaderValue::try_from(key.to_string()).expect("it is hexadecimal"));
    stream.map(|body| {
        Body::new(body.map_frame(move |frame| {
            frame.data_ref().into_iter().for_each(|chunk| copier.copy(chunk));
            frame
        }))
    })
}

/// TCP resends a segment as soon as a later one is acknowledged, and otherwise waits for two round trips or more.
/// So small ones follow each chunk that begins with a verdict.
fn with_comments(body: Body) -> Body {
    Body::from_stream(stream::unfold((body.into_data_stream(), 0), async |(mut chunks, owed)| {
        let chunk = match owed {
            0 => chunks.next().await?,
            _ => match timeout(COMMENT_EVERY, chunks.next()).await {
                Ok(chunk) => chunk?,
                Err(_) => return Some((Ok(COMMENT), (chunks, owed - 1))),
            },
        };
        let is_verdict = chunk.as_ref().is_ok_and(|chunk| starts_with_a_verdict(chunk));
        Some((chunk, (chunks, if is_verdict { COMMENTS } else { owed })))
    }))
}

#[cfg(test)]
mod tests {
    use floodwatch_copies::{Key, merged};
    use tokio::net::TcpListener;
    use tokio::time::sleep;

    use super::*;

    fn events(chunks: &'static [&'static str], gap: Duration) -> Response {
        let chunks = stream::iter(chunks).then(move |&chunk| async move {
            sleep(gap).await;
            Ok::<_, axum::Error>(chunk)
        });
        Response::new(Body::from_stream(chunks))
    }

    #[tokio::test]
    async fn only_a_reader_that_asks_gets_copies_and_they_are_the_body() {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let server = socket.local_addr().unwrap();
        let path = Path { copies: Some(Port::start(socket)), has_bbr: true };
        let answer = |asks| {
            path.clone().carry(events(&["event: verdict", "lost"], 2 * COMMENT_EVERY), server.ip(), asks)
        };
        assert!(answer(false).headers().is_empty());
        let answer = answer(true);
        let key = Key::parse(answer.headers()[HEADER].as_bytes()).unwrap();
        let mut body = answer.into_body().into_data_stream();
        let tcp = stream::iter(body.next().await).chain(stream::pending());
        let mut merged = std::pin::pin!(merged(tcp, key, server).await.unwrap());
        assert_eq!(merged.next().await.unwrap().unwrap(), "event: verdict");
        // The acknowledgement is in the server's socket already. Each sleep gives its tasks a turn, however long.
        for _ in 0..5 {
            sleep(Duration::from_millis(2)).await;
        }
        assert_eq!(body.next().await.unwrap().unwrap(), "lost");
        assert_eq!(merged.next().await.unwrap().unwrap(), "lost");
    }

    #[tokio::test(start_paused = true)]
    async fn comments_follow_only_a_verdict_and_only_under_bbr() {
        let [status, verdict] = ["event: status\n\n", "event: verdict\n\n"];
        for (has_bbr, comments) in [(true, COMMENTS as usize), (false, 0)] {
            let stream =
                events(&["event: status\n\n", "event: verdict\n\n", "event: status\n\n"], 99 * COMMENT_EVERY);
            let stream = Path { copies: None, has_bbr }.carry(stream, [192, 0, 2, 1].into(), false);
            let text = stream.into_body().collect().await.unwrap().to_bytes();
            assert_eq!(text, [status, verdict, &":\n".repeat(comments), status].concat());
        }
    }

    #[tokio::test]
    async fn a_reader_on_the_same_host_gets_neither() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (tcp, _) = listener.accept().await.unwrap();
        let port = port_for_copies("127.0.0.1:0".parse().unwrap());
        let path = Path::of(&tcp, &port);
        assert!(port.is_some() && path.copies.is_none() && !path.has_bbr);
    }
}
