//! Routers that change how finely they sample.

use super::*;

const CHANGE: f64 = 60.0;
const END: f64 = 90.0;

/// Sampled 1 in 8,192 until the change, and 1 in 1,024 from then on.
fn refined(traffic: Traffic) -> [Traffic; 2] {
    [traffic.clone().coarser(8).during(0.0..CHANGE), traffic.during(CHANGE..END)]
}

/// Nearly all of its samples are those of `traffic`, and of its web servers.
fn cell(scene: Scene, traffic: Traffic) -> Scene {
    let scene = scene.routers(24).checked_every(199).carrier(|routers| routers.median_gbps = 0.01);
    scene.with_all(refined(web("10.2.0.0/16", 4e6))).with_all(refined(traffic))
}

#[test]
fn finer_samples_of_the_same_traffic_are_no_rise_in_any_layout() {
    let services =
        [spray(HOST, 2.4e4, 0.0..END), gre_hub(HOST, 4e4), spray(HOST, 1e5, 0.0..END).through(0..3)];
    for (service, scene) in services.iter().flat_map(|it| layouts(END).map(|scene| (it.clone(), scene))) {
        run(cell(scene, service)).assert_victims([]);
    }
}

#[test]
fn a_flood_is_named_just_after_the_change() {
    let scene = cell(scene(END), syn(8e3, 0.0..END)).with(syn(1e5, CHANGE + 2.0..CHANGE + 8.0));
    run(scene).assert_one(HOST, CHANGE + 2.0..CHANGE + 4.0, CHANGE + 9.0..CHANGE + 20.0);
}

#[test]
fn a_liar_that_samples_more_finely_hides_nothing() {
    let scene = scene(END).routers(24).sampling(1..24, 8192).sampling(0..1, 64).checked_every(199);
    let outcome = run(scene
        .carrier(|routers| routers.median_gbps = 0.01)
        .with(syn(1.92e4, 0.0..END).through(1..24))
        .with(syn(800.0, 0.0..END).through(0..1).coarser(128))
        .with(syn(1.5e5, CHANGE..CHANGE + 6.0).through(1..24))
        .with(web("10.2.0.0/16", 4e6).through(1..24))
        .with(web("10.2.0.0/16", 1e5).through(0..1).during(CHANGE - 2.0..END)));
    outcome.assert_one(HOST, CHANGE..CHANGE + 4.0, CHANGE + 7.0..CHANGE + 25.0);
}

#[test]
fn unsampled_capture_is_enough() {
    let scene = scene(36.0).routers(1).tolerating(0).sampling(0..1, 1).checked_every(199);
    let scene = scene.carrier(|routers| routers.median_gbps = 0.001).with(syn(2e5, WARM..32.0));
    run(scene).assert_one(HOST, WARM..30.3, 34.0..35.0);
}
