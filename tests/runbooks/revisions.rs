//! Changes of configuration: mistakes are refused, and revisions reach a running cluster.

use std::fs;
use std::path::PathBuf;

use floodwatch_config::{ClusterFile, CollectorFile, KeyEntry, read_toml, write_toml};
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;
use floodwatch_record::Entry;
use floodwatch_store::{Folder, Founding, SavedVersions, Store};
use nix::sched::{CloneFlags, unshare};

use crate::network::{Network, SETTLE};
use crate::site::{Site, TRIO, server};
use crate::support::{run, wait_for};

const CALM: &str = r#"cell_vantages{region="r0",cell="c0",state="calm"}"#;

fn set_keys(file: &mut ClusterFile, vantages: std::ops::RangeInclusive<u32>, generations: &[u16]) {
    file.keys.retain(|key| !vantages.contains(&key.vantage.0));
    file.keys.extend(vantages.map(|id| KeyEntry {
        vantage: VantageId(id),
        generations: generations.into(),
        retired: false,
    }));
}

#[test]
fn a_revision_reaches_a_server_that_was_down_and_outlasts_a_restart_on_the_old_file() {
    let (mut site, past) = Site::with_history();
    let old = fs::read(site.path("cluster.toml")).unwrap();
    site.kill(&[2]);
    site.revise(|file| set_keys(file, 20..=20, &[]));
    assert!(site.apply(0).contains("removes the keys of vantages: 20"));
    assert!(site.apply(0).starts_with("revision 2 is in force"), "it can be repeated");

    fs::write(site.path("cluster.toml"), old).unwrap();
    assert!(
        site.apply(2).contains("revision 2 is in force, and this is another file with the older revision 1")
    );
    for restarted in [&[2][..], &TRIO] {
        site.start(restarted);
        for k in TRIO {
            wait_for("all but the revoked vantage", || site.metric(k, CALM) == Some(19.0));
            assert_eq!(site.metric(k, "config_revision"), Some(2.0));
        }
        site.wait_until_reading(Status::Clear);
    }
    site.wipe(&[1]);
    site.start(&[1]);
    wait_for("a wiped server to fetch it", || site.metric(1, "config_revision") == Some(2.0));
    site.alarm_after(&past);
}

#[test]
fn keys_are_rotated_by_apply_and_stay_so_through_restarts() {
    let (mut site, past) = Site::with_history();
    site.revise(|file| set_keys(file, 1..=20, &[0, 1]));
    site.apply(0);
    site.vantages.order(|orders| orders.generation = 1);
    site.revise(|file| set_keys(file, 1..=20, &[1]));
    site.apply(0);
    for k in TRIO {
        site.start(&[k]);
        site.wait_until_reading(Status::Clear);
    }
    let past = site.alarm_after(&past);

    // Whoever kept the old keys claims a flood.
    site.vantages.order(|orders| (orders.generation, orders.flooded) = (0, true));
    let refused = r#"reports_dropped_total{reason="unknown_key",by="server"}"#;
    wait_for("the old keys to be refused", || site.metric(0, refused) > Some(400.0));
    assert_eq!(site.history(0), past);
}

