//! Floods on whole links.

use floodwatch_model::attack::AttackId;
use floodwatch_rig::Machines;
use floodwatch_rig::prelude::*;

/// Too wide for any victim to be named.
const EVERYWHERE: &str = "32.0.0.0/3";
const EXEMPT: &str = "10.1.2.3/32";
const OUTSIDE: &str = "198.51.100.7/32";

/// Each of its eight links has about 100,000 packets a second.
fn scene(until_s: f64) -> Scene {
    let mut exempt = listing(EXEMPT);
    exempt.limits.is_exempt = true;
    Scene::new(until_s).servers(1).checked_every(499).listing([
        listing("10.0.0.0/8"),
        listing(EVERYWHERE),
        exempt,
    ])
}

#[track_caller]
fn assert_floods(outcome: &Outcome, spans: &[[f64; 2]]) {
    let attacks = &outcome.history.attacks;
    let dates = attacks.iter().flat_map(|it| [it.dated.start, it.dated.end]);
    let is_dated = dates.zip(spans.concat()).all(|(date, truth)| (date - truth).abs() < 0.7);
    assert!(attacks.len() == spans.len() && is_dated && outcome.victims().is_empty(), "{outcome}");
}

/// The region reads unknown from a lease after the deadline of an alarm, and clear within a second of its end.
#[track_caller]
fn assert_in_doubt(outcome: &Outcome, until_s: f64) {
    assert_in_doubt_within(outcome, 1.16, until_s);
}

#[track_caller]
fn assert_in_doubt_within(outcome: &Outcome, within_s: f64, until_s: f64) {
    let clear_s = [WARM + within_s..until_s, until_s + 1.0..until_s + 3.0].map(|span| outcome.clear_s(span));
    assert!(
        outcome.history.attacks.is_empty() && clear_s == [0.0, 2.0],
        "clear for {clear_s:?} s: {outcome}"
    );
}

#[test]
fn traffic_to_an_exempt_address_is_no_attack_and_leaves_the_region_clear() {
    for (vector, address) in [(Vector::Ntp, EXEMPT), (Vector::Syn, EXEMPT), (Vector::Volume, EXEMPT)] {
        let outcome = scene(40.0).with(flood(vector, address, 3e7).during(WARM..40.0)).run();
        assert_eq!(outcome.assert_calm().clear_s(25.0..40.0), 15.0);
    }
}

#[test]
fn such_traffic_hides_no_flood_and_makes_none_of_a_crowd() {
    for (vector, pps, is_flood) in
        [(Vector::Syn, 8e5, true), (Vector::Volume, 2.4e6, true), (Vector::Volume, 8e5, false)]
    {
        let exempt = flood(vector, EXEMPT, 1e7).during(WARM..50.0);
        let outcome = scene(50.0).with(exempt).with(flood(vector, EVERYWHERE, pps).during(38.0..45.0)).run();
        assert_floods(&outcome, &[[38.0, 45.0]][..usize::from(is_flood)]);
    }
}

#[test]
fn a_flood_that_fills_links_on_its_way_to_an_unlisted_address_is_an_attack() {
    for (vector, entrances) in
        [Vector::Ntp, Vector::Syn, Vector::Volume].into_iter().flat_map(|it| [(it, 8), (it, 3)])
    {
        let passing = flood(vector, OUTSIDE, 4e6).through(0..entrances).during(WARM..34.0);
        let outcome = scene(38.0).with(passing).run();
        match (vector, entrances) {
            (Vector::Volume, 3) => assert_in_doubt(&outcome, 34.0),
            _ => assert_floods(&outcome, &[[WARM, 34.0]]),
        }
    }
}

#[test]
fn listing_most_of_the_links_traffic_is_no_rise() {
    let scene = scene(40.0).listing([listing("10.9.9.0/24")]);
    scene.change(WARM, Change::Relist(Vec::new())).run().assert_calm();
}

#[test]
fn a_hostile_class_needs_only_the_margin_beyond_the_liars() {
    for (entrances, pps, floods) in [(0..4, 2e6, 0), (0..5, 2e6, 1), (0..6, 3.6e5, 0)] {
        let syns = flood(Vector::Syn, EVERYWHERE, pps).through(entrances).during(WARM..33.0);
        assert_floods(&scene(37.0).routers(40).with(syns).run(), &[[WARM, 33.0]][..floods]);
    }
}

