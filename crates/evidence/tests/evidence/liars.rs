use floodwatch_evidence::header::{Header, packets};
use floodwatch_evidence::wire::{Item, PROFILE_HEADERS, Piece, Request};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;

use crate::bench::{Bench, LONE, WEIGHT, assert_near, syn};

const VICTIM: &str = "10.0.0.7";

fn pieces(page: &mut [Item]) -> impl Iterator<Item = &mut Piece> {
    page.iter_mut().filter_map(|item| if let Item::Piece(piece) = item { Some(piece) } else { None })
}

/// The flood that is saved if the lone vantage changes its answers so. The honest routers keep their packets.
fn saved_with(lie: impl Fn(&mut Vec<Item>) + 'static) -> Vec<Header> {
    let mut bench = Bench::new();
    bench.senders.get_mut(&LONE).unwrap().lie = Box::new(lie);
    let attack = bench.begin(VICTIM, &[1, 2, 6]);
    bench.play(&[1, 2], 500, syn(VICTIM, 80));
    bench.play(&[6], 500, syn(VICTIM, 22));
    bench.run(10.0);
    bench.end_all();
    bench.run(5.0);
    let flood = bench.saved_flood(&attack);
    let (honest, own): (Vec<Header>, _) = flood.iter().partition(|it| it.destination_port == 80);
    assert_near(packets(&honest), 10_000.0 * f64::from(WEIGHT), 0.15);
    assert!(honest.len() > 300 && flood.len() <= PROFILE_HEADERS, "{} of {}", honest.len(), flood.len());
    assert!(flood.iter().all(|it| it.at_ms <= bench.now.wall && it.weight.is_finite()));
    own
}

fn saved_with_headers(lie: impl Fn(&mut Header) + 'static) -> Vec<Header> {
    saved_with(move |page| pieces(page).flat_map(|piece| &mut piece.headers).for_each(&lie))
}

#[test]
fn a_lone_vantage_is_believed_only_about_its_own_router_and_the_victim() {
    assert!(!saved_with_headers(|it| it.weight = 1e15).is_empty());
    assert!(!saved_with_headers(|it| it.at_ms = UnixMs(u64::MAX)).is_empty());
    assert_eq!(saved_with_headers(|it| it.vantage = VantageId(1)), []);
    assert_eq!(saved_with_headers(|it| it.destination = [10, 0, 0, 8].into()), []);
    for weight in [f32::NAN, f32::INFINITY, 0.0, -1.0] {
        assert_eq!(saved_with_headers(move |it| it.weight = weight), []);
    }
}

#[test]
fn a_lone_vantage_cannot_give_more_than_it_was_asked_for_or_count_twice() {
    let most = 1.3 * 5000.0 * f64::from(WEIGHT);
    assert!(packets(&saved_with(|page| page.extend(page.clone()))) < most);
    assert_eq!(saved_with(|page| pieces(page).for_each(|it| it.headers = it.headers.repeat(100))), []);
    assert_eq!(saved_with(|page| pieces(page).for_each(|it| it.question += 1000)), []);
    assert_eq!(saved_with(|page| pieces(page).for_each(|it| (it.place, it.count) = (254, 255))), []);
    assert_eq!(saved_with(|page| pieces(page).for_each(|it| it.count = 0)), []);
}

#[test]
fn a_lone_vantage_that_never_answers_delays_no_other_profile_and_is_asked_a_few_times() {
    let mut bench = Bench::new();
    bench.senders.get_mut(&LONE).unwrap().lie = Box::new(Vec::clear);
    let victim = |k: u32| format!("10.1.{}.{}", k / 256, k % 256);
    let attacks = Vec::from_iter((0..500).map(|k| bench.begin(&victim(k), &[1, 6])));
    (0..500).for_each(|k| bench.play(&[1], 20, syn(&victim(k), 80)));
    bench.run(2.0);
    bench.end_all();
    bench.run(5.0);
    assert!(attacks.iter().all(|attack| bench.saved_flood(attack).len() > 10));
    bench.run(100.0);
    let questions = bench.senders[&LONE].requests.iter().filter(|it| matches!(it, Request::Ask(..)));
    assert_eq!(questions.count(), 3 * 500);
}

#[test]
fn a_router_that_floods_its_collector_with_heavy_samples_leaves_a_thin_flood_its_headers() {
    let mut bench = Bench::new();
    let attack = bench.begin(VICTIM, &[1, 2]);
    bench.play(&[1], 500_000, Sample { weight: u32::MAX, ..syn(VICTIM, 22) });
    bench.play(&[2], 20, syn(VICTIM, 80));
    bench.run(10.0);
    bench.end_all();
    bench.run(2.0);
    let honest =
        Vec::from_iter(bench.saved_flood(&attack).into_iter().filter(|it| it.destination_port == 80));
    assert!(honest.len() > 150, "{}", honest.len());
    assert_near(packets(&honest), 200.0 * f64::from(WEIGHT), 0.15);
}
