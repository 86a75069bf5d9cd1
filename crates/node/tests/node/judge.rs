//! Stands in for one server's judges. Region `east` has the cells `e1` and `e2`, and `west` has `w1`.

use std::collections::BTreeMap;

use floodwatch_model::attack::{Entrance, Rate, Vector};
use floodwatch_model::finding::Finding;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{LEASE, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use ipnet::IpNet;

pub const CELLS: [&str; 3] = ["e1", "e2", "w1"];

pub fn east() -> RegionName {
    "east".parse().unwrap()
}

pub fn region_of(cell: &str) -> RegionName {
    if cell.starts_with('e') { east() } else { "west".parse().unwrap() }
}

pub fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

/// A flood as a test states it.
#[derive(Clone, Debug)]
pub struct Flood {
    pub vectors: Vec<Vector>,
    pub source_ports: Vec<u16>,
    pub routers: u32,
    pub entrances: Vec<Entrance>,
    pub rate: Rate,
    /// Its parts, if it enters through several cells.
    pub cells: Vec<CellSize>,
    pub is_slow: bool,
    pub since: UnixMs,
}

#[derive(Clone, Copy, Debug)]
pub struct CellSize {
    /// One of its routers.
    pub cell: VantageId,
    pub rate: Rate,
}

pub fn flood(pps: u64, now: UnixMs) -> Flood {
    let rate = Rate { pps, bps: 512 * pps };
    let entrance = |vantage| Entrance { vantage: VantageId(vantage), pps: pps / 2, bps: rate.bps / 2 };
    Flood {
        vectors: vec![Vector::Syn],
        source_ports: Vec::new(),
        routers: 2,
        entrances: vec![entrance(7), entrance(8)],
        rate,
        cells: Vec::new(),
        is_slow: false,
        since: now,
    }
}

#[derive(Clone, Debug, Default)]
pub struct Judge {
    /// The ruling on each cell that it hears, and since when.
    pub links: BTreeMap<&'static str, (Ruling, UnixMs)>,
    /// What it sees in `east`.
    pub floods: BTreeMap<IpNet, Flood>,
    pub alarm: Option<Alarm>,
    /// Whether it hears too little to find any victim calm.
    pub is_deaf: bool,
    /// The cell whose silent witnesses hold its open attacks, and the one that it hears whole.
    pub held_by: Option<&'static str>,
    pub hears: Option<&'static str>,
}

impl Judge {
    pub fn findings(&self, now: UnixMs) -> Vec<Finding> {
        let finding = |(&cell, &(ruling, since)): (&&str, &(Ruling, UnixMs))| {
            let (kind, witnesses) =
                if ruling == Ruling::Attack { (Some(FloodKind::Udp), 90) } else { (None, 0) };
            let evidence = Evidence { kind, witnesses, heard: 98, roster: 100, ..Evidence::default() };
            let (region, cell, since) = (region_of(cell), cell.parse().unwrap(), since.min(now));
            Finding {
                region,
                cell,
                ruling,
                since,
                seen: now,
                valid_until: now + LEASE,
                evidence,
                normals: Vec::new(),
            }
        };
        self.links.iter().map(finding).collect()
    }
}
