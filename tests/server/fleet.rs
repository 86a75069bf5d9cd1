//! Stands in for the vantages of r0: the reporter that ships, on made-up samples.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use floodwatch_collector::tracking::{CellPlan, Collector, Plan};
use floodwatch_collector::{Reporter, Setup};
use floodwatch_daemon::{Pipeline, pipeline};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::LinkReport;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::note::Note;
use floodwatch_model::wire::{self, CellTag, Envelope, Header, Kind};
use floodwatch_victims::Prefixes;

use crate::cluster::Cluster;
use crate::support::link_page;

pub const VICTIM: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 77);
const VANTAGES: u32 = 20;
const STEP: Duration = Duration::from_millis(10);
const SAMPLING: u32 = 1000;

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
    Header {
        kind: Kind::Links,
        cell,
        stamp,
        sequence,
        is_urgent: false,
        asks_for_note: true,
        is_claiming: false,
    }
}

/// A page in which one vantage is calm.
pub fn calm_page(header: Header, key: &SenderKey, vantage: u32) -> Vec<u8> {
    link_page(header, key, VantageId(vantage), LinkReport::Voting { anomalous: 0, scores: 0 })
}

/// A second has a thousand samples of downloads to many hosts, and in a flood four thousand SYNs.
fn traffic(span: Duration, is_flooded: bool, random: &mut u32) -> Vec<Sample> {
    let count = span.as_millis().min(1000) as usize;
    let sample = |k| {
        *random = random.wrapping_mul(747_796_405).wrapping_add(2_891_336_453);
        let to = |address: Ipv4Addr| Sample::destination_of(IpAddr::V4(address));
        let download = Sample {
            destination: to(Ipv4Addr::from_bits(10 << 24 | *random >> 12)),
            source: Sample::ipv4(random.rotate_left(13)),
            weight: SAMPLING,
            length: 1400,
            source_port: 443,
            destination_port: (*random >> 8) as u16,
            protocol: Sample::TCP,
            flags: Sample::ACK,
            ..Sample::default()
        };
        let source_port = download.destination_port;
        let syn = Sample {
            destination: to(VICTIM),
            length: 64,
            source_port,
            destination_port: 80,
            flags: Sample::SYN,
            ..download
        };
        if is_flooded && k % 5 > 0 { syn } else { download }
    };
    (0..if is_flooded { 5 * count } else { count }).map(sample).collect()
}

enum Vantage {
    Claims(Box<Reporter>),
    Runs(Box<Collector>),
}

impl Vantage {
    fn new(topology: &Topology, key: SenderKey, number: u32) -> Self {
        let (routers, roster, seed) = (vec![VantageId(number)], VANTAGES as usize, number.into());
        let (tolerance, budget, tag) = (topology.tolerance(), topology.budget(), CellTag::default());
        if pipeline() == Pipeline::Claims {
            let prefixes = Prefixes::new(topology.prefixes()).into();
            return Self::Claims(
                Reporter::new(Setup { key, cell: tag, routers, roster, tolerance, prefixes, budget, seed })
                    .into(),
            );
        }
        let (id, exports) = (topology.cell_id(&topology.cells()[0].name), vec![Default::default()]);
        let plan = Plan {
            version: topology.version(),
            key,
            budget,
            tolerance,
            prefixes: topology.prefixes().clone(),
            tunnel_ends: Arc::default(),
            reading_threads: 1,
            cells: vec![CellPlan { id, tag, region: None, roster, routers, exports, judges: vec![0] }],
        };
        Self::Runs(
            Collector::new(&plan, Now { wall: SystemTime::now().into(), mono: Mono::default() }, seed).into(),
        )
    }

    fn on_delivery(&mut self, delivery: &Delivery) {
        match self {
            Self::Claims(reporter) => reporter.on_delivery(0, delivery),
            Self::Runs(collector) => collector.on_counted(0, 0, delivery, None),
        }
    }

    fn on_answer(&mut self, now: Now, datagram: &[u8]) {
        match self {
            Self::Claims(reporter) => _ = reporter.on_note(now, datagram),
            Self::Runs(collector) => _ = collector.on_answer(now, datagram),
        }
    }

    fn poll(&mut self, now: Now, send: impl Fn(&[u8])) {
        match self {
            Self::Claims(reporter) => reporter.poll(now, |_| Ok(now.mono), send),
            Self::Runs(collector) => collector.poll(now, |_, page| send(page)),
        }
    }
}

impl Fleet {
    /// The packets a second of its flood.
    pub const FLOOD_PPS: u64 = 4000 * (SAMPLING * VANTAGES) as u64;

    pub fn start(cluster: &Cluster) -> Self {
        let topology = cluster.deployment.topology();
        let vantage = |number| {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).unwrap();
            (Vantage::new(topology, key(cluster, number), number), socket, key(cluster, number))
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
                    vantage.on_delivery(&Delivery { from, to, samples, is_slow: false });
                    while let Ok((len, judge)) = socket.recv_from(&mut buffer) {
                        let answer = Envelope::parse(&buffer[..len]).unwrap();
                        if answer.header.kind == Kind::Note {
                            let note = Note::read(answer.open(key).unwrap()).unwrap();
                            shared.told_to_relearn_by.extend(note.relearn.map(|_| judge));
                        }
                        vantage.on_answer(now, &buffer[..len]);
                    }
                    vantage.poll(now, |page| judges.iter().for_each(|judge| _ = socket.send_to(page, judge)));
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
