//! A rule that routers stop obeying, with real vantages, servers and controller.

use std::fs;

use crate::daemon::Traffic;
use crate::profiles::{Site, get};
use crate::support::{Process, floodwatch, wait_for};

const RULES: &str = r#"
allow = ["203.0.113.0/24"]

[[policy]]
action = "flowspec"
adaptive = true
otherwise = "divert"

[output.log]
kind = "command"
program = "/bin/sh"
args = ["-c", "echo $0 >> events"]
"#;

#[test]
fn a_flood_is_diverted_once_it_passes_its_rule_and_not_while_that_drops_it() {
    let site = Site::flooded(Traffic::Dropped);
    fs::write(site.dir.path().join("rules.toml"), RULES).unwrap();
    let arguments = "controller --config admin.toml --rules rules.toml --state-dir state";
    let _controller = Process::start(&mut floodwatch(&site.dir, arguments));
    let was_sent = |event| {
        fs::read_to_string(site.dir.path().join("events"))
            .is_ok_and(|all| all.lines().any(|own| own == event))
    };
    wait_for("the rule", || was_sent("filter"));

    // A rule fails in 5 s at the soonest, and falls short in 3.
    let seconds =
        || get(0, &format!("attacks/{}/effect", site.id))["discarded_bps"].as_array().map_or(0, Vec::len);
    let first = seconds();
    wait_for("7 s of drops", || seconds() >= first + 7);
    assert!(!was_sent("divert"));

    *site.traffic.lock().unwrap() = Traffic::Flood;
    wait_for("the diversion", || was_sent("divert"));
    assert!(!was_sent("unfilter"));
}
