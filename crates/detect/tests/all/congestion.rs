//! Links and hosts that the reports themselves fill.

use crate::network::{Bottleneck, Links, Network, Weather};

const SHORT_QUEUE: f64 = 2.0;
const LONG_QUEUE: f64 = 120.0;

/// Two cells see a flood for 5 s. The count begins 6 s after it: a wait for the pause, its way through the
/// queue, and then the queue must drain.
fn assert_one_copy_returns(capacity: f64, queue_slots: f64) {
    for bottleneck in [Bottleneck::Senders, Bottleneck::Servers] {
        let links = Links { bottleneck, capacity, queue_slots, note_cost: 0.0, drop_cost: 0.0 };
        let mut network = Network::new(links);
        network.play(100, Weather::Calm);
        network.play(500, Weather::Flood(2));
        network.play(600, Weather::Calm);
        let after = network.play(1200, Weather::Calm);
        assert!(after.load < 1.1 && after.known > 0.99, "{bottleneck:?}: {after:?}");
    }
}

#[test]
fn repeats_end_on_a_tight_link_with_a_short_queue() {
    assert_one_copy_returns(1.2, SHORT_QUEUE);
}

#[test]
fn repeats_end_on_a_tight_link_with_a_long_queue() {
    assert_one_copy_returns(1.2, LONG_QUEUE);
}

#[test]
fn repeats_end_on_a_link_too_small_for_the_calm_load() {
    assert_one_copy_returns(0.6, SHORT_QUEUE);
}

/// A second of heavy loss sets off repeats, on hosts where notes and reports share the capacity.
fn assert_recovers_within(seconds: usize, links: Links) {
    let mut network = Network::new(links);
    network.play(130, Weather::Calm);
    network.play(100, Weather::Loss(0.95, 0.0));
    let (during, after) = (network.play(seconds * 100, Weather::Calm), network.play(500, Weather::Calm));
    assert!(during.notes < 0.3, "{during:?}");
    assert!(after.load < 1.1 && after.notes < 0.1 && after.known > 0.99, "{after:?}");
}

const TIGHT_HOSTS: Links = Links {
    bottleneck: Bottleneck::Servers,
    capacity: 1.2,
    queue_slots: 30.0,
    note_cost: 1.0,
    drop_cost: 0.0,
};

#[test]
fn notes_do_not_keep_a_tight_host_full() {
    assert_recovers_within(6, TIGHT_HOSTS);
    assert_recovers_within(6, Links { note_cost: 2.0, ..TIGHT_HOSTS });
}

#[test]
fn repeats_end_when_the_hosts_at_both_ends_are_tight() {
    assert_recovers_within(6, Links { bottleneck: Bottleneck::Both, queue_slots: 5.0, ..TIGHT_HOSTS });
}

#[test]
fn repeats_end_where_a_note_costs_five_reports() {
    assert_recovers_within(
        15,
        Links { capacity: 2.0, queue_slots: LONG_QUEUE, note_cost: 5.0, ..TIGHT_HOSTS },
    );
}

#[test]
fn a_queue_of_seconds_drains_though_dropping_costs_too() {
    assert_recovers_within(15, Links { queue_slots: 250.0, drop_cost: 0.1, ..TIGHT_HOSTS });
}

#[test]
fn a_flood_that_grows_is_met_though_every_vantage_repeats_already() {
    let mut network = Network::new(Links { capacity: 100.0, ..TIGHT_HOSTS });
    network.silent = 25;
    network.play(100, Weather::Calm);
    network.play(500, Weather::Loss(0.6, 0.6));
    let flooded = network.play(600, Weather::Loss(0.95, 0.95));
    assert!(flooded.known > 0.99, "{flooded:?}");
}
