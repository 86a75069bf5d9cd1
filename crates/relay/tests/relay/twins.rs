//! Two senders that hear the same routers.

use crate::path::*;

/// Router 0's samples all count once, and all its time is heard.
#[track_caller]
fn assert_whole(path: &Path, until_ms: i64) {
    assert_eq!(path.packets(0..until_ms, |router, _| router == 0), until_ms as f64 * 200.0);
    assert_eq!(path.heard_ms(0, 0..until_ms), until_ms as f64);
}

#[test]
fn twins_that_die_in_turn_lose_and_double_nothing() {
    let mut path = Path::new(4, 2, 500.0);
    for dead in [None, Some(0), None, Some(1), None, Some(0)] {
        (0..2).for_each(|twin| path.ends[twin].loss = f64::from(dead == Some(twin)));
        path.run(5000, steady);
    }
    assert_whole(&path, 29_000);
    let longest_ms = path.samples.iter().map(|(_, given_at, it)| given_at - it.entry.at).max().unwrap();
    assert!(longest_ms <= 175, "a sample waited {longest_ms} ms");
}

#[test]
fn each_router_is_read_from_the_twin_that_hears_it() {
    let mut path = Path::new(2, 2, 500.0);
    path.run(3000, steady);
    (path.ends[0].hears, path.ends[1].hears) = (1..2, 0..1);
    path.run(5000, steady);
    assert_whole(&path, 7000);
    assert_eq!(path.packets(0..7000, |router, _| router == 1), 7000.0 * 200.0);
}

#[test]
fn a_lossy_twin_gives_way_to_a_sound_one() {
    let mut path = Path::new(8, 2, 60.0);
    path.run(1000, steady);
    path.ends[0].loss = 0.7;
    path.run(20_000, steady);
    assert_eq!(path.heard_ms(0, 10_000..20_000), 10_000.0);
    assert_eq!(path.packets(10_000..20_000, |router, _| router == 0), 10_000.0 * 200.0);
}
