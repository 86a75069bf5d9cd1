//! Drills and the demo, on real processes.
//!
//! These run on busy machines, so they demand what must hold at any speed, and no deadline.

mod support;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{FLOODWATCH, Process, eventually, floodwatch};

const SMALL_FLEET: &str = "[fleet]\nregions = 2\nvantages = 80\nreaders = 4\n";
const LIARS: &str = "[[liars]]\nregions = 'all'\nfraction = 0.25\nstrategy = 'invert'\n";

fn flood(region: &str, at_s: f64, for_s: f64) -> String {
    format!(
        "[[flood]]\nregions = ['{region}']\ntargets = ['203.0.113.0/24']\nat_s = {at_s}\nfor_s = {for_s}\n\
         kind = 'syn'\nintensity = 5\nexpect = 'eventually'\n"
    )
}

fn fault(action: &str, servers: &str, at_s: f64, for_s: f64) -> String {
    format!("[[fault]]\naction = '{action}'\nservers = {servers}\nat_s = {at_s}\nfor_s = {for_s}\n")
}

/// A working folder. It also marks every process that is started in it, and their children.
struct Folder(TempDir);

impl Folder {
    fn with_scenario(text: &str) -> Self {
        let folder = Self(TempDir::new().unwrap());
        fs::write(folder.path("scenario.toml"), text).unwrap();
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = floodwatch(&self.0, arguments);
        command.env("TMPDIR", self.0.path());
        command
    }

    fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    fn start(&self, arguments: &str) -> Process {
        Process::start(self.command(arguments).stdout(Stdio::piped()))
    }

    fn processes(&self) -> Vec<procfs::process::Stat> {
        let here = self.0.path().canonicalize().unwrap();
        let all = procfs::process::all_processes().unwrap().flatten();
        all.filter(|process| process.cwd().is_ok_and(|cwd| cwd == here))
            .flat_map(|process| process.stat())
            .collect()
    }

    /// Each line of a reading command's output, from the drill in `run`.
    fn read(&self, command: &str) -> Vec<Value> {
        let output = self.run(&format!("{command} --json --config run/deployment/reader.toml"));
        String::from_utf8(output.stdout)
            .unwrap()
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }
}

impl Process {
    fn summary(mut self) -> Value {
        let summary = serde_json::from_reader(self.0.stdout.take().unwrap()).unwrap();
        self.0.wait().unwrap();
        summary
    }
}

fn read_json(path: &Path) -> Option<Value> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn signal(pid: u64, signal: Signal) {
    kill(Pid::from_raw(pid as i32), signal).unwrap();
}

#[track_caller]
fn assert_right(summary: &Value, least_verdicts: u64) {
    assert_eq!(summary["wrong_verdicts"], 0, "{summary:#}");
    assert!(summary["verdicts"].as_u64().unwrap() >= least_verdicts, "{summary:#}");
}

#[test]
fn killing_every_server_in_mid_alarm_loses_nothing() {
    let folder = Folder::with_scenario(&format!(
        "duration_s = 600\n{SMALL_FLEET}{}{}",
        flood("r1", 0.0, 1.0),
        flood("r1", 6.0, 590.0)
    ));
    let mut drill = folder.start("drill scenario.toml --run-dir run");
    let run = eventually("run.json", || read_json(&folder.path("run/run.json")));
    let second_onset =
        SystemTime::UNIX_EPOCH + Duration::from_millis(run["t0_unix_ms"].as_f64().unwrap() as u64 + 6_500);
    std::thread::sleep(second_onset.duration_since(SystemTime::now()).unwrap_or_default());
    let status = || Some(folder.read("status r1").pop()?["regions"][0].take());
    eventually("an alarm", || status().filter(|status| status["status"] == "attack"));
    let before = folder.read("history r1");
    assert_eq!(before.last().unwrap()["evidence"]["targets"][0], "203.0.113.0/24");

    // The drill takes the vantages with it, so all that the servers know next is from their disks.
    signal(drill.0.id().into(), Signal::SIGKILL);
    drill.0.wait().unwrap();
    eventually("every server dead", || folder.processes().is_empty().then_some(()));
    let _servers =
        [0, 1, 2].map(|k| folder.start(&format!("server --config run/deployment/server-s{k}.toml")));

    let after = eventually("a confirmed status", || status().filter(|status| !status["seq"].is_null()));
    assert_eq!((&after["status"], &after["alarm_open"]), (&"unknown".into(), &true.into()));
    let history = folder.read("history r1");
    assert!(history.starts_with(&before), "{history:?} after {before:?}");
    assert_eq!(history.last().unwrap()["seq"], history.len());
}

