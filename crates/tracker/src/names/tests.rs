//! Each test draws floods and lets their samples come in, and looks at the first names that they get.
//!
//! `NAMES_SEEDS=2000` searches for longer.

use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::open::apart_from;
use super::*;

const ROUTERS: u32 = 8;

fn seeds() -> impl Iterator<Item = SmallRng> {
    (0..std::env::var("NAMES_SEEDS").map_or(20, |count| count.parse().unwrap())).map(SmallRng::seed_from_u64)
}

fn prefix(text: &str) -> Prefix {
    text.parse::<IpNet>().unwrap().into()
}

fn inside(rng: &mut SmallRng, block: Prefix, length: u8) -> Prefix {
    Prefix::new(rng.random_range(block.first()..=block.last()), length)
}

fn scattered(rng: &mut SmallRng, block: Prefix, length: u8, count: usize) -> Vec<Prefix> {
    let mut victims = std::collections::BTreeSet::new();
    while victims.len() < count {
        victims.insert(inside(rng, block, length));
    }
    victims.into_iter().collect()
}

#[derive(Clone, Debug)]
struct Stream {
    to: Prefix,
    /// Its rate, as a multiple of a host's floor.
    floors: f32,
    routers: std::ops::Range<u32>,
    is_calm: bool,
}

/// Router 0 is kept for the liar.
fn flood(to: Prefix, floors: f32) -> Stream {
    Stream { to, floors, routers: 1..ROUTERS, is_calm: false }
}

struct Scene {
    block: Prefix,
    streams: Vec<Stream>,
    liars: usize,
    age: Age,
}

impl Scene {
    fn new(block: Prefix, streams: impl IntoIterator<Item = Stream>) -> Self {
        Self { block, streams: streams.into_iter().collect(), liars: 1, age: Age::Young(0) }
    }

    /// Shows `look` ever more samples, up to `most`, until it returns something.
    fn watch<T>(
        &self,
        rng: &mut SmallRng,
        most: usize,
        look: impl Fn(&Scope, &[Hit]) -> Option<T>,
    ) -> Option<T> {
        let floors = self.streams.iter().map(|stream| stream.floors);
        let (index, mut hits) =
            (rand_distr::weighted::WeightedIndex::new(floors.clone()).unwrap(), Vec::new());
        while hits.len() < most {
            for _ in 0..=hits.len() / 4 {
                let Stream { to, routers, .. } = self.streams[rng.sample(&index)].clone();
                hits.push(Hit { address: inside(rng, to, 128).first(), router: rng.random_range(routers) });
            }
            hits.sort_unstable();
            let floors_per_sample = floors.clone().sum::<f32>() / hits.len() as f32;
            let standing: Vec<_> = self.streams.iter().filter(|stream| stream.is_calm).collect();
            let calm = &|node: Prefix| {
                let overlapping = standing.iter().filter(|it| it.to.contains(node) || node.contains(it.to));
                overlapping.map(|stream| stream.floors / floors_per_sample).sum()
            };
            let Self { block, liars, age, .. } = *self;
            let scope = Scope {
                block,
                liars,
                floors_per_sample,
                age,
                calm,
                open: &[],
                holes: &[],
                fringes: &[],
                taken_victims: 0.0,
            };
            if let Some(found) = look(&scope, &hits) {
                return Some(found);
            }
        }
        None
    }

    /// The first carpets that are named, sorted.
    fn first_carpets(&self, rng: &mut SmallRng) -> Vec<Prefix> {
        self.watch(rng, 4000, |scope, hits| Some(carpets(scope, hits)).filter(|it| !it.is_empty()))
            .unwrap_or_default()
    }

    /// Checks that no other carpet is ever named, and that all of these are in the end.
    #[track_caller]
    fn assert_carpets(&self, rng: &mut SmallRng, expected: &[Prefix]) {
        let is_all = |scope: &Scope, hits: &[Hit]| {
            let names = carpets(scope, hits);
            assert!(
                names.iter().all(|it| expected.contains(it)),
                "{names:?} of {} for {expected:?}",
                hits.len()
            );
            (names.len() == expected.len()).then_some(())
        };
        assert!(self.watch(rng, 20_000, is_all).is_some(), "{expected:?} are not all named");
    }
}

fn carpets(scope: &Scope, hits: &[Hit]) -> Vec<Prefix> {
    let mut carpets: Vec<_> =
        choose(scope, hits).victims.into_iter().filter(|name| !name.is_host()).collect();
    carpets.sort_unstable();
    carpets
}

