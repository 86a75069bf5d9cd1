//! Saved baselines.

use std::net::Ipv4Addr;

use floodwatch_model::attack::{Rate, Vector};
use floodwatch_model::ids::GroupId;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Handover, Size};
use floodwatch_model::sample::Sample;
use floodwatch_model::shape::{CLASSES, Class};
use floodwatch_model::time::Mono;
use floodwatch_tracker::Snapshot;
use ipnet::IpNet;

use crate::cell::{ALWAYS, Cell, Stream, gre, host};

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);

fn hub() -> Stream {
    Stream { weight: 1024, routers: 0..8, ..gre(Ipv4Addr::new(10, 1, 9, 9), 2e5, ALWAYS) }
}

fn migrated(saved: &[u8]) -> Snapshot {
    Snapshot::from_old_bytes(saved).unwrap()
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
    cell.start_from(&migrated(&means.unwrap()));
    cell.run(40.0).assert_one(HOST, 1.0..2.0, 5.5..7.0);
}

fn udp(length: u16, pps: f64, seconds: std::ops::Range<f64>) -> Stream {
    Stream { first: HOST, protocol: Sample::UDP, length, pps, seconds, ..hub() }
}

/// What 0.6.0 has after 30 s of 60,000 packets a second of 120 bytes. Its peaks are a tenth of the means by then.
fn young_game() -> Snapshot {
    let (class, exposure_ms, peak) = (Class::Service, 30_000u64, [6e3f32 / 1024.0, 0.0]);
    let (pools, mut totals, mut lengths) = ([[0f32; 2]; CLASSES], [[0.0; 2]; CLASSES], [[0.0; 2]; 32]);
    totals[class as usize] = peak;
    lengths[((120 | (class as u32) << 16).wrapping_mul(0x9e37_79b1) >> 27) as usize] = peak;
    let peaks = (pools, totals, lengths, exposure_ms, vec![[750f32, 0.0]; 8]);
    let (net, vantages) = (IpNet::from(host(HOST)), (0..8).map(VantageId));
    let routers = Vec::from_iter(vantages.clone().map(|vantage| (vantage, 1024f32, exposure_ms)));
    let rows = Vec::from_iter(vantages.map(|vantage| (vantage, class, 7500f32)));
    // An empty list, and a figure that is missing, are each one zero.
    let (version, nothing) = (3u8, 0u8);
    let means = (version, routers, vec![(net, exposure_ms, nothing, rows)], exposure_ms);
    migrated(&postcard::to_extend(&(means, [nothing; 3], vec![(net, peaks)]), Vec::new()).unwrap())
}

#[test]
fn young_ones_of_0_6_0_keep_their_lengths() {
    let mut cell = Cell::new([udp(120, 6e4, ALWAYS), udp(1000, 1e5, 10.0..30.0)]);
    cell.start_from(&young_game()).run(40.0).assert_one(HOST, 10.0..16.0, 31.5..34.0);
}

#[test]
fn a_flood_that_0_6_0_has_named_need_not_triple_all_of_its_vector() {
    let mut cell = Cell::new([udp(120, 6e4, ALWAYS), udp(1000, 5e4, 0.0..30.0)]);
    let rate = Rate { pps: 55_000, bps: 440_000_000 };
    let handover = Handover {
        group: GroupId::Cell(Default::default()),
        victim: Some(host(HOST).into()),
        vectors: Vector::Udp.into(),
        source_ports: Vec::new(),
        end_delay_ms: 2000,
        peak: Size { sure: rate, reported: rate },
        routers: 8,
        witnesses: Vec::new(),
        baseline: None,
        is_slow: false,
        outlasts_faults: false,
        signature: None,
        first_seen_at: Default::default(),
        is_followed: false,
    };
    cell.start_from(&young_game()).tracker.adopt(Mono::default(), &handover);
    cell.run(45.0).assert_one(HOST, 0.0..2.0, 31.5..38.0);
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

#[test]
fn the_eldest_router_cannot_make_the_others_cold() {
    for is_by_cache in [false, true] {
        // It grows too slowly to be a flood, to a size that a cold tracker would name.
        let service = |pps, from_s| Stream { routers: 1..8, ..udp(1000, pps, from_s..f64::MAX) };
        let steps = (0..40).map(|step| service(1e4, 1.5 * f64::from(step)));
        let forged = Stream { routers: 0..1, ..service(1e6, 70.0) };
        let mut cell = Cell::new(steps.chain([service(2e5, 0.0), forged]));
        (1..8).for_each(|router| cell.run(1.0).tracker.make_cold(router));
        if is_by_cache {
            cell.run(70.03).export(0..1, 0.0, &[]).is_stalled = |router, _| router == 0;
        } else {
            cell.run(70.03).tracker.make_cold(0);
        }
        cell.run(75.0).assert_calm();
    }
}

#[test]
fn headers_that_could_not_be_read_were_no_lull() {
    for from_s in [0.0, 30.0] {
        let service = |seconds| Stream { pps: 1e5, routers: 1..4, seconds, ..hub() };
        let mut cell = Cell::new([service(0.0..from_s), service(150.0..f64::MAX)]);
        cell.run(from_s).heard_share = |router, at_s| f32::from(!(1..4).contains(&router) || at_s >= 150.0);
        cell.run(180.0).assert_calm();
    }
}
