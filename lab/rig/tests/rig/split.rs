//! Victims behind lone vantages, split cells and guards that span cells: their senders relay, and owners in the servers decide.

use floodwatch_rig::prelude::*;

pub const HOST: &str = "10.1.2.3";
const LAYOUTS: [Layout; 3] = [Layout::Split, Layout::Scattered, Layout::Lone];

/// It moves too few links for an alarm of theirs.
pub fn narrow_flood() -> Traffic {
    flood(Vector::Syn, HOST, 2e5).through(0..2).during(WARM..40.0)
}

pub fn outcomes(scene: Scene) -> impl Iterator<Item = Outcome> {
    LAYOUTS.into_iter().map(move |layout| scene.clone().layout(layout).checked_every(20).run())
}

fn gre_hub(pps: f64) -> Traffic {
    service(Role::Tunnel, HOST, pps).packets(Blend::new(5e3, vec![(1.0, bare(packet::GRE, [600; 2]))]))
}

#[track_caller]
pub fn assert_peak(outcome: &Outcome, pps: f64, error: f64) {
    assert!((outcome.attacks()[0].peak.pps as f64 / pps - 1.0).abs() <= error, "not {pps}: {outcome}");
}

#[test]
fn a_flood_has_its_name_size_and_end() {
    for (vector, victim) in
        [(Vector::Syn, HOST), (Vector::Ntp, "2001:db8:7::9"), (Vector::Syn, "10.1.2.0/24")]
    {
        for outcome in
            outcomes(Scene::new(40.0).servers(1).with(flood(vector, victim, 4e6).during(WARM..35.0)))
        {
            outcome.assert_right().assert_one(victim, WARM..30.15, 37.0..38.0);
            assert_peak(&outcome, 4e6, 0.15);
            assert_eq!(outcome.unknown_s(25.0..40.0), 0.0, "{outcome}");
        }
    }
}

#[test]
fn a_thin_flood_is_named_once_and_sized_though_most_pages_are_lost() {
    let scene = Scene::new(62.0).with(flood(Vector::Ntp, HOST, 6e4).during(WARM..42.0));
    for outcome in outcomes(scene.fault(25.0..62.0, Fault::Lossy(Servers(0..3), 0.95))) {
        outcome.assert_right().assert_one(HOST, WARM..31.5, 44.0..52.0);
        assert_peak(&outcome, 6e4, 0.3);
    }
}

#[test]
fn calm_links_do_not_read_clear_while_the_judges_lack_a_rise() {
    let scene = Scene::new(45.0).with(narrow_flood()).fault(29.0..35.0, Fault::OnlyLinks);
    let date_error_s = |outcome: Outcome| {
        assert_eq!(outcome.clear_s(31.2..35.0), 0.0, "{outcome}");
        (outcome.assert_right().assert_one(HOST, 35.0..35.2, 42.0..43.0).dated.start - WARM).abs()
    };
    // Any one of the flood's first second of samples may be kept for all of those, and so date it.
    let errors_s: Vec<_> =
        (1..=4).flat_map(|seed| outcomes(scene.clone().seed(seed))).map(date_error_s).collect();
    let mean_s = errors_s.iter().sum::<f64>() / errors_s.len() as f64;
    assert!(mean_s < 0.5 && errors_s.iter().all(|&error_s| error_s < 0.7), "{errors_s:?}");
}

#[test]
fn nor_while_they_lack_the_rise_of_a_guard() {
    let guarded = Listing { guards: vec![guard(0..4)], ..listing("10.1.0.0/16") };
    let scene = large_cell(24, Layout::Lone).listing([guarded]).fault(21.0..27.0, Fault::OnlyLinks);
    let outcome = scene.with(narrow_flood().during(22.0..27.0)).run();
    assert_eq!([outcome.clear_s(20.75..21.75), outcome.clear_s(22.0..27.0)], [1.0, 0.0]);
}

