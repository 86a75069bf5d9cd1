use std::time::Duration;

use floodwatch_model::groups::PrefixList;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use floodwatch_model::traffic::{AddressFinding, Measure};
use floodwatch_telemetry::explain::AddressFacts;
use floodwatch_telemetry::load::{Account, Load, LoadSeries};
use floodwatch_telemetry::wire::Query;

use crate::bench::{Bench, LONE, assert_near, collector, download, syn};

/// The packets a second of acme, of shop and of all, in each step.
fn steps(bench: &mut Bench) -> Vec<[f64; 3]> {
    let accounts = [Account::of(Some("acme")), Account::of(Some("shop")), Account::ALL];
    let rows = bench.server.take_changed_steps(bench.now).into_iter();
    rows.map(|(_, row)| accounts.map(|it| row.loads.get(&it).map_or(0.0, |load| load.rate().pps as f64)))
        .collect()
}

fn busy() -> Bench {
    let mut bench = Bench::new();
    bench.play(&[1, 2, 3, 6], 5000, download("10.0.0.1"));
    bench.play(&[1, 4], 1000, syn("203.0.113.9", 80));
    bench.play(&[5], 2000, syn("203.0.113.9", 80));
    bench
}

#[test]
fn no_step_adds_twins_or_a_guard_or_dips_with_loss_or_while_a_collector_is_deaf_or_dead() {
    let mut bench = busy();
    bench.loss = 0.2;
    bench.run(25.0);
    bench.senders.get_mut(&collector(1)).unwrap().is_deaf = true;
    bench.run(10.0);
    bench.senders.get_mut(&collector(1)).unwrap().is_deaf = false;
    bench.run(20.0);
    bench.senders.remove(&collector(2));
    bench.run(25.0);
    let steps = steps(&mut bench);
    assert_eq!(steps.len(), 7);
    for step in steps {
        step.into_iter().zip([2e7, 2e6, 2.2e7]).for_each(|(pps, wanted)| assert_near(pps, wanted, 0.05));
    }
}

#[test]
fn a_cached_flow_goes_into_the_steps_in_which_it_passed() {
    let mut bench = Bench::new();
    bench.run(71.0);
    let [from, to] = [60, 30].map(|ago| Mono(bench.now.mono.0 - Duration::from_secs(ago)));
    let mut samples = vec![Sample { weight: 30, ..download("10.0.0.1") }; 100_000];
    samples.push(Sample { weight: 3_000_000, ..download("203.0.113.9") });
    bench.deliver(1, &Delivery { from, to, samples: &samples, is_slow: true });
    bench.run(9.0);
    for (step, [acme, shop, _]) in steps(&mut bench).into_iter().enumerate() {
        match step {
            1..=3 => [acme, shop].into_iter().for_each(|pps| assert_near(pps, 1e5, 0.06)),
            _ => assert_eq!([acme, shop], [0.0; 2]),
        }
    }
}

#[test]
fn the_busiest_are_listed_by_either_measure_and_routers_that_are_missing_are_counted() {
    let mut bench = busy();
    bench.play(&[2], 30_000, syn("10.0.0.2", 80));
    bench.run(8.0);
    let top = bench.survey(Query::Top(Measure::Pps)).top(Measure::Pps, 10);
    let hosts = Vec::from_iter(top.hosts.iter().map(|row| row.prefix.unwrap().addr().to_string()));
    assert_eq!((hosts.join(" ").as_str(), top.missing_routers), ("10.0.0.2 10.0.0.1 203.0.113.9", 0));
    assert_eq!([top.prefixes.len(), top.customers.len()], [2, 2]);
    top.customers.iter().zip([5e7, 2e6]).for_each(|(row, pps)| assert_near(row.pps as f64, pps, 0.06));

    bench.senders.retain(|&sender, _| ![LONE, collector(2)].contains(&sender));
    let top = bench.survey(Query::Top(Measure::Bps)).top(Measure::Bps, 1);
    assert_eq!(
        (top.hosts.len(), top.hosts[0].customer.as_deref(), top.missing_routers),
        (1, Some("acme"), 1)
    );
    assert_near(top.hosts[0].pps as f64, 1.5e7, 0.06);
}

#[test]
fn an_explanation_names_the_first_condition_that_the_traffic_fails() {
    let (mut bench, address) = (Bench::new(), "10.0.0.1".parse().unwrap());
    for (sample, wanted) in [
        (download("10.0.0.2"), AddressFinding::NoTraffic),
        (Sample { weight: 10, ..download("10.0.0.1") }, AddressFinding::BelowFloor),
        (download("10.0.0.1"), AddressFinding::WithinBaseline),
        (syn("10.0.0.1", 80), AddressFinding::NoFloodShape),
    ] {
        bench.play(&[1], 100, sample);
        bench.run(6.0);
        let explanation =
            AddressFacts::new(address, &PrefixList::default(), bench.survey(Query::Address(address)))
                .explain();
        assert_eq!(explanation.finding, wanted);
        assert_near(explanation.baseline_pps.unwrap() as f64, 1e5, 0.001);
    }
}

#[test]
fn a_zones_gap_is_a_gap_in_the_sum_but_the_time_before_its_first_step_is_none() {
    let series = |pps: [Option<f32>; 4]| LoadSeries {
        from_ms: Default::default(),
        step_ms: 10,
        loads: pps.map(|pps| pps.map(|pps| Load::of_packets(pps, false))).into(),
    };
    let mut sum = series([None, Some(1.0), None, Some(1.0)]);
    sum.add(series([Some(2.0); 4]));
    assert_eq!(sum, series([Some(2.0), Some(3.0), None, Some(3.0)]));
}
