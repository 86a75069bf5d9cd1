//! Routers out of service.

use std::thread::sleep;

use floodwatch_model::status::Status;

use crate::network::{Network, SETTLE};
use crate::site::TRIO;
use crate::support::wait_for;

#[test]
fn a_cell_reads_clear_and_its_attacks_end_with_most_of_it_out() {
    let mut network = Network::start("http");
    network.watch(1);
    network.flood("203.0.113.1", 101..=104);
    let order = |arguments: &str, exit| {
        network.site.run(&format!("maintenance {arguments} --config admin.toml"), exit)
    };
    assert!(order("start 101-105", 2).contains("it needs 2 to read clear"));
    assert!(order("start 101,7", 2).contains("no vantage 7"));
    assert!(order("start 101-103,104 --note fibre", 0).contains("fibre"));

    // They fall silent in mid-flood, which would hold it open.
    network.traffic.lock().unwrap().routers.retain(|&router| router > 104);
    network.calm();
    network.flood("203.0.113.2", 105..=106);
    network.calm();
    // What they show once they are back counts for nothing yet, and one liar is still borne.
    network.traffic.lock().unwrap().routers.extend(101..=104);
    network.traffic.lock().unwrap().floods.push(("203.0.113.3".parse().unwrap(), 101..=105));
    sleep(SETTLE);
    assert_eq!(network.attacks("").len(), 2);
    assert!(!order("end 104", 0).contains("104"));
    network.flood("203.0.113.3", 0..=0);
    network.calm();
    network.assert_never_unknown();

    network.traffic.lock().unwrap().routers.retain(|&router| router > 103);
    network.site.start(&TRIO);
    network.site.wait_until_reading(Status::Clear);
    assert_eq!(network.states(2)[..3], ["maintenance"; 3]);
    network.site.run("maintenance start 101-103 --for 1s --config admin.toml", 0);
    network.site.wait_until_reading(Status::Unknown);
    wait_for("the reason", || {
        let table = network.site.run("vantages --config reader.toml", 0);
        table.lines().any(|row| {
            ["edge101", "10.0.0.101", "abstaining", "source is silent"].iter().all(|it| row.contains(it))
        })
    });
}
