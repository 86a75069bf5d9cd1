//! Orders that miss zones, and that nobody sends again. The hubs forward them.

use std::collections::BTreeSet;

use floodwatch_model::mitigation::OrderKind::{self, Blackhole, Divert, Filter, Pause, Release, Resume};
use floodwatch_model::route::Treatment;
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Entry, Given, OrderPick};
use rand::prelude::*;

use crate::order_model::{PREFIXES, Scene, in_force, order, standing_after, standing_in};

impl Scene {
    /// What one round of that hub would have the zone log, in that order.
    fn forwarded(&self, hub: usize, to: usize) -> Vec<Entry> {
        let view = &self.world.hubs[hub].process.as_ref().unwrap().view;
        let is_heard = Vec::from_iter(view.zones.iter().map(|zone| zone.trouble.is_none()));
        let owed = view.orders_owed(to, &is_heard).into_iter().filter(|_| is_heard[to]);
        let endorsed = owed.flat_map(|(from, pick)| self.states[from].orders().to_forward(&[pick]));
        let at = self.world.now.wall;
        endorsed.map(|(given, stamp)| Entry::Ordered(Given { at, ..given }, Some(stamp))).collect()
    }

    fn expire(&mut self) {
        (0..3).for_each(|zone| self.deliver(zone, Entry::Expired(self.world.now.wall)));
    }

    /// Heals every link, and forwards until nothing is owed.
    fn settle(&mut self) {
        self.world.hubs.iter_mut().flat_map(|hub| &mut hub.links).for_each(|link| link.is_cut = false);
        self.world.run_for(3_000);
        for round in 0.. {
            self.expire();
            self.world.run_for(300);
            let owed = [0, 1, 2].map(|zone| self.forwarded(round % 2, zone));
            if owed.iter().all(Vec::is_empty) {
                return;
            }
            assert!(round < 3, "forwarding does not end: {owed:?}");
            for (zone, entries) in owed.into_iter().enumerate() {
                entries.into_iter().for_each(|entry| self.deliver(zone, entry));
            }
        }
    }

    /// The routes and the pause in force, and the releases that stand.
    fn outcome(&self, zone: usize) -> (Vec<String>, Vec<String>) {
        let standing = standing_in(&self.states[zone]);
        let routes = in_force(&standing, self.world.now.wall).into_iter();
        let releases = standing.iter().filter(|it| it.kind == Release).map(|it| it.by.to_string());
        (routes.map(|it| format!("{it:?}")).collect(), Vec::from_iter(BTreeSet::from_iter(releases)))
    }

    fn keys_in_force(&self) -> [Vec<String>; 3] {
        let keys = |state| in_force(&standing_in(state), self.world.now.wall).into_iter().map(|it| it.0);
        self.states.each_ref().map(|state| keys(state).collect())
    }
}

fn draw(random: &mut SmallRng, key: u8, now: UnixMs) -> Given {
    let kind =
        *[Divert, Divert, Blackhole, Blackhole, Release, Release, Pause, Resume].choose(random).unwrap();
    let lasts = [None, None, Some(400), Some(2_500), Some(600_000)].choose(random).unwrap();
    let only = [None, None, Some(Treatment::Divert), Some(Treatment::Blackhole)].choose(random).unwrap();
    Given {
        expires: lasts.filter(|_| kind != Resume).map(|ms| UnixMs(now.0 + ms)),
        only: only.filter(|_| kind == Release),
        ..order(key, kind, PREFIXES.choose(random).unwrap())
    }
}

/// The first two rules have one match, and so replace each other.
fn as_filter(order: Given, random: &mut SmallRng) -> Given {
    let rules = ["discard udp", "limit udp to 1000000 bit/s", "discard gre"];
    let only = rules.choose(random).unwrap().parse().ok();
    match order.kind {
        Divert | Blackhole if random.random_bool(0.8) => Given { kind: Filter, only, ..order },
        _ => Given { only: order.only.and(only), ..order },
    }
}

/// The model is one ledger that takes each order once, by its stamp. Any message may arrive at any later time, or never.
#[test]
fn every_zone_ends_up_as_the_model_though_each_order_may_reach_only_one() {
    converge(150, draw);
}

#[test]
fn so_it_does_with_filters() {
    converge(60, |random, key, now| as_filter(draw(random, key, now), random));
}

