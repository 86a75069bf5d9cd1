//! Times two steady campaigns, of which one has ten times the victims and so ten times the samples.
//!
//! The figures are the CPU time of one thread, so they vary a little from run to run.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_routers::traffic::flood;

use super::{Check, Story};
use crate::cluster::Tape;
use crate::spans::Span;
use crate::{WARM, Work};

const VICTIMS: [u32; 2] = [300, 3000];
/// Some 50 samples a second.
const VICTIM_PPS: f64 = 5e4;
/// Every attack is open by then. Luck in the sampling still raises some of their peaks.
const STEADY: Span = WARM + 8.0..WARM + 12.0;
/// After that the floods fall to this share, so that no peak is raised any more, and ticks with no change come.
const FALLEN_SHARE: f64 = 0.85;
const SETTLED: Span = WARM + 22.0..WARM + 26.0;
/// Two timings of the same work differ by less than this factor.
const NOISE: f64 = 1.5;
/// The servers are played so often by themselves, and each tick counts with its shortest time.
const REPLAYS: usize = 5;

struct Cost {
    open: usize,
    /// All the work of the measured time.
    total: Duration,
    /// The servers' work in a tick in which nothing is logged, on average. It is the most if there is none.
    idle_tick: Duration,
}

pub(super) fn check(story: &Story) -> Vec<Check> {
    let [few, many] = VICTIMS.map(|victims| cost(story, victims));
    let check = |name, figure: fn(&Cost) -> Duration, most: f64| {
        let ratio = figure(&many).div_duration_f64(figure(&few));
        let figures = format!(
            "{:.2?} with {} open and {:.2?} with {}: {ratio:.1} times",
            figure(&few),
            few.open,
            figure(&many),
            many.open
        );
        let has_held = ratio <= most && [few.open, many.open] == VICTIMS.map(|victims| victims as usize);
        Check { figures: Some(figures.clone()), ..Check::new(name, 1, (!has_held).then_some(figures)) }
    };
    vec![
        check("work is linear", |cost| cost.total, 10.0),
        check("an idle tick costs the same", |cost| cost.idle_tick, NOISE),
    ]
}

fn cost(story: &Story, victims: u32) -> Cost {
    let campaign =
        flood(Vector::Memcached, "172.0.0.0/8", VICTIM_PPS * f64::from(victims)).scattered(victims, 32);
    let campaign = campaign.falling(STEADY.end, FALLEN_SHARE).during(WARM..SETTLED.end);
    let (outcome, tape) = story.stage(SETTLED.end).with(campaign).run_taped();
    let steady = &outcome.work[Work::tick_at(STEADY.start)..Work::tick_at(STEADY.end)];
    Cost {
        open: outcome
            .attacks()
            .iter()
            .filter(|it| it.shown.start < STEADY.start && it.shown.end.is_infinite())
            .count(),
        total: steady.iter().map(|work| work.collectors + work.servers).sum(),
        idle_tick: idle_tick(&tape, outcome.history.verdicts.len()),
    }
}

fn idle_tick(tape: &Tape, verdicts: usize) -> Duration {
    let replays = [(); REPLAYS].map(|()| tape.play()).map(|(replayed, work)| {
        assert_eq!(replayed, verdicts, "the same datagrams give the same verdicts");
        work
    });
    let idle =
        (Work::tick_at(SETTLED.start)..replays[0].len() - 1).filter(|&tick| !replays[0][tick].has_logged);
    let shortest: Vec<_> =
        idle.filter_map(|tick| replays.iter().map(|work| work[tick].servers).min()).collect();
    shortest.iter().sum::<Duration>().checked_div(shortest.len() as u32).unwrap_or(Duration::MAX)
}
