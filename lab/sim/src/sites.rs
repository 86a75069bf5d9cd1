//! The senders of reports, real or scripted.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_audit::UnixUs;
use floodwatch_judge::Judges;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::link::Alarm;
use floodwatch_owner::Saved;
use floodwatch_synth::{Fleet, true_clocks};
use rand::Rng;

use crate::plan::Plan;
use crate::script;
use crate::time::{T0, ms, unix_ms};

pub const SECRET: FleetSecret = FleetSecret([7; 32]);
/// How far ahead of the servers the senders are played. A note may take this much longer to act.
pub const STEP: Duration = ms(20);

/// Until the senders have normals for their links, and the owners for victims.
const WARM_UP: Duration = ms(16_500);

pub enum Report {
    Real(Vec<u8>),
    Owned(Rc<script::Page>),
}

pub enum Sites {
    /// With the baselines that their owners had saved before the run.
    Real(Fleet, Arc<[Saved]>),
    /// Each scripted owner sends for itself.
    Scripted,
}

impl Sites {
    pub fn new(plan: &Plan, now: UnixUs) -> Self {
        if plan.script.is_none() { warm_fleet(plan, now) } else { Self::Scripted }
    }

    /// None if they are scripted.
    pub fn baselines(&self) -> Option<Arc<[Saved]>> {
        if let Self::Real(_, saved) = self { Some(saved.clone()) } else { None }
    }

    /// Plays one step, and gives each report with its server and when it leaves.
    pub fn step(&mut self, now: UnixUs) -> Vec<(UnixUs, usize, Report)> {
        let mut sent = Vec::new();
        if let Self::Real(fleet, _) = self {
            fleet.step(unix_ms(now + STEP), |it| {
                sent.push((UnixUs::from(it.sent) + it.delay, it.server, Report::Real(it.bytes.to_vec())));
            });
        }
        sent
    }

    /// Real senders take the second revision from the first server that runs it. They have all its routers already.
    pub fn revise(&mut self, plan: &Plan) {
        let last = plan.topology.cells()[0].roster.last().expect("a roster").vantage;
        if let (Self::Real(fleet, _), None) = (self, plan.revisions[1].seat(last)) {
            fleet.retire(last);
        }
    }

    pub fn on_note(&mut self, server: usize, note: &[u8]) {
        if let Self::Real(fleet, _) = self {
            fleet.on_note(server, note);
        }
    }
}

/// How long the scenario's drowning holds a report back. None if it is lost, or its vantages are restarting.
pub fn hindrance(plan: &Plan, at: UnixUs, rng: &mut impl Rng) -> Option<Duration> {
    let (scenario, at_s) = (plan.world.scenario(), at.seconds_from(T0));
    if scenario.faults.iter().any(|fault| fault.schedule(scenario.duration_s).is_on(at_s)) {
        return None;
    }
    let Some(drowning) = scenario.drowning.iter().find(|it| it.schedule(scenario.duration_s).is_on(at_s))
    else {
        return Some(Duration::ZERO);
    };
    let [least, most] = drowning.delay_ms;
    (!rng.random_bool(drowning.loss)).then(|| Duration::from_secs_f64(rng.random_range(least..=most) / 1e3))
}

/// Vantages learn only on a judge's word that no alarm is open, so judges of their own answer them until `boot`.
fn warm_fleet(plan: &Plan, boot: UnixUs) -> Sites {
    let (start, topology) = (unix_ms(boot - WARM_UP), &plan.topology);
    let mut fleet =
        Fleet::new(&plan.world, topology, &SECRET, 0..plan.world.scenario().fleet.vantages, start);
    fleet.set_t0(unix_ms(T0));
    let mut judges: Vec<_> =
        topology.servers().iter().map(|it| Judges::new(topology, &it.name, &SECRET)).collect();
    judges.iter_mut().flat_map(Judges::regions).for_each(|judge| judge.set_alarm(Alarm::Closed));
    // The owners of a cell all learn the same.
    let is_first_judge = |name: &_| topology.cells().iter().any(|cell| cell.judges.first() == Some(name));
    let mut saved = BTreeMap::new();
    while fleet.next_due() < unix_ms(boot) {
        let mut notes = Vec::new();
        fleet.step((fleet.next_due() + STEP).min(unix_ms(boot)), |it| {
            let (judges, now, answer) = (&mut judges[it.server], true_clocks(it.sent), |note: &[u8]| {
                notes.push((it.server, note.to_vec()))
            });
            _ = judges.open(it.bytes).map(|(page, judge)| judge.on_page(now, &page, |_| true, answer));
        });
        notes.iter().for_each(|(server, note)| fleet.on_note(*server, note));
        let now = true_clocks(fleet.next_due());
        let weighers =
            judges.iter_mut().zip(topology.servers()).filter(|(_, server)| is_first_judge(&server.name));
        for judge in weighers.flat_map(|(judges, _)| judges.regions()) {
            let Some(turn) = judge.owners().map(|owners| owners.weigh(now, |_, _| {})) else { continue };
            let region = &judge.assignment().region;
            saved.extend(turn.outcome.saved.iter().map(|it| ((region.clone(), it.cell), it.clone())));
            judge.on_turn(now, turn);
        }
    }
    Sites::Real(fleet, saved.into_values().collect())
}
