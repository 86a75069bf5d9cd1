//! One cell's vantages: each measures its link through the real reporter, and then speaks, lies or drowns.

use std::ops::Range;
use std::time::Duration;

use floodwatch_detect::{Bounds, Outgoing, Reporter, phase_of};
use floodwatch_model::counters::SLOT;
use floodwatch_model::keys::{FleetSecret, VantageKey};
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::note::Note;
use floodwatch_model::time::UnixMs;
use floodwatch_model::topology::{Cell, Topology};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::draw::{Purpose, stream};
use crate::fleet::Datagram;
use crate::liar::{Liar, Situation};
use crate::scenario::{Scenario, Strategy};
use crate::script::Script;
use crate::search::Coalition;
use crate::traffic::{Link, Weather};
use crate::world::{Site, World};

pub(crate) const SLOT_MS: u64 = SLOT.as_millis() as u64;

#[derive(Clone)]
pub(crate) struct Crew {
    /// Those of the cell that this fleet speaks for. It plays the rest too if liars must overhear them.
    pub vantages: Range<usize>,
    first_played: usize,
    /// Grouped by the millisecond in which their slots end, which is the order that they are visited in.
    by_phase: [Vec<Vantage>; SLOT_MS as usize],
    /// Where each that is played is in `by_phase`.
    places: Vec<(usize, usize)>,
    /// The cell's judges, as indices into the topology's servers.
    judges: Vec<usize>,
    bounds: Bounds,
    script: Script,
    weather: Weather,
    coalition: Option<Box<Coalition>>,
}

#[derive(Clone, Debug)]
struct Vantage {
    seat: usize,
    key: VantageKey,
    skew_ms: i64,
    link: Link,
    reporter: Reporter,
    liar: Option<Box<Liar>>,
    /// Decides which datagrams drown. Notes change how many there are, so traffic has its own stream.
    luck: SmallRng,
}

impl Vantage {
    fn new(scenario: &Scenario, site: &Site, number: usize, secret: &FleetSecret, judges: usize) -> Self {
        let id = VantageId(number as u32);
        let most_ms = scenario.traffic.clock_skew_ms as i64;
        Self {
            seat: number - site.vantages.start,
            key: secret.key(id, 0),
            skew_ms: stream(scenario.seed, Purpose::Clock, [number, 0]).random_range(-most_ms..=most_ms),
            link: Link::new(scenario, site.region, number),
            reporter: Reporter::new(id, judges, phase_of(id), None),
            liar: None,
            luck: stream(scenario.seed, Purpose::Luck, [number, 0]),
        }
    }

    /// Its slots end on its phase by its own clock. This is where that falls in true time.
    fn true_phase(&self) -> usize {
        (phase_of(self.key.vantage).as_millis() as i64 - self.skew_ms).rem_euclid(SLOT_MS as i64) as usize
    }

    /// Like the daemon, it comes back knowing nothing but the baseline that it saved.
    fn restart(&mut self, judges: usize) {
        let id = self.key.vantage;
        self.reporter = Reporter::new(id, judges, phase_of(id), self.reporter.baseline());
    }

    /// How late one of its datagrams is, or None if it is lost.
    fn delay(&mut self, script: &Script) -> Option<Duration> {
        script.drowning(self.seat).try_fold(Duration::ZERO, |delay, drowning| {
            let [least, most] = drowning.delay_ms;
            let late = Duration::from_secs_f64(self.luck.random_range(least..=most) / 1000.0);
            (!self.luck.random_bool(drowning.loss)).then_some(delay + late)
        })
    }
}

impl Crew {
    pub fn new(
        world: &World,
        site: &Site,
        cell: &Cell,
        topology: &Topology,
        secret: &FleetSecret,
        wanted: &Range<usize>,
    ) -> Self {
        let index = |name: &ServerName| topology.servers().iter().position(|server| server.name == *name);
        let judges: Vec<_> = cell.judges.iter().filter_map(index).collect();
        let vantages = site.vantages.start.max(wanted.start)..site.vantages.end.min(wanted.end);
        let script = Script::new(world, site);
        let coalition = script.has_search().then(|| {
            let victims = world.floods().filter(|flood| flood.cells.contains(&cell.name)).collect();
            let rng = stream(world.scenario().seed, Purpose::Search, [site.vantages.start, 0]);
            Box::new(Coalition::new(cell, topology.tolerated_liars(), secret, victims, rng))
        });
        let played = if coalition.is_some() { site.vantages.clone() } else { vantages.clone() };
        let mut by_phase: [Vec<_>; SLOT_MS as usize] = Default::default();
        let place = |number| {
            let vantage = Vantage::new(world.scenario(), site, number, secret, judges.len());
            let phase = vantage.true_phase();
            by_phase[phase].push(vantage);
            (phase, by_phase[phase].len() - 1)
        };
        Self {
            first_played: played.start,
            places: played.map(place).collect(),
            vantages,
            by_phase,
            judges,
            bounds: Bounds::new(cell.roster.len(), topology.tolerated_liars()),
            script,
            coalition,
            weather: Weather::new(world.scenario(), site.region),
        }
    }