fn converge(seeds: u64, draw: fn(&mut SmallRng, u8, UnixMs) -> Given) {
    for seed in crate::seeds(seeds) {
        let (mut scene, mut random) = (Scene::new(), SmallRng::seed_from_u64(seed));
        let (mut given, mut held_back) = (Vec::new(), Vec::new());
        for key in 0..14 {
            let order = draw(&mut random, key, scene.world.now.wall);
            let (stamp, entry) = scene.stamp(random.random_range(0..2), &order);
            given.push((stamp, order));
            held_back.extend((0..3).filter(|_| random.random_bool(0.3)).map(|zone| (zone, entry.clone())));
            scene.deliver(random.random_range(0..3), entry);
            if random.random_bool(0.5) {
                let zone = random.random_range(0..3);
                let round = scene.forwarded(random.random_range(0..2), zone);
                held_back.extend(round.into_iter().map(|entry| (zone, entry)));
            }
            held_back.shuffle(&mut random);
            let arriving = held_back.split_off(random.random_range(0..=held_back.len()));
            arriving.into_iter().for_each(|(zone, entry)| scene.deliver(zone, entry));
            let link = &mut scene.world.hubs[random.random_range(0..2)].links[random.random_range(0..3)];
            link.is_cut = random.random_bool(0.4);
            scene.world.run_for(*[0, 50, 1_500].choose(&mut random).unwrap());
            scene.expire();
        }
        given.sort_by_key(|(stamp, order)| (*stamp, order.nonce));
        let model = given.into_iter().map(|(stamp, order)| Entry::Ordered(order, Some(stamp)));
        let mut model = Vec::from_iter(model);
        for _ in 0..2 {
            scene.settle();
            model.push(Entry::Expired(scene.world.now.wall));
            let (standing, now) = (standing_after(&model), scene.world.now.wall);
            for (zone, state) in scene.states.iter().enumerate() {
                assert_eq!(in_force(&standing_in(state), now), in_force(&standing, now), "seed {seed}");
                assert_eq!(scene.outcome(zone), scene.outcome(0), "seed {seed}");
            }
            let listed = scene.list(0).orders;
            assert_eq!(in_force(&listed, now), in_force(&standing, now), "seed {seed}");
            assert!(listed.iter().all(|it| it.missed.is_empty()), "seed {seed}: {listed:?}");
            held_back.drain(..).for_each(|(zone, entry)| scene.deliver(zone, entry));
        }
    }
}

#[test]
fn a_round_that_is_cut_short_anywhere_has_begun_no_route_that_its_rest_would_end() {
    for seed in crate::seeds(150) {
        let (mut scene, mut random) = (Scene::new(), SmallRng::seed_from_u64(seed));
        for key in 0..10 {
            let order = draw(&mut random, key, scene.world.now.wall);
            scene.give(0, &order, &[random.random_range(0..2)]);
        }
        scene.expire();
        scene.world.run_for(300);
        let mut begun = BTreeSet::new();
        for entry in scene.forwarded(0, 2) {
            scene.deliver(2, entry);
            let now = in_force(&standing_in(&scene.states[2]), scene.world.now.wall);
            assert!(begun.is_subset(&now), "seed {seed}: {begun:?}, and then {now:?}");
            begun = now;
        }
        scene.world.run_for(300);
        assert_eq!(scene.forwarded(0, 2), [], "seed {seed}: the round was not whole");
    }
}

#[test]
fn what_was_given_to_one_zone_stays_there_and_keeps_what_it_has_ended_from_spreading() {
    let mut scene = Scene::new();
    let own = |scene: &Scene, key, kind: OrderKind, prefix| {
        Entry::Ordered(Given { at: scene.world.now.wall, ..order(key, kind, prefix) }, None)
    };
    scene.give(0, &order(1, Blackhole, PREFIXES[1]), &[0, 1]);
    scene.deliver(0, own(&scene, 2, Release, PREFIXES[1]));
    scene.deliver(0, own(&scene, 3, Divert, PREFIXES[2]));
    scene.settle();
    assert_eq!(scene.keys_in_force(), [vec!["3"], vec!["1"], vec![]]);
    let pick = OrderPick { nonce: order(3, Divert, "").nonce, is_repeat: false };
    assert_eq!(scene.states[0].orders().to_forward(&[pick]), [], "a zone vouches for an order of its own");
}

#[test]
fn an_order_whose_second_try_was_stamped_anew_ends_up_alike_in_all_zones() {
    let (mut scene, blackhole) = (Scene::new(), order(1, Blackhole, PREFIXES[0]));
    scene.give(0, &blackhole, &[0]);
    scene.give(0, &order(2, Release, PREFIXES[0]), &[0, 1]);
    let at = scene.world.now.wall;
    scene.deliver(1, Entry::Ordered(Given { at, ..blackhole }, Some(at.0)));
    scene.settle();
    assert_eq!(scene.keys_in_force(), [["1"]; 3]);
}

/// The zone of that index takes so many orders from the hubs, each of which ends the one before.
fn flood_with_orders(scene: &mut Scene, zone: usize, count: u64) {
    let at = scene.world.now.wall;
    let entries = Vec::from_iter((0..count).map(|k| {
        let given = Given { nonce: u128::from(k).to_le_bytes(), at, ..order(3, Release, PREFIXES[2]) };
        Entry::Ordered(given, Some(at.0 + k))
    }));
    entries.iter().for_each(|entry| scene.states[zone].apply(entry));
    scene.world.zones[zone].record(&entries);
}

#[test]
fn a_release_reaches_a_zone_after_thousands_of_orders_and_a_forgotten_one_lets_no_route_spread() {
    for (later_orders, left_in_zone_1) in [(5_000, &[][..]), (8_100, &["1"])] {
        let mut scene = Scene::new();
        scene.give(0, &order(1, Blackhole, PREFIXES[1]), &[1]);
        let expires = Some(scene.world.now.wall);
        scene.give(0, &Given { expires, ..order(2, Release, PREFIXES[1]) }, &[0]);
        scene.expire();
        flood_with_orders(&mut scene, 0, later_orders);
        scene.settle();
        assert_eq!(scene.keys_in_force(), [&[], left_in_zone_1, &[]], "after {later_orders}");
    }
}
