//! Everything that a seed decides before the run: the cluster, its traffic, its faults and its operator.

mod change;
mod members;
mod outage;
mod owners;
mod traffic;
mod victims;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Span, Truth, UnixUs};
use floodwatch_model::time::{LEASE, TICK};
use floodwatch_model::topology::{Cell, Parts, Topology};
use floodwatch_synth::{Scenario, World};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::change::Change;
pub use self::members::Command;
use self::members::Move;
pub use self::owners::{Mishap, Seat};
pub use self::victims::{Blow, Script};
use crate::Detector;
use crate::fault::{self, Fault, Harm, REJOIN, YOUNGEST_SNAPSHOT};
use crate::time::{BOOT, T0, draw_ms, ms, pick};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// One server suffers at a time, often from a flood's very onset. Every promise binds.
    Fair,
    /// The servers are restarted one by one into a new configuration. Every promise binds.
    Change(Change),
    /// An operator changes the members under floods. Every promise binds.
    Members(Move),
    /// Any faults at once, and more at the moments when the ledger writes. Only safety binds, until
    /// the healing.
    Storm,
    /// A storm, in which operators give commands in any order, to any server, again and again.
    Orders,
    /// A member is dead for over a minute. Then another restarts, or a storm comes.
    Bereaved,
    /// No faults, but a flood returns at about the moment when its clear is being agreed.
    Rebound,
    /// Few links are open at a time, and members lose the votes that they have just synced. It binds as a storm.
    Siege,
    /// No server reaches another for some 8 s, and some restart meanwhile. Only safety binds, until the healing.
    Outage,
}

/// The sizes that the scenario and the configuration must agree on.
#[derive(Clone, Copy, Debug)]
struct Shape {
    members: usize,
    servers: usize,
    regions: usize,
    cells_per_region: usize,
    roster: usize,
    duration: Duration,
}

pub struct Plan {
    pub weather: Weather,
    /// In the drill's own format.
    scenario: String,
    pub world: World,
    /// None if the real detector runs.
    pub script: Option<Script>,
    /// Every server, cell and vantage that any revision has.
    pub topology: Arc<Topology>,
    /// The first is in force at the start.
    pub revisions: Vec<Arc<Topology>>,
    pub faults: Vec<Fault>,
    pub commands: Vec<(UnixUs, usize, Command)>,
    /// From t0 until every fault is undone and the traffic is calm.
    pub run: Span,
    /// When faults strike at the ledger's writes.
    pub storm: Span,
    /// Whether a member may be started without others. That stakes all on the disks, so none is then harmed.
    pub has_waivers: bool,
    /// As those of most hypervisors do, after a pause or a restore.
    pub machines_show_wakes: bool,
    /// Whether datagrams wait behind a stream's bytes, as at a bottleneck.
    pub links_share_queues: bool,
    /// Far sooner than in the product, which takes one for each 2 MB.
    pub slots_per_checkpoint: u64,
}

pub fn is_siege(seed: u64) -> bool {
    seed % 16 == 7
}

pub fn needs_a_script(seed: u64) -> bool {
    matches!(seed % 16, 4 | 9) || seed % 64 == 12 || is_outage(seed)
}

pub fn is_outage(seed: u64) -> bool {
    seed % 32 == 10
}

fn parts_of(topology: &Topology) -> Parts {
    Parts {
        cluster: topology.cluster().clone(),
        revision: topology.revision(),
        tolerance: topology.tolerance(),
        servers: topology.servers().to_vec(),
        cells: topology.cells().to_vec(),
        collectors: topology.collectors().to_vec(),
        prefixes: topology.prefixes().clone(),
    }
}

