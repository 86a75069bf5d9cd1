//! A collector's backlog is ordinary traffic played faster.

use super::*;

fn traffic() -> [Traffic; 8] {
    [
        flood(Vector::Syn, HOST, 5e5).during(28.0..50.0),
        flood(Vector::Ntp, "10.2.0.0/22", 8e5).during(29.0..37.0),
        flood(Vector::Dns, "10.4.0.0/20", 1e6).during(33.0..36.0),
        flood(Vector::Syn, "10.6.0.0/23", 2e5).during(34.0..55.0),
        flood(Vector::Ntp, "10.8.1.1", 3e5).pulsed(1.0, 4.0).during(32.0..48.0),
        flood(Vector::Icmp, "10.10.1.1", 6e5).ramp(8.0).during(35.0..52.0),
        flood(Vector::Ssdp, "10.12.0.0/24", 6e5).during(45.0..45.5),
        flood(Vector::Syn, "10.6.1.7", 9e5).during(38.0..41.0),
    ]
}

#[test]
fn a_pause_changes_no_run() {
    for seed in 1..=4 {
        let pauses = [0.0..0.0, 31.0..46.0, 32.9..33.8, 35.5..39.0, 44.0..62.0];
        let plot = |span| floodwatch_rig::Plot {
            faults: vec![(span, Fault::Pause(Collectors(0..1)))],
            changes: vec![],
        };
        let scene = scene(70.0).seed(seed).checked_every(199).with_all(traffic());
        let outcomes = scene.run_variants(pauses.map(plot).into());
        let (unpaused, paused) = outcomes.split_first().unwrap();
        unpaused.assert_right();
        for outcome in paused {
            let differences = outcome.differences(unpaused);
            assert!(differences.is_empty(), "{:?}\n{}", outcome.plot.faults, differences.join("\n"));
        }
    }
}