#[test]
fn a_hostile_flood_with_no_victim_on_a_few_links_is_flagged_in_time() {
    for layout in LAYOUTS {
        let few = flood(Vector::Syn, EVERYWHERE, 6e5).through(0..5).during(WARM..32.0);
        let outcome = scene(35.0).routers(40).sampling(0..5, 100).layout(layout).with(few).run();
        assert_floods(&outcome, &[[WARM, 32.0]]);
        assert_eq!(outcome.clear_s(WARM + 0.16..32.0), 0.0, "{outcome}");
    }
}

#[test]
fn short_udp_or_the_usual_mix_on_a_few_links_reads_unknown_wherever_it_comes_from() {
    let game = || flood(Vector::Udp, EVERYWHERE, 6e5).bytes(60..=120);
    for few in [game(), game().sources(1), flood(Vector::Volume, EVERYWHERE, 1.2e7)] {
        for layout in LAYOUTS {
            let few = few.clone().through(0..5).during(WARM..34.0);
            assert_in_doubt(
                &scene(37.0).routers(40).sampling(0..5, 100).layout(layout).with(few).run(),
                34.0,
            );
        }
    }
}

/// Nine links carry four times their normal, which is too near their limit to score in full. Eight make a doubt.
#[test]
fn so_does_the_usual_mix_that_only_quadruples_its_links() {
    let few = flood(Vector::Volume, EVERYWHERE, 3e6).through(0..9).during(WARM..40.0);
    let outcome = scene(40.0).routers(40).tolerating(4).with(few).run();
    assert_eq!(outcome.assert_calm().clear_s(32.0..40.0), 0.0);
}

/// The traffic of three other links has left the cell, before the flood or as it begins.
#[test]
fn a_fall_on_other_links_hides_no_flood_of_the_usual_mix_that_is_larger_or_later() {
    for (gone_pps, gone_s) in [(2.4e6, WARM), (2e6, 34.0), (4.5e6, WARM), (1.2e7, WARM)] {
        let gone = service(Role::Cache, EVERYWHERE, gone_pps).through(37..40).during(-1e3..gone_s);
        let few = flood(Vector::Volume, EVERYWHERE, 3e6).through(0..6).during(34.0..40.0);
        let outcome = scene(40.0).routers(40).with_all([gone, few]).run();
        assert_eq!(outcome.clear_s(36.0..40.0), 0.0, "{gone_pps} went at {gone_s}");
    }
}

/// The traffic of six links moves to six others.
#[test]
fn a_failover_reads_clear_until_a_flood_joins_it() {
    for (seed, pps) in (1..=2).flat_map(|seed| [(seed, 3e6), (seed, 3e7)]) {
        let moved = || service(Role::Cache, EVERYWHERE, pps);
        let failover =
            [moved().through(34..40).during(-1e3..WARM), moved().through(28..34).during(WARM..56.0)];
        let few = flood(Vector::Volume, EVERYWHERE, 3e6).through(0..6).during(50.0..56.0);
        let outcome = scene(56.0).seed(seed).routers(40).with_all(failover).with(few).run();
        let clear_s = [32.0..50.0, 52.0..56.0].map(|span| outcome.assert_calm().clear_s(span));
        assert_eq!(clear_s, [18.0, 0.0], "{pps} with seed {seed}");
    }
}

#[test]
fn a_named_flood_of_short_udp_on_a_few_links_leaves_no_unknown_at_its_end() {
    let few = flood(Vector::Udp, "10.5.5.5", 2e6).bytes(60..=120).through(0..6).during(WARM..34.0);
    let outcome = scene(40.0).routers(40).sampling(0..6, 100).with(few).run();
    let region = outcome.assert_victims(["10.5.5.5"]).history.clear.keys().next().unwrap();
    assert!(outcome.history.unknown_s(region, &(WARM..40.0)) < 0.1, "{outcome}");
}

#[test]
fn on_a_few_links_ordinary_traffic_lends_no_size_to_a_hostile_class() {
    let few = |vector, address, pps| flood(vector, address, pps).through(0..6).during(WARM..34.0);
    let scan = || few(Vector::Syn, EVERYWHERE, 3e5).during(28.0..34.0);
    for traffic in [
        few(Vector::Volume, EVERYWHERE, 9e5),
        few(Vector::Udp, OUTSIDE, 6e5).bytes(60..=120).sources(1),
        few(Vector::Udp, "10.16.0.0/15", 2e5).bytes(60..=120),
    ] {
        let scene = scene(38.0).routers(40).sampling(0..40, 128).carrier(|it| it.median_gbps = 0.035);
        assert_in_doubt(&scene.with(scan()).with(traffic).run(), 34.0);
    }
}

