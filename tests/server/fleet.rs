//! Stands in for the vantages of r0: the reporter that ships, on made-up samples.

use std::collections::HashSet;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::{LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{self, CellTag, Envelope, Header, Kind};

use crate::cluster::Cluster;
pub use crate::support::vantage::VICTIM;
use crate::support::vantage::{SAMPLING, VANTAGES, collector, link_page, traffic};

const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Shared {
    is_flooded: bool,
    is_first_flooded: bool,
    /// The judges whose notes have carried an order to relearn.
    told_to_relearn_by: HashSet<SocketAddr>,
}

/// Stops when dropped.
pub struct Fleet(Arc<Mutex<Shared>>);

pub fn judges(cluster: &Cluster) -> Vec<SocketAddr> {
    cluster.deployment.cluster().servers.iter().map(|server| server.reports.listen()).collect()
}

pub fn key(cluster: &Cluster, vantage: u32) -> SenderKey {
    cluster.deployment.fleet_secret().key(VantageId(vantage), 0).into()
}

pub fn header_now(sequence: u32) -> Header {
    let (cell, stamp) = (CellTag::default(), SystemTime::now().into());
    Header { kind: Kind::Links, cell, stamp, sequence, is_urgent: false, asks_for_note: true }
}

/// A page in which one vantage is calm.
pub fn calm_page(header: Header, key: &SenderKey, vantage: u32) -> Vec<u8> {
    link_page(
        header,
        key,
        VantageId(vantage),
        LinkReport::Voting { anomalous: 0, scores: 0, rises: [Rise::NONE; 2] },
    )
}

impl Fleet {
    /// The packets a second of its flood.
    pub const FLOOD_PPS: u64 = 4000 * (SAMPLING * VANTAGES) as u64;

    pub fn start(cluster: &Cluster) -> Self {
        let topology = cluster.deployment.topology();
        let vantage = |number| {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).unwrap();
            (collector(topology, key(cluster, number), number), socket, key(cluster, number))
        };
        let (mut vantages, judges): (Vec<_>, _) = ((1..=VANTAGES).map(vantage).collect(), judges(cluster));
        let fleet = Self(Arc::default());
        let (shared, started) = (Arc::downgrade(&fleet.0), Instant::now());
        thread::spawn(move || {
            let (mut from, mut random, mut buffer) = (Mono::default(), 1, [0; wire::MAX_LEN]);
            while let Some(shared) = shared.upgrade() {
                let to = Mono(Duration::from_millis(started.elapsed().as_millis() as u64));
                let (now, mut shared) =
                    (Now { wall: SystemTime::now().into(), mono: to }, shared.lock().unwrap());
                for (place, (vantage, socket, key)) in vantages.iter_mut().enumerate() {
                    let is_flooded = shared.is_flooded || shared.is_first_flooded && place == 0;
                    let samples = &traffic(to.since(from), is_flooded, &mut random);
                    vantage.on_counted(0, &[(0, Delivery { from, to, samples, is_slow: false }, None)]);
                    while let Ok((len, judge)) = socket.recv_from(&mut buffer) {
                        let answer = Envelope::parse(&buffer[..len]).unwrap();
                        if answer.header.kind == Kind::Note {
                            let note = Note::read(answer.open(key, &mut [0; _]).unwrap()).unwrap();
                            shared.told_to_relearn_by.extend(note.relearn.map(|_| judge));
                        }
                        let place = judges.iter().position(|&it| it == judge).unwrap();
                        _ = vantage.on_answer(now, place, &buffer[..len]);
                    }
                    vantage.poll(now, |to: &[usize], page: &[u8]| {
                        to.iter().for_each(|&judge| _ = socket.send_to(page, judges[judge]))
                    });
                }
                drop(shared);
                from = to;
                thread::sleep(STEP);
            }
        });
        fleet
    }

    /// Through vantage 1 alone.
    pub fn flood_one(&self, is_flooded: bool) {
        self.0.lock().unwrap().is_first_flooded = is_flooded;
    }

    pub fn flood(&self, is_flooded: bool) {
        self.0.lock().unwrap().is_flooded = is_flooded;
    }

    pub fn told_to_relearn_by(&self) -> HashSet<SocketAddr> {
        self.0.lock().unwrap().told_to_relearn_by.clone()
    }
}
