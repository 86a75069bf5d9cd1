//! The long link between the hubs and a zone. While it is cut, what was sent waits, as it would in TCP's buffers.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::support::PAUSE;

/// Gives the address at which it stands in for `server`.
pub fn start(server: SocketAddr, is_cut: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(server) else { continue };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to, is_cut) = (from.try_clone().unwrap(), to.try_clone().unwrap(), is_cut.clone());
                thread::spawn(move || carry(from, to, &is_cut));
            }
        }
    });
    address
}

fn carry(mut from: TcpStream, mut to: TcpStream, is_cut: &AtomicBool) {
    let mut bytes = vec![0; 64 << 10];
    _ = to.set_nodelay(true);
    loop {
        let count = from.read(&mut bytes).unwrap_or(0);
        while is_cut.load(Ordering::Relaxed) {
            thread::sleep(PAUSE);
        }
        if count == 0 || to.write_all(&bytes[..count]).is_err() {
            _ = to.shutdown(Shutdown::Write);
            return;
        }
    }
}
