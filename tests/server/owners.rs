//! The owners of a relayed cell, through the servers' restarts.

use std::time::Duration;
use std::{fs, thread};

use floodwatch_model::attack::AttackPage;
use floodwatch_model::status::Status;
use floodwatch_owner::Saved;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, VICTIM};
use crate::support::{eventually, wait_for};

fn saved(cluster: &Cluster, server: usize) -> Option<Saved> {
    let mut files = fs::read_dir(cluster.path(&format!("data/s{server}/owners"))).ok()?.flatten();
    files.find_map(|file| Saved::from_bytes(&fs::read(file.path()).ok()?))
}

#[test]
fn an_owner_that_has_lost_its_baselines_borrows_them_and_a_flood_that_no_server_heard_is_replayed() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    wait_for("warm baselines on disk", || {
        SERVERS.into_iter().all(|it| saved(&cluster, it).is_some_and(|it| it.is_warm))
    });
    SERVERS.for_each(|server| cluster.kill(server));
    fs::remove_dir_all(cluster.path("data/s2/owners")).unwrap();
    fleet.flood(true);
    thread::sleep(Duration::from_millis(1500));
    fleet.flood(false);
    // No sender repeats it any more.
    thread::sleep(Duration::from_secs(4));
    SERVERS.for_each(|server| cluster.restart(server));

    let attack = eventually("the flood", || {
        let page = cluster.get(0, "/v1/attacks").send().ok()?.json::<AttackPage>().ok()?;
        page.attacks.into_iter().find(|attack| attack.victim.is_some())
    });
    assert_eq!(attack.victim.unwrap().to_string(), format!("{VICTIM}/32"));
    cluster.wait_until_ready(2);
    // It has had too little time to learn them.
    drop(fleet);
    wait_for("borrowed baselines", || saved(&cluster, 2).is_some_and(|it| it.is_warm));
}
