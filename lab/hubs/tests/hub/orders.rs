//! Orders that reach only some zones.

use floodwatch_model::mitigation::Order;
use floodwatch_model::mitigation::OrderKind::{self, Blackhole, Pause, Release, Resume};
use floodwatch_record::{Entry, Given};

use crate::world::World;

/// Each zone dates it a little later than the one before.
fn give(world: &mut World, key: u8, kind: OrderKind, zones: &[usize]) {
    for &zone in zones {
        let prefix = [Blackhole, Release].contains(&kind).then(|| "203.0.113.0/24".parse().unwrap());
        let (attack, by, note, expires, up_to) = Default::default();
        let given = Given {
            nonce: [key; 16],
            kind,
            prefix,
            attack,
            by,
            note,
            at: world.now.wall,
            expires,
            up_to,
            only: None,
            approves: None,
            seen: None,
            shown: None,
            is_old_release: false,
        };
        world.zones[zone].record(&[Entry::Order(given)]);
        world.step();
    }
    world.run_for(500);
}

/// Both hubs must give the same list.
fn standing(world: &World) -> Vec<Order> {
    let [first, second] =
        [0, 1].map(|hub| world.hubs[hub].process.as_ref().unwrap().view.orders.standing_at(world.now.wall));
    assert_eq!(first, second);
    first
}

fn summary(world: &World) -> Vec<(OrderKind, bool, String)> {
    let missed = |order: &Order| floodwatch_model::names::list(&order.missed);
    standing(world).iter().map(|order| (order.kind, order.ended_by.is_some(), missed(order))).collect()
}

#[test]
fn an_order_is_listed_once_and_says_which_zones_lack_it_until_it_is_sent_again() {
    let mut world = World::new(0, 0);
    give(&mut world, 1, Blackhole, &[0, 1]);
    assert_eq!(summary(&world), [(Blackhole, false, "z2".into())]);
    let id = standing(&world)[0].id;
    give(&mut world, 1, Blackhole, &[0, 1, 2]);
    assert_eq!((summary(&world), standing(&world)[0].id), (vec![(Blackhole, false, String::new())], id));
}

#[test]
fn a_blackhole_that_one_zone_has_released_is_ended_but_stays_in_sight() {
    let mut world = World::new(0, 0);
    give(&mut world, 1, Blackhole, &[0, 1, 2]);
    give(&mut world, 2, Release, &[2, 1]);
    assert_eq!(summary(&world), [(Blackhole, true, "z1, z2".into()), (Release, false, "z0".into())]);
    let [blackhole, release] = &standing(&world)[..] else { unreachable!() };
    assert!(blackhole.ended_by == Some(release.id) && release.id < 1 << 53);
    give(&mut world, 2, Release, &[0]);
    assert_eq!(summary(&world), [(Release, false, String::new())]);
}

#[test]
fn the_slot_by_which_readers_compare_lists_rises_with_every_change_and_survives_a_restart() {
    let mut world = World::new(0, 0);
    let slot = |world: &World| {
        world.hubs[0].process.as_ref().unwrap().view.orders.standing.tell(&mut None).unwrap().slot
    };
    let mut slots = vec![slot(&world)];
    for (key, kind, zone) in [(1, Pause, 0), (1, Pause, 2), (2, Resume, 0), (2, Resume, 2)] {
        give(&mut world, key, kind, &[zone]);
        slots.push(slot(&world));
    }
    assert!(slots.is_sorted_by(|a, b| a < b) && standing(&world).is_empty(), "{slots:?}");
    world.hubs[0].start(world.now, &world.zones);
    assert_eq!(slot(&world), slots[4]);
}
