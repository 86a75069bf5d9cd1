//! A liar poisons none of the levels that routers share.

use super::*;

#[test]
fn a_liars_packets_of_one_length_hide_no_flood_of_that_length() {
    let lie = forgery(Vector::Udp, HOST, 3e5).packets(only(udp(EPHEMERAL, Port::Is(80), [1382; 2])));
    for scene in layouts(60.0) {
        let traffic = [
            calls(1.2e5, 500).port(3478),
            lie.clone().sources(1).through([7]).during(0.0..60.0),
            spray(HOST, 1.4e5, 45.0..55.0).port(80).through(0..7),
        ];
        run(scene.with_all(traffic)).assert_one(HOST, 45.0..50.0, 55.0..59.0);
    }
}

#[test]
fn a_liars_packets_to_one_area_hide_no_carpet_beside_a_busy_neighbour() {
    let carpet = "10.1.2.128/26";
    for scene in layouts(60.0) {
        let traffic = [
            gre_hub(HOST, 4e5),
            forgery(Vector::Gre, carpet, 4e5).through([7]).during(0.0..60.0),
            flood(Vector::Gre, carpet, 2e5).through(0..7).during(45.0..55.0),
        ];
        run(scene.with_all(traffic)).assert_one(carpet, 45.0..50.0, 55.0..59.0);
    }
}
