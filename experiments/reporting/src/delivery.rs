//! The real fleet and judges in virtual time, with the reports rerouted on their way.

use std::time::Duration;

use floodwatch_detect::Judge;
use floodwatch_model::keys::FleetSecret;
use floodwatch_model::report::{self, Authenticator};
use floodwatch_model::time::{LEASE, Now, UnixMs};
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::verdict::Ruling;
use floodwatch_synth::{Fleet, Scenario, WARM_UP, World, true_clocks};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::wire::{MOST_BYTES, Wire, timed};

const SECRET: FleetSecret = FleetSecret([9; 32]);
const T0: UnixMs = UnixMs(1_800_000_000_000);
/// Times from t0. Costs are counted from 2 s after any loss begins until the flood.
const LOSS_MS: u64 = 1000;
const COUNTED_MS: std::ops::Range<u64> = 3000..ONSET_MS;
const ONSET_MS: u64 = 9013;
const END_MS: u64 = 10_000;
/// Readers get a status this often, and go by its lease until the next.
const STATUS_MS: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    /// As the vantage chooses: calm reports to one judge in turn.
    InTurn,
    /// So many copies of every report to every judge.
    ToAll(usize),
    /// Each cell's relay packs its reports, and sends them to every judge after so many milliseconds.
    Relay(u64),
}

#[derive(Clone, Copy)]
struct Design {
    route: Route,
    regions: usize,
    loss: f64,
    /// None if judges send no notes.
    note_loss: Option<f64>,
}

struct Outcome {
    alarm_ms: Option<u64>,
    /// By the first cell.
    unknown_ms: u64,
    /// These are for each second counted.
    sent: f64,
    received: f64,
    notes: f64,
    judges_cores: f64,
    relays_cores: f64,
}

struct Trial {
    design: Design,
    fleet: Fleet,
    authenticator: Authenticator,
    /// By server, then by cell.
    judges: Vec<Vec<Judge>>,
    /// What each cell's relay holds.
    held: Vec<Vec<u8>>,
    to_judges: Wire,
    to_relays: Wire,
    rng: SmallRng,
    judging: Duration,
    sent: usize,
    notes: usize,
    valid_until: UnixMs,
    alarm: Option<UnixMs>,
}

impl Trial {
    /// The liars are silent, which costs a quorum and an alarm the most.
    fn new(design: Design) -> anyhow::Result<Self> {
        let (regions, vantages, at_s) = (design.regions, 1250 * design.regions, ONSET_MS as f64 / 1e3);
        let world = World::new(&Scenario::parse(&format!(
            "seed = 1\nduration_s = 11\nfleet = {{ regions = {regions}, vantages = {vantages} }}\n\
             liars = [{{ regions = 'all', fraction = 0.25, strategy = 'silent' }}]\n\
             flood = [{{ regions = ['r0'], at_s = {at_s}, for_s = 1, kind = 'udp', intensity = 10 }}]"
        ))?);
        let topology = world.topology(JUDGES_PER_CELL)?;
        let mut fleet = Fleet::new(&world, &topology, &SECRET, 0..vantages, T0 - WARM_UP - LEASE);
        fleet.set_t0(T0);
        fleet.step(T0, |_| {});
        Ok(Self {
            design,
            fleet,
            authenticator: Authenticator::new(topology.cells(), &SECRET),
            judges: vec![
                topology.cells().iter().map(|cell| Judge::new(cell, 0.25)).collect();
                JUDGES_PER_CELL
            ],
            held: vec![Vec::new(); regions],
            to_judges: Wire::new()?,
            to_relays: Wire::new()?,
            rng: SmallRng::seed_from_u64(1),
            judging: Duration::ZERO,
            sent: 0,
            notes: 0,
            valid_until: T0 + LEASE,
            alarm: None,
        })
    }

    fn run(mut self) -> anyhow::Result<Outcome> {
        let (mut unknown_ms, mut shown_until, mut totals) = (0, T0 + LEASE, Vec::new());
        for ms in 1..END_MS {
            let now = true_clocks(UnixMs(T0.0 + ms));
            self.deliver(now, ms >= LOSS_MS)?;
            self.judge(now);
            if ms % STATUS_MS == 0 {
                shown_until = self.valid_until;
            }
            unknown_ms += u64::from(shown_until <= now.wall);
            if ms == COUNTED_MS.start || ms == COUNTED_MS.end {
                totals.push(self.totals());
            }
        }
        let seconds = (COUNTED_MS.end - COUNTED_MS.start) as f64 / 1e3;
        let [sent, received, notes, judges_cores, relays_cores] =
            std::array::from_fn(|k| (totals[1][k] - totals[0][k]) / seconds);
        let alarm_ms = self.alarm.map(|at| at.0 - T0.0 - ONSET_MS);
        Ok(Outcome { alarm_ms, unknown_ms, sent, received, notes, judges_cores, relays_cores })
    }

    fn totals(&self) -> [f64; 5] {
        let relays = match self.design.route {
            Route::Relay(_) => self.to_relays.reading + self.to_judges.sending,
            _ => Duration::ZERO,
        };
        let judges = self.to_judges.reading + self.judging;
        [
            self.sent as f64,
            self.to_judges.datagrams as f64,
            self.notes as f64,
            judges.as_secs_f64(),
            relays.as_secs_f64(),
        ]
    }