#[test]
fn no_walk_from_block_to_block_reads_clear() {
    assert_walks_are_in_doubt(1.3);
}

#[test]
#[should_panic = "clear for"]
fn known_bug_such_a_walk_can_read_clear_for_its_first_1200_ms() {
    assert_walks_are_in_doubt(1.16);
}

fn assert_walks_are_in_doubt(within_s: f64) {
    // The number of steps in a round, the prefix of each, and the seconds that each lasts.
    let walks = [(32, "33.N.0.0/16", 0.0625), (2, "33.N.0.0/16", 2.0), (32, "33.1.N.0/24", 0.0625)];
    for (steps, prefix, stay_s) in walks {
        for (vector, pps) in [(Vector::Udp, 6e5), (Vector::Volume, 4e6)] {
            let step = |step: u8| {
                let visit = flood(vector, &prefix.replace('N', &step.to_string()), pps).through(0..6);
                let visit = if vector == Vector::Udp { visit.bytes(60..=120).port(27015) } else { visit };
                visit
                    .during(WARM + f64::from(step) * stay_s..34.0)
                    .pulsed(stay_s, f64::from(steps - 1) * stay_s)
            };
            let scene = scene(38.0).routers(40).sampling(0..40, 128).carrier(|it| it.median_gbps = 0.035);
            assert_in_doubt_within(&scene.with_all((0..steps).map(step)).run(), within_s, 34.0);
        }
    }
}

#[test]
fn such_a_flood_is_kept_through_an_outage_of_its_judges() {
    for (pps, floods) in [(6e5, 1), (3e5, 0)] {
        let few = flood(Vector::Syn, EVERYWHERE, pps).through(0..5).during(WARM..33.0);
        let outcome = scene(56.0).routers(40).with(few).fault(28.0..38.0, Fault::Kill(Servers(0..1))).run();
        assert_floods(&outcome, &[[WARM, 33.0]][..floods]);
    }
}

const LAYOUTS: [Layout; 3] = [Layout::Twins, Layout::Split, Layout::Lone];
const ALL_SENDERS: Machines = Collectors(0..usize::MAX);

fn pulses() -> [Traffic; 2] {
    [
        flood(Vector::Syn, EVERYWHERE, 2e6).during(WARM..33.0),
        flood(Vector::Volume, EVERYWHERE, 4e6).during(37.0..41.0),
    ]
}

#[test]
fn floods_that_end_while_no_judge_can_record_them_are_recorded_once() {
    let all = || Servers(0..3);
    let outages =
        [Fault::Kill(all()), Fault::Pause(all()), Fault::Lossy(all(), 1.0), Fault::Kill(Servers(0..2))];
    for (outage, layout) in outages.iter().flat_map(|it| LAYOUTS.map(|layout| (it.clone(), layout))) {
        let scene = scene(68.0).servers(3).layout(layout).with_all(pulses());
        assert_floods(&scene.fault(28.0..48.0, outage).run(), &[[WARM, 33.0], [37.0, 41.0]]);
    }
}

#[test]
fn they_outlast_a_restart_of_their_senders_and_a_judge_that_dies_again() {
    for layout in LAYOUTS {
        let scene = scene(78.0).layout(layout).with_all(pulses()).fault(48.0..49.0, Fault::Kill(ALL_SENDERS));
        let kill = |scene: Scene, span| scene.fault(span, Fault::Kill(Servers(0..1)));
        let outcome = [28.0..52.0, 58.0..60.0].into_iter().fold(scene, kill).run();
        assert_floods(&outcome, &[[WARM, 33.0], [37.0, 41.0]]);
    }
}

#[test]
fn an_outage_makes_no_flood_on_whole_links_of_a_victims_or_of_too_few_links() {
    for layout in LAYOUTS {
        let few = flood(Vector::Syn, EVERYWHERE, 1e6).through(0..2).during(42.0..45.0);
        let scene =
            scene(68.0).layout(layout).with(few).with(flood(Vector::Syn, "10.5.5.5", 4e6).during(WARM..35.0));
        let outcome = scene.fault(28.0..48.0, Fault::Kill(Servers(0..1))).run();
        assert_eq!(outcome.assert_victims(["10.5.5.5"]).history.attacks.len(), 1, "{outcome}");
    }
}

