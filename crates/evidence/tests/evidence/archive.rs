use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use floodwatch_evidence::archive::{Archive, Limits, Progress};
use floodwatch_evidence::header::{Header, packets};
use floodwatch_evidence::profile::{Profile, RouterSet, Side};
use floodwatch_evidence::series::{FloodSeries, Series, Step};
use floodwatch_evidence::wire::AttackKey;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use tempfile::TempDir;

use crate::bench::syn;

const DAY_MS: u64 = 86_400_000;
const LIMITS: Limits = Limits { since: UnixMs(0), bytes: 1 << 30, masks: false, has_room: true };

fn open(limits: Limits) -> (TempDir, Archive) {
    let dir = TempDir::new().unwrap();
    let archive = Archive::open(dir.path(), limits, rand::random());
    (dir, archive)
}

fn key(day: u64, seq: u64) -> AttackKey {
    AttackKey { began: UnixMs(day * DAY_MS + 1000), id: format!("r0-{seq}-1").parse().unwrap() }
}

fn profile_of(victim: &str, router: u32, count: usize) -> Profile {
    let header = Header::of(&syn("10.0.0.7", 80), VantageId(router), UnixMs(5));
    let headers = std::iter::repeat_n((RouterSet(VantageId(router)), header), count);
    let mut profile = Profile::new(
        victim.parse().unwrap(),
        &Default::default(),
        Period { from: UnixMs(0), until: UnixMs(9) },
        headers,
    );
    profile.interface_names.insert((VantageId(router), 7), "et-7".into());
    let series = Series { step_s: 1, steps: vec![None, Some(Step::new(8e9, 6e9))], has_marks: true };
    profile
        .series
        .insert((RouterSet(VantageId(router)), Side::Entering), FloodSeries { all: series, own: None });
    profile
}

fn profile(router: u32, count: usize) -> Profile {
    profile_of("10.0.0.7/32", router, count)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let days = fs::read_dir(dir.join("profiles")).into_iter().flatten().flatten();
    days.flat_map(|day| fs::read_dir(day.path()).unwrap().flatten().map(|file| file.path())).collect()
}

/// Returns how many errands that took.
fn copy(from: &Archive, to: &Archive, progress: &mut Progress) -> usize {
    progress.begin_pass();
    let step = |_: &_| {
        let found = from.look_up(progress.next_lookup());
        progress.advance(to, found, &mut Vec::new()).unwrap();
        progress.is_complete()
    };
    (1..100).find(step).unwrap()
}

#[test]
fn members_copy_until_each_has_every_part_and_then_nothing() {
    let [(_a, one), (dir, two)] = [(); 2].map(|()| open(LIMITS));
    (1..=1500).for_each(|seq| one.add(&key(seq % 3, seq), profile(1, 10)).unwrap());
    two.add(&key(1, 1), profile(2, 2000)).unwrap();
    let [mut to_one, mut to_two] = [(); 2].map(|()| Progress::default());
    for _ in 0..2 {
        copy(&one, &two, &mut to_two);
        copy(&two, &one, &mut to_one);
    }
    assert_eq!([copy(&one, &two, &mut to_two), copy(&two, &one, &mut to_one)], [1, 1]);
    assert_eq!(files(dir.path()).len(), 1500);
    for own in [&one, &two] {
        assert_eq!((packets(own.profile(&key(1, 1)).headers()) / 1e4).round(), 201.0);
    }
}

#[test]
fn a_damaged_file_reads_as_missing_and_is_copied_again() {
    let [(_a, one), (dir, two)] = [(); 2].map(|()| open(LIMITS));
    one.add(&key(1, 1), profile(1, 1)).unwrap();
    let mut progress = Progress::default();
    copy(&one, &two, &mut progress);
    let path = files(dir.path()).remove(0);
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped[..], &whole[..at]] {
            fs::write(&path, damaged).unwrap();
            assert!(two.profile(&key(1, 1)).is_empty(), "byte {at}");
        }
    }
    copy(&one, &two, &mut progress);
    assert_eq!(two.profile(&key(1, 1)), profile(1, 1));
}

#[test]
fn a_pass_brings_all_that_the_peer_had_at_its_start_and_ends_though_the_peer_keeps_adding() {
    let ([(_a, one), (_b, two)], mut progress) = ([(); 2].map(|()| open(LIMITS)), Progress::default());
    copy(&one, &two, &mut progress);
    let mut seqs = 1..;
    let mut add =
        |count| seqs.by_ref().take(count).for_each(|seq| one.add(&key(1, seq), profile(1, 1)).unwrap());
    add(1100);
    progress.begin_pass();
    let step = |_: &_| {
        progress.advance(&two, one.look_up(progress.next_lookup()), &mut Vec::new()).unwrap();
        add(10);
        progress.is_complete()
    };
    assert!((0..10).find(step).is_some());
    assert!((1..=1100).all(|seq| !two.profile(&key(1, seq)).is_empty()));
}

