//! The runbooks of docs/ledger.md, step by step.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use floodwatch_model::status::{Status, VerdictPage};
use floodwatch_model::verdict::Verdict;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::Fleet;
use crate::support::{floodwatch, wait_for};

/// Runs `floodwatch ledger ARGUMENTS` for one server, and returns all that it printed.
fn ledger(cluster: &Cluster, server: usize, arguments: &str, exit: i32) -> String {
    let mut command = floodwatch(cluster.path(""), &format!("ledger {arguments}"));
    let output = command.env("FLOODWATCH_CONFIG", cluster.file_of(server)).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(exit), "{arguments}: {text}");
    text
}

fn history(cluster: &Cluster, server: usize) -> Vec<Verdict> {
    cluster.wait_until_ready(server);
    let mut page = None;
    wait_for("a history", || {
        page = cluster
            .get(server, "/v1/regions/r0/verdicts")
            .send()
            .and_then(|answer| answer.json::<VerdictPage>())
            .ok();
        page.is_some()
    });
    page.unwrap().verdicts
}

fn with_history() -> (Cluster, Vec<Verdict>) {
    let cluster = Cluster::write("http");
    cluster.preload(100);
    let cluster = cluster.started();
    let past = history(&cluster, 0);
    assert_eq!(past.len(), 100);
    (cluster, past)
}

fn wipe(cluster: &mut Cluster, server: usize) {
    cluster.kill(server);
    fs::remove_dir_all(cluster.path(&format!("data/s{server}"))).unwrap();
}

fn make_members(cluster: &Cluster, count: usize) {
    cluster.edit_cluster(|file| {
        file.revision += 1;
        file.servers.iter_mut().enumerate().for_each(|(k, server)| server.member = k < count);
    });
}

fn wait_for_reason(cluster: &Cluster, server: usize, text: &str) {
    wait_for(text, || {
        cluster.status(server).and_then(|status| status.reason).is_some_and(|why| why.contains(text))
    });
}

/// The past is whole on these servers, and a new alarm follows it.
fn goes_on_from(cluster: &Cluster, servers: &[usize], past: &[Verdict]) {
    let fleet = Fleet::start(cluster);
    fleet.order(|orders| orders.flooded = true);
    cluster.wait_until_reading(Status::Attack);
    for &server in servers {
        let now = history(cluster, server);
        assert!(now.starts_with(past) && now.len() > past.len());
    }
}

#[test]
fn a_corrupt_or_lost_disk_needs_no_command() {
    let (mut cluster, past) = with_history();
    cluster.kill(0);
    fs::write(cluster.path("data/s0/ledger.redb"), "not a ledger").unwrap();
    assert!(ledger(&cluster, 0, "show", 2).contains("corrupt"));
    cluster.restart(0);
    cluster.wait_until_logged(0, "THE LEDGER IS CORRUPT");
    assert_eq!(history(&cluster, 0), past);
    assert_eq!(fs::read(cluster.path("data/s0/ledger.redb.corrupt-1")).unwrap(), b"not a ledger");

    wipe(&mut cluster, 1);
    cluster.restart(1);
    goes_on_from(&cluster, &[0, 1, 2], &past);
}

#[test]
fn a_member_starts_without_a_dead_one_only_when_told_to_and_only_once() {
    let (mut cluster, past) = with_history();
    cluster.kill(2);
    cluster.restart(0);
    wait_for_reason(&cluster, 0, "waiting for ledger members s2");
    assert!(ledger(&cluster, 0, "start-without s2 --accept-risk", 2).contains("in use"));

    cluster.kill(0);
    assert!(ledger(&cluster, 0, "start-without s1 s2 --accept-risk", 2).contains("no majority"));
    assert!(ledger(&cluster, 0, "start-without s7 --accept-risk", 2).contains("only other members"));
    assert!(ledger(&cluster, 0, "start-without s2", 1).contains("may be lost"));
    ledger(&cluster, 0, "start-without s2 --accept-risk", 0);
    cluster.restart(0);
    goes_on_from(&cluster, &[0, 1], &past);

    cluster.restart(0);
    wait_for_reason(&cluster, 0, "waiting for ledger members s2");
}

#[test]
fn an_old_copy_of_a_disk_does_not_bring_a_waiver_back() {
    let (mut cluster, past) = with_history();
    [2, 0].into_iter().for_each(|k| cluster.kill(k));
    ledger(&cluster, 0, "start-without s2 --accept-risk", 0);
    let file = cluster.path("data/s0/ledger.redb");
    let copy = fs::read(&file).unwrap();
    cluster.restart(0);
    goes_on_from(&cluster, &[0, 1], &past);

    cluster.kill(0);
    fs::write(&file, copy).unwrap();
    cluster.restart(0);
    wait_for_reason(&cluster, 0, "waiting for ledger members s2");
}

#[test]
fn a_dead_member_is_replaced_by_one_of_another_name() {
    let (mut cluster, past) = with_history();
    wipe(&mut cluster, 2);
    (0..2).for_each(|k| cluster.kill(k));
    cluster.edit_server(2, |file| file.name = "new".parse().unwrap());
    cluster.edit_cluster(|file| {
        file.revision += 1;
        file.servers[2].name = "new".parse().unwrap();
    });
    cluster.restart(0);
    cluster.wait_until_logged(0, "floodwatch ledger replace");

    assert!(ledger(&cluster, 0, "replace", 1).contains("from s0, s1, s2 to new, s0, s1"));
    (0..2).for_each(|k| _ = ledger(&cluster, k, "replace --accept-risk", 0));
    goes_on_from(&cluster.started(), &[0, 1, 2], &past);
}

