//! More floods than a tracker has the time for.

use std::net::Ipv4Addr;

use floodwatch_model::sample::Sample;
use floodwatch_tracker::Tracker;

use crate::cell::{ALWAYS, Cell, Overload, Stream, gre, tracker_tolerating};

const VICTIMS: usize = 2000;

fn campaign(pulses: &[(f64, f64)], overload: Overload) -> Cell {
    campaign_in(Tracker::DEFAULT_MEMORY_BYTES, pulses, overload)
}

fn campaign_in(memory_bytes: usize, pulses: &[(f64, f64)], overload: Overload) -> Cell {
    let floods = |&(from, until)| Stream {
        hosts: VICTIMS as u32,
        ..gre(Ipv4Addr::new(10, 0, 0, 1), 1.2e5, from..until)
    };
    let mut cell = Cell::of(8, memory_bytes, pulses.iter().map(floods));
    cell.overload = Some(overload);
    cell
}

#[test]
fn floods_that_stop_while_they_wait_for_their_turn_are_named_afterwards() {
    let mut cell =
        campaign(&[(22.0, 25.0)], Overload { seconds: 22.0..42.0, steps_per_poll: 150, thinning: 1.0 });
    assert!(cell.run(41.0).runs().len() < VICTIMS / 2, "most have to wait");
    let runs = cell.run(50.0).runs();
    assert_eq!(runs.len(), VICTIMS);
    assert!(runs.iter().all(|(victim, active)| victim.is_host() && active.end.is_finite()));
}

#[test]
fn the_gaps_between_thinned_samples_end_no_flood_when_they_are_tested_late() {
    let mut cell =
        campaign(&[(22.0, 99.0)], Overload { seconds: 25.0..37.0, steps_per_poll: 20, thinning: 16.0 });
    cell.run(37.0).overload = Some(Overload { seconds: 37.0..39.0, steps_per_poll: 20, thinning: 1.0 });
    let runs = cell.run(40.0).runs();
    assert_eq!((runs.len(), runs.iter().filter(|(_, active)| active.end.is_finite()).count()), (VICTIMS, 0));
}

#[test]
fn a_tracker_that_is_far_behind_still_parts_two_pulses() {
    let overload = Overload { seconds: 24.0..40.0, steps_per_poll: 45, thinning: 1.0 };
    let runs = campaign(&[(22.0, 28.0), (34.0, 38.0)], overload).run(45.0).runs();
    assert_eq!(runs.len(), 2 * VICTIMS);
    assert!(runs.iter().all(|(_, active)| active.end.is_finite()));
}

#[test]
fn the_gaps_in_an_overfull_log_end_no_flood_that_has_waited() {
    let overload = Overload { seconds: 22.0..30.0, steps_per_poll: 45, thinning: 1.0 };
    let runs = campaign_in(32 << 20, &[(22.0, 99.0)], overload).run(36.0).runs();
    assert_eq!((runs.len(), runs.iter().filter(|(_, active)| active.end.is_finite()).count()), (VICTIMS, 0));
}

#[test]
fn hosts_that_share_their_blocks_are_named_by_a_tracker_with_little_time() {
    let floods = [7, 60, 101, 170, 233]
        .map(|last| Stream { hosts: 200, ..gre(Ipv4Addr::new(10, 0, 0, last), 6e4, 22.0..99.0) });
    let mut cell = Cell::of(8, Tracker::DEFAULT_MEMORY_BYTES, floods);
    // As in a collector, their shard goes on by itself. Seven more slices make one poll's work.
    cell.tracker.set_spread(Some(|mut job| _ = (0..7).all(|_| job().has_more)));
    cell.overload = Some(Overload { seconds: 22.0..99.0, steps_per_poll: 4, thinning: 1.0 });
    let runs = cell.run(27.0).runs();
    assert!(runs.len() == 1000 && runs.iter().all(|(victim, _)| victim.is_host()), "{} runs", runs.len());
}

