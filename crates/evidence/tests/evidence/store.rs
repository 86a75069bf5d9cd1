//! A member's record of traffic, on a real disk.

use std::fs;

use floodwatch_evidence::profile::Side;
use floodwatch_evidence::traffic::series::LoadSeries;
use floodwatch_evidence::traffic::store::{Selection, Store, TIERS};
use floodwatch_evidence::traffic::{Account, Load, Row, STEP_MS};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::TrafficSeries;
use tempfile::TempDir;

use crate::bench::assert_near;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const MIDNIGHT: u64 = 21_000 * DAY_MS;

fn row(step_ms: u64, pps: f32) -> Row {
    let steps = (step_ms / STEP_MS) as u32;
    Row {
        steps,
        rank: 6 * u64::from(steps),
        loads: vec![(Account::of("acme"), Load::new(Side::Entering, pps, 0.0))],
    }
}

/// Times are from midnight.
fn fill(store: &Store, step_ms: u64, times: std::ops::Range<u64>, pps: f32) {
    for at in times.step_by(step_ms as usize) {
        store.save(step_ms, (MIDNIGHT + at) / step_ms, &row(step_ms, pps)).unwrap();
    }
}

fn loads(store: &Store, customer: &str, from: u64, now: u64, least_step_ms: u64) -> LoadSeries {
    let period = Period { from: UnixMs(MIDNIGHT + from), until: UnixMs(MIDNIGHT + now) };
    store.series(period.until, Selection { account: Account::of(customer), period, least_step_ms })
}

fn series(store: &Store, from: u64, now: u64, least_step_ms: u64) -> TrafficSeries {
    (&loads(store, "acme", from, now, least_step_ms)).into()
}

fn files(dir: &TempDir, step_ms: u64) -> usize {
    fs::read_dir(dir.path().join(format!("traffic/{}s", step_ms / 1000))).map_or(0, Iterator::count)
}

fn copy_all(from: &Store, to: &Store, now: u64) {
    for _ in 0..10 {
        let copies = from.copies_for(UnixMs(MIDNIGHT + now), &to.holdings());
        to.take_copies(&copies, &mut Vec::new()).unwrap();
        if copies.is_all {
            return to.tidy(UnixMs(MIDNIGHT + now)).unwrap();
        }
    }
    panic!("copying does not end");
}

#[test]
fn longer_steps_are_the_means_of_what_is_known_and_outlive_their_parts() {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path());
    fill(&store, STEP_MS, HOUR_MS / 2..HOUR_MS, 100.0);
    fill(&store, STEP_MS, 2 * HOUR_MS..2 * HOUR_MS + HOUR_MS / 4, 900.0);
    fill(&store, STEP_MS, 2 * HOUR_MS + HOUR_MS / 4..3 * HOUR_MS, 100.0);
    let hours = |store: &Store, now| series(store, 0, now, HOUR_MS).pps;
    assert_eq!(hours(&store, 3 * HOUR_MS), [Some(100), None, Some(300)]);
    let young = series(&store, 0, 3 * HOUR_MS, 0);
    assert_eq!((young.from_ms.0 - MIDNIGHT, young.step_ms, young.pps.len()), (HOUR_MS / 2, STEP_MS, 900));
    store.tidy(UnixMs(MIDNIGHT + 3 * HOUR_MS)).unwrap();
    assert_eq!(
        series(&store, 0, 3 * HOUR_MS, 0),
        young,
        "an hour that began before the record hides no short step"
    );

    fill(&store, STEP_MS, 3 * HOUR_MS..7 * HOUR_MS, 50.0);
    store.tidy(UnixMs(MIDNIGHT + 2 * DAY_MS)).unwrap();
    assert_eq!(TIERS.map(|(step_ms, _)| files(&dir, step_ms)), [1080, 66, 6, 1]);
    let store = Store::open(dir.path());
    assert_eq!(hours(&store, 2 * DAY_MS)[..4], [Some(100), None, Some(300), Some(50)]);
    assert_eq!(series(&store, 0, 2 * DAY_MS, DAY_MS).pps, [Some(100)]);
    assert_eq!(series(&store, 0, 7 * HOUR_MS, 0).step_ms, 300_000);
    assert_eq!(series(&store, 6 * HOUR_MS, 7 * HOUR_MS, 0).pps, [Some(50); 360]);
}

#[test]
fn thirteen_months_are_kept_and_no_clock_removes_them() {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path());
    fill(&store, DAY_MS, 0..450 * DAY_MS, 7.0);
    store.tidy(UnixMs(MIDNIGHT + 9000 * DAY_MS)).unwrap();
    let all = series(&store, 0, 450 * DAY_MS, 0);
    assert_eq!((all.from_ms.0, all.step_ms, all.pps), (MIDNIGHT + 50 * DAY_MS, DAY_MS, vec![Some(7); 400]));
    let period = Period { from: UnixMs(0), until: UnixMs(u64::MAX) };
    let far = store.series(
        UnixMs(MIDNIGHT + 9000 * DAY_MS),
        Selection { account: Account::ALL, period, least_step_ms: u64::MAX },
    );
    assert!(far.steps.len() <= 1001);
}

