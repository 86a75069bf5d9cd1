//! Stands in for one of twenty lone vantages: the core that ships, on made-up samples.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use floodwatch_collector::tracking::{CellPlan, Collector, Plan};
use floodwatch_collector::{Reporter, Setup};
use floodwatch_daemon::{Pipeline, pipeline};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::LinkReport;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::calm::Calm;
use floodwatch_model::wire::{self, CellTag, Header};
use floodwatch_victims::Prefixes;

pub const VICTIM: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 77);
pub const VANTAGES: u32 = 20;
pub const SAMPLING: u32 = 1000;

/// A lone vantage's page with one report, and with no key that has risen.
pub fn link_page(header: Header, key: &SenderKey, vantage: VantageId, report: LinkReport) -> Vec<u8> {
    let head = match pipeline() {
        Pipeline::Claims => Vec::new(),
        Pipeline::Runs => Calm::Forwarded { age_ms: 0, risen_ms: None }.write(&mut [0; _]).to_vec(),
    };
    let write = |body: &mut [u8]| {
        let (start, rest) = body.split_at_mut(head.len());
        start.copy_from_slice(&head);
        head.len() + wire::links::write(rest, &[vantage], |_| (Duration::ZERO, report))
    };
    header.seal(key, &mut [0; wire::MAX_LEN], write).to_vec()
}

/// A second has a thousand samples of downloads to many hosts, and in a flood four thousand SYNs.
pub fn traffic(span: Duration, is_flooded: bool, random: &mut u32) -> Vec<Sample> {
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

pub enum Vantage {
    Claims(Box<Reporter>),
    Runs(Box<Collector>),
}

impl Vantage {
    pub fn new(topology: &Topology, key: SenderKey, number: u32) -> Self {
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

    pub fn on_delivery(&mut self, delivery: &Delivery) {
        match self {
            Self::Claims(reporter) => reporter.on_delivery(0, delivery),
            Self::Runs(collector) => collector.on_counted(0, 0, delivery, None),
        }
    }

    pub fn on_answer(&mut self, now: Now, datagram: &[u8]) {
        match self {
            Self::Claims(reporter) => _ = reporter.on_note(now, datagram),
            Self::Runs(collector) => _ = collector.on_answer(now, datagram),
        }
    }

    pub fn poll(&mut self, now: Now, mut send: impl FnMut(&[u8])) {
        match self {
            Self::Claims(reporter) => reporter.poll(now, |_| Ok(now.mono), send),
            Self::Runs(collector) => collector.poll(now, |_, page| send(page)),
        }
    }
}