/// The work is counted where tallies are added up, so it is the same on any machine. Each limit is about a third above
/// what it is today.
#[test]
fn the_work_for_an_open_flood_and_for_its_end_is_bounded() {
    const FLOODS: u32 = 100;
    // Samples a second, routers, and the most work for one second and for an end.
    for (per_s, routers, most) in [(17.0, 400, [560, 1750]), (1000.0, 20, [3400, 4200])] {
        let flood = gre(Ipv4Addr::new(10, 0, 0, 1), per_s * 4096.0, 22.0..52.0);
        let floods = Stream { hosts: FLOODS, routers: 1..1 + routers, ..flood };
        let mut cell = Cell::of(1 + routers, Tracker::DEFAULT_MEMORY_BYTES, [floods]);
        let [named, steady, ended] =
            [37.0, 52.0, 60.0].map(|until_s| cell.run(until_s).tracker.statistics().work);
        assert!(cell.runs().iter().filter(|(_, active)| active.end.is_finite()).count() == FLOODS as usize);
        let work = [(steady - named) / 15, ended - steady].map(|all| all / u64::from(FLOODS));
        assert!(work[0] <= most[0] && work[1] <= most[1], "{work:?} for {per_s} samples a second");
    }
}

/// So many hosts get steady traffic through 400 routers, each of which seldom samples any one host.
fn large_cell(hosts: u32, pps: f64) -> Cell {
    let usual = Stream { hosts, routers: 0..400, ..gre(Ipv4Addr::new(10, 0, 0, 1), pps, ALWAYS) };
    Cell::of(400, 256 << 20, [usual])
}

#[test]
fn the_finer_samples_after_an_overload_in_a_first_start_are_no_flood() {
    for (pps, thinning, from_s) in
        [(2e5, 10.0, 0.0), (2e5, 30.0, 0.0), (8e4, 34.0, 0.0), (2e5, 30.0, 8.0), (2e5, 50.0, 4.0)]
    {
        let mut cell = large_cell(200, pps);
        cell.overload = Some(Overload { seconds: from_s..from_s + 40.0, steps_per_poll: 1, thinning });
        cell.run(from_s + 65.0).assert_calm();
    }
}

#[test]
fn long_turns_make_no_more_work_of_calm_traffic() {
    let work = |steps_per_poll| {
        let mut cell = large_cell(200, 2e5);
        let before = cell.run(30.0).tracker.statistics().work;
        cell.overload = Some(Overload { seconds: ALWAYS, steps_per_poll, thinning: 1.0 });
        cell.run(40.0).assert_calm();
        cell.tracker.statistics().work - before
    };
    let [short, long] = [1, 20].map(work);
    assert!(long <= short, "{long} against {short}");
}

/// The shortest window has too few routers to name them. The second class makes one block's rise young again.
#[test]
fn carpets_are_not_named_in_pieces_by_a_tracker_that_is_behind() {
    const ROUTERS: usize = 1250;
    let carpet = |third| Stream {
        hosts: 4096,
        spacing: 1,
        protocol: Sample::UDP,
        routers: 800..ROUTERS,
        ..gre(Ipv4Addr::new(10, 200, third, 0), 4e4, 22.0..24.0)
    };
    let pings = Stream { protocol: Sample::ICMP, pps: 50.0, seconds: 22.9..24.0, ..carpet(16) };
    let mut cell = Cell::of(ROUTERS, Tracker::DEFAULT_MEMORY_BYTES, [carpet(16), carpet(96), pings]);
    cell.tracker = tracker_tolerating(None, ROUTERS, Tracker::DEFAULT_MEMORY_BYTES);
    cell.overload = Some(Overload { seconds: 21.0..24.5, steps_per_poll: 1, thinning: 1.0 });
    let addresses = Vec::from_iter(cell.run(24.6).runs().iter().map(|(victim, _)| victim.addresses()));
    assert_eq!(addresses, [4096.0; 2]);
}
