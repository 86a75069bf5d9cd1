//! A cell's first seconds, in which its owner has no baselines. Drills let their liars forge only after those.

use super::*;

#[test]
fn a_liar_that_forges_from_the_first_second_raises_nothing_and_hides_no_flood() {
    for (scene, seed) in layouts(30.0).into_iter().zip(1..) {
        let lies = [(Vector::Syn, OTHER), (Vector::Gre, "10.4.0.0/22"), (Vector::Volume, "10.0.0.0/16")];
        let lies = lies.map(|(vector, to)| forgery(vector, to, 1e6).through(0..1).during(1.0..30.0));
        let outcome = run(scene.seed(seed).hiding(0..1).with_all(lies).with(syn(2e6, 6.0..10.0)));
        outcome.assert_one(HOST, 6.0..6.5, 12.0..14.0);
        assert_eq!(outcome.history.attacks.len(), 1, "{outcome}");
    }
}
