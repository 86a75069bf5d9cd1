//! A server's side of a relayed layout: an owner for each cell that no collector hears whole, and for each region's guards
//! that span cells. Their runs go to the server's own outbox.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::finding::Finding;
use floodwatch_model::ids::{CellId, GroupId};
use floodwatch_model::keys::Sender;
use floodwatch_model::names::{RegionName, VantageId};
use floodwatch_model::run::{self, Boot, Handover, Incarnation, JudgeId, RunIds, SizeNow, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, Now, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use floodwatch_model::verdict::Ruling;
use floodwatch_model::wire::{self, CellTag, DropReason, Envelope, Header, Kind};
use floodwatch_owner::{Charge, Findings, Owner};
use floodwatch_relay::{Receiver, Source};
use floodwatch_stream::chance::mix;
use floodwatch_tracker::{Duty, Report, Roster, Snapshot};

use super::Files;
use crate::program::{Config, Machine, SECRET, Shell};

const SAVE_EVERY: Duration = Duration::from_secs(5);
/// Each size renews the lease of the region's alarm, and a tracker gives only one in a lease.
const SIZE_EVERY: Duration = Duration::from_millis(200);

/// A region, and one of its cells. None stands for the guards that span its cells.
type GroupKey = (RegionName, Option<CellId>);
/// The owners' baselines, with their dates by the servers' clock.
pub(super) type Saved = BTreeMap<GroupKey, (Vec<(VantageId, UnixMs)>, Snapshot)>;

pub(super) struct Owners {
    groups: BTreeMap<GroupKey, Group>,
    boot: Boot,
    ids: RunIds,
    save_due: Mono,
    /// What owners that were given up have left, for the next poll.
    abandoned: Vec<(RegionName, Findings)>,
}

struct Group {
    owner: Owner,
    receiver: Receiver,
    /// In the order of the receiver's sources, each with its routers.
    senders: Vec<((Sender, CellTag), Vec<VantageId>)>,
    handovers: Vec<Handover>,
    /// The last size of a run that is still active, and when it was last given out.
    last_size: Option<(SizeNow, Mono)>,
}

impl Owners {
    pub fn new(now: Mono, boot: u64) -> Self {
        let ids = RunIds::new(Incarnation { owner: run::Owner::Judge(JudgeId::default()), boot: Boot(boot) });
        Self {
            groups: BTreeMap::new(),
            boot: Boot(boot),
            ids,
            save_due: now + SAVE_EVERY,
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
            let source = |(_, own): &(_, Vec<_>)| Source {
                routers: own.clone(),
                pages_per_s: config.relay_pages_per_s(own),
            };
            let sources = Vec::from_iter(senders.iter().map(source));
            let receiver =
                || Receiver::new(&routers, topology.tolerance().liars(routers.len()), &sources, seed);
            let saved =
                shell.disk.files::<Files>().baselines.get(&key).filter(|_| !former.contains_key(&key));
            let mut group = former.remove(&key).unwrap_or_else(|| Group {
                owner: Owner::new(shell.now.mono, self.ids.clone(), TrackerNews::clock()),
                receiver: receiver(),
                senders: senders.clone(),
                handovers: Vec::new(),
                last_size: None,
            });
            if group.senders != senders {
                (group.receiver, group.senders) = (receiver(), senders);
            }
            let charge = Charge {
                cell: key.1.unwrap_or_default(),
                roster: Roster { routers, tolerance: topology.tolerance() },
                duty,
                version: topology.revision(),
                prefixes: topology.prefixes().clone(),
                shards: 1,
                spread: None,
            };
            group.owner.revise(charge, seed);
            saved
                .into_iter()
                .for_each(|(dates, snapshot)| _ = group.owner.offer(dates, || Some(snapshot.clone())));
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
        let key = SECRET.sender_key(page.sender, page.generation);
        let (body, written) =
            (page.open(&key)?, Mono(now.mono.0.saturating_sub(now.wall.since(page.header.stamp))));
        // Where a cell's owner and the guards' both take the page, the cell's answers.
        let mut answer = None;
        for Group { receiver, senders, .. } in self.groups.values_mut() {
            if let Some(source) = senders.iter().position(|(it, _)| *it == (page.sender, page.header.cell)) {
                receiver.on_page(arrived, source, written, body, |ack| answer = Some(ack.to_vec()))?;
            }
        }
        if let Some(ack) = answer {
            let buffer = &mut [0; wire::MAX_LEN];
            buffer[wire::HEADER_LEN..][..ack.len()].copy_from_slice(&ack);
            shell.answer(
                from,
                Header { kind: Kind::RelayAck, ..page.header }.seal_in_place(&key, buffer, ack.len()),
            );
        }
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
            let run = |report| if let Report::Run(run) = report { Some(run) } else { None };
            let runs = findings.reports.into_iter().filter_map(run).collect();
            all.push(TrackerNews { runs, ..blank(&region, UnixMs(0)) });
        }
        for ((region, _), group) in &mut self.groups {
            let mut news = blank(region, now.wall - now.mono.since(group.receiver.heard_until()));
            group.weigh(now.mono, &mut news);
            all.push(news);
        }
        if now.mono >= self.save_due {
            self.save_due = now.mono + SAVE_EVERY;
            for (key, Group { owner, .. }) in &self.groups {
                let dates =
                    owner.baseline_dates(now.mono).into_iter().map(|(vantage, _)| (vantage, now.wall));
                let saved = owner.tracker.as_ref().map(|tracker| (dates.collect(), tracker.snapshot()));
                shell.disk.files::<Files>().baselines.extend(saved.map(|saved| (key.clone(), saved)));
            }
        }
        all.retain(|news| !(news.runs.is_empty() && news.sizes.is_empty()));
        all
    }

    /// Calm links support a clear only as far as the owners have looked for victims.
    pub fn limit(&self, now: Now, mut finding: Finding) -> Option<Finding> {
        let own = self.groups.iter().filter(|((region, _), _)| *region == finding.region);
        for (_, group) in own.filter(|_| finding.ruling == Ruling::Clear) {
            let until = group.owner.calm_until()?.min(group.receiver.heard_until());
            finding.valid_until = finding.valid_until.min(now.wall - now.mono.since(until) + LEASE);
        }
        Some(finding)
    }

    pub fn check_invariants(&self) {
        self.groups.values().flat_map(|group| &group.owner.tracker).for_each(|it| it.check_invariants());
    }
}

impl Group {
    fn weigh(&mut self, now: Mono, news: &mut TrackerNews) {
        let Self { owner, receiver, handovers, last_size, .. } = self;
        let mut has_work = receiver.poll(now).map(|stream| owner.take(stream)).is_some();
        while has_work {
            owner.count(now, |_, _| {});
            handovers
                .drain(..if owner.is_behind() { 0 } else { handovers.len() })
                .for_each(|it| owner.adopt(&it));
            for report in owner.weigh().into_iter().flat_map(|findings| findings.reports) {
                match report {
                    Report::Run(run) => {
                        last_size.take_if(|(size, _)| size.number == run.id.number && !run.is_active());
                        news.runs.push(run);
                    }
                    Report::Size(size) => news.sizes.push(last_size.insert((size, now)).0),
                    Report::Unconfirmed(_) => {}
                }
            }
            has_work = owner.has_backlog();
        }
        if let Some((size, given_at)) = last_size.as_mut().filter(|(_, at)| now.since(*at) >= SIZE_EVERY) {
            *given_at = now;
            news.sizes.push(*size);
        }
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
