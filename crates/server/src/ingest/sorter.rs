//! The report port, and the kernel program that sorts its datagrams.
//!
//! What cannot be a report goes to a sink. A lone vantage may lie, so its number ties it to one lane: it cannot
//! leave that without losing its key. A collector is trusted and may speak for a whole cell, so its pages take
//! other lanes in turn, and junk that bears its number costs it a share of them and not its word. Of those lanes,
//! the ones for news wake a reader, and the rest wait for its next step.

use std::io;
use std::net::SocketAddr;

use floodwatch_model::wire::{
    DropReason, FLAGS_AT, FROM_COLLECTOR, MAGIC, MIN_LEN, SENDER_AT, SEQUENCE_AT, URGENT,
};
use floodwatch_udp::Port;
use nix::libc::{self, sock_filter};
use tracing::warn;

/// One of these is 6% of a cell, and a clear quorum can spare 10%. They come first.
const LONE_LANES: usize = 16;
/// For collectors' news, and as many again for their other pages.
pub const TURNS: usize = 4;
pub const WAKING_LANES: usize = LONE_LANES + TURNS;
const LANES: usize = WAKING_LANES + TURNS;
/// Room for some thousand pages. A longer queue would only make them late.
const LANE_BYTES: usize = 2 << 20;
pub const SINKS: [DropReason; 3] = [DropReason::Length, DropReason::Magic, DropReason::Version];

/// `salt` gives a lone vantage other neighbours at each of its judges.
pub fn bind(address: SocketAddr, salt: u32) -> io::Result<Port> {
    let mut port = Port::bind(address, LANES, LANE_BYTES)?;
    if let Err(error) = port.steer(&mut program(salt), SINKS.len()) {
        warn!("this kernel takes no socket filter ({error}), so junk costs as much as reports");
    }
    Ok(port)
}

