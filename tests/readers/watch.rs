//! `watch`, while servers fail.

use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use floodwatch_client::{Client, Follower};
use floodwatch_model::attack::Unconfirmed;
use serde_json::Value;

use crate::fake_cluster::{Mode, TOKEN};
use crate::harness::{A, Bench};
use crate::support::FLOODWATCH;

fn lines_of_r0(bench: &Bench, event: &str) -> Vec<Value> {
    let lines = bench.json_lines("watch.out").into_iter();
    lines.filter(|line| line["event"] == event && line["region"] == "r0").collect()
}

#[track_caller]
fn until_r0_reads(bench: &Bench, status: &str, seq: u64) -> Value {
    let mut line = None;
    bench.until(&format!("r0 reads {status} at {seq}"), || {
        line =
            lines_of_r0(bench, "status").pop().filter(|line| line["status"] == status && line["seq"] == seq);
        line.is_some()
    });
    line.unwrap()
}

#[test]
fn moves_on_from_dead_stalled_and_cut_off_servers_and_misses_nothing() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    until_r0_reads(&bench, "clear", 1);
    let mut seq = 1;
    for (round, fault) in [Mode::Down, Mode::Stalled, Mode::CutOff, Mode::Unsure].into_iter().enumerate() {
        let mut modes = [fault; 3];
        modes[2 - round % 3] = Mode::Up;
        bench.cluster.world().modes = modes;
        bench.cluster.attack("r0", &[A]);
        bench.cluster.clear("r0");
        seq += 2;
        until_r0_reads(&bench, "clear", seq);
    }
    let seqs =
        |event| lines_of_r0(&bench, event).iter().filter_map(|line| line["seq"].as_u64()).collect::<Vec<_>>();
    bench.until("the last verdict is printed", || seqs("verdict").last() == Some(&seq));
    assert_eq!(seqs("verdict"), Vec::from_iter(1..=seq));
    assert!(seqs("status").is_sorted() && seqs("restored").is_empty());
}

#[test]
fn warns_of_a_verdict_that_every_server_has_lost_and_goes_on() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    let seqs =
        || Vec::from_iter(lines_of_r0(&bench, "verdict").iter().filter_map(|line| line["seq"].as_u64()));
    bench.until("the first verdict is printed", || seqs() == [1]);
    bench.cluster.world().modes = [Mode::Down; 3];
    until_r0_reads(&bench, "unknown", 1);
    bench.cluster.attack("r0", &[A]);
    bench.cluster.clear("r0");
    bench.cluster.world().lost = Some(2);
    bench.cluster.world().modes = [Mode::Up; 3];
    bench.until("the next is printed", || seqs() == [1, 3]);
    assert!(bench.read("watch.err").contains("lost 1 of the verdicts of r0, after number 1"));
}

#[test]
fn a_region_whose_name_comes_back_starts_with_its_latest_verdict() {
    let bench = Bench::new();
    bench.cluster.attack("r0", &[A]);
    bench.cluster.clear("r0");
    bench.cluster.world().ledger.iter_mut().zip(1..).for_each(|(verdict, epoch)| verdict.epoch.0 = epoch);
    bench.cluster.world().lacks_r0 = [true; 3];
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    bench.until("r1 is printed", || bench.read("watch.out").contains("verdict"));
    bench.cluster.world().lacks_r0 = [false; 3];
    bench.until("r0 is printed", || !lines_of_r0(&bench, "verdict").is_empty());
    assert_eq!(lines_of_r0(&bench, "verdict")[0]["seq"], 3);
}

#[test]
fn finds_the_one_server_that_does_not_say_unknown() {
    let bench = Bench::new();
    bench.cluster.world().modes = [Mode::Unsure, Mode::Unsure, Mode::Up];
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    until_r0_reads(&bench, "clear", 1);
}

#[test]
fn prints_an_unconfirmed_flood_though_the_status_stays() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch"));
    bench.until("r0 is clear", || bench.read("watch.out").contains("r0 reads clear\n"));
    bench.cluster.world().unconfirmed =
        vec![Unconfirmed { victim: A.parse().unwrap(), vantages: 1, bps: 2000 }];
    let line = "r0 reads clear? UNCONFIRMED flood on 203.0.113.0/24, 2.0 kbit/s at 1 router\n";
    bench.until("it is printed", || bench.read("watch.out").contains(line));
}

