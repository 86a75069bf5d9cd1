//! Wrong clocks and paused machines.

use floodwatch_ledger::MemoryStore;
use floodwatch_model::status::Status::{Attack, Clear, Unknown};
use floodwatch_model::time::{LEASE, TICK, UnixMs};
use floodwatch_model::verdict::Ruling;

use crate::cluster::{A, B, Cluster, ms, story, topology};
use crate::judge::CELLS;

pub const YEAR_MS: i64 = 365 * 86_400_000;

/// Whether the server has published a status that a reader who trusts its `now_ms` would
/// take for live, though it had run out.
fn has_vouched_for_stale_data(cluster: &Cluster, host: usize) -> bool {
    cluster.hosts[host].published.iter().any(|(sent, feed)| {
        let statuses = feed.statuses();
        statuses.regions[0].valid_until_ms.is_some_and(|until| until <= *sent && until > statuses.now_ms)
    })
}

/// Never early, and late by no more than the rounding of stamps.
fn is_right(told: UnixMs, now: UnixMs) -> bool {
    (now..=now + ms(3)).contains(&told)
}

pub fn set_site(cluster: &mut Cluster, host: usize, error_ms: i64) {
    (cluster.hosts[host].clock_error_ms, cluster.hosts[host].stamp_error_ms) = (error_ms, error_ms);
}

#[test]
fn one_wrong_clock_of_three_changes_neither_the_time_nor_a_lease() {
    for clock_error_ms in [0, 800, 5000, -800, -5000, 3_600_000] {
        let mut cluster = Cluster::calm();
        cluster.hosts[1].clock_error_ms = clock_error_ms;
        cluster.run(3000);
        for host in 0..4 {
            let feed = cluster.read(host);
            let (statuses, now) = (feed.statuses(), cluster.time());
            assert!(is_right(statuses.now_ms, now));
            assert!(
                statuses.regions[0].valid_until_ms.is_some_and(|until| now < until && until <= now + LEASE)
            );
        }
        cluster.find(0, "e2", None);
        cluster.run(1000);
        let [east, west] = &cluster.read(1).statuses().regions.clone()[..] else { panic!("two regions") };
        assert_eq!((east.status, west.status), (Unknown, Clear));
        assert_eq!(east.reason.as_deref(), Some("no judge of cell e2 heard"));
    }
}

#[test]
fn late_reports_do_not_read_clear_on_a_slow_clock_beside_a_dead_server() {
    for is_slow_from_the_start in [false, true] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[2, 3]);
        set_site(&mut cluster, 0, -5000);
        if is_slow_from_the_start {
            cluster.cut_off(&[]);
            cluster.restart(0);
            cluster.run(1000);
            cluster.cut_off(&[2, 3]);
        }
        cluster.run(20_000);
        for host in 0..2 {
            assert!(!has_vouched_for_stale_data(&cluster, host));
            assert_eq!(cluster.read(host).statuses().regions[0].status, Unknown);
        }
    }
}

#[test]
fn a_flood_is_recorded_while_the_clocks_disagree() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = YEAR_MS;
    cluster.restart(1);
    cluster.run(1000);
    cluster.cut_off(&[2, 3]);
    cluster.run(6000);
    assert_eq!(cluster.east_on(0).reason.as_deref(), Some("the clocks of the ledger's members disagree"));
    cluster.flood(0, A, 100_000);
    cluster.run(100);
    assert_eq!(cluster.story(), story(&["+A"]));
    assert!(cluster.history()[0].epoch <= cluster.time().epoch());
}

#[test]
fn between_two_clocks_the_one_that_ran_steadily_wins() {
    for clock_error_ms in [5000, -5000] {
        let mut cluster = Cluster::on(topology(2, &CELLS), &MemoryStore::default()).calmed();
        cluster.hosts[1].clock_error_ms = clock_error_ms;
        for _ in 0..200 {
            cluster.run(50);
            assert!((0..4).all(|host| cluster.east_on(host).status == Clear));
        }
        assert!(is_right(cluster.read(1).statuses().now_ms, cluster.time()));
    }
}

#[test]
fn a_machine_that_was_paused_answers_no_read_from_its_old_time() {
    for paused in [0, 1, 3] {
        let mut cluster = Cluster::calm();
        cluster.hosts[paused].is_paused = true;
        CELLS.iter().for_each(|cell| cluster.find(0, cell, None));
        cluster.run(6000);
        cluster.hosts[paused].is_paused = false;
        for _ in 0..40 {
            assert_eq!(cluster.read(paused).statuses().regions[0].status, Unknown);
            cluster.run(10);
        }
        CELLS.iter().for_each(|cell| cluster.find(0, cell, Some(Ruling::Clear)));
        cluster.run(1000);
        let feed = cluster.read(paused);
        assert!(
            feed.statuses().regions[0].status == Clear && is_right(feed.statuses().now_ms, cluster.time())
        );
    }
}

