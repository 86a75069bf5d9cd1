//! What was really done to the cluster, and so what it owed its readers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use floodwatch_model::attack::{REFLECTORS, Vector};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE};
use floodwatch_synth::SLOT;
use floodwatch_synth::World;
use floodwatch_synth::scenario::{Action, Kind};
pub use floodwatch_synth::scenario::{Expect, Owed};
use ipnet::IpNet;

use crate::time::{Span, UnixUs};

/// How long the cluster may take to catch up once a flood or an outage is over.
pub(crate) const RECOVERY: Duration = Duration::from_secs(3);

/// One flood on one region's whole links.
#[derive(Clone, Debug)]
pub struct Flood {
    pub region: RegionName,
    pub span: Span,
    /// How long it takes to reach its full size.
    pub ramp: Duration,
    pub expect: Expect,
    pub targets: Vec<IpNet>,
    /// Whether its alarm owes a target.
    pub aimed: bool,
    pub vectors: Vec<Vector>,
    /// No attack on one of its targets may peak higher.
    pub most_pps: f64,
}

/// One flood on one victim.
#[derive(Clone, Debug)]
pub struct Victim {
    /// Those with a router on its path. Any of them may name it.
    pub regions: Vec<RegionName>,
    pub net: IpNet,
    pub span: Span,
    pub ramp: Duration,
    /// How long after its end its attack may stay open.
    pub linger: Duration,
    /// Whether it is sampled so often that no chance can hide it, or misstate it.
    pub is_plain: bool,
    pub owed: Owed,
    /// How soon it is owed. None means by shortly after its end.
    pub within: Option<Duration>,
    pub vectors: Vec<Vector>,
    /// What its attack's peak may be.
    pub peak_pps: RangeInclusive<f64>,
}

impl Victim {
    pub(crate) fn lasting(&self) -> Span {
        self.span.extended(self.linger)
    }
}

/// Spans say when something was so. The checkers add the time allowed for recovery.
#[derive(Clone, Debug, Default)]
pub struct Truth {
    /// From t0 to the scenario's end. Streams should be recorded for some seconds more, with every
    /// fault undone, since each owes every verdict that anyone saw within this span.
    pub run: Span,
    pub regions: Vec<RegionName>,
    pub floods: Vec<Flood>,
    /// The floods that routers play.
    pub victims: Vec<Victim>,
    /// The network's share of the deadline.
    pub network_delay: Duration,
    /// How far a vantage's clock may be from true time.
    pub vantage_skew: Duration,
    /// How far apart two readers' clocks may be. Zero on one machine.
    pub reader_skew: Duration,
    /// The longest that traffic was sent after its time, and that a fault began or ended after its time. An alarm
    /// that is only so much late is no false one, though it misses its deadline.
    pub traffic_lag: Duration,
    pub fault_lag: Duration,
    /// How long a reader may lack a status unblamed. A server without a quorum may be the first to pass
    /// on a verdict, and the reader then waits for its other server. Only a very short run needs this.
    pub handover: Duration,
    /// A region's reports are hindered, so it may read unknown.
    pub hindered: Vec<(RegionName, Span)>,
    /// A region may read unknown for exactly this long, since servers that have just started give its flood no grace.
    pub graceless: Vec<(RegionName, Span)>,
    /// Too few of a region's reports get through for a quorum, so it must not read clear. Each span begins when its
    /// cause really did, and no lag shortens it.
    pub blind: Vec<(RegionName, Span)>,
    /// A server cannot reach a majority of the ledger, so it must not say clear.
    pub cut_off: Vec<(usize, Span)>,
    /// A server is dead, paused or out of its readers' reach, so it owes no answer.
    pub absent: Vec<(usize, Span)>,
    /// Any server has any fault. If it alone holds a vote, that slot may be finished only afterwards.
    pub faulty: Vec<Span>,
    /// Both of a reader's servers fail it, so that it is owed nothing, though other readers are.
    pub stranded: BTreeMap<u32, Vec<Span>>,
    /// A reader's only working server doubts the time, so the reader may read unknown. It is still owed its alarms.
    pub doubting: Vec<(u32, Span)>,
    /// More is broken than the cluster tolerates: only the safety promises bind.
    pub outages: Vec<Span>,
}

