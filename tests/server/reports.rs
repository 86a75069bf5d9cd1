//! The report port, and the way from it to a durable verdict.

use std::collections::HashSet;
use std::net::UdpSocket;

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::note::Relearn;
use floodwatch_model::report::{LEN, Report};
use floodwatch_model::status::Status;
use floodwatch_model::time::LEASE;
use floodwatch_model::view::RegionView;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, calm_now, judges};
use crate::support::{enter_private_network, wait_for};

#[test]
fn bad_datagrams_are_counted_by_reason() {
    let cluster = Cluster::running();
    let key = |id| cluster.deployment.fleet_secret().key(VantageId(id), 0);
    let now = calm_now();
    let stamped = |end, id| Report { end, ..Report::default() }.seal(&key(id)).to_vec();
    let good = stamped(now.end, 1);
    let cases = [
        (vec![], "length", "kernel"),
        (vec![7; LEN], "magic", "kernel"),
        ([&b"FWR\xff"[..], &good[4..]].concat(), "version", "kernel"),
        (good.repeat(2), "length", "server"),
        (stamped(now.end, 999), "unknown_key", "server"),
        (now.seal(&FleetSecret([0; 32]).key(VantageId(1), 0)).to_vec(), "forged", "server"),
        (good.clone(), "duplicate", "server"),
        (stamped(now.end - LEASE / 10, 1), "replayed", "server"),
        (stamped(now.end + LEASE * 3600, 2), "future", "server"),
    ];
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for datagram in [&good].into_iter().chain(cases.iter().map(|case| &case.0)) {
        socket.send_to(datagram, judges(&cluster)[0]).unwrap();
    }
    for (_, reason, by) in cases {
        let series = format!("reports_dropped_total{{reason=\"{reason}\",by=\"{by}\"}}");
        wait_for(&series, || cluster.metric(0, &series) == 1.0);
    }
}

#[test]
fn an_alarm_outlives_every_server_and_silence_reads_unknown() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    fleet.order(|orders| orders.flooded = true);
    cluster.wait_until_reading(Status::Attack);
    wait_for("the view", || {
        let view: RegionView = cluster.get(1, "/v1/regions/r0").send().unwrap().json().unwrap();
        view.cells.first().is_some_and(|cell| cell.witnesses == 20)
    });
    drop(fleet);
    SERVERS.for_each(|k| cluster.kill(k));
    let cluster = cluster.started();
    for k in SERVERS {
        wait_for("a confirmed status", || cluster.status(k).is_some_and(|status| status.seq.is_some()));
        let status = cluster.status(k).unwrap();
        assert_eq!((status.status, status.alarm_open), (Status::Unknown, Some(true)));
    }
}

#[test]
fn one_server_passes_an_order_to_relearn_to_every_judge() {
    relearn_is_told_by_every_judge(Cluster::running());
}

/// A firewall lets a reply through only if it comes from where the report went.
#[test]
#[ignore = "needs root and iproute2"]
fn a_server_that_listens_on_every_address_answers_from_the_one_that_was_used() {
    enter_private_network();
    let cluster = Cluster::write("http");
    for (k, judge) in SERVERS.zip(judges(&cluster)) {
        cluster.edit_server(k, |file| file.listen_reports = Some(([0; 4], judge.port()).into()));
    }
    relearn_is_told_by_every_judge(cluster.started());
}

fn relearn_is_told_by_every_judge(cluster: Cluster) {
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    assert_eq!(cluster.admin(0, "/v1/admin/cells/c9/relearn").send().unwrap().status(), 404);
    assert_eq!(cluster.admin(0, "/v1/admin/cells/c0/relearn").send().unwrap().status(), 202);
    let mut told_by = HashSet::new();
    wait_for("a note from each judge", || {
        told_by.extend(fleet.note().filter(|(_, note)| note.relearn == Relearn::Now).map(|(judge, _)| judge));
        told_by.len() == SERVERS.len()
    });
    assert_eq!(told_by, judges(&cluster).into_iter().collect());
}
