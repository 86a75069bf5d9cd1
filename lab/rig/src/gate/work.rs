//! Times two steady campaigns, of which one has ten times the victims and so ten times the samples.
//!
//! The figures are the CPU time of one thread, so they vary a little from run to run.

use std::time::Duration;

use floodwatch_model::attack::Vector;
use floodwatch_routers::traffic::flood;

use super::{Check, Story};
use crate::{Pipeline, WARM, Work};

const VICTIMS: [u32; 2] = [300, 3000];
/// Some 50 samples a second.
const VICTIM_PPS: f64 = 5e4;
/// By then every attack is open, and its first sizes are recorded.
const STEADY_AFTER_S: f64 = 12.0;
const MEASURED_S: f64 = 6.0;
/// Two timings of the same work differ by less than this factor.
const NOISE: f64 = 1.5;

struct Cost {
    open: usize,
    /// All the work of the measured time.
    total: Duration,
    /// The servers' work in the median tick. No attack changes in that one, and no sample reaches a server.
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
    let (steady_s, until_s) = (WARM + STEADY_AFTER_S, WARM + STEADY_AFTER_S + MEASURED_S);
    let campaign =
        flood(Vector::Memcached, "172.0.0.0/8", VICTIM_PPS * f64::from(victims)).scattered(victims, 32);
    let outcome = story.stage(until_s).with(campaign.during(WARM..until_s)).run(pipeline);
    let ticks = &outcome.work[Work::tick_at(steady_s)..Work::tick_at(until_s)];
    let mut servers: Vec<_> = ticks.iter().map(|work| work.servers).collect();
    servers.sort_unstable();
    Cost {
        open: outcome
            .attacks()
            .iter()
            .filter(|it| it.shown.start < steady_s && it.shown.end.is_infinite())
            .count(),
        total: ticks.iter().map(|work| work.collectors + work.servers).sum(),
        idle_tick: servers[servers.len() / 2],
    }
}
