//! Random orders through both hubs, which cross, miss zones and are sent again, while links are cut.
//!
//! The model is one ledger that takes each order once, in the order of the stamps.

use std::collections::BTreeSet;

use floodwatch_client::StandingOrders;
use floodwatch_hub::merge::View;
use floodwatch_model::mitigation::NewOrder;
use floodwatch_model::mitigation::OrderKind::{Blackhole, Divert, Pause, Release, Resume};
use floodwatch_model::mitigation::{Order, OrderKind, OrderPage};
use floodwatch_model::time::UnixMs;
use floodwatch_record::{Entry, Given, State};
use floodwatch_server::shared::FirstTry;
use rand::prelude::*;
use serde_json::json;

use crate::world::World;

pub const PREFIXES: [&str; 3] = ["10.0.0.0/23", "10.0.0.0/24", "10.0.1.0/24"];

/// Its giver's name tells it from the others.
pub fn order(key: u8, kind: OrderKind, prefix: &str) -> Given {
    let prefix = prefix.parse().ok().filter(|_| ![Pause, Resume].contains(&kind));
    let (attack, note, at, expires, up_to) = Default::default();
    Given {
        nonce: [key * 4; 16],
        kind,
        prefix,
        attack,
        by: key.to_string().into(),
        note,
        at,
        expires,
        up_to,
        only: None,
        approves: None,
        seen: None,
        shown: None,
        is_old_release: false,
    }
}

/// The routes on top with their released pieces, and the pause.
pub fn in_force(orders: &[Order], now: UnixMs) -> BTreeSet<(String, BTreeSet<String>)> {
    let acts = |it: &&Order| {
        it.ended_by.is_none() && it.expires_ms.is_none_or(|end| now < end) && it.kind != Release
    };
    let on_top = OrderPage::of_standing(orders.iter().filter(acts).cloned().collect(), now).orders;
    on_top
        .iter()
        .map(|it| (it.by.to_string(), it.released.iter().map(ToString::to_string).collect()))
        .collect()
}

pub fn standing_after(entries: &[Entry]) -> Vec<Order> {
    let mut state = State::default();
    for entry in [Entry::Format3].iter().chain(entries) {
        state.apply(entry);
        state = State::restore(&state.checkpoint()).unwrap();
    }
    standing_in(&state)
}

pub fn standing_in(state: &State) -> Vec<Order> {
    state.orders().ranked(|_| true).filter_map(|(_, order, stands)| stands.then_some(order)).collect()
}

pub struct Scene {
    pub world: World,
    pub logs: [Vec<Entry>; 3],
    pub states: [State; 3],
    reader: StandingOrders,
}

impl Scene {
    pub fn new() -> Self {
        let mut world = World::new(0, 0);
        world.zones.iter_mut().for_each(|zone| zone.record(&[Entry::Format3]));
        let mut states = <[State; 3]>::default();
        states.iter_mut().for_each(|state| state.apply(&Entry::Format3));
        Self { world, logs: Default::default(), states, reader: StandingOrders::default() }
    }

    pub fn stamp(&self, hub: usize, given: &Given) -> (u64, Entry) {
        let (view, at) = (&self.world.hubs[hub].process.as_ref().unwrap().view, self.world.now.wall);
        let mut resent: NewOrder =
            serde_json::from_value(json!({"kind": given.kind, "prefix": given.prefix})).unwrap();
        let first = self.logs.iter().flatten().find_map(|entry| match entry {
            &Entry::Ordered(Given { nonce, .. }, Some(stamp)) if nonce == given.nonce => {
                Some(FirstTry { nonce, stamp, for_s: None })
            }
            _ => None,
        });
        resent.key = first.map(|first| first.key_for(&resent));
        let (stamp, end) =
            view.first_try(&resent, at, []).map_or((view.least_stamp(at), None), |it| (it.stamp, it.expires));
        (stamp, Entry::Ordered(Given { at, expires: end.or(given.expires), ..given.clone() }, Some(stamp)))
    }

    pub fn deliver(&mut self, zone: usize, entry: Entry) {
        self.world.zones[zone].record(std::slice::from_ref(&entry));
        self.states[zone].apply(&entry);
        self.logs[zone].push(entry);
    }