#[test]
fn an_edit_without_a_new_revision_is_refused_by_apply_and_by_both_ends_of_a_link() {
    let (mut site, _) = Site::with_history();
    site.edit(|file| file.tolerated_liars = 0.2);
    assert!(site.apply(2).contains("init --update"));
    site.wipe(&[2]);
    site.start(&[2]);
    TRIO.iter()
        .for_each(|&k| site.wait_until_logged(k, "differs from this server's, but both say revision 1"));
    wait_for("the metric", || site.metric(0, r#"link_conflict{peer="s2"}"#) == Some(1.0));
    assert_eq!(site.status(2).unwrap().status, Status::Unknown);

    site.run("init . --update", 0);
    site.start(&[2]);
    site.wait_until_reading(Status::Clear);
    assert!(site.run("apply . --config reader.toml", 2).contains("admin token"));
}

#[test]
fn a_server_that_is_started_twice_says_so() {
    let (site, _) = Site::with_history();
    assert!(site.run("server --config server-s0.toml", 2).contains("is in use"));
}

#[test]
fn a_file_that_was_never_applied_gives_way_to_the_ledger() {
    let (mut site, _) = Site::with_history();
    site.revise(|file| set_keys(file, 20..=20, &[]));
    for is_wiped in [false, true] {
        if is_wiped {
            site.wipe(&[2]);
        }
        site.start(&[2]);
        wait_for("s2 to be ready", || site.get(2, "/readyz").is_some());
        wait_for("the ledger's revision", || site.metric(2, "config_revision") == Some(1.0));
        wait_for("every vantage", || site.metric(2, CALM) == Some(20.0));
    }
    assert!(site.apply(0).contains("removes the keys of vantages: 20"));
}

#[test]
#[ignore = "needs root"]
fn a_revocation_is_applied_beside_a_full_disk_and_no_restart_undoes_it() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let mut site = Site::write("http");
    fs::create_dir_all(site.data(0)).unwrap();
    run("mount", &format!("-t tmpfs -o size=8m,mode=700 small {}", site.data(0).display()));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.run("token add . alice --role read", 0);
    site.apply(0);
    let data = site.data(0);
    let has_saved = |revision| SavedVersions::peek(&data).is_some_and(|it| it.revision() == revision);
    wait_for("s0 to save it", || has_saved(2));
    let alice = floodwatch_config::ClientFile::load(&site.path("tokens/alice.toml")).unwrap().token.unwrap();
    let request = site.http().get(format!("{}v1/regions", site.api(0))).bearer_auth(alice.expose());
    let status = || request.try_clone().unwrap().send().ok().map(|answer| answer.status().as_u16());
    // The server's cluster.toml is as old as its disk.
    let before = fs::read(site.path("cluster.toml")).unwrap();
    fs::write(data.join("filler"), vec![0; 8 << 20]).unwrap_err();
    site.run("token revoke . alice", 0);
    site.apply(0);
    wait_for("the revocation", || status() == Some(401));
    fs::write(site.path("cluster.toml"), before).unwrap();
    let status_after_a_lone_start = |site: &mut Site| {
        site.kill(&TRIO);
        site.start(&[0]);
        crate::support::eventually("an answer", status)
    };
    assert_eq!(status_after_a_lone_start(&mut site), 503);

    site.start(&[1, 2]);
    wait_for("its peers' word", || status() == Some(401));
    fs::remove_file(data.join("filler")).unwrap();
    wait_for("s0 to save the revocation", || has_saved(3));
    assert_eq!(status_after_a_lone_start(&mut site), 401);
}

#[test]
#[ignore = "needs root"]
fn a_member_that_restarts_on_a_full_disk_answers_readers_and_is_not_ready() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run("mount", "--make-rprivate /");
    let mut site = Site::write("http");
    fs::create_dir_all(site.data(0)).unwrap();
    run("mount", &format!("-t tmpfs -o size=8m,mode=700 small {}", site.data(0).display()));
    site.start(&TRIO);
    let past = site.alarm_after(&[]);
    site.kill(&[0]);
    let past = site.alarm_after(&past);
    // Not even the last page of the history has room.
    let slots = fs::File::options().write(true).open(site.data(0).join("log/slots")).unwrap();
    slots.set_len(slots.metadata().unwrap().len().next_multiple_of(4096)).unwrap();
    fs::write(site.data(0).join("filler"), vec![0; 8 << 20]).unwrap_err();
    site.start(&[0]);
    site.wait_until_reading(Status::Clear);
    assert_eq!(site.metric(0, "disk_full"), Some(1.0));
    assert!(site.get(0, "/readyz").is_none());

    fs::remove_file(site.data(0).join("filler")).unwrap();
    wait_for("its vote to count", || site.get(0, "/readyz").is_some());
    site.kill(&[1]);
    site.alarm_after(&past);
}

/// Stops all, and leaves s0 a ledger as 0.4.0 wrote it: its revision has no date.
fn undate(site: &mut Site) {
    site.wipe(&[1, 2]);
    site.kill(&[0]);
    let folder = Folder::writable(&site.data(0)).unwrap();
    let (store, stored) = Store::open(folder, &"floodwatch".parse().unwrap()).unwrap();
    let mut founding = Founding::on_what_is_left(&store, &stored).unwrap();
    let revision = founding.state().revision().unwrap().clone();
    founding.push(&Entry::Revision(revision.clone())).unwrap();
    founding.finish(revision.members).unwrap();
}

