//! What a named flood brings along is no new flood, and a real one beside it still is.

use super::*;

/// UDP from the source ports that old stacks draw. One in 800 is an amplifier's.
fn from_low_ports(victim: &str, pps: f64) -> Traffic {
    spray(victim, pps)
        .packets(Blend::new(4e9, vec![(1.0, udp(Port::Kept(1024, 4999), Port::Any, [1400; 2]))]))
}

fn coarse(until_s: f64) -> impl Iterator<Item = Scene> {
    scenes(until_s).map(|scene| scene.sampling(0..8, 8192).checked_every(999))
}

#[track_caller]
fn assert_only(outcome: &Outcome, vector: Vector, narrowest: u8) {
    let is_other =
        |it: &&Attack| it.vectors != [vector] || it.victim.is_some_and(|it| it.prefix_len() < narrowest);
    let others = Vec::from_iter(outcome.attacks().into_iter().filter(is_other).map(ToString::to_string));
    assert!(!outcome.victims().is_empty() && others.is_empty(), "{}: {others:#?}", outcome.title);
}

#[test]
fn a_campaigns_random_source_ports_are_no_reflection_on_its_blocks() {
    for (scene, length) in coarse(56.0).flat_map(|scene| [32, 26].map(|it| (scene.clone(), it))) {
        let each = |block: &String| from_low_ports(block, 2e7).scattered(16, length).during(WARM..50.0);
        assert_only(&run(&scene, prefixes(8, "0.0/18").iter().map(each)), Vector::Udp, length - 1);
    }
}

#[test]
fn nor_are_they_one_on_the_victim_itself_as_the_flood_grows_or_falls() {
    for scene in coarse(60.0) {
        let floods = ["2.3/32", "2.0/24", "0.0/16"].into_iter().zip(1..).flat_map(|(tail, kind)| {
            let each =
                |case| from_low_ports(&format!("10.{}.{tail}", 8 * kind + case), 4e7).during(WARM..50.0);
            [each(0), each(2).ramp(3.0), each(4).falling(40.0, 0.02)]
        });
        assert_only(&run(&scene, floods), Vector::Udp, 16);
    }
}

fn random_protocols(victim: &str, pps: f64, bytes: [u16; 2]) -> Traffic {
    let shapes = (1..=255).filter(|it| ![6, 17].contains(it)).map(|it| (1.0, bare(it, bytes)));
    spray(victim, pps).packets(Blend::new(4e9, shapes.collect()))
}

#[test]
fn a_flood_of_random_protocols_is_no_flood_of_pings() {
    for (scene, bytes) in coarse(44.0).flat_map(|it| [[1400; 2], [40, 1400]].map(|bytes| (it.clone(), bytes)))
    {
        assert_only(&run(&scene, [random_protocols("10.1.2.3", 2e7, bytes)]), Vector::Other, 32);
    }
}

#[test]
fn nor_is_it_when_its_length_changes() {
    for (scene, victim) in coarse(48.0).flat_map(|it| ["10.1.2.3", "10.1.2.0/24"].map(|to| (it.clone(), to)))
    {
        let turns = [(1400, WARM..38.0), (100, 38.0..41.0), (600, 41.0..46.0)];
        let floods = turns.map(|(bytes, seconds)| random_protocols(victim, 2e7, [bytes; 2]).during(seconds));
        assert_only(&run(&scene, floods), Vector::Other, 24);
    }
}

#[test]
fn a_small_flood_with_packets_of_another_length_gets_its_vector_beside_a_large_one() {
    for (scene, victim) in coarse(44.0).flat_map(|it| ["10.1.2.3", "10.1.2.0/24"].map(|to| (it.clone(), to)))
    {
        let pairs = [
            (random_protocols(victim, 1e7, [1400; 2]), syn("10.1.2.3", 1e5), Vector::Syn),
            (from_low_ports(victim, 1e7), ntp("10.1.2.3", 5e4), Vector::Ntp),
        ];
        for (large, small, vector) in pairs {
            let outcome = run(&scene, [large.during(WARM..44.0), small.during(35.0..44.0)]);
            assert!(attack_on(&outcome, "10.1.2.3").vectors.contains(&vector), "{outcome}");
        }
    }
}

#[test]
fn the_small_parts_of_a_campaigns_floods_are_no_carpet() {
    let mix = [(0.97, udp(Port::Any, Port::Any, [400; 2])), (0.03, bare(packet::ICMP, [400; 2]))];
    let each = |block: &String| {
        spray(block, 8e6).packets(Blend::new(4e9, mix.to_vec())).scattered(64, 32).during(WARM..45.0)
    };
    for scene in coarse(50.0) {
        assert_only(&run(&scene, prefixes(4, "0.0/18").iter().map(each)), Vector::Udp, 32);
    }
}

#[test]
fn a_reflection_with_a_twentieth_of_a_udp_flood_is_named_beside_it() {
    for (scene, victim) in coarse(44.0).flat_map(|it| ["10.1.2.3", "10.1.2.0/24"].map(|to| (it.clone(), to)))
    {
        let reflection = ntp(victim, 5e5).during(34.0..40.0);
        let outcome = run(&scene, [from_low_ports(victim, 1e7), reflection]);
        let vectors = &attack_on(outcome.assert_victims([victim]), victim).vectors;
        assert!(vectors.len() == 2 && vectors.contains(&Vector::Ntp), "{outcome}");
    }
}

#[test]
fn a_smaller_one_of_the_same_length_is_named_in_the_same_attack_once_that_flood_has_stopped() {
    for scene in coarse(45.0) {
        let outcome =
            run(&scene, [spray("10.1.2.3", 1e7).bytes(468..=468), ntp("10.1.2.3", 5e4).during(35.0..45.0)]);
        let vectors = &attack_on(outcome.assert_victims(["10.1.2.3"]), "10.1.2.3").vectors;
        assert!(vectors.contains(&Vector::Ntp), "{outcome}");
    }
}

#[test]
fn a_thin_carpet_is_named_amid_a_campaign_that_is_hundreds_of_times_larger() {
    for (scene, length) in coarse(48.0).flat_map(|scene| [32, 26].map(|it| (scene.clone(), it))) {
        let campaign = from_low_ports("10.2.0.0/18", 4e7).scattered(16, length).during(WARM..48.0);
        let outcome = run(&scene, [campaign, ntp("10.2.0.0/18", 1e5).during(34.0..48.0)]);
        assert!(attack_on(&outcome, "10.2.0.0/18").vectors.contains(&Vector::Ntp), "{outcome}");
    }
}
