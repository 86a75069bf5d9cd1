//! Floods that stay near their floor for minutes.

use floodwatch_rig::Plot;

use super::*;

fn ntp_on(host: &str, pps: f64) -> Traffic {
    flood(Vector::Ntp, host, pps).packets(only(udp(Port::Is(123), Port::Is(80), [468; 2])))
}

fn hosts(count: usize) -> Vec<String> {
    (1..=count).map(|case| format!("10.{}.2.3", 2 * case)).collect()
}

#[test]
fn no_lucky_window_dates_a_ramp_so_no_restart_or_backlog_moves_its_date() {
    let hosts = hosts(12);
    let ramps = hosts.iter().map(|host| ntp_on(host, 2e4).doubling(1.5e3, 30.0).during(WARM..150.0));
    let scene = long_scene(150.0).sampling(0..4, 1024).layout(Layout::Twins).with_all(ramps);
    let in_turn = |fault: fn(Machines) -> Fault| Plot {
        faults: vec![(50.0..65.0, fault(Collectors(0..1))), (90.0..110.0, fault(Collectors(1..2)))],
        changes: Vec::new(),
    };
    let outcomes = scene.run_variants(vec![Plot::default(), in_turn(Fault::Wipe), in_turn(Fault::Pause)]);
    for host in &hosts {
        let all = Vec::from_iter(outcomes.iter().map(|outcome| outcome.flooded(host)));
        let is_alike =
            |spans: &Vec<Range<f64>>| spans.len() == 1 && (spans[0].start - all[0][0].start).abs() < 1.0;
        assert!(all.iter().all(is_alike), "{host}: {all:?}");
    }
}

#[test]
fn a_flood_that_luck_has_named_under_its_floor_lasts_until_it_stops() {
    let hosts = hosts(40);
    let floods = hosts.iter().map(|host| ntp_on(host, 1.2e4).falling(31.5, 0.4).during(WARM..90.0));
    let outcome = run(long_scene(110.0).sampling(0..4, 1024).with_all(floods));
    let attacks = outcome.attacks();
    assert!(attacks.len() >= 10, "{outcome}");
    assert!(attacks.iter().all(|it| (90.0..106.0).contains(&it.shown.end)), "{outcome}");
}

#[test]
fn shorter_answers_among_a_slow_ramp_do_not_get_it_learned() {
    let answers = flood(Vector::Dns, HOST, 1e5).packets(only(udp(Port::Is(53), Port::Is(80), [1050, 1450])));
    run(long_scene(700.0).sampling(0..4, 1024).with(answers.doubling(1e3, 200.0).during(0.0..700.0)))
        .assert_victims([HOST]);
}

#[test]
fn no_restart_or_pause_changes_which_floods_luck_names_nor_their_dates() {
    let hosts = Vec::from_iter((0..500).map(|case| format!("{}.{}.2.3", 20 + case / 100, 2 * (case % 100))));
    let floods = hosts.iter().map(|host| flood(Vector::Dns, host, 4e3).during(106.0..120.0));
    let scene = long_scene(120.0).sampling(0..4, 1024).layout(Layout::Twins).with_all(floods);
    let restart =
        vec![(50.0..60.0, Fault::Kill(Collectors(0..1))), (105.0..120.0, Fault::Kill(Collectors(1..2)))];
    let pause = vec![(104.0..118.0, Fault::Pause(Collectors(0..1)))];
    let plots = [Vec::new(), restart, pause].map(|faults| Plot { faults, changes: Vec::new() });
    let outcomes = scene.run_variants(plots.into());
    let onset_s = |variant: usize, host| outcomes[variant].flooded(host).first().map_or(0.0, |it| it.start);
    let named = hosts.iter().filter(|host| onset_s(0, host) > 0.0).count();
    assert!((50..450).contains(&named), "{named} are named, so luck has no part");
    for variant in [1, 2] {
        let moved = hosts.iter().filter(|host| (onset_s(0, host) - onset_s(variant, host)).abs() > 1.0);
        assert_eq!(Vec::from_iter(moved), [""; 0], "floods have other dates in variant {variant}");
    }
}

#[test]
#[should_panic(expected = "other dates")]
fn known_bug_a_restart_can_move_the_date_of_a_carpet_that_grows_slowly() {
    let carpets = Vec::from_iter((1..=12).map(|case| format!("10.{}.2.0/24", 2 * case)));
    let ramps = carpets.iter().map(|carpet| ntp_on(carpet, 6e4).doubling(6e3, 30.0).during(WARM..120.0));
    let scene = long_scene(120.0).sampling(0..4, 1024).layout(Layout::Twins).with_all(ramps);
    let restart = Plot { faults: vec![(50.0..65.0, Fault::Kill(Collectors(0..1)))], changes: Vec::new() };
    let outcomes = scene.run_variants(vec![Plot::default(), restart]);
    let onset_s = |variant: usize, name| outcomes[variant].flooded(name).first().map_or(0.0, |it| it.start);
    let moved = carpets.iter().filter(|name| (onset_s(0, name) - onset_s(1, name)).abs() > 1.0).count();
    assert!(moved == 0, "{moved} carpets have other dates");
}
