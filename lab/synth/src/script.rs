//! What a scenario has in store for one cell: who is flooded, drowned, lying or down, and when.

use ipnet::IpNet;

use crate::draw::{Purpose, ranks, stream};
use crate::scenario::{Drowning, Flood, Goal, Kind, Liars, Regions, Scenario, Strategy, Surge};
use crate::schedule::{Schedule, Spell};
use crate::site::Site;
use crate::traffic::{Attack, SLOT};

/// From this many vantages, one machine cannot play every slot of each.
const HUGE_FLEET: usize = 20_000;

/// Vantages are named by their seat: their place in the cell's roster. [`Self::cue`] works out what
/// is in force once for all of them, and the other methods answer for that time.
#[derive(Clone, Debug)]
pub(crate) struct Script {
    floods: Vec<(Attack, Extra)>,
    surges: Vec<Extra>,
    lies: Vec<Lie>,
    liar_ranks: Vec<usize>,
    drowning: Vec<Undertow>,
    restarts: Vec<Schedule>,
    /// Whether a flood is on anywhere in the cell, or is a slot away. Liars know, so they can change
    /// their story in time for its first packet.
    pub flooded: bool,
    /// Whether the cell may be played a tick at a time: in a huge fleet, while no flood, surge or drowning is
    /// on or a slot away.
    pub is_restful: bool,
    pub is_huge: bool,
    pub least_pairs: usize,
    pub down: bool,
    pub at_s: f64,
    /// The table of the flood that was on last.
    last_flood: Option<usize>,
}

/// Traffic on top of the normal.
#[derive(Clone, Debug)]
struct Extra {
    schedule: Schedule,
    intensity: f64,
    rise_s: f64,
    fall_s: f64,
    stage_s: f64,
    /// For each seat on its path, the stage in which it is reached.
    stages: Vec<Option<u16>>,
    /// For each stage.
    levels: Vec<f32>,
    on: bool,
}

impl Extra {
    fn cue(&mut self, slot: Spell) {
        let Schedule { at_s, for_s, .. } = self.schedule;
        for (stage, level) in self.levels.iter_mut().enumerate() {
            let lag_s = stage as f64 * self.stage_s;
            let schedule = Schedule { at_s: at_s + lag_s, for_s: (for_s - lag_s).max(0.0), ..self.schedule };
            *level = (self.intensity * schedule.mean_level(slot, self.rise_s, self.fall_s)) as f32;
        }
        self.on = self.levels.iter().any(|&level| level > 0.0);
    }

    fn level(&self, seat: usize) -> Option<f32> {
        let stage = self.on.then(|| self.stages[seat])??;
        Some(self.levels[usize::from(stage)]).filter(|&level| level > 0.0)
    }
}

/// A `[[liars]]` table.
#[derive(Clone, Debug)]
pub(crate) struct Lie {
    schedule: Schedule,
    /// It holds this many of the lowest `liar_ranks`.
    count: usize,
    strategy: Strategy,
    goal: Option<Goal>,
    /// What its liars do now, if it is in force.
    playing: Option<Strategy>,
    pub lying_s: f64,
}

impl Lie {
    fn new(liars: &Liars, seats: usize, until_s: f64) -> Self {
        Self {
            schedule: liars.schedule(until_s),
            count: share_of(seats, liars.fraction),
            strategy: liars.strategy,
            goal: liars.goal,
            playing: None,
            lying_s: 0.0,
        }
    }

    fn cue(&mut self, at_s: f64) {
        let warming_up = at_s < 0.0 && self.schedule.at_s < 0.0;
        self.playing = (warming_up || self.schedule.is_on(at_s)).then_some(self.strategy);
        self.lying_s = (at_s - self.schedule.at_s.max(0.0)).max(0.0);
    }
}

/// A `[[drowning]]` table.
#[derive(Clone, Debug)]
struct Undertow {
    schedule: Schedule,
    table: Drowning,
    seats: Vec<bool>,
    on: bool,
}

/// Rounded down. The nudge keeps 0.29 of 100 from being 28.
pub fn share_of(count: usize, share: f64) -> usize {
    (count as f64 * share + 1e-9) as usize
}

