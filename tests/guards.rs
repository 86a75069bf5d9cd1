//! `floodwatch guards`, on a table that BIRD dumped.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use tempfile::{TempDir, tempdir};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/guards");
const ROSTER: &str = "vantage,region,cell,name,exporter\n1,eu,ams,pe1,192.0.2.1\n2,eu,ams,pe2,192.0.2.2\n\
    3,us,nyc,pe3,192.0.2.3\n4,eu,ams,peering,192.0.2.4\n";
const PROPOSE: &str = "guards table.mrt --roster roster.csv --community 64500:100 --community 64500:1:2";

fn folder(table: &Path) -> TempDir {
    let dir = tempdir().unwrap();
    fs::copy(table, dir.path().join("table.mrt")).unwrap();
    fs::write(dir.path().join("roster.csv"), ROSTER).unwrap();
    dir
}

fn run(dir: &TempDir, command: &str) -> (i32, String, String) {
    let mut floodwatch = Command::new(env!("CARGO_BIN_EXE_floodwatch"));
    let output = floodwatch.args(command.split(' ')).current_dir(dir).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    (output.status.code().unwrap(), text(output.stdout), text(output.stderr))
}

fn guards_in(proposal: &str) -> Vec<String> {
    proposal.lines().skip(1).map(|line| Vec::from_iter(line.split(',').take(3)).join(",")).collect()
}

fn assert_proposes(dir: &TempDir) {
    let (code, proposal, warnings) = run(dir, PROPOSE);
    let expected = [
        "198.51.100.0/24,AS64502,3",
        "203.0.113.0/24,AS64501,1 2",
        "203.0.113.0/24,AS64501,3",
        "203.0.113.128/25,AS64501,2",
        "2001:db8:1::/48,AS64501,",
        "2001:db8:2::/48,AS64502,3",
    ];
    assert_eq!((code, guards_in(&proposal)), (0, expected.map(String::from).into()), "{warnings}");
    assert!(warnings.contains("2001:db8::1, a next hop of 1 of the prefixes"), "{warnings}");
    fs::write(dir.path().join("proposed.csv"), proposal).unwrap();
    let (code, _, errors) = run(dir, "init site --roster roster.csv --prefixes proposed.csv");
    assert_eq!(code, 0, "{errors}");
    let (code, drift, _) = run(dir, &format!("{PROPOSE} --prefixes proposed.csv --drift"));
    assert_eq!((code, &*drift), (0, "0 of 5 prefixes differ from the table.\n"));
}

fn fixture() -> TempDir {
    folder(&Path::new(FIXTURES).join("table.mrt"))
}

#[test]
fn init_takes_the_proposal_and_it_has_not_drifted() {
    assert_proposes(&fixture());
}

#[test]
fn a_list_that_has_drifted_keeps_its_customers_and_limits() {
    let dir = fixture();
    let list = "prefix,customer,vantages,ceiling_bps\n203.0.113.0/24,acme,1 4,5G\n203.0.113.9,dns,1-2,\n\
        203.0.113.9,dns,3,\n192.0.2.0/24,gone,1,\n2001:db8:1::/48,acme,2,\n";
    fs::write(dir.path().join("list.csv"), list).unwrap();
    fs::write(dir.path().join("more.csv"), "address,vantage\n2001:db8::1,1\n").unwrap();
    let command =
        "guards table.mrt --roster roster.csv --prefixes list.csv --addresses more.csv --community 64500:100";
    let (code, drift, _) = run(&dir, &format!("{command} --drift"));
    let expected = "192.0.2.0/24: the table has no route to it
203.0.113.0/24: now leaves through 2 (pe2), 3 (pe3); no longer leaves through 4 (peering)
203.0.113.128/25: not listed; it leaves through 2 (pe2)
2001:db8:1::/48: now leaves through 1 (pe1); no longer leaves through 2 (pe2)
2001:db8:2::/48: not listed; it leaves through 3 (pe3)
5 of 6 prefixes differ from the table.\n";
    assert_eq!((code, &*drift), (1, expected));
    let proposal = run(&dir, command).1;
    for row in [
        "192.0.2.0/24,gone,1,",
        "203.0.113.0/24,acme,1 2,,,,5000000000,",
        "203.0.113.128/25,acme,2,,,,5000000000,",
    ] {
        assert!(proposal.contains(row), "{proposal}");
    }
}

#[test]
fn a_proposal_with_a_low_floor_reads_back() {
    let dir = fixture();
    fs::write(dir.path().join("list.csv"), "prefix,floor_pps\n198.51.100.0/24,500\n").unwrap();
    let propose = || run(&dir, &format!("{PROPOSE} --prefixes list.csv"));
    fs::write(dir.path().join("list.csv"), propose().1).unwrap();
    let (code, again, error) = propose();
    assert!(code == 0 && again.contains("198.51.100.0/24,,3,0.5k,"), "{again}{error}");
}

