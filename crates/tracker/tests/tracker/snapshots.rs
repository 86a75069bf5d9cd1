//! Saved baselines.

use std::net::Ipv4Addr;

use floodwatch_migrate::baselines::Means;
use floodwatch_tracker::Snapshot;

use crate::cell::{ALWAYS, Cell, Stream, gre};

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);

fn hub() -> Stream {
    Stream { weight: 1024, routers: 0..8, ..gre(Ipv4Addr::new(10, 1, 9, 9), 2e5, ALWAYS) }
}

fn migrated(saved: &[u8]) -> Snapshot {
    Snapshot::of_means(Means::read(saved).unwrap()).unwrap()
}

/// An earlier release saved this after 30 s of the hub.
#[test]
fn those_of_the_second_format_tell_a_flood_from_a_service_at_once() {
    let mut cell = Cell::new([hub(), gre(HOST, 2e5, 1.0..4.0)]);
    cell.start_from(&migrated(include_bytes!("second.normals")));
    cell.run(30.0).assert_one(HOST, 1.0..2.0, 5.5..7.0);
}

/// The same, but one router had no room for some keys. So only the keys that were saved are known.
#[test]
fn so_do_those_of_the_third() {
    let mut cell = Cell::new([hub(), Stream { pps: 1e6, seconds: 1.0..4.0, ..hub() }]);
    cell.start_from(&migrated(include_bytes!("third.normals")));
    cell.run(30.0).assert_one(hub().first, 1.0..2.0, 5.5..7.0);
}

/// A collector of 0.6.0 wrote this after five minutes of the hub, and ten without it.
#[test]
fn a_service_that_is_paused_at_the_upgrade_returns_as_no_flood() {
    let (head, body) = include_bytes!("paused-0.6.0.state").split_at(36);
    let means = floodwatch_migrate::baselines::read(head[3], body).unwrap().cells.remove(0).destinations;
    let mut cell =
        Cell::new([Stream { routers: 1..8, seconds: 5.0..40.0, ..hub() }, gre(HOST, 2e5, 1.0..4.0)]);
    cell.start_from(&Snapshot::of_means(means.unwrap()).unwrap());
    cell.run(40.0).assert_one(HOST, 1.0..2.0, 5.5..7.0);
}

#[test]
fn damaged_ones_are_refused_or_else_safe_to_run_on() {
    let mut cell = Cell::new([hub()]);
    let saved = cell.run(30.0).tracker.snapshot().to_bytes();
    for place in 0..saved.len() {
        assert!(Snapshot::from_bytes(&saved[..place]).is_err());
        let mut damaged = saved.clone();
        damaged[place] ^= 0xff;
        if let Ok(snapshot) = Snapshot::from_bytes(&damaged) {
            cell.start_from(&snapshot).run(30.1 + 0.1 * place as f64);
        }
    }
}

#[test]
fn a_rate_that_comes_late_makes_no_flood_of_a_standing_service() {
    let unrated = Stream { weight: 1, pps: 200.0, seconds: 0.0..60.0, ..hub() };
    let mut cell = Cell::new([unrated, Stream { seconds: 60.0..f64::MAX, ..hub() }]);
    let tracker = &mut cell.run(60.0).tracker;
    (0..8).for_each(|router| tracker.make_cold(router));
    cell.run(120.0).assert_calm();
}

#[test]
fn a_liar_that_is_made_cold_hides_no_flood() {
    let mut cell = Cell::new([hub(), Stream { routers: 0..5, ..gre(HOST, 2e5, 41.0..45.0) }]);
    cell.run(40.0).tracker.make_cold(0);
    cell.run(50.0).assert_one(HOST, 41.0..42.0, 46.5..48.0);
}
