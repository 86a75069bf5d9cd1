//! Times two steady campaigns, of which one has ten times the victims and so ten times the samples.
//!
//! The figures are the CPU time of one thread, so they vary a little from run to run.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_routers::traffic::flood;

use super::{Check, Story};
use crate::spans::Span;
use crate::{Pipeline, WARM, Work};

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

struct Cost {
    open: usize,
    /// All the work of the measured time.
    total: Duration,
    /// The servers' work in the median of the ticks in which nothing is logged. It is the most if there is none.
    idle_tick: Duration,
}

pub(super) fn check(story: &Story, pipeline: Pipeline) -> Vec<Check> {
    let [few, many] = VICTIMS.map(|victims| cost(story, pipeline, victims));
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

fn cost(story: &Story, pipeline: Pipeline, victims: u32) -> Cost {
    let campaign =
        flood(Vector::Memcached, "172.0.0.0/8", VICTIM_PPS * f64::from(victims)).scattered(victims, 32);
    let campaign = campaign.falling(STEADY.end, FALLEN_SHARE).during(WARM..SETTLED.end);
    let outcome = story.stage(SETTLED.end).with(campaign).run(pipeline);
    let ticks = |span: Span| outcome.work[Work::tick_at(span.start)..Work::tick_at(span.end)].iter();
    let mut idle: Vec<_> = ticks(SETTLED).filter(|work| !work.has_logged).map(|work| work.servers).collect();
    idle.sort_unstable();
    Cost {
        open: outcome
            .attacks()
            .iter()
            .filter(|it| it.shown.start < STEADY.start && it.shown.end.is_infinite())
            .count(),
        total: ticks(STEADY).map(|work| work.collectors + work.servers).sum(),
        idle_tick: idle.get(idle.len() / 2).copied().unwrap_or(Duration::MAX),
    }
}
