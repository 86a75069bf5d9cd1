//! Steps that an operator takes out of order, mistypes, or takes beside a fault.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;
use std::{fs, io, thread};

use floodwatch_config::{ClientFile, ServerEntry, ServerFile, read_toml, write_toml};
use floodwatch_model::status::Status;
use nix::sys::signal::Signal;
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::RcvBuf;

use crate::network::Network;
use crate::site::{Site, TRIO, server};
use crate::support::{private_address, wait_for};

#[test]
fn a_token_that_is_added_before_a_rotations_end_is_applied_locks_nobody_out() {
    let mut site = Site::write("https");
    site.start(&TRIO);
    site.wait_until_reading(Status::Clear);
    site.run("rotate start .", 0);
    site.apply(0);
    site.run("rotate finish .", 0);
    site.run("token add . alice --role admin", 0);
    site.run("apply . --config admin.toml --dry-run", 0);
    assert!(site.run("rotate start .", 2).contains("run `floodwatch apply` first"));
    site.apply(0);
    site.run("init . --update", 0);
    let trusted = ClientFile::load(&site.path("admin.toml")).unwrap().ca.unwrap();
    assert_eq!(trusted.matches("BEGIN CERTIFICATE").count(), 1);
}

#[test]
fn an_edit_that_was_numbered_and_applied_by_hand_is_followed_by_the_next_number() {
    let (site, _) = Site::with_history();
    site.edit(|file| (file.revision, file.max_liars) = (2, Some(3)));
    site.apply(0);
    site.revise(|file| file.max_liars = Some(2));
    assert!(site.apply(0).contains("revision 3 is in force"));
}

#[test]
fn collectors_that_restart_with_a_mistyped_address_take_its_correction() {
    let mut network = Network::start("http");
    let foreign = "192.0.2.1:9343".parse().ok();
    network.site.edit(|file| (file.collectors[0].metrics, file.collectors[1].listen) = (foreign, foreign));
    network.change("");
    let is_kept = |entry: &fs::DirEntry| {
        entry.path().extension().is_some_and(|it| it == "part")
            && fs::read_to_string(entry.path()).unwrap().contains("192.0.2.1:9343")
    };
    wait_for("both to keep it", || {
        fs::read_dir(network.site.path("far")).unwrap().flatten().filter(is_kept).count() == 2
    });
    network.restart_collectors();
    wait_for("the complaints", || (0..2).all(|k| network.collector_log(k).contains("192.0.2.1:9343")));

    let metrics = private_address();
    network.site.edit(|file| (file.collectors[0].metrics, file.collectors[1].listen) = (Some(metrics), None));
    network.change("");
    wait_for("the metrics", || TcpStream::connect(metrics).is_ok());
    wait_for("the routers' port", || (0..2).all(|k| network.collector_log(k).contains("listening on")));
}

#[test]
fn collectors_whose_judges_are_all_lost_learn_of_a_recovery_from_another_server() {
    let mut network = Network::start("http");
    network.site.revise(|file| {
        file.servers.push(ServerEntry { member: false, ..server(3, "http") });
        file.cells[0].judges = vec!["s3".parse().unwrap()];
    });
    network.site.start(&[3]);
    network.site.apply(0);
    // As if they had been installed only now, and never knew other judges.
    network.stop_collectors();
    Site::copy(network.site.path("collectors"), network.site.path("far"));
    network.restart_collectors();
    network.site.wait_until_reading(Status::Clear);

    network.site.kill(&[0]);
    network.site.wipe(&[1, 2, 3]);
    network.site.revise(|file| {
        file.servers.truncate(1);
        file.cells[0].judges.clear();
    });
    network.site.ledger(0, "recover --accept-risk", 0);
    network.site.start(&[0]);
    network.site.wait_until_reading(Status::Clear);
}

/// Each connection carries 10 KB a second towards `to`.
fn slow_way(to: String) -> SocketAddr {
    let listener = TcpListener::bind(private_address()).unwrap();
    // A slow link acknowledges steadily. A large buffer would stand still for seconds, as a dead one does.
    setsockopt(&listener, RcvBuf, &4096).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut near in listener.incoming().flatten() {
            let Ok(mut far) = TcpStream::connect(&to) else { continue };
            let (mut back, mut home) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut back, &mut home));
            thread::spawn(move || {
                let mut bytes = [0; 1000];
                while let Ok(len @ 1..) = near.read(&mut bytes)
                    && far.write_all(&bytes[..len]).is_ok()
                {
                    thread::sleep(Duration::from_micros(100 * len as u64));
                }
            });
        }
    });
    address
}

