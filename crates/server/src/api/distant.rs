//! What keeps a distant reader's stream prompt when packets are lost. `journal/across-sites.md` has the figures.
//!
//! A reader that asks for it gets copies in datagrams. For any other, TCP is helped to notice a loss. Either may also
//! ask for compression.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use floodwatch_copies::compression::{self, CODING, Compressor};
use floodwatch_copies::{HEADER, Need, Port, Tcp};
use floodwatch_daemon::bind;
use futures_util::{StreamExt, stream};
use http_body_util::BodyExt;
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tracing::warn;

use super::connection::{Connection, SharedSocket, round_trip_us};
use super::events::starts_with_a_verdict;

/// A nearer reader is at the server's own site. TCP repairs a loss there in 50 ms, and copies would more than double
/// what the reader costs.
const LEAST_ROUND_TRIP_US: u32 = 5_000;
/// Comments follow a verdict for about three round trips of a continent, so that a lost resend shows too.
const COMMENTS: u32 = 10;
const COMMENT_EVERY: Duration = Duration::from_millis(15);
/// With no blank line, so that not even a simple parser takes it for an event.
const COMMENT: Bytes = Bytes::from_static(b":\n");

/// Each compressed stream takes 1 MB, and a core compresses some 400 MB a second. Further streams go as they are.
const MOST_COMPRESSED: usize = 128;
/// No crowd of readers can take these from the hubs and the controllers.
const KEPT_FOR_DAEMONS: usize = 32;

/// What the connections of one API share.
#[derive(Clone)]
pub struct Means {
    copies: Option<Arc<Port>>,
    compressors: Arc<Semaphore>,
}

impl Means {
    /// The UDP port has the API's number. A configuration may give that to reports, and the server must still start.
    pub fn new(api: SocketAddr) -> Self {
        let socket = bind::udp(api)
            .and_then(UdpSocket::from_std)
            .inspect_err(|why| warn!("cannot use UDP {api}, so loss will delay distant readers: {why}"));
        Self { copies: socket.ok().map(Port::start), compressors: Semaphore::new(MOST_COMPRESSED).into() }
    }

    fn compressor(&self, is_daemon: bool) -> Option<(Compressor, OwnedSemaphorePermit)> {
        (is_daemon || self.compressors.available_permits() > KEPT_FOR_DAEMONS).then_some(())?;
        let place = self.compressors.clone().try_acquire_owned().ok()?;
        Some((Compressor::new().ok()?, place))
    }
}

/// What a request's headers ask for.
#[derive(Clone, Copy, Default)]
pub struct Wishes {
    copies: bool,
    compression: bool,
}

impl Wishes {
    pub fn of(request: &HeaderMap) -> Self {
        Self { copies: request.contains_key(HEADER), compression: accepts_compression(request) }
    }
}

pub fn accepts_compression(request: &HeaderMap) -> bool {
    let mut codings = request.get_all(header::ACCEPT_ENCODING).iter();
    codings.any(|codings| codings.to_str().is_ok_and(compression::is_accepted))
}

/// What can be done for a distant reader's connection.
#[derive(Clone)]
pub struct Path {
    means: Means,
    /// BBR does not slow down for random loss. Under Cubic each lost comment would halve the window.
    has_bbr: bool,
    tcp: Arc<dyn Fn() -> Tcp + Send + Sync>,
}

impl Path {
    /// None for a near reader.
    pub fn of(socket: &SharedSocket, means: &Means) -> Option<Self> {
        let (tcp, connection) = (&*socket.lock(), Connection::of(socket));
        (!(1..LEAST_ROUND_TRIP_US).contains(&round_trip_us(tcp))).then(|| Self {
            means: means.clone(),
            has_bbr: SockRef::from(tcp).set_tcp_congestion(b"bbr").is_ok(),
            tcp: Arc::new(move || connection.tcp()),
        })
    }

    /// A hub or a controller `is_daemon`.
    pub fn carry(self, mut stream: Response, reader: IpAddr, wishes: Wishes, is_daemon: bool) -> Response {
        let Self { means, has_bbr, tcp } = self;
        let port = means.copies.as_ref().filter(|_| wishes.copies);
        if port.is_none() && has_bbr {
            let (tcp, mut need) = (tcp.clone(), Need::default());
            stream = stream.map(|body| with_comments(body, move || need.is_lossy(tcp())));
        }
        if let Some(compressor) = wishes.compression.then(|| means.compressor(is_daemon)).flatten() {
            stream = compressed(stream, compressor);
        }
        match port {
            Some(port) => copied(stream, port, reader, move || tcp()),
            None => stream,
        }
    }
}

fn compressed(mut stream: Response, (mut compressor, place): (Compressor, OwnedSemaphorePermit)) -> Response {
    stream.headers_mut().insert(header::CONTENT_ENCODING, HeaderValue::from_static(CODING));
    let compress = move |chunk: Result<Bytes, axum::Error>| {
        let _held = &place;
        compressor.compress(&chunk?).map_err(axum::Error::new)
    };
    stream.map(|body| Body::from_stream(body.into_data_stream().map(compress)))
}