#[test]
fn processes_and_disks_fail_with_no_wrong_verdict() {
    let tables = [
        flood("r0", 0.5, 1.0),
        fault("rollback", "[0]", 1.0, 0.5),
        flood("r1", 4.0, 1.0),
        fault("wipe", "[1]", 4.2, 0.5),
        flood("r0", 7.0, 4.0),
        fault("kill", "'all'", 8.5, 0.5),
    ];
    let folder = Folder::with_scenario(&format!(
        "duration_s = 11\n{SMALL_FLEET}history = 1001\n{LIARS}{}",
        tables.concat()
    ));
    assert_right(&folder.start("drill scenario.toml --json").summary(), 3);
    assert!(folder.processes().is_empty());
    assert_eq!(fs::read_dir(folder.path(".")).unwrap().count(), 1, "only the scenario is left");
}

#[test]
fn links_clocks_and_syncs_fail_with_no_wrong_verdict() {
    let actions = ["split", "isolate", "deaf", "clock-step", "slow-disk", "full-disk", "pause"];
    let tables = actions.iter().zip(0..).map(|(action, k)| {
        let at_s = 1.6 * f64::from(k);
        fault(action, &format!("[{}]", k % 3), at_s, 1.5) + &flood(&format!("r{}", k % 2), at_s, 0.5)
    });
    let junk = "[[junk]]\nservers = [0]\nat_s = 7\nfor_s = 1\npps = 5000\nkind = 'lookalike'\n";
    let tables = tables.collect::<String>() + LIARS + junk;
    let folder =
        Folder::with_scenario(&format!("duration_s = 12\n{SMALL_FLEET}[network]\nrtt_ms = 6\n{tables}"));
    let summary = folder.start("drill scenario.toml --json --per-process 20").summary();
    assert_right(&summary, 4);
    assert_eq!((&summary["generator"]["processes"], &summary["junk"]["planned"]), (&2.into(), &5000.into()));
}

const ROUTERS: &str = "[fleet]\nregions = 2\nvantages = 24\nreaders = 2\nmax_liars = 1\n\
    [routers]\nwarm_up_s = 8\nsamples_per_s = 100\nbusy_hosts = 6\nliars = 0.25\n";

fn attack(region: &str, vector: &str, at_s: f64, for_s: f64) -> String {
    format!(
        "[[attack]]\nregions = ['{region}']\nat_s = {at_s}\nfor_s = {for_s}\nvectors = ['{vector}']\ngbps = 20\n"
    )
}

fn collector_fault(action: &str, collectors: &str, at_s: f64, for_s: f64) -> String {
    fault(action, collectors, at_s, for_s).replace("servers", "collectors")
}

#[test]
fn collectors_fail_in_mid_flood_with_no_wrong_verdict() {
    let tables = [
        attack("r0", "ntp", 0.5, 15.0) + "lie = 'hide'\n",
        collector_fault("kill", "[0]", 0.5, 1.5),
        collector_fault("pause", "[1]", 5.0, 2.0),
        attack("r1", "syn", 5.0, 4.0),
        fault("isolate", "[1]", 5.0, 2.0),
        collector_fault("wipe", "[0, 1]", 11.0, 0.5),
        "[[forgery]]\nregions = 'all'\nat_s = 0\nfor_s = 16\ngbps = 100\n".into(),
    ];
    let folder = Folder::with_scenario(&format!(
        "duration_s = 16\n{ROUTERS}[network]\nrtt_ms = 4\n{}",
        tables.concat()
    ));
    let summary = folder.start("drill scenario.toml --json").summary();
    assert_right(&summary, 2);
    assert_eq!((&summary["victims"], &summary["victims_named"]), (&2.into(), &2.into()), "{summary:#}");
    assert!(folder.processes().is_empty());
}

