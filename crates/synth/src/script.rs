//! What a scenario has in store for one cell: who is flooded, drowned, lying or down, and when.

use floodwatch_model::counters::SLOT;

use crate::draw::{Purpose, ranks, stream};
use crate::scenario::{Action, Drowning, Kind, Liars};
use crate::schedule::{Schedule, Spell};
use crate::traffic::Attack;
use crate::world::{Site, World};

/// Vantages are named by their seat: their place in the cell's roster.
#[derive(Clone, Debug)]
pub(crate) struct Script {
    floods: Vec<(Attack, Load)>,
    surges: Vec<Load>,
    /// Each with how many of the lowest `liar_ranks` it holds.
    liars: Vec<(Schedule, Liars, usize)>,
    liar_ranks: Vec<usize>,
    drowning: Vec<(Schedule, Drowning, Vec<bool>)>,
    restarts: Vec<Schedule>,
}

/// Traffic on top of the normal.
#[derive(Clone, Debug)]
struct Load {
    schedule: Schedule,
    intensity: f64,
    rise_s: f64,
    fall_s: f64,
    /// For each seat on its path, how long after each start it gets there.
    lags_s: Vec<Option<f64>>,
}

impl Load {
    fn level(&self, seat: usize, slot_end_s: f64) -> f32 {
        let Some(lag_s) = self.lags_s[seat] else { return 0.0 };
        let Schedule { at_s, for_s, .. } = self.schedule;
        let schedule = Schedule { at_s: at_s + lag_s, for_s: (for_s - lag_s).max(0.0), ..self.schedule };
        let slot = Spell { start_s: slot_end_s - SLOT.as_secs_f64(), end_s: slot_end_s };
        (self.intensity * schedule.mean_level(slot, self.rise_s, self.fall_s)) as f32
    }
}

/// Rounded down. The nudge keeps 0.29 of 100 from being 28.
pub fn share_of(count: usize, share: f64) -> usize {
    (count as f64 * share + 1e-9) as usize
}

/// The tables that concern a site, with their numbers.
fn those<T>(tables: &[T], concern: impl Fn(&T) -> bool) -> impl Iterator<Item = (usize, &T)> {
    tables.iter().enumerate().filter(move |(_, table)| concern(table))
}

impl Script {
    pub fn new(world: &World, site: &Site) -> Self {
        let scenario = world.scenario();
        let (seats, until_s, region) = (site.vantages.len(), scenario.duration_s, site.region);
        let draw = |purpose, table, count| {
            ranks(count, stream(scenario.seed, purpose, [table, site.vantages.start]))
        };
        let lags = |purpose, table, seen_by, stages: u32, stage_s: f64| {
            let on_path = share_of(seats, seen_by);
            let lag = |rank| (rank < on_path).then(|| (rank * stages as usize / on_path) as f64 * stage_s);
            draw(purpose, table, seats).into_iter().map(lag).collect()
        };
        let floods = those(&scenario.floods, |flood| site.is_hit_by(flood)).map(|(k, flood)| {
            let unaimed = flood.kind == Kind::Mimic && flood.targets.is_none();
            let targets = if unaimed { &[][..] } else { &world.targets[k] };
            let attack =
                Attack::new(flood.kind, targets, &mut stream(scenario.seed, Purpose::Targets, [k, 1]));
            let lags_s = lags(Purpose::FloodPath, k, flood.seen_by, flood.stages, flood.stage_s);
            let (schedule, intensity) = (flood.schedule(until_s), flood.intensity);
            (attack, Load { schedule, intensity, rise_s: flood.ramp_s, fall_s: 0.0, lags_s })
        });
        let surges = those(&scenario.surges, |surge| surge.regions.contains(region)).map(|(k, surge)| Load {
            schedule: surge.schedule(until_s),
            intensity: surge.intensity,
            rise_s: surge.ramp_s,
            fall_s: surge.ramp_s,
            lags_s: lags(Purpose::SurgePath, k, surge.seen_by, 1, 0.0),
        });
        let liars: Vec<_> = those(&scenario.liars, |liars| liars.regions.contains(region))
            .map(|(_, liars)| (liars.schedule(until_s), liars.clone(), share_of(seats, liars.fraction)))
            .collect();
        let liar_ranks = draw(Purpose::Liars, 0, seats);
        let ever_lying = liars.iter().map(|&(_, _, count)| count).max().unwrap_or(0);
        let drowning = those(&scenario.drowning, |it| it.regions.contains(region)).map(|(k, drowning)| {
            let honest_ranks = draw(Purpose::Drowning, k, seats - ever_lying);
            let count = share_of(honest_ranks.len(), drowning.fraction);
            let drowns = |rank: &usize| rank.checked_sub(ever_lying).is_some_and(|k| honest_ranks[k] < count);
            (drowning.schedule(until_s), drowning.clone(), liar_ranks.iter().map(drowns).collect())
        });
        let restarts = (scenario.faults.iter())
            .filter(|fault| fault.action == Action::RestartVantages)
            .filter(|fault| fault.regions.as_ref().is_some_and(|regions| regions.contains(region)));
        Self {
            floods: floods.collect(),
            surges: surges.collect(),
            drowning: drowning.collect(),
            restarts: restarts.map(|fault| fault.schedule(until_s)).collect(),
            liars,
            liar_ranks,
        }
    }

    /// The floods in the slot that ends at `at_s`, each with its level.
    pub fn floods(&self, seat: usize, at_s: f64) -> impl Iterator<Item = (&Attack, f32)> {
        let levels = self.floods.iter().map(move |(attack, load)| (attack, load.level(seat, at_s)));
        levels.filter(|&(_, level)| level > 0.0)
    }

    pub fn surge(&self, seat: usize, at_s: f64) -> f32 {
        self.surges.iter().map(|load| load.level(seat, at_s)).sum()
    }

    /// Whether a flood is on anywhere in the cell: what liars know, and honest vantages must find out.
    pub fn is_flooded(&self, at_s: f64) -> bool {
        self.floods.iter().any(|(_, load)| load.schedule.is_on(at_s))
    }

    /// The table that a seat follows, if it is lying.
    pub fn lie(&self, seat: usize, at_s: f64) -> Option<&Liars> {
        let in_force = |(schedule, liars, count): &&(Schedule, Liars, usize)| {
            let warming_up = at_s < 0.0 && liars.at_s < 0.0;
            self.liar_ranks[seat] < *count && (warming_up || schedule.is_on(at_s))
        };
        self.liars.iter().rev().find(in_force).map(|(_, liars, _)| liars)
    }

    pub fn has_search(&self) -> bool {
        self.liars.iter().any(|(_, liars, _)| liars.goal.is_some())
    }

    pub fn drowning(&self, seat: usize, at_s: f64) -> impl Iterator<Item = &Drowning> {
        let tables =
            self.drowning.iter().filter(move |(schedule, _, seats)| seats[seat] && schedule.is_on(at_s));
        tables.map(|(_, drowning, _)| drowning)
    }

    pub fn is_down(&self, at_s: f64) -> bool {
        self.restarts.iter().any(|schedule| schedule.is_on(at_s))
    }
}