fn copied(
    mut stream: Response,
    port: &Arc<Port>,
    reader: IpAddr,
    tcp: impl Fn() -> Tcp + Send + 'static,
) -> Response {
    let (key, mut copier) = port.open(reader);
    stream.headers_mut().insert(HEADER, HeaderValue::try_from(key.to_string()).expect("it is hexadecimal"));
    stream.map(|body| {
        Body::new(body.map_frame(move |frame| {
            frame.data_ref().into_iter().for_each(|chunk| copier.copy(chunk, tcp()));
            frame
        }))
    })
}

/// TCP resends a segment as soon as a later one is acknowledged, and otherwise waits for two round trips or more.
/// So on a path that loses packets, small ones follow each chunk that begins with a verdict.
fn with_comments(body: Body, mut is_lossy: impl FnMut() -> bool + Send + 'static) -> Body {
    let chunks = body.into_data_stream().map(move |chunk| {
        (is_lossy() && chunk.as_ref().is_ok_and(|chunk| starts_with_a_verdict(chunk)), chunk)
    });
    Body::from_stream(stream::unfold((chunks, 0), async |(mut chunks, owed)| {
        let (is_verdict, chunk) = match owed {
            0 => chunks.next().await?,
            _ => match timeout(COMMENT_EVERY, chunks.next()).await {
                Ok(chunk) => chunk?,
                Err(_) => return Some((Ok(COMMENT), (chunks, owed - 1))),
            },
        };
        Some((chunk, (chunks, if is_verdict { COMMENTS } else { owed })))
    }))
}

#[cfg(test)]
mod tests {
    use floodwatch_copies::{Key, merged};
    use futures_util::TryStreamExt;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    use super::*;

    fn distant(copies: Option<Arc<Port>>, has_bbr: bool) -> Path {
        let means = Means { copies, compressors: Semaphore::new(MOST_COMPRESSED).into() };
        Path { means, has_bbr, tcp: Arc::new(|| Tcp { sent: 10, resent: 1, room_bytes: 0 }) }
    }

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
        let path = distant(Some(Port::start(socket)), true);
        let answer = |copies| {
            let stream = events(&["event: verdict", "lost"], 2 * COMMENT_EVERY);
            path.clone().carry(stream, server.ip(), Wishes { copies, compression: false }, false)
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
    async fn comments_follow_only_a_verdict_and_only_under_bbr_on_a_lossy_path() {
        let [status, verdict] = ["event: status\n\n", "event: verdict\n\n"];
        let sound = Path { tcp: Arc::new(|| Tcp { sent: 10, ..Tcp::default() }), ..distant(None, true) };
        for (path, comments) in
            [(distant(None, true), COMMENTS as usize), (distant(None, false), 0), (sound, 0)]
        {
            let stream =
                events(&["event: status\n\n", "event: verdict\n\n", "event: status\n\n"], 99 * COMMENT_EVERY);
            let stream = path.carry(stream, [192, 0, 2, 1].into(), Wishes::default(), false);
            let text = stream.into_body().collect().await.unwrap().to_bytes();
            assert_eq!(text, [status, verdict, &":\n".repeat(comments), status].concat());
        }
    }

    #[tokio::test]
    async fn a_reader_on_the_same_host_gets_neither() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _reader = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (tcp, _) = listener.accept().await.unwrap();
        let means = Means::new("127.0.0.1:0".parse().unwrap());
        let path = Path::of(&Arc::new(tcp.into()), &means);
        assert!(means.copies.is_some() && path.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn streams_are_compressed_on_request_while_there_is_room_and_daemons_have_their_own() {
        let (path, verdict) = (distant(None, true), "event: verdict\n\n");
        let answer = |coding, is_daemon| {
            let request = HeaderMap::from_iter([(header::ACCEPT_ENCODING, HeaderValue::from_static(coding))]);
            let stream = events(&["event: verdict\n\n", "end"], 99 * COMMENT_EVERY);
            path.clone().carry(stream, [192, 0, 2, 1].into(), Wishes::of(&request), is_daemon)
        };
        let is_compressed = |answer: &Response| answer.headers().contains_key(header::CONTENT_ENCODING);
        assert!(!is_compressed(&answer("gzip", false)));
        let crowd = |is_daemon| {
            Vec::from_iter(std::iter::repeat_with(|| answer("br, zstd", is_daemon)).take_while(is_compressed))
        };
        let (mut readers, daemons) = (crowd(false), crowd(true));
        assert_eq!([readers.len(), daemons.len()], [MOST_COMPRESSED - KEPT_FOR_DAEMONS, KEPT_FOR_DAEMONS]);

        let body = readers.pop().unwrap().into_body().into_data_stream().map(|chunk| Ok(chunk.unwrap()));
        let text: Vec<_> = compression::decompressed(body).unwrap().try_collect().await.unwrap();
        assert_eq!(text.concat(), [verdict, &":\n".repeat(COMMENTS as usize), "end"].concat().as_bytes());
        assert!(is_compressed(&answer("zstd", true)));
    }
}
