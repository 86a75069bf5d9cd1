//! Lost disks, backups, and histories that must not be spliced in.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use floodwatch_model::status::Status;
use floodwatch_model::verdict::Verdict;

use crate::site::{Site, TRIO};
use crate::support::wait_for;

#[test]
fn lost_disks_need_no_command_one_at_a_time() {
    let (mut site, past) = Site::with_history();
    for k in TRIO {
        site.wipe(&[k]);
        site.start(&[k]);
        assert_eq!(site.history(k), past);
    }
    site.alarm_after(&past);
}

#[test]
fn a_lost_majority_waits_for_an_operator_and_takes_what_another_server_holds() {
    let (mut site, past) = Site::with_history();
    site.kill(&[0]);
    let past = site.alarm_after(&past);
    site.run("backup --config admin.toml later", 0);
    site.wipe(&[1, 2]);
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| site.wait_for_reason(k, "lost their disks"));

    site.kill(&TRIO);
    assert!(site.ledger(1, "recover --accept-risk", 2).contains("the one member with the longest history"));
    site.ledger(0, "restore later", 0);
    assert!(site.ledger(0, "recover", 1).contains("EVEN IF IT WAS SHOWN"));
    site.ledger(0, "recover --accept-risk", 0);
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn members_that_all_lose_their_journals_wait_for_an_operator_too() {
    let (mut site, past) = Site::with_history();
    TRIO.iter().for_each(|&k| {
        crate::support::wait_for("the upkeep", || site.data(k).join("log/checkpoint").exists())
    });
    site.kill(&TRIO);
    TRIO.iter().for_each(|&k| std::fs::remove_file(site.data(k).join("log/journal-a")).unwrap());
    for _ in 0..2 {
        site.start(&TRIO);
        TRIO.iter().for_each(|&k| site.wait_for_reason(k, "lost their disks"));
        site.kill(&TRIO);
    }
    site.ledger(0, "recover --accept-risk", 0);
    site.wipe(&[1, 2]);
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn a_server_that_outlived_a_recovery_serves_nothing_of_the_history_that_was_given_up() {
    let (mut site, past) = Site::with_history();
    site.kill(&[0]);
    site.alarm_after(&past);
    site.kill(&[1, 2]);
    Site::copy(site.data(2), site.path("outlived"));
    site.wipe(&[1, 2]);
    site.ledger(0, "recover --accept-risk", 0);
    site.start(&TRIO);
    let past = site.alarm_after(&past);

    site.kill(&[2]);
    Site::copy(site.path("outlived"), site.data(2));
    site.start(&[2]);
    site.wait_for_reason(2, "not the one held by s0, s1");
    assert!(site.get(2, "/readyz").is_none() && site.get(2, "/v1/regions/r0/verdicts").is_none());
    site.kill(&[2]);
    site.ledger(2, "backup abandoned", 0);
    let past = site.alarm_after(&past);
    site.kill(&[0]);
    assert!(site.ledger(0, "restore abandoned", 2).contains("another ledger"));

    site.wipe(&[2]);
    site.start(&[0, 2]);
    site.alarm_after(&past);
}

#[test]
fn the_backup_and_the_folder_of_another_deployment_with_the_same_name_are_refused() {
    let ((mut site, past), (mut other, theirs)) = (Site::with_history(), Site::with_history());
    other.alarm_after(&theirs);
    other.run(&format!("backup --config admin.toml {}", site.path("foreign").display()), 0);
    other.kill(&TRIO);
    site.kill(&[2]);
    assert!(site.ledger(2, "restore foreign", 2).contains("another ledger"));
    Site::copy(other.data(2), site.data(2));
    site.start(&[2]);
    site.wait_for_reason(2, "not the one held by s0, s1");
    assert_eq!(site.status(2).unwrap().status, Status::Unknown);
    assert_eq!(site.history(0), past);
}

#[test]
fn a_backup_is_exported_and_brings_back_a_cluster_that_lost_everything() {
    let (mut site, past) = Site::with_history();
    site.revise(|file| file.tolerated_liars = 0.2);
    site.apply(0);
    site.run("backup --config admin.toml online", 0);
    site.kill(&TRIO);
    assert!(site.ledger(0, "backup b", 0).contains(&format!("{} verdicts", past.len())));
    assert!(site.ledger(0, "backup b", 2).contains("exists"));
    let whole = fs::read(site.path("online")).unwrap();
    // An unconfirmed flood may have been noted in between, which changes the checksum too.
    let of_ledger = |name| {
        let text = fs::read_to_string(site.path(name)).unwrap();
        Vec::from_iter(
            text.lines().rev().skip(1).filter(|it| !it.starts_with(r#"{"file":"#)).map(String::from),
        )
    };
    assert_eq!(of_ledger("b"), of_ledger("online"));

    let exported = site.run("ledger export b", 0);
    assert_eq!(
        exported.lines().map(|line| serde_json::from_str(line).unwrap()).collect::<Vec<Verdict>>(),
        past
    );
    let csv = site.run("ledger export b --csv --region r0", 0);
    assert!(csv.starts_with("region,seq,") && csv.lines().count() == past.len() + 1, "{csv}");
    fs::write(site.path("cut"), &whole[..whole.len() / 2]).unwrap();
    assert!(site.ledger(0, "restore cut", 2).contains("not a whole backup"));

    site.wipe(&TRIO);
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| site.wait_for_reason(k, "no member holds a ledger"));
    site.kill(&TRIO);
    assert!(site.ledger(0, "restore b", 0).contains("Founded a new ledger"));
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn a_restore_beside_a_stale_cluster_file_brings_back_no_revoked_token() {
    let (mut site, past) = Site::with_history();
    site.run("token add . leaver --role admin", 0);
    site.apply(0);
    let leaver = fs::read(site.path("tokens/leaver.toml")).unwrap();
    let stale = fs::read(site.path("cluster.toml")).unwrap();
    site.run("token revoke . leaver", 0);
    site.apply(0);
    let past = site.alarm_after(&past);
    site.run("backup --config admin.toml b", 0);
    // Like the backups of earlier releases, this one has no configuration.
    site.kill(&TRIO);
    let is_a_version = |file: &fs::DirEntry| file.file_name().to_string_lossy().starts_with("revision-");
    for file in fs::read_dir(site.data(0).join("log")).unwrap().flatten().filter(is_a_version) {
        fs::remove_file(file.path()).unwrap();
    }
    site.ledger(0, "backup bare", 0);
    site.wipe(&TRIO);
    let current = fs::read(site.path("cluster.toml")).unwrap();

    fs::write(site.path("cluster.toml"), &stale).unwrap();
    let advice = site.ledger(0, "restore bare", 2);
    assert!(
        advice.contains("older revision 2. Copy cluster.toml here from the deployment's folder"),
        "{advice}"
    );
    fs::write(site.path("cluster.toml"), current).unwrap();
    assert!(site.ledger(0, "restore bare", 0).contains("with revision 3"));

    // Every machine keeps its stale copy.
    site.wipe(&[0]);
    fs::write(site.path("cluster.toml"), stale).unwrap();
    assert!(site.ledger(0, "restore b", 0).contains("with revision 3"));
    site.start(&TRIO);
    site.alarm_after(&past);
    for k in TRIO {
        wait_for("the last revision", || site.metric(k, "config_revision") == Some(3.0));
    }
    fs::write(site.path("leaver.toml"), leaver).unwrap();
    assert!(site.run("backup --config leaver.toml c", 2).contains("token"));
}

#[test]
fn with_no_disk_and_no_backup_left_an_operator_can_start_from_nothing() {
    let (mut site, _) = Site::with_history();
    site.wipe(&TRIO);
    site.ledger(1, "recover --from-nothing --accept-risk", 0);
    for name in ["ledger.redb", "log", "log/slots", "log/journal-a"] {
        assert_eq!(
            fs::metadata(site.data(1).join(name)).unwrap().mode() & 0o077,
            0,
            "others can read {name}"
        );
    }
    site.start(&TRIO);
    site.alarm_after(&[]);
}

#[test]
#[ignore = "needs root"]
fn root_may_not_leave_its_files_in_the_folder_of_the_service() {
    let site = Site::write("http");
    fs::create_dir(site.path("data")).unwrap();
    chown(site.path("data"), Some(4711), None).unwrap();
    assert!(site.ledger(0, "recover --from-nothing --accept-risk", 2).contains("sudo -u '#4711'"));
    assert!(!site.data(0).exists());
}

#[test]
fn machines_that_are_rebuilt_from_the_deployments_folder_never_reuse_the_identity() {
    let mut site = Site::write("http");
    let files = TRIO.map(|k| site.path(&format!("server-s{k}.toml")));
    let unspent = files.clone().map(|file| fs::read(file).unwrap());
    let hand_out = || files.iter().zip(&unspent).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    let found = |site: &mut Site| {
        site.start(&TRIO);
        let is_spent = |file| !fs::read_to_string(file).unwrap().contains("\nfounding_token");
        wait_for("the founding", || files.iter().all(is_spent));
        site.get(0, "/v1/regions").unwrap().json::<serde_json::Value>().unwrap()["ledger"].clone()
    };
    let first = found(&mut site);
    site.wipe(&TRIO);
    hand_out();
    assert_ne!(found(&mut site), first);

    // The deployment's steps end with this.
    hand_out();
    site.apply(0);
    site.wipe(&TRIO);
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| site.wait_for_reason(k, "no member holds a ledger"));
}

#[test]
fn damage_does_not_hide_which_survivor_has_the_longest_history() {
    let (mut site, past) = Site::with_history();
    site.kill(&[1]);
    let past = site.alarm_after(&past);
    // Until the journal no longer repeats those slots.
    std::thread::sleep(std::time::Duration::from_secs(6));
    let past = site.alarm_after(&past);
    site.kill(&[0]);
    site.wipe(&[2]);
    let last_slot = |said: &str| said.lines().find(|line| line.starts_with("last slot")).unwrap().to_owned();
    let (whole, slots) = (site.ledger(0, "show", 0), site.data(0).join("log/slots"));
    let mut bytes = fs::read(&slots).unwrap();
    // In the founding slot and the next.
    [10, 130].into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(slots, bytes).unwrap();
    for said in [site.ledger(0, "show", 1), site.ledger(0, "recover", 1)] {
        assert!(said.contains("HOLE: slots 1 to") && said.contains("No checkpoint covers"), "{said}");
        assert_eq!(last_slot(&said), last_slot(&whole));
    }

    site.ledger(1, "backup shorter", 0);
    site.ledger(0, "restore shorter", 0);
    site.ledger(0, "recover --accept-risk", 0);
    site.wipe(&[1]);
    site.start(&TRIO);
    site.alarm_after(&past);
}

#[test]
fn a_backup_is_restored_though_its_last_revision_dropped_a_member() {
    let (mut site, past) = Site::with_history();
    site.revise(|file| file.servers[2] = crate::site::server(3, "http"));
    site.start(&[3]);
    site.apply(0);
    site.run("backup --config admin.toml b", 0);
    site.wipe(&[0, 1, 2, 3]);
    assert!(site.ledger(0, "restore b", 0).contains("with revision 2"));
    site.start(&[0, 1, 3]);
    site.alarm_after(&past);
    site.apply(0);
}

#[test]
fn a_restore_names_the_orders_and_the_maintenance_that_stand_again() {
    let (mut site, _) = Site::with_history();
    let asked = [
        ("orders", r#"{"kind": "blackhole", "prefix": "203.0.113.7/32"}"#),
        ("orders", r#"{"kind": "divert", "prefix": "198.51.100.0/24"}"#),
        ("orders", r#"{"kind": "release", "prefix": "198.51.100.0/24"}"#),
        ("maintenance", r#"{"vantages": "7", "for_s": 3600}"#),
    ];
    for (path, body) in asked {
        let request = site.http().post(format!("{}v1/admin/{path}", site.api(0))).bearer_auth(&site.token);
        crate::support::send_with_base(request.body(body)).unwrap().error_for_status().unwrap();
    }
    site.run("backup --config admin.toml b", 0);
    site.wipe(&TRIO);
    let said = site.ledger(0, "restore b", 0);
    assert!(said.contains("blackhole 203.0.113.7/32") && said.contains("maintenance of 7,"), "{said}");
    assert!(!said.contains("divert 198") && said.contains("before you start the controllers"), "{said}");
}
