//! Floods through routers that export cached flows, with timeouts of 1 to 60 s, beside a few that send sFlow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Router, Scratch};
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use floodwatch_routers::traffic::flood;
use floodwatch_routers::{Draw, Player};
use floodwatch_rule::tiers::FLOOR;
use floodwatch_rule::trim::trimmed;
use floodwatch_synth::scenario::Format;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::story::{ROUTERS, VECTORS, prefix_in};
use super::{Check, Story};
use crate::score::ENOUGH_SAMPLES;
use crate::{Outcome, Scene};

const WITHIN_S: f64 = 0.2;
/// Samples prove a flood only if they passed this long after their router's first, which rules out a burst.
const BURST: Duration = Duration::from_millis(100);
/// Three of the longest timeouts, in which baselines are learned at the start and attacks are ended at the end.
const CALM_S: f64 = 180.0;

pub(super) fn check(story: &Story) -> Vec<Check> {
    let outcome = scene(story).run();
    let (score, proofs) = (outcome.score(), proofs(&outcome, story.liars().len(), story.rng(11)));
    let late = score.floods.iter().zip(proofs).filter_map(|(flood, proof_s)| {
        let late_s = flood.took_s.unwrap_or(f64::INFINITY) - proof_s?;
        (late_s > WITHIN_S)
            .then(|| format!("named {late_s:.2} s after the export that proves it | {}", flood.what))
    });
    let count = score.floods.len();
    vec![
        Check::new("cached floods are named at once", count, late),
        Check::new("cached floods are right", count, &score.wrong),
    ]
}

fn scene(story: &Story) -> Scene {
    let (mut rng, until_s) = (story.rng(10), CALM_S + 60.0 * f64::from(story.minutes));
    let mut scene = story.stage(until_s + CALM_S);
    for router in 0..ROUTERS {
        let format =
            rng.one_of(&[Format::Ipfix, Format::Ipfix, Format::Netflow9, Format::Netflow5, Format::Sflow]);
        scene = scene.exporting(router..router + 1, format, rng.one_of(&[1.0, 5.0, 10.0, 15.0, 30.0, 60.0]));
    }
    let (mut at_s, mut blocks) = (CALM_S, (1..=255).cycle());
    while let Some(block) = blocks.next().filter(|_| at_s + 10.0 < until_s) {
        let count = rng.random_range(story.liars().len() + 2..=ROUTERS);
        let (victim, entrances) =
            (prefix_in(block, 32, &mut rng), (0..ROUTERS).choose_multiple(&mut rng, count));
        let traffic =
            flood(rng.one_of(&VECTORS), &victim.to_string(), rng.between(3e5, 1e6)).through(entrances);
        scene = scene.with(traffic.during(at_s..(at_s + rng.between(5.0, 150.0)).min(until_s)));
        at_s += rng.between(5.0, 90.0);
    }
    scene
}

/// What each router's exports have shown of a flood so far, by the second in which it passed.
#[derive(Clone, Default)]
struct Evidence {
    first_seen_at: [Option<Mono>; ROUTERS],
    seconds: BTreeMap<u64, Second>,
    proved_after_s: Option<f64>,
}

#[derive(Clone, Default)]
struct Second {
    samples: [f32; ROUTERS],
    packets: [f32; ROUTERS],
}

impl Evidence {
    /// Says whether the sample completes a proof.
    fn add(&mut self, router: usize, at: Mono, weight: u32, liars: usize) -> bool {
        let first_seen_at = self.first_seen_at[router].get_or_insert(at);
        *first_seen_at = at.min(*first_seen_at);
        if at.since(*first_seen_at) < BURST {
            return false;
        }
        let Second { samples, packets } = self.seconds.entry(at.0.as_secs()).or_default();
        samples[router] += 1.0;
        packets[router] += weight as f32;
        f64::from(trimmed(samples.iter().copied(), liars)) >= ENOUGH_SAMPLES
            && trimmed(packets.iter().copied(), liars) >= 2.0 * FLOOR.pps
    }
}

/// For each flood, how long after its onset the exports proved it: beyond their f loudest routers, one of its seconds
/// had enough samples, and twice the floor.
/// It plays the routers again, and uses the decoders and nothing else.
fn proofs(outcome: &Outcome, liars: usize, mut rng: impl Rng) -> Vec<Option<f64>> {
    let events = &outcome.script.events;
    let victims =
        events.iter().filter_map(|event| event.target).map(|net| Sample::destination_of(net.addr()));
    let places: BTreeMap<_, usize> = victims.zip(0..).collect();
    let mut floods = vec![Evidence::default(); events.len()];
    let mut decoders: Vec<_> = (0..ROUTERS).map(|_| Router::new(Arc::default())).collect();
    let (mut player, mut scratch) = (Player::whole(outcome.script.clone()), Scratch::default());
    while player.clock_s() < outcome.history.until_s {
        player.step(|datagram| {
            let count = |delivery: Delivery| {
                for sample in delivery.samples {
                    let Some(&place) = places.get(&sample.destination) else { continue };
                    let at = delivery.from + delivery.to.since(delivery.from).mul_f64(rng.random());
                    if floods[place].add(datagram.router, at, sample.weight, liars) {
                        floods[place]
                            .proved_after_s
                            .get_or_insert(datagram.at_s - events[place].spell.start_s);
                    }
                }
            };
            let arrived = Mono(Duration::from_secs_f64(datagram.at_s));
            _ = decoders[datagram.router].on_datagram(arrived, 0, datagram.bytes, &mut scratch, count);
        });
    }
    floods.into_iter().map(|flood| flood.proved_after_s).collect()
}
