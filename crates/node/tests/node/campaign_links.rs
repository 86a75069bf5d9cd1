//! A campaign floods whole links, and a judge finds that flood anew long after the campaign's victims were named.

use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Ruling::{Attack, Clear};

use crate::cluster::Cluster;
use crate::covered::{add_wave, set_hearing};

/// Each victim's flood comes through 2 routers, and the links have 90 witnesses. These `judges` see the links.
fn campaign(victims: u64, judges: &[usize]) -> Cluster {
    let mut cluster = Cluster::calm();
    add_wave(&mut cluster, 1, victims);
    cluster.run(100);
    judges.iter().for_each(|&host| cluster.find(host, "e1", Some(Attack)));
    cluster.run(10_000);
    cluster
}

/// For so long no report reaches `s0`. Then it sees the same floods again.
fn lose_the_collector(cluster: &mut Cluster, millis: u64) {
    let floods = cluster.hosts[0].judge.floods.clone();
    set_hearing(cluster, false);
    cluster.run(millis);
    (cluster.hosts[0].judge.floods, cluster.hosts[0].judge.is_deaf) = (floods, false);
    cluster.find(0, "e1", Some(Attack));
    cluster.find(0, "e2", Some(Clear));
}

/// When each attack with no victim began.
fn alarms(cluster: &Cluster) -> Vec<UnixMs> {
    let began = cluster.history().into_iter().flat_map(|verdict| verdict.began);
    began.filter(|attack| attack.victim.is_none()).map(|attack| attack.began_ms).collect()
}

fn assert_it_ends_with_no_alarm(mut cluster: Cluster) {
    cluster.hosts[0].judge.floods.clear();
    [0, 3].into_iter().for_each(|host| cluster.find(host, "e1", Some(Clear)));
    cluster.run(5000);
    assert_eq!(alarms(&cluster), []);
    assert!(cluster.story().last().unwrap().ends_with("clear"));
}

#[test]
fn a_server_that_returns_in_a_campaign_raises_no_alarm() {
    let mut cluster = campaign(60, &[0, 3]);
    cluster.cut_off(&[3]);
    cluster.find(3, "e1", None);
    cluster.run(28_000);
    cluster.restart(3);
    cluster.cut_off(&[]);
    cluster.run(500);
    cluster.find(3, "e1", Some(Attack));
    cluster.run(10_000);
    assert_it_ends_with_no_alarm(cluster);
}

#[test]
fn nor_does_a_collector_however_often_it_returns() {
    let mut cluster = campaign(60, &[0]);
    for silence_ms in [3000, 40_000, 10_000] {
        lose_the_collector(&mut cluster, silence_ms);
        cluster.run(10_000);
    }
    assert_it_ends_with_no_alarm(cluster);
}

#[test]
fn links_that_stay_flooded_after_such_a_campaign_raise_one() {
    let mut cluster = campaign(60, &[0]);
    lose_the_collector(&mut cluster, 10_000);
    cluster.run(10_000);
    let ended = cluster.time();
    cluster.hosts[0].judge.floods.clear();
    cluster.run(5000);
    assert!(matches!(alarms(&cluster)[..], [at] if at.0.abs_diff(ended.0) <= 100), "{:?}", alarms(&cluster));
}

#[test]
fn a_few_small_victims_explain_no_flood_that_is_found_after_a_silence() {
    let mut cluster = campaign(10, &[0]);
    lose_the_collector(&mut cluster, 10_000);
    let found = cluster.time();
    cluster.run(1500);
    assert_eq!(alarms(&cluster), [found]);
}

/// The ledger lacks the calm, because the judge that heard it was cut off, and the other one has fallen silent.
#[test]
fn a_campaign_explains_no_flood_that_begins_on_calm_links() {
    let mut cluster = campaign(60, &[0]);
    cluster.find(0, "e1", None);
    cluster.cut_off(&[3]);
    cluster.find(3, "e1", Some(Clear));
    cluster.run(5000);
    let onset = cluster.time();
    cluster.find(3, "e1", Some(Attack));
    cluster.cut_off(&[]);
    cluster.run(4000);
    assert_eq!(alarms(&cluster), [onset]);
}

#[test]
fn a_campaign_that_ends_in_a_silence_leaves_no_alarm() {
    let mut cluster = campaign(60, &[0]);
    set_hearing(&mut cluster, false);
    cluster.run(20_000);
    set_hearing(&mut cluster, true);
    assert_it_ends_with_no_alarm(cluster);
}
