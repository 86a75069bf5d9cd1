//! What collectors keep for the servers, and the servers for collectors.

use std::fs;
use std::thread::sleep;

use floodwatch_model::status::Status;

use crate::network::{Network, SETTLE};
use crate::site::{Site, TRIO};
use crate::support::wait_for;

#[test]
fn a_flood_and_the_baselines_outlast_the_loss_of_every_process() {
    let mut network = Network::start("http");
    let has_files = |folder| fs::read_dir(folder).into_iter().flatten().flatten().any(is_whole);
    wait_for("baselines on a server's disk", || has_files(network.site.data(0).join("baselines")));

    network.site.kill(&TRIO);
    network.traffic.lock().unwrap().floods.push(([203, 0, 113, 1].into(), 101..=106));
    wait_for("the flood in an outbox", || network.outboxes()[0].windows(4).any(|it| it == [203, 0, 113, 1]));
    network.traffic.lock().unwrap().floods.clear();
    network.stop_collectors();
    sleep(SETTLE / 4);
    network.restart_collectors();
    network.site.start(&TRIO);
    wait_for("its record", || network.attacks("") == ["203.0.113.1/32"]);
    network.site.wait_until_reading(Status::Clear);

    network.stop_collectors();
    Site::copy(network.site.path("collectors"), network.site.path("far"));
    network.site.start(&TRIO);
    network.restart_collectors();
    wait_for("the baselines", || network.collector_log(0).contains("took the baselines of 6 routers"));
}

/// A file that is still being written is hidden.
fn is_whole(file: fs::DirEntry) -> bool {
    !file.file_name().as_encoded_bytes().starts_with(b".")
}
