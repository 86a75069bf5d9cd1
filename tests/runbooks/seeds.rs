//! Servers that are given `seeds.toml`, and never see `cluster.toml`.

use std::fs;

use floodwatch_config::ClientFile;
use floodwatch_model::status::Status;

use crate::site::{Site, TRIO, server};
use crate::support::wait_for;

fn give(site: &Site, servers: &[usize], [from, to]: [&str; 2]) {
    for path in servers.iter().map(|k| site.path(&format!("server-s{k}.toml"))) {
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
    }
}

const SEEDS: [&str; 2] = ["cluster.toml", "seeds.toml"];
const WHOLE_FILE: [&str; 2] = ["seeds.toml", "cluster.toml"];

fn founded_on_seeds() -> Site {
    let mut site = Site::write("https");
    fs::write(site.path("prefixes.csv"), "prefix,customer\n10.0.0.0/24,acme\n").unwrap();
    site.run("init . --update --prefixes prefixes.csv", 0);
    site.run("token add . alice --role read", 0);
    let seeds = fs::read_to_string(site.path("seeds.toml")).unwrap();
    assert!(!["acme", "alice", "vantages"].iter().any(|word| seeds.contains(word)), "{seeds}");
    give(&site, &TRIO, SEEDS);
    site.run("check server-s0.toml", 0);
    site.start(&TRIO);
    site.wait_for_reason(0, "needs `floodwatch apply`");
    assert!(site.apply(0).contains("adds prefixes: 10.0.0.0/24"));
    site.wait_until_reading(Status::Clear);
    site
}

#[test]
fn seeds_are_enough_to_found_a_cluster_to_replace_a_disk_and_to_add_a_member() {
    let mut site = founded_on_seeds();
    let past = site.alarm_after(&[]);
    site.kill(&TRIO);
    site.wipe(&[0]);
    site.start(&[0]);
    site.wait_until_reading(Status::Unknown);
    let alice = ClientFile::load(&site.path("tokens/alice.toml")).unwrap().token.unwrap();
    let answer_to_alice = |site: &Site| {
        let request = site.http().get(format!("{}v1/prefixes", site.api(0)));
        request.bearer_auth(alice.expose()).send().unwrap().status()
    };
    assert_eq!(answer_to_alice(&site), 503, "a client would take 401 for a revocation");
    site.start(&[1, 2]);
    wait_for("s0 to know her token", || answer_to_alice(&site) == 200);

    site.revise(|file| file.servers.push(server(3, "https")));
    give(&site, &[3], SEEDS);
    site.start(&[3]);
    assert!(site.apply(0).contains("members are s0, s1, s2, s3"));
    site.alarm_after(&past);
}

#[test]
fn a_restore_asks_for_the_whole_file_if_the_seeds_are_later_than_the_backup() {
    let mut site = founded_on_seeds();
    site.run("backup --config admin.toml early.backup", 0);
    site.wipe(&TRIO);
    assert!(site.ledger(0, "restore early.backup", 0).contains("alice (read)"));

    site.wipe(&[0]);
    site.run("token revoke . alice", 0);
    assert!(site.ledger(0, "restore early.backup", 2).contains("has only seeds"));
    give(&site, &[0], WHOLE_FILE);
    assert!(!site.ledger(0, "restore early.backup", 0).contains("alice"));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
}
