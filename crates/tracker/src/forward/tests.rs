//! The pages and the thinning. Whole floods are tested on the rig.

use std::sync::Arc;

use floodwatch_model::groups::Tolerance;
use floodwatch_model::keys::Sender;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Boot, Incarnation, JudgeId, Owner, OwnerClock, RunIds};
use floodwatch_model::shape::Class;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_model::wire::MAX_BODY;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::page::*;
use super::tape::{Piece, Stage, Unsaved};
use super::thinning::{Held, Lack, thin};
use super::{Assembler, Forwarder, SamplesPage, WeighedPage};
use crate::baseline::areas::Grid;
use crate::chance::Dice;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, mono};
use crate::{Duty, Prefix, Report, Roster, Settings, Tracker};

const KEYS: [&str; 6] =
    ["10.1.2.3/32", "10.1.2.0/24", "10.1.0.0/16", "2001:db8::/32", "2001:db8::/64", "::/0"];

fn held(class: Class, at: Ms, length: u16) -> Held {
    let entry = Entry {
        destination: 1,
        at,
        span_ms: 0,
        lead_ms: 0,
        router: 0,
        weight: 1024.0,
        class,
        length,
        source: 0,
        source_port: 0,
        destination_port: 0,
    };
    Held { entry, is_late: false, since: at, merged: 1.0, flood: None }
}

fn body(written_at: Ms, items: &[Item]) -> Vec<u8> {
    items.iter().fold(SamplesPage::head(written_at, written_at as u32 / 10), |body, item| {
        postcard::to_extend(item, body).unwrap()
    })
}

/// `figure` gives each number, up to the most that is well formed.
fn excerpt(key: &str, class: Class, samples: usize, mut figure: impl FnMut(u128) -> u128) -> Excerpt {
    let prefix = Prefix::from(key.parse::<ipnet::IpNet>().unwrap());
    let mut sample = |_| Compact {
        sent_ms: figure(LONGEST_WINDOW_MS as u128) as u16,
        waited_ms: figure(2 * LATEST_MS as u128) as u32,
        span_ms: figure(LONGEST_SPAN_MS.into()) as u16,
        is_late: figure(1) == 1,
        weight: Amount(figure(65_535) as u16),
        class,
        length: figure(65_535) as u16,
        ends: [(); 3].map(|()| (figure(65_535) as u16).to_le_bytes()),
        offset: figure(prefix.last() - prefix.first()),
    };
    let samples = (0..samples).map(&mut sample).collect();
    let mut rough = || Rough(figure(255) as u8);
    let baseline = KeyBaseline {
        exposure_s: rough().0,
        classes: Class::ALL
            .map(|class| ClassBaseline { class, usual: rough(), recent: rough(), settled: rough() })
            .into(),
        lengths: (0..LISTED_LENGTHS as u8).map(|place| LengthLevel { place, usual: rough() }).collect(),
        other_lengths: rough(),
        details: Grid::all(class, prefix)
            .map(|grid| Detail::Areas(grid, std::array::from_fn(|_| rough())))
            .chain([Detail::Relearning(ClassSet::ALL)])
            .collect(),
    };
    Excerpt {
        vantage: VantageId(u32::MAX),
        serial: 0,
        key: prefix.into(),
        risen: ClassSet::ALL,
        lasts_ms: figure(65_535) as u16,
        router_weight: Amount(figure(65_535) as u16),
        router_load: Amount(figure(65_535) as u16),
        is_slow: figure(1) == 1,
        lacks_flags: figure(1) == 1,
        baseline: Some(baseline),
        samples,
    }
}

#[test]
fn the_longest_excerpt_fits_a_page_and_is_read_back_only_for_its_own_router() {
    for key in KEYS {
        let most = Excerpt::most_samples(key.parse::<ipnet::IpNet>().unwrap().into());
        let items = vec![Item::Excerpt(excerpt(key, Class::Other, most, |most| most))];
        let body = body(7, &items);
        assert!(body.len() <= MAX_BODY, "{key}: {} bytes", body.len());
        assert_eq!(*SamplesPage::read(&body, &[VantageId(u32::MAX)]).unwrap().items, items);
        assert_eq!(*SamplesPage::read(&body, &[VantageId(1)]).unwrap().items, []);
    }
}