#[test]
fn each_fault_between_routers_and_servers_holds_an_attack_back() {
    let faults = [collector_fault("kill", "[0, 1]", 0.0, 1.5), collector_fault("pause", "[0, 1]", 5.0, 1.5)];
    let tables = faults.concat() + &fault("deaf", "'all'", 10.0, 1.5);
    let attacks = [0.0, 5.0, 10.0].map(|at_s| attack("r0", "ntp", at_s + 0.2, 4.0)).concat();
    let folder = Folder::with_scenario(&format!("duration_s = 15\n{ROUTERS}{tables}{attacks}"));
    let summary = folder.start("drill scenario.toml --json").summary();
    assert_right(&summary, 3);
    for onset in 0..3 {
        assert!(summary["onsets"][onset]["took_ms"].as_f64().unwrap() > 1250.0, "{summary:#}");
    }
}

/// A fault that did nothing would pass every other test.
#[test]
fn each_fault_on_every_server_holds_an_alarm_back() {
    let actions = ["split", "isolate", "deaf", "slow-disk", "full-disk", "pause", "kill"];
    let tables = actions.iter().zip(0..).map(|(action, k)| {
        let at_s = 1.5 * f64::from(k);
        let timed_flood = flood(&format!("r{k}"), at_s + 0.2, 2.0).replace("eventually", "deadline");
        fault(action, "'all'", at_s, 0.7) + &timed_flood
    });
    let fleet = "[fleet]\nregions = 7\nvantages = 140\nreaders = 1\n";
    let folder = Folder::with_scenario(&format!("duration_s = 12\n{fleet}{}", tables.collect::<String>()));
    let summary = folder.start("drill scenario.toml --json").summary();
    assert_right(&summary, 7);
    for (k, action) in actions.iter().enumerate() {
        assert!(summary["onsets"][k]["took_ms"].as_f64().unwrap() > 450.0, "{action}: {summary:#}");
    }
}

/// Three members would stop at either pair of faults.
#[test]
fn five_members_go_on_with_two_out() {
    let tables = [
        flood("r0", 0.5, 5.0),
        fault("wipe", "[0]", 0.0, 6.0),
        fault("rollback", "[2]", 0.0, 6.0),
        flood("r1", 9.0, 5.0),
        fault("cut", "[1, 3]", 9.0, 5.0) + "to = 'all'\n",
    ];
    let tables = tables.concat().replace("eventually", "deadline");
    let folder =
        Folder::with_scenario(&format!("duration_s = 14\n{SMALL_FLEET}servers = 5\nmembers = 5\n{tables}"));
    let summary = folder.start("drill scenario.toml --json").summary();
    assert_right(&summary, 3);
    for onset in [0, 1] {
        assert!(summary["onsets"][onset]["took_ms"].as_f64().unwrap() < 4500.0, "{summary:#}");
    }
}

/// The only member needs no answer, so it gets a verdict out though it hears nobody.
#[test]
fn a_cut_closes_only_the_direction_that_it_names() {
    let took_ms = |direction: &str| {
        let tables = fault("cut", "[0]", 0.0, 4.0)
            + direction
            + &flood("r0", 0.2, 4.0).replace("eventually", "deadline");
        let folder = Folder::with_scenario(&format!("duration_s = 5\n{SMALL_FLEET}members = 1\n{tables}"));
        let summary = folder.start("drill scenario.toml --json").summary();
        assert_right(&summary, 1);
        summary["onsets"][0]["took_ms"].as_f64().unwrap()
    };
    assert!(took_ms("to = 'all'\n") > 3750.0);
    assert!(took_ms("from = 'all'\n") < 3750.0);
}

