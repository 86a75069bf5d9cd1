//! Silence is not calm, and a flood is never normal.

use floodwatch_model::attack::Vector;
use floodwatch_model::names::VantageId;
use floodwatch_model::wire::note::{Kinds, Note};

use crate::network::{Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{ACK, GAME, ICMP, NTP, SYN, WEB};

const HOST: &str = "10.1.2.3";

#[test]
fn a_flood_of_twenty_minutes_is_not_learned_and_its_return_is_found() {
    for setup in layouts().into_iter().take(2) {
        let flood = |when| stream(ICMP, HOST, 2e5, 0..8, when);
        let mut network = Network::new(setup, [flood(WARM..1200.0), flood(1230.0..1240.0)]);
        network.run(1225.0).assert_one(HOST, WARM..31.0, 1202.0..1203.0);
        assert_eq!(network.run(1231.0).attacks.len(), 2);
    }
}

#[test]
fn a_carpet_that_has_stopped_takes_no_vector_from_a_flood_on_its_host() {
    for (setup, pause_s) in layouts().into_iter().flat_map(|it| [(it.clone(), 0.3), (it, 1.2)]) {
        let carpet = stream(SYN, "10.1.2.0/24", 8e5, 0..8, WARM..34.0);
        let mut network =
            Network::new(setup.clone(), [carpet, stream(ICMP, HOST, 1e6, 0..8, 34.0 + pause_s..40.0)]);
        let vectors: Vec<_> = network.run(45.0).attacks.iter().map(|it| it.flood.vectors.clone()).collect();
        assert_eq!(vectors, [[Vector::Syn], [Vector::Icmp]], "{setup:?} {pause_s}");
    }
}

#[test]
#[should_panic(expected = "it has the earlier vector")]
fn known_bug_a_narrower_carpet_takes_the_vector_of_one_that_has_just_stopped() {
    let (wide, narrow) = ("10.1.0.0/22", "10.1.2.0/24");
    // The narrow one was attacked lately, so its sender finds it within the wide one too.
    let floods = [(NTP, narrow, WARM..33.0), (NTP, wide, 41.0..43.0), (SYN, narrow, 43.75..50.0)];
    let streams = floods.map(|(packet, victim, when)| stream(packet, victim, 3.5e5, 1..6, when));
    let mut network = Network::new(Setup { seed: 0, weight: 512, ..Setup::default() }, streams);
    for step in 4375..4500 {
        let told = network.run(f64::from(step) / 100.0).region.latest.take();
        let vectors = told.filter(|it| it.victim == Some(net(narrow))).map(|it| it.vectors);
        assert_ne!(vectors, Some(vec![Vector::Syn, Vector::Ntp]), "it has the earlier vector");
    }
}

#[test]
fn a_flood_that_only_just_passes_is_one_attack() {
    let setup = Setup { weight: 4096, ..Setup::default() };
    let mut network = Network::new(setup, [stream(GAME, HOST, 5.15e5, 0..8, WARM..150.0)]);
    network.run(170.0).assert_one(HOST, WARM..45.0, 145.0..160.0);
}

#[test]
fn a_hosts_flood_does_not_become_the_normal_of_its_prefix() {
    let calm = stream(SYN, "10.1.2.0/24", 1e4, 0..8, 0.0..70.0);
    let huge = Stream { weight: Some(1 << 18), ..stream(SYN, HOST, 1e9, 0..8, WARM..31.0) };
    let mut network =
        Network::new(Setup::default(), [calm, huge, stream(SYN, "10.1.2.0/24", 3e5, 0..8, 60.0..65.0)]);
    assert_eq!(network.run(62.0).victims(), [HOST, "10.1.2.0/24"].map(net));
}

#[test]
fn an_unconfirmed_flood_stays_listed_while_it_lasts() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(ICMP, HOST, 2e5, 3..4, WARM..400.0)]);
        network.run(395.0).unconfirmed.clear();
        network.run(400.0).assert_calm();
        assert!(network.unconfirmed.len() >= 15, "{:?}", network.unconfirmed);
    }
}

#[test]
fn witnesses_that_fall_silent_keep_an_attack_open_until_they_are_heard_calm() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(SYN, HOST, 2e6, 1..3, WARM..50.0)]);
        network.run(33.0).silent = 2..3;
        network.run(40.0).silent = 1..3;
        network.run(60.0).silent = 0..0;
        network.run(70.0).assert_one(HOST, WARM..30.1, 62.0..63.5);
    }
}

#[test]
fn silent_witnesses_are_given_up_after_ten_minutes() {
    let mut network = Network::new(layouts()[0].clone(), [stream(SYN, HOST, 2e6, 1..3, WARM..50.0)]);
    network.run(33.0).silent = 1..3;
    network.run(640.0).assert_one(HOST, WARM..30.1, 632.0..635.0);
}