/// Starts all, and returns the revisions that they run once they vouch for them.
fn restart_all(site: &mut Site) -> [Option<f64>; 3] {
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    TRIO.map(|k| site.metric(k, "config_revision"))
}

#[test]
fn a_later_file_that_most_members_run_takes_the_place_of_an_undated_revision() {
    let (mut site, _) = Site::with_history();
    undate(&mut site);
    site.revise(|file| set_keys(file, 20..=20, &[]));
    assert_eq!(restart_all(&mut site), [Some(2.0); 3]);
}

#[test]
fn an_undated_revision_that_most_members_have_run_gives_way_to_no_file() {
    let (mut site, past) = Site::with_history();
    undate(&mut site);
    site.start(&TRIO);
    site.alarm_after(&past);
    site.revise(|file| set_keys(file, 20..=20, &[]));
    assert_eq!(restart_all(&mut site), [Some(1.0); 3]);
}

#[test]
fn the_revision_of_a_recovery_gives_way_to_no_file() {
    let (mut site, _) = Site::with_history();
    site.kill(&TRIO);
    site.revise(|file| file.tolerated_liars = 0.2);
    site.ledger(0, "recover --accept-risk", 0);
    site.wipe(&[1, 2]);
    site.revise(|file| set_keys(file, 20..=20, &[]));
    assert_eq!(restart_all(&mut site), [Some(2.0); 3]);
}

#[test]
fn a_server_that_restarts_without_a_quorum_judges_by_the_revision_that_it_saved() {
    let (mut site, _) = Site::with_history();
    wait_for("s0 to save it", || SavedVersions::peek(&site.data(0)).is_some());
    site.kill(&TRIO);
    site.revise(|file| set_keys(file, 1..=19, &[]));
    site.start(&[0]);
    wait_for("every vantage", || site.metric(0, CALM) == Some(20.0));
    assert_eq!(site.metric(0, "config_revision"), Some(1.0));
}

#[test]
fn a_member_that_has_moved_judges_by_the_ledgers_roster_until_apply() {
    let (mut site, _) = Site::with_history();
    site.revise(|file| {
        set_keys(file, 20..=20, &[]);
        file.servers[2].api = server(2, "http").api;
    });
    for is_wiped in [false, true] {
        if is_wiped {
            site.wipe(&[2]);
        }
        site.start(&[2]);
        wait_for("s2 to be ready", || site.get(2, "/readyz").is_some());
        wait_for("every vantage", || site.metric(2, CALM) == Some(20.0));
    }
    site.apply(0);
    wait_for("all but the revoked vantage", || site.metric(2, CALM) == Some(19.0));
}

fn wait_until_parts_are_kept(network: &Network) {
    let is_kept = |path: &PathBuf| path.extension().is_some_and(|it| it == "part");
    let files = || fs::read_dir(network.site.path("far")).unwrap().map(|it| it.unwrap().path());
    wait_for("both to keep their parts", || files().filter(is_kept).count() == 2);
}

fn restart_collectors_alone_on_new_files(network: &mut Network) {
    for file in fs::read_dir(network.site.path("collectors")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), network.site.path("far").join(file.file_name())).unwrap();
    }
    network.site.kill(&TRIO);
    network.restart_collectors();
}

#[test]
fn a_collector_that_restarts_on_a_file_that_was_never_applied_does_not_run_it() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    network.write_roster(&[("c0", 101..=104)]);
    network.site.run("init . --update --roster roster.csv", 0);
    restart_collectors_alone_on_new_files(&mut network);
    wait_for("the ledger's revision", || network.collector_log(0).contains("revision 2 is in "));
}

#[test]
fn a_collector_leaves_a_revision_that_a_restore_has_lost() {
    let mut network = Network::start("http");
    network.site.run("backup --config admin.toml early.backup", 0);
    network.site.edit(|file| file.tolerated_liars = 0.2);
    network.change("");
    let lost: ClusterFile = read_toml(&network.site.path("cluster.toml")).unwrap();
    fs::write(network.site.path("prefixes.csv"), "prefix\n203.0.113.0/24\n192.0.2.0/24\n").unwrap();
    network.site.run("init . --update --prefixes prefixes.csv", 0);

    network.site.wipe(&TRIO);
    network.site.edit(|file| file.revision = lost.revision);
    network.site.ledger(0, "restore early.backup", 0);
    network.site.start(&TRIO);
    network.site.wait_until_reading(Status::Clear);
    network.flood("192.0.2.9", 101..=106);
}