#[test]
fn a_guards_router_that_hides_a_flood_counts_in_its_size_and_a_standby_does_not() {
    let guarded = Listing { guards: vec![guard(0..4)], ..listing("10.1.0.0/16") };
    for (carriers, pps) in [(0..4, 4e6), (1..4, 3e6)] {
        let usual = service(Role::Web, "10.1.9.9", 2e5).through(carriers);
        let shown = flood(Vector::Syn, HOST, 3e6).through(1..4).during(WARM..35.0);
        for outcome in
            outcomes(Scene::new(39.0).servers(1).listing([guarded.clone()]).with(usual).with(shown))
        {
            assert_peak(&outcome, pps, 0.1);
        }
    }
}

#[test]
fn lost_samples_end_no_attack() {
    let scene = Scene::new(55.0).servers(1).with(narrow_flood().during(WARM..50.0));
    for outcome in outcomes(scene.fault(33.0..46.0, Fault::OnlyLinks)) {
        outcome.assert_right().assert_one(HOST, WARM..30.5, 52.0..53.0);
    }
}

#[test]
fn a_judge_that_goes_deaf_before_an_end_delays_it_little() {
    for deaf_at in [35.5, 36.0, 36.5, 37.0] {
        let scene = Scene::new(42.0).with(flood(Vector::Ntp, HOST, 4e6).during(WARM..35.0));
        let scene = scene.fault(deaf_at..42.0, Fault::Lossy(Servers(0..1), 1.0)).layout(Layout::Lone);
        scene.run().assert_right().assert_one(HOST, WARM..30.15, 37.0..39.5);
    }
}

#[test]
fn so_does_one_whose_server_dies() {
    for dead_at in [35.5, 36.9] {
        let scene = Scene::new(43.0).with(narrow_flood().during(WARM..35.0)).layout(Layout::Lone);
        let outcome = scene.fault(dead_at..43.0, Fault::Kill(Servers(0..1))).run();
        outcome.assert_right().assert_one(HOST, WARM..30.5, 37.0..39.0);
    }
}

#[test]
fn no_sender_learns_a_long_flood_even_while_no_judge_answers() {
    let scene =
        Scene::new(150.0).servers(1).with(flood(Vector::Gre, HOST, 2e5).through(0..4).during(WARM..140.0));
    for outcome in outcomes(scene.fault(80.0..125.0, Fault::Lossy(Servers(0..1), 1.0))) {
        outcome.assert_one(HOST, WARM..32.0, 142.0..144.0);
    }
}

#[test]
fn a_standing_service_is_no_attack_and_holds_none_open() {
    let scene = Scene::new(50.0).servers(1).with(gre_hub(2e5));
    for outcome in outcomes(scene.with(flood(Vector::Gre, HOST, 2e6).during(40.0..45.0))) {
        outcome.assert_right().assert_one(HOST, 40.0..40.3, 47.0..48.0);
    }
}

#[test]
fn nor_does_its_part_at_the_routers_that_a_flood_reaches_later() {
    let floods = [(0..2, 30.0), (2..8, 32.0)]
        .map(|(routers, from_s)| flood(Vector::Gre, HOST, 2e6).through(routers).during(from_s..35.0));
    let scene = Scene::new(42.0).servers(1).layout(Layout::Lone).with(gre_hub(2e5)).with_all(floods);
    scene.checked_every(20).run().assert_one(HOST, WARM..30.3, 37.0..38.0);
}

#[test]
fn cached_flows_give_one_attack_of_the_right_size() {
    for (vector, timeout_s) in [(Vector::Ntp, 15.0), (Vector::Ack, 5.0)] {
        let scene = Scene::new(140.0).servers(1).exporting(0..8, Format::Ipfix, timeout_s);
        for outcome in outcomes(scene.with(flood(vector, HOST, 1e6).during(70.0..100.0))) {
            outcome.assert_right().assert_one(HOST, 70.0..72.0 + timeout_s, 102.0..138.0);
            assert_peak(&outcome, 1e6, 0.3);
        }
    }
}

#[test]
fn judges_that_restart_end_an_attack_whose_flood_is_over() {
    let scene = Scene::new(65.0).with(narrow_flood()).fault(38.0..52.0, Fault::Kill(Servers(0..3)));
    for outcome in outcomes(scene) {
        let attack = outcome.assert_one(HOST, WARM..30.5, 52.0..56.0);
        assert!((attack.dated.end - 40.0).abs() < 0.5, "{outcome}");
    }
}