#[test]
fn members_fill_each_others_gaps_and_a_step_that_missed_routers_gives_way() {
    let dirs = [(); 3].map(|()| TempDir::new().unwrap());
    let [one, other, new] = dirs.each_ref().map(|dir| Store::open(dir.path()));
    let now = 2 * HOUR_MS;
    fill(&one, STEP_MS, 0..HOUR_MS / 2, 100.0);
    one.save(STEP_MS, (MIDNIGHT + HOUR_MS / 2) / STEP_MS, &Row { rank: 5, ..row(STEP_MS, 1.0) }).unwrap();
    fill(&other, STEP_MS, HOUR_MS / 2..HOUR_MS, 300.0);
    [&one, &other].iter().for_each(|store| store.tidy(UnixMs(MIDNIGHT + now)).unwrap());
    let mut filled = loads(&one, "acme", 0, now, 0);
    filled.fill(loads(&other, "acme", 0, now, 0));
    filled.fill(loads(&new, "acme", 0, now, 0));
    copy_all(&other, &one, now);
    copy_all(&one, &other, now);
    copy_all(&other, &new, now);
    for store in [&one, &other, &new] {
        assert_eq!(series(store, 0, now, 0).pps, [[Some(100); 180], [Some(300); 180]].concat());
        assert_eq!(series(store, 0, now, 0), (&filled).into());
        assert_eq!(series(store, 0, now, HOUR_MS).pps, [Some(200)]);
    }
}

#[test]
fn every_one_of_many_customers_is_found_and_a_damaged_file_is_copied_again() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let [store, peer] = dirs.each_ref().map(|dir| Store::open(dir.path()));
    let load = |k: u32| (Account::of(&format!("c{k}")), Load::new(Side::Entering, k as f32, 0.0));
    // These crowd the others far from the places that their values suggest.
    let crowd = (1..3000_u64).map(|k| (Account(k.to_be_bytes()), Load::default()));
    let mut all = Vec::from_iter((1..=3000).map(load).chain(crowd));
    all.sort_by_key(|&(account, _)| account);
    let row = Row { loads: all, ..row(STEP_MS, 0.0) };
    [&store, &peer].iter().for_each(|it| it.save(STEP_MS, MIDNIGHT / STEP_MS, &row).unwrap());
    let pps = |store: &Store, k: u32| TrafficSeries::from(&loads(store, &format!("c{k}"), 0, 60_000, 0)).pps;
    (1..=3000).for_each(|k| assert_near(pps(&store, k)[0].unwrap() as f64, k.into(), 0.001));
    assert_eq!(pps(&store, 3001), [Some(0)]);

    let path = dirs[0].path().join(format!("traffic/10s/{}", MIDNIGHT / STEP_MS));
    let whole = fs::read(&path).unwrap();
    let zeroed = [&whole[..40], &vec![0; whole.len() - 40]].concat();
    for damaged in [&whole[..whole.len() - 16], &zeroed, &[]] {
        fs::write(&path, damaged).unwrap();
        let store = Store::open(dirs[0].path());
        assert_eq!(pps(&store, 77), []);
        copy_all(&peer, &store, 60_000);
        assert_eq!(pps(&store, 77), [Some(77)]);
    }
}

#[test]
fn zones_add_up_but_for_a_step_that_one_has_missed() {
    let zone = |first: u64, side, steps: &[Option<f32>]| LoadSeries {
        customer: None,
        step_ms: STEP_MS,
        first,
        steps: steps.iter().map(|pps| pps.map(|pps| (Load::new(side, pps, 0.0), 1))).collect(),
        recorded_from: Some(UnixMs(first * STEP_MS)),
        unrecorded: 0..0,
    };
    let mut sum = zone(11, Side::Entering, &[Some(5.0), None, Some(5.0), Some(5.0)]);
    sum.add(zone(10, Side::Entering, &[Some(1.0); 4]));
    sum.add(LoadSeries { step_ms: STEP_MS, ..LoadSeries::default() });
    assert_eq!(TrafficSeries::from(&sum).pps, [Some(1), Some(6), None, Some(6)]);
    sum.add(zone(13, Side::Guard, &[Some(7.0)]));
    assert_eq!(TrafficSeries::from(&sum).pps, [Some(1), Some(6), None, Some(7)]);
}

