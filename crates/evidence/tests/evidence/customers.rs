//! Customers' traffic, from the samples to a member's rows.

use std::time::Duration;

use floodwatch_evidence::profile::Side;
use floodwatch_evidence::traffic::wire::{Content, Part};
use floodwatch_evidence::traffic::{Account, Load, STEP_MS};
use floodwatch_evidence::wire::Item;
use floodwatch_model::groups::Listing;
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::traffic::Measure;

use crate::bench::{Bench, LONE, Station, Stream, WEIGHT, assert_near, collector, download, syn};

const EACH: f64 = WEIGHT as f64;

/// Each router carries 100 samples a second for `acme`.
fn calm() -> Bench {
    let mut bench = Bench::new();
    bench.server.keep_traffic(true);
    bench.play(&[1, 2, 3, 4, 5, 6], 100, download("10.1.1.1"));
    bench.run(9.0);
    bench.steps.clear();
    bench
}

/// The packets a second in each step from that one on.
fn pps(bench: &Bench, account: Account, first: u64) -> Vec<Option<f64>> {
    let last = bench.steps.keys().max().copied().unwrap_or(0);
    let of = |step| {
        let own = bench.steps.get(&step)?.loads.iter().find(|(it, _)| *it == account);
        Some(own.map_or(0.0, |(_, load)| load.rate().pps as f64))
    };
    (first..=last).map(of).collect()
}

fn present(bench: &Bench) -> u64 {
    bench.now.wall.0 / STEP_MS
}

#[track_caller]
fn assert_steady(bench: &Bench, customer: &str, (first, count): (u64, usize), wanted: f64) {
    let steps = pps(bench, Account::of(customer), first);
    assert_eq!(steps.len(), count, "{steps:?}");
    steps.iter().for_each(|step| assert_near(step.unwrap_or_else(|| panic!("{steps:?}")), wanted, 0.003));
}

#[test]
fn twins_and_guards_count_once_and_a_small_customer_stays_exact_beside_a_storm() {
    let mut bench = calm();
    let first = present(&bench);
    bench.play(&[1, 3, 6], 20_000, syn("10.2.2.2", 80));
    bench.play(&[2], 50, download("10.9.9.200"));
    bench.play(&[1, 6], 100, download("203.0.113.9"));
    bench.play(&[5], 200, download("203.0.113.9"));
    bench.play(&[4], 500, download("192.0.2.200"));
    bench.play(&[4], 500, Sample { weight: WEIGHT, ..Sample::default() });
    bench.run(22.0);
    assert_steady(&bench, "acme", (first, 2), 60_600.0 * EACH);
    assert_steady(&bench, "bank", (first, 2), 50.0 * EACH);
    assert_steady(&bench, "shop", (first, 2), 200.0 * EACH);
    assert_near(pps(&bench, Account::ALL, first)[1].unwrap(), 60_850.0 * EACH, 0.001);

    let top = |by| (*bench.server.busiest()).clone().top(by, 3);
    let (by_bits, by_packets) = (top(Measure::Bps), top(Measure::Pps));
    assert!(by_bits.customers.iter().map(|it| it.customer.as_deref().unwrap()).eq(["acme", "shop", "bank"]));
    assert_near(by_bits.customers[2].bps as f64, 50.0 * EACH * 12_000.0, 0.003);
    assert!(by_packets.hosts.iter().map(|it| it.host.to_string()).eq([
        "10.2.2.2",
        "10.1.1.1",
        "203.0.113.9"
    ]));
    assert_near(by_packets.hosts[0].pps as f64, 60_000.0 * EACH, 0.05);
    assert_eq!((by_packets.hosts[2].customer.as_deref(), by_packets.missing_routers), (Some("shop"), 0));
}

#[test]
fn a_customers_unguarded_prefix_adds_to_what_enters_at_the_guard_of_its_other_one() {
    let mut bench = calm();
    let listing = |net: &str, guards| Listing {
        net: net.parse().unwrap(),
        customer: Some("acme".into()),
        guards,
        ..Listing::default()
    };
    bench.set_list(vec![listing("10.0.0.0/8", vec![]), listing("203.0.113.0/24", vec![vec![VantageId(5)]])]);
    let first = present(&bench) + 1;
    bench.play(&[5], 400, download("203.0.113.9"));
    bench.play(&[1], 100, download("203.0.113.9"));
    bench.run(22.0);
    assert_steady(&bench, "acme", (first, 1), 1000.0 * EACH);
}

#[test]
fn a_twin_that_is_deaf_restarts_or_dies_leaves_no_dip_even_with_datagrams_lost() {
    let mut bench = calm();
    let first = present(&bench);
    bench.loss = 0.2;
    for (sender, seconds) in [(collector(1), 13.0), (collector(2), 14.0)] {
        bench.senders.get_mut(&sender).unwrap().is_deaf = true;
        bench.run(seconds);
        bench.senders.get_mut(&sender).unwrap().is_deaf = false;
        bench.run(10.0);
    }
    bench.senders.insert(collector(3), Station::start(bench.now.mono, collector(3)));
    bench.run(18.0);
    bench.senders.remove(&collector(2));
    bench.run(24.0);
    assert_steady(&bench, "acme", (first, 8), 600.0 * EACH);
}

