//! Reports out, notes in.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use floodwatch_detect::Outgoing;
use floodwatch_model::keys::VantageKey;
use floodwatch_model::note::{self, Note};

/// The most datagrams read from one socket at a time, so that junk cannot hold up the slots.
const NOTES_AT_ONCE: usize = 16;
/// Half a minute's worth. Each judge that counts the reports answers every 12 s.
const MOST_UNANSWERED: u32 = 600;

pub struct Judges {
    key: VantageKey,
    /// In the cell's order. `None` until the judge's name has been resolved.
    links: Vec<Option<Link>>,
    /// Reports sent since the last note.
    unanswered: u32,
    trouble: Option<String>,
}

/// A judge answers to the port that it heard from. So a socket for each tells whose note it is, whichever of
/// its addresses the judge sends from.
struct Link {
    socket: UdpSocket,
    address: SocketAddr,
}

impl Judges {
    pub fn new(key: VantageKey, count: usize) -> Self {
        Self { key, links: (0..count).map(|_| None).collect(), unanswered: 0, trouble: None }
    }

    pub fn set_address(&mut self, judge: usize, address: SocketAddr) {
        if self.links[judge].as_ref().is_none_or(|link| link.address != address) {
            match socket_towards(address) {
                Ok(socket) => self.links[judge] = Some(Link { socket, address }),
                Err(error) => self.trouble = Some(format!("cannot open a socket for {address}: {error}")),
            }
        }
    }

    /// Never blocks: a report that cannot leave is dropped, and the next one replaces it.
    pub fn send(&mut self, outgoing: &Outgoing) {
        self.unanswered = self.unanswered.saturating_add(1);
        let datagram = outgoing.report.seal(&self.key);
        for (link, copies) in self.links.iter().zip(outgoing.copies) {
            let Some(Link { socket, address }) = link else { continue };
            if let Err(error) = (0..copies).try_for_each(|_| socket.send_to(&datagram, address).map(drop)) {
                self.trouble.get_or_insert_with(|| format!("cannot send reports to {address}: {error}"));
            }
        }
    }

    pub fn receive(&mut self, mut each: impl FnMut(usize, &Note)) {
        // One byte more, so that a longer datagram is not cut to fit.
        let mut buffer = [0; note::LEN + 1];
        for (judge, link) in self.links.iter().enumerate() {
            for _ in 0..NOTES_AT_ONCE {
                let Some(len) = link.as_ref().and_then(|link| link.socket.recv(&mut buffer).ok()) else {
                    break;
                };
                match Note::open(&buffer[..len], &self.key) {
                    Ok(note) => {
                        self.unanswered = 0;
                        each(judge, &note);
                    }
                    Err(reason) => {
                        self.trouble.get_or_insert_with(|| format!("dropped bad notes: {}", reason.label()));
                    }
                }
            }
        }
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.links.iter().flatten().map(|link| link.socket.as_fd())
    }

    /// The first thing that went wrong since the last call.
    pub fn take_trouble(&mut self) -> Option<String> {
        let unheard = || "no judge answers, so these reports may count for nothing".into();
        self.trouble.take().or_else(|| (self.unanswered > MOST_UNANSWERED).then(unheard))
    }
}

fn socket_towards(judge: SocketAddr) -> io::Result<UdpSocket> {
    let local: IpAddr = match (judge.is_ipv4(), judge.ip().is_loopback()) {
        (true, true) => Ipv4Addr::LOCALHOST.into(),
        (true, false) => Ipv4Addr::UNSPECIFIED.into(),
        (false, true) => Ipv6Addr::LOCALHOST.into(),
        (false, false) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((local, 0))?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use floodwatch_model::keys::FleetSecret;
    use floodwatch_model::names::VantageId;

    use super::*;

    #[test]
    fn judges_that_never_answer_are_trouble() {
        let mut judges = Judges::new(FleetSecret([1; 32]).key(VantageId(7), 0), 1);
        let outgoing = Outgoing { report: Default::default(), copies: [1, 0, 0] };
        (0..MOST_UNANSWERED).for_each(|_| judges.send(&outgoing));
        assert_eq!(judges.take_trouble(), None);
        judges.send(&outgoing);
        assert!(judges.take_trouble().unwrap().starts_with("no judge answers"));
    }
}