#[test]
fn a_collector_whose_later_file_has_another_key_runs_that_only_once_it_is_applied() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    network.site.revise(|file| file.collectors.iter_mut().for_each(|it| it.generations = Some(vec![1])));
    restart_collectors_alone_on_new_files(&mut network);
    wait_for("its start", || network.collector_log(0).contains("listening on"));
    assert!(network.collector_log(0).contains("revision 2 is in "), "it runs the revision that it kept");
    network.site.start(&TRIO);
    network.site.wait_until_reading(Status::Clear);

    // The key that it kept counts for nothing from here on.
    network.wait_for_collectors(&network.site.apply(0));
    network.flood("203.0.113.9", 101..=106);
}

#[test]
fn a_collector_whose_key_was_replaced_is_heard_by_a_server_that_has_no_revision_to_offer() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    network.stop_collectors();
    network.site.revise(|file| file.collectors.iter_mut().for_each(|it| it.generations = Some(vec![1])));
    network.site.apply(0);
    let saved = || SavedVersions::peek(&network.site.data(0));
    wait_for("s0 to save it", || saved().is_some_and(|it| it.revision() == 3));
    restart_collectors_alone_on_new_files(&mut network);
    network.site.revise(|file| file.tolerated_liars = 0.2);
    network.site.start(&[0]);
    wait_for("a note for its reports", || network.collector_log(0).contains(" answers\n"));
}

/// The collectors get a new key, and `meanwhile` acts. Then the servers are restored from before.
fn restored_from_before_a_new_key(meanwhile: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::start("http");
    network.site.run("backup --config admin.toml early.backup", 0);
    let early = fs::read(network.site.path("cluster.toml")).unwrap();
    network.site.edit(|file| file.collectors.iter_mut().for_each(|it| it.generations = Some(vec![0, 1])));
    network.change("");
    meanwhile(&mut network);
    network.site.wipe(&TRIO);
    fs::write(network.site.path("cluster.toml"), early).unwrap();
    network.site.ledger(0, "restore early.backup", 0);
    network.site.start(&TRIO);
    network
}

#[test]
fn a_collector_whose_key_a_restore_has_lost_goes_back_to_the_key_in_its_file() {
    restored_from_before_a_new_key(|_| {}).site.wait_until_reading(Status::Clear);
}

#[test]
#[should_panic(expected = "they are heard")]
fn limit_collectors_that_have_no_key_of_a_restored_revision_need_their_files() {
    let network = restored_from_before_a_new_key(|network| {
        network.stop_collectors();
        Site::copy(network.site.path("collectors"), network.site.path("far"));
        network.restart_collectors();
    });
    wait_for("the new ledger", || network.site.get(0, "/readyz").is_some());
    std::thread::sleep(3 * SETTLE);
    assert!(network.site.status(0).is_some_and(|it| it.status == Status::Clear), "they are heard");
}

#[test]
#[should_panic(expected = "it stays clear")]
fn known_bug_a_cell_of_new_routers_makes_its_region_unknown_until_they_have_learned() {
    let network = Network::start("http");
    network.traffic.lock().unwrap().routers.extend(111..=116);
    network.write_roster(&[("c0", 101..=106), ("c1", 111..=116)]);
    network.change("--roster roster.csv");
    let began = std::time::Instant::now();
    while began.elapsed() < SETTLE {
        let status = network.site.status(0).expect("it answers");
        assert!(status.status == Status::Clear, "it stays clear: {:?}", status.reason);
        std::thread::sleep(crate::support::PAUSE);
    }
}

#[test]
fn a_collector_whose_file_differs_from_the_revision_of_its_number_only_in_judges_reports_to_those_in_force() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    network.stop_collectors();
    let cluster: ClusterFile = read_toml(&network.site.path("cluster.toml")).unwrap();
    let (judge, gone) = (cluster.servers[2].reports.to_string(), server(2, "http").reports.to_string());
    for path in fs::read_dir(network.site.path("far")).unwrap().map(|it| it.unwrap().path()) {
        match path.extension().and_then(|it| it.to_str()) {
            Some("toml") => fs::write(&path, fs::read_to_string(&path).unwrap().replace(&judge, &gone)),
            _ if path.is_dir() => fs::remove_dir_all(path),
            _ => fs::remove_file(path),
        }
        .unwrap();
    }
    network.restart_collectors();
    wait_until_parts_are_kept(&network);
    assert!(network.collector_log(0).contains("is in force"), "it takes the judges of the revision in force");
    for _ in 0..2 {
        wait_for("the judge that its file lacks", || {
            network.collector_log(0).contains(&format!("{judge} answers"))
        });
        network.restart_collectors();
    }
}