#[test]
fn floods_that_only_a_server_which_never_returns_has_heard_are_recorded() {
    for layout in LAYOUTS {
        let host = flood(Vector::Ntp, "10.5.5.5", 2e5).through(0..4).during(41.0..44.0);
        let scene = scene(68.0).servers(3).layout(layout).with(pulses()[0].clone()).with(host);
        let scene = scene.fault(28.0..48.0, Fault::Cut(Servers(0..2), ALL_SENDERS));
        let scene = scene.fault(28.0..48.0, Fault::Cut(Servers(0..2), Servers(2..3)));
        let outcome = scene.fault(47.0..99.0, Fault::Kill(Servers(2..3))).run();
        assert_eq!(outcome.assert_victims(["10.5.5.5"]).history.attacks.len(), 2, "{outcome}");
    }
}

#[test]
fn a_flood_that_needs_both_a_heard_sender_and_one_that_is_cut_off_is_recorded() {
    let scene = scene(64.0).layout(Layout::Split).with(pulses()[1].clone());
    let outcome = scene.fault(29.0..48.0, Fault::Isolate(Collectors(0..1))).run();
    assert_floods(&outcome, &[[37.0, 41.0]]);
}

/// The rig's collectors take each start for their machine's.
#[test]
fn a_twin_that_reboots_after_a_step_of_its_clock_records_no_flood_again() {
    let twin = || Collectors(0..1);
    let scene = scene(72.0).with_all(pulses()).fault(28.0..56.0, Fault::Isolate(twin()));
    let outcome =
        scene.fault(44.0..56.0, Fault::Clock(twin(), -9.0)).fault(53.0..54.0, Fault::Kill(twin())).run();
    assert_floods(&outcome, &[[WARM, 33.0], [37.0, 41.0]]);
}

/// No collector or judge knows what is normal afterwards.
fn with_baselines_lost(scene: Scene) -> Scene {
    let scene = scene.fault(0.0..999.0, Fault::NoDeposits).fault(38.0..42.0, Fault::Wipe(ALL_SENDERS));
    scene.fault(38.0..42.0, Fault::Kill(Servers(0..1)))
}

#[test]
fn links_whose_baselines_are_all_lost_can_tell_that_their_flood_has_ended() {
    for routers in [8, 60] {
        let more = flood(Vector::Volume, EVERYWHERE, 5e5 * routers as f64).during(WARM..40.0);
        let outcome =
            with_baselines_lost(scene(64.0).routers(routers).layout(Layout::Single).with(more)).run();
        assert_eq!(outcome.clear_s(60.0..64.0), 4.0, "{outcome}");
    }
}

#[test]
fn they_do_not_learn_a_flood_that_the_ledger_has() {
    let floods = [
        (Vector::Volume, EVERYWHERE),
        (Vector::Syn, EVERYWHERE),
        (Vector::Icmp, EVERYWHERE),
        (Vector::Syn, "10.5.5.5"),
        (Vector::Volume, "10.5.5.5"),
    ];
    for ((vector, address), layout) in floods.into_iter().flat_map(|it| LAYOUTS.map(|layout| (it, layout))) {
        let floods = [
            flood(vector, address, 6e6).during(WARM..60.0),
            flood(vector, EVERYWHERE, 6e6).during(80.0..83.0),
        ];
        let outcome = with_baselines_lost(scene(83.0).layout(layout).with_all(floods)).run();
        let clear_s = [31.0..60.0, 78.0..80.0, 81.0..83.0].map(|span| outcome.clear_s(span));
        assert_eq!(clear_s, [0.0, 2.0, 0.0], "{vector:?} to {address}: {outcome}");
    }
}

#[test]
fn a_hostile_class_that_fills_a_cells_links_from_the_start_is_an_attack_and_one_links_is_normal() {
    let syns = flood(Vector::Syn, EVERYWHERE, 2e6).during(0.0..40.0);
    let outcome = scene(45.0).with(syns.clone()).run();
    assert_eq!([0.0..40.0, 43.0..45.0].map(|span| outcome.clear_s(span)), [0.0, 2.0], "{outcome}");
    assert_eq!(scene(40.0).with(syns.through(0..2)).run().assert_calm().clear_s(WARM..40.0), 10.0);
}

