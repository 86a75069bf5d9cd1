//! What a hub's refusal says, and that it leaves all zones as they were.

use floodwatch_config::{ClusterFile, ServerEntry, read_toml, write_toml};

use crate::fleet::{EU, Fleet};
use crate::support::wait_for;

#[test]
fn a_new_server_that_was_not_started_keeps_its_revision_from_every_zone() {
    let fleet = Fleet::start();
    fleet.insist("apply .");
    let mut file: ClusterFile = read_toml(&fleet.path("us/cluster.toml")).unwrap();
    file.servers.push(ServerEntry {
        name: "s3".parse().unwrap(),
        reports: "127.0.0.1:7530".parse().unwrap(),
        api: "http://127.0.0.1:7531".parse().unwrap(),
        peer: "127.0.0.1:7532".parse().unwrap(),
        ..file.servers[0].clone()
    });
    write_toml(&fleet.path("us/cluster.toml"), &file).unwrap();
    fleet.run("init . --update", 0);
    fleet.insist("apply . --dry-run");
    let before = fleet.list(EU, "/v1/prefixes")["revision"].clone();
    let said = fleet.run("apply .", 2);
    assert!(said.contains("for want of s3"), "{said}");
    assert_eq!(fleet.list(EU, "/v1/prefixes")["revision"], before, "{said}");
}

#[test]
fn a_row_that_a_hub_refuses_is_named_by_its_key() {
    let fleet = Fleet::start();
    for (table, rows, cause) in [
        (
            "prefixes",
            "prefix,vantages\n\n10.1.0.0/24,1\n10.2.0.0/24,99\n",
            "a guard of 10.2.0.0/24 names vantage 99",
        ),
        ("routers", "vantage,region\n\n20,ams\n21,par\n", "the row of vantage 21: region par is new"),
        (
            "routers",
            "vantage,region,zone\n\n20,par,eu\n21,par,us\n",
            "the row of vantage 21: region par is in both",
        ),
    ] {
        fleet.write("rows.csv", rows);
        wait_for(cause, || fleet.run(&format!("{table} add --file rows.csv"), 2).contains(cause));
    }
}
