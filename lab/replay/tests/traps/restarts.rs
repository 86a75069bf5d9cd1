//! A restart may cost time, never a right answer.

use floodwatch_model::attack::Vector;
use floodwatch_model::wire::note::{Kinds, Note};

use crate::network::{ALWAYS, Cache, Network, Setup, Stream, WARM, layouts, net, stream};
use crate::packets::{GAME, GRE_HUB, ICMP, NTP, SPRAY, SYN, WEB};

const HOST: &str = "10.1.2.3";

#[test]
fn a_restart_in_mid_attack_neither_ends_it_nor_holds_it() {
    for setup in layouts() {
        for (packet, has_state) in [(SYN, true), (SYN, false), (ICMP, true), (ICMP, false), (GAME, false)] {
            let streams = [stream(WEB, HOST, 5e4, 0..8, ALWAYS), stream(packet, HOST, 2e6, 0..8, WARM..80.0)];
            let mut network = Network::new(setup.clone(), streams);
            network.run(35.0).restart(has_state).run(60.0).restart_judge();
            network.run(90.0).assert_one(HOST, WARM..30.3, 82.0..87.0);
        }
    }
}

#[test]
fn a_restarted_judge_ends_an_attack_once_it_has_heard_calm() {
    let mut network = Network::new(Setup::default(), [stream(SYN, HOST, 2e6, 0..8, WARM..33.0)]);
    network.run(33.5).silent = 0..8;
    network.run(34.9).restart_judge();
    network.run(50.0).silent = 0..0;
    network.run(60.0).assert_one(HOST, WARM..30.1, 52.0..53.0);
}

#[test]
fn a_new_judge_ends_an_attack_in_time_and_dates_it_by_the_collectors_memory() {
    let network = || Network::new(Setup::default(), [stream(SYN, HOST, 4e6, 0..8, WARM..33.0)]);
    let usual = network().run(40.0).attacks[0].ended.unwrap();
    for restart in [33.5, 34.9, 35.2] {
        let mut network = network();
        network.run(restart).restart_judge().run(40.0);
        let ended = network.assert_one(HOST, WARM..30.1, 35.0..usual + 0.1).seen;
        assert!((32_900..=33_010).contains(&ended.0), "{ended:?}");
    }
}

#[test]
fn a_flood_that_no_judge_has_answered_keeps_its_date() {
    let mut network = Network::new(Setup::default(), [stream(SYN, HOST, 4e6, 0..8, WARM..40.0)]);
    network.run(WARM - 1.0).region.is_cut_off = true;
    network.run(36.0).region.is_cut_off = false;
    let began = network.run(45.0).assert_one(HOST, 36.0..36.1, 42.0..42.5).since;
    assert!((29_950..=30_050).contains(&began.0), "{began:?}");
}

#[test]
fn saved_normals_tell_a_new_flood_from_a_standing_service_at_once() {
    let streams = [stream(GRE_HUB, "10.1.9.9", 2e5, 0..8, ALWAYS), stream(GAME, HOST, 4e6, 0..8, 41.0..44.0)];
    let mut network = Network::new(Setup::default(), streams);
    network.run(40.0).restart(true).run(70.0).assert_one(HOST, 41.0..41.15, 46.0..47.0);
}

#[test]
fn a_flood_that_is_there_from_a_cold_start_is_found() {
    for setup in layouts() {
        for (packet, pps) in [(SYN, 2e5), (NTP, 1e5), (ICMP, 8e6), (GAME, 1e8)] {
            let mut network = Network::new(
                Setup { weight: (pps / 400.0) as u32, ..setup.clone() },
                [stream(packet, HOST, pps, 0..8, 0.0..60.0)],
            );
            network.run(70.0).assert_one(HOST, 0.0..1.0, 62.0..63.0);
        }
    }
}

