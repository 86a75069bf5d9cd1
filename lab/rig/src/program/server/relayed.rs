//! A server's side of a relayed layout: an owner for each cell that no collector hears whole, and for each region's guards
//! that span cells. Their runs go to the server's own outbox.

mod group;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{self, Boot, Handover, Incarnation, JudgeId, RunIds, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::{CellTag, DropReason, Envelope, Kind};
use floodwatch_owner::{Charge, Findings};
use floodwatch_relay::Source;
use floodwatch_stream::chance::mix;
use floodwatch_tracker::{Duty, Roster};

use self::group::{Group, Setup};
use super::Files;
use crate::program::{Config, Machine, SECRET, Shell, sealed};

const SAVE_EVERY: Duration = Duration::from_secs(5);

/// A region, and one of its cells. None stands for the guards that span its cells.
type GroupKey = (RegionName, Option<CellId>);
pub(super) type Saved = BTreeMap<GroupKey, group::Saved>;

pub(super) struct Owners {
    groups: BTreeMap<GroupKey, Group>,
    boot: Boot,
    ids: RunIds,
    save_due: Mono,
    addresses: BTreeMap<Sender, Machine>,
    /// What owners that were given up have left, for the next poll.
    abandoned: Vec<(RegionName, Findings)>,
}

impl Owners {
    pub fn new(now: Mono, boot: u64) -> Self {
        let ids = RunIds::new(Incarnation { owner: run::Owner::Judge(JudgeId::default()), boot: Boot(boot) });
        Self {
            groups: BTreeMap::new(),
            boot: Boot(boot),
            ids,
            save_due: now + SAVE_EVERY,
            addresses: BTreeMap::new(),
            abandoned: Vec::new(),
        }
    }

    pub fn revise(&mut self, shell: &mut Shell, seed: u64) {
        let (mut former, config) = (std::mem::take(&mut self.groups), shell.config);
        let topology = &config.topology;
        for (key, cells, duty) in duties(config, shell.me) {
            let (senders, seed) = (senders(topology, &cells), mix(seed, self.groups.len() as u64 + 1));
            let mut routers = Vec::from_iter(cells.iter().flat_map(|it| &it.roster).map(|it| it.vantage));
            routers.sort();
            let saved = shell.disk.files::<Files>().baselines.get(&key);
            let charge = Charge {
                cell: key.1.unwrap_or_default(),
                roster: Roster { routers, tolerance: topology.tolerance() },
                duty,
                version: topology.revision(),
                prefixes: topology.prefixes().clone(),
                shards: 1,
                spread: None,
            };
            let source = |(name, routers): (_, Vec<_>)| {
                (name, Source { pages_per_s: config.relay_pages_per_s(&routers), routers })
            };
            let setup = Setup { charge, sources: senders.into_iter().map(source).collect(), seed };
            let group = match former.remove(&key) {
                Some(group) => group.revised(shell.now, setup),
                None => Group::start(shell.now, setup, self.ids.clone(), saved),
            };
            self.groups.insert(key, group);
        }
        self.abandoned
            .extend(former.into_iter().map(|((region, _), mut group)| (region, group.owner.abandon())));
    }

    /// `now` is by the servers' clock.
    pub fn on_page(
        &mut self,
        shell: &mut Shell,
        now: Now,
        arrived: Mono,
        from: Machine,
        page: &Envelope,
    ) -> Result<(), DropReason> {
        let (key, name) = (SECRET.sender_key(page.sender, page.generation), (page.sender, page.header.cell));
        let (body, written) =
            (page.open(&key)?, Mono(now.mono.0.saturating_sub(now.wall.since(page.header.stamp))));
        self.addresses.insert(page.sender, from);
        // Where a cell's owner and the guards' both take the page, the cell's answers.
        let mut answer = None;
        for group in self.groups.values_mut() {
            let Some(source) = group.source(name) else { continue };
            match page.header.kind {
                Kind::Recalled => group.on_recalled(source, body),
                _ => group
                    .receiver
                    .on_page(arrived, source, written, body, |ack| answer = Some(ack.to_vec()))?,
            }
        }
        answer
            .iter()
            .for_each(|ack| shell.answer(from, &sealed(&key, Kind::RelayAck, name.1, now.wall, ack)));
        Ok(())
    }

    pub fn on_handovers(&mut self, region: &RegionName, handovers: &[Handover]) {
        for ((_, cell), group) in self.groups.iter_mut().filter(|((own, _), _)| own == region) {
            let is_own = |it: &&Handover| cell.is_some() || matches!(it.group, GroupId::Guard(_));
            group.handovers.extend(handovers.iter().filter(is_own).cloned());
        }
    }