impl Plan {
    pub fn draw(seed: u64, detector: Detector, rng: &mut impl Rng) -> Self {
        let weather = match rng.random_range(0..10) {
            // Not drawn, so that the seeds that once failed keep their plans.
            _ if seed % 16 == 15 => Weather::Rebound,
            _ if is_siege(seed) => Weather::Siege,
            _ if seed % 16 == 4 => Weather::Members(Move::draw(rng)),
            _ if seed % 16 == 9 => Weather::Orders,
            _ if seed % 64 == 12 => Weather::Bereaved,
            _ if is_outage(seed) => Weather::Outage,
            0..3 => Weather::Fair,
            3 => Weather::Change(Change::draw(rng)),
            _ => Weather::Storm,
        };
        let shape = Shape::draw(weather, rng);
        let (scenario, trouble) = traffic::draw(shape, weather, rng);
        let world = traffic::world(Scenario::parse(&scenario).expect("a valid scenario"), weather);
        let mut topology = Arc::new(world.topology(shape.members).expect("a valid topology"));
        let mut script = (detector == Detector::Scripted || needs_a_script(seed)).then(|| Script::of(&world));
        if let Some(script) = &mut script {
            script.owners = Seat::draw_all(topology.cells().len(), rng);
            topology = owners::with_collectors(&topology, &script.owners).into();
        }
        let run = Span::new(T0, T0 + shape.duration);
        let mut plan = Self {
            weather,
            scenario,
            script,
            world,
            revisions: vec![topology.clone()],
            topology,
            faults: Vec::new(),
            commands: Vec::new(),
            run,
            storm: if matches!(weather, Weather::Storm | Weather::Orders) { run } else { Span::default() },
            has_waivers: false,
            machines_show_wakes: (seed / 64).is_multiple_of(2),
            links_share_queues: (seed / 128).is_multiple_of(2),
            slots_per_checkpoint: u64::MAX,
        };
        match weather {
            Weather::Fair => plan.add_faults_in_turn(rng),
            Weather::Change(change) => change.add_to(&mut plan, rng),
            Weather::Members(change) => change.add_to(&mut plan, rng),
            Weather::Storm => plan.add_faults_at_once(rng),
            Weather::Orders => plan.add_orders(rng),
            Weather::Bereaved => plan.add_bereavement(rng),
            Weather::Siege => plan.add_to_all(Harm::Besieged, run),
            Weather::Outage => plan.add_outage(rng),
            Weather::Rebound => {}
        }
        plan.add_victims(trouble, rng);
        if weather == Weather::Storm && plan.script.is_some() && rng.random_ratio(1, 10) {
            plan.add_relapse(rng);
        }
        plan.slots_per_checkpoint = pick(rng, &[1, 2, 4, u64::MAX]);
        plan.add_mishaps(rng);
        plan
    }

    /// The servers that judge the cell in any revision.
    pub fn judges_of(&self, cell: &Cell) -> Vec<usize> {
        let versions = || self.revisions.iter().flat_map(|it| it.cells()).filter(|it| it.name == cell.name);
        let servers = self.topology.servers().iter().enumerate();
        servers
            .filter(|(_, server)| versions().any(|it| it.judges.contains(&server.name)))
            .map(|it| it.0)
            .collect()
    }

    /// One way, between any two machines.
    pub fn delay(&self) -> Duration {
        Duration::from_secs_f64(self.world.scenario().network.rtt_ms / 2e3)
    }

    /// The first so many servers are in every revision, and never die.
    pub fn lasting(&self) -> usize {
        let is_lasting = |(place, server): &(usize, &floodwatch_model::topology::Server)| {
            self.revisions.iter().all(|revision| revision.servers().iter().any(|own| own.name == server.name))
                && !self.faults.iter().any(|fault| (fault.server, fault.harm) == (*place, Harm::Death))
        };
        self.topology.servers().iter().enumerate().take_while(is_lasting).count()
    }

    pub fn fewest_members(&self) -> usize {
        let fewest = self.revisions.iter().map(|revision| revision.members().count()).min();
        fewest.expect("a revision") - usize::from(self.weather == Weather::Bereaved)
    }

    /// A fault of this run, cut off at its end.
    pub fn fault(&self, server: usize, harm: Harm, span: Span) -> Fault {
        Fault { server, harm, span: span.overlap(self.run) }
    }

