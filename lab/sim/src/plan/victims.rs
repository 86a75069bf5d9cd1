//! The floods that scripted sites report: the scenario's, and more that no whole link shows.

use std::fmt;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use floodwatch_audit::{Expect, Flood, Owed, Span, Truth, UnixUs, Victim};
use floodwatch_model::attack::Vector;
use floodwatch_model::time::{CALM_BEFORE_CLEAR, LEASE, TICK};
use floodwatch_model::topology::Topology;
use floodwatch_runs::LIVE_FOR;
use floodwatch_synth::World;
use floodwatch_synth::scenario::Kind;
use ipnet::IpNet;
use rand::Rng;

use super::{Mishap, Plan, Seat, Weather};
use crate::fault::{HOUR_MS, Harm};
use crate::time::{T0, draw_ms, ms, pick};

/// The most new victims in a tick for which the deadline is promised.
const BURST: u8 = 30;

/// One flood, through one cell.
#[derive(Clone, Copy, Debug)]
pub struct Blow {
    pub cell: usize,
    /// None if only whole links show it.
    pub victim: Option<IpNet>,
    pub span: Span,
    pub vector: Vector,
    pub pps: u64,
    pub fills_links: bool,
    /// How long after its onset its site first reports it.
    pub lag: Duration,
    /// The one of its cell's judges that hears too few of its routers, and finds it calm.
    pub blind: Option<usize>,
    /// None for one that the scenario accounts for.
    is_timed: Option<bool>,
}