#[test]
fn collectors_that_know_no_server_of_a_recovery_are_invited_by_the_new_ones() {
    let mut network = Network::start("http");
    network.site.wipe(&[1, 2]);
    network.site.kill(&[0]);
    network.site.revise(|file| file.servers = TRIO.map(|k| server(k, "http")).into());
    network.site.ledger(0, "recover --accept-risk", 0);
    network.site.start(&TRIO);
    network.wait_for_collectors("revision 3 is in force");
    network.flood("203.0.113.9", 101..=106);
}

#[test]
fn collectors_that_restart_on_the_new_addresses_of_all_servers_are_heard_before_apply() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    network.site.revise(|file| file.servers = TRIO.map(|k| server(k, "http")).into());
    restart_collectors_alone_on_new_files(&mut network);
    network.site.start(&TRIO);
    network.site.wait_until_reading(Status::Clear);
    network.flood("203.0.113.9", 101..=106);
    network.wait_for_collectors(&network.site.apply(0));
    network.calm();
}

#[test]
fn a_server_with_an_empty_disk_judges_nothing_until_it_has_a_version_of_the_ledger() {
    let (mut site, _) = Site::with_history();
    site.kill(&TRIO);
    site.wipe(&[0]);
    site.revise(|file| set_keys(file, 1..=19, &[]));
    site.start(&[0]);
    let running = crate::support::eventually("its start", || site.metric(0, "config_revision"));
    assert_eq!(running, 0.0);
    let refused = r#"reports_dropped_total{reason="unknown_key",by="server"}"#;
    wait_for("reports to come", || site.metric(0, refused) > Some(100.0));
    assert_eq!(site.metric(0, CALM), None, "not even the one vantage that its file has a key for");
    assert!(site.get(0, "/v1/prefixes").is_none());
}

/// Plays a flood that is over before any server has a quorum.
fn flood_briefly(network: &Network) {
    network.traffic.lock().unwrap().floods.push(([203, 0, 113, 1].into(), 101..=106));
    wait_for("the flood in an outbox", || network.outboxes()[0].windows(4).any(|it| it == [203, 0, 113, 1]));
    network.traffic.lock().unwrap().floods.clear();
    std::thread::sleep(SETTLE);
}

#[test]
fn a_flood_is_recorded_though_only_a_server_with_an_empty_disk_was_up() {
    let mut network = Network::start("http");
    network.site.kill(&TRIO);
    network.site.wipe(&[0]);
    network.site.start(&[0]);
    flood_briefly(&network);
    network.site.start(&[1, 2]);
    wait_for("its record", || network.attacks("") == ["203.0.113.1/32"]);
}

#[test]
fn a_flood_that_was_reported_with_a_withdrawn_key_is_recorded_once_its_collector_has_the_new_one() {
    let mut network = Network::start("http");
    wait_until_parts_are_kept(&network);
    wait_for("s0 to save its revision", || SavedVersions::peek(&network.site.data(0)).is_some());
    network.site.kill(&[0]);
    network.site.revise(|file| file.collectors.iter_mut().for_each(|it| it.generations = Some(vec![1])));
    network.site.apply(0);
    network.site.kill(&TRIO);
    network.site.start(&[0]);
    flood_briefly(&network);
    restart_collectors_alone_on_new_files(&mut network);
    network.site.start(&TRIO);
    wait_for("its record", || network.attacks("") == ["203.0.113.1/32"]);
}

