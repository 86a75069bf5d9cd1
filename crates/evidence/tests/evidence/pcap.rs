use std::process::Command;

use floodwatch_evidence::header::{Fragment, Header};
use floodwatch_model::sample::Sample;
use floodwatch_model::time::UnixMs;

use crate::bench::syn;

#[test]
#[ignore = "needs tshark"]
fn wireshark_finds_each_kind_of_header_well_formed() {
    let of_both_families = ["10.0.0.1", "2001:db8::1"].map(|victim| {
        let tcp = Header::of(&syn(victim, 80), Default::default(), UnixMs(1_800_000_000_000));
        let udp = Header { protocol: Sample::UDP, tcp_flags: None, length: 1500, ..tcp };
        let [first, later] =
            [Fragment::First, Fragment::Later].map(|it| Header { fragment: Some(it), ..udp });
        [tcp, udp, first, later, Header { protocol: Sample::GRE, ..udp }]
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, floodwatch_evidence::pcap::write(of_both_families.as_flattened()).unwrap())
        .unwrap();
    let fields =
        ["frame.len", "tcp.flags.syn", "udp.dstport", "_ws.malformed"].map(|field| format!("-e{field}"));
    let output = Command::new("tshark")
        .args(["-n", "-oipv6.defragment:FALSE", "-Tfields", "-Eseparator=,"])
        .args(fields)
        .arg("-r")
        .arg(file.path())
        .output();
    let rows =
        String::from_utf8(output.expect("this test needs tshark").stdout).unwrap().replace("True", "1");
    let rest = "1514,,80,\n1514,,80,\n1514,,,\n1514,,,\n";
    assert_eq!(rows, format!("60,1,,\n{rest}74,1,,\n{rest}"));
}
