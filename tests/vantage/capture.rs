//! Live capture, on interfaces in a private network.

use std::io::{self, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::thread;

use floodwatch_collector::capture::Capture;
use floodwatch_flow::TunnelEnds;
use floodwatch_model::sample::Sample;
use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{AddressFamily, MsgFlags, SockFlag, SockType, sendto, socket};

use crate::{enter_private_network, ip, wait_for};

struct Watch {
    capture: Capture,
    samples: Vec<Sample>,
    dropped: u64,
}

impl Watch {
    fn new(interface: &str) -> Self {
        let capture = Capture::open(interface, TunnelEnds::new([]).into()).unwrap();
        Self { capture, samples: Vec::new(), dropped: 0 }
    }

    /// Reads everything that waits, and says whether the interface is watched.
    fn read(&mut self) -> bool {
        (self.samples, self.dropped) = (Vec::new(), 0);
        while let Some(captured) = self.capture.read().unwrap() {
            self.samples.extend(captured.samples);
            self.dropped += captured.dropped;
            if captured.is_drained {
                return true;
            }
        }
        false
    }

    fn count(&self, each: impl Fn(&Sample) -> u16) -> u64 {
        self.samples.iter().map(|sample| u64::from(sample.weight) * u64::from(each(sample))).sum()
    }

    /// The packets, bytes, TCP packets and SYNs that wait.
    fn sums(&mut self) -> [u64; 4] {
        assert!(self.read());
        let tcp = self.count(|it| (it.protocol == Sample::TCP).into());
        [
            self.count(|_| 1),
            self.count(|it| it.length),
            tcp,
            self.count(|it| (it.flags == Sample::SYN).into()),
        ]
    }

    fn wait_until(&mut self, watching: bool) {
        wait_for("the link's state", || (self.read() == watching).then_some(()));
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
        let ([packets, bytes, ..], udp) =
            (watch.sums(), watch.count(|it| (it.protocol == Sample::UDP).into()));
        assert_eq!([packets, udp, bytes], [sent, sent, 1004 * sent], "with each frame's checksum");
        let overflowed = sent > 100;
        assert_eq!(((watch.samples.len() as u64) < sent, watch.dropped > 0), (overflowed, overflowed));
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
    assert!(!watch.read());
    create();
    watch.wait_until(true);

    ip("address add 192.0.2.1/24 dev far");
    ip("neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev far");
    UdpSocket::bind("192.0.2.1:0").unwrap().send_to(&[], "192.0.2.2:9").unwrap();
    wait_for("the packet", || {
        (watch.read() && watch.count(|it| (it.protocol == Sample::UDP).into()) == 1).then_some(())
    });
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
    assert!(bytes + packets >= SENT + packets * HEADERS && bytes <= packets * 1518, "{bytes} in {packets}");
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
