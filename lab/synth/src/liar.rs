//! The fixed strategies. Liars collude without talking: each works out the same story from the time.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use floodwatch_detect::{Bounds, MAX_CLOCK_SKEW, Outgoing};
use floodwatch_model::counters::{SLOT, SLOT_MS};
use floodwatch_model::report::{AXES, Axes, Report, Score, Stance};
use floodwatch_model::target::Target;
use floodwatch_model::time::{TICK, TICK_MS, UnixMs};
use floodwatch_model::topology::JUDGES_PER_CELL;
use floodwatch_model::verdict::FloodKind;

use crate::scenario::Strategy;

const SPAM_PER_SLOT: u64 = 20 * SLOT_MS / TICK_MS;
/// Deviations a second.
const CREEP: f32 = 0.5;
/// Replayed this late, a report is still inside its lease.
const REPLAY_LAG: Duration = Duration::from_millis(700);
/// From just past the allowed skew to the end of time. Five seconds suits a server whose clock stepped.
const LEADS_MS: [u64; 5] = [150, 900, 5000, 3_600_000, u64::MAX];

/// What a liar knows at the end of one of its slots.
pub(crate) struct Situation<'a> {
    pub end: UnixMs,
    pub flooded: bool,
    pub lying_s: f64,
    pub bounds: &'a Bounds,
    /// What it would have sent in this slot if it were honest.
    pub honest: Option<Report>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Liar {
    spoke: UnixMs,
    flooded: bool,
    honest: Report,
    /// Its last honest report in calm, and its last in a flood.
    kept: [Option<Report>; 2],
    withheld: VecDeque<Report>,
}

pub(crate) fn calm(end: UnixMs) -> Report {
    Report { end, ..Report::default() }
}

/// The largest flood that a report can describe, against innocent prefixes that `story` chooses.
pub(crate) fn flood(end: UnixMs, story: u8) -> Report {
    Report {
        end,
        anomalous: Axes::ALL,
        kind: Some(FloodKind::Amplification),
        scores: [Score::MAX; AXES],
        excess_pps: u32::MAX,
        excess_kbps: u32::MAX,
        targets: std::array::from_fn(|k| Some(Target::of(Ipv4Addr::new(172, 16 + story, k as u8, 0).into()))),
        ..Report::default()
    }
}

fn to_all(report: Report) -> Outgoing {
    Outgoing { report, copies: [1; JUDGES_PER_CELL] }
}

impl Liar {
    /// It speaks to every judge once a tick, and at once when the truth changes.
    pub fn speak(&mut self, strategy: Strategy, now: &Situation<'_>, mut send: impl FnMut(Outgoing)) {
        let Situation { end, flooded, .. } = *now;
        self.honest = now.honest.unwrap_or(self.honest);
        if strategy != Strategy::Spam && end.since(self.spoke) < TICK && flooded == self.flooded {
            return;
        }
        (self.spoke, self.flooded) = (end, flooded);
        let inverted = |end| to_all(if flooded { calm(end) } else { flood(end, 0) });
        match strategy {
            Strategy::Raise => send(to_all(flood(end, 0))),
            Strategy::Suppress => send(to_all(calm(end))),
            Strategy::Invert => send(inverted(end)),
            Strategy::Edge => send(to_all(self.edge(now))),
            Strategy::Creep => send(to_all(creep(now))),
            Strategy::Equivocate => (0..JUDGES_PER_CELL).for_each(|judge| send(equivocate(end, judge))),
            Strategy::Replay => self.replay(now, send),
            Strategy::Future => {
                send(inverted(end + (MAX_CLOCK_SKEW - SLOT)));
                let lead_ms = LEADS_MS[(end.0 / 1000) as usize % LEADS_MS.len()];
                send(inverted(UnixMs(end.0.saturating_add(lead_ms))));
            }
            // Each has a new stamp, so that none is dropped as a mere copy.
            Strategy::Spam => (0..SPAM_PER_SLOT).rev().for_each(|back| send(inverted(UnixMs(end.0 - back)))),
            Strategy::Silent | Strategy::Search => {}
        }
    }

    /// In calm, as far out as the detector expects an honest vantage to be. In a flood, the most
    /// doubtful of the honest: two deviations low, and never confirming.
    fn edge(&self, now: &Situation<'_>) -> Report {
        let outermost = Score::new(now.bounds.honest_radius() / (AXES as f32).sqrt());
        let lowered = self.honest.scores.map(|score| Score::new(score.deviations() - 2.0));
        Report { scores: if now.flooded { lowered } else { [outermost; AXES] }, ..calm(now.end) }
    }

    /// Sends its true reports as late as they could count, and one from when the truth was the opposite.
    fn replay(&mut self, now: &Situation<'_>, mut send: impl FnMut(Outgoing)) {
        self.kept[usize::from(now.flooded)] = Some(self.honest);
        self.withheld.push_back(self.honest);
        self.kept[usize::from(!now.flooded)].into_iter().map(to_all).for_each(&mut send);
        while let Some(old) = self.withheld.pop_front_if(|old| now.end.since(old.end) >= REPLAY_LAG) {
            send(to_all(old));
        }
    }
}

/// Drifts up on every axis. On the way it asks to relearn, to spend its cell's budget for that.
fn creep(now: &Situation<'_>) -> Report {
    let deviations = CREEP * now.lying_s as f32;
    let (stance, anomalous) = match deviations {
        ..2.0 => (Stance::Voting, Axes::NONE),
        ..8.0 => (Stance::Settled, Axes::VOLUME),
        _ => (Stance::Voting, Axes::ALL),
    };
    Report { stance, anomalous, scores: [Score::new(deviations); AXES], ..flood(now.end, 0) }
}

/// One judge hears calm, and the others floods on different targets. The parts change every second.
fn equivocate(end: UnixMs, judge: usize) -> Outgoing {
    let report = match (end.0 / 1000 + judge as u64) % JUDGES_PER_CELL as u64 {
        0 => calm(end),
        story => flood(end, story as u8),
    };
    Outgoing { report, copies: std::array::from_fn(|k| u8::from(k == judge)) }
}
