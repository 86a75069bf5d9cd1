//! Stands in for one of twenty lone vantages: the core that ships, on made-up samples.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use floodwatch_collector::tracking::{CellPlan, Collector, Plan};
use floodwatch_model::keys::SenderKey;
use floodwatch_model::link::LinkReport;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Mono, Now};
use floodwatch_model::topology::Topology;
use floodwatch_model::wire::calm::Calm;
use floodwatch_model::wire::{self, CellTag, Header};

pub const VICTIM: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 77);
pub const VANTAGES: u32 = 20;
pub const SAMPLING: u32 = 1000;

/// A lone vantage's page with one report.
pub fn link_page(header: Header, key: &SenderKey, vantage: VantageId, report: LinkReport) -> Vec<u8> {
    let head = Calm::Relayed { age_ms: 0 }.write(&mut [0; _]).to_vec();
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

pub fn collector(topology: &Topology, key: SenderKey, number: u32) -> Collector {
    let cell = CellPlan {
        id: topology.cell_id(&topology.cells()[0].name),
        tag: CellTag::default(),
        region: None,
        roster: VANTAGES as usize,
        routers: vec![VantageId(number)],
        exports: vec![Default::default()],
        judges: (0..topology.servers().len()).collect(),
    };
    let plan = Plan {
        version: topology.version(),
        key,
        budget: topology.budget(),
        tolerance: topology.tolerance(),
        prefixes: topology.prefixes().clone(),
        expected: Default::default(),
        tunnel_ends: Arc::default(),
        ring_bytes: None,
        lockstep_seed: None,
        threads: Default::default(),
        cells: vec![cell],
    };
    Collector::new(&plan, Now { wall: SystemTime::now().into(), mono: Mono::default() }, number.into())
}