#[test]
fn thinning_again_and_again_keeps_every_window_and_the_share_of_a_length() {
    let (mut dice, mut of_length) = (Dice { state: 1 }, 0.0);
    for _ in 0..200 {
        let mut samples = Vec::new();
        for now in 0..9600 {
            samples.push(held(Class::Udp, now, now as u16 % 4));
            if now % 120 == 119 {
                thin(&mut samples, 24, Lack::Nothing, now, &mut dice);
            }
        }
        let ages = [0..150, 150..600, 600..2400, 2400..9600];
        assert!(ages.iter().all(|age| samples.iter().any(|it| age.contains(&(9599 - it.entry.at)))));
        of_length += samples.iter().filter(|it| it.entry.length == 0).map(|it| it.merged).sum::<f32>();
    }
    assert!((0.22..0.28).contains(&(of_length / 200.0 / 9600.0)), "{of_length}");
}

proptest! {
    #[test]
    fn thinning_keeps_each_classes_packets(classes in vec(0..5usize, 0..300), most in 5..60usize) {
        let mut samples: Vec<_> = (0..).zip(&classes).map(|(at, &it)| held(Class::ALL[it], 30 * at, 0)).collect();
        let packets = |samples: &[Held]| Class::ALL.map(|class| {
            samples.iter().filter(|it| it.entry.class == class).map(|it| it.entry.weight).sum::<f32>()
        });
        let before = packets(&samples);
        thin(&mut samples, most, Lack::Nothing, 9000, &mut Dice { state: 1 });
        prop_assert!(samples.len() <= most);
        prop_assert_eq!(packets(&samples), before);
    }

    #[test]
    fn no_bytes_make_a_reader_panic(body in vec(prop_oneof![0..4u8, any::<u8>()], 0..200)) {
        let _ = (SamplesPage::read(&body, &[VantageId(1)]), WeighedPage::read(&body));
    }
}

pub fn tracker(routers: u32, liars: u32, seed: u64, duty: Duty) -> Tracker {
    let tolerance = Tolerance { share: 0.25, most: Some(liars) };
    let roster = Roster { routers: (1..=routers).map(VantageId).collect(), tolerance };
    let clock = OwnerClock::new(Now { wall: UnixMs(0), mono: mono(0) });
    let (cell, prefixes, memory_bytes) = (Default::default(), Arc::default(), 1 << 20);
    let mut tracker =
        Tracker::new(Settings { cell, roster: roster.clone(), prefixes, memory_bytes, seed, clock });
    tracker.set_duty(&roster, duty);
    tracker
}

pub fn judge(routers: u32, liars: u32, seed: u64) -> (Assembler, RunIds) {
    let tracker = tracker(routers, liars, seed, Duty::JudgeCell { senders: routers as usize });
    (Assembler::new(tracker), RunIds::new(Incarnation { owner: Owner::Judge(JudgeId(0)), boot: Boot(0) }))
}

/// A page of extreme figures, with a few of its bytes changed now and then.
fn lie(rng: &mut SmallRng, now: Ms, vantage: VantageId) -> Vec<u8> {
    let (key, class, samples) =
        (*KEYS.choose(rng).unwrap(), *Class::ALL.choose(rng).unwrap(), rng.random_range(0..30));
    let mut figure = |most: u128| {
        *[0, 0, most, rng.random_range(0..=most), rng.random_range(0..=most.min(99))].choose(rng).unwrap()
    };
    let [excerpts, lag_ms, missed_ms, longest_hole_ms, inactive_timeout_ms] =
        [(); 5].map(|()| figure(u32::MAX.into()) as u32);
    let progress = Progress {
        vantage,
        excerpts,
        serial: missed_ms as u16,
        unsent_ms: longest_hole_ms,
        lag_ms,
        missed_ms,
        longest_hole_ms,
        inactive_timeout_ms,
        unread_age_ms: Some(missed_ms),
        is_warm: true,
    };
    let excerpt = Excerpt { vantage, ..excerpt(key, class, samples, figure) };
    let mut body = body(now, &[Item::Excerpt(excerpt), Item::Progress(progress)]);
    while rng.random_ratio(1, 3) {
        let place = rng.random_range(0..body.len());
        body[place] = rng.random();
    }
    body
}