#[test]
fn one_member_grows_to_three_and_shrinks_again_in_steps() {
    let cluster = Cluster::write("http");
    make_members(&cluster, 1);
    let mut cluster = cluster.started();
    goes_on_from(&cluster, &[0, 1, 2], &[]);
    let past = history(&cluster, 0);

    SERVERS.for_each(|k| cluster.kill(k));
    make_members(&cluster, 3);
    assert!(ledger(&cluster, 0, "replace --accept-risk", 2).contains("from 1 to 2 to 3"));
    for count in [2, 3, 2, 1] {
        SERVERS.for_each(|k| cluster.kill(k));
        make_members(&cluster, count);
        SERVERS.for_each(|k| _ = ledger(&cluster, k, "replace --accept-risk", 0));
        SERVERS.for_each(|k| cluster.restart(k));
        SERVERS.for_each(|k| assert!(history(&cluster, k).starts_with(&past)));
    }
}

#[test]
fn the_members_do_not_become_fewer_with_a_disk_that_has_not_caught_up() {
    let (mut cluster, _) = with_history();
    wipe(&mut cluster, 1);
    [0, 2].into_iter().for_each(|k| cluster.kill(k));
    make_members(&cluster, 2);
    assert!(ledger(&cluster, 1, "replace --accept-risk", 2).contains("DO NOT GO ON"));
    assert!(ledger(&cluster, 0, "start-without s1 --accept-risk", 2).contains("no majority"));

    make_members(&cluster, 3);
    cluster.restart(1);
    wait_for_reason(&cluster, 1, "waiting for ledger members");
    cluster.kill(1);
    make_members(&cluster, 2);
    assert!(ledger(&cluster, 1, "replace --accept-risk", 2).contains("has not caught up"));
}

#[test]
fn a_lost_majority_waits_for_an_operator() {
    let (mut cluster, past) = with_history();
    (1..3).for_each(|k| wipe(&mut cluster, k));
    (1..3).for_each(|k| cluster.restart(k));
    (1..3).for_each(|k| wait_for_reason(&cluster, k, "lost their disks"));

    for k in 1..3 {
        cluster.kill(k);
        assert!(ledger(&cluster, k, "recover", 1).contains("EVEN IF IT WAS SHOWN"));
        ledger(&cluster, k, "recover --accept-risk", 0);
    }
    (1..3).for_each(|k| cluster.restart(k));
    goes_on_from(&cluster, &[0, 1, 2], &past);
}

#[test]
fn a_backup_is_exported_and_brings_back_a_cluster_that_lost_everything() {
    let (mut cluster, past) = with_history();
    let online = cluster.admin(1, "/v1/admin/backup").send().unwrap().bytes().unwrap();
    cluster.kill(0);
    assert!(ledger(&cluster, 0, "backup b", 0).contains("100 verdicts"));
    assert!(ledger(&cluster, 0, "backup b", 2).contains("exists"));
    assert_eq!(fs::read(cluster.path("b")).unwrap(), online);

    let exported = ledger(&cluster, 0, "export b", 0);
    assert_eq!(
        exported.lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<Verdict>>(),
        past
    );
    let csv = ledger(&cluster, 0, "export b --csv --region r0", 0);
    assert!(
        csv.starts_with("region,seq,") && csv.ends_with("r0,100,100,5000,clear,,,0,0,0,0,0,0.0\n"),
        "{csv}"
    );
    fs::write(cluster.path("cut"), &online[..online.len() / 2]).unwrap();
    assert!(ledger(&cluster, 0, "restore cut", 2).contains("not a whole backup"));

    SERVERS.for_each(|k| wipe(&mut cluster, k));
    assert!(ledger(&cluster, 0, "restore b", 0).contains("added 100"));
    SERVERS.for_each(|k| cluster.restart(k));
    SERVERS.for_each(|k| wait_for_reason(&cluster, k, "lost their disks"));
    SERVERS.for_each(|k| cluster.kill(k));
    SERVERS.for_each(|k| _ = ledger(&cluster, k, "recover --accept-risk", 0));
    goes_on_from(&cluster.started(), &[0, 1, 2], &past);
}

#[test]
fn only_its_owner_can_read_a_ledger() {
    let cluster = Cluster::write("http");
    ledger(&cluster, 0, "recover --accept-risk", 0);
    assert_eq!(fs::metadata(cluster.path("data/s0/ledger.redb")).unwrap().mode() & 0o077, 0);
}

#[test]
#[ignore = "needs root"]
fn root_may_not_leave_its_files_in_the_folder_of_the_service() {
    let cluster = Cluster::write("http");
    fs::create_dir(cluster.path("data")).unwrap();
    chown(cluster.path("data"), Some(4711), None).unwrap();
    assert!(ledger(&cluster, 0, "recover --accept-risk", 2).contains("sudo -u '#4711'"));
    assert!(!cluster.path("data/s0").exists());
}
