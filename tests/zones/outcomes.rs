//! An order's exit code, whether the command and the controller each use the hubs or one zone.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::fleet::{EU, Fleet, HUBS};
use crate::support::wait_for;

#[test]
fn an_order_succeeds_only_if_a_controller_reports_it() {
    let mut fleet = Fleet::start();
    fleet.write("ok", "#!/bin/sh\n");
    fs::set_permissions(fleet.path("ok"), fs::Permissions::from_mode(0o755)).unwrap();
    fleet.write("rules.toml", "allow = ['10.0.0.0/8']\n[output.o]\nkind = 'command'\nprogram = 'ok'");
    // The controller of the second zone has other ids for the same orders than the first zone has.
    fleet.insist("divert 10.9.0.0/24 --config eu/admin.toml --json");
    for (name, file, commands_files) in
        [("of-us", "us/", &["", "us/"][..]), ("of-hubs", "", &["", "eu/", "us/"])]
    {
        let rest = format!("--rules rules.toml --state-dir {name} --name {name}");
        fleet.spawn(name, &format!("controller --config {file}admin.toml {rest}"));
        let bases = if file.is_empty() { [EU, HUBS[0]] } else { HUBS };
        for base in bases {
            let controllers = || fleet.list(base, "/v1/diversions")["controllers"].to_string();
            wait_for("its report", || controllers().contains(name));
        }
        for file in commands_files {
            assert!(fleet.insist(&format!("divert 10.1.0.0/24 --config {file}admin.toml")).contains(name));
            fleet.insist(&format!("resume --config {file}admin.toml"));
        }
        fleet.kill(name);
        // It exits 2 if a busy machine makes it miss a zone.
        let codes = std::iter::repeat_with(|| fleet.attempt("release 10.1.0.0/24").0);
        assert_eq!(codes.take(10).find(|&code| code != 2), Some(3));
    }
}
