//! A flood through one router, from its samples to the lists.

use std::net::UdpSocket;

use floodwatch_model::link::{Axis, LinkReport, Rise};
use floodwatch_model::names::VantageId;
use floodwatch_model::status::Status;
use floodwatch_model::unconfirmed::{UnconfirmedFlood, UnconfirmedPage};

use crate::cluster::{Cluster, SERVERS};
use crate::fleet::{Fleet, VICTIM, header_now, judges, key};
use crate::orders::order;
use crate::support::vantage::link_page;
use crate::support::{eventually, wait_for};

fn listed(cluster: &Cluster, server: usize, query: &str) -> Vec<UnconfirmedFlood> {
    let page = || {
        cluster.get(server, &format!("/v1/unconfirmed?{query}")).send().ok()?.json::<UnconfirmedPage>().ok()
    };
    eventually("an answer", page).unconfirmed
}

#[test]
fn an_unconfirmed_flood_is_kept_through_a_restart_and_reaches_a_server_that_was_down() {
    let mut cluster = Cluster::running();
    let fleet = Fleet::start(&cluster);
    cluster.wait_until_reading(Status::Clear);
    cluster.kill(2);
    fleet.flood_one(true);
    let file = cluster.path("data/s0/unconfirmed.jsonl");
    wait_for("it to be saved", || file.exists());
    // Lone vantages' trackers are in the servers.
    let explanation = order(&cluster, &format!("explain {VICTIM}"));
    assert!(
        explanation.contains("has an unconfirmed flood") && explanation.contains(", at all routers"),
        "{explanation}"
    );
    drop(fleet);
    SERVERS.for_each(|server| cluster.kill(server));
    SERVERS.for_each(|server| cluster.restart(server));

    let flood = eventually("the copy", || listed(&cluster, 2, &format!("prefix={VICTIM}&vantage=1")).pop());
    assert_eq!((flood.region.as_str(), &flood.entrances[..]), ("r0", &[VantageId(1)][..]));
    assert!(flood.peak_reported_pps > Fleet::FLOOD_PPS / 40, "{flood:?}");
    for other in ["prefix=10.9.0.0/16", "vantage=2", "region=r1", "until=2020-01-01", "before=1~r0~::/0"] {
        assert_eq!(listed(&cluster, 2, other), [], "{other}");
    }
    assert!(order(&cluster, "unconfirmed --since 1h").contains(&format!("{VICTIM}/32")));
    let routers = order(&cluster, "vantages --unconfirmed");
    assert!(routers.lines().count() == 2 && routers.contains("unconfirmed flood"), "{routers}");
}

#[test]
fn a_rise_on_a_few_links_is_listed_with_no_victim_for_those_who_ask() {
    let cluster = Cluster::running();
    let (socket, mut sequence) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 0);
    let rises = [Rise::new(1e6, false), Rise::NONE];
    let report = LinkReport::Voting { anomalous: Axis::Packets.bit(), scores: 0, rises };
    let rise = eventually("the rise", || {
        sequence += 1;
        for vantage in 1..=9 {
            let page = link_page(header_now(sequence), &key(&cluster, vantage), VantageId(vantage), report);
            judges(&cluster).iter().for_each(|judge| _ = socket.send_to(&page, judge));
        }
        listed(&cluster, 0, "links=true").pop()
    });
    assert_eq!((rise.victim, rise.entrances.len()), (None, 9));
    for other in ["region=r0", "links=true&prefix=0.0.0.0/0"] {
        assert_eq!(listed(&cluster, 0, other), [], "{other}");
    }
    assert!(order(&cluster, "unconfirmed").contains("whole links"));
    assert!(!order(&cluster, "unconfirmed --json").contains("victim"));
}
