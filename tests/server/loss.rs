//! The links between servers, on a network that loses packets.

use std::net::UdpSocket;

use floodwatch_model::status::Status;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::Fleet;
use crate::support::{enter_private_network, run, wait_for};

fn strained_links(cluster: &Cluster) -> f64 {
    let from = |k| SERVERS.map(move |peer| cluster.metric(k, &format!("link_strained{{peer=\"s{peer}\"}}")));
    SERVERS.flat_map(from).sum()
}

/// A full queue that counts bytes treats packets much like this. No TLS handshake can get through it.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn verdicts_cross_links_that_lose_every_large_packet_and_many_small_ones() {
    enter_private_network();
    let cluster = Cluster::write("https").started();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);

    run("nft", "add table ip lossy ; add chain ip lossy full { type filter hook input priority 0 ; }");
    for server in &cluster.deployment.cluster().servers {
        for lost in ["meta length gt 256", "numgen random mod 100 lt 30"] {
            run("nft", &format!("add rule ip lossy full th dport {} {lost} drop", server.peer.port));
        }
    }
    for k in SERVERS {
        let peers = SERVERS.filter(|&peer| peer != k);
        peers.for_each(|peer| cluster.wait_until_logged(k, &format!("lost the link to s{peer}")));
    }
    for (flooded, status) in [(true, Status::Attack), (false, Status::Clear)] {
        fleet.flood(flooded);
        cluster.wait_until_reading(status);
    }
    assert_eq!(strained_links(&cluster), 6.0);

    run("nft", "delete table ip lossy");
    wait_for("the detours to end", || strained_links(&cluster) == 0.0);
    cluster.wait_until_reading(Status::Clear);
}

#[test]
fn bad_datagrams_on_the_peer_port_are_counted() {
    let cluster = Cluster::running();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 11, 100, 9000] {
        socket.send_to(&vec![7; length], cluster.deployment.cluster().servers[0].peer.listen()).unwrap();
    }
    wait_for("all to be counted", || cluster.metric(0, "peer_datagrams_refused_total") == 4.0);
    cluster.wait_until_ready(0);
}

#[test]
fn reports_may_have_the_number_of_the_peer_port() {
    let cluster = Cluster::write("http");
    cluster.edit_cluster(|file| file.servers[0].reports = file.servers[0].peer.clone());
    cluster.started().wait_until_logged(0, "cannot use UDP");
}
