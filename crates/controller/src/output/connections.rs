//! HTTP connections, and those that a burst of requests may use again.
//!
//! Nothing tells a connection that a firewall has forgotten from a slow receiver, and one that stays open holds up a
//! receiver that serves one at a time. So each is kept only for moments. That still saves nearly every handshake of a
//! campaign: see `journal/a-campaign-at-the-controller.md`.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// It has no task of its own, which would cost each request two more wake-ups.
pub struct Connection {
    sender: http1::SendRequest<String>,
    /// None once it has closed.
    driver: Option<Box<http1::Connection<TokioIo<Stream>, String>>>,
    first_answered_at: Option<Instant>,
}

impl Connection {
    pub async fn new(stream: Stream) -> hyper::Result<Self> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        Ok(Self { sender, driver: Some(driver.into()), first_answered_at: None })
    }

    pub async fn send(&mut self, request: Request<String>) -> hyper::Result<Response<Incoming>> {
        let response = self.sender.send_request(request);
        let response = self.drive(response).await;
        self.first_answered_at.get_or_insert_with(Instant::now);
        response
    }

    /// Reads and writes until `work` has completed. An answer has its connection's error too.
    pub async fn drive<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            self.poll(context);
            work.as_mut().poll(context)
        })
        .await
    }

    fn poll(&mut self, context: &mut Context<'_>) {
        self.driver.take_if(|driver| driver.poll_without_shutdown(context).is_ready());
    }
}

pub struct IdleConnections {
    /// A connection takes requests for so long after its first answer, and is closed soon afterwards.
    lifetime: Duration,
    idle: Mutex<Idle>,
}

#[derive(Default)]
struct Idle {
    connections: Vec<Connection>,
    is_being_swept: bool,
}

impl IdleConnections {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, idle: Mutex::default() }
    }

    fn is_young(&self, connection: &Connection) -> bool {
        connection.first_answered_at.is_some_and(|at| at.elapsed() < self.lifetime)
    }

    pub fn take(&self) -> Option<Connection> {
        let connections = &mut self.idle.lock().connections;
        std::iter::from_fn(|| connections.pop()).find(|own| self.is_young(own))
    }

    /// Only if all of its answer has come, and the receiver keeps it open.
    pub fn keep(self: &Arc<Self>, mut connection: Connection) {
        connection.poll(&mut Context::from_waker(Waker::noop()));
        if connection.driver.is_none() || !connection.sender.is_ready() || !self.is_young(&connection) {
            return;
        }
        let mut idle = self.idle.lock();
        idle.connections.push(connection);
        if !std::mem::replace(&mut idle.is_being_swept, true) {
            tokio::spawn(self.clone().sweep());
        }
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            sleep(self.lifetime / 2).await;
            let mut idle = self.idle.lock();
            idle.connections.retain(|own| self.is_young(own));
            if idle.connections.is_empty() {
                idle.is_being_swept = false;
                return;
            }
        }
    }
}