/// The tables that concern a site, with their numbers.
fn those<T>(tables: &[T], concern: impl Fn(&T) -> bool) -> impl Iterator<Item = (usize, &T)> {
    tables.iter().enumerate().filter(move |(_, table)| concern(table))
}

/// Draws the sets of a site's seats, each independently of the others.
struct Lots<'a> {
    scenario: &'a Scenario,
    site: &'a Site,
}

impl Lots<'_> {
    fn ranks(&self, purpose: Purpose, table: usize, count: usize) -> Vec<usize> {
        ranks(count, stream(self.scenario.seed, purpose, [table, self.site.vantages.start]))
    }

    fn stages(&self, purpose: Purpose, table: usize, seen_by: f64, stages: usize) -> Vec<Option<u16>> {
        let seats = self.site.vantages.len();
        let on_path = share_of(seats, seen_by);
        let stage = |rank| (rank < on_path).then(|| (rank * stages / on_path) as u16);
        self.ranks(purpose, table, seats).into_iter().map(stage).collect()
    }

    fn flood(&self, table: usize, flood: &Flood, targets: &[IpNet]) -> (Attack, Extra) {
        let targets = if flood.kind == Kind::Mimic && flood.targets.is_none() { &[] } else { targets };
        let load = Extra {
            schedule: flood.schedule(self.scenario.duration_s),
            intensity: flood.intensity,
            rise_s: flood.ramp_s,
            fall_s: 0.0,
            stage_s: flood.stage_s,
            stages: self.stages(Purpose::FloodPath, table, flood.seen_by, flood.stages as usize),
            levels: vec![0.0; flood.stages as usize],
            on: false,
        };
        (Attack::of_table(self.scenario.seed, table, flood.kind, targets), load)
    }

    fn surge(&self, table: usize, surge: &Surge) -> Extra {
        Extra {
            schedule: surge.schedule(self.scenario.duration_s),
            intensity: surge.intensity,
            rise_s: surge.ramp_s,
            fall_s: surge.ramp_s,
            stage_s: 0.0,
            stages: self.stages(Purpose::SurgePath, table, surge.seen_by, 1),
            levels: vec![0.0],
            on: false,
        }
    }

    /// Seats whose liar rank is below `liars` lie at some time, and never drown.
    fn undertow(&self, table: usize, drowning: &Drowning, liar_ranks: &[usize], liars: usize) -> Undertow {
        let honest_ranks = self.ranks(Purpose::Drowning, table, liar_ranks.len() - liars);
        let count = share_of(honest_ranks.len(), drowning.fraction);
        let drowns = |rank: &usize| rank.checked_sub(liars).is_some_and(|k| honest_ranks[k] < count);
        Undertow {
            schedule: drowning.schedule(self.scenario.duration_s),
            table: drowning.clone(),
            seats: liar_ranks.iter().map(drowns).collect(),
            on: false,
        }
    }
}

impl Script {
    pub fn new(scenario: &Scenario, targets: &[Vec<IpNet>], site: &Site) -> Self {
        let (lots, seats, until_s) = (Lots { scenario, site }, site.vantages.len(), scenario.duration_s);
        let here = |regions: &Regions| regions.contains(site.region);
        let lies: Vec<_> = those(&scenario.liars, |liars| here(&liars.regions))
            .map(|(_, liars)| Lie::new(liars, seats, until_s))
            .collect();
        let liar_ranks = lots.ranks(Purpose::Liars, 0, seats);
        let liars = lies.iter().map(|lie| lie.count).max().unwrap_or(0);
        Self {
            floods: those(&scenario.floods, |flood| site.is_hit_by(flood))
                .map(|(k, flood)| lots.flood(k, flood, &targets[k]))
                .collect(),
            surges: those(&scenario.surges, |it| here(&it.regions))
                .map(|(k, it)| lots.surge(k, it))
                .collect(),
            drowning: those(&scenario.drowning, |drowning| here(&drowning.regions))
                .map(|(k, drowning)| lots.undertow(k, drowning, &liar_ranks, liars))
                .collect(),
            // Only restart-vantages has regions.
            restarts: those(&scenario.faults, |fault| fault.regions.as_ref().is_some_and(here))
                .map(|(_, fault)| fault.schedule(until_s))
                .collect(),
            lies,
            liar_ranks,
            flooded: false,
            is_restful: false,
            is_huge: scenario.fleet.vantages >= HUGE_FLEET,
            least_pairs: scenario.fleet.pairs_per_cell,
            down: false,
            at_s: 0.0,
            last_flood: None,
        }
    }

