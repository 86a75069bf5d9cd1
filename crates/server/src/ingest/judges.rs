//! This server's judges, each behind its own lock, and what the node has told them.

use std::collections::{BTreeMap, HashMap};
use std::mem;

use floodwatch_config::ServerConfig;
use floodwatch_judge::{Assignment, Authenticator, RegionJudge};
use floodwatch_model::attack::Recorded;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName};
use floodwatch_model::time::Now;
use ipnet::IpNet;
use parking_lot::Mutex;

/// From the node. A reader carries it out at its next step, since the node must never wait for a judge.
pub enum Order {
    Relearn { cell: CellName, is_forced: bool },
    Recorded(RegionName, Recorded),
    Alarm(RegionName, Alarm),
}

pub struct Judges {
    pub authenticator: Authenticator,
    /// In the authenticator's order.
    pub regions: Vec<Mutex<RegionJudge>>,
    /// For the judges that a new revision brings.
    told: HashMap<RegionName, Told>,
}

#[derive(Default)]
struct Told {
    alarm: Option<Alarm>,
    open: BTreeMap<IpNet, Recorded>,
}

impl Judges {
    pub fn new(config: &ServerConfig) -> Self {
        let assignments = Assignment::all(&config.topology, &config.name);
        let authenticator = Authenticator::new(&assignments, &config.fleet_secret);
        let regions = assignments.into_iter().map(RegionJudge::new).map(Mutex::new).collect();
        Self { authenticator, regions, told: HashMap::new() }
    }

    pub fn obey(&mut self, now: Now, order: Order) {
        match order {
            Order::Relearn { cell, is_forced } => {
                self.regions.iter_mut().for_each(|judge| judge.get_mut().relearn(now, &cell, is_forced))
            }
            Order::Recorded(region, recorded) => {
                self.judge_of(&region).into_iter().for_each(|judge| judge.on_recorded(&recorded));
                let open = &mut self.told.entry(region).or_default().open;
                match &recorded {
                    Recorded::Open(flood) => open.extend(flood.victim.map(|victim| (victim, recorded))),
                    Recorded::Ended { victim, .. } => _ = open.remove(victim),
                }
            }
            Order::Alarm(region, alarm) => {
                self.judge_of(&region).into_iter().for_each(|judge| judge.set_alarm(alarm));
                self.told.entry(region).or_default().alarm = Some(alarm);
            }
        }
    }

    fn judge_of(&mut self, region: &RegionName) -> Option<&mut RegionJudge> {
        self.regions.iter_mut().map(Mutex::get_mut).find(|judge| judge.assignment().region == *region)
    }

    /// Takes the place of `old`. A region whose cells, senders and prefixes are the same keeps its judge.
    pub fn take_over(&mut self, old: &mut Self) {
        self.told = mem::take(&mut old.told);
        for judge in self.regions.iter_mut().map(Mutex::get_mut) {
            let region = judge.assignment().region.clone();
            match old.judge_of(&region).filter(|old| old.assignment() == judge.assignment()) {
                Some(same) => mem::swap(judge, same),
                None => {
                    let told = self.told.entry(region).or_default();
                    told.open.values().for_each(|recorded| judge.on_recorded(recorded));
                    told.alarm.into_iter().for_each(|alarm| judge.set_alarm(alarm));
                }
            }
        }
    }
}