#[test]
fn an_expired_profile_is_not_shown_not_copied_and_removed() {
    let [(_a, one), (dir, two)] = [(); 2].map(|()| open(LIMITS));
    for own in [&one, &two] {
        (1..=3).for_each(|day| own.add(&key(day, day), profile(1, 10)).unwrap());
    }
    two.set_limits(Limits { since: UnixMs(2 * DAY_MS + 2000), ..LIMITS });
    assert_eq!([1, 2, 3].map(|day| two.profile(&key(day, day)).is_empty()), [true, true, false]);
    two.tidy();
    copy(&one, &two, &mut Progress::default());
    assert_eq!((files(dir.path()).len(), fs::read_dir(dir.path().join("profiles")).unwrap().count()), (1, 1));
}

#[test]
fn a_campaign_stays_within_the_bound_and_pushes_out_only_its_own_least_victims() {
    let (dir, archive) = open(Limits { bytes: 1 << 20, ..LIMITS });
    archive.add(&key(1, 1), profile(1, 10)).unwrap();
    archive.add(&key(2, 2), profile(1, 1000)).unwrap();
    for seq in 3..600 {
        archive.add(&key(2, seq), profile(1, 10)).unwrap();
        if archive.is_nearly_full() {
            archive.tidy();
        }
    }
    assert!(!archive.profile(&key(1, 1)).is_empty() && !archive.profile(&key(2, 2)).is_empty());
    assert!((600..900).any(|seq| archive.add(&key(2, seq), profile(1, 10)).is_err()));
    let blocks =
        files(dir.path()).iter().map(|it| fs::metadata(it).unwrap().len().div_ceil(4096)).sum::<u64>();
    assert_eq!(blocks, 256);
    let (_dir, full) = open(Limits { has_room: false, ..LIMITS });
    assert!(full.add(&key(1, 1), profile(1, 10)).is_err());
}

#[test]
fn masking_holds_at_once_for_readers_and_then_on_the_disk_also_for_old_files_and_copies() {
    let [(_a, peer), (dir, archive)] = [(); 2].map(|()| open(LIMITS));
    archive.add(&key(1, 1), profile(1, 10)).unwrap();
    peer.add(&key(1, 2), profile_of("10.0.0.0/16", 1, 10)).unwrap();
    archive.set_limits(Limits { masks: true, ..LIMITS });
    let addresses = |seq| archive.profile(&key(1, seq)).headers().map(|it| [it.source, it.destination]).max();
    assert_eq!(addresses(1), Some([[192, 0, 2, 0], [10, 0, 0, 7]].map(IpAddr::from)));
    copy(&peer, &archive, &mut Progress::default());
    assert_eq!(addresses(2), Some([[192, 0, 2, 0], [10, 0, 0, 0]].map(IpAddr::from)));
    let has_source = |file: &PathBuf| fs::read(file).unwrap().windows(4).any(|it| it == [192, 0, 2, 1]);
    assert_eq!(files(dir.path()).iter().filter(|it| has_source(it)).count(), 1);
    archive.tidy();
    assert!(files(dir.path()).len() == 2 && !files(dir.path()).iter().any(has_source));
}

#[test]
fn a_file_of_version_1_opens() {
    let (dir, archive) = open(LIMITS);
    fs::create_dir_all(dir.path().join("profiles/1")).unwrap();
    fs::write(dir.path().join("profiles/1/86401000-r0-1-1"), include_bytes!("../fixtures/profile-v1"))
        .unwrap();
    // The file does not say whose its traffic is. All else is as it was written.
    let mut written = profile(3, 4);
    for FloodSeries { all, own } in written.series.values_mut() {
        *own = Some(Series { steps: Vec::new(), ..all.clone() });
    }
    let mut anywhere = Profile::default();
    for all in ["0.0.0.0/0", "::/0"] {
        anywhere.merge(Profile::new(
            all.parse().unwrap(),
            &Default::default(),
            Period { from: UnixMs(0), until: UnixMs(0) },
            [],
        ));
    }
    written.merge(anywhere);
    assert_eq!(archive.profile(&key(1, 1)), written);
}

#[test]
fn damage_to_a_profile_that_nobody_reads_is_found_in_two_days_and_mended() {
    let ([(_a, one), (dir, two)], mut progress) = ([(); 2].map(|()| open(LIMITS)), Progress::default());
    one.add(&key(1, 1), profile(1, 1)).unwrap();
    copy(&one, &two, &mut progress);
    let path = files(dir.path()).remove(0);
    let whole = fs::read(&path).unwrap();
    for at in [0, whole.len() - 1] {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        fs::write(&path, flipped).unwrap();
        (0..48).for_each(|_| two.tidy());
        copy(&one, &two, &mut progress);
        assert!(fs::read(&path).unwrap() == whole);
    }
}
