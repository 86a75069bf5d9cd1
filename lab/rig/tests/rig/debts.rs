//! Missed time is owed until the ledger has its runs. What no ring holds is listed as unwatched.

use floodwatch_rig::prelude::*;
use floodwatch_rig::spans::Span;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::split::HOST;

const SERVICE: &str = "10.1.4.9";
/// Each with its number of senders.
const LAYOUTS: [(Layout, usize); 3] = [(Layout::Split, 2), (Layout::Lone, 8), (Layout::Scattered, 8)];
/// Half of what a router has in a fleet of 10,000.
const SMALL_BUDGET: Option<f64> = Some(8.0);
/// By so much an attack's dates may differ from its flood's.
const DATE_ERROR_S: f64 = 1.0;

struct Story {
    scene: Scene,
    pulses: Vec<(String, Span)>,
    /// Whether every export that a socket has room for reaches a ring and stays there.
    are_rings_whole: bool,
}

/// Pulses from 0.4 to 12 s, and up to three faults of 0.1 to 30 s. A third of the stories have flow caches, and a third
/// have senders that fill small budgets.
fn story(seed: u64) -> Story {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let ((layout, senders), kind) = (LAYOUTS[seed as usize % 3], seed / 3 % 3);
    let (begin_s, settle_s) = [(WARM, 45.0), (70.0, 80.0), (WARM, 110.0)][kind as usize];
    let servers = *[1, 1, 3].choose(rng).unwrap();
    let mut scene = Scene::new(begin_s + 50.0 + settle_s).seed(seed).servers(servers).layout(layout);
    scene = match kind {
        0 => scene,
        1 => scene.exporting(0..8, Format::Ipfix, 20.0),
        _ => busy(scene),
    };
    let mut pulses = Vec::new();
    for victim in (1..=6).map(|block| format!("10.{block}.1.9")) {
        let (routers, mut at_s) = ((0..8).choose_multiple(rng, 3), begin_s + rng.random_range(0.0..10.0));
        while at_s < begin_s + 38.0 {
            let span = at_s..at_s + rng.random_range(-1.3..3.6f64).exp2();
            at_s = span.end + rng.random_range(3.5..9.0);
            scene =
                scene.with(flood(Vector::Syn, &victim, 6e5).through(routers.clone()).during(span.clone()));
            pulses.push((victim.clone(), span));
        }
    }
    let mut are_rings_whole = true;
    for _ in 0..rng.random_range(1..=3) {
        let from_s = begin_s + rng.random_range(2.0..20.0);
        let span = from_s..from_s + rng.random_range(-3.3..4.9f64).max(rng.random_range(-3.3..4.9)).exp2();
        let (all, some) = (Servers(0..servers), Collectors(0..rng.random_range(1..=senders)));
        let fault = match rng.random_range(0..9) {
            0 | 1 => Fault::Kill(all),
            2 => Fault::Restore(all),
            3 => Fault::Pause(all),
            4 => Fault::Isolate(Collectors(0..senders)),
            5 => Fault::Isolate(some),
            6 => Fault::Pause(some),
            7 => Fault::Overloaded(all, rng.random_range(0.0..100.0)),
            _ => {
                are_rings_whole = false;
                Fault::Kill(Collectors(0..senders))
            }
        };
        scene = scene.fault(span, fault);
    }
    if rng.random_bool(0.3) {
        scene = scene.fault(0.0..1000.0, Fault::Lagging(Servers(0..servers), rng.random_range(0.01..0.08)));
    }
    Story { scene: scene.checked_every(2000), pulses, are_rings_whole }
}

/// Each router has more calm samples than its budget carries.
fn busy(scene: Scene) -> Scene {
    scene.sampling(0..8, 64).budget(SMALL_BUDGET)
}

