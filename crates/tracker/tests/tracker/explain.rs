//! The tracker's own reason for each ruling.

use std::net::Ipv4Addr;

use floodwatch_model::explain::{Reason, Trial};

use crate::cell::{ALWAYS, Cell, Stream, gre};

const HOST: Ipv4Addr = Ipv4Addr::new(10, 1, 2, 3);

fn fine(pps: f64, from_s: f64) -> Stream {
    Stream { weight: 256, length: 100, ..gre(HOST, pps, from_s..f64::MAX) }
}

fn nearest(cell: &Cell, address: Ipv4Addr) -> Option<Trial> {
    let [group] = &cell.tracker.explain(address.into())[..] else {
        panic!("a cell with no guard is one group")
    };
    group.trials.first().cloned()
}

fn is_near(figure: u64, truth: f64) -> bool {
    (0.75..1.25).contains(&(figure as f64 / truth))
}

#[test]
fn it_gives_the_test_that_stops_a_rise_and_the_figures_without_the_loudest_router() {
    let elsewhere = Stream { first: Ipv4Addr::new(10, 9, 0, 1), routers: 0..8, ..fine(30e3, 0.0) };
    let explain = |streams: &[Stream]| {
        let mut cell = Cell::new(streams.iter().chain([&elsewhere]).cloned());
        let trial = nearest(cell.run(124.0), HOST);
        assert_eq!(
            matches!(trial, Some(Trial { reason: Reason::Attack { .. }, .. })),
            !cell.runs().is_empty()
        );
        trial
    };
    assert_eq!(explain(&[]), None);

    let usual = explain(&[fine(80e3, ALWAYS.start)]).unwrap();
    assert!(usual.reason == Reason::NoRise && is_near(usual.rate.pps, 60e3), "{usual:?}");
    assert!(is_near(usual.baseline_pps, 60e3), "{usual:?}");

    let small = explain(&[fine(20e3, 120.0)]).unwrap();
    let Reason::UnderLimit { limit, reached } = small.reason else { panic!("{small:?}") };
    assert!(is_near(limit.pps, 20e3) && (0.55..0.9).contains(&reached), "{small:?}");

    let lone = explain(&[Stream { routers: 0..1, ..fine(200e3, 120.0) }]).unwrap();
    assert!(
        lone.reason == Reason::Unconfirmed && lone.with_loudest && is_near(lone.rate.pps, 200e3),
        "{lone:?}"
    );

    let attack = explain(&[fine(40e3, 0.0), fine(400e3, 120.0)]).unwrap();
    assert!(matches!(attack.reason, Reason::Attack { .. }) && is_near(attack.rate.pps, 400e3), "{attack:?}");
    assert!(is_near(attack.baseline_pps, 30e3), "{attack:?}");
}

#[test]
fn it_cannot_rule_a_flood_out_while_more_routers_are_silent_than_may_lie() {
    let word = |heard_share: fn(usize, f64) -> f32| {
        let mut cell = Cell::new([Stream { routers: 4..8, ..fine(30e3, 0.0) }]);
        cell.heard_share = heard_share;
        let group = cell.run(20.0).tracker.explain(HOST.into()).remove(0);
        (group.silent, group.is_deaf())
    };
    assert_eq!(word(|router, at_s| f32::from(router >= 4 || at_s < 15.0)), (4, true));
    assert_eq!(word(|router, at_s| f32::from(router >= 1 || at_s < 15.0)), (1, false));
    assert_eq!(word(|router, at_s| f32::from(router >= 4 || !(10.0..15.0).contains(&at_s))), (0, false));
}

/// Around the floor, where a copy of the rule would differ first.
#[test]
fn it_says_that_traffic_passes_only_if_that_is_named_and_asking_changes_nothing() {
    let mut named = 0;
    for pps in [20e3, 24e3, 27e3, 30e3, 40e3] {
        let streams =
            [fine(pps, 60.0), Stream { first: Ipv4Addr::new(10, 9, 0, 1), routers: 0..8, ..fine(30e3, 0.0) }];
        let (mut asked, mut passed_s) = (Cell::new(streams.clone()), None);
        for at_s in (0..80).map(|step| 60.0 + f64::from(step) / 10.0) {
            let passes = nearest(asked.run(at_s), HOST)
                .is_some_and(|it| it.reason.progress() >= Reason::Passes.progress());
            passed_s = passed_s.or(passes.then_some(at_s));
        }
        let runs = asked.run(70.0).runs();
        assert_eq!(runs, Cell::new(streams).run(70.0).runs());
        let named_s =
            runs.first().map(|(_, active)| active.start).filter(|&at_s| at_s < 68.0 || passed_s.is_some());
        let agree =
            named_s.zip(passed_s).map_or(named_s == passed_s, |(named, passed)| (named - passed).abs() < 1.0);
        assert!(agree, "{pps} pps were named at {named_s:?}, and said to pass at {passed_s:?}");
        named += runs.len();
    }
    assert!((1..5).contains(&named), "{named} were named");
}
