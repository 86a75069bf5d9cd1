//! A router that is heard, but could be missing a flood, ends no attack.

use std::time::Duration;

use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use rand::SeedableRng;

use crate::network::{ALWAYS, Cache, Network, Setup, WARM, layouts, net, stream};
use crate::packets::{ACK, GAME, GRE_HUB, NTP, WEB};

const HOST: &str = "10.1.2.3";

fn run_impaired(network: &mut Network, from_s: u32, until_s: u32) {
    for second in from_s..until_s {
        let now = network.run(second.into()).now();
        for (routers, tracker) in &mut network.region.trackers {
            (0..routers.len()).for_each(|router| tracker.on_impaired(router, now));
        }
    }
}

#[test]
fn a_fault_that_hides_a_flood_does_not_end_its_attack() {
    for (setup, restarts) in layouts().into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let mut network =
            Network::new(setup, [WARM..40.0, 60.0..70.0].map(|when| stream(NTP, HOST, 1e6, 0..8, when)));
        network.run(40.0);
        if restarts {
            network.restart(false);
        }
        run_impaired(&mut network, 41, 61);
        network.run(80.0).assert_one(HOST, WARM..30.1, 72.0..73.0);
    }
}

#[test]
fn a_fault_that_a_flood_was_seen_through_holds_nothing() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(NTP, HOST, 1e6, 0..8, WARM..40.0)]);
        run_impaired(&mut network, 1, 50);
        network.assert_one(HOST, WARM..30.1, 42.0..43.0);
    }
}

#[test]
fn after_an_outage_a_thin_flood_has_the_time_to_show_again() {
    for senders in [1, 2] {
        let setup = Setup { senders, weight: 4096, ..Setup::default() };
        let mut network = Network::new(setup, [stream(ACK, HOST, 2.4e5, 0..8, WARM..90.0)]);
        network.run(50.0).silent = 0..8;
        network.run(62.0).silent = 0..0;
        run_impaired(&mut network, 62, 63);
        network.run(110.0).assert_one(HOST, WARM..40.0, 90.0..106.0);
    }
}

#[test]
fn a_fault_that_begins_shortly_before_a_floods_end_holds_nothing() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(NTP, HOST, 1e6, 0..8, WARM..50.0)]);
        run_impaired(&mut network, 48, 60);
        network.assert_one(HOST, WARM..30.1, 52.0..53.0);
    }
}

#[test]
fn nor_does_one_that_stood_before_a_restart_in_which_the_flood_ended() {
    for setup in layouts() {
        let mut network = Network::new(setup, [stream(NTP, HOST, 1e6, 0..8, WARM..40.0)]);
        run_impaired(&mut network, 1, 40);
        run_impaired(network.run(40.0).restart(true).restart(true), 41, 50);
        network.assert_one(HOST, WARM..30.1, 42.0..44.0);
    }
}

/// A tracker saved it after 30 s of this service, and of a fault at every router.
#[test]
fn normals_of_the_second_format_open_whole() {
    let streams = [stream(GRE_HUB, "10.1.9.9", 2e5, 0..8, ALWAYS), stream(GAME, HOST, 4e6, 0..8, 1.0..4.0)];
    let mut network = Network::new(Setup::default(), streams);
    network.region.trackers[0].1.restore(Mono::default(), include_bytes!("second.normals")).unwrap();
    network.run(3.0).restart(true).streams.pop();
    run_impaired(&mut network, 3, 30);
    network.assert_one(HOST, 1.0..1.15, 5.0..7.0);
}

/// The same, but its last router lacks room, and has a sketch of 64 counts.
#[test]
fn so_do_those_of_the_third() {
    let mut network = Network::new(Setup::default(), [stream(GRE_HUB, "10.1.9.9", 2e5, 0..8, ALWAYS)]);
    let tracker = &mut network.region.trackers[0].1;
    tracker.restore(Mono::default(), include_bytes!("third.normals")).unwrap();
    assert!(tracker.save().windows(64).any(|counts| counts.iter().copied().eq(0..64)));
    network.run(30.0).assert_calm();
}

#[test]
fn but_one_that_held_an_attack_before_a_restart_still_does() {
    let mut network = Network::new(Setup::default(), [stream(NTP, HOST, 1e6, 0..8, WARM..40.0)]);
    run_impaired(&mut network, 41, 60);
    run_impaired(network.restart(true), 60, 62);
    run_impaired(network.restart(true), 62, 80);
    network.run(90.0).assert_one(HOST, WARM..30.1, 81.0..82.0);
}