fn breaches(seed: u64) -> Vec<String> {
    let Story { scene, pulses, are_rings_whole } = story(seed);
    let outcome = scene.run();
    let (unwatched, mut breaches) = (&outcome.history.unwatched, Vec::new());
    for (victim, span) in pulses {
        let recorded = outcome.flooded(&victim);
        let near = recorded.iter().map(|it| it.start - DATE_ERROR_S..it.end + DATE_ERROR_S);
        let listed = unwatched.iter().map(|it| it.start - DATE_ERROR_S..it.end + DATE_ERROR_S);
        let known = Vec::from_iter(near.chain(listed));
        let mut moments =
            (0..).map(|tenth| span.start + 0.1 * f64::from(tenth)).take_while(|&it| it < span.end);
        if moments.any(|at_s| known.iter().all(|it| !it.contains(&at_s))) {
            breaches.push(format!("{victim} in {span:.1?} is lost, beside {recorded:.1?}"));
        }
    }
    let never_came = |time: &Span| {
        let mut overflows = outcome.history.overflows.iter();
        overflows.any(|it| it.start - DATE_ERROR_S < time.start && time.end < it.end + DATE_ERROR_S)
    };
    breaches.extend(
        (are_rings_whole && !unwatched.iter().all(never_came)).then(|| "a debt was never paid".to_string()),
    );
    let faults = &outcome.plot.faults;
    Vec::from_iter(
        breaches.iter().map(|it| format!("seed {seed}: {it}. Unwatched: {unwatched:.1?}. {faults:.1?}")),
    )
}

/// `DEBTS_SEEDS=100..200` plays other stories.
#[test]
fn each_second_of_each_flood_is_in_an_attack_or_listed_and_what_the_rings_hold_is_not_listed() {
    let seeds = std::env::var("DEBTS_SEEDS").unwrap_or("0..9".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let all = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).flat_map(breaches));
    assert!(all.is_empty(), "{}", all.join("\n"));
}

#[test]
fn floods_that_pass_within_a_caches_timeout_after_a_gap_are_recorded() {
    assert_eq!(breaches(12), [""; 0]);
}

#[test]
fn a_restore_behind_flow_caches_loses_no_flood() {
    assert_eq!([30, 59].map(breaches).concat(), [""; 0]);
}

#[test]
fn a_restore_in_mid_replay_loses_no_flood_of_busy_senders_and_leaves_no_time_unwatched() {
    assert_eq!(breaches(62), [""; 0]);
}

#[test]
fn a_short_cached_flood_just_after_a_replay_is_recorded() {
    assert_eq!(breaches(57), [""; 0]);
}

const AROUND_A_RESTORE: [Span; 3] = [77.3..78.0, 91.0..98.0, 102.0..104.0];

/// The first flood's end is owed, so the live owner adopts it at about 97 s. The second is still in the caches then.
fn with_cached_floods_around_a_restore() -> Outcome {
    let scene = Scene::new(200.0).servers(1).layout(Layout::Split).exporting(0..8, Format::Ipfix, 20.0);
    let scene = scene.with_all(AROUND_A_RESTORE.map(pulse));
    scene.fault(74.6..81.6, Fault::Restore(Servers(0..1))).checked_every(2000).run()
}

#[test]
#[should_panic(expected = "the victims are not")]
fn known_bug_a_cached_flood_that_began_before_its_victim_was_adopted_is_two_attacks() {
    let outcome = with_cached_floods_around_a_restore();
    let recorded = outcome.assert_victims([HOST; 3]).flooded(HOST);
    let mut pairs = recorded.iter().zip(&AROUND_A_RESTORE);
    assert!(recorded.len() == 3 && pairs.all(|(it, span)| is_dated(it, span)), "{outcome}");
}

/// The replay stops in the last flood, and leaves its run unheard. The calm that the live owner hears does not end that.
#[test]
#[should_panic(expected = "it ends late")]
fn known_bug_a_cached_flood_at_the_end_of_a_replay_can_end_a_minute_late() {
    let outcome = with_cached_floods_around_a_restore();
    assert!(outcome.attacks().iter().all(|it| it.shown.end < 140.0), "it ends late: {outcome}");
}

