//! All the traffic of a scenario, worked out from its seed before any of it is played.

mod attacks;
mod calm;
mod lies;
mod mix;
mod writer;
mod written;

use floodwatch_audit::{Span, Truth, UnixUs};
use floodwatch_synth::{Scenario, Spell, World};

use self::writer::Writer;
use crate::carrier::Carrier;
use crate::stream::{Effect, Leg, Trouble};
use crate::traffic::Traffic;
use crate::truth::{Event, victim};

#[derive(Debug)]
pub struct Script {
    pub carrier: Carrier,
    /// In order of their starts, as are the legs and the troubles.
    pub events: Vec<Event>,
    pub(crate) seed: u64,
    pub(crate) legs: Vec<Leg>,
    pub(crate) troubles: Vec<Trouble>,
}

impl Script {
    /// `None` if the scenario has no `[routers]`.
    pub fn new(scenario: &Scenario) -> Option<Self> {
        Some(Self::with(scenario, Carrier::new(scenario)?, &[]))
    }

    /// Plays the scenario on `carrier`, whose routers the caller may have changed, and adds `traffic`.
    pub fn with(scenario: &Scenario, carrier: Carrier, traffic: &[Traffic]) -> Self {
        let mut writer = Writer::new(&carrier, scenario.seed);
        let scenario = &mix::drawn_into(scenario, &carrier, &mut writer.rng);
        let (until_s, regions) = (scenario.duration_s, 0..scenario.fleet.regions);
        regions.clone().for_each(|region| writer.settle(region));
        macro_rules! play {
            ($($tables:ident => $write:ident),*) => {$(
                for table in &scenario.$tables {
                    for spell in table.schedule(until_s).spells() {
                        for region in regions.clone().filter(|&region| table.regions.contains(region)) {
                            writer.$write(table, region, spell);
                        }
                    }
                }
            )*};
        }
        play!(attacks => attack, services => service, reroutes => reroute, forgeries => forgery);
        play!(drowning => drown);
        writer.route_standing();
        let run = Spell { start_s: -carrier.table.warm_up_s, end_s: until_s };
        for (number, traffic) in traffic.iter().enumerate() {
            writer.written(traffic, scenario.seed, number, run);
        }
        let Writer { mut events, mut legs, mut troubles, .. } = writer;
        events.sort_by(|a, b| a.spell.start_s.total_cmp(&b.spell.start_s));
        legs.sort_by(|a, b| a.spell.start_s.total_cmp(&b.spell.start_s));
        troubles.sort_by(|a, b| a.spell.start_s.total_cmp(&b.spell.start_s));
        Self { carrier, events, seed: scenario.seed, legs, troubles }
    }

    /// Tells an audit of the floods, in the order of the events, and of the exports that are hindered.
    pub fn add_to(&self, truth: &mut Truth, t0: UnixUs) {
        truth.victims.extend(self.events.iter().filter_map(|event| victim(event, &self.carrier, t0)));
        for trouble in self.troubles.iter().filter(|it| matches!(it.effect, Effect::Drowning { .. })) {
            let mut regions: Vec<_> =
                trouble.routers.iter().map(|&k| self.carrier.routers[k].region).collect();
            regions.dedup();
            let hindered = |region| (World::region_name(region), Span::of(trouble.spell, t0));
            truth.hindered.extend(regions.into_iter().map(hindered));
        }
    }
}
