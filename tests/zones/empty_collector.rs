//! A collector that starts with an empty disk while all its servers are down.

use std::thread;
use std::time::{Duration, SystemTime};

use floodwatch_model::attack::{Attack, Vector};
use floodwatch_model::time::UnixMs;

use crate::fleet::{Fleet, US};
use crate::support::{eventually, wait_for};

/// Four routers sample 100 SYNs a second each, at 1 in 1,000.
const FLOOD_PPS: u64 = 400_000;

fn replace_collector_in_outage(fleet: &mut Fleet) {
    fleet.kill("us-");
    std::fs::copy(fleet.path("us/collectors/127.0.0.1-6344.toml"), fleet.path("new-host.toml")).unwrap();
    fleet.spawn("us-collector", "collector --config new-host.toml");
}

fn after(seconds: u64) -> UnixMs {
    thread::sleep(Duration::from_secs(seconds));
    SystemTime::now().into()
}

fn attacks(fleet: &Fleet) -> Vec<Attack> {
    serde_json::from_value(fleet.list(US, "/v1/attacks")["attacks"].clone()).unwrap()
}

#[track_caller]
fn assert_near(recorded: UnixMs, truth: UnixMs) {
    assert!(recorded.0.abs_diff(truth.0) < 1500, "{recorded:?} for {truth:?}");
}

/// `meanwhile` comes between the flood's end and the servers' return.
fn assert_a_flood_is_kept(meanwhile: fn(&mut Fleet)) {
    let mut fleet = Fleet::start();
    replace_collector_in_outage(&mut fleet);
    fleet.flood("nyc", "203.0.113.1");
    after(8);
    fleet.calm();
    after(2);
    meanwhile(&mut fleet);
    fleet.start_servers("us");
    fleet.until_reading(US, "clear");
    assert_ne!(attacks(&fleet), [], "the flood is lost");
}

#[test]
fn it_keeps_the_floods_of_the_outage() {
    assert_a_flood_is_kept(|_| ());
}

#[test]
#[should_panic = "the flood is lost"]
fn known_bug_it_loses_them_if_it_restarts() {
    assert_a_flood_is_kept(|fleet| {
        fleet.kill("us-collector");
        fleet.spawn("us-collector", "collector --config new-host.toml");
    });
}

#[test]
fn its_floods_have_their_true_dates_and_sizes_and_one_that_goes_on_is_one_attack() {
    let mut fleet = Fleet::start();
    replace_collector_in_outage(&mut fleet);
    let first_began = after(6);
    fleet.flood("nyc", "203.0.113.1");
    let first_ended = after(5);
    fleet.calm();
    let second_began = after(4);
    fleet.flood("nyc", "203.0.113.2");
    after(4);
    fleet.start_servers("us");
    fleet.until_reading(US, "attack");
    let second_ended = after(4);
    fleet.calm();
    fleet.until_reading(US, "clear");

    let mut attacks = attacks(&fleet);
    attacks.sort_by_key(|attack| attack.victim);
    let truths =
        [("203.0.113.1/32", first_began, first_ended), ("203.0.113.2/32", second_began, second_ended)];
    assert_eq!(attacks.len(), truths.len(), "{attacks:?}");
    for (attack, (victim, began, ended)) in attacks.iter().zip(truths) {
        assert_eq!((attack.victim, &attack.vectors[..]), (victim.parse().ok(), &[Vector::Syn][..]));
        assert_near(attack.began_ms, began);
        assert_near(attack.ended_ms.unwrap(), ended);
        assert!((FLOOD_PPS / 2..FLOOD_PPS * 3 / 2).contains(&attack.peak_reported_pps), "{attack:?}");
    }
}

#[test]
fn it_names_a_flood_that_was_on_before_its_start() {
    let mut fleet = Fleet::start();
    fleet.kill("us-");
    fleet.flood("nyc", "203.0.113.1");
    replace_collector_in_outage(&mut fleet);
    after(12);
    fleet.start_servers("us");
    fleet.until_reading(US, "attack");
    assert_eq!(attacks(&fleet).len(), 1);
}

#[test]
fn it_finds_a_flood_on_whole_links_with_the_baselines_that_the_servers_hold() {
    let mut fleet = Fleet::start();
    let learned_at = SystemTime::now();
    for server in 0..3 {
        wait_for("the baselines", || {
            let folder = std::fs::read_dir(fleet.path(&format!("us/data/s{server}/baselines")));
            let mut dates = folder.into_iter().flatten().flat_map(|file| file?.metadata()?.modified());
            dates.any(|saved_at| saved_at > learned_at)
        });
    }
    replace_collector_in_outage(&mut fleet);
    let began = after(6);
    (1..=8).for_each(|block| fleet.flood("nyc", &format!("30.{block}.0.1")));
    let ended = after(4);
    fleet.calm();
    after(4);
    fleet.start_servers("us");
    let attack = eventually("the attack", || attacks(&fleet).pop().filter(|it| it.ended_ms.is_some()));
    assert_eq!(attack.victim, None);
    assert_near(attack.began_ms, began);
    assert_near(attack.ended_ms.unwrap(), ended);
}