#[test]
fn only_the_time_in_which_a_paused_senders_sockets_were_full_is_unwatched() {
    assert_eq!([78, 80].map(breaches).concat(), [""; 0]);
}

fn is_dated(recorded: &Span, span: &Span) -> bool {
    (recorded.start - span.start).abs().max((recorded.end - span.end).abs()) < DATE_ERROR_S
}

#[track_caller]
fn assert_recorded(outcome: &Outcome, span: Span) {
    assert!(matches!(&outcome.flooded(HOST)[..], [only] if is_dated(only, &span)), "{outcome}");
    assert!(outcome.history.unwatched.is_empty(), "{:.1?}", outcome.history.unwatched);
}

fn pulse(span: Span) -> Traffic {
    flood(Vector::Syn, HOST, 6e5).through(0..8).during(span)
}

#[test]
fn senders_that_fill_their_budgets_replay_an_outage_of_20_s_within_80() {
    for delay_s in [0.0, 0.1] {
        let scene = busy(Scene::new(130.0).servers(1).layout(Layout::Lone)).with(pulse(44.0..47.0));
        let scene = scene.fault(0.0..130.0, Fault::Lagging(Servers(0..1), delay_s));
        assert_recorded(
            &scene.fault(WARM..50.0, Fault::Kill(Servers(0..1))).checked_every(2000).run(),
            44.0..47.0,
        );
    }
}

#[test]
fn no_length_of_a_cut_loses_a_short_flood_at_its_start() {
    for length_s in [0.45, 0.8, 2.7, 3.3, 3.8] {
        let scene = Scene::new(48.0).servers(1).layout(Layout::Lone).budget(SMALL_BUDGET);
        let scene =
            scene.with(pulse(30.05..30.35)).fault(WARM..WARM + length_s, Fault::Isolate(Collectors(0..8)));
        assert_recorded(&scene.checked_every(2000).run(), 30.05..30.35);
    }
}

#[test]
fn a_restored_server_replays_from_the_ledgers_last_watched_time() {
    let scene = Scene::new(80.0).servers(1).layout(Layout::Split).with(pulse(33.0..36.0));
    assert_recorded(
        &scene.fault(WARM..45.0, Fault::Restore(Servers(0..1))).checked_every(2000).run(),
        33.0..36.0,
    );
}

#[test]
fn a_replay_waits_for_the_watermarks_of_flow_caches() {
    let scene = Scene::new(170.0).servers(1).layout(Layout::Split).exporting(0..8, Format::Ipfix, 30.0);
    let scene = scene.with(pulse(92.0..96.0)).fault(80.0..115.0, Fault::Kill(Servers(0..1)));
    assert_recorded(&scene.checked_every(2000).run(), 92.0..96.0);
}

#[test]
fn an_outage_that_no_ring_holds_is_listed_for_a_guard_that_spans_cells() {
    let guarded = Listing { guards: vec![guard([0, 1, 4, 5])], ..listing("10.1.0.0/16") };
    let scene = Scene::new(80.0)
        .servers(1)
        .listing([guarded])
        .change(0.0, Change::Recell { routers: 4..8, cell: "other" });
    // Each twin of a cell loses its ring while the other watches, and delivers its runs first.
    let scene = scene
        .fault(WARM..50.0, Fault::Overloaded(Servers(0..1), 0.0))
        .fault(49.0..50.0, Fault::Kill(Servers(0..1)));
    let scene = scene
        .fault(44.0..45.0, Fault::Wipe(Collectors(0..1)))
        .fault(47.0..48.0, Fault::Wipe(Collectors(1..2)));
    let outcome = scene.with(pulse(33.0..36.0).through([0, 4])).checked_every(2000).run();
    let known = [outcome.flooded(HOST), outcome.history.unwatched.clone()].concat();
    assert!(known.iter().any(|it| it.start < 33.5 && it.end > 35.5), "{known:.1?}: {outcome}");
}

