//! Collectors that stand still, or fall behind, until their sockets overflow.

use super::*;

/// The sockets hold the first 4 s of a pause of 20 s, and lose the rest.
fn overflowing(scene: Scene, collectors: Range<usize>) -> Outcome {
    let full = Fault::Lossy(Collectors(collectors.clone()), 1.0);
    let scene = scene.with(forged(1e6, WARM..64.0)).fault(42.0..58.0, full);
    scene.fault(38.0..58.0, Fault::Pause(Collectors(collectors))).run()
}

#[test]
fn a_flood_that_lasts_through_an_overflow_is_one_attack_of_its_own_size() {
    for (format, timeout_s) in [(Format::Sflow, 0.0), (Format::IpfixPackets, 0.0), (Format::Netflow9, 1.0)] {
        println!("{format:?}");
        let outcome = overflowing(scene(74.0).exporting(0..8, format, timeout_s), 0..1);
        assert_true_to(outcome.assert_one(HOST, WARM..33.0, 66.0..74.0), 1e6, WARM..64.0);
    }
}

#[test]
fn so_it_is_with_a_twin_that_hears_everything_or_overflows_too() {
    for stalled in [0..1, 0..2] {
        let outcome = overflowing(scene(70.0).layout(Layout::Twins), stalled);
        assert_true_to(outcome.assert_one(HOST, WARM..31.0, 66.0..70.0), 1e6, WARM..64.0);
    }
}