#[test]
fn whatever_the_liars_send_begins_no_run_and_breaks_no_invariant() {
    for seed in 0..8 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let ((mut assembler, mut ids), mut unconfirmed) = (judge(8, 2, seed), 0);
        for now in (200_000..230_000).step_by(10) {
            let liar = VantageId(rng.random_range(1..=2));
            if let Ok(page) = SamplesPage::read(&lie(rng, now, liar), &[liar]) {
                assembler.on_page(
                    mono(now),
                    (Sender::Vantage(liar), Default::default()),
                    mono(now - rng.random_range(0..30)),
                    &page,
                );
                let mut answer = WeighedPage::default();
                assembler.answer(&page, &mut answer);
                answer.write(&mut [0; MAX_BODY]);
            }
            assembler.poll(mono(now), &mut ids, |report| {
                assert!(matches!(report, Report::Unconfirmed(_)), "seed {seed}: {report:?}");
                unconfirmed += 1;
            });
            assert!(
                now < 201_000 || assembler.tracker.calm_until().is_some(),
                "seed {seed}: they withhold calm"
            );
            assembler.check_invariants();
        }
        assert!(unconfirmed > 0, "seed {seed}: no lie was weighed");
    }
}

/// Lying pages from any time, mostly in order, some of them damaged or cut short.
fn lying_tape(rng: &mut SmallRng, now: Ms, vantage: VantageId) -> Vec<u8> {
    let (mut tape, mut at) = (Vec::new(), now - *[0, 5000, 3_600_000, 1 << 31].choose(rng).unwrap());
    for _ in 0..rng.random_range(0..40) {
        at += *[0, 10, 10, 480, 480, -480, 20_000].choose(rng).unwrap();
        let nested = Piece { tape: 1, tape_bytes: 1, offset: 0, bytes: vec![0] };
        let page =
            if rng.random_ratio(1, 30) { body(at, &[Item::Tape(nested)]) } else { lie(rng, at, vantage) };
        let length = if rng.random_ratio(1, 100) { rng.random() } else { page.len() as u16 };
        tape.extend(length.to_le_bytes().into_iter().chain(page));
    }
    tape.truncate(tape.len().saturating_sub(rng.random_range(0..3)));
    tape
}

#[test]
fn whatever_liars_put_on_tapes_is_played_to_its_end_and_gives_no_run() {
    for seed in 0..8 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let ((mut assembler, mut ids), mut now) = (judge(8, 2, seed), 200_000);
        for tape in 0..8 {
            let mut last_pages = Vec::new();
            for liar in [1, 2].map(VantageId) {
                let bytes = lying_tape(rng, now, liar);
                let stray =
                    Piece { tape: 99, tape_bytes: rng.random(), offset: rng.random(), bytes: vec![7] };
                let pieces = (0..).step_by(1000).zip(bytes.chunks(1000)).map(|(offset, part)| Piece {
                    tape,
                    tape_bytes: bytes.len() as u32,
                    offset,
                    bytes: part.to_vec(),
                });
                let pages = Vec::from_iter([stray].into_iter().chain(pieces).map(|piece| {
                    now += 10;
                    let page = SamplesPage::read(&body(now, &[Item::Tape(piece)]), &[liar]).unwrap();
                    assembler.on_page(
                        mono(now),
                        (Sender::Vantage(liar), Default::default()),
                        mono(now),
                        &page,
                    );
                    (liar, page)
                }));
                last_pages.extend(pages.into_iter().skip(1).next_back());
            }
            for _ in 0..270 {
                now += 50;
                assembler.poll(mono(now), &mut ids, |report| panic!("seed {seed}: {report:?}"));
            }
            assembler.on_recorded(mono(now));
            for (liar, page) in last_pages {
                let mut answer = WeighedPage::default();
                assembler.ask(mono(now), (Sender::Vantage(liar), Default::default()), &page, &mut answer);
                assert_eq!(answer.tape, Some((tape, Stage::Recorded)), "seed {seed}");
            }
        }
    }
}

