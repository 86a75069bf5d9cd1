use floodwatch_model::status::Status;
use floodwatch_model::verdict::Ruling::{Attack, Clear};
use floodwatch_model::verdict::Verdict;

use crate::cluster::{CELLS, Cluster, east, ms};

const A: &str = "192.0.2.0/24";
const B: &str = "198.51.100.0/24";
const C: &str = "2001:db8:7::/48";

fn targets(verdict: &Verdict) -> Vec<String> {
    verdict.evidence.targets.iter().map(ToString::to_string).collect()
}

#[test]
fn one_judge_raises_an_alarm_on_every_server_without_waiting_for_a_tick() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(3, "e2", &[A]);
    assert!((0..4).all(|host| cluster.feed(host).head(&east()) == 2));
    assert_eq!(cluster.history()[0].epoch, cluster.time().epoch());
}

#[test]
fn an_alarm_ends_two_seconds_after_the_flood() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(0, "e1", &[A]);
    cluster.run(3000);
    cluster.find_calm(0, "e1");
    cluster.run(1950);
    assert_eq!(cluster.rulings(), [Attack]);
    cluster.run(150);
    assert_eq!(cluster.rulings(), [Attack, Clear]);
}

#[test]
fn a_judge_that_finds_calm_overrules_no_one() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(3, "e1", &[A]);
    cluster.run(10_000);
    assert_eq!(cluster.rulings(), [Attack]);
}

#[test]
fn a_pulse_whose_news_was_skipped_still_puts_off_the_clear_and_is_named() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(0, "e1", &[A]);
    cluster.find_calm(0, "e1");
    cluster.run(1500);
    cluster.hosts[3].cut_off = true;
    cluster.find_flood(3, "e1", &[B]);
    cluster.find_flood(3, "e1", &[]);
    cluster.run(100);
    cluster.find_calm(3, "e1");
    cluster.run(100);
    cluster.hosts[3].cut_off = false;
    cluster.run(1850);
    assert_eq!(cluster.history().iter().map(targets).collect::<Vec<_>>(), [vec![A], vec![A, B]]);
    cluster.run(600);
    assert_eq!(cluster.rulings(), [Attack, Attack, Clear]);
}

#[test]
fn a_silent_cell_keeps_an_alarm_open() {
    let mut cluster = Cluster::calm();
    cluster.find_nothing(0, "e2");
    cluster.flood_and_clear();
    cluster.run(5000);
    assert_eq!(cluster.rulings(), [Attack]);
    assert_eq!((cluster.east_on(2).valid_until_ms, cluster.east_on(2).alarm_open), (None, Some(true)));
}

#[test]
fn targets_are_the_union_over_cells_and_grow_at_a_limited_rate() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(0, "e1", &[B]);
    cluster.find_flood(0, "e2", &[A]);
    cluster.find_flood(0, "e1", &[C]);
    cluster.run(450);
    assert_eq!(cluster.history().len(), 1);
    cluster.run(3000);
    let history = cluster.history();
    assert_eq!(history.iter().map(targets).collect::<Vec<_>>(), [vec![B], vec![A, B, C]]);
    assert_eq!(history[1].evidence.pps, 2000);
}

#[test]
fn an_alarm_without_targets_gets_its_first_at_once() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(3, "e1", &[]);
    cluster.find_flood(3, "e1", &[A]);
    let history = cluster.history();
    assert_eq!(targets(&history[1]), [A]);
    assert!(history[1].epoch > history[0].epoch);
}

#[test]
fn the_next_alarm_forgets_the_last_ones_targets() {
    let mut cluster = Cluster::calm();
    cluster.flood_and_clear();
    cluster.find_flood(0, "e1", &[B]);
    assert_eq!(targets(&cluster.history()[2]), [B]);
}

#[test]
fn floods_that_only_a_cut_off_judge_saw_are_recorded_when_it_returns() {
    let mut cluster = Cluster::calm();
    cluster.hosts[3].cut_off = true;
    let onset = cluster.time();
    for target in [A, B] {
        cluster.find_flood(3, "e1", &[target]);
        cluster.run(300);
        cluster.find_calm(3, "e1");
        cluster.run(30_000);
    }
    cluster.hosts[3].cut_off = false;
    cluster.run(500);
    assert_eq!(cluster.rulings(), [Attack, Clear]);
    assert_eq!(cluster.history()[0].epoch, onset.epoch());
    assert_eq!(targets(&cluster.history()[0]), [A, B]);
}

#[test]
fn a_kept_flood_that_has_only_just_ended_is_dated_by_its_onset() {
    let mut cluster = Cluster::calm();
    cluster.hosts[3].cut_off = true;
    let onset = cluster.time();
    cluster.find_flood(3, "e1", &[A]);
    cluster.run(1000);
    cluster.find_calm(3, "e1");
    cluster.run(500);
    cluster.hosts[3].cut_off = false;
    cluster.run(500);
    assert_eq!(cluster.history()[0].epoch, onset.epoch());
}

#[test]
fn a_healed_judge_raises_no_ghost_of_a_flood_that_was_recorded() {
    for healed in [2, 3] {
        let mut cluster = Cluster::calm();
        cluster.hosts[healed].cut_off = true;
        cluster.find_flood(healed, "e1", &[A]);
        cluster.find_calm(healed, "e1");
        cluster.flood_and_clear();
        cluster.hosts[healed].cut_off = false;
        cluster.run(3000);
        assert_eq!(cluster.rulings(), [Attack, Clear]);
    }
}

#[test]
fn a_flood_counts_in_a_cell_that_is_not_configured_yet() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(3, "e9", &[A]);
    cluster.run(5000);
    assert_eq!(cluster.rulings(), [Attack]);
}

#[test]
fn relearning_reaches_the_cells_judges_from_any_server() {
    let mut cluster = Cluster::calm();
    let now = cluster.now(1);
    assert_eq!(cluster.hosts[1].node.relearn(now, &"w1".parse().unwrap()).unwrap().len(), 2);
    assert!(cluster.hosts[1].node.relearn(now, &"w9".parse().unwrap()).is_err());
    cluster.settle();
    assert_eq!(cluster.hosts.iter().map(|host| host.relearned.len()).collect::<Vec<_>>(), [1, 0, 0, 1]);
}

#[test]
fn an_epoch_in_the_future_hides_no_flood() {
    let mut cluster = Cluster::calm();
    cluster.set_back = ms(3_600_000);
    CELLS.iter().for_each(|cell| cluster.find_calm(0, cell));
    cluster.run(5000);
    cluster.flood_and_clear();
    cluster.run(5000);
    assert_eq!(cluster.rulings(), [Attack, Clear]);
    assert_eq!(cluster.east_on(1).status, Status::Clear);
}

#[test]
fn a_judge_that_fell_silent_in_one_flood_hurries_the_next() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(3, "e1", &[A]);
    cluster.find_nothing(3, "e1");
    cluster.run(3000);
    cluster.find_flood(3, "e1", &[A]);
    assert_eq!(cluster.rulings(), [Attack, Clear, Attack]);
}