fn assert_only_the_carpet(scene: Scene, pps: f64, entrances: usize) {
    let carpet = flood(Vector::Ntp, "10.16.0.0/20", pps).through(0..entrances).during(WARM..32.0);
    let outcome = scene.with(carpet).run();
    assert!(outcome.history.attacks.len() == 1, "it is recorded on whole links too: {outcome}");
}

#[test]
fn a_carpet_through_a_few_routers_is_named_before_their_links_raise_an_alarm() {
    LAYOUTS.into_iter().for_each(|layout| assert_only_the_carpet(scene(33.0).layout(layout), 1e6, 3));
}

/// The attacks on whole links, each with the attack that the record gives as its explanation.
fn explanations(outcome: &Outcome) -> Vec<Option<AttackId>> {
    let verdicts = || outcome.history.verdicts.iter().map(|(_, verdict)| verdict);
    let alarms = verdicts().flat_map(|verdict| &verdict.began).filter(|it| it.victim.is_none());
    alarms.map(|alarm| verdicts().find_map(|it| it.explanation(&alarm.id, alarm.began_ms)).cloned()).collect()
}

#[test]
fn an_alarm_that_comes_before_its_carpets_name_is_labelled_with_that_attack() {
    let mut alarms = 0;
    for (layout, seed) in LAYOUTS.into_iter().flat_map(|layout| (1..=4).map(move |seed| (layout, seed))) {
        let carpet = flood(Vector::Ntp, "10.16.0.0/20", 1e6).through(0..4).during(WARM..32.0);
        let outcome = scene(35.0).seed(seed).layout(layout).with(carpet).run();
        for explanation in explanations(&outcome) {
            assert!(outcome.attacks().iter().any(|it| Some(&it.id) == explanation.as_ref()), "{outcome}");
            alarms += 1;
        }
    }
    assert!(alarms > 0, "no alarm came first");
}

#[test]
fn a_later_victim_explains_no_flood_on_whole_links() {
    let floods = [flood(Vector::Syn, EVERYWHERE, 2e6), flood(Vector::Ntp, "10.5.5.5", 2e6)];
    let floods = floods.into_iter().zip([WARM..38.0, 36.0..38.0]).map(|(flood, span)| flood.during(span));
    assert_eq!(explanations(&scene(42.0).with_all(floods).run()), [None]);
}

#[test]
fn a_short_flood_on_a_few_links_is_recorded() {
    let syns = flood(Vector::Syn, EVERYWHERE, 1e6).through(0..3).during(WARM..30.25);
    assert_floods(&scene(35.0).with(syns).run(), &[[WARM, 30.25]]);
}

fn straddling(layout: Layout, outage: std::ops::Range<f64>, fault: Fault) -> Outcome {
    let scene = scene(66.0).layout(layout).with(flood(Vector::Syn, EVERYWHERE, 2e6).during(WARM..45.0));
    scene.fault(outage, fault).run()
}

fn outages() -> impl Iterator<Item = (Layout, Fault)> {
    let faults = || [Fault::Kill(Servers(0..1)), Fault::Pause(Servers(0..1)), Fault::Isolate(ALL_SENDERS)];
    LAYOUTS.into_iter().flat_map(move |layout| faults().map(|fault| (layout, fault)))
}

#[test]
fn an_alarm_whose_flood_ends_in_an_outage_of_its_judges_or_after_it_gets_its_true_end() {
    for (layout, fault) in outages() {
        for outage in [35.0..50.0, 35.0..41.0] {
            assert_floods(&straddling(layout, outage, fault.clone()), &[[WARM, 45.0]]);
        }
    }
}

#[test]
fn a_flood_keeps_the_part_before_its_judges_returned() {
    for (layout, fault) in outages() {
        let outcome = straddling(layout, 28.0..40.0, fault);
        assert_floods(&outcome, &[[WARM, 45.0]]);
        assert_eq!(outcome.clear_s(WARM..45.0), 0.0, "{outcome}");
    }
}

#[test]
fn senders_that_crash_just_after_an_unheard_flood_have_kept_it() {
    for layout in LAYOUTS {
        let scene = scene(60.0).layout(layout).with(flood(Vector::Syn, EVERYWHERE, 2e6).during(31.0..33.0));
        let scene = scene.fault(28.0..40.0, Fault::Kill(Servers(0..1)));
        assert_floods(&scene.fault(33.4..35.0, Fault::Kill(ALL_SENDERS)).run(), &[[31.0, 33.0]]);
    }
}