    pub fn draw_harm(&self, rng: &mut impl Rng) -> Harm {
        if self.script.is_some() && rng.random_ratio(1, 3) { Harm::draw_rare(rng) } else { Harm::draw(rng) }
    }

    /// The real judges wait up to 15 s to end a flood that they have seldom sampled, or know only from the ledger.
    /// An attack also waits for a twin that has fallen silent, until that is no longer live.
    pub fn longer_calm(&self, faults: &[Fault]) -> Duration {
        if let Some(script) = &self.script {
            return script.wait_for_twin(self.run);
        }
        let scenario = self.world.scenario();
        let is_plain = faults.is_empty() && scenario.drowning.is_empty() && scenario.faults.is_empty();
        if is_plain { Duration::ZERO } else { ms(13_000) }
    }

    /// `faults` are those that were planned, and those that a storm added.
    pub fn truth(&self, faults: &[Fault]) -> Truth {
        let mut truth = Truth::of(&self.world, T0);
        truth.handover = if faults.is_empty() { Duration::ZERO } else { 2 * self.delay() + TICK };
        fault::add_to_truth(faults, self.fewest_members(), &mut truth);
        match &self.script {
            Some(script) => script.add_to_truth(&self.topology, &mut truth),
            None => traffic::add_to_truth(&self.world, self.weather, self.longer_calm(faults), &mut truth),
        }
        match self.weather {
            Weather::Change(change) => change.add_to_truth(self, &mut truth),
            Weather::Members(_) | Weather::Orders | Weather::Bereaved => {
                self.add_members_to_truth(faults, &mut truth)
            }
            _ => {}
        }
        // Servers give a flood no grace in their first lease in touch, so its region may read unknown until it is recorded.
        let young = Span::new(T0 - BOOT, T0 - BOOT + LEASE + ms(300) + 8 * self.delay());
        let floods = truth.floods.iter().map(|flood| (&flood.region, flood.span));
        let victims = truth.victims.iter().flat_map(|it| it.regions.iter().map(|region| (region, it.span)));
        let early = floods.chain(victims).filter(|(_, span)| young.contains(span.start));
        truth.graceless =
            early.map(|(region, it)| (region.clone(), Span::new(it.start, it.start + ms(500)))).collect();
        truth
    }

    fn add_faults_in_turn(&mut self, rng: &mut impl Rng) {
        let onsets: Vec<_> = self.world.floods().map(|flood| Span::of(flood.spell, T0).start).collect();
        let mut free = T0;
        while free < self.run.end {
            let onset = onsets.iter().filter(|&&onset| onset >= free).min().filter(|_| rng.random());
            let start = onset.map_or(free + draw_ms(rng, 0..800), |&onset| onset + draw_ms(rng, 0..120));
            // A long one outlasts an alarm and its clear.
            let span = Span::new(
                start,
                start + if rng.random() { draw_ms(rng, 1..1000) } else { draw_ms(rng, 1000..5000) },
            );
            self.add_fault(span, rng);
            free = span.end + REJOIN;
        }
    }

    fn add_faults_at_once(&mut self, rng: &mut impl Rng) {
        for _ in 0..rng.random_range(0..8) {
            let start = self.storm.start + self.storm.length().mul_f64(rng.random());
            self.add_fault(Span::new(start, start + draw_ms(rng, 1..2500)), rng);
        }
        // Slow, uneven links hold each step of a commit open long enough for a fault to land in it.
        let rough = Harm::Rough { loss: rng.random_range(0..40), delay: draw_ms(rng, 0..150) };
        if rng.random() {
            self.add_to_all(rough, self.storm);
        }
    }

