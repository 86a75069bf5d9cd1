//! What a verdict says of the traffic, and how often an open alarm says it.

use floodwatch_model::verdict::FloodKind::{self, Syn, Udp};

use crate::cluster::Cluster;

const A: &str = "192.0.2.0/24";
const B: &str = "198.51.100.0/24";
const LARGE: (FloodKind, u64) = (Syn, 900_000);
const SMALL: (FloodKind, u64) = (Udp, 8_000);

/// Of each attack verdict.
fn figures(cluster: &Cluster) -> Vec<(FloodKind, u64)> {
    cluster.history().iter().filter_map(|v| Some((v.evidence.kind?, v.evidence.pps))).collect()
}

#[test]
fn a_verdict_that_adds_a_target_forgets_a_larger_flood_that_is_over() {
    for cell in ["e1", "e2"] {
        let mut cluster = Cluster::calm();
        cluster.find_flood_of(0, "e1", A, LARGE);
        cluster.run(3000);
        cluster.find_calm(0, "e1");
        cluster.run(400);
        cluster.find_flood_of(0, cell, B, SMALL);
        assert_eq!(figures(&cluster), [LARGE, SMALL], "in {cell}");
    }
}

#[test]
fn a_judge_that_hears_less_does_not_lower_the_figures() {
    let mut cluster = Cluster::calm();
    cluster.find_flood_of(0, "e1", A, LARGE);
    cluster.run(3000);
    cluster.find_flood_of(3, "e1", B, SMALL);
    cluster.run(100);
    assert_eq!(figures(&cluster), [LARGE, LARGE]);
}

#[test]
fn a_late_alarm_describes_the_flood_at_its_epoch() {
    for (first, second) in [(LARGE, SMALL), (SMALL, LARGE)] {
        for (cell, pause) in [("e1", 0), ("e1", 5000), ("e2", 0)] {
            let mut cluster = Cluster::calm();
            cluster.hosts[3].cut_off = true;
            let onset = cluster.time();
            for (cell, target, flood) in [("e1", A, first), (cell, B, second)] {
                cluster.find_flood_of(3, cell, target, flood);
                cluster.run(2000);
                cluster.find_calm(3, cell);
                cluster.run(pause);
            }
            cluster.run(5000);
            cluster.hosts[3].cut_off = false;
            cluster.run(500);
            assert_eq!(figures(&cluster), [first], "then {cell}, after {pause} ms");
            let alarm = &cluster.history()[0];
            assert_eq!((alarm.epoch, alarm.evidence.targets.len()), (onset.epoch(), 2));
        }
    }
}

#[test]
fn the_target_of_a_brief_flood_is_added_ten_epochs_after_the_last() {
    let mut cluster = Cluster::calm();
    cluster.find_flood(0, "e1", &[A]);
    cluster.run(200);
    cluster.find_flood(0, "e1", &[B]);
    cluster.find_calm(0, "e1");
    cluster.run(1000);
    let history = cluster.history();
    assert_eq!((history[1].epoch.0 - history[0].epoch.0, history[1].evidence.targets.len()), (10, 2));
}

#[test]
fn a_member_that_hears_only_the_end_of_a_flood_does_not_date_those_figures_to_its_start() {
    for outage in [3000, 3050] {
        let mut cluster = Cluster::calm();
        cluster.hosts[3].cut_off = true;
        let onset = cluster.time();
        cluster.find_flood_of(3, "e1", A, LARGE);
        cluster.run(1000);
        cluster.find_flood_of(3, "e1", A, SMALL);
        cluster.hosts[3].findings[0].since = onset;
        cluster.run(outage);
        cluster.hosts[3].cut_off = false;
        cluster.run(200);
        let is_dated_to_onset = cluster.history()[0].epoch == onset.epoch();
        assert_eq!(figures(&cluster), [if is_dated_to_onset { LARGE } else { SMALL }]);
    }
}

#[test]
fn an_alarm_that_was_recorded_late_rests_before_it_grows() {
    let mut cluster = Cluster::calm();
    cluster.hosts[3].cut_off = true;
    cluster.find_flood(3, "e1", &[A]);
    cluster.find_calm(3, "e1");
    cluster.run(1000);
    cluster.hosts[3].cut_off = false;
    cluster.run(100);
    cluster.find_flood(3, "e1", &[B]);
    cluster.run(400);
    assert_eq!(cluster.history().len(), 1);
    cluster.run(100);
    assert_eq!(cluster.history()[1].evidence.targets.len(), 2);
}
