//! Plays a script at the shipping decoder, reporter and judges, in virtual time.
//!
//! There is one collector and one server, and the network between them is perfect. So a trial measures
//! detection alone: a drill adds the second copy, the ledger and the readers.

mod ledger;
mod rig;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::{Attack, Flaw, GRACE, Span, Truth, UnixUs, review};
use floodwatch_synth::{Scenario, fits};

use self::rig::{Rig, START};
use crate::{Event, Player, Script};

/// Calm after the scenario, in which its last attacks can end.
pub const SETTLE_S: f64 = 25.0;

pub struct Trial {
    pub script: Arc<Script>,
    pub t0: UnixUs,
    pub attacks: Vec<Attack>,
    pub flaws: Vec<Flaw>,
    /// For each of the script's events.
    pub outcomes: Vec<Outcome>,
    /// The share of the time after t0 for which the judges had a ruling, over all cells.
    pub known: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Places in the attacks, of those that name a flood's victim.
    pub named: Vec<usize>,
    /// From its onset until the first of those, if that came by shortly after its end.
    pub took: Option<Duration>,
    /// Whether its address was listed as unconfirmed meanwhile.
    pub was_listed: bool,
}

impl Trial {
    /// `None` if the scenario has no `[routers]`.
    pub fn run(scenario: &Scenario) -> Option<Self> {
        let script = Arc::new(Script::new(scenario)?);
        let warm_up_s = script.carrier.table.warm_up_s;
        let (t0, end_s) =
            (UnixUs::from(START) + Duration::from_secs_f64(warm_up_s), scenario.duration_s + SETTLE_S);
        let (mut player, mut rig) = (Player::whole(script.clone()), Rig::new(&script.carrier, scenario.seed));
        while player.clock_s() < warm_up_s + end_s {
            player.step(|datagram| rig.on_datagram(datagram));
            rig.advance(player.clock_s());
        }
        let mut truth = Truth { run: Span::new(t0, t0 + Duration::from_secs_f64(end_s)), ..Truth::default() };
        script.add_to(&mut truth, t0);
        let known = rig.ledger.known(truth.run);
        let (attacks, listed) = (rig.ledger.attacks, rig.ledger.listed);
        let review = review(&attacks, &truth);
        let cache = Duration::from_secs_f64(script.carrier.cache_s());
        let mut named = review.named.into_iter();
        let outcome = |event: &Event| {
            let during = Span::of(event.spell, t0).extended(GRACE + cache);
            let named = event.attack().and_then(|_| named.next()).unwrap_or_default();
            let first = named.first().map(|&k| attacks[k].shown).filter(|&shown| during.contains(shown));
            let is_its = |net| event.target.is_some_and(|target| fits(net, &target));
            let was_listed = listed_during(&listed, during).any(is_its);
            Outcome { took: first.map(|shown| shown.since(during.start)), named, was_listed }
        };
        let outcomes = script.events.iter().map(outcome).collect();
        Some(Self { script, t0, attacks, flaws: review.flaws, outcomes, known })
    }

    /// The event that most likely led to an attack: the latest on its very victim, or else near it. For
    /// whole links that is a reroute.
    pub fn cause(&self, attack: &Attack) -> Option<&Event> {
        let is_recent = |event: &&Event| {
            Span::of(event.spell, self.t0)
                .extended(Duration::from_secs_f64(2.0 * SETTLE_S))
                .contains(attack.shown)
        };
        let is_near = |event: &&Event| match (attack.victim, event.target) {
            (Some(victim), Some(target)) => victim.contains(&target) || target.contains(&victim),
            (Some(_), None) => false,
            (None, _) => floodwatch_synth::World::region_name(event.region) == attack.region,
        };
        let near = || self.script.events.iter().filter(is_recent).filter(is_near);
        near().rfind(|event| event.target == attack.victim).or_else(|| near().next_back())
    }
}

fn listed_during(
    listed: &BTreeSet<(UnixUs, ipnet::IpNet)>,
    span: Span,
) -> impl Iterator<Item = &ipnet::IpNet> {
    let from = listed.range((span.start, ipnet::IpNet::default())..);
    from.take_while(move |(at, _)| *at < span.end).map(|(_, net)| net)
}
