//! Many slow ramps at once, while the twins fail in turn. A story has too few of them to show a rare fault.

use floodwatch_model::attack::Vector::{self, Dns, Icmp, Ntp, Ssdp, Syn};
use floodwatch_model::groups::Listing;
use floodwatch_routers::traffic::flood;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::intervals::compare;
use super::story::ROUTERS;
use super::{Check, Story};
use crate::Machines::{self, Collectors};
use crate::deployment::{guard, listing};
use crate::spans::Span;
use crate::{Fault, Layout, Plot, Scene};

const RAMPS: usize = 60;
const VECTORS: [Vector; 6] = [Syn, Icmp, Ntp, Ssdp, Ntp, Dns];
/// When which twin is down.
const TURNS: [(Span, usize); 3] = [(50.0..75.0, 0), (125.0..140.0, 1), (190.0..230.0, 0)];

type Failure = fn(Machines) -> Fault;

const FAILURES: [(&str, Failure); 3] = [
    ("same ramps if twins are killed", Fault::Kill),
    ("same ramps if twins are wiped", Fault::Wipe),
    ("same ramps if twins are paused", Fault::Pause),
];

pub(super) fn check(story: &Story) -> Vec<Check> {
    let plots = FAILURES.map(|(_, fault)| Plot {
        faults: TURNS.map(|(span, twin)| (span, fault(Collectors(twin..twin + 1)))).into(),
        changes: Vec::new(),
    });
    let outcomes = scene(story).run_variants([Plot::default()].into_iter().chain(plots).collect());
    FAILURES
        .iter()
        .zip(&outcomes[1..])
        .map(|((name, _), faulty)| compare(name, &outcomes[0], faulty))
        .collect()
}

/// Each ramp starts at 5,000 packets a second, and doubles every 20 to 90 s until it has 40,000.
fn scene(story: &Story) -> Scene {
    let mut rng = story.rng(0);
    let stage = story.stage(330.0).layout(Layout::Twins).servers(1);
    let mut scene = stage.carrier(|table| (table.flush_ms, table.median_gbps) = (100.0, 0.2));
    for router in 0..ROUTERS {
        scene = scene.sampling(router..router + 1, 512 << rng.random_range(0..3));
    }
    if story.seed.is_multiple_of(2) {
        scene = scene.listing([Listing { guards: vec![guard([0, 5, 6, 7, 8, 9])], ..listing("10.0.0.0/8") }]);
    }
    for (case, &vector) in (1..=RAMPS).zip(VECTORS.iter().cycle()) {
        let (at_s, doubling_s) = (rng.random_range(60.0..100.0), rng.random_range(20.0..90.0));
        let count = rng.random_range(2 * story.liars().len() + 3..=ROUTERS);
        let entrances = (0..ROUTERS).choose_multiple(&mut rng, count);
        let ramp = flood(vector, &format!("10.{}.2.3", 2 * case), 4e4)
            .split(entrances.into_iter().map(|router| (router, rng.random_range(1.0..2.0))))
            .doubling(5e3, doubling_s);
        scene = scene.with(ramp.during(at_s..f64::min(310.0, at_s + 3.3 * doubling_s)));
    }
    scene
}