/// The alarm has ended by the first cut, so only the disks can tell of it afterwards.
#[test]
#[ignore = "needs root"]
fn cutting_every_servers_power_loses_nothing() {
    let tables = [
        flood("r0", 0.0, 0.5),
        fault("power-cut", "'all'", 3.5, 0.1),
        flood("r1", 5.0, 3.0),
        fault("wipe", "[1]", 5.5, 0.1),
        fault("power-cut", "[1]", 5.7, 0.1),
    ];
    let folder =
        Folder::with_scenario(&format!("duration_s = 8\n{SMALL_FLEET}history = 1001\n{}", tables.concat()));
    assert_right(&folder.start("drill scenario.toml --json").summary(), 3);
    assert_eq!(fs::read_dir(folder.path(".")).unwrap().count(), 1, "only the scenario is left");
}

#[test]
#[ignore = "needs root"]
fn a_power_cut_is_refused_without_the_right_to_mount() {
    let folder = Folder::with_scenario(&format!("duration_s = 1\n{}", fault("power-cut", "[0]", 0.0, 1.0)));
    let mut drill = Command::new("setpriv");
    drill.args(["--bounding-set=-all", FLOODWATCH, "drill", "scenario.toml", "--run-dir", "run"]);
    let output = drill.current_dir(&folder.0).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8(output.stderr).unwrap().contains("power-cut needs root"));
    assert!(!folder.path("run").exists());
}

/// Empty disks found no new ledger, so they give no history. Old ones give a short one.
#[test]
fn losing_every_disk_at_once_is_caught() {
    for (action, promise) in [("wipe", "progress"), ("rollback", "durable")] {
        let tables = flood("r0", 0.0, 0.5) + &fault(action, "'all'", 3.5, 0.1);
        let folder = Folder::with_scenario(&format!("duration_s = 4\n{SMALL_FLEET}{tables}"));
        let summary = folder.start("drill scenario.toml --json").summary();
        assert!(summary["broken"][promise].to_string().contains("history"), "{action}: {summary:#}");
    }
}

#[test]
fn a_flood_that_cannot_be_seen_fails_the_drill() {
    let flood = flood("r0", 0.0, 1.0) + "seen_by = 0.05\n";
    let folder = Folder::with_scenario(&format!("duration_s = 1\n{SMALL_FLEET}{flood}"));
    let output = folder.run("drill scenario.toml");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stdout).unwrap().contains("BROKEN: floods are flagged in time"));
}

#[test]
fn a_bad_scenario_is_refused_by_key_and_line() {
    let output = Folder::with_scenario("duration_s = 1\n[fleet]\nvantage = 3\n").run("drill scenario.toml");
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(error.contains("`vantage`") && error.contains("line 3"), "{error}");
}

#[test]
fn not_even_a_paused_server_outlives_a_killed_drill() {
    let fleet = "[fleet]\nregions = 1\nvantages = 12\n";
    let folder =
        Folder::with_scenario(&format!("duration_s = 600\n{fleet}{}", fault("pause", "[1]", 0.0, 600.0)));
    let drill = folder.start("drill scenario.toml --per-process 1");
    eventually("a paused server", || {
        folder.processes().iter().find(|process| process.state == 'T').map(drop)
    });
    assert_eq!(folder.processes().len(), 1 + 3 + 1 + 1);
    drop(drill);
    eventually("no process left", || folder.processes().is_empty().then_some(()));
}