/// s0 alone judges, and the next revision's `prefixes.csv` is slow to fetch. A host takes 100,000 packets a second
/// through each router.
fn with_a_slow_list() -> Network {
    let mut network = Network::start("http");
    network.traffic.lock().unwrap().busy = Some("203.0.113.9".parse().unwrap());
    network.site.edit(|file| file.cells[0].judges = vec!["s0".parse().unwrap()]);
    fs::write(network.site.path("prefixes.csv"), "prefix,ceiling_pps\n203.0.113.0/24,2000000\n").unwrap();
    network.change("--prefixes prefixes.csv");
    network.stop_collectors();
    // With the budget of a large fleet, 600 KB take 7 s.
    for issued in fs::read_dir(network.site.path("collectors")).unwrap().map(Result::unwrap) {
        let file = CollectorFile { budget: 64.into(), ..read_toml(&issued.path()).unwrap() };
        write_toml(&network.site.path("far").join(issued.file_name()), &file).unwrap();
    }
    network.restart_collectors();
    std::thread::sleep(SETTLE);
    network.site.wait_until_reading(Status::Clear);
    let row = |n: u32| format!("{}/32,{n:0>100},\n", std::net::Ipv4Addr::from(n + (11 << 24)));
    let rows = String::from_iter((0..4000).map(row));
    fs::write(
        network.site.path("prefixes.csv"),
        format!("prefix,customer,ceiling_pps\n203.0.113.0/24,own,20000000\n{rows}"),
    )
    .unwrap();
    network
}

#[test]
fn judges_that_move_are_reported_to_while_the_prefix_list_of_that_revision_is_on_its_way() {
    let network = with_a_slow_list();
    network.watch(2);
    network.site.edit(|file| file.cells[0].judges = vec!["s1".parse().unwrap()]);
    network.change("--prefixes prefixes.csv");
    std::thread::sleep(SETTLE);
    network.assert_never_unknown();
    network.flood("11.0.0.7", 101..=106);
}

#[test]
fn routers_that_a_revision_adds_are_not_judged_by_the_list_that_it_replaces() {
    let network = with_a_slow_list();
    network.write_roster(&[("c0", 101..=130)]);
    network.traffic.lock().unwrap().routers.extend(107..=130);
    network.site.edit(|file| file.cells[0].judges = vec!["s1".parse().unwrap()]);
    network.change("--roster roster.csv --prefixes prefixes.csv");
    assert_eq!(network.attacks(""), [""; 0], "the revision that has those routers has a higher ceiling");
}

#[test]
fn a_cell_that_is_renamed_is_heard_while_the_prefix_list_of_that_revision_is_on_its_way() {
    let network = with_a_slow_list();
    // It takes minutes.
    let row = |n: u32| format!("{}/32,{n:0>100}\n", std::net::Ipv4Addr::from(n + (11 << 24)));
    let rows = String::from_iter((0..100_000).map(row));
    fs::write(network.site.path("prefixes.csv"), format!("prefix,customer\n{rows}")).unwrap();
    network.write_roster(&[("c1", 101..=106)]);
    network.site.run("init . --update --roster roster.csv --prefixes prefixes.csv", 0);
    network.site.apply(0);
    wait_for("its routers", || network.site.metric(0, &CALM.replace("c0", "c1")) == Some(6.0));
    assert!(!network.collector_log(0).contains("revision 4 is in force"));
}

#[test]
fn a_cell_that_is_renamed_never_reads_unknown() {
    let network = with_a_slow_list();
    network.watch(2);
    network.write_roster(&[("c1", 101..=106)]);
    network.change("--roster roster.csv --prefixes prefixes.csv");
    network.assert_never_unknown();
}

#[test]
fn routers_that_change_their_cell_are_heard_while_the_prefix_list_of_that_revision_is_on_its_way() {
    let network = with_a_slow_list();
    // It takes minutes.
    let row = |n: u32| format!("{}/32,{n:0>100},\n", std::net::Ipv4Addr::from(n + (11 << 24)));
    let rows = String::from_iter((0..100_000).map(row));
    let list = format!("prefix,customer,ceiling_pps\n203.0.113.0/24,own,20000000\n{rows}");
    fs::write(network.site.path("prefixes.csv"), list).unwrap();
    network.write_roster(&[("c0", 101..=103), ("c1", 104..=106)]);
    network.site.run("init . --update --roster roster.csv --prefixes prefixes.csv", 0);
    network.site.apply(0);
    wait_for("the new cell", || network.site.metric(0, &CALM.replace("c0", "c1")) == Some(3.0));
    network.flood("203.0.113.77", 104..=106);
    assert!(!network.collector_log(0).contains("revision 4 is in force"));
}
