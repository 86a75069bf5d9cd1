//! Tells from TCP's own counters whether the path to a peer is losing packets.

use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use nix::libc;

/// Under a tick, so that each tick's first message looks and the others need not.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Longer than the gaps between losses on a path that is bad enough to slow TCP.
const HOLD: Duration = Duration::from_secs(3);
/// The kernel's state for a connection that has no loss to repair.
const TCP_CA_OPEN: u8 = 0;

#[derive(Default)]
pub struct Strain {
    connection: Option<OwnedFd>,
    resent: u32,
    looked: Option<Instant>,
    lost: Option<Instant>,
    strained: bool,
}

impl Strain {
    /// Starts on a new connection. Recent losses still count.
    pub fn watch(&mut self, connection: OwnedFd, now: Instant) {
        self.lost = self.strained.then_some(now);
        (self.connection, self.resent) = (Some(connection), 0);
    }

    /// The last answer stands until there is a new connection, since loss may be what keeps it away.
    pub fn lose_connection(&mut self) {
        self.connection = None;
    }

    pub fn is_strained(&mut self, now: Instant) -> bool {
        if let Some(connection) = &self.connection
            && self.looked.is_none_or(|looked| now >= looked + LOOK_EVERY)
        {
            let info = tcp_info(connection);
            self.note(now, info.tcpi_total_retrans, info.tcpi_ca_state != TCP_CA_OPEN);
        }
        self.strained
    }

    /// A resend alone starts nothing: a healthy connection makes one when an acknowledgement is merely late.
    fn note(&mut self, now: Instant, resent: u32, repairing: bool) {
        let has_resent = std::mem::replace(&mut self.resent, resent) != resent;
        if repairing || (has_resent && self.strained) {
            self.lost = Some(now);
        }
        self.looked = Some(now);
        self.strained = self.lost.is_some_and(|lost| now < lost + HOLD);
    }
}

/// All zero on a kernel that does not say.
#[allow(unsafe_code)]
fn tcp_info(connection: &OwnedFd) -> libc::tcp_info {
    let (fd, mut len) = (connection.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: `tcp_info` holds only integers. The kernel writes at most `len` bytes, and both outlive the call.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len);
        info
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_lasts_from_a_loss_until_tcp_has_run_clean_for_a_while() {
        let (mut strain, start) = (Strain::default(), Instant::now());
        let looks = [(0, 1, false), (1, 1, true), (3, 1, false), (5, 2, false), (7, 2, false), (8, 2, false)];
        let strained = looks.map(|(at_s, resent, repairing)| {
            strain.note(start + Duration::from_secs(at_s), resent, repairing);
            strain.strained
        });
        assert_eq!(strained, [false, true, true, true, true, false]);
    }

    #[test]
    fn it_outlasts_the_connection_that_it_broke() {
        let (mut strain, start) = (Strain::default(), Instant::now());
        strain.note(start, 1, true);
        strain.lose_connection();
        assert!(strain.is_strained(start + 100 * HOLD));
    }
}