    pub fn is_due(&self, time: UnixMs) -> bool {
        let phase = (time.0 % SLOT_MS) as usize;
        !self.by_phase[phase].is_empty() || phase == 0 && self.coalition.is_some()
    }

    pub fn step(&mut self, time: UnixMs, at_s: f64, send: &mut impl FnMut(Datagram<'_>)) {
        if !self.is_due(time) {
            return;
        }
        let was_down = self.script.down;
        self.script.cue(at_s);
        if self.script.down {
            let stopping = self.by_phase.iter_mut().flatten().take_while(|_| !was_down);
            return stopping.for_each(|vantage| vantage.restart(self.judges.len()));
        }
        let Some(mut coalition) = self.coalition.take() else { return self.play(time, send) };
        let (own, first_judge) = (self.vantages.clone(), self.judges[0]);
        let mut send_own = |datagram: Datagram<'_>| {
            if own.contains(&(datagram.from.0 as usize)) {
                send(datagram);
            }
        };
        self.play(time, &mut |datagram| {
            if datagram.server == first_judge {
                coalition.overhear(datagram.sent + datagram.delay, datagram.bytes);
            }
            send_own(datagram);
        });
        if time.0.is_multiple_of(SLOT_MS) {
            coalition.follow(time);
            self.conspire(&mut coalition, time, send_own);
        }
        self.coalition = Some(coalition);
    }

    fn conspire(&self, coalition: &mut Coalition, time: UnixMs, mut send: impl FnMut(Datagram<'_>)) {
        let searching = |vantage: &Vantage| match self.script.lie(vantage.seat)? {
            (Strategy::Search, lie) => lie.goal,
            _ => None,
        };
        let (goals, keys): (Vec<_>, Vec<_>) =
            self.by_phase.iter().flatten().filter_map(|it| Some((searching(it)?, &it.key))).unzip();
        let Some(&goal) = goals.first() else { return };
        for (bytes, key) in coalition.speak(goal, time, &keys).iter().zip(keys) {
            for &server in &self.judges {
                send(Datagram { from: key.vantage, server, bytes, sent: time, delay: Duration::ZERO });
            }
        }
    }

    /// Ends a slot for the vantages whose phase this is.
    fn play(&mut self, time: UnixMs, send: &mut impl FnMut(Datagram<'_>)) {
        let Self { script, judges, bounds, weather, .. } = self;
        weather.move_to(time);
        for vantage in &mut self.by_phase[(time.0 % SLOT_MS) as usize] {
            let (seat, from, lie) = (vantage.seat, vantage.key.vantage, script.lie(vantage.seat));
            let end = UnixMs(time.0.saturating_add_signed(vantage.skew_ms));
            let honest = lie.is_none_or(|(_, lie)| lie.measures).then(|| {
                let counters = vantage.link.slot(weather, script.surge(seat), script.floods(seat));
                vantage.reporter.on_slot(end, Some(&counters))
            });
            if let Some((strategy, lie)) = lie {
                let honest = honest.flatten().map(|outgoing| outgoing.report);
                let situation =
                    Situation { end, flooded: script.flooded, lying_s: lie.lying_s, bounds, honest };
                vantage.liar.get_or_insert_default().speak(strategy, &situation, |outgoing| {
                    let bytes = outgoing.report.seal(&vantage.key);
                    for server in recipients(&outgoing, judges) {
                        send(Datagram { from, server, bytes: &bytes, sent: time, delay: Duration::ZERO });
                    }
                });
            } else if let Some(Some(outgoing)) = honest {
                let bytes = outgoing.report.seal(&vantage.key);
                for server in recipients(&outgoing, judges) {
                    if let Some(delay) = vantage.delay(script) {
                        send(Datagram { from, server, bytes: &bytes, sent: time, delay });
                    }
                }
            }
        }
    }

    pub fn on_note(&mut self, id: VantageId, server: usize, bytes: &[u8]) {
        let place = (id.0 as usize).checked_sub(self.first_played).and_then(|k| self.places.get(k));
        let judge = self.judges.iter().position(|&judge| judge == server);
        let (Some(&(phase, k)), Some(judge)) = (place, judge) else { return };
        let vantage = &mut self.by_phase[phase][k];
        if let (false, Ok(note)) = (self.script.down, Note::open(bytes, &vantage.key)) {
            vantage.reporter.on_note(judge, &note);
        }
    }
}

/// The server that each copy goes to.
fn recipients(outgoing: &Outgoing, judges: &[usize]) -> impl Iterator<Item = usize> {
    judges
        .iter()
        .zip(outgoing.copies)
        .flat_map(|(&server, copies)| std::iter::repeat_n(server, copies.into()))
}
