//! What a kill or a power loss leaves of the files that commands write.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use nix::sys::signal::Signal;

use crate::harness::Bench;
use crate::support::FLOODWATCH;

const CONTROLLER: &str = "controller --rules rules.toml --state-dir";
const RULES: &str = "[output.nothing]\nkind = 'command'\nprogram = '/bin/true'";

/// The kernel kills it at the first byte that it writes to a file.
fn kill_in_a_save(bench: &Bench, args: &str) {
    let output = bench.command("prlimit", &format!("--fsize=0 --core=0 {FLOODWATCH} {args}")).output();
    assert_eq!(output.unwrap().status.signal(), Some(Signal::SIGXFSZ as i32));
}

fn drafts(bench: &Bench, folder: &str) -> usize {
    let names = fs::read_dir(bench.path(folder)).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_str().unwrap().starts_with('.')).count()
}

#[test]
fn a_controller_that_is_killed_again_and_again_piles_up_no_drafts() {
    let bench = Bench::new();
    bench.write("rules.toml", RULES);
    for _ in 0..3 {
        kill_in_a_save(&bench, &format!("{CONTROLLER} state"));
        assert_eq!(drafts(&bench, "state"), 1);
    }
    let _controller = bench.controller("state");
    bench.until("no draft is left", || drafts(&bench, "state") == 0);
}

#[test]
fn a_backup_clears_away_a_killed_one_and_spares_a_running_one() {
    let bench = Bench::new();
    kill_in_a_save(&bench, "backup monday");
    assert_eq!(drafts(&bench, "."), 1);
    assert_eq!(bench.run("backup tuesday").code, 0);
    assert_eq!(drafts(&bench, "."), 0);

    let path = bench.path("wednesday");
    let running = floodwatch_config::Draft::new(&path).unwrap();
    assert_eq!(bench.run("backup thursday").code, 0);
    running.create().unwrap();
}

#[test]
#[ignore = "needs strace"]
fn a_new_state_folder_is_synced_into_the_folders_above_it() {
    let bench = Bench::new();
    bench.write("rules.toml", RULES);
    let args =
        format!("-f -y -e trace=fsync -o syncs prlimit --fsize=0 --core=0 {FLOODWATCH} {CONTROLLER} a/b");
    bench.command("strace", &args).output().unwrap();
    for above in [".", "a"].map(|folder| bench.path(folder).canonicalize().unwrap()) {
        assert!(bench.read("syncs").contains(&format!("<{}>)", above.display())), "{}", bench.read("syncs"));
    }
}
