//! The example client, through changes that a real cluster takes long to make.

use crate::harness::{A, B, Bench};

fn start(bench: &Bench) -> (impl Sized, impl Fn(String)) {
    let servers: Vec<_> = bench.cluster.urls.iter().map(|url| format!("{url}/")).collect();
    bench.write("example.toml", &format!("servers = {servers:?}\ntoken = {:?}", crate::fake_cluster::TOKEN));
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/examples/follow_attacks.py");
    let example = bench.spawn("example", &mut bench.command(program, "example.toml"));
    let says = |line: String| bench.until(&line, || bench.read("example.out").lines().last() == Some(&line));
    (example, says)
}

#[test]
#[ignore = "needs Python 3.11"]
fn the_example_ends_an_attack_where_cached_flows_are_the_only_reason_for_unknown() {
    let bench = Bench::new();
    let (_example, says) = start(&bench);
    bench.cluster.attack("r0", &[A]);
    says(format!("began r0-2-1 {A}"));

    let mut world = bench.cluster.world();
    (world.drowning, world.cached_only) = (true, true);
    drop(world);
    bench.cluster.clear("r0");
    says(format!("ended r0-2-1 {A}"));
}

#[test]
#[ignore = "needs Python 3.11"]
fn the_example_ends_the_attacks_of_a_lost_ledger_and_of_a_removed_region() {
    let bench = Bench::new();
    let (_example, says) = start(&bench);
    bench.cluster.attack("r0", &[A]);
    says(format!("began r0-2-1 {A}"));

    let mut world = bench.cluster.world();
    world.identity += 1;
    world.ledger.pop();
    drop(world);
    bench.cluster.attack("r0", &[B]);
    says(format!("began r0-2-1 {B}"));

    bench.cluster.world().lacks_r0 = [true; 3];
    bench.cluster.clear("r0");
    says(format!("ended r0-2-1 {B}"));
}
