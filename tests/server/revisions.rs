//! Changes of configuration: mistakes are refused, and revisions roll through a running cluster.

use floodwatch_config::{ClusterFile, KeyEntry};
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::Fleet;
use crate::support::wait_for;

fn set_keys(file: &mut ClusterFile, vantages: std::ops::RangeInclusive<u32>, generations: &[u16]) {
    file.keys.retain(|key| !vantages.contains(&key.vantage.0));
    file.keys.extend(vantages.map(|id| KeyEntry {
        vantage: VantageId(id),
        generations: generations.into(),
        retired: false,
    }));
}

/// Restarts one server at a time. The region must read clear everywhere at each mix of revisions.
fn roll(cluster: &mut Cluster, change: impl FnOnce(&mut ClusterFile)) {
    cluster.edit_cluster(change);
    cluster.edit_cluster(|file| file.revision += 1);
    for k in SERVERS {
        cluster.restart(k);
        cluster.wait_until_ready(k);
        cluster.wait_until_reading(Status::Clear);
    }
}

#[test]
fn keys_are_rotated_and_revoked_while_the_cluster_runs() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    roll(&mut cluster, |file| set_keys(file, 1..=20, &[0, 1]));
    fleet.order(|orders| orders.generation = 1);
    roll(&mut cluster, |file| {
        set_keys(file, 1..=20, &[1]);
        set_keys(file, 20..=20, &[]);
    });
    let calm = r#"cell_vantages{region="r0",cell="c0",state="calm"}"#;
    wait_for("all but the revoked vantage", || SERVERS.clone().all(|k| cluster.metric(k, calm) == 19.0));

    // Whoever kept the old keys claims a flood.
    let unknown_key = || cluster.metric(0, r#"reports_dropped_total{reason="unknown_key",by="server"}"#);
    let (before, thief) = (unknown_key(), Fleet::start(&cluster));
    thief.order(|orders| orders.flooded = true);
    wait_for("the old keys to be refused", || unknown_key() > before + 200.0);
    wait_for("the first verdict to stand", || cluster.status(0).is_some_and(|status| status.seq == Some(1)));
}

#[test]
fn an_edit_without_a_new_revision_is_refused_on_both_sides() {
    let mut cluster = Cluster::running();
    let _fleet = Fleet::start(&cluster);
    cluster.edit_cluster(|file| file.tolerated_liars = 0.2);
    cluster.restart(2);
    SERVERS.for_each(|k| cluster.wait_until_logged(k, "differs from this server's, but both say revision 1"));
    wait_for("the metric", || cluster.metric(0, r#"link_conflict{peer="s2"}"#) == 1.0);
    assert_eq!(cluster.status(2).unwrap().status, Status::Unknown);

    cluster.edit_cluster(|file| file.revision = 2);
    cluster.restart(2);
    cluster.wait_until_reading(Status::Clear);
}

#[test]
fn a_server_that_is_started_twice_says_so() {
    let cluster = Cluster::running();
    let second = cluster.command(0).output().unwrap();
    assert_eq!(second.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&second.stderr).contains("Address already in use"));
}
