//! Live capture, on interfaces in a private network. The test supplies the time.

use std::net::UdpSocket;
use std::time::Duration;

use floodwatch_model::counters::Counters;
use floodwatch_model::time::Mono;
use floodwatch_vantage::source::{Capture, Source};
use floodwatch_vantage::timeline::Timeline;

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
