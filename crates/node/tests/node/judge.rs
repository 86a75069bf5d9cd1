//! Stands in for one server's judges. Region `east` has the cells `e1` and `e2`, and `west` has `w1`.

use std::collections::BTreeMap;

use floodwatch_model::attack::{
    Basis, Calm, CellSize, Entrance, Flood, Hold, Rate, Recorded, Vector, VictimNews, Vouch,
};
use floodwatch_model::finding::Finding;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, UnixMs};
use floodwatch_model::verdict::{Evidence, FloodKind, Ruling};
use floodwatch_model::wire::CellTag;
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

pub fn flood(victim: IpNet, pps: u64, now: UnixMs) -> Flood {
    let rate = Rate { pps, bps: 512 * pps };
    let entrance = |vantage| Entrance { vantage: VantageId(vantage), pps: pps / 2, bps: rate.bps / 2 };
    Flood {
        victim: Some(victim),
        customer: Some("acme".into()),
        vectors: vec![Vector::Syn],
        source_ports: Vec::new(),
        basis: Basis::Guard,
        routers: 2,
        entrances: vec![entrance(7), entrance(8)],
        rate,
        cells: Vec::new(),
        is_slow: false,
        since: now,
        seen: now,
    }
}

#[derive(Clone, Debug, Default)]
pub struct Judge {
    /// The ruling on each cell that it hears, and since when.
    pub links: BTreeMap<&'static str, (Ruling, UnixMs)>,
    /// What it sees in `east`.
    pub floods: BTreeMap<IpNet, Flood>,
    /// The open attacks, and when it last saw each one's flood.
    pub open: BTreeMap<IpNet, UnixMs>,
    began: BTreeMap<IpNet, UnixMs>,
    /// The victims whose floods it has seen since its start, and when it last did.
    pub seen: BTreeMap<IpNet, UnixMs>,
    pub alarm: Option<Alarm>,
    /// Whether it hears too little to find any victim calm.
    pub is_deaf: bool,
    /// Whether it keeps a sighting that is stamped ahead, as the real one does.
    pub holds_stamps: bool,
    /// The cell whose silent witnesses hold its open attacks, and the one that it hears whole.
    pub held_by: Option<&'static str>,
    pub hears: Option<&'static str>,
    /// Whether its calm is only that it has given up waiting.
    pub has_lapsed: bool,
}

impl Judge {
    pub fn on_recorded(&mut self, now: UnixMs, recorded: Recorded) {
        match recorded {
            Recorded::Open(flood) => {
                let seen = self.seen.get(&flood.victim.unwrap()).filter(|&&seen| seen >= flood.since);
                self.open.entry(flood.victim.unwrap()).or_insert(seen.copied().unwrap_or(now));
                self.began.insert(flood.victim.unwrap(), flood.since);
            }
            Recorded::Ended { victim, .. } => _ = self.open.remove(&victim),
        }
    }

    pub fn findings(&self, now: UnixMs) -> Vec<Finding> {
        let finding = |(&cell, &(ruling, since)): (&&str, &(Ruling, UnixMs))| {
            let (kind, witnesses) =
                if ruling == Ruling::Attack { (Some(FloodKind::Udp), 90) } else { (None, 0) };
            let evidence = Evidence { kind, witnesses, heard: 98, roster: 100, ..Evidence::default() };
            let (region, cell, since) = (region_of(cell), cell.parse().unwrap(), since.min(now));
            Finding { region, cell, ruling, since, seen: now, valid_until: now + LEASE, evidence }
        };
        self.links.iter().map(finding).collect()
    }

    /// Unrecorded floods in each tick, and the rest twice a second.
    pub fn news(&mut self, now: UnixMs, tick: u64) -> VictimNews {
        let mut news = VictimNews {
            region: east(),
            floods: Vec::new(),
            calms: Vec::new(),
            holds: Vec::new(),
            unconfirmed: None,
        };
        for (victim, flood) in &self.floods {
            self.seen.insert(*victim, now);
            let is_open = self.open.get_mut(victim).map(|seen| *seen = now).is_some();
            if !is_open || tick.is_multiple_of(10) {
                let cells = flood.cells.iter().map(|&cell| CellSize { seen: now, ..cell }).collect();
                news.floods.push(Flood { seen: now, since: flood.since.min(now), cells, ..flood.clone() });
            }
        }
        for (&victim, since) in &mut self.open {
            let began = self.began[&victim];
            if *since > now && self.holds_stamps {
                news.calms.push(Calm {
                    victim,
                    began,
                    since: now,
                    was_seen: true,
                    seen: now,
                    vouches: Vec::new(),
                    is_lapsed: false,
                });
                continue;
            }
            *since = now.min(*since);
            let tag = |cell: &str| CellTag::of(&cell.parse().unwrap());
            if let Some(cell) = self.held_by {
                news.holds.push(Hold { victim, began, cell: tag(cell), carried: Some(*since) });
                continue;
            }
            if !self.is_deaf && now >= *since + CALM_BEFORE_CLEAR {
                news.calms.push(Calm {
                    victim,
                    began,
                    since: *since,
                    was_seen: self.seen.contains_key(&victim),
                    seen: now,
                    vouches: self.hears.iter().map(|cell| Vouch { cell: tag(cell), watched: None }).collect(),
                    is_lapsed: self.has_lapsed,
                });
            }
        }
        news
    }
}