fn draw_carpet(rng: &mut SmallRng) -> (Prefix, Prefix) {
    let blocks = [("10.1.2.0/24", 4), ("10.1.0.0/16", 8), ("2001:db8:7::/48", 16), ("2001:db8::/32", 16)];
    let &(block, deepest) = blocks.choose(rng).unwrap();
    let length = prefix(block).length() + rng.random_range(0..=deepest);
    (prefix(block), inside(rng, prefix(block), length))
}

#[test]
fn an_even_carpet_is_first_named_exactly_however_loud_it_is() {
    for ref mut rng in seeds() {
        for floors in [5.0, 50.0, 500.0, 50_000.0] {
            let (block, carpet) = draw_carpet(rng);
            assert_eq!(Scene::new(block, [flood(carpet, floors)]).first_carpets(rng), [carpet], "{floors}");
        }
    }
}

#[test]
fn scattered_victims_never_share_a_name_that_they_do_not_fill() {
    let (v4, v6) = (prefix("10.1.0.0/16"), prefix("2001:db8:100::/40"));
    let campaigns = [
        (v4, 128, 20),
        (v4, 128, 256),
        (v4, 128, 2000),
        (v4, 120, 16),
        (v4, 120, 41),
        (v6, 128, 300),
        (v6, 48, 41),
    ];
    for ref mut rng in seeds() {
        for (block, length, count) in campaigns {
            let victims = scattered(rng, block, length, count);
            let floors = floor_of(victims[0]) * [1.5, 5.0, 500.0].choose(rng).unwrap();
            let liar = Stream { routers: 0..1, ..flood(block, floors * count as f32 * rng.random::<f32>()) };
            let scene = Scene::new(block, victims.iter().map(|&victim| flood(victim, floors)).chain([liar]));
            let is_too_wide = |name: &Prefix| {
                let flooded: f64 =
                    victims.iter().filter(|&&it| name.contains(it)).map(|it| it.addresses()).sum();
                name.length() < length && 2.0 * flooded <= name.addresses()
            };
            let wide =
                scene.watch(rng, 8000, |scope, hits| carpets(scope, hits).into_iter().find(is_too_wide));
            assert_eq!(wide, None, "{count} of length {length} at {floors} floors");
        }
    }
}

#[test]
fn carpets_that_lie_apart_each_get_their_own_name() {
    let scenes: [(_, &[_]); 4] = [
        ("10.1.0.0/16", &[("10.1.0.0/19", 25.0), ("10.1.96.0/19", 25.0), ("10.1.192.0/19", 25.0)]),
        ("10.1.0.0/16", &[("10.1.0.0/17", 2000.0), ("10.1.192.0/18", 50.0)]),
        ("10.1.2.0/24", &[("10.1.2.16/28", 15.0), ("10.1.2.192/28", 15.0)]),
        ("2001:db8:7::/48", &[("2001:db8:7:1000::/56", 15.0), ("2001:db8:7:c000::/56", 15.0)]),
    ];
    for ref mut rng in seeds() {
        for (block, carpets) in scenes {
            let scene =
                Scene::new(prefix(block), carpets.iter().map(|&(to, floors)| flood(prefix(to), floors)));
            scene.assert_carpets(rng, &Vec::from_iter(scene.streams.iter().map(|stream| stream.to)));
        }
    }
}

#[test]
fn loud_hosts_in_a_carpet_do_not_break_it_up_and_are_named_too() {
    for ref mut rng in seeds() {
        for floors in [20.0, 200.0, 2000.0] {
            let (block, carpet) = draw_carpet(rng);
            let hosts = scattered(rng, carpet, 128, 2);
            let mut scene =
                Scene::new(block, hosts.iter().map(|&host| flood(host, floors)).chain([flood(carpet, 30.0)]));
            scene.assert_carpets(rng, &[carpet]);
            (scene.block, scene.age) = (carpet, Age::Settled);
            assert!(
                scene
                    .watch(rng, 2000, |scope, hits| (apart_from(scope, hits) == hosts).then_some(()))
                    .is_some()
            );
        }
    }
}

#[test]
fn victims_under_their_floor_fall_to_the_narrowest_prefix_that_reaches_its_own() {
    let (block, around) = (prefix("10.1.0.0/16"), prefix("10.1.64.0/18"));
    for ref mut rng in seeds() {
        for (length, count, floors) in [(128, 200, 0.7), (120, 28, 0.3)] {
            let victims = scattered(rng, around, length, count);
            let scene =
                Scene { age: Age::Settled, ..Scene::new(block, victims.iter().map(|&it| flood(it, floors))) };
            let names = scene
                .watch(rng, 2000, |scope, hits| (hits.len() > 1000).then(|| carpets(scope, hits)))
                .unwrap();
            let named =
                victims.iter().filter(|&&victim| names.iter().any(|name| name.contains(victim))).count();
            assert!(names.iter().all(|&name| around.contains(name)) && 4 * named >= 3 * count, "{names:?}");
        }
    }
}