#[test]
fn a_sum_says_up_to_when_it_lacks_a_rebuilt_zone_and_a_new_zone_leaves_no_mark() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let [old, rebuilt] = [0, 1].map(|zone| Store::open(dirs[zone].path()));
    fill(&old, STEP_MS, 0..60_000, 5.0);
    fill(&rebuilt, STEP_MS, 40_000..60_000, 5.0);
    let sum = |running_since: u64, from: u64, until: u64| {
        let (mut sum, mut other) =
            (loads(&old, "acme", from, until, 0), loads(&rebuilt, "acme", from, until, 0));
        other.set_running_since(UnixMs(MIDNIGHT + running_since));
        sum.add(other);
        let TrafficSeries { incomplete, complete_from_ms, .. } = (&sum).into();
        (incomplete, complete_from_ms.map(|at| at.0 - MIDNIGHT))
    };
    assert_eq!(sum(0, 0, 60_000), (true, Some(40_000)));
    assert_eq!(sum(0, 0, 30_000), (true, None));
    assert_eq!([sum(0, 40_000, 60_000), sum(40_000, 0, 60_000)], [(false, None); 2]);
}

#[test]
fn each_length_of_step_parts_the_traffic_at_a_days_a_months_and_a_years_end() {
    // From 1 July 2027 to the next day, 1 August, 1 January, 29 February and 1 March.
    for day in [1, 31, 184, 243, 244] {
        let midnight = day * DAY_MS;
        let dir = TempDir::new().unwrap();
        let (store, from, until) = (Store::open(dir.path()), midnight - 600_000, midnight + 600_000);
        fill(&store, STEP_MS, from..midnight, 100.0);
        fill(&store, STEP_MS, midnight..until, 300.0);
        // First from the shortest steps alone, and then from the longer steps' own files, after a restart.
        for store in [store, Store::open(dir.path())] {
            for (step_ms, _) in TIERS {
                let (found, each) = (series(&store, from, until, step_ms), (600_000 / step_ms).max(1));
                assert_eq!((found.step_ms, found.from_ms.0 - MIDNIGHT), (step_ms, midnight - each * step_ms));
                assert_eq!(found.pps, [100, 300].map(|pps| vec![Some(pps); each as usize]).concat(), "{day}");
            }
            store.tidy(UnixMs(MIDNIGHT + midnight + 2 * DAY_MS)).unwrap();
        }
        assert_eq!(TIERS.map(|(step_ms, _)| files(&dir, step_ms)), [120, 4, 2, 2]);
    }
}

#[test]
fn no_flipped_bit_changes_a_rate_and_the_scrub_has_each_mended() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let load = |k: u32| (Account::of(&format!("c{k}")), Load::new(Side::Entering, k as f32, 0.0));
    let mut all = Vec::from_iter((1..=300).map(load));
    all.sort_by_key(|&(account, _)| account);
    let [store, peer] = dirs.each_ref().map(|dir| Store::open(dir.path()));
    let row = Row { loads: all, ..row(STEP_MS, 0.0) };
    [&store, &peer].iter().for_each(|it| it.save(STEP_MS, MIDNIGHT / STEP_MS, &row).unwrap());
    let path = dirs[0].path().join(format!("traffic/10s/{}", MIDNIGHT / STEP_MS));
    let (whole, pps) =
        (fs::read(&path).unwrap(), |store| TrafficSeries::from(&loads(store, "c77", 0, 10_000, 0)).pps);
    // The head, the last checksum, and every place in an entry.
    for at in (0..40).chain((40..whole.len()).step_by(47)).chain(whole.len() - 8..whole.len()) {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        fs::write(&path, flipped).unwrap();
        assert!(pps(&store).iter().flatten().all(|&pps| pps == 77), "byte {at}");
        store.scrub().unwrap();
        copy_all(&peer, &store, 60_000);
        assert!(fs::read(&path).unwrap() == whole, "byte {at}");
    }

    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    fs::write(&path, flipped).unwrap();
    Store::open(dirs[0].path()).take_file(&format!("10s/{}", MIDNIGHT / STEP_MS), &whole).unwrap();
    assert!(fs::read(&path).unwrap() == whole, "a backup's copy replaces a damaged file");
}

#[test]
fn a_file_of_version_1_gives_the_same_rates_before_and_after_its_conversion_and_none_if_damaged() {
    let (dir, old) = (TempDir::new().unwrap(), include_bytes!("../fixtures/traffic-v1"));
    let path = dir.path().join(format!("traffic/10s/{}", MIDNIGHT / STEP_MS));
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let pps = |store: &Store| TrafficSeries::from(&loads(store, "calm", 0, 10_000, 0)).pps;
    fs::write(&path, old).unwrap();
    let store = Store::open(dir.path());
    let before = pps(&store);
    assert!(before[0] > Some(0));
    store.scrub().unwrap();
    assert!(fs::read(&path).unwrap().starts_with(b"FWTRAFF\x02"));
    assert_eq!([pps(&store), pps(&Store::open(dir.path()))], [before.clone(), before]);
    for at in 0..old.len() {
        let mut flipped = *old;
        flipped[at] ^= 2;
        fs::write(&path, flipped).unwrap();
        assert!(pps(&Store::open(dir.path())).iter().all(Option::is_none), "byte {at}");
    }
}
