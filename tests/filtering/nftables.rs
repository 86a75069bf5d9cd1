//! Turns the Flowspec rules that BIRD lists into nftables rules, and counts what arrives.

use std::process::Command;

use crate::packets::{CLIENTS, VICTIM};

/// A traffic rate of zero.
const DISCARD: &str = "(generic, 0x80060000, 0x0)";

fn nft(commands: &str) -> String {
    let output = Command::new("nft").arg(commands).output().unwrap();
    assert!(output.status.success(), "{commands}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Replaces all earlier rules in one step. Returns them as BIRD has written them.
pub fn install(listing: &str) -> Vec<String> {
    let rules = listing.split("flow4 { ").filter(|entry| entry.contains(DISCARD));
    let rules = Vec::from_iter(rules.map(|entry| entry.split_once("; }").unwrap().0.to_owned()));
    let lines = rules.iter().flat_map(|rule| {
        let extend = |lines: Vec<String>, component| {
            let both = alternatives(component)
                .into_iter()
                .flat_map(|test| lines.iter().map(move |line| format!("{line} {test}")));
            both.collect()
        };
        rule.split("; ").fold(vec![String::new()], extend)
    });
    let lines = String::from_iter(lines.map(|tests| format!("add rule ip flowspec passing{tests} drop;")));
    nft(&format!(
        "add table ip flowspec; add chain ip flowspec passing {{ type filter hook forward priority 0; }}; flush table ip flowspec; {lines}"
    ));
    rules
}

/// A packet passes the component if it passes any of these.
fn alternatives(component: &str) -> Vec<String> {
    let (name, values) = component.trim_start_matches("tcp ").split_once(' ').unwrap();
    let test = |value: &str| match (name, value.replace("..", "-")) {
        ("dst", prefix) => format!("ip daddr {prefix}"),
        ("proto", number) => format!("ip protocol {number}"),
        ("length", bytes) => format!("ip length {bytes}"),
        ("sport" | "dport", ports) => format!("ip frag-off & 0x1fff == 0 th {name} {ports}"),
        ("flags", _) => {
            value.split_once('/').map(|(set, mask)| format!("tcp flags & {mask} == {set}")).unwrap()
        }
        ("fragment", _) if value == "is_fragment" => "ip frag-off & 0x1fff != 0".into(),
        ("fragment", _) if value == "first_fragment" => "ip frag-off & 0x3fff == 0x2000".into(),
        _ => panic!("no translation for {component}"),
    };
    values.split(" || ").map(|terms| Vec::from_iter(terms.split(" && ").map(test)).join(" ")).collect()
}

/// The victim answers nothing.
pub fn count_arrivals() {
    nft(&format!(
        "add table ip victim; add chain ip victim arriving {{ type filter hook prerouting priority 0; }};
        add rule ip victim arriving ip saddr {CLIENTS}/24 counter drop; add rule ip victim arriving ip daddr {VICTIM} counter drop"
    ));
}

/// The packets from clients, and the others.
pub fn arrivals() -> Vec<u64> {
    let count = |rest: &str| rest.split(' ').next().unwrap().parse().unwrap();
    nft("list table ip victim").split("counter packets ").skip(1).map(count).collect()
}