#[test]
fn a_table_that_is_cut_short_or_none_at_all_is_refused() {
    let dir = fixture();
    let whole = fs::read(dir.path().join("table.mrt")).unwrap();
    for bytes in [&whole[..whole.len() - 5], &whole[..7], &[], ROSTER.as_bytes()] {
        fs::write(dir.path().join("table.mrt"), bytes).unwrap();
        let (code, proposal, error) = run(&dir, PROPOSE);
        assert!(code == 2 && proposal.is_empty() && error.contains("table.mrt"), "{error}");
    }
}

/// Where in the fixture the record of 203.0.113.0/24 counts its four paths. The peer's is the last, of 28 bytes.
const COUNT_AT: usize = 0x15e;

#[test]
fn a_record_whose_paths_do_not_add_up_is_refused() {
    let dir = fixture();
    let whole = fs::read(dir.path().join("table.mrt")).unwrap();
    // Its count, and of its first path the peer, the attributes' length and the length of the first of those.
    for (after, byte) in [(0, 3), (0, 5), (2, 9), (8, 0xff), (11, 0xff)] {
        let mut bytes = whole.clone();
        bytes[COUNT_AT + after] = byte;
        fs::write(dir.path().join("table.mrt"), bytes).unwrap();
        let (code, proposal, error) = run(&dir, PROPOSE);
        assert!(code == 2 && proposal.is_empty() && error.contains("record 7"), "{after}: {error}");
    }
}

#[test]
fn a_path_with_no_next_hop_or_for_multicast_changes_no_guard() {
    let dir = fixture();
    let whole = fs::read(dir.path().join("table.mrt")).unwrap();
    let drift = |at: usize, byte: u8, guard: &str| {
        let mut bytes = whole.clone();
        bytes[at] = byte;
        fs::write(dir.path().join("table.mrt"), bytes).unwrap();
        fs::write(dir.path().join("list.csv"), format!("prefix,vantages\n203.0.113.0/24,{guard}\n")).unwrap();
        run(&dir, &format!("{PROPOSE} --prefixes list.csv --drift")).1
    };
    // The type of its first path's next hop, and the record's subtype.
    for drift in [drift(COUNT_AT + 23, 99, "1-3"), drift(COUNT_AT - 14, 3, "1-2")] {
        assert!(drift.contains("prefixes differ") && !drift.contains("203.0.113.0/24:"), "{drift}");
    }
}

#[test]
fn a_peering_routers_own_dump_does_not_make_it_a_guard() {
    let dir = fixture();
    let whole = fs::read(dir.path().join("table.mrt")).unwrap();
    let (peers, header, end) = (&whole[..0x34], COUNT_AT - 21, COUNT_AT + 134);
    let body = [&whole[COUNT_AT - 9..COUNT_AT], &[1], &whole[end - 28..end]].concat();
    let dump = [peers, &whole[header..header + 8], &(body.len() as u32).to_be_bytes(), &body].concat();
    fs::write(dir.path().join("peering.mrt"), dump).unwrap();
    let propose = |tables| {
        let options = "--roster roster.csv --community 64500:100 --within 203.0.113.0/24";
        run(&dir, &format!("guards {tables} {options}")).1
    };
    assert_eq!(guards_in(&propose("peering.mrt")), ["203.0.113.0/24,AS64501,4"]);
    for tables in ["table.mrt peering.mrt", "peering.mrt table.mrt"] {
        assert_eq!(propose(tables), propose("table.mrt"), "{tables}");
    }
}

#[test]
#[ignore = "needs bird2"]
fn a_fresh_dump_gives_the_same() {
    let dir = tempdir().unwrap();
    let config = format!("{FIXTURES}/bird.conf");
    let mut bird = Command::new("bird")
        .args(["-f", "-s", "bird.sock", "-c", &config])
        .current_dir(&dir)
        .spawn()
        .unwrap();
    let birdc = |command| {
        Command::new("birdc").args(["-s", "bird.sock", command]).current_dir(&dir).output().unwrap()
    };
    let is_loaded = (0..600).any(|_| {
        sleep(Duration::from_millis(50));
        String::from_utf8_lossy(&birdc("show route count").stdout).contains("Total: 11 of 11")
    });
    birdc("mrt dump table \"master*\" to \"table.mrt\"");
    _ = (bird.kill(), bird.wait());
    assert!(is_loaded);
    assert_proposes(&folder(&dir.path().join("table.mrt")));
}
