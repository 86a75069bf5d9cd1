//! This server's judges, each behind its own lock, and what the node has told them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use floodwatch_judge::{Assignment, Authenticator, RegionJudge};
use floodwatch_model::attack::Recorded;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::link::Alarm;
use floodwatch_model::names::{CellName, RegionName, ServerName};
use floodwatch_model::time::Now;
use floodwatch_model::topology::Topology;
use ipnet::IpNet;
use parking_lot::Mutex;

/// From the node. A reader carries it out at its next step, since the node must never wait for a judge.
pub enum Order {
    Relearn { cell: CellName, is_forced: bool },
    Recorded(RegionName, Recorded),
    Alarm(RegionName, Alarm),
    Topology(Arc<Topology>),
}

pub struct Judges {
    server: ServerName,
    secret: FleetSecret,
    pub authenticator: Authenticator,
    /// In the authenticator's order.
    pub regions: Vec<Mutex<RegionJudge>>,
    /// For the judges that a new topology brings.
    told: HashMap<RegionName, Told>,
}

#[derive(Default)]
struct Told {
    alarm: Option<Alarm>,
    open: BTreeMap<IpNet, Recorded>,
}

impl Judges {
    pub fn new(topology: &Topology, server: &ServerName, secret: &FleetSecret) -> Self {
        let (server, secret, authenticator) =
            (server.clone(), secret.clone(), Authenticator::new(&[], secret));
        let mut judges = Self { server, secret, authenticator, regions: Vec::new(), told: HashMap::new() };
        judges.assign(topology);
        judges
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
            Order::Topology(topology) => self.assign(&topology),
        }
    }

    fn judge_of(&mut self, region: &RegionName) -> Option<&mut RegionJudge> {
        self.regions.iter_mut().map(Mutex::get_mut).find(|judge| judge.assignment().region == *region)
    }

    fn assign(&mut self, topology: &Topology) {
        let assignments = Assignment::all(topology, &self.server);
        self.authenticator = Authenticator::new(&assignments, &self.secret);
        let mut old: Vec<_> = self.regions.drain(..).map(Mutex::into_inner).collect();
        for assignment in assignments {
            let judge = match old.iter().position(|judge| *judge.assignment() == assignment) {
                Some(same) => old.swap_remove(same),
                None => {
                    let told = self.told.entry(assignment.region.clone()).or_default();
                    let mut judge = RegionJudge::new(assignment);
                    told.open.values().for_each(|recorded| judge.on_recorded(recorded));
                    told.alarm.into_iter().for_each(|alarm| judge.set_alarm(alarm));
                    judge
                }
            };
            self.regions.push(Mutex::new(judge));
        }
    }
}
