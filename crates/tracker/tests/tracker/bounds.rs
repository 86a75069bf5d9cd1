//! Twice as many keys as a tracker has room for, from a liar and from honest routers.

use std::net::Ipv4Addr;
use std::ops::Range;

use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::sample::Sample;

use crate::cell::{ALWAYS, Cell, Stream, gre, host};

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);
const OTHER: Ipv4Addr = Ipv4Addr::new(10, 2, 3, 4);
/// Each of these hosts makes its /24 busy too.
const MANY: u32 = 416;
const FIRST_SERVICE: Ipv4Addr = Ipv4Addr::new(10, 64, 0, 1);

fn decoys(seconds: Range<f64>) -> Stream {
    Stream { hosts: MANY, routers: 0..1, ..gre(Ipv4Addr::new(10, 128, 0, 1), 2e4, seconds) }
}

fn services(pps: f64, seconds: Range<f64>) -> Stream {
    Stream { hosts: MANY, ..gre(FIRST_SERVICE, pps, seconds) }
}

/// They are there before anything has been learned, but after the room has filled.
fn latecomers() -> Stream {
    Stream { hosts: 16, ..gre(OTHER, 1e5, 3.0..f64::MAX) }
}

#[test]
fn decoys_take_no_baseline_from_a_service_and_no_room_from_a_flood() {
    for from_s in [0.0, 40.0] {
        let mut cell =
            Cell::new([gre(OTHER, 2e5, 2.0..99.0), decoys(from_s..70.0), gre(HOST, 4e6, 60.0..64.0)]);
        assert_eq!(cell.run(50.0).tracker.statistics().routers_over_quota, 1);
        assert!(cell.tracker.statistics().keys < MANY as usize);
        cell.restart().run(90.0).assert_one(HOST, 60.0..60.2, 66.0..67.0);
    }
}

#[test]
fn more_victims_than_there_is_room_for_are_all_named_and_a_large_one_at_once() {
    let mut cell = Cell::new([services(32_768.0, 30.0..99.0), gre(HOST, 8e6, 33.0..99.0)]);
    assert!(cell.run(33.6).runs().iter().any(|(victim, _)| *victim == host(HOST)));
    let runs = cell.run(46.0).runs();
    assert_eq!(runs.len(), 1 + MANY as usize);
    assert!(runs.iter().all(|(victim, active)| victim.is_host() && active.end.is_infinite()));
}

#[test]
fn a_large_flood_is_named_while_a_crowd_takes_every_turn() {
    // They are under the floor, so they keep their keys.
    let crowd = Stream { hosts: 8 * MANY, ..services(1e4, 22.0..99.0) };
    let floods = [0, 1, 2, 3].map(|k| gre(Ipv4Addr::new(10, k, 2, 3), 8e6, 25.0 + f64::from(k)..99.0));
    let runs = Cell::new(floods.iter().cloned().chain([crowd])).run(29.0).runs();
    for Stream { first, seconds, .. } in floods {
        let named_s = runs.iter().find(|run| run.0 == host(first)).map(|run| run.1.start);
        assert!(named_s.is_some_and(|at| at < seconds.start + 1.0), "{first} was named at {named_s:?}");
    }
}

#[test]
fn services_that_had_no_room_are_no_attacks_when_they_get_some() {
    Cell::new([services(1.6e4, 0.0..50.0), latecomers()]).run(90.0).assert_calm();
}

#[test]
fn nor_after_a_restart() {
    Cell::new([services(1.6e4, ALWAYS), latecomers()]).run(30.0).restart().run(70.0).assert_calm();
}

#[test]
fn nor_if_they_have_several_classes() {
    let streams =
        [Sample::GRE, Sample::ICMP, Sample::UDP].map(|protocol| Stream { protocol, ..services(3e4, ALWAYS) });
    Cell::new(streams).run(40.0).assert_calm();
}

#[test]
fn overrun_routers_name_a_flood_whether_it_is_larger_or_smaller_than_their_services() {
    for (service_pps, pps, began) in
        [(1.6e4, 1e6, 30.0..31.0), (1.6e4, 2e5, 30.0..32.0), (6e4, 4e4, 30.0..36.0)]
    {
        let services = Stream { weight: service_pps as u32 / 4, ..services(service_pps, ALWAYS) };
        let mut cell = Cell::new([decoys(ALWAYS), services, gre(HOST, pps, 30.0..40.0)]);
        assert!(cell.run(29.0).tracker.calm_until().is_some());
        cell.run(50.0).assert_one(HOST, began, 41.0..46.0);
    }
}

