//! Whose calm ends an attack that another judge holds for its silent witnesses.

use floodwatch_model::verdict::Ruling;

use crate::cluster::{A, Cluster, story};
use crate::judge::east;
use crate::kept::in_outage;

/// `s0` saw the flood, and has heard nothing of its routers in `e1` for 10 s. `s3` finds calm, and hears the cell `heard` whole.
fn silence(heard: &'static str) -> Cluster {
    let mut cluster = Cluster::calm();
    cluster.find(3, "e2", Some(Ruling::Clear));
    cluster.hosts[3].judge.hears = Some(heard);
    cluster.flood(0, A, 100_000);
    cluster.run(3000);
    cluster.stop(0, A);
    cluster.hosts[0].judge.held_by = Some("e1");
    cluster.run(10_000);
    cluster
}

crate::unless_folding! {
    #[test]
    fn a_judge_of_another_cell_cannot_end_it_but_a_dead_judge_holds_nothing() {
        let mut cluster = silence("e2");
        assert_eq!(cluster.story(), story(&["+A"]));
        cluster.hosts[0].is_cut_off = true;
        cluster.run(1500);
        assert_eq!(cluster.feed(1).head(&east()), 3);
    }
}

#[test]
fn a_deaf_judge_holds_nothing_against_one_that_hears_the_same_cell() {
    assert_eq!(silence("e1").story(), story(&["+A", "-A clear"]));
}

#[test]
fn a_judge_that_has_given_up_ends_it_only_ten_minutes_after_any_judge_saw_the_flood() {
    let mut cluster = Cluster::calm();
    cluster.find(3, "e2", Some(Ruling::Clear));
    (cluster.hosts[0].judge.is_deaf, cluster.hosts[3].judge.has_lapsed) = (true, true);
    cluster.flood(0, A, 100_000);
    cluster.run(20_000);
    cluster.stop(0, A);
    cluster.run(598_000);
    assert_eq!(cluster.story(), story(&["+A"]));
    cluster.run(3000);
    assert_eq!(cluster.story(), story(&["+A", "-A clear"]));
}

crate::unless_folding! {
    #[test]
    fn a_kept_flood_is_held_like_an_open_attack() {
        for (heard, expected) in [("e2", "+A"), ("e1", "+A -A clear")] {
            let mut cluster = in_outage();
            cluster.find(3, "e2", Some(Ruling::Clear));
            cluster.hosts[3].judge.hears = Some(heard);
            cluster.flood(0, A, 100_000);
            cluster.run(3000);
            cluster.stop(0, A);
            cluster.hosts[0].judge.held_by = Some("e1");
            cluster.run(10_000);
            cluster.cut_off(&[]);
            cluster.run(17_000);
            assert_eq!(cluster.story(), story(&[expected]));
        }
    }
}

crate::unless_folding! {
    #[test]
    fn the_calm_of_a_server_that_was_cut_off_from_the_holding_judge_counts_only_for_the_cells_that_it_heard() {
        for (heard, expected) in [("e2", "+A"), ("e1", "+A -A clear")] {
            let mut cluster = in_outage();
            cluster.find(3, "e2", Some(Ruling::Clear));
            cluster.hosts[3].judge.hears = Some(heard);
            cluster.flood(0, A, 100_000);
            cluster.run(3000);
            cluster.stop(0, A);
            cluster.hosts[0].judge.held_by = Some("e1");
            cluster.cut_off(&[0, 1, 2]);
            cluster.run(10_000);
            cluster.cut_off(&[]);
            cluster.run(20_000);
            assert_eq!(cluster.story(), story(&[expected]));
        }
    }
}
