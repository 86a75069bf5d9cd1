//! Live capture, on interfaces in a private network. The test supplies the time.

use std::io::{self, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use floodwatch_model::counters::Counters;
use floodwatch_model::time::Mono;
use floodwatch_vantage::source::{Capture, Source};
use floodwatch_vantage::timeline::Timeline;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{AddressFamily, MsgFlags, SockFlag, SockType, sendto, socket};

use crate::{enter_private_network, ip, wait_for};

struct Watch {
    capture: Capture,
    timeline: Timeline,
    now: Mono,
}

impl Watch {
    fn new(interface: &str) -> Self {
        let now = Mono::default();
        Self { capture: Capture::open(interface).unwrap(), timeline: Timeline::new(now), now }
    }

    /// Reads everything that waits, and gives the slots of the next 100 ms.
    fn slots(&mut self) -> Vec<Option<Counters>> {
        let mut slots = Vec::new();
        for _ in 0..10 {
            self.now = self.now + Duration::from_millis(10);
            while self.capture.read(self.now, &mut self.timeline).unwrap() {}
            slots.extend(std::iter::from_fn(|| self.timeline.next_slot(self.now)).map(|slot| slot.counters));
        }
        slots
    }

    /// The packets, bytes, TCP packets and SYNs of the next 100 ms.
    fn sums(&mut self) -> [u64; 4] {
        let slots: Vec<_> = self.slots().into_iter().map(Option::unwrap).collect();
        let sum = |field: fn(&Counters) -> u64| slots.iter().map(field).sum::<u64>();
        [sum(|it| it.packets), sum(|it| it.bytes), sum(|it| it.tcp), sum(|it| it.syn)]
    }

    fn wait_until(&mut self, watching: bool) {
        wait_for("the link's state", || (self.slots().last()?.is_some() == watching).then_some(()));
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_overflowing_capture_counts_what_it_dropped() {
    enter_private_network();
    let mut watch = Watch::new("lo");
    watch.wait_until(true);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for sent in [100, 100_000] {
        for _ in 0..sent {
            socket.send_to(&[0; 958], socket.local_addr().unwrap()).unwrap();
        }
        let slots: Vec<_> = watch.slots().into_iter().map(Option::unwrap).collect();
        let sum = |field: fn(&Counters) -> u64| slots.iter().map(field).sum::<u64>();
        assert_eq!([sum(|it| it.packets), sum(|it| it.udp), sum(|it| it.bytes)], [sent, sent, 1000 * sent]);
        let overflowed = sent > 100;
        assert_eq!(
            (sum(|it| it.samples) < sent, watch.capture.take_drops().is_some()),
            (overflowed, overflowed)
        );
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_link_that_is_down_or_gone_is_unknown_until_it_returns() {
    enter_private_network();
    let create =
        || ["link add name near type veth peer name far", "link set near up", "link set far up"].map(ip);
    create();
    let mut watch = Watch::new("near");
    watch.wait_until(true);
    ip("link set far down");
    watch.wait_until(false);
    ip("link delete near");
    assert!(watch.slots().iter().all(Option::is_none));
    create();
    watch.wait_until(true);

    ip("address add 192.0.2.1/24 dev far");
    ip("neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev far");
    UdpSocket::bind("192.0.2.1:0").unwrap().send_to(&[], "192.0.2.2:9").unwrap();
    wait_for("the packet", || watch.slots().into_iter().flatten().find(|counters| counters.udp == 1));
}

/// Loopback passes a sender's large segments on uncut, in the form that receive offload gives them.
#[test]
#[ignore = "needs root and iproute2"]
fn merged_segments_count_as_the_packets_on_the_wire() {
    const SENT: u64 = 200_000;
    const HEADERS: u64 = 66;
    enter_private_network();
    ip("link set lo mtu 1500");
    let mut watch = Watch::new("lo");
    watch.wait_until(true);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let sending = thread::spawn(move || sender.write_all(&[0; SENT as usize]).unwrap());
    let (mut receiver, _) = listener.accept().unwrap();
    assert_eq!(io::copy(&mut receiver, &mut io::sink()).unwrap(), SENT);
    sending.join().unwrap();

    let [packets, bytes, tcp, _] = watch.sums();
    assert!(tcp == packets && packets >= SENT / (1514 - HEADERS), "{tcp} of {packets}");
    assert!(bytes + packets >= SENT + packets * HEADERS && bytes <= packets * 1514, "{bytes} in {packets}");
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_syn_is_seen_behind_any_number_of_vlan_tags() {
    const SYN: [&[u8]; 3] = [
        &[8, 0, 0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0],
        &[192, 0, 2, 1, 203, 0, 113, 9],
        &[156, 64, 1, 187, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 4, 0, 0, 0, 0, 0],
    ];
    enter_private_network();
    let mut watch = Watch::new("lo");
    watch.wait_until(true);
    let wire = socket(AddressFamily::Packet, SockType::Raw, SockFlag::empty(), None).unwrap();
    let mut loopback = getifaddrs().unwrap().filter(|found| found.interface_name == "lo");
    let link = loopback.find_map(|found| found.address?.as_link_addr().copied()).unwrap();
    for tags in [&[][..], &[0x81, 0, 0, 7], &[0x88, 0xa8, 0, 7, 0x81, 0, 0, 9]] {
        let frame = [&[2; 12], tags, &SYN.concat()].concat();
        sendto(wire.as_raw_fd(), &frame, &link, MsgFlags::empty()).unwrap();
        let [packets, _, tcp, syn] = watch.sums();
        assert_eq!([packets, tcp, syn], [1; 3], "behind {tags:x?}");
    }
}