    /// Moves to the slot that ends at `at_s`.
    pub fn cue(&mut self, at_s: f64) {
        let slot = Spell { start_s: at_s - SLOT.as_secs_f64(), end_s: at_s };
        let next = Spell { start_s: at_s, end_s: at_s + SLOT.as_secs_f64() };
        self.floods.iter_mut().map(|(_, load)| load).chain(&mut self.surges).for_each(|load| load.cue(slot));
        self.lies.iter_mut().for_each(|lie| lie.cue(at_s));
        self.drowning.iter_mut().for_each(|undertow| undertow.on = undertow.schedule.is_on(at_s));
        self.flooded = self.floods.iter().any(|(_, load)| load.schedule.during(next).next().is_some());
        let is_near =
            |schedule: &Schedule| schedule.during(Spell { end_s: next.end_s, ..slot }).next().is_some();
        let mut loads = self.floods.iter().map(|(_, load)| load).chain(&self.surges);
        self.is_restful = self.is_huge
            && !loads.any(|load| load.on || is_near(&load.schedule))
            && !self.drowning.iter().any(|undertow| is_near(&undertow.schedule));
        self.last_flood = self.floods.iter().position(|(_, load)| load.on).or(self.last_flood);
        self.at_s = at_s;
        self.down = self.restarts.iter().any(|schedule| schedule.is_on(at_s));
    }

    /// Each with its level.
    pub fn floods(&self, seat: usize) -> impl Iterator<Item = (&Attack, f32)> {
        self.floods.iter().filter_map(move |(attack, load)| Some((attack, load.level(seat)?)))
    }

    pub fn surge(&self, seat: usize) -> f32 {
        self.surges.iter().filter_map(|load| load.level(seat)).sum()
    }

    /// What a seat does and the table that says so, if it is lying.
    pub fn lie(&self, seat: usize) -> Option<(Strategy, &Lie)> {
        let mut holding = self.lies.iter().rev().filter(|lie| self.liar_ranks[seat] < lie.count);
        holding.find_map(|lie| Some((lie.playing?, lie)))
    }

    pub fn last_flood(&self) -> Option<&Attack> {
        self.last_flood.map(|table| &self.floods[table].0)
    }

    /// That of the searching liars, if any are at work.
    pub fn goal(&self) -> Option<Goal> {
        self.lies.iter().rev().find_map(|lie| lie.playing.and(lie.goal))
    }

    pub fn has_search(&self) -> bool {
        self.lies.iter().any(|lie| lie.goal.is_some())
    }

    /// Whether a seat ever lies in a way that needs a key of its own.
    pub fn sends_for_itself(&self, seat: usize) -> bool {
        self.lies.iter().any(|lie| self.liar_ranks[seat] < lie.count && needs_a_key(lie.strategy))
    }

    pub fn ever_spams(&self, seat: usize) -> bool {
        self.lies.iter().any(|lie| self.liar_ranks[seat] < lie.count && lie.strategy == Strategy::Spam)
    }

    /// What drowns a seat's way to its collectors.
    pub fn drowning(&self, seat: usize) -> impl Iterator<Item = &Drowning> {
        let those = self.drowning.iter().filter(move |it| it.on && it.table.fraction < 1.0 && it.seats[seat]);
        those.map(|it| &it.table)
    }

    /// What drowns the whole cell, and so its collectors' way to the judges.
    pub fn drowning_all(&self) -> impl Iterator<Item = &Drowning> {
        self.drowning.iter().filter(|it| it.on && it.table.fraction >= 1.0).map(|it| &it.table)
    }
}

/// A router behind a collector can lie only about its traffic.
pub(crate) fn needs_a_key(strategy: Strategy) -> bool {
    use Strategy::*;
    matches!(strategy, Equivocate | Replay | Future | Spam | Search)
}