#[test]
fn the_first_peer_that_it_hears_ends_its_leases() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].is_paused = true;
    cluster.run(6000);
    cluster.cut_off(&[0, 3]);
    cluster.hosts[1].is_paused = false;
    cluster.run(50);
    assert_eq!(cluster.east_on(1).status, Unknown);
}

#[test]
fn a_site_that_is_far_ahead_for_a_moment_dates_nothing_and_holds_nothing_open() {
    for site in [0, 3] {
        let mut cluster = Cluster::calm();
        CELLS.iter().for_each(|cell| cluster.find(3, cell, Some(Ruling::Clear)));
        [0, 3].iter().for_each(|&host| cluster.flood(host, A, 100_000));
        cluster.run(500);
        set_site(&mut cluster, site, YEAR_MS);
        cluster.flood(site, B, 100_000);
        cluster.find(site, "e1", Some(Ruling::Attack));
        cluster.run(500);
        set_site(&mut cluster, site, 0);
        cluster.find(site, "e1", Some(Ruling::Clear));
        cluster.hosts.iter_mut().for_each(|host| host.judge.floods.clear());
        cluster.run(3000);
        assert_eq!(cluster.east_on(1).status, Clear);

        cluster.cut_off(&[1, 2]);
        cluster.run(1000);
        cluster.pulse(0, A, 500);
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!(cluster.story().last(), story(&["+A -A clear"]).last());
        assert!(cluster.history().iter().all(|verdict| verdict.epoch.start() <= cluster.time() + TICK));
    }
}

#[test]
fn putting_fast_clocks_right_records_no_flood_again_and_hides_no_new_one() {
    for error_ms in [5000, 3_600_000] {
        let mut cluster = Cluster::calm();
        (0..4).for_each(|host| set_site(&mut cluster, host, error_ms));
        cluster.run(2000);
        cluster.cut_off(&[3]);
        cluster.flood(3, A, 100_000);
        cluster.flood(0, A, 100_000);
        cluster.run(500);
        cluster.hosts.iter_mut().for_each(|host| host.judge.floods.clear());
        cluster.run(2500);
        (0..4).for_each(|host| set_site(&mut cluster, host, 0));
        cluster.cut_off(&[]);
        cluster.run(2000);
        assert_eq!(cluster.story(), story(&["+A", "-A clear"]));

        cluster.flood(0, A, 100_000);
        cluster.run(100);
        assert_eq!(cluster.east_on(1).status, Attack);
        cluster.stop(0, A);
        cluster.run(12_000);
        assert_eq!(cluster.story(), story(&["+A", "-A clear", "+A", "-A clear"]));
        assert_eq!(cluster.east_on(1).status, Clear);
    }
}

#[test]
fn delay_is_not_taken_for_a_wrong_clock() {
    let mut cluster = Cluster::calm();
    for delay in [250, 3000, 0] {
        cluster.delay = ms(delay);
        cluster.run(8000);
        for host in 0..4 {
            let (now, true_time) = (cluster.now(host), cluster.time());
            let time = cluster.hosts[host].node.time(now);
            assert!(time.earliest <= true_time && true_time <= time.latest && time.best == true_time);
            assert!(!has_vouched_for_stale_data(&cluster, host));
        }
    }
    assert_eq!(cluster.east_on(3).status, Clear);
}

#[test]
fn a_dead_members_wrong_clock_makes_no_majority_with_the_next() {
    let mut cluster = Cluster::calm();
    cluster.hosts[2].clock_error_ms = -60_000;
    cluster.run(500);
    cluster.cut_off(&[2]);
    cluster.run(1500);
    cluster.hosts[1].clock_error_ms = -60_000;
    cluster.run(500);
    assert!(is_right(cluster.read(0).statuses().now_ms, cluster.time()));
}

#[test]
fn calm_that_was_stamped_ahead_gives_no_lease_when_the_time_comes_back() {
    for delay in [0, 10, 20, 30, 40] {
        let mut cluster = Cluster::calm();
        cluster.cut_off(&[0]);
        cluster.run(1500);
        set_site(&mut cluster, 0, YEAR_MS);
        cluster.run(200);
        CELLS.iter().for_each(|cell| cluster.find(0, cell, None));
        set_site(&mut cluster, 0, 0);
        cluster.run(2000);
        cluster.delay = ms(delay);
        cluster.cut_off(&[]);
        for _ in 0..10 {
            assert_eq!(cluster.read(0).statuses().regions[0].status, Unknown);
        }
    }
}