    pub fn give(&mut self, hub: usize, given: &Given, zones: &[usize]) {
        let (_, entry) = self.stamp(hub, given);
        zones.iter().for_each(|&zone| self.deliver(zone, entry.clone()));
        self.world.run_for(300);
    }

    pub fn list(&self, hub: usize) -> StandingOrders {
        let mut told = StandingOrders::default();
        told.apply(
            self.world.hubs[hub].process.as_ref().unwrap().view.orders.standing.tell(&mut None).unwrap(),
        );
        told
    }

    /// The keys of what is in force for the reader, once it has heard that hub.
    pub fn hear(&mut self, hub: usize) -> Vec<String> {
        assert!(self.reader.join(&self.list(hub)));
        in_force(&self.reader.orders, self.world.now.wall).into_iter().map(|(key, _)| key).collect()
    }
}

#[test]
fn every_three_orders_have_one_result_in_every_order_of_arrival() {
    let mut choices = vec![(Pause, "", None), (Resume, "", None)];
    for prefix in &PREFIXES[..2] {
        choices.extend([Divert, Blackhole, Release].map(|kind| (kind, *prefix, None)));
        choices.extend(
            [(Divert, 10), (Divert, 20), (Blackhole, 10)].map(|(kind, end)| (kind, *prefix, Some(end))),
        );
    }
    for number in 0..choices.len().pow(3) {
        let orders = [0, 1, 2].map(|key: u8| {
            let (kind, prefix, end) = choices[number / choices.len().pow(key.into()) % choices.len()];
            Given { expires: end.map(UnixMs), ..order(key, kind, prefix) }
        });
        // After any order from a hub, a ledger keeps every covered diversion, and not only the longest.
        let first = Entry::StampedOrder(order(9, Resume, ""), 0);
        let model = standing_after(&[&[first][..], &orders.clone().map(Entry::Order)].concat());
        for arrival in [[0, 1, 2, 0], [0, 2, 1, 0], [1, 0, 2, 1], [1, 2, 0, 1], [2, 0, 1, 2], [2, 1, 0, 2]] {
            let zone = standing_after(&arrival.map(|k| Entry::Ordered(orders[k].clone(), Some(k as u64))));
            for now in [5, 15, 25].map(UnixMs) {
                assert_eq!(in_force(&zone, now), in_force(&model, now), "{orders:?} as {arrival:?}");
            }
        }
    }
}

#[test]
fn zones_hubs_and_a_reader_agree_with_the_model_once_every_order_has_arrived() {
    for seed in 0..200 {
        let (mut scene, mut random) = (Scene::new(), SmallRng::seed_from_u64(seed));
        let (mut given, mut under_way) = (Vec::new(), Vec::new());
        let (mut before, mut gone) = (Vec::new(), BTreeSet::new());
        for key in 0..12 {
            let kind = *[Divert, Divert, Blackhole, Blackhole, Release, Release, Pause, Resume]
                .choose(&mut random)
                .unwrap();
            let order = order(key, kind, PREFIXES.choose(&mut random).unwrap());
            let (stamp, entry) = scene.stamp(random.random_range(0..2), &order);
            given.push((stamp, order));
            under_way.extend((0..3).filter(|_| random.random_bool(0.6)).map(|zone| (zone, entry.clone())));
            scene.deliver(random.random_range(0..3), entry);
            under_way.shuffle(&mut random);
            let arriving = under_way.split_off(random.random_range(0..=under_way.len()));
            arriving.into_iter().for_each(|(zone, entry)| scene.deliver(zone, entry));
            let link = &mut scene.world.hubs[random.random_range(0..2)].links[random.random_range(0..3)];
            link.is_cut = random.random_bool(0.4);
            scene.world.run_for(*[0, 50, 1_500].choose(&mut random).unwrap());

            let now = scene.hear(random.random_range(0..2));
            assert!(now.iter().all(|key| !gone.contains(key)), "seed {seed}: an order came back");
            // A diversion may only have been covered.
            let is_over =
                |key: &String| !now.contains(key) && given[key.parse::<usize>().unwrap()].1.kind != Divert;
            gone.extend(before.into_iter().filter(is_over));
            before = now;
        }
        scene.world.hubs.iter_mut().flat_map(|hub| &mut hub.links).for_each(|link| link.is_cut = false);
        scene.world.run_for(3_000);
        given.shuffle(&mut random);
        given.iter().for_each(|(_, order)| scene.give(random.random_range(0..2), order, &[0, 1, 2]));
        scene.hear(0);

        given.sort_by_key(|(stamp, order)| (*stamp, order.nonce));
        let model = standing_after(&Vec::from_iter(given.into_iter().map(|(_, order)| Entry::Order(order))));
        let lists = [scene.list(0), scene.list(1), scene.reader].map(|list| list.orders.to_vec());
        for list in lists.into_iter().chain(scene.logs.iter().map(|log| standing_after(log))) {
            let now = scene.world.now.wall;
            assert_eq!(in_force(&list, now), in_force(&model, now), "seed {seed}");
        }
    }
}