impl Truth {
    /// All that a scenario does to its traffic and its vantages. Faults of servers are left to the caller.
    pub fn of(world: &World, t0: UnixUs) -> Self {
        let scenario = world.scenario();
        let seconds = Duration::from_secs_f64;
        let cells = world.cells();
        let normal_pps: BTreeMap<_, _> = (cells.iter().enumerate())
            .filter(|_| !scenario.floods.is_empty() && scenario.liars.is_empty())
            .map(|(k, cell)| (&cell.name, world.normal_pps(k)))
            .collect();
        let flood = |flood: floodwatch_synth::TrueFlood| Flood {
            vectors: match flood.kind {
                Kind::Udp | Kind::Carpet => vec![Vector::Udp],
                Kind::Syn => vec![Vector::Syn],
                Kind::Amplification => REFLECTORS.map(|(_, vector)| vector).into(),
                Kind::Mimic => vec![Vector::Volume],
            },
            // Liars can count as the busiest honest vantage, so with them no bound is tight.
            most_pps: (flood.cells.iter().map(|cell| normal_pps.get(cell)).sum::<Option<f64>>())
                .map_or(f64::INFINITY, |pps| 2.0 * (1.0 + flood.intensity) * pps),
            region: flood.region,
            span: Span::of(flood.spell, t0),
            ramp: seconds(flood.ramp_s),
            expect: flood.expect,
            targets: flood.targets,
            aimed: flood.aimed,
        };
        let mut truth = Self {
            run: Span::new(t0, t0 + seconds(scenario.duration_s)),
            regions: (0..scenario.fleet.regions).map(World::region_name).collect(),
            floods: world.floods().map(flood).collect(),
            network_delay: seconds((10.0 + 4.0 * scenario.network.rtt_ms) / 1e3),
            vantage_skew: seconds(scenario.traffic.clock_skew_ms / 1e3),
            ..Self::default()
        };
        for (region, name) in truth.regions.iter().enumerate() {
            let named = |spell| (name.clone(), Span::of(spell, t0));
            for drowning in scenario.drowning.iter().filter(|drowning| drowning.regions.contains(region)) {
                let spans = || drowning.schedule(scenario.duration_s).spells().map(named);
                truth.hindered.extend(spans());
                // Liars and the rest of the honest vantages together are then under half of the roster.
                let left = scenario.liars.iter().map(|liars| liars.fraction).fold(0.0, f64::max);
                let left = left + (1.0 - left) * (1.0 - drowning.fraction);
                if left < 0.5 && (drowning.loss >= 1.0 || seconds(drowning.delay_ms[0] / 1e3) > LEASE) {
                    truth.blind.extend(spans());
                }
            }
            for fault in scenario.faults.iter().filter(|fault| fault.action == Action::RestartVantages) {
                if fault.regions.as_ref().is_some_and(|regions| regions.contains(region)) {
                    truth.hindered.extend(fault.schedule(scenario.duration_s).spells().map(named));
                }
            }
        }
        truth
    }

    /// `victims`, and then each target of each flood. What those are owed is checked by region.
    pub fn all_victims(&self) -> Vec<Victim> {
        let of_floods = self.floods.iter().flat_map(|flood| {
            flood.targets.iter().map(|&net| Victim {
                regions: vec![flood.region.clone()],
                net,
                span: flood.span,
                ramp: flood.ramp,
                linger: RECOVERY + CALM_BEFORE_CLEAR,
                is_plain: flood.expect == Expect::Deadline,
                owed: Owed::Nothing,
                within: None,
                vectors: flood.vectors.clone(),
                peak_pps: 0.0..=flood.most_pps,
            })
        });
        self.victims.iter().cloned().chain(of_floods).collect()
    }

    /// Any of the `servers` may have been faulty at any time, so only the safety promises bind.
    pub fn allow_unlisted_faults(&mut self, servers: usize) {
        let always = Span::new(UnixUs(0), UnixUs(u64::MAX));
        self.faulty.push(always);
        self.outages.push(always);
        self.absent.extend((0..servers).map(|server| (server, always)));
    }

    /// How far a time stamped by a vantage may be from the same time as a reader recorded it.
    /// Stamps are rounded to a slot.
    pub(crate) fn clock_error(&self) -> Duration {
        self.vantage_skew + self.reader_skew + SLOT
    }

    pub(crate) fn floods_in(&self, region: &RegionName) -> impl Iterator<Item = &Flood> {
        self.floods.iter().filter(move |flood| flood.region == *region)
    }

    /// Each time that `reader` is stranded, with its recovery.
    pub(crate) fn strandings(&self, reader: u32) -> impl Iterator<Item = Span> {
        self.stranded.get(&reader).into_iter().flatten().map(|span| span.extended(RECOVERY))
    }

    /// Each outage, with its recovery.
    pub(crate) fn excuses(&self) -> impl Iterator<Item = Span> {
        self.outages.iter().map(|outage| outage.extended(RECOVERY))
    }
}

/// The spans that are listed under `key`.
pub(crate) fn spans_of<K: PartialEq>(list: &[(K, Span)], key: &K) -> impl Iterator<Item = Span> {
    list.iter().filter(move |(listed, _)| listed == key).map(|(_, span)| *span)
}