#[test]
fn an_event_that_takes_seconds_on_a_slow_link_still_arrives() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    until_r0_reads(&bench, "clear", 1);
    bench.cluster.world().pace = Some(Duration::from_millis(250));
    let victims = Vec::from_iter((0..100).map(|k| format!("10.0.{k}.0/24")));
    bench.cluster.attack("r0", &Vec::from_iter(victims.iter().map(String::as_str)));
    bench.until("it is printed", || lines_of_r0(&bench, "verdict").len() == 2);
}

#[test]
fn goes_unknown_by_itself_and_keeps_the_alarm_in_sight() {
    let bench = Bench::new();
    bench.cluster.attack("r0", &[A]);
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    until_r0_reads(&bench, "attack", 2);
    bench.cluster.world().modes = [Mode::Stalled; 3];
    assert_eq!(until_r0_reads(&bench, "unknown", 2)["alarm_open"], true);
    bench.cluster.world().modes = [Mode::Up; 3];
    until_r0_reads(&bench, "attack", 2);
}

#[test]
fn says_that_the_ledger_was_restored_before_it_steps_back() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    let until_verdicts = |count| {
        bench.until(&format!("{count} verdicts are printed"), || {
            bench.json_lines("watch.out").iter().filter(|line| line["event"] == "verdict").count() == count
        });
    };
    until_verdicts(2);
    bench.cluster.attack("r0", &[A]);
    until_verdicts(3);
    bench.cluster.world().ledger.truncate(2);
    until_verdicts(4);
    until_r0_reads(&bench, "clear", 1);
    bench.cluster.attack("r1", &[A]);
    bench.cluster.attack("r0", &[A]);
    until_verdicts(6);
    let story = |region: &str| {
        let lines = bench.json_lines("watch.out").into_iter().filter(|line| line["region"] == region);
        let mut story: Vec<_> =
            lines.map(|line| (line["event"] == "restored", line["seq"].as_u64())).collect();
        story.dedup();
        story
    };
    let (one, two) = ((false, Some(1)), (false, Some(2)));
    assert_eq!(story("r0"), [one, two, (true, Some(2)), one, two]);
    assert_eq!(story("r1"), [one, two]);
}

#[test]
fn leaves_servers_that_send_nonsense() {
    let bench = Bench::new();
    let [garbled, huge] = ["event: status\ndata: {\n\n".to_owned(), "x".repeat(20 << 20)].map(|body| {
        let body = axum::body::Bytes::from(body);
        bench.cluster.serve(Router::new().route("/v1/stream", get(async || body)))
    });
    let args = format!("watch --json --server {garbled},{huge},{}", bench.cluster.urls[0]);
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, &args));
    until_r0_reads(&bench, "clear", 1);
    bench.until("both are named", || {
        let warnings = bench.read("watch.err");
        warnings.contains(&garbled) && warnings.contains("an event is too large")
    });
}

#[test]
fn drops_a_cursor_that_is_refused_as_too_long() {
    let bench = Bench::new();
    let stream = async |headers: HeaderMap| match headers.contains_key("last-event-id") {
        true => Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
        false => Ok("id: long\nevent: status\ndata: {}\n\n"),
    };
    let server = bench.cluster.serve(Router::new().route("/v1/stream", get(stream)));
    let mut follower = Follower::new(Client::new(&[server], None, None).unwrap(), 0);
    let mut next = || bench.cluster.runtime.block_on(follower.next()).is_ok();
    // Connected, an event, the end, the refusal, and connected again.
    assert_eq!([(); 5].map(|()| next()), [true, true, false, false, true]);
}

#[test]
fn takes_up_a_new_file_when_its_token_and_servers_are_replaced_and_misses_nothing() {
    let bench = Bench::new();
    let list = |servers: &[String], token| {
        bench.write("reader.toml", &format!("servers = {servers:?}\ntoken = '{token}'"))
    };
    list(&bench.cluster.urls[..1], TOKEN);
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    until_r0_reads(&bench, "clear", 1);
    bench.cluster.world().modes[0] = Mode::Down;
    bench.cluster.world().token = Some("second");
    bench.cluster.attack("r0", &[A]);
    bench.cluster.clear("r0");
    bench.cluster.attack("r2", &[A]);
    bench.cluster.clear("r2");
    list(&bench.cluster.urls[1..], "second");
    until_r0_reads(&bench, "clear", 3);
    let seqs =
        || Vec::from_iter(lines_of_r0(&bench, "verdict").iter().filter_map(|line| line["seq"].as_u64()));
    bench.until("the last verdict is printed", || seqs().last() == Some(&3));
    assert_eq!(seqs(), [1, 2, 3]);
    bench.until("the new region's attack is printed", || {
        bench.read("watch.out").contains(r#""began":[{"id":"r2-1-1""#)
    });
}