#[test]
fn a_rate_that_comes_late_makes_no_flood_of_a_standing_service() {
    let cache = Some(Cache { sweep_ms: 1000, has_long_flows: false });
    // Until 120 s each sample stands for itself.
    let unrated = Stream { weight: Some(1), ..stream(GRE_HUB, "10.1.9.9", 200.0, 0..8, 0.0..120.0) };
    let rated = stream(GRE_HUB, "10.1.9.9", 2e5, 0..8, 120.0..f64::MAX);
    let streams = [unrated, rated, stream(NTP, HOST, 2e6, 0..8, 130.0..140.0)];
    let mut network = Network::new(Setup { cache, ..Setup::default() }, streams);
    let tracker = &mut network.run(120.0).region.trackers[0].1;
    (0..8).for_each(|router| tracker.make_cold(router));
    assert_eq!(network.run(260.0).victims(), [net(HOST)]);
}

#[test]
fn damaged_normals_are_refused() {
    let mut network = Network::new(Setup::default(), [stream(WEB, HOST, 2e5, 0..8, ALWAYS)]);
    let saved = network.run(WARM).region.trackers[0].1.save();
    for place in 0..saved.len() {
        let (now, tracker) = (network.now(), &mut network.restart(false).region.trackers[0].1);
        assert!(tracker.restore(now, &saved[..place]).is_err());
        let mut damaged = saved.clone();
        damaged[place] ^= 0xff;
        // It may still be a valid file. Then it must be safe to run on.
        if tracker.restore(now, &damaged).is_ok() {
            let until = network.now().0.as_secs_f64() + 0.05;
            network.run(until);
        }
    }
    network.assert_calm();
}

/// As after the upgrade from 0.3, which named only a victim's /24 and saved no normals for it.
#[test]
fn a_cold_start_finds_the_flooded_host_inside_an_open_prefix() {
    for setup in layouts() {
        let streams = [
            stream(SPRAY, "10.1.2.0/24", 2e6, 0..8, WARM..35.0),
            stream(GAME, HOST, 2e6, 0..8, 35.0..80.0),
            stream(GAME, "10.1.3.3", 2e6, 0..8, ALWAYS),
        ];
        let mut network = Network::new(setup, streams);
        network.run(35.0).restart(false).run(90.0);
        assert_eq!(network.victims(), [net("10.1.2.0/24"), net(HOST)]);
        let (prefix, host) = (&network.attacks[0], &network.attacks[1]);
        assert!(host.began < prefix.ended.unwrap() + 1.0 && host.ended.unwrap() > 80.0, "{host:?}");
    }
}

#[test]
fn a_pause_of_minutes_leaves_the_normals_as_they_were() {
    for setup in layouts() {
        let streams =
            [stream(GRE_HUB, HOST, 3e5, 0..8, ALWAYS), stream(GRE_HUB, HOST, 3e6, 0..8, 440.0..445.0)];
        let mut network = Network::new(Setup { weight: 4096, ..setup }, streams);
        network.run(60.0).pause(400.0).run(440.0).assert_calm();
        network.run(452.0).assert_one(HOST, 440.0..441.0, 446.0..451.0);
    }
}

#[test]
fn a_pause_does_not_warm_routers_that_are_new() {
    let setup = Setup { weight: 4096, routers: 12, ..Setup::default() };
    let mut network = Network::new(setup, [stream(GRE_HUB, HOST, 9e4, 9..12, ALWAYS)]);
    network.silent = 9..12;
    network.run(30.0).silent = 0..0;
    network.run(36.0).pause(47.0).run(90.0).assert_calm();
}

/// Its flood is another cell's, so this one sees none of it.
#[test]
fn a_cold_start_names_no_service_beside_an_open_carpet_nor_one_of_another_kind_inside_it() {
    for setup in layouts() {
        for (kind, service) in [(Vector::Udp, "10.3.200.7"), (Vector::Ntp, "10.3.0.7")] {
            let mut network = Network::new(setup.clone(), [stream(SPRAY, service, 6e4, 0..8, ALWAYS)]);
            let note = Note { victims: vec![(net("10.3.0.0/19"), Kinds::of(&[kind]))], ..Note::default() };
            for second in 0..30 {
                let now = network.run(second.into()).now();
                network.region.trackers.iter_mut().for_each(|(_, tracker)| tracker.on_note(now, &note));
            }
            network.assert_calm();
        }
    }
}
