//! The commands that ask once.

use serde_json::Value;

use crate::fake_cluster::{BACKUP, Mode, TOKEN};
use crate::harness::{A, B, Bench, finish};
use crate::support::FLOODWATCH;

#[test]
fn status_exits_by_the_worst_region() {
    let bench = Bench::new();
    assert_eq!(bench.run("status").code, 0);
    bench.cluster.attack("r1", &[A]);
    let table = bench.run("status");
    assert!(
        table.code == 1 && table.out.contains("syn on 203.0.113.0/24 (acme [2J), 1.2 Mpps"),
        "{}",
        table.out
    );
    assert_eq!(bench.run("status r0").code, 0);

    bench.cluster.world().drowning = true;
    assert_eq!(bench.run("status r0").code, 3);
    let unknown = bench.run("status r1 --json");
    let region = &serde_json::from_str::<Value>(&unknown.out).unwrap()["regions"][0];
    assert_eq!(
        (unknown.code, &region["status"], &region["alarm_open"]),
        (1, &"unknown".into(), &true.into())
    );
}

#[test]
fn attacks_vantages_and_history_name_victims_and_routers() {
    let bench = Bench::new();
    bench.cluster.attack("r1", &[A]);
    bench.cluster.attack("r1", &[B]);
    let words = |command| {
        bench
            .run(command)
            .out
            .lines()
            .map(|line| Vec::from_iter(line.split_whitespace()).join(" "))
            .collect::<Vec<_>>()
    };
    let [_, row] = &words("attacks")[..] else { panic!("one attack is open") };
    assert!(
        row.starts_with("r1-3-1 198.51.100.0/24 acme [2J syn 1.2 Mpps, 500.0 Mbit/s")
            && row.ends_with(" 2, edge1"),
        "{row}"
    );
    assert_eq!(serde_json::from_str::<Value>(&bench.run("attacks --json").out).unwrap()["cursor"], "0.4");
    assert_eq!(
        words("vantages"),
        ["VANTAGE NAME ADDRESS CELL STATE WHY", "1 edge1 - ams silent", "2 - - ams silent"]
    );
    let history = Vec::from_iter(
        words("history r1 --last 1").iter().map(|line| line.split_once(' ').unwrap().1.to_owned()),
    );
    assert_eq!(
        history,
        [
            "r1 #3 ATTACK r1-3-1 began: syn on 198.51.100.0/24 (acme [2J), 1.2 Mpps, 500.0 Mbit/s, 2 routers",
            "r1 #3 r1-2-1 ended: 203.0.113.0/24, peak 1.2 Mpps, 500.0 Mbit/s",
        ]
    );
}

#[test]
fn history_starts_at_a_time_and_spreadsheets_get_plain_times() {
    let bench = Bench::new();
    (0..9).for_each(|k| bench.cluster.attack("r1", &[[A, B][k % 2]]));
    let lines = |command: &str| Vec::from_iter(bench.run(command).out.lines().map(String::from));
    let all = lines("history r1 --json");
    let time = |line: &String| {
        serde_json::from_str::<Value>(line).unwrap()["decided_at"].as_str().unwrap().to_owned()
    };
    for since in all.iter().map(time).chain(["1970-01-01".into(), "2999-01-01".into()]) {
        let expected = Vec::from_iter(all.iter().filter(|line| time(line) >= since).cloned());
        assert_eq!(lines(&format!("history r1 --json --since {since}")), expected, "{since}");
    }
    let rows = lines("history r1 --last 1 --csv");
    let began = format!("{},r1,10,attack,began,r1-10-1,203.0.113.0/24,acme [2J,syn,", time(&all[9]));
    assert!(rows.len() == 3 && rows[1].starts_with(&began), "{rows:?}");
    let [heading, row] = &lines("attacks --csv")[..] else { panic!("one attack is open") };
    assert!(
        heading.split(',').count() == row.split(',').count()
            && row.ends_with(",2 edge1,1200000,500000000,1200000,500000000,,"),
        "{row}"
    );
}

#[test]
fn a_long_spreadsheet_of_attacks_is_written_as_it_comes() {
    let bench = Bench::new();
    bench.cluster.attack("r1", &[A]);
    bench.cluster.world().past_attacks = 20_010;
    for (option, first_readable, code, oldest) in
        [("", 1, 0, 1), (" --limit 20003", 1, 0, 8), ("", 11, 2, 11)]
    {
        bench.cluster.world().first_readable_attack = first_readable;
        let run = bench.run(&format!("attacks --all --csv{option}"));
        let ids = run.out.lines().skip(1).map(|row| row.split(',').next().unwrap());
        assert!(
            ids.eq((oldest..=20_010).rev().map(|seq| format!("r1-{seq}-1"))),
            "{option} {first_readable}"
        );
        assert_eq!(run.code, code);
    }
}

#[test]
fn status_passes_over_dead_and_stalled_servers() {
    let bench = Bench::new();
    bench.cluster.world().modes = [Mode::Stalled, Mode::Down, Mode::Up];
    assert_eq!(bench.run("status").code, 0);
    bench.cluster.world().modes = [Mode::CutOff; 3];
    assert_eq!(bench.run("status").code, 3);
    bench.cluster.world().modes = [Mode::Down; 3];
    bench.run("status").assert_refused("no server could answer");
}

