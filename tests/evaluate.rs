//! `floodwatch evaluate`, as a user runs it.

use std::fs;
use std::path::Path;
use std::process::Command;

/// The exit code, and all that it printed.
fn evaluate(folder: &Path, arguments: &[&str]) -> (i32, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_floodwatch"));
    let output = command.arg("evaluate").args(arguments).current_dir(folder).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn play(scenario: &str) -> (i32, String) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("it.toml"), scenario).unwrap();
    evaluate(folder.path(), &["--scenario", "it.toml"])
}

#[test]
fn a_shipped_scenario_plays_clean() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let (code, printed) = evaluate(root, &["--scenario", "lab/scenarios/laptop.toml"]);
    // Its SYN flood hits one host in 2001:db8:44::/48, in two regions.
    let named = printed.lines().filter(|line| line.contains("syn 2001:db8:44:") && line.ends_with("/128 |"));
    assert!(code == 0 && named.count() == 2, "{printed}");
}

#[test]
fn a_miss_exits_1_and_a_bad_file_2() {
    let play = |fraction: &str| {
        let liars = format!("liars = [{{regions = 'all', strategy = 'raise', fraction = {fraction}}}]");
        let text = format!("duration_s = 1\nfleet = {{regions = 1, vantages = 20}}\n{liars}");
        play(&text)
    };
    let (code, printed) = play("0.5");
    assert!(code == 1 && printed.contains("1 false alarms"), "{printed}");
    let (code, printed) = play("1.5");
    assert!(code == 2 && printed.contains("line 3: liars.fraction is 1.5"), "{printed}");
}

/// The flood ends at 2 s, which its sender knows 2 s later. The first page that gets through takes 0.9 s.
fn opens_an_attack(lost_for_s: f64) -> bool {
    let (_, printed) = play(&format!(
        "duration_s = 7
        fleet = {{regions = 1, vantages = 200}}
        flood = [{{regions = 'all', at_s = 1, for_s = 1, kind = 'udp', intensity = 5}}]
        drowning = [{{regions = 'all', at_s = 0.9, for_s = {lost_for_s}, fraction = 1, loss = 1}},
                    {{regions = 'all', at_s = 2, for_s = 4, fraction = 1, delay_ms = [900, 950]}}]"
    ));
    printed.contains("/32")
}

#[test]
fn late_pages_open_no_attack_for_a_flood_that_their_sender_has_heard_end() {
    assert_eq!([1.5, 3.5].map(opens_an_attack), [true, false]);
}

#[test]
#[should_panic(expected = "it is opened")]
fn known_bug_a_late_page_opens_an_attack_almost_three_seconds_after_its_flood() {
    assert!(!opens_an_attack(3.0), "it is opened");
}

#[test]
fn a_flood_that_returns_just_after_its_end_is_named_again() {
    let text = "duration_s = 12
        fleet = {regions = 1, vantages = 100}
        [[flood]]
        regions = 'all'
        targets = ['203.0.113.7/32']
        kind = 'udp'
        intensity = 5
        at_s = 1
        for_s = 0.5
        repeat = 3
        every_s = 3.4";
    let (code, printed) = play(text);
    assert!(code == 0 && printed.matches("203.0.113.7/32").count() == 3, "{printed}");
}

#[test]
fn the_few_heavy_samples_of_routers_at_their_limit_do_not_pass_for_a_bursts_trickle() {
    let took_ms = |seed| {
        let (_, printed) = play(&format!(
            "seed = {seed}
            duration_s = 2
            fleet = {{regions = 1, vantages = 12}}
            liars = [{{regions = 'all', fraction = 0.25, strategy = 'suppress'}}]
            flood = [{{regions = 'all', targets = ['203.0.113.7/32'], kind = 'udp', intensity = 10, at_s = 1, for_s = 0.6}}]"
        ));
        printed.split(" ms").next().unwrap().rsplit(' ').next().unwrap().parse::<u32>().expect(&printed)
    };
    let times_ms: Vec<_> = (1..=6).map(took_ms).collect();
    assert!(times_ms.iter().sum::<u32>() <= 6 * 92, "{times_ms:?}");
}

#[test]
fn a_carpet_on_part_of_a_large_cell_is_named() {
    let text = "duration_s = 2
        fleet = {regions = 1, vantages = 1000}
        liars = [{regions = 'all', fraction = 0.25, strategy = 'suppress'}]
        [[flood]]
        regions = 'all'
        targets = ['198.18.16.0/20']
        kind = 'carpet'
        intensity = 4
        seen_by = 0.6
        at_s = 0.5
        for_s = 1";
    let (code, printed) = play(text);
    assert!(code == 0 && printed.contains("198.18.16.0/20"), "{printed}");
}

#[test]
fn a_study_writes_its_table_and_plot() {
    let folder = tempfile::tempdir().unwrap();
    let (code, printed) = evaluate(folder.path(), &["--quick", "loss", "--out", "results"]);
    let read = |name| fs::read_to_string(folder.path().join("results").join(name)).unwrap();
    assert!(code == 0 && printed.contains(&read("loss.md")), "{printed}");
    assert!(read("loss.svg").contains("cell of 100"));
}