    /// An alarm is shown without one member. Then a second goes back to a snapshot, and is left alone with the first.
    fn add_relapse(&mut self, rng: &mut impl Rng) {
        let members = self.topology.members().count();
        let onset = self.world.floods().map(|flood| Span::of(flood.spell, T0).start).max().expect("a flood");
        let (absent, turn) = (rng.random_range(0..members), onset + draw_ms(rng, 200..400));
        let [restored, witness] = [1, 2].map(|after| (absent + after) % members);
        // A pause that begins near the snapshot leaves the two clocks in agreement.
        let paused = Span::new(turn - YOUNGEST_SNAPSHOT - draw_ms(rng, 0..400), turn + ms(1));
        let faults = [
            pick(rng, &[(absent, Harm::SPLIT, Span::new(onset, turn)), (absent, Harm::Freeze, paused)]),
            (restored, Harm::Restore(YOUNGEST_SNAPSHOT), Span::new(turn, turn + ms(1))),
            (witness, Harm::SPLIT, Span::new(turn, turn + draw_ms(rng, 300..1500))),
        ];
        let faults = faults.map(|(server, harm, span)| self.fault(server, harm, span));
        if rng.random_ratio(2, 3) {
            // A storm seldom lets all three steps through. A wrong site's server keeps its clock.
            self.faults.retain(|fault| matches!(fault.harm, Harm::ClockStep { .. }));
            self.storm.start = turn + ms(300);
        }
        self.faults.extend(faults.into_iter().filter(|_| turn < self.run.end));
    }

    fn add_to_all(&mut self, harm: Harm, span: Span) {
        self.faults.extend((0..self.topology.servers().len()).map(|server| Fault { server, harm, span }));
    }

    fn add_fault(&mut self, span: Span, rng: &mut impl Rng) {
        let server = rng.random_range(0..self.topology.servers().len());
        let fault = self.fault(server, self.draw_harm(rng), span);
        self.faults.extend(Some(fault).filter(|_| span.overlaps(self.run)));
    }
}

impl Shape {
    /// Mostly the smallest that has every kind of part, since the cost of a run is in its vantages.
    fn draw(weather: Weather, rng: &mut impl Rng) -> Self {
        let mut pick = |choices: &[(usize, usize)]| *choices.choose(rng).expect("not empty");
        let (members, servers) = match weather {
            Weather::Change(change) => pick(change.servers()),
            Weather::Members(change) => change.servers(),
            Weather::Orders => pick(&[(3, 5), (3, 6), (5, 6)]),
            Weather::Bereaved => pick(&[(3, 3), (3, 3), (3, 4), (5, 5)]),
            Weather::Siege => pick(&[(3, 4), (3, 4), (5, 5), (5, 6)]),
            _ => pick(&[
                (3, 3),
                (3, 3),
                (3, 3),
                (3, 3),
                (2, 2),
                (3, 4),
                (3, 4),
                (5, 5),
                (5, 5),
                (5, 6),
                (1, 2),
            ]),
        };
        let (regions, cells_per_region) = match weather {
            Weather::Change(change) => pick(change.cells()),
            _ => pick(&[(1, 1), (1, 1), (1, 1), (2, 1), (1, 2)]),
        };
        let roster =
            if rng.random_ratio(1, 50) { rng.random_range(12..25) | 1 } else { rng.random_range(5..8) };
        let duration = match weather {
            Weather::Change(_) => change::STEP * servers as u32 + ms(500),
            Weather::Rebound => ms(3500),
            Weather::Outage => outage::OUTAGE_TAKES,
            Weather::Members(_) => members::MOVE_TAKES,
            Weather::Bereaved => members::BEREAVEMENT_TAKES,
            _ => ms(rng.random_range(1500..4500)),
        };
        Self { members, servers, regions, cells_per_region, roster, duration }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:?}, with {} ledger members\n{}",
            self.weather,
            self.topology.members().count(),
            self.scenario
        )?;
        self.script.iter().try_for_each(|script| write!(f, "{script}"))?;
        for revision in &self.revisions {
            let servers: Vec<_> = revision.servers().iter().map(|it| (it.name.as_str(), it.member)).collect();
            writeln!(f, "revision {} has {servers:?}", revision.revision())?;
        }
        writeln!(f, "a checkpoint each {} slots", self.slots_per_checkpoint)?;
        self.topology
            .cells()
            .iter()
            .try_for_each(|cell| writeln!(f, "{} is judged by {:?}", cell.name, cell.judges))
    }
}
