//! One cell's vantages: each measures its link through the real reporter, and then speaks, lies or drowns.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwatch_detect::{Bounds, Outgoing, Reporter, phase_of};
use floodwatch_model::counters::{SLOT, SLOT_MS};
use floodwatch_model::keys::{FleetSecret, VantageKey};
use floodwatch_model::names::{ServerName, VantageId};
use floodwatch_model::note::Note;
use floodwatch_model::time::{TICK_MS, UnixMs};
use floodwatch_model::topology::{Cell, Topology};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::draw::{Purpose, stream};
use crate::fleet::{Datagram, Share};
use crate::liar::{Liar, Situation};
use crate::scenario::{Scenario, Strategy};
use crate::script::Script;
use crate::search::Coalition;
use crate::traffic::{Link, Scratch, Weather};
use crate::world::{Site, World};

/// Stands for the time from t0 while t0 is unknown: long before it.
const WARMING_UP_S: f64 = -1e6;

/// How far a vantage is played at one visit.
#[derive(Clone, Copy)]
pub(crate) enum Stride {
    Slot,
    /// Up to the slot that ends its next tick.
    Tick,
}

#[derive(Clone)]
pub(crate) struct Crew {
    /// Those of the cell that this fleet speaks for. It plays the rest too if liars must overhear them.
    pub vantages: Range<usize>,
    shifts: Vec<Shift>,
    /// The shifts whose slots end in each millisecond of a slot.
    shifts_at: [Range<usize>; SLOT_MS as usize],
    places: Places,
    /// The cell's judges, as indices into the topology's servers.
    judges: Vec<usize>,
    bounds: Bounds,
    script: Script,
    weather: Weather,
    /// The time and the t0 that the script and the weather stand at.
    cued: Option<(UnixMs, Option<UnixMs>)>,
    scratch: Scratch,
    coalition: Option<Box<Coalition>>,
    next_plot: UnixMs,
}

/// Where each vantage that is played is in a crew's shifts.
type Places = BTreeMap<VantageId, (usize, usize)>;

/// The vantages whose ticks end in the same millisecond.
#[derive(Clone)]
struct Shift {
    /// That millisecond's place in a tick of true time.
    phase: u64,
    /// The end of their first slot not yet played.
    next: UnixMs,
    is_down: bool,
    vantages: Vec<Vantage>,
}

impl Shift {
    /// Gives the shifts in order of their place in a slot, and where each vantage is in them.
    fn group(vantages: impl Iterator<Item = Vantage>, start: UnixMs) -> (Vec<Self>, Places) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for vantage in vantages {
            let phase = true_phase(vantage.key.vantage, vantage.skew_ms);
            groups.entry((phase % SLOT_MS, phase)).or_default().push(vantage);
        }
        let (mut shifts, mut places) = (Vec::new(), BTreeMap::new());
        for ((_, phase), mut vantages) in groups {
            vantages.shrink_to_fit();
            places.extend(
                vantages.iter().enumerate().map(|(k, vantage)| (vantage.key.vantage, (shifts.len(), k))),
            );
            let next = UnixMs(start.0 + (phase + SLOT_MS - start.0 % SLOT_MS) % SLOT_MS);
            shifts.push(Self { phase, next, is_down: false, vantages });
        }
        (shifts, places)
    }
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

fn skew_ms(scenario: &Scenario, number: usize) -> i64 {
    let most_ms = scenario.traffic.clock_skew_ms as i64;
    stream(scenario.seed, Purpose::Clock, [number, 0]).random_range(-most_ms..=most_ms)
}

/// A vantage's ticks end on its phase by its own clock. This is where that falls in true time.
fn true_phase(id: VantageId, skew_ms: i64) -> u64 {
    (phase_of(id).as_millis() as i64 - skew_ms).rem_euclid(TICK_MS as i64) as u64
}

