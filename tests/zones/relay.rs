//! The long link between the hubs and a zone. While it is cut, what was sent waits, as it would in TCP's buffers.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use crate::support::PAUSE;

const LONG_WAY: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Link {
    pub is_cut: AtomicBool,
    /// It holds up each request for the configuration or for an attack's routes, as a long list would.
    pub is_slow: AtomicBool,
    /// It holds up each new stream of slots, so the copy stands still as on a full disk.
    pub is_uncopied: AtomicBool,
    /// Everything takes `LONG_WAY`.
    pub is_far: AtomicBool,
    /// It holds up each request of an operator, also one that is forwarded, and then sets `has_held`.
    pub holds_changes: AtomicBool,
    /// The same, but only for a change of routers that is no dry run.
    pub holds_moves: AtomicBool,
    pub has_held: AtomicBool,
}

impl Link {
    /// A connection that is held keeps its threads and sockets until the test program ends.
    pub fn let_all_pass(&self) {
        for flag in [&self.is_cut, &self.is_slow, &self.is_uncopied, &self.holds_changes, &self.holds_moves] {
            flag.store(false, Ordering::Relaxed);
        }
    }
}

/// Gives the address at which it stands in for `server`.
pub fn start(server: SocketAddr, links: Vec<Arc<Link>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(server) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to, links) = (from.try_clone().unwrap(), to.try_clone().unwrap(), links.clone());
                thread::spawn(move || carry(from, to, &links));
            }
        }
    });
    address
}

fn carry(mut from: TcpStream, mut to: TcpStream, links: &[Arc<Link>]) {
    let mut bytes = vec![0; 64 << 10];
    _ = to.set_nodelay(true);
    loop {
        let count = from.read(&mut bytes).unwrap_or(0);
        let is_long = [&b"POST /v1/replica/configuration"[..], b"GET /v1/diversions?attack"]
            .iter()
            .any(|it| bytes[..count].starts_with(it));
        let is_copy = bytes[..count].starts_with(b"GET /v1/replica/stream");
        let is_move = bytes[..count].starts_with(b"POST /v1/admin/routers?dry_run=false");
        let any =
            |flag: fn(&Link) -> &AtomicBool| links.iter().any(|link| flag(link).load(Ordering::Relaxed));
        if any(|link| &link.is_far) {
            thread::sleep(LONG_WAY);
        }
        while any(|link| &link.is_cut)
            || is_long && any(|link| &link.is_slow)
            || is_copy && any(|link| &link.is_uncopied)
        {
            thread::sleep(PAUSE);
        }
        let is_change = [&b"POST /v1/admin/"[..], b"POST /v1/replica/forward"]
            .iter()
            .any(|it| bytes[..count].starts_with(it));
        for link in links.iter().filter(|_| is_change) {
            while link.holds_changes.load(Ordering::Relaxed)
                || is_move && link.holds_moves.load(Ordering::Relaxed)
            {
                link.has_held.store(true, Ordering::Relaxed);
                thread::sleep(PAUSE);
            }
        }
        if count == 0 || to.write_all(&bytes[..count]).is_err() {
            _ = to.shutdown(Shutdown::Write);
            return;
        }
    }
}
