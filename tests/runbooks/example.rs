//! The example client.

use std::fs::{self, File};
use std::process::Command;

use floodwatch_model::status::Status;

use crate::network::Network;
use crate::support::{Process, wait_for};

#[test]
#[ignore = "needs Python 3.11"]
fn the_example_client_misses_nothing_when_its_server_dies() {
    let mut network = Network::start("https");
    network.flood("203.0.113.1", 101..=106);
    let (file, output) = (network.site.path("reader.toml"), network.site.path("output"));
    let _client = Process::start(
        Command::new("examples/follow_attacks.py").arg(file).stdout(File::create(&output).unwrap()),
    );
    let lines = || -> Vec<_> {
        let text = fs::read_to_string(&output).unwrap();
        text.lines().map(|line| line.split(' ').step_by(2).collect::<Vec<_>>().join(" ")).collect()
    };
    wait_for("the open attack", || lines() == ["began 203.0.113.1/32"]);
    network.site.kill(&[0]);
    network.calm();
    network.traffic.lock().unwrap().floods.push(("203.0.113.2".parse().unwrap(), 101..=106));
    network.site.wait_until_reading(Status::Attack);
    wait_for("the rest", || {
        lines() == ["began 203.0.113.1/32", "ended 203.0.113.1/32", "began 203.0.113.2/32"]
    });
}
