//! The runbooks one after another on one deployment, whose history is too long to be copied in a moment.

use std::fs;

use floodwatch_config::{ClusterFile, read_toml};
use floodwatch_migrate::ledger;
use floodwatch_store::{Folder, Founding, Store};
use serde_json::{Value, json};

use crate::site::{Site, TRIO, server};
use crate::support::wait_for;

const VERDICTS: u64 = 30_000;

/// Founds the ledger on s0.
fn give_a_long_history(site: &Site) {
    let folder = Folder::writable(&site.data(0)).unwrap();
    let (store, _) = Store::open(folder, &"floodwatch".parse().unwrap()).unwrap();
    let old = include_str!("../../crates/store/tests/fixtures/backup-v1.jsonl").lines().nth(1).unwrap();
    let (mut founding, mut verdict) =
        (Founding::anew(&store).unwrap(), serde_json::from_str::<Value>(old).unwrap());
    for seq in 1..=VERDICTS {
        (verdict["seq"], verdict["epoch"]) = (json!(seq), json!(seq));
        verdict["status"] = json!(["clear", "attack"][seq as usize % 2]);
        founding
            .push(&serde_json::from_value::<ledger::Verdict>(verdict.clone()).unwrap().into_entry())
            .unwrap();
    }
    founding.finish(TRIO.map(|k| format!("s{k}").parse().unwrap())).unwrap();
}

/// What the runbooks have an operator wait for.
fn wait_until_whole(site: &Site, servers: &[usize]) {
    for &k in servers {
        wait_for(&format!("s{k} to be ready"), || site.get(k, "/readyz").is_some());
        wait_for(&format!("s{k} to be whole"), || site.metric(k, "disk_slots_missing") == Some(0.0));
    }
}

fn apply_everywhere(site: &Site, servers: &[usize]) {
    site.apply(0);
    let last = read_toml::<ClusterFile>(&site.path("cluster.toml")).unwrap().revision as f64;
    wait_for("the revision", || servers.iter().all(|&k| site.metric(k, "config_revision") == Some(last)));
}

/// The verdicts in a backup.
fn back_up(site: &Site, name: &str) -> Vec<String> {
    site.run(&format!("backup --config admin.toml {name}"), 0);
    let text = fs::read_to_string(site.path(name)).unwrap();
    text.lines()
        .filter(|line| line.starts_with(r#"{"region""#))
        .take(VERDICTS as usize)
        .map(Into::into)
        .collect()
}

#[test]
fn a_long_history_outlasts_a_rotation_new_members_lost_disks_damage_a_death_a_recovery_and_a_restore() {
    let mut site = Site::write("https");
    give_a_long_history(&site);
    site.start(&TRIO);
    wait_until_whole(&site, &TRIO);
    let past = back_up(&site, "first.backup");
    assert_eq!(past.len() as u64, VERDICTS);

    for step in ["start", "finish"] {
        site.run(&format!("rotate {step} ."), 0);
        site.trust_admin_file();
        apply_everywhere(&site, &TRIO);
    }
    for k in TRIO {
        site.revise(|file| file.servers[k] = server(k + 3, "https"));
        site.start(&[k + 3]);
        wait_for("the handover", || {
            crate::support::floodwatch(site.path("."), "apply . --config admin.toml")
                .status()
                .unwrap()
                .success()
        });
        site.wipe(&[k]);
    }
    let members = [3, 4, 5];
    for k in members {
        wait_until_whole(&site, &members);
        site.wipe(&[k]);
        site.start(&[k]);
    }
    wait_until_whole(&site, &members);

    site.kill(&[3]);
    let mut slots = fs::read(site.data(3).join("log/slots")).unwrap();
    let quarter = slots.len() / 4;
    slots[quarter..2 * quarter].fill(0);
    fs::write(site.data(3).join("log/slots"), slots).unwrap();
    site.ledger(3, "show", 1);
    site.start(&[3]);
    wait_for("the scrub", || site.metric(3, "disk_damage_repaired_total") > Some(0.0));
    wait_until_whole(&site, &members);

    site.kill(&[3, 5]);
    site.ledger(3, "start-without s5 --accept-risk", 0);
    site.start(&[3]);
    wait_until_whole(&site, &[3, 4]);

    site.wipe(&[4, 5]);
    site.kill(&[3]);
    site.ledger(3, "recover --accept-risk", 0);
    site.start(&members);
    wait_until_whole(&site, &members);
    assert!(back_up(&site, "second.backup") == past);

    site.wipe(&members);
    site.ledger(4, "restore second.backup", 0);
    site.start(&members);
    wait_until_whole(&site, &members);
    assert!(back_up(&site, "third.backup") == past);
}
