//! The report port, and the kernel program that sorts its datagrams.
//!
//! What cannot be a report goes to a sink. Pages with news go to lanes that wake a reader, and the rest to
//! lanes that wait for its next step. Within each kind a sender's pages take the lanes in turn, so junk that
//! is aimed at one lane costs every sender the same few pages, and none its word.

use std::io;
use std::net::SocketAddr;

use floodwatch_model::wire::{DropReason, FLAGS_AT, MAGIC, MIN_LEN, SEQUENCE_AT, URGENT};
use floodwatch_udp::Port;
use nix::libc::{self, sock_filter};
use tracing::warn;

/// Of each kind.
pub const LANES: usize = 4;
/// Room for some thousand pages. A longer queue would only make them late.
const LANE_BYTES: usize = 2 << 20;
pub const SINKS: [DropReason; 3] = [DropReason::Length, DropReason::Magic, DropReason::Version];

pub fn bind(address: SocketAddr) -> io::Result<Port> {
    let mut port = Port::bind(address, 2 * LANES, LANE_BYTES)?;
    if let Err(error) = port.steer(&mut program(), SINKS.len()) {
        warn!("this kernel takes no socket filter ({error}), so junk costs as much as reports");
    }
    Ok(port)
}

/// It sets no upper length, because it runs before a batch from segmentation or receive offload is cut up.
fn program() -> [sock_filter; 19] {
    use libc::{
        BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN,
        BPF_MISC, BPF_MOD, BPF_RET, BPF_RSH, BPF_TAX, BPF_TXA,
    };
    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let skip = |test, k, jt, jf| sock_filter { jt, jf, ..step(BPF_JMP | test, k) };
    let [length, magic, version] = [0, 1, 2].map(|sink| step(BPF_RET, 2 * LANES as u32 + sink));
    let wanted = u32::from_be_bytes(MAGIC);
    [
        step(BPF_LD | BPF_LEN, 0),
        skip(BPF_JGE, MIN_LEN as u32, 1, 0),
        length,
        step(BPF_LD | BPF_ABS, 0),
        skip(BPF_JEQ, wanted, 4, 0),
        step(BPF_ALU | BPF_RSH, 8),
        skip(BPF_JEQ, wanted >> 8, 1, 0),
        magic,
        version,
        step(BPF_LD | BPF_B | BPF_ABS, SEQUENCE_AT as u32),
        step(BPF_ALU | BPF_MOD, LANES as u32),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_LD | BPF_B | BPF_ABS, FLAGS_AT as u32),
        skip(BPF_JSET, URGENT.into(), 3, 0),
        step(BPF_MISC | BPF_TXA, 0),
        step(BPF_ALU | BPF_ADD, LANES as u32),
        step(BPF_RET | BPF_A, 0),
        step(BPF_MISC | BPF_TXA, 0),
        step(BPF_RET | BPF_A, 0),
    ]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::UdpSocket;
    use std::sync::{Arc, mpsc};
    use std::time::Duration;

    use floodwatch_udp::{Datagram, Reader, Rhythm};

    use super::*;

    struct Forward(mpsc::Sender<Vec<u8>>);

    impl Reader for Forward {
        fn take(&mut self, datagrams: &[Datagram]) {
            datagrams.iter().for_each(|datagram| _ = self.0.send(datagram.bytes.to_vec()));
        }

        fn swept(&mut self) {}

        fn step(&mut self) {}
    }

    fn lookalike(flags: u8) -> Vec<u8> {
        [&MAGIC[..], &[flags], &[0; MIN_LEN - 5]].concat()
    }

    #[test]
    fn the_kernel_drops_junk_by_reason_and_news_wakes_the_reader() {
        let port = Arc::new(bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let (forward, taken) = mpsc::channel();
        let hour = Duration::from_secs(3600);
        let rhythm = Rhythm { waking_lanes: LANES, gather: Duration::ZERO, step: hour, longest: 1400 };
        floodwatch_udp::start(&port, rhythm, vec![Forward(forward)]).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        let send = |datagram: &[u8]| sender.send_to(datagram, port.address()).unwrap();
        let mut newer = lookalike(0);
        newer[3] += 1;
        [vec![], vec![7; MIN_LEN - 1], vec![7; 1400], newer, lookalike(URGENT)]
            .iter()
            .for_each(|it| _ = send(it));
        assert_eq!(taken.recv_timeout(hour / 60), Ok(lookalike(URGENT)));
        assert_eq!((port.sunk().collect::<Vec<_>>(), port.overflowed()), (vec![2, 1, 1], 0));
        send(&lookalike(0));
        send(&lookalike(URGENT));
        let mut both = [(); 2].map(|()| taken.recv_timeout(hour / 60).unwrap());
        both.sort();
        assert_eq!(both, [lookalike(0), lookalike(URGENT)]);
    }

    /// Nothing is read until all is sent, so no thread's speed matters. Spam that takes the lanes in turn
    /// fills them all, and only the readers' speed stands against that.
    #[test]
    fn spam_that_fills_a_lane_costs_each_sender_only_its_pages_in_that_lane() {
        const SPAM: usize = 8000;
        let page = |sender: u8, flags, sequence| {
            let mut page = lookalike(flags);
            (page[8], page[SEQUENCE_AT]) = (sender, sequence);
            page
        };
        let turns = || [0, URGENT].into_iter().flat_map(|flags| (0..LANES as u8).map(move |it| (flags, it)));
        for aim in turns() {
            let port = Arc::new(bind("127.0.0.1:0".parse().unwrap()).unwrap());
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            let send = |datagram: &[u8]| _ = socket.send_to(datagram, port.address()).unwrap();
            // It is long, so that no lane can hold it, and it bears the number of an honest sender.
            let spam = [page(0, aim.0, aim.1), vec![0; 1000]].concat();
            (0..SPAM).for_each(|_| send(&spam));
            let mut owed = BTreeSet::new();
            for (sender, turn) in (0..100).flat_map(|sender| turns().map(move |turn| (sender, turn))) {
                let page = page(sender, turn.0, turn.1);
                send(&page);
                owed.extend((turn != aim).then_some(page));
            }

            let (forward, taken) = mpsc::channel();
            let step = Duration::from_secs(3600);
            let rhythm = Rhythm { waking_lanes: 2 * LANES, gather: Duration::ZERO, step, longest: 1400 };
            floodwatch_udp::start(&port, rhythm, vec![Forward(forward)]).unwrap();
            let (mut read, mut spam_read) = (0, 0);
            while read + (port.overflowed() as usize) < SPAM + 100 * 2 * LANES {
                let datagram = taken.recv_timeout(step / 60).expect("each is read or counted as lost");
                owed.remove(&datagram);
                (read, spam_read) = (read + 1, spam_read + usize::from(datagram == spam));
            }
            assert!(spam_read < SPAM, "the spam at {aim:?} filled no lane");
            assert_eq!(owed.len(), 0, "the spam at {aim:?} crowded out pages of other lanes");
        }
    }
}