#[test]
fn a_step_is_not_known_while_a_sender_or_a_busy_router_is_missing() {
    let mut bench = calm();
    let first = present(&bench);
    bench.run(14.0);
    bench.senders.insert(LONE, Station::start(bench.now.mono, LONE));
    bench.run(10.0);
    assert_eq!(bench.server.busiest().missing_routers, 1);
    bench.run(10.0);
    bench.senders.get_mut(&LONE).unwrap().is_deaf = true;
    bench.run(13.0);
    bench.senders.get_mut(&LONE).unwrap().is_deaf = false;
    bench.run(16.0);
    let known =
        pps(&bench, Account::of("acme"), first).into_iter().map(|step| step.map(|it| (it / 1e4).round()));
    // The router misses 6 s of the fourth step, which is just under a tenth of all packets, and 7 s of the fifth.
    let known = Vec::from_iter(known);
    assert_eq!([&known[..3], &known[4..]].concat(), [Some(60.0), None, Some(60.0), None, Some(60.0)]);
}

#[test]
fn cached_flows_are_spread_over_their_own_time_and_no_step_is_shown_before_it_is_whole() {
    let mut bench = calm();
    let first = present(&bench);
    bench.cache_timeout = Some(Duration::from_secs(35));
    bench.run(34.0);
    assert!(pps(&bench, Account::ALL, first).is_empty());
    bench.run(39.0);
    assert_steady(&bench, "acme", (first, 7), 600.0 * EACH);
}

#[test]
fn a_server_that_was_away_fetches_what_the_senders_still_hold() {
    let mut bench = calm();
    let first = present(&bench);
    bench.loss = 1.0;
    bench.run(120.0);
    bench.loss = 0.0;
    bench.restart_server();
    bench.server.keep_traffic(true);
    bench.run(8.0);
    assert_steady(&bench, "acme", (first, 12), 600.0 * EACH);
}

#[test]
fn a_step_that_is_fetched_again_without_a_former_customer_ranks_below_the_first_one() {
    let mut bench = calm();
    let first = present(&bench);
    bench.run(22.0);
    let in_time = bench.steps[&first].clone();
    bench.steps.clear();
    bench.list(&[("10.9.0.0/16", "beta")]);
    bench.restart_server();
    bench.server.keep_traffic(true);
    bench.run(8.0);
    let again = &bench.steps[&first];
    assert!(again.loads == in_time.loads || again.rank < in_time.rank, "{again:?} against {in_time:?}");
}

#[test]
fn a_collectors_statements_of_its_former_routers_do_not_pass_for_its_new_ones() {
    let mut bench = calm();
    let first = present(&bench);
    bench.run(22.0);
    bench.reassign_first_collector();
    bench.run(20.0);
    assert_steady(&bench, "acme", (first, 2), 600.0 * EACH);
}

#[test]
fn no_step_counts_a_router_twice_when_twins_divide_their_routers() {
    let mut bench = Bench::new();
    bench.set_twins(false);
    bench.server.keep_traffic(true);
    bench.play(&[1, 2], 100, download("10.1.1.1"));
    bench.run(9.0);
    let first = present(&bench);
    bench.run(21.0);
    bench.set_twins(true);
    bench.run(22.0);
    let steps = pps(&bench, Account::of("acme"), first);
    assert!(steps.iter().flatten().count() >= 3, "{steps:?}");
    steps.into_iter().flatten().for_each(|step| assert_near(step, 200.0 * EACH, 0.003));
}

#[test]
#[should_panic(expected = "a packet counts twice")]
fn known_bug_the_total_of_two_zones_counts_a_packet_at_its_entrance_and_at_its_guard() {
    let mut total = Load::default();
    for router in [1, 5] {
        let mut zone = calm();
        let step = present(&zone) + 1;
        zone.streams.clear();
        zone.play(&[router], 100, download("203.0.113.9"));
        zone.run(22.0);
        total += zone.steps[&step].loads.iter().find(|(account, _)| *account == Account::ALL).unwrap().1;
    }
    assert!((total.rate().pps as f64) < 150.0 * EACH, "a packet counts twice");
}

#[test]
fn a_lone_vantage_can_add_no_account_and_speaks_only_for_itself() {
    let mut bench = calm();
    let first = present(&bench);
    bench.senders.get_mut(&LONE).unwrap().lie = Box::new(|items| {
        for item in items {
            if let Item::Statement(Part { content: Content::Customers(rows), .. }) = item {
                rows.extend(
                    [Account::ALL, Account([7; 8])].map(|it| (it, Load::new(Side::Entering, 1e9, 1e9))),
                );
            }
        }
    });
    bench.run(12.0);
    assert_eq!(bench.steps[&first].loads.len(), 2);
    assert_near(pps(&bench, Account::ALL, first)[0].unwrap(), 600.0 * EACH, 0.003);
    bench.senders.get_mut(&LONE).unwrap().lie = Box::new(|items| {
        for item in items {
            if let Item::Statement(Part { content: Content::Head(head), .. }) = item {
                (head.routers, head.heard) = (6, 6.0);
            }
        }
    });
    bench.run(10.0);
    assert_eq!((pps(&bench, Account::ALL, first).len(), bench.server.busiest().missing_routers), (1, 1));
}

#[test]
fn twenty_thousand_customers_arrive_whole_within_the_budget_and_follow_the_list() {
    let mut bench = calm();
    bench.loss = 0.05;
    bench.list_customers(20_000);
    let (first, turn) = (present(&bench) + 1, std::cell::Cell::new(0));
    let sample = move |_: &mut _| {
        let own = turn.replace(turn.get() + 1) % 20_000;
        Sample { destination: Sample::ipv4((11 << 24) + (own << 8) + 1), ..download("10.1.1.1") }
    };
    bench.streams = vec![Stream { routers: vec![3], per_s: 4000, sample: Box::new(sample) }];
    bench.run(28.0);
    let row = &bench.steps[&first].loads;
    assert_eq!(row.len(), 20_001);
    assert!(row[1..].iter().all(|(_, load)| load.rate().pps == 200));
    assert_steady(&bench, "c19999", (first, 1), 200.0);
}