#[test]
fn twins_count_once_and_either_is_enough() {
    let scene = Scene::new(45.0).layout(Layout::Scattered).with(narrow_flood()).with(gre_hub(2e5));
    for dead in [[0, 2], [1, 3]] {
        let wipe = |scene: Scene, it| scene.fault(33.0..36.0, Fault::Wipe(Collectors(it..it + 1)));
        let outcome = dead.into_iter().fold(scene.clone(), wipe).checked_every(20).run();
        outcome.assert_right().assert_one(HOST, WARM..30.5, 42.0..43.0);
        assert_peak(&outcome, 2e5, 0.2);
    }
}

#[test]
fn in_a_large_cell_either_twin_may_die_before_or_during_a_flood() {
    let scene = Scene::new(42.0).servers(1).routers(520).tolerating(130).sampling(0..520, 16_384);
    let scene = scene.layout(Layout::Scattered).with(flood(Vector::Syn, HOST, 1e8).during(WARM..36.0));
    for from_s in [WARM - 0.1, 32.0] {
        for dead in [[0, 2, 4, 6], [1, 3, 5, 7]] {
            let kill = |scene: Scene, it| scene.fault(from_s..42.0, Fault::Kill(Collectors(it..it + 1)));
            let outcome = dead.into_iter().fold(scene.clone(), kill).checked_every(2000).run();
            outcome.assert_one(HOST, WARM..31.8, 38.0..40.0);
            assert_peak(&outcome, 1e8, 0.3);
        }
    }
}

#[test]
fn twins_that_are_both_cold_for_a_new_prefix_still_name_a_flood_on_it() {
    let scene = Scene::new(45.0).servers(1).layout(Layout::Scattered).listing([listing("10.0.0.0/16")]);
    let scene = scene.change(28.0, Change::Relist(vec![listing("10.0.0.0/15")])).with(narrow_flood());
    scene.checked_every(20).run().assert_one(HOST, WARM..30.5, 42.0..43.0);
}

#[test]
fn an_attack_that_the_links_cannot_confirm_never_reads_unknown() {
    let traffic = flood(Vector::Syn, HOST, 2e6).through(0..3).during(WARM..40.0);
    for outcome in outcomes(Scene::new(40.0).servers(1).with(traffic)) {
        assert_eq!(outcome.unknown_s(WARM..40.0), 0.0, "{outcome}");
    }
}

#[test]
fn a_guard_that_spans_two_cells_names_a_flood_that_neither_cell_confirms() {
    let guarded = Listing { guards: vec![guard([0, 1, 4, 5])], ..listing("10.1.0.0/16") };
    let scene = Scene::new(45.0).listing([guarded]).with(narrow_flood().through([0, 4])).checked_every(20);
    let scene = scene.change(0.0, Change::Recell { routers: 4..8, cell: "other" });
    for layout in [Layout::Twins, Layout::Lone] {
        let outcome = scene.clone().layout(layout).run();
        assert_eq!(outcome.assert_right().assert_one(HOST, WARM..30.5, 42.0..43.0).basis, Basis::Guard);
        assert_peak(&outcome, 2e5, 0.2);
    }
}

#[test]
fn a_liars_decoys_are_unconfirmed_and_delay_no_victim() {
    let decoys = forgery(Vector::Ntp, "11.2.0.0/16", 2e7).scattered(500, 32).through([7]).during(27.0..40.0);
    for outcome in outcomes(Scene::new(45.0).servers(1).with(decoys).with(narrow_flood().through([1, 3]))) {
        outcome.assert_right().assert_one(HOST, WARM..30.5, 42.0..43.0);
        assert!(!outcome.history.unconfirmed.is_empty());
    }
}

#[test]
fn a_liar_cannot_turn_its_collector_to_another_length_or_port() {
    let of = |port, lengths| Blend::new(1e5, vec![(1.0, udp(port, Port::Is(27015), lengths))]);
    let pairs = [
        [of(EPHEMERAL, [1200; 2]), of(EPHEMERAL, [1450; 2])],
        [of(Port::Is(7001), [200, 1200]), of(Port::Is(4500), [200, 1200])],
    ];
    for [real, lie] in pairs {
        let real = flood(Vector::Udp, HOST, 2e5).packets(real).through(2..4).during(WARM..36.0);
        let lie = forgery(Vector::Udp, HOST, 3e5).packets(lie).through([0]).during(27.0..36.0);
        let scene = Scene::new(42.0).servers(1).layout(Layout::Split).with(real).with(lie);
        scene.checked_every(20).run().assert_one(HOST, WARM..31.5, 38.0..40.0);
    }
}

