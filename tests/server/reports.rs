//! The report port, and the way from it to a durable verdict.

use std::net::UdpSocket;

use floodwatch_model::keys::FleetSecret;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;
use floodwatch_model::time::LEASE;
use floodwatch_model::view::RegionView;
use floodwatch_model::wire::{Header, MAX_LEN};
use serde_json::Value;

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, calm_page, header_now, judges, key};
use crate::support::{enter_private_network, wait_for};

#[test]
fn bad_datagrams_are_counted_by_reason() {
    let cluster = Cluster::running();
    let page = |header, vantage| calm_page(header, &key(&cluster, vantage), vantage);
    let now = header_now(1);
    let good = page(now, 1);
    let cases = [
        (vec![], "length", "kernel"),
        (vec![7; good.len()], "magic", "kernel"),
        ([&b"FWR\xff"[..], &good[4..]].concat(), "version", "kernel"),
        ([&good[..], &[0; MAX_LEN]].concat(), "length", "server"),
        (page(now, 999), "unknown_key", "server"),
        (calm_page(now, &FleetSecret([0; 32]).key(VantageId(1), 0).into(), 1), "forged", "server"),
        (good.clone(), "duplicate", "server"),
        (page(Header { stamp: now.stamp - LEASE * 3600, ..now }, 3), "late", "server"),
        (page(Header { stamp: now.stamp + LEASE * 3600, ..now }, 2), "future", "server"),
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
    fleet.flood(true);
    cluster.wait_until_reading(Status::Attack);
    wait_for("the view", || {
        let view: RegionView = cluster.get(1, "/v1/regions/r0").send().unwrap().json().unwrap();
        view.cells.first().is_some_and(|cell| cell.witnesses == 20)
    });
    // The links' finding waits a moment for the victim's, and no view shows when that is over.
    let refuses = |k| {
        let answer: Value = cluster.admin(k, "/v1/admin/cells/c0/relearn").send().unwrap().json().unwrap();
        answer["code"] == "alarm-open"
    };
    SERVERS.for_each(|k| wait_for("the links' finding", || refuses(k)));
    assert!(SERVERS.into_iter().all(refuses));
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
    wait_for("a note from each judge", || fleet.told_to_relearn_by().len() == SERVERS.len());
    assert_eq!(fleet.told_to_relearn_by(), judges(&cluster).into_iter().collect());
}