#[test]
fn a_silent_liar_holds_nothing_open() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(SYN, HOST, 4e6, 0..8, WARM..34.0)]);
        network.run(33.0).silent = 0..1;
        network.run(40.0).assert_one(HOST, WARM..30.1, 36.0..37.0);
    }
}

#[test]
fn nothing_that_follows_a_carpet_begins_it_again() {
    for setup in layouts() {
        let streams = [
            stream(WEB, "10.1.0.0/16", 2e6, 0..8, 0.0..50.0),
            stream(SYN, "10.1.0.0/16", 2e7, 0..8, WARM..34.0),
            stream(SYN, HOST, 2e7, 0..8, 38.0..42.0),
        ];
        let mut network = Network::new(Setup { weight: 4096, ..setup }, streams);
        assert_eq!(network.run(46.0).victims(), ["10.1.0.0/16", HOST].map(net));
        assert!(network.attacks[0].ended.is_some_and(|at| at < 37.0), "{:?}", network.attacks[0]);
    }
}

#[test]
fn a_flood_whose_attack_has_ended_is_not_listed_as_unconfirmed() {
    for setup in layouts() {
        // One router's share stops a second after the others'.
        let streams = [stream(SYN, HOST, 2e6, 0..8, WARM..34.0), stream(SYN, HOST, 3e5, 3..4, 34.0..35.0)];
        let mut network = Network::new(setup, streams);
        network.run(33.0).unconfirmed.clear();
        network.run(40.0).assert_one(HOST, WARM..30.1, 36.0..36.9);
        assert_eq!(network.unconfirmed, []);
    }
}

#[test]
fn a_carpet_that_has_ended_hides_no_narrower_one() {
    for setup in layouts() {
        let flood = |victim, when| stream(SYN, victim, 4e6, 0..8, when);
        let mut network =
            Network::new(setup, [flood("10.1.0.0/16", WARM..32.0), flood("10.1.2.0/24", 35.0..37.0)]);
        assert_eq!(network.run(35.3).victims(), ["10.1.0.0/16", "10.1.2.0/24"].map(net));
    }
}

#[test]
fn acknowledgements_that_fall_under_the_ceiling_stay_one_attack() {
    for seed in 0..8 {
        let streams =
            [stream(ACK, HOST, 6.5e5, 0..8, WARM..31.5), stream(ACK, HOST, 1.9e5, 0..8, 31.5..44.0)];
        let mut network = Network::new(Setup { weight: 8192, seed, ..Setup::default() }, streams);
        network.run(62.0).assert_one(HOST, WARM..42.0, 44.0..62.0);
    }
}

#[test]
fn a_flood_inside_an_open_attack_awaits_no_answer_of_its_own() {
    let mut network = Network::new(Setup::default(), [stream(SYN, HOST, 2e6, 0..8, WARM..34.0)]);
    let now = network.run(WARM).now();
    let tracker = &mut network.region.trackers[0].1;
    tracker.on_note(now, &Note { victims: vec![(net("10.1.0.0/17"), Kinds::default())], ..Note::default() });
    // The judge hears nothing of it, as if it took it for a part of that carpet.
    network.region.judge.set_maintenance(std::sync::Arc::new((0..8).map(VantageId).collect()));
    network.run(31.0).assert_calm();
    assert_eq!(network.region.trackers[0].1.suspects_since(), None);
    assert!(network.run(33.9).region.trackers[0].1.suspects_since().is_some());
}

#[test]
fn a_trickle_that_follows_a_flood_does_not_begin_it_again() {
    for setup in layouts().into_iter().take(2) {
        let streams = [stream(SYN, HOST, 2e5, 0..8, WARM..33.0), stream(SYN, HOST, 2e4, 0..8, 37.0..38.2)];
        let mut network = Network::new(Setup { weight: 4096, ..setup }, streams);
        network.run(46.0).assert_one(HOST, WARM..31.0, 34.5..37.0);
    }
}

#[test]
fn calm_samples_after_a_router_has_drowned_do_not_prolong_its_flood() {
    let drowned = Stream { weight: Some(1 << 24), ..stream(SYN, HOST, 4e8, 0..1, 60.0..66.0) };
    for seed in 0..8 {
        let setup = Setup { routers: 1, liars: 0, weight: 32_768, seed, ..Setup::default() };
        let mut network = Network::new(setup, [stream(WEB, HOST, 3e5, 0..1, 0.0..90.0), drowned.clone()]);
        network.run(90.0).assert_one(HOST, 60.0..61.5, 66.0..75.0);
    }
}