impl Blow {
    /// One that no deadline binds, and no whole link shows.
    pub(super) fn untimed(cell: usize, victim: IpNet, span: Span, vector: Vector, lag: Duration) -> Self {
        let (victim, is_timed) = (Some(victim), Some(false));
        Self { cell, victim, span, vector, pps: 1000, fills_links: false, lag, blind: None, is_timed }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Script {
    pub blows: Vec<Blow>,
    /// When every site's clock is wrong, and by how many milliseconds.
    pub wrong_clock: Option<(Span, i64)>,
    /// When the sites are down for a restart.
    pub(super) restarts: Vec<Span>,
    pub owners: Vec<Seat>,
    /// Each with a place in `owners`.
    pub mishaps: Vec<(usize, Mishap, Span)>,
}

impl Script {
    pub(super) fn of(world: &World) -> Self {
        let cells = world.cells();
        let mut blows = Vec::new();
        for flood in world.floods() {
            let cell =
                cells.iter().position(|cell| cell.name == flood.cells[0]).expect("a cell of this world");
            let vector = match flood.kind {
                Kind::Udp | Kind::Carpet => Vector::Udp,
                Kind::Syn => Vector::Syn,
                Kind::Amplification => Vector::Ntp,
                Kind::Mimic => Vector::Volume,
            };
            let span = Span::of(flood.spell, T0);
            blows.extend(flood.targets.iter().map(|&victim| Blow {
                cell,
                victim: Some(victim),
                span,
                vector,
                pps: 1000,
                fills_links: true,
                lag: ms(20 + span.start.0 % 50),
                blind: None,
                is_timed: None,
            }));
        }
        let scenario = world.scenario();
        let restarts = scenario.faults.iter().flat_map(|fault| fault.schedule(scenario.duration_s).spells());
        Self { blows, restarts: restarts.map(|spell| Span::of(spell, T0)).collect(), ..Self::default() }
    }

    /// By how much a twin's mishap may put off the end of a flood of that time.
    pub fn wait_for_twin(&self, flood: Span) -> Duration {
        let mut mishaps = self.mishaps.iter().map(|&(.., span)| span);
        let is_hit = mishaps.any(|mishap| {
            mishap.start < flood.end + CALM_BEFORE_CLEAR + LEASE && flood.start < mishap.end + LIVE_FOR
        });
        if is_hit { LIVE_FOR } else { Duration::ZERO }
    }

    /// Whether the sites know nothing `at` that time of a flood that ended at `end`.
    pub fn forgets(&self, end: UnixUs, at: UnixUs) -> bool {
        self.restarts.iter().any(|restart| end < restart.end && restart.start < at)
    }

    pub(super) fn add_to_truth(&self, topology: &Topology, truth: &mut Truth) {
        for blow in &self.blows {
            let (Some(is_timed), region) = (blow.is_timed, topology.cells()[blow.cell].region.clone()) else {
                continue;
            };
            let Some(net) = blow.victim else {
                truth.floods.push(Flood {
                    region,
                    span: blow.span,
                    ramp: Duration::ZERO,
                    expect: if is_timed { Expect::Deadline } else { Expect::NotClear },
                    targets: vec![IpNet::new_assert(Ipv4Addr::BROADCAST.into(), 32)],
                    aimed: false,
                    vectors: vec![blow.vector],
                    most_pps: f64::INFINITY,
                });
                continue;
            };
            // An attack that covers it may still be open.
            let is_earlier = |other: &Blow| {
                other.victim.is_some_and(|it| it.contains(&net)) && other.span.start < blow.span.start
            };
            // Behind a larger burst it waits for the verdicts which that needs.
            let near =
                Span::new(blow.span.start - ms(250) - 2 * truth.network_delay, blow.span.start + 3 * TICK);
            let is_rival = |other: &&Blow| {
                topology.cells()[other.cell].region == region && near.contains(other.span.start)
            };
            let verdicts = self.blows.iter().filter(is_rival).count() as u32 / (2 * u32::from(BURST));
            let wait = (TICK + truth.network_delay / 2) * 2 * verdicts;
            truth.victims.push(Victim {
                regions: vec![region],
                net,
                span: blow.span,
                ramp: Duration::ZERO,
                linger: CALM_BEFORE_CLEAR + 3 * LEASE,
                is_plain: is_timed,
                owed: if is_timed && !self.blows.iter().any(is_earlier) {
                    Owed::Named
                } else {
                    Owed::Nothing
                },
                within: Some(3 * TICK + truth.network_delay + wait),
                vectors: vec![blow.vector],
                peak_pps: 1000.0..=blow.pps as f64,
            });
        }
        truth.faulty.extend(self.mishaps.iter().map(|&(.., span)| span));
        let lingering = |it: Victim| Victim {
            linger: it.linger + self.wait_for_twin(it.span),
            owed: Owed::Nothing,
            peak_pps: 0.0..=0.0,
            ..it
        };
        truth
            .victims
            .extend(truth.all_victims().into_iter().map(lingering).filter(|_| !self.mishaps.is_empty()));
        if let Some((span, _)) = self.wrong_clock {
            truth.hindered.extend(topology.regions().iter().map(|region| (region.clone(), span)));
            let unheard = truth.floods.iter_mut().filter(|flood| flood.span.overlaps(span.extended(TICK)));
            unheard.for_each(|flood| flood.expect = Expect::NotClear);
        }
    }
}

impl Plan {
    /// `trouble` is when the vantages' reports are hindered.
    pub(super) fn add_victims(&mut self, trouble: Option<Range<f64>>, rng: &mut impl Rng) {
        let Some(mut script) = self.script.take() else { return };
        if self.weather == Weather::Storm && self.topology.members().count() >= 3 && rng.random_ratio(1, 6) {
            script.wrong_clock = Some(self.add_wrong_site(rng));
        }
        let blocks = match self.weather {
            Weather::Rebound => 0,
            Weather::Siege => 1,
            _ => rng.random_range(0..4),
        };
        for block in 0..blocks {
            for blow in self.draw_blows(block, trouble.is_none(), rng) {
                if let Some(blind) = blow.blind.filter(|_| rng.random()) {
                    self.cut_from_other_judges(blow.cell, blind, blow.span);
                }
                let span = blow.span.overlap(self.run);
                let meets = |it: &Range<f64>| {
                    span.end.seconds_from(T0) > it.start && span.start.seconds_from(T0) < it.end
                };
                let is_hindered = trouble.as_ref().is_some_and(meets)
                    || script.wrong_clock.is_some_and(|(wrong, _)| wrong.extended(TICK).overlaps(span));
                let blow = Blow { span, is_timed: blow.is_timed.map(|is| is && !is_hindered), ..blow };
                script.blows.extend(Some(blow).filter(|_| span.length() >= ms(250)));
            }
        }
        self.script = Some(script);
    }

    /// In place of all other faults. Only the other members' word then keeps that judge from ending the attack.
    fn cut_from_other_judges(&mut self, cell: usize, blind: usize, span: Span) {
        let (servers, names) = (self.topology.servers(), &self.topology.cells()[cell].judges);
        let judges: Vec<_> = (0..servers.len()).filter(|&k| names.contains(&servers[k].name)).collect();
        let from = judges.iter().fold(0, |set, judge| set | 1 << judge);
        self.faults = vec![self.fault(judges[blind], Harm::Cut { to: 0, from, stalls: false }, span)];
    }

    /// One story, on the addresses of 10.`block`.0.0/16.
    fn draw_blows(&self, block: u8, is_heard: bool, rng: &mut impl Rng) -> Vec<Blow> {
        // The last cell may come or go.
        let cells = if matches!(self.weather, Weather::Change(_)) { 1 } else { self.topology.cells().len() };
        let window = self.run.length().min(ms(9000));
        let start = self.run.end - window + (window - ms(300)).mul_f64(rng.random::<f64>().powi(2));
        let net = |k: u8, length| Some(IpNet::new_assert(Ipv4Addr::new(10, block, 0, k).into(), length));
        let lasting = |start, length| Span::new(start, start + length);
        let blow = Blow {
            cell: rng.random_range(0..cells),
            victim: net(1, 32),
            span: lasting(start, draw_ms(rng, 300..1200)),
            vector: pick(rng, &[Vector::Syn, Vector::Udp, Vector::Ntp]),
            pps: 1000,
            fills_links: false,
            lag: draw_ms(rng, 10..60),
            blind: None,
            is_timed: Some(true),
        };
        let long = Blow { span: lasting(start, draw_ms(rng, 1500..4500)), ..blow };
        let burst = |count: u8| {
            (0..count).map(|k| Blow { victim: net(k, 32), is_timed: Some(count < BURST), ..blow }).collect()
        };
        match rng.random_range(0..16) {
            // A siege needs open slots to strike at.
            _ if self.weather == Weather::Siege && block == 0 => {
                let at = |k: u8| lasting(T0 + ms(150) * k.into(), ms(300));
                (0..30).map(|k| Blow { victim: net(k, 32), span: at(k), ..blow }).collect()
            }
            0 => vec![Blow { victim: None, fills_links: true, ..blow }],
            // Its verdicts need several datagrams, and its checkpoints the stream.
            1 if block == 0 => burst(if rng.random_ratio(1, 10) { 150 } else { rng.random_range(5..BURST) }),
            // It comes back as its attack may be ending.
            2..5 => {
                let again = lasting(start + draw_ms(rng, 2000..3500), blow.span.length());
                vec![Blow { span: lasting(start, ms(300)), ..blow }, Blow { span: again, ..blow }]
            }
            5 | 6 => vec![Blow { pps: 5000, ..long }],
            // A carpet narrows to one host.
            7 | 8 => vec![
                Blow { victim: net(0, 24), ..blow },
                Blow { span: Span { start: start + ms(100), ..long.span }, ..long },
            ],
            // Two judges see it, so that one does whichever server fails. After a silence a real judge would wait for
            // the routers that it lacks, which the stand-in cannot know of.
            9..12 if is_heard && self.weather == Weather::Fair && self.fewest_members() >= 3 => {
                vec![Blow { blind: Some(rng.random_range(0..3)), ..long }]
            }
            _ => vec![blow],
        }
    }

    /// A server at the site shares its clock. All other clocks stay right.
    fn add_wrong_site(&mut self, rng: &mut impl Rng) -> (Span, i64) {
        let start = T0 + self.run.length().mul_f64(rng.random::<f64>() * 0.9);
        let span = Span::new(start, start + draw_ms(rng, 50..2500)).overlap(self.run);
        let ms = pick(rng, &[5000, HOUR_MS, 8760 * HOUR_MS]);
        let server = rng.random_range(0..self.topology.servers().len());
        self.faults.push(self.fault(server, Harm::ClockStep { ms }, span));
        (span, ms)
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds =
            |span: Span| format!("{:.3} to {:.3}", span.start.seconds_from(T0), span.end.seconds_from(T0));
        for Blow { cell, victim, span, .. } in &self.blows {
            writeln!(f, "{victim:?} is flooded through cell {cell} from {}", seconds(*span))?;
        }
        for (owner, mishap, span) in &self.mishaps {
            writeln!(f, "c{owner} suffers {mishap:?} from {}", seconds(*span))?;
        }
        self.wrong_clock
            .iter()
            .try_for_each(|&(span, ms)| writeln!(f, "sites are {ms} ms ahead from {}", seconds(span)))
    }
}
