//! Which streams are also sent as datagrams: those of distant readers that ask for it.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use floodwatch_copies::{HEADER, Port};
use floodwatch_daemon::bind;
use http_body_util::BodyExt;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};
use tokio::net::{TcpStream, UdpSocket};
use tracing::warn;

/// A nearer reader is at the server's own site. Copies would more than double what it costs, and TCP repairs a
/// loss there in 50 ms.
const LEAST_ROUND_TRIP_US: u32 = 5_000;

// The start of `struct tcp_info`, which every kernel fills. Its last field here is `tcpi_rtt`.
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 18]);

/// The port for copies, unless there are to be none.
#[derive(Clone)]
pub struct Copies(Option<Arc<Port>>);

impl Copies {
    /// The UDP port has the API's number. A configuration may give that to reports, and the server must still start.
    pub fn bind(api: SocketAddr) -> Self {
        let socket = bind::udp(api).and_then(UdpSocket::from_std);
        let socket = socket
            .inspect_err(|why| warn!("cannot use UDP {api}, so loss will delay distant readers: {why}"));
        Self(socket.ok().map(Port::start))
    }

    /// The round trip is 0 if the handshake gave no measure of it, as when it lost a packet.
    pub fn for_connection(&self, tcp: &TcpStream) -> Self {
        let is_near = |[.., round_trip_us]: [u32; 18]| (1..LEAST_ROUND_TRIP_US).contains(&round_trip_us);
        Self(self.0.clone().filter(|_| !getsockopt(tcp, TcpInfo).is_ok_and(is_near)))
    }

    pub fn for_request(self, headers: &HeaderMap) -> Self {
        Self(self.0.filter(|_| headers.contains_key(HEADER)))
    }

    pub fn of(self, mut stream: Response, reader: IpAddr) -> Response {
        let Some(port) = self.0 else { return stream };
        let (key, mut copier) = port.open(reader);
        stream
            .headers_mut()
            .insert(HEADER, HeaderValue::try_from(key.to_string()).expect("it is hexadecimal"));
        stream.map(|body| {
            Body::new(body.map_frame(move |frame| {
                frame.data_ref().into_iter().for_each(|chunk| copier.copy(chunk));
                frame
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use floodwatch_copies::{Key, merged};
    use futures_util::{StreamExt, stream};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn only_a_reader_that_asks_gets_copies_and_they_are_the_body() {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (server, copies) = (socket.local_addr().unwrap(), Copies(Some(Port::start(socket))));
        let answer = |headers| {
            let chunks = stream::iter(["first", "second"].map(Ok::<_, axum::Error>));
            copies.clone().for_request(&headers).of(Response::new(Body::from_stream(chunks)), server.ip())
        };
        assert!(answer(HeaderMap::new()).headers().is_empty());
        let answer =
            answer(HeaderMap::from_iter([(HEADER.parse().unwrap(), HeaderValue::from_static("?1"))]));
        let key = Key::parse(answer.headers()[HEADER].as_bytes()).unwrap();
        let mut body = answer.into_body().into_data_stream();
        let tcp = stream::iter(body.next().await).chain(stream::pending());
        let mut merged = std::pin::pin!(merged(tcp, key, server).await.unwrap());
        assert_eq!(merged.next().await.unwrap().unwrap(), "first");
        // The acknowledgement is in the server's socket already.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        let lost: Bytes = body.next().await.unwrap().unwrap();
        assert_eq!(merged.next().await.unwrap().unwrap(), lost);
    }

    #[tokio::test]
    async fn a_reader_on_the_same_host_gets_none() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (tcp, _) = listener.accept().await.unwrap();
        let copies = Copies::bind("127.0.0.1:0".parse().unwrap());
        assert!(copies.0.is_some() && copies.for_connection(&tcp).0.is_none());
    }
}