#[test]
fn they_vouch_for_no_calm_beside_a_flood_that_could_be_a_service() {
    let mut cell = Cell::new([services(1.6e4, ALWAYS), gre(HOST, 2e5, 30.0..40.0)]);
    assert!(cell.run(29.0).tracker.calm_until().is_some());
    for second in 32..40 {
        let is_named = cell.run(second.into()).runs().iter().map(|run| run.0).eq([host(HOST)]);
        assert!(is_named || cell.tracker.calm_until().is_none(), "at {second} s");
    }
}

#[test]
fn and_one_on_such_a_service_which_ends_with_its_flood() {
    for place in (0..MANY).step_by(200) {
        let victim = Ipv4Addr::from_bits(FIRST_SERVICE.to_bits() + 256 * place);
        let mut cell = Cell::new([services(1.6e4, ALWAYS), gre(victim, 2e5, 30.0..40.0)]);
        cell.run(56.0).assert_one(victim, 30.0..34.0, 41.0..56.0);
    }
}

#[test]
fn also_if_the_logs_are_thinned() {
    let victim = Ipv4Addr::from_bits(FIRST_SERVICE.to_bits() + 256 * 1600);
    let streams = [Stream { hosts: 3328, ..services(1.6e4, ALWAYS) }, gre(victim, 2e5, 30.0..40.0)];
    Cell::of(8, 16 << 20, streams).run(56.0).assert_one(victim, 30.0..34.0, 41.0..56.0);
}

#[test]
fn also_with_room_for_16_640_keys() {
    let victim = Ipv4Addr::from_bits(FIRST_SERVICE.to_bits() + 256 * 16_000);
    let services = Stream { hosts: 32_768, weight: 8192, ..services(1.6e4, ALWAYS) };
    let mut cell = Cell::of(8, 160 << 20, [services, gre(victim, 2e5, 30.0..40.0)]);
    assert!(cell.run(29.0).tracker.calm_until().is_some());
    cell.run(46.0).assert_one(victim, 30.0..34.0, 41.0..46.0);
}

#[test]
fn and_a_small_one_that_begins_as_their_collector_restarts() {
    let mut cell = Cell::new([services(1.6e4, ALWAYS), gre(HOST, 6e4, 39.8..50.0)]);
    cell.run(40.0).restart().run(56.0).assert_one(HOST, 40.0..45.0, 51.0..56.0);
}

#[test]
fn a_liar_with_twice_its_room_for_samples_thins_no_flood() {
    let lies = Stream { hosts: 64, routers: 0..1, ..gre(HOST, 1e6, 25.0..50.0) };
    Cell::new([lies, gre(HOST, 2.4e5, 40.0..50.0)]).run(56.0).assert_one(HOST, 40.0..41.0, 51.0..53.0);
}

#[test]
fn a_flood_that_begins_as_its_routers_run_out_of_room_is_named() {
    let mut cell = Cell::new([services(1.6e4, ALWAYS), gre(HOST, 6e4, 13.0..f64::MAX)]);
    let victims: Vec<_> = cell.run(14.0).restart().run(30.0).runs().iter().map(|run| run.0).collect();
    assert!(victims == [host(HOST)], "it has no name");
}

#[test]
fn overrun_routers_name_floods_of_under_twice_their_services() {
    assert_floods_near_their_services_are_named(1);
}

#[test]
#[should_panic = "a flood has no name"]
fn known_bug_one_of_those_can_have_no_name_after_18_s() {
    (2..40).for_each(assert_floods_near_their_services_are_named);
}

fn assert_floods_near_their_services_are_named(seed: u64) {
    for from_s in [17.0, 22.0] {
        let floods = Stream { hosts: 64, ..gre(HOST, 2.4e4, from_s..f64::MAX) };
        let mut cell = Cell::new([services(1.6e4, ALWAYS), floods]);
        cell.rng = rand::SeedableRng::seed_from_u64(seed);
        assert_eq!(cell.run(40.0).runs().len(), 64, "a flood has no name, or has two");
    }
}

#[test]
fn one_prefixs_low_floor_gets_no_other_prefixs_hosts_followed() {
    let saved_bytes = |floor_pps| {
        let mut rows = ["10.64.0.0/10", "10.2.0.0/24"]
            .map(|it| Listing { net: it.parse().unwrap(), ..Listing::default() });
        rows[1].limits.floor_pps = floor_pps;
        let games =
            Stream { hosts: 1024, protocol: Sample::UDP, length: 120, weight: 1024, ..services(1e3, ALWAYS) };
        let mut cell = Cell::new([games]);
        cell.tracker.set_prefixes(Default::default(), PrefixList::new(rows.into()).unwrap().into());
        cell.run(30.0).tracker.snapshot().to_bytes().len()
    };
    assert!(saved_bytes(Some(1000)) < 2 * saved_bytes(None));
}
