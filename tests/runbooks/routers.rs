//! Routine changes, under floods, on collectors that are neither restarted nor given a file.

use std::fs;
use std::thread::sleep;

use floodwatch_config::{CollectorEntry, KeyEntry, RouterEntry};
use floodwatch_model::keys::CollectorId;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;
use floodwatch_model::time::LEASE;
use nix::sys::signal::Signal;

use crate::network::{Network, SETTLE, WARM_UP};
use crate::site::{Site, TRIO, server};
use crate::support::{Process, floodwatch, private_address, wait_for};

#[test]
fn routers_are_added_moved_and_removed() {
    let network = Network::start("http");
    network.watch(1);
    // The new ones outnumber the old, and do not export yet.
    network.write_roster(&[("c0", 91..=106)]);
    assert!(network.change("--roster roster.csv").contains("adds vantages: 91-100"));
    sleep(SETTLE);
    network.flood("203.0.113.1", 101..=106);
    network.traffic.lock().unwrap().routers.extend(91..=100);
    network.flood("203.0.113.2", 91..=94);
    wait_for("all to vote", || network.states(0).iter().all(|it| ["calm", "witness"].contains(&it.as_str())));

    network.write_roster(&[("c0", 93..=99), ("c1", 100..=106)]);
    assert!(network.change("--roster roster.csv").contains("moves to another cell: vantages 100-106"));
    network.flood("203.0.113.3", 100..=103);
    sleep(SETTLE);
    assert_eq!(network.attacks("?open=true").len(), 3);
    network.calm();
    assert_eq!(network.attacks("").len(), 3, "none ended and began again");
    network.assert_never_unknown();
}

#[test]
fn a_busy_prefix_is_added_with_a_guard_among_thousands() {
    let network = Network::start("http");
    network.traffic.lock().unwrap().busy = "192.0.2.80".parse().ok();
    network.watch(1);
    network.flood("203.0.113.1", 101..=106);
    sleep(WARM_UP);
    let mut list = String::from("prefix,customer,vantages\n203.0.113.0/24,,\n192.0.2.0/24,acme,101-103\n");
    list.extend((0..5000).map(|k| format!("10.{}.{}.0/24,c{k},\n", k / 256, k % 256)));
    fs::write(network.site.path("prefixes.csv"), list).unwrap();
    network.change("--prefixes prefixes.csv");
    network.flood("192.0.2.9", 101..=103);
    sleep(WARM_UP);
    assert_eq!(network.attacks(""), ["192.0.2.9/32", "203.0.113.1/32"]);
    network.calm();
    network.assert_never_unknown();
}

#[test]
fn every_judge_moves_at_once_and_keys_rotate_and_both_outlast_a_restart() {
    let mut network = Network::start("http");
    network.watch(1);
    network.flood("203.0.113.1", 101..=106);
    let others = [3, 4, 5];
    network.site.revise(|file| {
        file.servers
            .extend(others.map(|k| floodwatch_config::ServerEntry { member: false, ..server(k, "http") }));
        file.cells[0].judges = others.map(|k| format!("s{k}").parse().unwrap()).into();
    });
    network.site.start(&others);
    assert!(network.change("").contains("changes the judges of cells: c0"));
    for generations in [vec![0, 1], vec![1]] {
        network.site.edit(|file| {
            file.collectors.iter_mut().for_each(|it| it.generations = Some(generations.clone()))
        });
        network.change("");
    }
    sleep(SETTLE);
    network.flood("203.0.113.2", 101..=106);
    assert_eq!(network.attacks("").len(), 2);
    network.calm();
    network.assert_never_unknown();
    wait_for("none to be behind", || network.site.metric(3, "senders_behind") == Some(0.0));

    // Their files have a revoked key, and name no judge of today.
    network.restart_collectors();
    sleep(SETTLE);
    network.site.wait_until_reading(Status::Clear);
    network.flood("203.0.113.3", 101..=106);
}

#[test]
fn old_judges_are_reported_to_until_a_slow_new_one_has_taken_over() {
    let mut network = Network::start("http");
    let metrics = crate::support::private_address();
    network.site.edit(|file| file.collectors[0].metrics = Some(metrics));
    network.site.revise(|file| {
        file.servers.push(floodwatch_config::ServerEntry { member: false, ..server(3, "http") });
        file.cells[0].judges = vec!["s0".parse().unwrap()];
    });
    network.site.start(&[3]);
    network.change("");
    network.stop_collectors();
    Site::copy(network.site.path("collectors"), network.site.path("far"));
    network.restart_collectors();
    sleep(SETTLE);
    network.site.wait_until_reading(Status::Clear);
    sleep(SETTLE);
    network.watch(1);
    network.site.edit(|file| file.cells[0].judges = vec!["s3".parse().unwrap()]);
    network.site.signal(&[3], Signal::SIGSTOP);
    network.change("");
    sleep(LEASE * 5 / 4);
    network.site.signal(&[3], Signal::SIGCONT);
    sleep(SETTLE);
    network.assert_never_unknown();
    let cluster: floodwatch_config::ClusterFile =
        floodwatch_config::read_toml(&network.site.path("cluster.toml")).unwrap();
    let [old, new] = [0, 3].map(|k| format!("judge=\"{}\"", cluster.servers[k].reports));
    wait_for("the collector to leave the old judge", || {
        let text =
            network.site.http().get(format!("http://{metrics}/metrics")).send().unwrap().text().unwrap();
        text.contains(&new) && !text.contains(&old)
    });
}

