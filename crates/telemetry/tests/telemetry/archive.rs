use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::TrafficSeries;
use floodwatch_telemetry::archive::{Archive, Part, Progress, Retention, Row};
use floodwatch_telemetry::load::{Account, Load, LoadSeries, STEP_MS};
use floodwatch_telemetry::profile::Profile;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::bench::assert_near;

/// On the hour.
const NOW: UnixMs = UnixMs(1_800_000_000_000);
const DAY: Duration = Duration::from_hours(24);

fn archive(boot: u64) -> (Archive, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Archive::open(dir.path(), boot), dir)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let folders = fs::read_dir(dir.join("telemetry")).unwrap().map(|it| it.unwrap().path());
    folders.flat_map(|folder| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path())).collect()
}

fn id(seq: u32) -> AttackId {
    format!("eu-west-{seq}-1").parse().unwrap()
}

fn file(archive: &Archive, days_ago: u32, seq: u32, (part, rank): (Part, u64), bytes: usize) {
    let noise = Vec::from_iter(SmallRng::seed_from_u64(rank).random_iter::<u8>().take(bytes));
    archive.update_attack(NOW - days_ago * DAY, &id(seq), |file| file.set(part, rank, &noise)).unwrap();
}

fn copy(from: &Archive, to: &Archive, mut progress: Progress) -> Progress {
    loop {
        let found = from.look_up(NOW, progress.next_lookup());
        progress = progress.advance(to, found);
        if progress.is_complete() {
            return progress;
        }
    }
}

#[test]
fn a_campaign_pushes_out_only_its_own_smallest_attacks_and_a_year_ends_the_rest() {
    let (archive, dir) = archive(1);
    [400, 300, 100].into_iter().for_each(|days_ago| file(&archive, days_ago, 1, (Part::Chart, 1), 10));
    (0..500).for_each(|seq| file(&archive, 1, seq, (Part::Chart, 1), if seq == 7 { 20_000 } else { 100 }));
    archive.prune_attacks(NOW, Retention { time: 366 * DAY, bytes: 100 * 4096 }).unwrap();
    let is_kept = |(days_ago, seq)| archive.attack(NOW - days_ago * DAY, &id(seq)).has(Part::Chart);
    assert_eq!([(400_u32, 1), (300, 1), (100, 1), (1, 7)].map(is_kept), [false, true, true, true]);
    assert_eq!(files(dir.path()).len(), 96);
}

#[test]
fn two_archives_end_up_with_the_best_of_both_and_a_damaged_file_is_replaced() {
    let ((one, _kept), (other, dir)) = (archive(1), archive(2));
    (0..2500).for_each(|seq| file(&one, seq % 3, seq, (Part::Chart, 5), 10));
    file(&other, 0, 0, (Part::Chart, 4), 10);
    file(&other, 0, 0, (Part::Diversions, 1), 10);
    let progress = copy(&one, &other, Progress::default());
    copy(&other, &one, Progress::default());
    file(&one, 0, 9000, (Part::Chart, 1), 10);
    let progress = copy(&one, &other, progress);
    let [ours, theirs] = [&one, &other].map(|it| it.attack(NOW, &id(0)));
    assert!(ours == theirs && ours.has(Part::Diversions) && files(dir.path()).len() == 2501);
    let writes = other.writes();
    copy(&one, &other, progress);
    assert_eq!(other.writes(), writes);

    let path =
        files(dir.path()).into_iter().find(|path| path.to_string_lossy().ends_with("west-0-1")).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[40] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(other.attack(NOW, &id(0)), Default::default());
    copy(&one, &other, Progress::default());
    assert_eq!(other.attack(NOW, &id(0)), ours);
}

#[test]
fn longer_steps_are_means_of_the_time_that_was_heard_and_outlast_the_short_ones() {
    let ((archive, dir), acme) = (archive(1), Account::of(Some("acme")));
    for step in (0..360).filter(|step| !(30..120).contains(step)) {
        let others = (0..50).map(|n| (Account::of(Some(&n.to_string())), Load::of_packets(1.0, true)));
        let own = (step < 30).then_some((acme, Load::of_packets(9000.0, false)));
        archive.save_step(NOW.0 / STEP_MS + step, &Row::of_step(others.chain(own))).unwrap();
    }
    let hour = Period { from: NOW, until: NOW + Duration::from_secs(3599) };
    archive.roll_up(hour).unwrap();
    assert_eq!(files(dir.path()).iter().map(|it| it.metadata().unwrap().len()).max(), Some(40 + 16 * 52));
    let graph = |days_later: u32| {
        let now = hour.until + days_later * DAY;
        archive.prune_steps(now).unwrap();
        TrafficSeries::from(&archive.series(now, acme, hour))
    };
    let [fine, middle, coarse, gone] = [0, 6, 34, 36].map(graph);
    assert_eq!((fine.step_ms, fine.pps.len(), fine.pps[30], fine.pps[120]), (10_000, 360, None, Some(0)));
    assert_eq!((middle.step_ms, &middle.pps[1..5]), (300_000, &[None, None, None, Some(0)][..]));
    [(fine, 9000.0), (middle, 9000.0), (coarse, 1000.0)]
        .into_iter()
        .for_each(|(it, pps)| assert_near(it.pps[0].unwrap() as f64, pps, 0.002));
    assert!(gone.pps.is_empty() && files(dir.path()).is_empty());
}

/// A server of 0.6.0 wrote it during an NTP flood on acme, which also sent a flood itself.
#[test]
fn an_archive_of_format_1_opens_whole() {
    let ((archive, dir), fixture) = (archive(1), Path::new("tests/fixtures/data-v1"));
    // A file that cannot be read is removed.
    for file in files(fixture) {
        let copy = dir.path().join(file.strip_prefix(fixture).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::copy(file, copy)).unwrap();
    }
    let began = UnixMs(1_799_438_129_866);
    let file = archive.attack(began, &"r0-2-1".parse().unwrap());
    let sightings = file.get::<Profile>(Part::Profile).unwrap().sightings;
    assert!(sightings.len() > 100 && sightings.iter().all(|it| it.header.source_port == 123));
    assert_eq!(file.get::<LoadSeries>(Part::Prelude).unwrap().step_ms, STEP_MS);

    let period = Period { from: began + Duration::from_secs(1), until: began + Duration::from_secs(9) };
    let graph = archive.series(began + Duration::from_mins(1), Account::of(Some("acme")), period);
    assert_near(TrafficSeries::from(&graph).pps[0].unwrap() as f64, 307_200.0, 0.15);
    let [outbound] = &archive.outbound(period.until, Period { from: UnixMs(0), ..period }).outbound[..]
    else {
        panic!("not one flood")
    };
    assert_eq!(
        (outbound.customer.as_deref(), outbound.victim.to_string()),
        (Some("acme"), "198.51.100.7/32".into())
    );
}