#[test]
fn a_new_flood_does_not_wait_for_a_replay() {
    let scene = busy(Scene::new(75.0).servers(1).layout(Layout::Lone)).with(pulse(64.0..68.0));
    let outcome = scene.fault(WARM..60.0, Fault::Kill(Servers(0..1))).checked_every(2000).run();
    outcome.assert_one(HOST, 64.0..64.5, 68.0..72.0);
}

#[test]
fn a_replay_goes_by_the_prefixes_of_its_own_time() {
    let exempt =
        Listing { limits: Limits { is_exempt: true, ..Limits::default() }, ..listing("10.1.0.0/16") };
    let lists = [listing("10.1.0.0/16"), exempt].map(|row| vec![listing("10.0.0.0/8"), row]);
    for (before, after, is_attack) in [(&lists[0], &lists[1], true), (&lists[1], &lists[0], false)] {
        let scene = Scene::new(62.0).servers(1).layout(Layout::Split).listing(before.clone());
        let scene = scene.with(pulse(33.0..36.0)).change(42.0, Change::Relist(after.clone()));
        let outcome = scene.fault(WARM..50.0, Fault::Isolate(Collectors(0..2))).checked_every(2000).run();
        outcome.assert_victims(is_attack.then_some(HOST));
    }
}

/// A service starts under the ceiling while the only owner is away, and then triples. A real flood begins at its return.
fn with_a_service_that_grows_unheard() -> Outcome {
    let packets = Blend::new(1e5, vec![(1.0, udp(EPHEMERAL, Port::Is(3478), [400, 1300]))]);
    let calls = |seconds| flood(Vector::Udp, SERVICE, 2.4e5).packets(packets.clone()).during(seconds);
    let scene =
        Scene::new(220.0).servers(1).layout(Layout::Split).fault(31.0..180.0, Fault::Kill(Servers(0..1)));
    scene
        .with_all([calls(32.0..999.0), calls(92.0..999.0), calls(152.0..999.0), pulse(180.0..205.0)])
        .checked_every(999)
        .run()
}

#[test]
fn an_attack_on_a_service_that_grew_in_an_outage_ends_with_the_replay_and_a_real_one_goes_on() {
    let outcome = with_a_service_that_grows_unheard();
    assert!(outcome.flooded(SERVICE).iter().all(|it| 176.0 < it.start && it.end < 190.0), "{outcome}");
    assert_recorded(&outcome, 180.0..205.0);
    assert!(outcome.clear_s(212.0..220.0) > 7.9, "{:?}: {outcome}", outcome.history.reasons);
}

#[test]
#[should_panic(expected = "it is named")]
fn known_bug_a_service_that_grew_while_all_owners_were_away_is_named_for_some_seconds() {
    assert!(with_a_service_that_grows_unheard().flooded(SERVICE).is_empty(), "it is named");
}

#[test]
fn a_flood_is_recorded_or_listed_though_its_routers_change_cell_while_their_senders_are_cut_off() {
    for layout in [Layout::Split, Layout::Lone] {
        for routers in [0..8, 4..8, 2..4] {
            let flood = flood(Vector::Syn, HOST, 6e5).through(routers.clone()).during(33.0..36.0);
            let scene = Scene::new(80.0).servers(1).layout(layout).with(flood);
            let scene = scene.change(42.0, Change::Recell { routers, cell: "other" });
            let outcome = scene.fault(WARM..50.0, Fault::Isolate(Collectors(0..8))).checked_every(2000).run();
            let known = [outcome.flooded(HOST), outcome.history.unwatched.clone()].concat();
            assert!(known.iter().any(|it| it.start < 33.5 && it.end > 35.5), "{known:.1?}: {outcome}");
        }
    }
}