#[test]
fn a_loss_that_begins_as_a_flood_ends_holds_its_attack_only_if_it_could_hide_that() {
    for (kept, ended) in [(0.4, 43.0..45.0), (0.02, 61.0..62.0), (0.0, 61.0..62.0)] {
        let mut network = Network::new(Setup::default(), [stream(NTP, HOST, 1e6, 0..8, WARM..40.0)]);
        for second in 41..60 {
            let now = network.run(second.into()).now();
            (0..8).for_each(|router| network.region.trackers[0].1.on_loss(router, now, kept));
        }
        network.run(70.0).assert_one(HOST, WARM..30.1, ended);
    }
}

#[test]
fn only_the_routers_that_show_a_flood_through_their_fault_vouch_for_its_end() {
    // Three routers' part of it stops with their fault, or well before.
    for (stopped, ended) in [(40.0, 61.0..62.0), (33.0, 47.0..48.0)] {
        for setup in layouts() {
            let floods =
                [stream(NTP, HOST, 1e6, 0..3, WARM..stopped), stream(NTP, HOST, 4e5, 3..8, WARM..45.0)];
            let mut network = Network::new(setup.clone(), floods);
            for second in 40..60 {
                let now = network.run(second.into()).now();
                for router in 0..3 {
                    network.region.trackers[router % setup.senders]
                        .1
                        .on_impaired(router / setup.senders, now);
                }
            }
            network.run(70.0).assert_one(HOST, WARM..30.1, ended.clone());
        }
    }
}

#[test]
fn an_attack_that_a_fault_holds_holds_no_later_one() {
    for setup in layouts() {
        let floods =
            [stream(NTP, HOST, 1e6, 0..8, WARM..40.0), stream(NTP, "10.2.2.9", 1e6, 0..8, 50.0..53.0)];
        let mut network = Network::new(setup, floods);
        run_impaired(&mut network, 41, 70);
        let ends: Vec<_> = network.attacks.iter().map(|attack| attack.ended).collect();
        assert!(matches!(ends[..], [None, Some(55.0..56.0)]), "{ends:?}");
    }
}

fn cached() -> Network {
    let cache = Some(Cache { sweep_ms: 1000, has_long_flows: true });
    Network::new(Setup { cache, ..Setup::default() }, [stream(WEB, "10.9.0.0/16", 1e5, 0..8, ALWAYS)])
}

/// Four routers' records of a flood of the last `span_s`, which came `ago_s` ago.
fn export_flood(network: &mut Network, span_s: u64, ago_s: u64) {
    let (to, mut rng) = (Mono(network.now().0 - Duration::from_secs(ago_s)), SeedableRng::seed_from_u64(1));
    let destination = Sample::destination_of(net(HOST).addr());
    for router in 0..4 {
        let samples: Vec<_> =
            (0..200 * span_s).map(|_| Sample { destination, weight: 1024, ..NTP(&mut rng) }).collect();
        let delivery =
            Delivery { from: Mono(to.0 - Duration::from_secs(span_s)), to, samples: &samples, is_slow: true };
        network.region.trackers[0].1.on_waited(router, &delivery, to);
    }
}

#[test]
fn a_restart_between_two_records_of_long_flows_ends_no_attack() {
    let mut network = cached();
    export_flood(network.run(100.0), 30, 0);
    network.run(102.0).restart(true);
    export_flood(network.run(130.0), 30, 0);
    network.run(180.0).assert_one(HOST, 100.0..101.0, 160.0..176.0);
}

#[test]
fn nor_does_a_restart_whose_judges_return_late() {
    let mut network = cached();
    export_flood(network.run(100.0), 50, 0);
    network.run(102.0).restart(true).region.is_cut_off = true;
    network.run(125.0).restart_judge().region.is_cut_off = false;
    export_flood(network.run(150.0), 50, 0);
    network.run(220.0).assert_one(HOST, 100.0..101.0, 200.0..216.0);
}

#[test]
fn nor_does_a_move_of_the_caches_to_another_tracker() {
    let cache = Some(Cache { sweep_ms: 1000, has_long_flows: true });
    let calm = stream(WEB, "10.9.0.0/16", 1e5, 0..8, ALWAYS);
    let mut network = Network::new(Setup { cache, senders: 2, ..Setup::default() }, [calm]);
    export_flood(network.run(100.0), 30, 0);
    network.run(102.0).exchange_routers();
    export_flood(network.run(130.0), 30, 0);
    network.run(180.0).assert_one(HOST, 100.0..101.0, 160.0..176.0);
}

#[test]
fn cached_flows_that_waited_out_a_pause_are_no_flood_now() {
    for (ago_s, attacks) in [(0, 1), (15, 0)] {
        let mut network = cached();
        network.run(100.0).pause(120.0).run(120.01);
        (0..3).rev().for_each(|before| export_flood(&mut network, 1, ago_s + before));
        assert_eq!(network.run(130.0).attacks.len(), attacks, "{ago_s} s ago");
    }
}