/// It sets no upper length, because it runs before a batch from segmentation or receive offload is cut up.
fn program(salt: u32) -> Vec<sock_filter> {
    use libc::{
        BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN,
        BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_X, BPF_XOR,
    };
    const GOLDEN_RATIO: u32 = 0x9e37_79b1;
    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let skip = |test, k, jt, jf| sock_filter { jt, jf, ..step(BPF_JMP | test, k) };
    let [length, magic, version] = [0, 1, 2].map(|sink| step(BPF_RET, LANES as u32 + sink));
    let wanted = u32::from_be_bytes(MAGIC);
    let sinks = [
        step(BPF_LD | BPF_LEN, 0),
        skip(BPF_JGE, MIN_LEN as u32, 1, 0),
        length,
        step(BPF_LD | BPF_ABS, 0),
        skip(BPF_JEQ, wanted, 4, 0),
        step(BPF_ALU | BPF_RSH, 8),
        skip(BPF_JEQ, wanted >> 8, 1, 0),
        magic,
        version,
    ];
    let by_number = [
        step(BPF_LD | BPF_ABS, SENDER_AT as u32),
        step(BPF_ALU | BPF_XOR, salt),
        step(BPF_ALU | BPF_MUL, GOLDEN_RATIO),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_ALU | BPF_RSH, 16),
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
        step(BPF_ALU | BPF_MUL, GOLDEN_RATIO),
        step(BPF_ALU | BPF_RSH, u32::BITS - LONE_LANES.ilog2()),
        step(BPF_RET | BPF_A, 0),
    ];
    let in_turn = |first: usize| {
        [
            step(BPF_LD | BPF_B | BPF_ABS, SEQUENCE_AT as u32),
            step(BPF_ALU | BPF_MOD, TURNS as u32),
            step(BPF_ALU | BPF_ADD, first as u32),
            step(BPF_RET | BPF_A, 0),
        ]
    };
    let (news, rest) = (in_turn(LONE_LANES), in_turn(WAKING_LANES));
    [
        &sinks[..],
        &[step(BPF_LD | BPF_B | BPF_ABS, FLAGS_AT as u32)],
        &[skip(BPF_JSET, FROM_COLLECTOR.into(), by_number.len() as u8, 0)],
        &by_number,
        &[skip(BPF_JSET, URGENT.into(), 0, news.len() as u8)],
        &news,
        &rest,
    ]
    .concat()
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
        [&MAGIC[..], &[FROM_COLLECTOR | flags], &[0; MIN_LEN - 5]].concat()
    }

    #[test]
    fn the_kernel_drops_junk_by_reason_and_news_wakes_the_reader() {
        let port = Arc::new(bind("127.0.0.1:0".parse().unwrap(), 0).unwrap());
        let (forward, taken) = mpsc::channel();
        let hour = Duration::from_secs(3600);
        let rhythm = Rhythm { waking_lanes: WAKING_LANES, gather: Duration::ZERO, step: hour, longest: 1400 };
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
        [0, URGENT].into_iter().for_each(|flags| _ = send(&lookalike(flags)));
        assert_eq!(taken.recv_timeout(hour / 60), Ok(lookalike(URGENT)));
    }

    fn page(sender: u32, flags: u8, sequence: u8) -> Vec<u8> {
        let mut page = lookalike(0);
        page[SENDER_AT..][..4].copy_from_slice(&sender.to_le_bytes());
        (page[FLAGS_AT], page[SEQUENCE_AT]) = (flags, sequence);
        page
    }

    /// A sender's pages of both kinds, in every turn.
    fn pages(sender: u32, from: u8) -> impl Iterator<Item = Vec<u8>> + Clone {
        let turns = move |flags| (0..TURNS as u8).map(move |turn| page(sender, from | flags, turn));
        [0, URGENT].into_iter().flat_map(turns)
    }

    /// The pages that are lost behind so many of each kind of spam that a lane cannot hold them. Nothing is read
    /// until all is sent, so no thread's speed matters.
    fn crowded_out(salt: u32, spam: impl Iterator<Item = Vec<u8>>, honest: &[Vec<u8>]) -> BTreeSet<Vec<u8>> {
        let port = Arc::new(bind("127.0.0.1:0".parse().unwrap(), salt).unwrap());
        let (socket, mut sent) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
        let mut send = |datagram: &[u8]| {
            socket.send_to(datagram, port.address()).unwrap();
            sent += 1;
        };
        spam.map(|page| [page, vec![0; 1000]].concat()).for_each(|long| (0..4000).for_each(|_| send(&long)));
        assert!(port.overflowed() > 0, "the spam filled no lane");
        honest.iter().for_each(|page| send(page));

        let (forward, taken) = mpsc::channel();
        let step = Duration::from_secs(3600);
        let rhythm = Rhythm { waking_lanes: LANES, gather: Duration::ZERO, step, longest: 1400 };
        floodwatch_udp::start(&port, rhythm, vec![Forward(forward)]).unwrap();
        let (mut lost, mut read): (BTreeSet<_>, _) = (honest.iter().cloned().collect(), 0);
        while read + port.overflowed() < sent {
            lost.remove(&taken.recv_timeout(step / 60).expect("each is read or counted as lost"));
            read += 1;
        }
        lost
    }

    #[test]
    fn a_spamming_vantage_overflows_only_its_own_lane() {
        let lone = (0..1000).map(|sender| page(sender, (sender % 2) as u8 * URGENT, (sender / 2) as u8));
        let honest: Vec<_> = lone.chain((0..20).flat_map(|sender| pages(sender, FROM_COLLECTOR))).collect();
        let lost = [0x5eed, 0xface_0ff5].map(|salt| crowded_out(salt, pages(5, 0), &honest));
        for lost in &lost {
            assert!(lost.iter().all(|page| page[FLAGS_AT] & FROM_COLLECTOR == 0), "a collector lost a page");
            assert!(lost.len() < 100, "{} of 1,000 lone vantages were crowded out", lost.len());
        }
        assert!(lost[0].intersection(&lost[1]).count() < 20, "it has the same neighbours at two judges");
    }

    #[test]
    fn junk_that_fills_a_lane_costs_each_collector_only_its_pages_in_that_lane() {
        let honest: Vec<_> = (0..100).flat_map(|sender| pages(sender, FROM_COLLECTOR)).collect();
        for aim in pages(0, FROM_COLLECTOR) {
            let lane = |page: &[u8]| (page[FLAGS_AT], page[SEQUENCE_AT]);
            let lost = crowded_out(0, [aim.clone()].into_iter(), &honest);
            assert!(lost.iter().all(|page| lane(page) == lane(&aim)), "{:?}", lane(&aim));
        }
    }
}