/// A quarter of its routers may lie.
pub fn large_cell(routers: usize, layout: Layout) -> Scene {
    let scene = Scene::new(27.0).routers(routers).tolerating(routers as u32 / 4).layout(layout);
    scene.carrier(|routers| routers.median_gbps = 0.2).servers(1).checked_every(200)
}

#[test]
fn the_collectors_of_a_large_cell_name_a_flood_together_while_its_liars_hide_it() {
    let play = |layout, victim| {
        let traffic = flood(Vector::Syn, victim, 2e7).through(100..400).during(21.0..23.0);
        large_cell(400, layout).with(traffic).run()
    };
    // A collector that hears the whole cell needs 160 ms for this carpet too. The relay may add two of the rig's steps.
    let by_twins = play(Layout::Twins, "10.1.2.0/24").attacks()[0].shown.start.min(21.16);
    for (layout, victim, by_s) in
        [(Layout::Split, HOST, 21.151), (Layout::Scattered, "10.1.2.0/24", by_twins + 0.011)]
    {
        let outcome = play(layout, victim);
        outcome.assert_one(victim, 21.0..by_s, 25.0..26.0);
        assert_peak(&outcome, 2e7, 0.25);
    }
}

#[test]
fn they_name_a_carpet_within_160_ms() {
    for seed in 1..=4 {
        let carpet = flood(Vector::Syn, "10.1.2.0/24", 2e7).through(100..400).during(21.0..21.5);
        let outcome = large_cell(400, Layout::Scattered).seed(seed).with(carpet).run();
        assert!(outcome.attacks()[0].shown.start <= 21.16, "it misses its deadline: {outcome}");
    }
}

#[test]
fn liars_forge_nothing_however_they_are_placed() {
    let placings = [Vec::from_iter(0..100), (0..200).step_by(2).collect(), (0..400).step_by(4).collect()];
    for layout in LAYOUTS {
        let lies = placings.iter().zip(["10.1.2.3", "10.2.2.3", "10.3.2.0/24"]);
        let lies = lies.zip([20.0, 22.0, 24.0]).map(|((liars, victim), from_s)| {
            forgery(Vector::Ntp, victim, 1e7).through(liars.clone()).during(from_s..from_s + 1.0)
        });
        let outcome = large_cell(400, layout).with_all(lies).run();
        assert!(!outcome.assert_calm().unconfirmed(HOST).is_empty(), "{outcome}");
    }
}

#[test]
fn many_liars_with_a_shape_each_keep_no_flood_from_the_judges() {
    use Vector::*;
    let lies = [Syn, SynAck, Rst, Ack, Icmp, Gre, Dns, Ntp, Cldap, Memcached, Fragment].into_iter().zip(0..);
    let lies = lies.map(|(vector, liar)| forgery(vector, HOST, 3e5).through([2 * liar]).during(20.0..27.0));
    let real = flood(Udp, HOST, 2e6).bytes(1200..=1200).through(22..38).during(23.0..27.0);
    let outcome = large_cell(44, Layout::Split).with_all(lies).with(real).run();
    assert!(outcome.assert_victims([HOST]).attacks()[0].shown.start < 23.3, "{outcome}");
}

#[test]
fn nor_one_that_only_the_sum_lifts_over_the_ceiling() {
    let varied = Blend::new(1e5, vec![(1.0, udp(Port::Any, Port::Is(27_015), [200, 1400]))]);
    for (layout, pps) in [(Layout::Lone, 1.6e6), (Layout::Split, 7.6e5)] {
        let scene = Scene::new(160.0).layout(layout).sampling(0..8, 4096).checked_every(199);
        let scene = scene.with(flood(Vector::Udp, HOST, pps).packets(varied.clone()).during(WARM..155.0));
        let outcome = scene.fault(35.0..135.0, Fault::Lossy(Servers(0..3), 1.0)).run();
        outcome.assert_one(HOST, WARM..33.0, 157.0..159.5);
    }
}