impl Vantage {
    fn new(scenario: &Scenario, site: &Site, number: usize, secret: &FleetSecret, judges: usize) -> Self {
        let id = VantageId(number as u32);
        Self {
            seat: number - site.vantages.start,
            key: secret.key(id, 0),
            skew_ms: skew_ms(scenario, number),
            link: Link::new(scenario, site.region, number),
            reporter: Reporter::new(id, judges, phase_of(id), None),
            liar: None,
            luck: stream(scenario.seed, Purpose::Luck, [number, 0]),
        }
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
    /// None if another share plays the whole cell.
    pub fn new(
        world: &World,
        site: &Site,
        cell: &Cell,
        topology: &Topology,
        secret: &FleetSecret,
        Share { vantages: wanted, phase }: &Share,
        start: UnixMs,
    ) -> Option<Self> {
        let index = |name: &ServerName| topology.servers().iter().position(|server| server.name == *name);
        let judges: Vec<_> = cell.judges.iter().filter_map(index).collect();
        let vantages = site.vantages.start.max(wanted.start)..site.vantages.end.min(wanted.end);
        let script = Script::new(world, site);
        if script.has_search() && phase.is_some_and(|phase| phase > 0) {
            return None;
        }
        let coalition = script.has_search().then(|| {
            let victims = world.floods().filter(|flood| flood.cells.contains(&cell.name)).collect();
            let rng = stream(world.scenario().seed, Purpose::Search, [site.vantages.start, 0]);
            Box::new(Coalition::new(cell, topology.tolerated_liars(), secret, victims, rng))
        });
        let (played, phase) = if coalition.is_some() { (&site.vantages, None) } else { (&vantages, *phase) };
        let phase_in_slot =
            |number| true_phase(VantageId(number as u32), skew_ms(world.scenario(), number)) % SLOT_MS;
        let played =
            played.clone().filter(|&number| phase.is_none_or(|phase| phase == phase_in_slot(number)));
        let (shifts, places) = Shift::group(
            played.map(|number| Vantage::new(world.scenario(), site, number, secret, judges.len())),
            start,
        );
        let before = |phase: u64| shifts.partition_point(|shift| shift.phase % SLOT_MS < phase);
        Some(Self {
            places,
            vantages,
            shifts_at: std::array::from_fn(|phase| before(phase as u64)..before(phase as u64 + 1)),
            shifts,
            cued: None,
            next_plot: UnixMs(start.0.next_multiple_of(SLOT_MS)),
            scratch: Scratch::default(),
            judges,
            bounds: Bounds::new(cell.roster.len(), topology.tolerated_liars()),
            script,
            coalition,
            weather: Weather::new(world.scenario(), site.region),
        })
    }

    pub fn vantage_count(&self) -> usize {
        self.places.keys().filter(|id| self.vantages.contains(&(id.0 as usize))).count()
    }

    /// When one of its slots next ends.
    pub fn next_due(&self) -> Option<UnixMs> {
        self.shifts
            .iter()
            .map(|shift| shift.next)
            .chain(self.coalition.as_ref().map(|_| self.next_plot))
            .min()
    }

    /// Plays the slots that end at `time`, and as many more of those vantages' as `stride` says.
    pub fn step(
        &mut self,
        time: UnixMs,
        t0: Option<UnixMs>,
        stride: Stride,
        send: &mut impl FnMut(Datagram<'_>),
    ) {
        let Some(mut coalition) = self.coalition.take() else { return self.visit(time, t0, stride, send) };
        let (own, first_judge) = (self.vantages.clone(), self.judges[0]);
        let mut send_own = |datagram: Datagram<'_>| {
            if own.contains(&(datagram.from.0 as usize)) {
                send(datagram);
            }
        };
        // Liars who listen must hear everything in order.
        self.visit(time, t0, Stride::Slot, &mut |datagram| {
            if datagram.server == first_judge {
                coalition.overhear(datagram.sent + datagram.delay, datagram.bytes);
            }
            send_own(datagram);
        });
        if time == self.next_plot {
            self.next_plot = time + SLOT;
            self.cue(time, t0);
            if !self.script.down {
                coalition.follow(time);
                self.conspire(&mut coalition, time, send_own);
            }
        }
        self.coalition = Some(coalition);
    }

    fn conspire(&self, coalition: &mut Coalition, time: UnixMs, mut send: impl FnMut(Datagram<'_>)) {
        let searching = |vantage: &Vantage| match self.script.lie(vantage.seat)? {
            (Strategy::Search, lie) => lie.goal,
            _ => None,
        };
        let (goals, keys): (Vec<_>, Vec<_>) = self
            .shifts
            .iter()
            .flat_map(|shift| &shift.vantages)
            .filter_map(|it| Some((searching(it)?, &it.key)))
            .unzip();
        let Some(&goal) = goals.first() else { return };
        for (bytes, key) in coalition.speak(goal, time, &keys).iter().zip(keys) {
            for &server in &self.judges {
                send(Datagram { from: key.vantage, server, bytes, sent: time, delay: Duration::ZERO });
            }
        }
    }

    /// Plays the shifts that are due. One that has been played ahead is passed over.
    fn visit(
        &mut self,
        time: UnixMs,
        t0: Option<UnixMs>,
        stride: Stride,
        send: &mut impl FnMut(Datagram<'_>),
    ) {
        for shift in self.shifts_at[(time.0 % SLOT_MS) as usize].clone() {
            let Shift { next, phase, .. } = self.shifts[shift];
            if next != time {
                continue;
            }
            let more_ms = match stride {
                Stride::Slot => 0,
                Stride::Tick => (phase + TICK_MS - 1 - time.0 % TICK_MS) % TICK_MS,
            };
            for end in (time.0..=time.0 + more_ms).step_by(SLOT_MS as usize).map(UnixMs) {
                self.cue(end, t0);
                self.play(shift, send);
            }
        }
    }

    fn cue(&mut self, time: UnixMs, t0: Option<UnixMs>) {
        if self.cued.replace((time, t0)) != Some((time, t0)) {
            self.script.cue(t0.map_or(WARMING_UP_S, |t0| (time.0 as i64 - t0.0 as i64) as f64 / 1000.0));
            self.weather.move_to(time);
        }
    }

    /// Ends a shift's next slot.
    fn play(&mut self, shift: usize, send: &mut impl FnMut(Datagram<'_>)) {
        let Self { script, judges, bounds, weather, scratch, .. } = self;
        let Shift { next, is_down, vantages, .. } = &mut self.shifts[shift];
        let time = std::mem::replace(next, *next + SLOT);
        let was_down = std::mem::replace(is_down, script.down);
        if script.down {
            let stopping = vantages.iter_mut().take_while(|_| !was_down);
            return stopping.for_each(|vantage| vantage.restart(judges.len()));
        }
        for vantage in vantages {
            let (seat, from, lie) = (vantage.seat, vantage.key.vantage, script.lie(vantage.seat));
            let end = UnixMs(time.0.saturating_add_signed(vantage.skew_ms));
            let honest = lie.is_none_or(|(_, lie)| lie.measures).then(|| {
                let slot = vantage.link.slot(scratch, weather, script.surge(seat), script.floods(seat));
                vantage.reporter.on_slot(end, Some(slot))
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
        let judge = self.judges.iter().position(|&judge| judge == server);
        let (Some(&(shift, k)), Some(judge)) = (self.places.get(&id), judge) else { return };
        let Shift { is_down, vantages, .. } = &mut self.shifts[shift];
        let vantage = &mut vantages[k];
        if let (false, Ok(note)) = (*is_down, Note::open(bytes, &vantage.key)) {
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