#[test]
fn a_revision_whose_judges_are_out_of_reach_can_be_taken_back() {
    let mut network = Network::start("http");
    network.site.revise(|file| {
        file.servers.push(floodwatch_config::ServerEntry { member: false, ..server(3, "http") });
        file.cells[0].judges = vec!["s3".parse().unwrap()];
    });
    network.site.start(&[3]);
    network.change("");
    network.site.kill(&[3]);
    network.site.wait_until_reading(Status::Unknown);
    network.site.edit(|file| file.cells[0].judges = vec!["s0".parse().unwrap()]);
    network.change("");
    network.site.wait_until_reading(Status::Clear);
}

#[test]
fn a_lone_vantage_with_a_file_of_0_3_0_takes_a_new_key_and_a_new_judge() {
    let (site, _) = Site::with_history();
    site.revise(|file| {
        file.cells[0].vantages = "1-21".parse().unwrap();
        file.cells[0].judges = vec!["s0".parse().unwrap()];
    });
    site.apply(0);
    let issued = fs::read_to_string(site.path("vantages/21.toml")).unwrap();
    let is_old = |line: &&str| {
        !["revision", "roster", "budget", "[tolerance]", "share"].iter().any(|key| line.starts_with(key))
    };
    fs::write(site.path("old.toml"), issued.lines().filter(is_old).collect::<Vec<_>>().join("\n")).unwrap();
    let _vantage =
        Process::start(&mut floodwatch(site.path(""), "vantage --config old.toml --sflow 127.0.0.1:0"));
    for (revision, generations) in [(3, vec![0, 1]), (4, vec![1])] {
        site.revise(|file| {
            file.keys = vec![KeyEntry { vantage: VantageId(21), generations, retired: false }];
            file.cells[0].judges = vec!["s1".parse().unwrap()];
        });
        site.apply(0);
        let kept = || fs::read_to_string(site.path("old.baseline.part")).unwrap_or_default();
        wait_for("it to keep its part", || kept().contains(&format!("revision = {revision}")));
    }
    sleep(SETTLE);
    wait_for("it to be heard", || site.run("vantages --config reader.toml", 0).contains("source is silent"));
}

#[test]
fn a_lone_vantage_that_knows_no_server_is_invited_by_the_new_ones() {
    let (mut site, at) = (Site::write("http"), private_address());
    fs::write(
        site.path("roster.csv"),
        format!("vantage,region,exporter,lone_vantage_at\n21,r0,192.0.2.1,{at}\n"),
    )
    .unwrap();
    site.run("init . --update --roster roster.csv", 0);
    fs::copy(site.path("vantages/21.toml"), site.path("own.toml")).unwrap();
    site.revise(|file| file.servers = TRIO.map(|k| server(k, "http")).into());
    site.start(&TRIO);
    let _vantage =
        Process::start(&mut floodwatch(site.path(""), &format!("vantage --config own.toml --sflow {at}")));
    wait_for("a quorum", || site.get(0, "/readyz").is_some());
    wait_for("it to be heard", || site.run("vantages --config reader.toml", 0).contains("source is silent"));
}

#[test]
fn a_collector_that_starts_on_a_file_that_was_never_applied_goes_back() {
    let mut network = Network::start("http");
    network.site.revise(|file| file.tolerated_liars = 0.2);
    network.stop_collectors();
    Site::copy(network.site.path("collectors"), network.site.path("far"));
    network.restart_collectors();
    wait_for("the ledger's revision", || network.collector_log(0).contains("revision 2 is in force"));
}

#[test]
fn a_retired_collectors_id_is_not_given_out_again() {
    let (site, _) = Site::with_history();
    let (id, address) = (CollectorId(1), "127.0.0.1:6343".parse().unwrap());
    let exporter = "127.0.0.9".parse().ok();
    site.edit(|file| file.routers = vec![RouterEntry { exporter, ..RouterEntry::new(VantageId(1)) }]);
    site.revise(|file| file.collectors = vec![CollectorEntry::new(id, address, Default::default())]);
    site.apply(0);
    site.edit(|file| (file.revision, file.collectors[0].vantages) = (9, "1".parse().unwrap()));
    assert!(site.run("init . --update", 2).contains("collector 1 is retired"));
    assert!(site.apply(2).contains("collector 1 is retired"));
}
