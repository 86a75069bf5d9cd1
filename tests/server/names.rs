//! Servers that are known by host names, in a network and a hosts file of the test's own.

use std::collections::HashSet;
use std::fs;
use std::net::{SocketAddr, UdpSocket};

use floodwatch_model::time::TICK;
use floodwatch_setup::Deployment;
use nix::sched::{CloneFlags, unshare};

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{calm_page, header_now, key};
use crate::support::{enter_private_network, ip, run, wait_for};

/// From here on, this thread and whatever it starts know only these hosts.
fn use_hosts(hosts: &str) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, hosts).unwrap();
    unshare(CloneFlags::CLONE_NEWNS).expect("a mount namespace needs root");
    run("mount", "--make-rprivate /");
    run("mount", &format!("--bind {} /etc/hosts", file.path().display()));
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_name_of_either_family_needs_no_setting_and_notes_come_from_its_address() {
    enter_private_network();
    // With this, `[::]` is deaf to IPv4 unless a socket asks otherwise. It holds for this network only.
    fs::write("/proc/sys/net/ipv6/bindv6only", "1").unwrap();
    let addresses = ["2001:db8::10", "2001:db8::11", "192.0.2.12"];
    addresses.iter().for_each(|address| ip(&format!("address add {address} dev lo")));
    use_hosts(&SERVERS.map(|k| format!("{} s{k}.test\n", addresses[k])).collect::<String>());

    let mut cluster = Cluster::write("https");
    cluster.edit_cluster(|file| {
        for server in &mut file.servers {
            let host = format!("{}.test", server.name);
            server.api.set_host(Some(&host)).unwrap();
            for address in [&mut server.reports, &mut server.peer] {
                *address = format!("{host}:{}", address.port).parse().unwrap();
            }
        }
    });
    cluster.deployment = Deployment::open(&cluster.path(".")).unwrap();
    cluster.deployment.write_servers_and_clients().unwrap();
    let cluster = cluster.started();

    let (key, mut sequence) = (key(&cluster, 1), 0);
    let ports = cluster.deployment.cluster().servers.iter().map(|server| server.reports.port);
    let judges =
        addresses.iter().zip(ports).map(|(address, port)| SocketAddr::new(address.parse().unwrap(), port));
    let judges: HashSet<_> = judges.collect();
    // To answer these, the routes would choose loopback as the source.
    let sockets = ["127.0.0.1:0", "[::1]:0"].map(|address| UdpSocket::bind(address).unwrap());
    sockets.iter().for_each(|socket| socket.set_read_timeout(Some(TICK / 2)).unwrap());
    let mut told_by = HashSet::new();
    wait_for("a note from each judge", || {
        sequence += 1;
        for judge in &judges {
            sockets[usize::from(judge.is_ipv6())]
                .send_to(&calm_page(header_now(sequence), &key, 1), judge)
                .unwrap();
        }
        told_by.extend(sockets.iter().filter_map(|socket| Some(socket.recv_from(&mut [0; 128]).ok()?.1)));
        told_by.len() == judges.len()
    });
    assert_eq!(told_by, judges);
}