#[test]
fn busy_neighbours_neither_hide_a_carpet_nor_join_it() {
    for ref mut rng in seeds() {
        let (block, _) = draw_carpet(rng);
        let [busy, carpet] = scattered(rng, block, block.length() + 2, 2)[..] else { unreachable!() };
        let busy = Stream { is_calm: true, ..flood(busy, 100.0) };
        let scene = Scene::new(block, [busy, flood(carpet, 10.0)]);
        assert!(
            scene
                .watch(rng, 2000, |scope, hits| carpets(scope, hits).contains(&carpet).then_some(()))
                .is_some()
        );
    }
}

#[test]
fn liars_neither_widen_a_name_nor_hide_one() {
    for ref mut rng in seeds() {
        for (liars, routers) in [(1, 3), (1, 8), (3, 12), (10, 40)] {
            let (block, carpet) = draw_carpet(rng);
            let mut lie = |liar| {
                let (around, length) = (*[block, carpet].choose(rng).unwrap(), rng.random_range(0..=8));
                let to =
                    inside(rng, around, if length == 8 { 128 } else { (block.length() + length).min(128) });
                Stream {
                    routers: liar..liar + 1,
                    ..flood(to, [0.5, 1.0, 8.0].choose(rng).unwrap() * 60.0 / routers as f32)
                }
            };
            let lies: Vec<_> = (0..liars).map(&mut lie).collect();
            let streams = lies.into_iter().chain([Stream { routers: liars..routers, ..flood(carpet, 60.0) }]);
            let scene = Scene { liars: liars as usize, ..Scene::new(block, streams) };
            let is_named = |scope: &Scope, hits: &[Hit]| {
                let names = choose(scope, hits).victims;
                assert!(names.iter().all(|&name| carpet.contains(name)), "{names:?} for {:?}", scene.streams);
                names.contains(&carpet).then_some(())
            };
            assert!(scene.watch(rng, 8000, is_named).is_some(), "{:?}", scene.streams);
        }
    }
}

#[test]
fn nothing_stands_apart_from_a_carpet_that_goes_on_even_if_it_is_sparse() {
    for ref mut rng in seeds() {
        let (narrow, wide, even) = (prefix("10.1.2.0/24"), prefix("10.1.0.0/16"), draw_carpet(rng).1);
        let scenes = [
            (even, vec![even]),
            (narrow, scattered(rng, narrow, 128, 64)),
            (wide, scattered(rng, wide, 120, 200)),
        ];
        for (carpet, victims) in scenes {
            let scene =
                Scene { age: Age::Settled, ..Scene::new(carpet, victims.iter().map(|&it| flood(it, 50.0))) };
            assert_eq!(
                scene.watch(rng, 1024, |scope, hits| apart_from(scope, hits).pop()),
                None,
                "{carpet:?}"
            );
        }
    }
}

#[test]
fn what_is_left_of_a_carpet_stands_apart_from_it() {
    let carpet = prefix("10.1.0.0/16");
    for ref mut rng in seeds() {
        for (length, count) in [(113, 1), (114, 1), (119, 1), (120, 30), (128, 1), (128, 50)] {
            let left = scattered(rng, carpet, length, count);
            let scene =
                Scene { age: Age::Settled, ..Scene::new(carpet, left.iter().map(|&it| flood(it, 50.0))) };
            let is_all_apart = |scope: &Scope, hits: &[Hit]| {
                let apart = apart_from(scope, hits);
                hits.iter().all(|hit| apart.iter().any(|it| it.has(hit.address))).then_some(())
            };
            assert!(scene.watch(rng, 2048, is_all_apart).is_some(), "{left:?}");
        }
    }
}

/// A lucky half of the carpet can beat the whole, and then lose to the prefix around it.
#[test]
fn a_half_that_only_a_liar_shows_is_in_no_name() {
    let (block, carpet) = (prefix("10.1.2.0/24"), prefix("10.1.2.64/26"));
    let scene = Scene::new(block, [flood(carpet, 60.0), Stream { routers: 0..1, ..flood(block, 30.0) }]);
    let wider = |scope: &Scope, hits: &[Hit]| {
        choose(scope, hits).victims.into_iter().find(|&it| !carpet.contains(it))
    };
    assert_eq!((0..2000).find_map(|seed| scene.watch(&mut SmallRng::seed_from_u64(seed), 100, wider)), None);
}
