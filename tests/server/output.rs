//! Commands whose output cannot be written.

use std::fs::File;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use crate::cluster::Cluster;

#[test]
fn a_closed_pipe_ends_any_command_quietly() {
    let cluster = Cluster::write("http");
    cluster.preload(100);
    for arguments in [
        "ledger backup --config server-s2.toml all.backup",
        "ledger export all.backup",
        "ledger export all.backup --csv",
        "ledger show --config server-s2.toml",
        "completions bash",
        "init another",
        "check .",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_floodwatch"));
        // Another test's fork may hold a copy of the reading end for a moment, which a shutdown overrides.
        let (closed, reader) = UnixStream::pair().unwrap();
        reader.shutdown(Shutdown::Both).unwrap();
        command.current_dir(cluster.path("")).args(arguments.split(' ')).stdout(OwnedFd::from(closed));
        let output = command.output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!((output.status.code(), said.as_str()), (Some(141), ""), "{arguments}");
    }
}

#[test]
fn a_server_outlives_a_full_disk_under_its_log() {
    let mut cluster = Cluster::write("http");
    (1..3).for_each(|server| cluster.restart(server));
    cluster.start_logging_to(0, File::create("/dev/full").unwrap());
    cluster.wait_until_ready(0);
}