/// About 190 KB.
fn add_many_prefixes(site: &Site) {
    let rows = (0..10_000).map(|k| format!("10.{}.{}.0/24\n", 100 + k / 100, 100 + k % 100));
    fs::write(site.path("prefixes.csv"), format!("prefix\n{}", String::from_iter(rows))).unwrap();
    site.run("init . --update --prefixes prefixes.csv", 0);
}

#[test]
fn apply_waits_for_a_slow_link_to_the_server_and_not_for_a_frozen_server() {
    let (site, _) = Site::with_history();
    add_many_prefixes(&site);
    let slow = slow_way(site.api(1).trim_start_matches("http://").trim_end_matches('/').into());
    let mut file = ClientFile::load(&site.path("admin.toml")).unwrap();
    file.servers[1..].fill(format!("http://{slow}").parse().unwrap());
    file.servers.truncate(2);
    write_toml(&site.path("slow.toml"), &file).unwrap();
    site.signal(&[0], Signal::SIGSTOP);
    assert!(site.run("apply . --config slow.toml --dry-run", 0).contains("can be applied"));
}

fn edit_own_file(site: &Site, k: usize, edit: impl FnOnce(&mut ServerFile)) {
    let path = site.path(&format!("server-s{k}.toml"));
    let mut file = read_toml(&path).unwrap();
    edit(&mut file);
    write_toml(&path, &file).unwrap();
}

#[test]
fn apply_waits_for_a_slow_link_between_servers() {
    let (mut site, _) = Site::with_history();
    let listen = private_address();
    let peer = slow_way(listen.to_string()).into();
    site.edit(|file| file.servers.push(ServerEntry { member: false, peer, ..server(3, "http") }));
    add_many_prefixes(&site);
    edit_own_file(&site, 3, |file| file.listen_peer = Some(listen));
    site.start(&[3]);
    site.apply(0);
}

#[test]
fn a_member_that_was_rebuilt_with_the_next_file_does_not_take_that_for_the_one_in_force() {
    for has_moved in [false, true] {
        let (mut site, _) = Site::with_history();
        site.apply(0);
        site.wipe(&[0]);
        site.revise(|file| {
            file.max_liars = Some(2);
            if has_moved {
                file.servers[0] = server(0, "http");
            }
        });
        site.start(&[0]);
        wait_for("s0", || site.get(0, "/readyz").is_some());
        assert!(site.apply(0).contains("changes how many liars are tolerated"));
    }
}

#[test]
fn servers_that_have_all_moved_with_their_disks_can_record_that() {
    let (mut site, _) = Site::with_history();
    site.apply(0);
    site.kill(&TRIO);
    site.revise(|file| file.servers = TRIO.map(|k| server(k, "http")).into());
    site.start(&TRIO);
    wait_for("all", || TRIO.iter().all(|&k| site.get(k, "/readyz").is_some()));
    assert!(site.apply(0).contains("revision 2 is in force"));
}

#[test]
fn a_move_is_refused_until_the_member_votes_from_its_new_address() {
    let (mut site, _) = Site::with_history();
    site.wipe(&[2]);
    site.revise(|file| file.servers[2] = server(2, "http"));
    // It can be reached, and reaches nobody.
    let nowhere = ["s0", "s1"].map(|name| (name.parse().unwrap(), private_address().into()));
    edit_own_file(&site, 2, |file| file.peers = nowhere.into());
    site.start(&[2]);
    assert!(site.apply(2).contains("s2: it answers, but does not vote yet"));
    edit_own_file(&site, 2, |file| file.peers.clear());
    site.start(&[2]);
    site.apply(0);
}

#[test]
fn a_cell_is_not_left_with_only_a_dead_judge() {
    let (mut site, _) = Site::with_history();
    site.revise(|file| {
        file.servers.push(ServerEntry { member: false, ..server(3, "http") });
        file.cells[0].judges = ["s2", "s3"].map(|name| name.parse().unwrap()).into();
    });
    site.start(&[3]);
    site.apply(0);
    site.kill(&[2]);
    site.revise(|file| (_, _) = (file.servers.pop(), file.cells[0].judges.pop()));
    assert!(site.apply(2).contains("nothing was changed, for want of s2"));
    site.start(&[2]);
    site.wait_until_logged(2, "linked to s0");
    site.apply(0);
}

#[test]
fn a_command_that_changes_the_cluster_file_keeps_its_comments() {
    let site = Site::write("http");
    let read = || fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), format!("# Ask Alice first.\n{}", read())).unwrap();
    site.run("init . --update --max-liars 1", 0);
    assert!(read().contains("# Ask Alice first."), "the comment stays");
}