#[test]
fn the_demo_tells_a_flood_from_a_vpn_and_a_lie_and_leaves_nothing_at_ctrl_c() {
    let folder = Folder::with_scenario("");
    let output = fs::File::create(folder.path("output")).unwrap();
    let mut demo = Process::start(folder.command("demo").stdin(Stdio::piped()).stdout(output));
    let output = || fs::read_to_string(folder.path("output")).unwrap();
    for expected in [
        "http://127.0.0.1:",
        "regions clear",
        "ATTACK on 10.8.113.77/32 (customer-8): syn",
        "by lon-peer",
        "  syn on 10.8.113.77/32 (customer-8), ",
        "controller: divert 10.8.113.0/24",
        "controller: filter 10.",
        "controller: filter 10.12.5.80/32",
        "r3: routers DROP ",
        " LEAKS ",
        "the new VPN at 10.4.0.10/32 was left alone",
        "UNCONFIRMED",
        "the claim on 10.20.100.9/32 was left unconfirmed",
    ] {
        eventually(expected, || output().contains(expected).then_some(()));
    }
    assert!(!output().contains("FALSE ALARM"), "{}", output());
    let leaking = output().split_once("but for ").unwrap().1.split(".\n").next().unwrap().to_owned();
    assert_eq!(output().matches(" LEAKS ").count(), output().matches(&format!("; {leaking} LEAKS ")).count());

    let api = format!("http://{}", output().split_once("http://").unwrap().1.split('/').next().unwrap());
    for is_up in [false, true] {
        std::io::Write::write_all(demo.0.stdin.as_mut().unwrap(), b"0\n").unwrap();
        let answers = || folder.run(&format!("attacks --server {api}")).status.success();
        eventually("the server to stop or start", || (answers() == is_up).then_some(()));
    }
    assert!(output().contains("you have stopped server 0"));
    let config = output().split_once("Commands take ").unwrap().1.lines().next().unwrap().to_owned();
    eventually("an order to be carried out", || {
        let answer = folder.run(&format!("divert 10.99.0.0/24 {config}")).stdout;
        String::from_utf8(answer).unwrap().contains("announced").then_some(())
    });
    signal(demo.0.id().into(), Signal::SIGINT);
    assert!(demo.0.wait().unwrap().success());
    assert!(folder.processes().is_empty());
    assert_eq!(fs::read_dir(folder.path(".")).unwrap().count(), 2, "only this test's files are left");
}

#[test]
fn the_demo_with_zones_shows_a_flood_that_began_while_its_zone_was_cut_off() {
    let folder = Folder::with_scenario("");
    let output = fs::File::create(folder.path("output")).unwrap();
    let mut demo = Process::start(folder.command("demo --zones 3").stdout(output));
    let output = || fs::read_to_string(folder.path("output")).unwrap();
    for expected in ["controller: divert 10.8.113.0/24", "r1      UNKNOWN", "controller: divert 10.4.7.0/24"]
    {
        eventually(expected, || output().contains(expected).then_some(()));
    }
    signal(demo.0.id().into(), Signal::SIGINT);
    assert!(demo.0.wait().unwrap().success() && folder.processes().is_empty());
}

/// The parts, told nothing but a folder and t0, as on separate hosts.
#[test]
fn parts_run_apart_and_are_judged_together() {
    let folder =
        Folder::with_scenario(&format!("duration_s = 5\n{SMALL_FLEET}{LIARS}{}", flood("r0", 0.5, 3.0)));
    // The process's id makes these loopback addresses this test's own.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3].map(|k| format!("127.{high}.{low}.{}", 100 + k)).join(",");
    assert!(
        folder.run(&format!("drill-part prepare scenario.toml --dir run --host {hosts}")).status.success()
    );
    let server = |k: usize| folder.start(&format!("server --config run/deployment/server-s{k}.toml"));
    let mut servers = [0, 1, 2].map(server);
    let t0 = SystemTime::now() + Duration::from_secs(8);
    let t0_ms = t0.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis();
    let parts = [
        "vantages --range 0-39 --per-process 16 --linger-s 4 --out a",
        "vantages --range 40-79 --linger-s 4 --out b",
        "readers --range 0-1 --settle-s 3 --out a",
        "readers --range 2-3 --settle-s 3 --out b",
    ];
    let parts = parts.map(|part| folder.start(&format!("drill-part {part} --dir run --t0-ms {t0_ms}")));
    std::thread::sleep((t0 + Duration::from_secs(2)).duration_since(SystemTime::now()).unwrap_or_default());
    servers[0].0.kill().unwrap();
    servers[0].0.wait().unwrap();
    servers[0] = server(0);
    for mut part in parts {
        assert!(part.0.wait().unwrap().success());
    }
    let summary = folder.start("drill-part judge --dir run --outside-faults --json a b").summary();
    assert_right(&summary, 1);
    assert_eq!((&summary["readers"], &summary["generator"]["vantages"]), (&4.into(), &80.into()));
    assert_eq!(folder.run("drill-part judge --dir run b").status.code(), Some(2), "the histories are in a");
}
