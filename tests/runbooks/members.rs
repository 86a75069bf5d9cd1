//! Changing the members, and doing without one.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use floodwatch_config::{ClusterFile, read_toml};
use floodwatch_model::status::Status;
use floodwatch_model::verdict::Verdict;
use nix::sys::signal::Signal;

use crate::site::{Site, TRIO, server};
use crate::support::{Process, floodwatch, private_address, wait_for};

#[test]
fn three_members_become_five_and_three_others_under_an_open_alarm() {
    let mut site = Site::write("https");
    site.start(&TRIO);
    let past = site.alarm_after(&[]);
    site.vantages.order(|orders| orders.flooded = true);
    site.wait_until_reading(Status::Attack);

    site.revise(|file| file.servers.extend([3, 4].map(|k| server(k, "https"))));
    site.start(&[3, 4]);
    assert!(site.run("apply . --config admin.toml --dry-run", 0).contains("adds ledger members: s3, s4"));
    assert!(site.apply(0).contains("members are s0, s1, s2, s3, s4"));
    site.wait_until_reading(Status::Attack);
    // Only five members can do without two.
    site.kill(&[0, 1]);
    let past = site.alarm_after(&past);

    site.start(&[0, 1]);
    site.wait_until_reading(Status::Clear);
    site.revise(|file| _ = file.servers.drain(..2));
    assert!(site.apply(0).contains("members are s2, s3, s4"));
    site.wait_until_logged(0, "no longer lists s0");
    site.kill(&[0, 1, 4]);
    site.alarm_after(&past);
    wait_for("the links to those that left to go", || site.metric(3, r#"link_up{peer="s0"}"#).is_none());
}

/// s0 and s1 have been replaced, and are back on disks from before that. All three have the first `cluster.toml`.
/// Together with an empty disk, the two would be a whole ledger of the past.
fn with_ghosts() -> (Site, Vec<Verdict>) {
    let (mut site, _) = Site::with_history();
    let first = fs::read(site.path("cluster.toml")).unwrap();
    site.kill(&TRIO);
    let kept = |k| [site.data(k), site.path(&format!("server-s{k}.toml"))];
    let kept: Vec<_> = [0, 1].into_iter().flat_map(kept).collect();
    kept.iter().for_each(|path| Site::copy(path.clone(), path.with_extension("old")));
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.revise(|file| _ = file.servers.splice(..2, [3, 4].map(|k| server(k, "http"))));
    site.start(&[3, 4]);
    site.apply(0);
    site.kill(&[0, 1]);
    let past = site.alarm_after(&[]);

    kept.iter().for_each(|path| Site::copy(path.with_extension("old"), path.clone()));
    fs::write(site.path("cluster.toml"), first).unwrap();
    (site, past)
}

#[test]
fn members_that_never_heard_of_their_removal_are_refused_by_one_that_lost_its_disk() {
    let (mut site, past) = with_ghosts();
    site.signal(&[3, 4], Signal::SIGSTOP);
    site.wipe(&[2]);
    site.start(&TRIO);
    (0..2).for_each(|k| site.wait_until_logged(2, &format!("no longer lists s{k}")));
    site.wait_for_reason(0, "waiting for ledger members s2");
    site.kill(&[0, 1]);
    site.signal(&[3, 4], Signal::SIGCONT);
    site.alarm_after(&past);
}

#[test]
#[should_panic(expected = "retired members serve nothing")]
fn limit_retired_members_serve_an_old_history_beside_one_that_is_rebuilt_from_old_files() {
    let (mut site, _) = with_ghosts();
    site.kill(&[3, 4]);
    site.wipe(&[2]);
    _ = fs::remove_file(site.path("server-s2.applied"));
    site.start(&TRIO);
    wait_for("s0 to stop or serve", || site.log(0).contains("erase") || site.get(0, "/readyz").is_some());
    assert!(site.log(0).contains("erase"), "retired members serve nothing");
}

#[test]
fn members_that_were_replaced_stop_for_good_once_they_hear_of_it() {
    let (mut site, past) = with_ghosts();
    site.start(&[0, 1]);
    [0, 1].into_iter().for_each(|k| site.wait_until_logged(k, "erase its data folder"));
    site.wipe(&[2]);
    site.start(&[0, 1]);
    [0, 1].into_iter().for_each(|k| site.wait_until_logged(k, "erase its data folder"));
    site.kill(&[0, 1]);
    site.start(&[2]);
    site.alarm_after(&past);
}

#[test]
fn a_file_that_was_never_applied_stops_no_server() {
    let (mut site, past) = Site::with_history();
    let first = fs::read(site.path("cluster.toml")).unwrap();
    site.edit(|file| (file.revision, file.servers[2]) = (2, server(3, "http")));
    site.start(&[0]);
    // It needs a welcome from the member that its file has dropped.
    site.wait_until_reading(Status::Clear);
    fs::write(site.path("cluster.toml"), first).unwrap();
    site.start(&[0]);
    site.alarm_after(&past);
}

/// Those that leave must vote for the first steps, though the revision no longer lists them.
#[test]
fn a_member_with_a_file_that_was_never_applied_lets_in_one_that_it_does_not_list() {
    let (mut site, past) = Site::with_history();
    site.revise(|file| file.servers[2] = server(3, "http"));
    site.start(&[3]);
    site.apply(0);
    site.kill(&[2]);
    let applied = fs::read(site.path("cluster.toml")).unwrap();
    site.edit(|file| (file.revision, file.servers[2]) = (3, server(4, "http")));
    site.start(&[0]);
    site.wait_until_logged(0, "is listening");
    fs::write(site.path("cluster.toml"), applied).unwrap();
    // It needs a welcome from each of the others.
    site.start(&[3]);
    site.alarm_after(&past);
}

#[test]
fn two_live_members_of_three_give_way_in_one_revision() {
    let (mut site, past) = Site::with_history();
    site.revise(|file| _ = file.servers.splice(1.., [3, 4].map(|k| server(k, "http"))));
    site.start(&[3, 4]);
    assert!(site.apply(0).contains("members are s0, s3, s4"));
    site.kill(&[1, 2, 3]);
    site.alarm_after(&past);
}

#[test]
fn a_dead_member_is_replaced_under_another_name_and_then_at_another_address() {
    let (mut site, past) = Site::with_history();
    site.wipe(&[2]);
    site.revise(|file| file.servers[2] = server(3, "http"));
    site.start(&[3]);
    assert!(site.apply(0).contains("members are s0, s1, s3"));
    site.wipe(&[1]);
    let past = site.alarm_after(&past);

    site.revise(|file| file.servers[1] = server(1, "http"));
    site.start(&[1]);
    assert!(site.apply(0).contains("changes the addresses of server s1"));
    site.wait_until_reading(Status::Clear);
    site.kill(&[3]);
    site.alarm_after(&past);
}

#[test]
fn the_old_machine_of_a_member_that_has_moved_is_shut_out() {
    let (mut site, past) = Site::with_history();
    site.kill(&[2]);
    fs::create_dir_all(site.path("old/data")).unwrap();
    for name in ["cluster.toml", "server-s2.toml", "data/s2"] {
        Site::copy(site.path(name), site.path("old").join(name));
    }
    site.wipe(&[2]);
    site.revise(|file| file.servers[2] = server(2, "http"));
    site.start(&[2]);
    site.apply(0);
    site.wait_until_reading(Status::Clear);

    let _old = Process::start(&mut floodwatch(site.path("old"), "server --config server-s2.toml"));
    [0, 1].into_iter().for_each(|k| site.wait_until_logged(k, "another machine has taken the place of s2"));
    site.kill(&[1]);
    site.alarm_after(&past);
}

#[test]
fn a_member_at_a_new_address_ends_the_wait_of_one_that_restarted_without_it() {
    let (mut site, past) = Site::with_history();
    site.wipe(&[2]);
    site.start(&[1]);
    site.wait_for_reason(1, "waiting for ledger members s2");
    site.revise(|file| file.servers[2] = server(2, "http"));
    site.start(&[2]);
    site.alarm_after(&past);
}

/// With the commands of 0.3.0, this lost the alarm, and used its seq again.
#[test]
fn shrinking_to_a_member_that_missed_an_alarm_loses_nothing() {
    let (mut site, past) = Site::with_history();
    site.kill(&[0]);
    let past = site.alarm_after(&past);
    site.revise(|file| file.servers[1..].iter_mut().for_each(|server| server.member = false));
    assert!(site.apply(2).contains("nothing was changed, for want of s0"));

    // Nor does a file make s0 a ledger of one.
    site.kill(&[1, 2]);
    site.start(&[0]);
    site.wait_for_reason(0, "waiting for ledger members s1, s2");
    site.wait_until_logged(0, "run `floodwatch apply`");
    site.start(&[1, 2]);
    site.wait_until_reading(Status::Clear);
    assert!(site.apply(0).contains("members are s0\n"));
    site.kill(&[1, 2]);
    site.start(&[0]);
    site.alarm_after(&past);
}

#[test]
fn growing_to_nine_servers_leaves_every_cell_a_judge() {
    let (mut site, past) = Site::with_history();
    let others: Vec<_> = (3..9).collect();
    let first: ClusterFile = read_toml(&site.path("cluster.toml")).unwrap();
    site.edit(|file| {
        file.servers.extend(
            others.iter().map(|&k| floodwatch_config::ServerEntry { member: false, ..server(k, "http") }),
        );
        file.servers[..3].iter_mut().for_each(|server| server.reports = private_address().into());
        file.cells[0].judges = ["s6", "s7", "s8"].map(|name| name.parse().unwrap()).into();
        file.revision += 1;
    });
    assert!(site.apply(2).contains("cell c0 would have no server left"));
    site.revise(|file| {
        file.cells[0].judges.clear();
        file.servers[..3].clone_from_slice(&first.servers);
    });
    site.start(&others);
    site.apply(0);
    site.alarm_after(&past);
}

#[test]
fn after_a_minute_without_one_member_another_restarts_with_no_command() {
    let (mut site, past) = Site::with_history();
    site.kill(&[2]);
    sleep(Duration::from_secs(70));
    site.start(&[1]);
    let restarted = Instant::now();
    site.vantages.order(|orders| orders.flooded = true);
    site.wait_until_reading(Status::Attack);
    println!("alarms resumed after {:?}", restarted.elapsed());
    let past = site.alarm_after(&past);

    site.start(&[2]);
    let past = site.alarm_after(&past);
    site.kill(&[0]);
    site.alarm_after(&past);
}

#[test]
fn within_that_minute_it_starts_only_when_told_to_and_only_once() {
    let (mut site, past) = Site::with_history();
    site.kill(&[2]);
    site.start(&[0]);
    site.wait_for_reason(0, "waiting for ledger members s2");
    assert!(site.ledger(0, "start-without s2 --accept-risk", 2).contains("in use"));

    site.kill(&[0]);
    assert!(site.ledger(0, "start-without s1 s2 --accept-risk", 2).contains("no majority"));
    assert!(site.ledger(0, "start-without s7 --accept-risk", 2).contains("only other members"));
    assert!(site.ledger(0, "start-without s2", 1).contains("may be lost"));
    site.ledger(0, "start-without s2 --accept-risk", 0);
    Site::copy(site.data(0), site.path("waived"));
    site.start(&[0]);
    site.alarm_after(&past);

    site.start(&[0]);
    site.wait_for_reason(0, "waiting for ledger members s2");
    // An old copy of the disk does not bring the waiver back.
    site.kill(&[0]);
    Site::copy(site.path("waived"), site.data(0));
    site.start(&[0]);
    site.wait_for_reason(0, "waiting for ledger members s2");
}

#[test]
#[ignore = "needs root and iproute2"]
fn servers_link_where_no_large_packet_passes() {
    crate::support::enter_private_network();
    let mut site = Site::write("https");
    // It drops whatever is larger than its burst.
    crate::support::run("tc", "qdisc add dev lo root tbf rate 100mbit burst 500 limit 1000000");
    site.start(&TRIO);
    TRIO.iter().for_each(|&k| site.wait_until_logged(k, "driver: ready"));
    site.wipe(&[2]);
    site.start(&[2]);
    site.wait_until_logged(2, "driver: ready");
}

#[test]
fn a_cells_last_judge_moves_only_once_another_listens_at_its_new_address() {
    let (mut site, _) = Site::with_history();
    let moved = |k: usize| move |file: &mut ClusterFile| file.servers[k].reports = server(k, "http").reports;
    [0, 1].into_iter().for_each(|k| site.revise(moved(k)));
    assert!(site.apply(0).contains("restart it"));
    site.revise(moved(2));
    assert!(site.apply(2).contains("s0 does not listen at its address"));
    site.start(&[1]);
    wait_for("s1 to be ready", || site.get(1, "/readyz").is_some());
    site.apply(0);
}