#[test]
fn a_released_blackhole_that_is_sent_again_begins_in_no_zone() {
    let (mut scene, blackhole) = (Scene::new(), order(1, Blackhole, PREFIXES[0]));
    scene.give(0, &blackhole, &[0]);
    scene.give(0, &order(2, Release, PREFIXES[0]), &[0, 1]);
    scene.give(1, &blackhole, &[0, 1, 2]);
    assert!(scene.logs.iter().all(|log| in_force(&standing_after(log), scene.world.now.wall).is_empty()));
}

#[test]
fn an_order_that_was_only_repeated_begins_when_it_is_sent_again() {
    for kind in [Divert, Blackhole, Pause] {
        let mut scene = Scene::new();
        (1..4).for_each(|key| scene.give(0, &order(key, kind, PREFIXES[0]), &[0]));
        scene.give(1, &order(1, kind, PREFIXES[0]), &[0, 1]);
        assert_eq!(in_force(&standing_after(&scene.logs[1]), scene.world.now.wall).len(), 1, "{kind:?}");
        assert_eq!(scene.hear(0), ["3"]);

        scene.give(0, &order(4, if kind == Pause { Resume } else { Release }, PREFIXES[0]), &[0]);
        scene.give(1, &order(1, kind, PREFIXES[0]), &[0, 1, 2]);
        assert!(in_force(&standing_after(&scene.logs[2]), scene.world.now.wall).is_empty(), "{kind:?}");
    }
}

#[test]
fn a_blackhole_that_is_sent_again_ends_with_its_shorter_repeat() {
    let (mut scene, first) = (Scene::new(), order(1, Blackhole, PREFIXES[0]));
    let end = UnixMs(scene.world.now.wall.0 + 60_000);
    scene.give(0, &first, &[0]);
    scene.give(0, &Given { expires: Some(end), ..order(2, Blackhole, PREFIXES[0]) }, &[0]);
    scene.give(0, &first, &[0, 1]);
    assert_eq!(standing_after(&scene.logs[1])[0].expires_ms, Some(end));
}

#[test]
fn a_hub_that_lacks_a_zones_orders_ends_none_of_them_and_is_obeyed_for_the_other_zones() {
    for restarts in [false, true] {
        let mut scene = Scene::new();
        scene.world.hubs[0].links[2].is_cut = true;
        scene.world.run_for(2_000);
        (1..5).for_each(|key| scene.give(1, &order(key, Divert, PREFIXES[1]), &[2]));
        scene.give(1, &order(5, Blackhole, PREFIXES[2]), &[0, 1, 2]);
        assert_eq!(scene.hear(1), ["4", "5"]);
        if restarts {
            scene.reader = StandingOrders::remembered(&scene.reader.orders, scene.reader.zones.clone());
        }
        assert_eq!(scene.hear(0), ["4", "5"]);
        scene.give(0, &order(6, Release, PREFIXES[2]), &[0, 1]);
        assert_eq!(scene.hear(0), ["4"]);
    }
}

#[test]
fn a_hub_that_never_copied_an_orders_first_try_ranks_the_second_by_its_key() {
    let (mut scene, blackhole) = (Scene::new(), order(1, Blackhole, PREFIXES[0]));
    scene.world.hubs[1].links[0].is_cut = true;
    scene.give(0, &blackhole, &[0]);
    scene.give(1, &order(2, Release, PREFIXES[0]), &[1]);
    scene.give(1, &blackhole, &[1]);
    assert!(in_force(&standing_after(&scene.logs[1]), scene.world.now.wall).is_empty(), "it stays released");
}