    /// The datagrams for each server in this millisecond, before any loss.
    fn route(&mut self, now: Now) -> anyhow::Result<[Vec<Vec<u8>>; JUDGES_PER_CELL]> {
        let (mut as_chosen, mut reports) = (<[Vec<_>; JUDGES_PER_CELL]>::default(), Vec::new());
        self.fleet.step(now.wall, |datagram| {
            as_chosen[datagram.server].push(datagram.bytes.to_vec());
            reports.push(datagram.bytes.to_vec());
        });
        reports.dedup();
        let for_each = match self.design.route {
            Route::InTurn => return Ok(as_chosen),
            Route::ToAll(copies) => reports.iter().cycle().take(copies * reports.len()).cloned().collect(),
            Route::Relay(hold_ms) => self.relay(&reports, now.wall.0.is_multiple_of(hold_ms))?,
        };
        Ok(std::array::from_fn(|_| for_each.clone()))
    }

    /// A relay holds no keys, so it only joins the sealed reports.
    fn relay(&mut self, reports: &[Vec<u8>], flush: bool) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut packs = Vec::new();
        self.to_relays.carry(reports, |report| {
            let vantage = report[4..].first_chunk().map_or(0, |&id| u32::from_le_bytes(id));
            let held = &mut self.held[vantage as usize / 1250];
            held.extend(report);
            if held.len() + report::LEN > MOST_BYTES {
                packs.push(std::mem::take(held));
            }
        })?;
        packs.extend(self.held.iter_mut().filter(|held| flush && !held.is_empty()).map(std::mem::take));
        Ok(packs)
    }

    fn deliver(&mut self, now: Now, is_lossy: bool) -> anyhow::Result<()> {
        for (mut datagrams, judges) in self.route(now)?.into_iter().zip(&mut self.judges) {
            self.sent += datagrams.len();
            datagrams.retain(|_| !is_lossy || !self.rng.random_bool(self.design.loss));
            self.to_judges.carry(&datagrams, |datagram| {
                for verified in
                    datagram.chunks(report::LEN).flat_map(|report| self.authenticator.open(report))
                {
                    // Copies are refused, as they should be.
                    let _ = judges[verified.cell()].on_report(now, &verified);
                }
            })?;
        }
        Ok(())
    }

    fn judge(&mut self, now: Now) {
        let findings: Vec<_> = timed(&mut self.judging, || {
            self.judges.iter_mut().flatten().filter_map(|judge| judge.poll(now)).collect()
        });
        for finding in findings.iter().filter(|finding| finding.region.as_str() == "r0") {
            self.valid_until = self.valid_until.max(finding.valid_until);
            self.alarm = self.alarm.or((finding.ruling == Ruling::Attack).then_some(now.wall));
        }
        let Some(note_loss) = self.design.note_loss else { return };
        for (server, judges) in self.judges.iter_mut().enumerate() {
            for judge in judges {
                judge.notes(now, false, |_, note| {
                    self.notes += 1;
                    if let Some(bytes) =
                        self.authenticator.seal_note(&note).filter(|_| !self.rng.random_bool(note_loss))
                    {
                        self.fleet.on_note(server, &bytes);
                    }
                });
            }
        }
    }
}

fn alarm(outcome: &Outcome) -> String {
    outcome.alarm_ms.map_or("never".into(), |ms| format!("{ms} ms"))
}

pub fn compare_fan_in() -> anyhow::Result<()> {
    println!(
        "| route | datagrams/s to 3 judges | their cores | relays' cores | alarm |\n{}|",
        "|---".repeat(5)
    );
    for route in [Route::ToAll(1), Route::InTurn, Route::Relay(1), Route::Relay(5)] {
        let outcome = Trial::new(Design { route, regions: 8, loss: 0.0, note_loss: None })?.run()?;
        let Outcome { received, judges_cores, relays_cores, .. } = outcome;
        println!(
            "| {route:?} | {received:.0} | {judges_cores:.3} | {relays_cores:.3} | {} |",
            alarm(&outcome)
        );
    }
    Ok(())
}

pub fn compare_repetition() -> anyhow::Result<()> {
    println!(
        "| loss | route | notes | sent/s by a vantage | notes/s to it | unknown | alarm |\n{}|",
        "|---".repeat(7)
    );
    for loss in [0.0, 0.5, 0.8, 0.95, 0.98] {
        let fixed =
            [Route::InTurn, Route::ToAll(1), Route::ToAll(2), Route::ToAll(4)].map(|route| (route, None));
        for (route, note_loss) in fixed.into_iter().chain([0.0, loss].map(|lost| (Route::InTurn, Some(lost))))
        {
            let outcome = Trial::new(Design { route, regions: 1, loss, note_loss })?.run()?;
            let [sent, notes] = [outcome.sent, outcome.notes].map(|rate| rate / (1250.0 * 0.75));
            let fate = note_loss.map_or("none".into(), |lost| format!("{:.0}% lost", lost * 100.0));
            let (percent, unknown) = (loss * 100.0, outcome.unknown_ms);
            println!(
                "| {percent:.0}% | {route:?} | {fate} | {sent:.0} | {notes:.1} | {unknown} ms | {} |",
                alarm(&outcome)
            );
        }
    }
    Ok(())
}
