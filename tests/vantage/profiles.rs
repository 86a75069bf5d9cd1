//! An attack's profile, and all traffic, from four lone vantages, on three real servers.

use std::fs;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;

use crate::daemon::{Traffic, datagram};
use crate::support::{Process, enter_private_network, eventually, floodwatch, wait_for};

pub fn get(server: usize, path: &str) -> Value {
    let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let answer = client.get(format!("http://127.0.0.1:{}/v1/{path}", 7401 + 10 * server)).send();
    answer.and_then(|answer| answer.json()).unwrap_or_default()
}

fn server(dir: &TempDir, k: usize) -> Process {
    Process::start(&mut floodwatch(dir, &format!("server --config server-s{k}.toml")))
}

/// Three servers and four lone vantages in a network of their own, with one open attack.
pub struct Site {
    pub dir: TempDir,
    servers: [Option<Process>; 3],
    vantages: [Process; 4],
    /// What each router sends.
    pub traffic: Arc<Mutex<Traffic>>,
    pub id: String,
}

impl Site {
    pub fn flooded(flood: Traffic) -> Self {
        enter_private_network();
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("roster.csv"), "vantage,region\n1,r0\n2,r0\n3,r0\n4,r0\n").unwrap();
        assert!(
            floodwatch(&dir, "init . --roster roster.csv --max-liars 1").output().unwrap().status.success()
        );
        let start = |arguments: String| Process::start(&mut floodwatch(&dir, &arguments));
        let servers = [0, 1, 2].map(|k| Some(server(&dir, k)));
        let vantages = [1, 2, 3, 4]
            .map(|k| start(format!("vantage --config vantages/{k}.toml --sflow 127.0.0.1:634{k}")));
        let traffic = Arc::new(Mutex::new(Traffic::Calm));
        let (playing, router) = (Arc::downgrade(&traffic), UdpSocket::bind("127.0.0.1:0").unwrap());
        thread::spawn(move || {
            for (traffic, sequence) in std::iter::from_fn(|| playing.upgrade()).zip(0..) {
                let sent = datagram(sequence, *traffic.lock().unwrap());
                (6341..=6344).for_each(|port| _ = router.send_to(&sent, ("127.0.0.1", port)));
                thread::sleep(Duration::from_millis(5));
            }
        });
        wait_for("clear", || get(0, "regions")["regions"][0]["status"] == "clear");
        *traffic.lock().unwrap() = flood;
        let id = eventually("the attack", || {
            let found = get(0, "attacks?prefix=203.0.113.7");
            found["attacks"].as_array()?.iter().find(|it| it["victim"] == "203.0.113.7/32")?["id"]
                .as_str()
                .map(String::from)
        });
        Self { dir, servers, vantages, traffic, id }
    }
}

#[test]
fn a_profile_from_lone_vantages_outlasts_them_and_each_servers_files_in_turn() {
    let Site { dir, mut servers, vantages, traffic, id } = Site::flooded(Traffic::Flood);
    let is_whole = |server| {
        let profile = get(server, &format!("attacks/{id}/profile"));
        let steps = get(server, &format!("attacks/{id}/effect"));
        steps["offered_bps"][1].as_u64() > Some(0)
            && steps["discarded_bps"][1] == 0
            && profile["interfaces"].as_array().is_some_and(|all| all.len() == 4)
            && profile["tcp_flags"] == serde_json::json!([{"flags": "syn", "share": 1.0}])
    };
    wait_for("the profile", || is_whole(1));
    *traffic.lock().unwrap() = Traffic::Calm;
    let folder = |k: usize| dir.path().join(format!("data/s{k}/profiles"));
    let is_filed = |k| {
        let mut days = fs::read_dir(folder(k)).into_iter().flatten().flatten();
        days.any(|day| {
            fs::read_dir(day.path())
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| it.path().to_string_lossy().ends_with(&id))
        })
    };
    wait_for("its files", || (0..3).all(is_filed));
    let has_traffic = |server| get(server, "traffic")["pps"][0].as_u64() > Some(0);
    wait_for("a step of all traffic", || (0..3).all(has_traffic) && get(2, "top")["missing_routers"] == 0);
    drop(vantages);
    wait_for("the saved profile", || (0..3).all(is_whole));
    for (k, own) in servers.iter_mut().enumerate() {
        own.take();
        fs::remove_dir_all(folder(k)).unwrap();
        *own = Some(server(&dir, k));
        wait_for("a peer's copy", || is_filed(k) && is_whole(k));
    }
}

#[test]
fn traffic_is_booked_to_a_customer_whose_prefix_was_added_by_command() {
    let site = Site::flooded(Traffic::Flood);
    // The first change gives the senders a whole plan, and the second only a list.
    for (prefix, customer) in [("203.0.113.0/24", "acme"), ("203.0.113.0/25", "beta")] {
        let mut add =
            floodwatch(&site.dir, &format!("prefixes add {prefix} customer={customer} --config admin.toml"));
        wait_for("the change", || add.output().unwrap().status.success());
        wait_for("a step of that customer's", || {
            let series = get(0, &format!("traffic?customer={customer}"));
            series["pps"].as_array().is_some_and(|all| all.iter().any(|pps| pps.as_u64() > Some(0)))
        });
    }
}