    pub fn set_maintenance(&mut self, out: &BTreeMap<VantageId, UnixMs>) {
        for group in self.groups.values_mut() {
            group.owner.update_maintenance(|own| *own = out.keys().copied().collect());
        }
    }

    /// Gives each owner a turn. `now` is by the servers' clock.
    pub fn weigh(&mut self, shell: &mut Shell, now: Now) -> Vec<TrackerNews> {
        let blank = |region: &RegionName, stamp| TrackerNews {
            region: region.clone(),
            boot: self.boot,
            stamp,
            runs: Vec::new(),
            sizes: Vec::new(),
            played_at_ms: None,
        };
        let mut all = Vec::new();
        for (region, findings) in self.abandoned.drain(..) {
            let runs = group::runs_of(findings).collect();
            all.push(TrackerNews { runs, ..blank(&region, UnixMs(0)) });
        }
        for ((region, _), group) in &mut self.groups {
            let mut news = blank(region, now.wall - now.mono.since(group.receiver.heard_until()));
            group.weigh(now, &mut news, |(sender, cell), recall| {
                let datagram = sealed(&SECRET.sender_key(sender, 0), Kind::Recall, cell, now.wall, recall);
                self.addresses.get(&sender).into_iter().for_each(|&to| shell.answer(to, &datagram));
            });
            all.push(news);
        }
        if now.mono >= self.save_due && !shell.config.are_disks_stuck {
            self.save_due = now.mono + SAVE_EVERY;
            let saved = self.groups.iter().filter_map(|(key, group)| Some((key.clone(), group.save(now)?)));
            shell.disk.files::<Files>().baselines.extend(saved);
        }
        all.retain(|news| !(news.runs.is_empty() && news.sizes.is_empty()));
        all
    }

    /// Calm links support a clear only as far as the owners have looked for victims.
    pub fn limit(&self, now: Now, mut finding: Finding) -> Option<Finding> {
        let own = self.groups.iter().filter(|((region, _), _)| *region == finding.region);
        for (_, group) in own.filter(|_| finding.ruling == Ruling::Clear) {
            let until =
                group.owner.calm_until().filter(|_| !group.holds_runs())?.min(group.receiver.heard_until());
            finding.valid_until = finding.valid_until.min(now.wall - now.mono.since(until) + LEASE);
        }
        Some(finding)
    }

    pub fn check_invariants(&self) {
        self.groups.values().flat_map(|group| &group.owner.tracker).for_each(|it| it.check_invariants());
    }
}

/// The owners that a server needs, each with its cells.
fn duties(config: &Config, me: Machine) -> Vec<(GroupKey, Vec<&Cell>, Duty)> {
    let (topology, mut duties) = (&config.topology, Vec::new());
    let is_judged = |cell: &&Cell| cell.judges.contains(config.name_of(me));
    for cell in topology.cells().iter().filter(is_judged) {
        let hears_part = |((sender, _), own): &(_, Vec<_>)| {
            matches!(sender, Sender::Vantage(_)) || own.len() < cell.roster.len()
        };
        if senders(topology, &[cell]).iter().any(hears_part) {
            duties.push((
                (cell.region.clone(), Some(topology.cell_id(&cell.name))),
                vec![cell],
                Duty::Decide,
            ));
        }
    }
    for region in topology.regions() {
        let joined = topology
            .cells()
            .iter()
            .filter(is_judged)
            .filter(|it| config.is_joined(topology.cell_id(&it.name)));
        let cells = Vec::from_iter(joined.filter(|cell| cell.region == *region));
        let homes = cells
            .iter()
            .flat_map(|cell| cell.roster.iter().map(|it| (it.vantage, topology.cell_id(&cell.name))));
        let duty = Duty::DecideGuards { cells: Arc::new(homes.collect()) };
        duties.extend((!cells.is_empty()).then_some(((region.clone(), None), cells, duty)));
    }
    duties
}

fn senders(topology: &Topology, cells: &[&Cell]) -> Vec<((Sender, CellTag), Vec<VantageId>)> {
    let is_asked_for = |cell: &Cell| cells.iter().any(|it| it.name == cell.name);
    let lone = topology.lone_vantages().filter(|(cell, _)| is_asked_for(cell));
    let mut senders = Vec::from_iter(
        lone.map(|(_, seat)| ((Sender::Vantage(seat.vantage), CellTag::default()), vec![seat.vantage])),
    );
    for collector in topology.collectors() {
        for (place, routers) in topology.vantages_by_cell(collector) {
            let cell = &topology.cells()[place];
            senders.extend(
                is_asked_for(cell)
                    .then(|| ((Sender::Collector(collector.id), CellTag::of(&cell.name)), routers)),
            );
        }
    }
    senders
}