#[test]
fn a_token_comes_from_a_file_or_the_environment() {
    let bench = Bench::new();
    let status = |options: &str| {
        let mut command =
            bench.command(FLOODWATCH, &format!("status --server {} {options}", bench.cluster.urls[2]));
        command.env_remove("FLOODWATCH_CONFIG");
        command
    };
    finish(&mut status("")).assert_refused("401 Unauthorized: wrong token");
    assert_eq!(finish(status("").env("FLOODWATCH_TOKEN", TOKEN)).code, 0);
    bench.write("token", &format!("\u{feff}{TOKEN}\r\n"));
    assert_eq!(finish(status("--token-file token").env("FLOODWATCH_TOKEN", "stale")).code, 0);
}

#[test]
fn bad_input_is_named() {
    let bench = Bench::new();
    bench.run("status r9").assert_refused("no region is named r9; there are r0, r1");
    bench.run("status --server localhost:7400").assert_refused("is not a URL like");
    bench.run("status --ca reader.toml").assert_refused("no PEM certificate");
    bench.write("token", "guess");
    bench.run("watch --token-file token").assert_refused("wrong token");
}

#[test]
fn history_reads_every_page() {
    let bench = Bench::new();
    for _ in 0..15 {
        bench.cluster.attack("r0", &[A]);
        bench.cluster.clear("r0");
    }
    let seqs = |options| {
        let out = bench.run(&format!("history --json {options}")).out;
        let seq = |line| serde_json::from_str::<Value>(line).unwrap()["seq"].as_u64().unwrap();
        out.lines().map(seq).collect::<Vec<_>>()
    };
    assert_eq!(seqs(""), Vec::from_iter([1].into_iter().chain(1..=31)));
    assert_eq!(seqs("r0 --after 28"), [29, 30, 31]);
    assert_eq!(seqs("--last 2"), [1, 30, 31]);
    bench.cluster.world().answers_break = [true, true, false];
    assert_eq!(seqs("r0"), Vec::from_iter(1..=31));

    bench.cluster.world().ledger.remove(10);
    bench.run("history").assert_refused("its history has a gap");
}

#[test]
fn relearn_reaches_one_live_server() {
    let bench = Bench::new();
    bench.cluster.world().modes[0] = Mode::Down;
    assert_eq!(bench.run("relearn r1").code, 0);
    assert_eq!(bench.cluster.world().relearned, ["r1"]);
}

#[test]
fn a_backup_is_whole_or_absent() {
    let bench = Bench::new();
    assert_eq!(bench.run("backup monday").code, 0);
    assert_eq!(bench.read("monday"), BACKUP);
    bench.run("backup monday").assert_refused("exists already");
    bench.cluster.world().answers_break = [true; 3];
    bench.run("backup tuesday").assert_refused("cut off");
    assert!(!bench.path("tuesday").exists());
}

#[test]
fn a_backup_that_is_cut_off_starts_again_from_the_next_server() {
    let bench = Bench::new();
    bench.cluster.world().answers_break = [true, true, false];
    assert!(bench.run("backup monday").out.contains(&bench.cluster.urls[2]));
    assert_eq!(bench.read("monday"), BACKUP);
}

#[test]
fn a_backup_that_ends_early_in_good_order_is_refused() {
    let bench = Bench::new();
    bench.cluster.world().backups_end_early = true;
    bench.run("backup monday").assert_refused("cut off");
    assert!(!bench.path("monday").exists());
}

#[test]
fn status_waits_for_a_distant_server_when_the_first_has_no_quorum() {
    let bench = Bench::new();
    bench.cluster.attack("r1", &[A]);
    bench.cluster.world().modes = [Mode::CutOff, Mode::Distant, Mode::Down];
    assert_eq!(bench.run("status --json").code, 1);
}

#[test]
fn a_region_that_is_removed_keeps_its_history_and_gets_a_last_line_from_watch() {
    let bench = Bench::new();
    let _watch = bench.spawn("watch", &mut bench.command(FLOODWATCH, "watch --json"));
    let last = || {
        bench
            .json_lines("watch.out")
            .into_iter()
            .rfind(|line| line["event"] == "status" && line["region"] == "r0")
    };
    bench.until("r0 is clear", || last().is_some_and(|line| line["status"] == "clear"));
    bench.cluster.world().lacks_r0 = [true; 3];
    bench.until("r0 is gone", || last().is_some_and(|line| line["status"] == "unknown"));
    assert_eq!(bench.run("history r0 --json").out.lines().count(), 1);
}

#[test]
fn status_shows_the_alarm_of_a_server_without_a_quorum_while_the_others_hang() {
    let bench = Bench::new();
    bench.cluster.attack("r1", &[A]);
    bench.cluster.world().modes = [Mode::CutOff, Mode::Stalled, Mode::Stalled];
    let said = bench.run("status --json").out;
    assert!(said.contains("r1") && !said.contains("no server is answering"), "{said}");
}