#[test]
fn the_luckiest_of_many_lone_vantages_do_not_add_up_to_a_rise() {
    // Four of 400 can have such luck at once, but not four of 8, nor sixty.
    for (routers, speakers, is_flood) in [(400, 4, false), (8, 4, true), (400, 60, true)] {
        let (mut assembler, mut ids) = judge(routers, 1, 1);
        let mut runs = 0;
        for now in (0..=400_000).step_by(500) {
            for vantage in (1..=speakers).map(VantageId) {
                let (longest_hole_ms, inactive_timeout_ms) = (0, 0);
                let progress = Progress {
                    vantage,
                    excerpts: 0,
                    serial: 0,
                    unsent_ms: 0,
                    lag_ms: 0,
                    missed_ms: 0,
                    longest_hole_ms,
                    inactive_timeout_ms,
                    unread_age_ms: None,
                    is_warm: true,
                };
                let item =
                    if now < 400_000 { Item::Progress(progress) } else { Item::Excerpt(lucky(vantage)) };
                let page = SamplesPage {
                    written_at: now as u32,
                    number: now as u32 / 500,
                    items: vec![item].into(),
                    routers: Vec::new(),
                };
                assembler.on_page(
                    mono(now),
                    (Sender::Vantage(vantage), Default::default()),
                    mono(now),
                    &page,
                );
            }
            assembler
                .poll(mono(now), &mut ids, |report| runs += usize::from(matches!(report, Report::Run(_))));
        }
        assert_eq!(runs > 0, is_flood, "{speakers} of {routers}");
    }
}

/// Nine samples in the longest window, where 1.3 are usual.
fn lucky(vantage: VantageId) -> Excerpt {
    let (weight, usual) = (Amount::of(1e5), Rough::of(1.3e5 / 9.6));
    let mut excerpt = excerpt(KEYS[0], Class::Gre, 9, |_| 0);
    for (place, sample) in (0..).zip(&mut excerpt.samples) {
        let source = [place as u8, vantage.0 as u8];
        *sample =
            Compact { weight, length: 600, waited_ms: 300 + 1100 * place, ends: [source; 3], ..*sample };
    }
    let classes = vec![ClassBaseline { class: Class::Gre, usual, recent: usual, settled: usual }];
    let baseline = KeyBaseline { exposure_s: u8::MAX, classes, ..KeyBaseline::default() };
    Excerpt { vantage, router_weight: weight, baseline: Some(baseline), ..excerpt }
}

#[test]
fn a_tape_that_was_not_saved_is_offered_again_though_it_has_not_grown() {
    let (mut tracker, mut forwarder) =
        (tracker(4, 1, 1, Duty::Forward { cell_routers: 8 }), Forwarder::new(1));
    let tape = [&[8, 0][..], &SamplesPage::head(0, 0)].concat();
    forwarder.restore_tape(mono(0), mono(0), Default::default(), &tape);
    forwarder.on_tape_not_saved();
    forwarder.on_answer(&mut tracker, &WeighedPage::default());
    assert!(forwarder.take_unsaved_tape().is_none(), "a full disk must not cost a copy in each turn");
    forwarder.poll(mono(10), &mut tracker, 0, |_| ());
    assert!(matches!(forwarder.take_unsaved_tape(), Some(Unsaved::All(pages)) if pages == tape));
    forwarder.poll(mono(500), &mut tracker, 0, |_| ());
    assert!(forwarder.take_unsaved_tape().is_none());
}
