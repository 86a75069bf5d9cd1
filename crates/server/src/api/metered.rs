//! Tells the room what a connection holds, and when it last moved.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::connection::SharedSocket;
use super::room::{Charge, Place};
use super::serve::MAX_HEAD_BYTES;

/// A buffer grows by doubling.
const BUFFER_OVERHEAD: usize = 2;
/// What TLS may hold for a stranger and for anybody else, where the room does not see it. No write is longer.
const STRANGERS_ENCRYPTED_BYTES: usize = 4 << 10;
const ENCRYPTED_BYTES: usize = 32 << 10;

pub struct Metered {
    socket: SharedSocket,
    place: Arc<Place>,
    /// Since the server last wrote.
    received: usize,
    /// Buffers do not shrink, so this is for the most that was ever received in one go.
    buffer: Charge,
}

impl Metered {
    pub fn new(socket: SharedSocket, place: Arc<Place>) -> Self {
        Self { socket, received: 0, buffer: place.charge(0), place }
    }

    fn on_written(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_ready() {
            self.received = 0;
            self.place.on_progress();
        } else {
            self.place.on_blocked();
        }
        written
    }
}

/// Each piece of the body is charged until it has been written.
pub fn charged(body: Body, place: Arc<Place>) -> Body {
    struct Piece(Bytes, #[expect(dead_code, reason = "it acts when dropped")] Charge);
    impl AsRef<[u8]> for Piece {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let piece = move |bytes: Bytes| {
        let charge = place.charge_answer(&bytes);
        Bytes::from_owner(Piece(bytes, charge))
    };
    // `map_frame` forgets the length, which the router has already put in a header.
    Body::new(body.map_frame(move |frame| frame.map_data(&piece)))
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut *self.socket.lock()).poll_read(cx, buffer))?;
        // A body passes through the buffer of a head. Its handler has a limit of its own.
        self.received = MAX_HEAD_BYTES.min(self.received + buffer.filled().len() - before);
        if BUFFER_OVERHEAD * self.received > self.buffer.bytes() {
            self.buffer = self.place.charge(BUFFER_OVERHEAD * self.received);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut *self.socket.lock()).poll_write(cx, bytes);
        self.on_written(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut *self.socket.lock()).poll_write_vectored(cx, parts);
        self.on_written(written)
    }

    /// Otherwise the HTTP library copies each piece into a buffer that nothing charges for.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_shutdown(cx)
    }
}

/// Bounds what TLS holds for a connection, by who its client has turned out to be.
pub struct Encrypted(pub TlsStream<Metered>);

impl Encrypted {
    fn bounded(&mut self) -> Pin<&mut TlsStream<Metered>> {
        let (Metered { place, .. }, session) = self.0.get_mut();
        session.set_buffer_limit(Some(if place.is_admitted() {
            ENCRYPTED_BYTES
        } else {
            STRANGERS_ENCRYPTED_BYTES
        }));
        Pin::new(&mut self.0)
    }
}

impl AsyncRead for Encrypted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Encrypted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.bounded().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.bounded().poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