#[test]
fn a_pause_too_short_to_notice_makes_no_answer_early() {
    for (after_a_tick_ms, pause_ms) in [(0, 50), (10, 50), (10, 190)] {
        let mut cluster = Cluster::calm();
        cluster.run(after_a_tick_ms);
        cluster.hosts[1].is_paused = true;
        cluster.run(pause_ms);
        cluster.cut_off(&[2]);
        cluster.hosts[1].is_paused = false;
        let feed = cluster.read(1);
        assert_eq!(feed.statuses().regions[0].status, Clear);
        assert!(is_right(feed.statuses().now_ms, cluster.time()));
    }
}

#[test]
fn a_clock_that_was_fast_from_its_start_costs_no_read_though_it_answers_first() {
    // On a tick, and at each step between two.
    for wait_ms in (2000..2050).step_by(10) {
        let mut cluster = Cluster::calm();
        cluster.hosts[0].clock_error_ms = 5000;
        cluster.restart(0);
        CELLS.iter().for_each(|cell| cluster.find(3, cell, Some(Ruling::Clear)));
        cluster.run(wait_ms);
        for host in 0..4 {
            let feed = cluster.read(host);
            assert_eq!(feed.statuses().regions[0].status, Clear);
            assert!(is_right(feed.statuses().now_ms, cluster.time()));
        }
    }
}

#[test]
fn a_pause_shorter_than_a_round_trip_is_forgotten_within_a_second() {
    let mut cluster = Cluster::on(topology(3, &CELLS), &MemoryStore::default());
    cluster.delay = ms(30);
    let mut cluster = cluster.calmed();
    cluster.hosts[1].is_paused = true;
    cluster.run(50);
    cluster.hosts[1].is_paused = false;
    cluster.run(1000);
    let now = cluster.now(1);
    assert!(cluster.hosts[1].node.time(now).latest >= cluster.time());
}

#[test]
fn a_member_that_restarts_with_a_fast_clock_costs_the_others_no_lease() {
    let mut cluster = Cluster::calm();
    cluster.hosts.iter_mut().for_each(|host| host.published.clear());
    cluster.hosts[2].clock_error_ms = 5000;
    cluster.restart(2);
    cluster.run(2000);
    let mut published = cluster.hosts[..2].iter().flat_map(|host| &host.published);
    assert!(published.all(|(_, feed)| feed.statuses().regions[0].status == Clear));
}

#[test]
fn a_woken_machine_that_hears_only_a_restarted_peer_soon_ends_its_leases() {
    for (put_forward_ms, within_ms) in [(0, 250), (6000, 100)] {
        let mut cluster = Cluster::calm();
        cluster.hosts[1].is_paused = true;
        cluster.run(6000);
        cluster.restart(2);
        cluster.cut_off(&[0, 3]);
        (cluster.hosts[1].is_paused, cluster.hosts[1].clock_error_ms) = (false, put_forward_ms);
        cluster.run(within_ms);
        assert!(!cluster.hosts[1].node.is_ready(cluster.now(1)));
    }
}

#[test]
fn a_server_whose_ticks_take_longer_than_their_period_gets_back_to_its_inputs() {
    let mut cluster = Cluster::calm();
    let mut now = cluster.now(0) + 2 * TICK;
    for _ in 0..1000 {
        let Some(action) = cluster.hosts[0].node.poll(now) else { return };
        // Each tick sends news.
        if format!("{action:?}").contains("News") {
            now = now + 2 * TICK;
        }
    }
    panic!("it never runs out of actions");
}

#[test]
fn a_lease_on_the_ledger_ends_when_the_time_leaps_past_it() {
    let mut cluster = Cluster::calm();
    cluster.hosts[1].clock_error_ms = 3_600_000;
    cluster.run(500);
    // Its machine stands still, and its wall clock is then put right. With the fast one that makes a majority.
    cluster.cut_off(&[0]);
    cluster.hosts[0].is_paused = true;
    cluster.run(5000);
    (cluster.hosts[0].is_paused, cluster.hosts[0].clock_error_ms) = (false, 5000);
    cluster.run(300);
    assert_eq!(cluster.east_on(0).valid_until_ms, None);
}