/// What a hub tells once the first zone is removed.
fn without_first_zone(scene: &Scene) -> StandingOrders {
    let zones = &scene.world.hubs[0].process.as_ref().unwrap().view.zones[1..];
    let view = View::new(scene.world.now, zones.iter().map(|zone| (**zone).clone()).collect());
    let mut told = StandingOrders::default();
    told.apply(view.orders.standing.tell(&mut None).unwrap());
    told
}

#[test]
fn an_order_to_one_zone_keeps_its_id_when_another_zone_is_removed() {
    let mut scene = Scene::new();
    scene.deliver(2, Entry::Order(order(1, Blackhole, PREFIXES[0])));
    scene.world.run_for(300);
    assert_eq!(without_first_zone(&scene).orders[0].id, scene.list(0).orders[0].id, "it has another id");
}

#[test]
fn a_blackhole_stays_released_when_the_only_zone_that_knew_is_removed_but_outlasts_its_repeat() {
    for (kind, prefix) in [(Release, 0), (Release, 1), (Blackhole, 0)] {
        let mut scene = Scene::new();
        scene.give(0, &order(1, Blackhole, PREFIXES[0]), &[0, 1, 2]);
        scene.give(0, &order(2, kind, PREFIXES[prefix]), &[0]);
        scene.hear(0);
        let mut restarted = StandingOrders::remembered(&scene.reader.orders, scene.reader.zones.clone());
        restarted.join(&without_first_zone(&scene));
        let [before, after] = [&scene.reader, &restarted].map(|reader| {
            Vec::from_iter(in_force(&reader.orders, scene.world.now.wall).into_iter().map(|it| it.1))
        });
        assert_eq!(after, before, "{kind:?}");
    }
}

#[test]
fn a_zone_still_knows_of_a_release_after_thousands_of_other_orders() {
    let mut state = State::default();
    let first = Entry::StampedOrder(order(1, Blackhole, PREFIXES[1]), 1);
    let other = |k: u128| Entry::Order(Given { nonce: k.to_le_bytes(), ..order(3, Release, PREFIXES[2]) });
    let entries = [Entry::Format3, first, Entry::Order(order(2, Release, PREFIXES[1]))];
    entries.into_iter().chain((0..4_100).map(other)).for_each(|entry| state.apply(&entry));
    assert_eq!(state.orders().with_nonce([4; 16]).and_then(|it| it.ended_by), Some(2));
}

#[test]
fn a_release_is_listed_as_ended_only_if_a_wider_one_has_ended_it_in_its_attacks_zone() {
    for (previewed, standing) in [(4, &["1", "2"][..]), (5, &["2"])] {
        let mut scene = Scene::new();
        for (key, prefix, seq) in [(1, PREFIXES[1], 5), (2, PREFIXES[0], previewed)] {
            let release = order(key, Release, prefix);
            let up_to = [("r0".parse().unwrap(), seq)].into();
            scene.give(0, &Given { up_to, ..release.clone() }, &[1]);
            scene.give(0, &release, &[0, 2]);
        }
        let listed = scene.list(0).orders;
        assert_eq!(Vec::from_iter(listed.iter().map(|it| it.by.as_str())), standing);
        assert!(listed.iter().all(|it| it.ended_by.is_none() && it.missed.is_empty()), "{listed:?}");
    }
}

#[test]
fn a_zones_answer_names_an_old_order_by_one_id_wherever_it_appears() {
    let mut scene = Scene::new();
    scene.give(0, &order(1, Blackhole, PREFIXES[1]), &[0, 1, 2]);
    scene.deliver(
        0,
        Entry::Ordered(Given { expires: Some(UnixMs(1)), ..order(2, Release, PREFIXES[1]) }, None),
    );
    scene.deliver(0, Entry::Expired(UnixMs(1)));
    let [blackhole, release] = &Vec::from_iter(scene.states[0].orders().all())[..] else { unreachable!() };
    let other = |k: u128| Given { nonce: k.to_le_bytes(), ..order(3, Resume, "") };
    scene.world.zones[0].record(&Vec::from_iter((0..4_000).map(|k| Entry::Ordered(other(k), None))));
    scene.world.run_for(300);
    let book = &scene.world.hubs[0].process.as_ref().unwrap().view.orders;
    let [blackhole, release] = [blackhole, release].map(|own| book.as_listed(0, own));
    assert_eq!((blackhole.ended_by, release.id), (Some(2), 2));
}
