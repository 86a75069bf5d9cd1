//! An NTP flood gives way to SYNs, and its rule is or is not taken away.

use std::time::Duration;

use floodwatch_mining::Sightings;
use floodwatch_model::flowspec::Rule;
use floodwatch_model::header::Header;
use floodwatch_model::time::{Mono, UnixMs};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::WEB;
use crate::floods::{bare_syn, ntp};
use crate::traffic::{Network, Samples, traffic_of};

const HOLD: Duration = Duration::from_secs(5);

/// The second in which the rule is first called stopped. The first `markers` of four routers mark what they drop. From
/// second 10 on the flood is SYNs, and its samples pass through `change`.
fn stopped_at(markers: usize, change: impl Fn(&mut Samples, &mut SmallRng)) -> Option<u64> {
    let rules = ["discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter];
    let (mut sightings, random) = (Sightings::default(), &mut SmallRng::seed_from_u64(0));
    (0..40).find(|&second| {
        let mut samples =
            Network::SMALL.sample(if second < 10 { &ntp } else { &bare_syn }, Some(WEB), random);
        for header in samples.routers[..markers].iter_mut().flat_map(|own| &mut own.recent) {
            header.is_discarded = header.passes(rules[0]);
        }
        for header in samples.routers.iter_mut().flat_map(|own| &mut own.recent) {
            header.at_ms = UnixMs(1_000 * second);
        }
        if second >= 10 {
            change(&mut samples, random);
        }
        let traffic = traffic_of([samples.group(|_| true)], &rules);
        sightings.stopped(&traffic, &rules, Mono(Duration::from_secs(second)), HOLD) == rules
    })
}

#[test]
fn a_rule_goes_a_hold_after_its_vector_if_routers_show_what_they_drop() {
    assert_eq!(stopped_at(2, |_, _| {}), Some(15));
}

#[test]
fn a_rule_stays_if_routers_may_be_hiding_its_flood_whatever_a_liar_marks() {
    assert_eq!([0, 1].map(|markers| stopped_at(markers, |_, _| {})), [None; 2]);
}

#[test]
fn a_rule_stays_while_one_router_shows_its_vector_however_loud_another_is() {
    let change = |samples: &mut Samples, random: &mut SmallRng| {
        samples.routers[0].recent_pps = 1e12;
        samples.routers[3].recent[0] = Header { weight: 0.01, ..ntp(random) };
    };
    assert_eq!(stopped_at(4, change), None);
}

#[test]
fn a_rule_stays_while_the_routers_that_dropped_its_flood_are_not_heard() {
    assert_eq!(stopped_at(2, |samples, _| samples.routers[0].recent.clear()), None);
}

#[test]
fn a_liars_marks_beside_one_honest_routers_take_no_rule_from_the_routers_that_hide_its_flood() {
    let rules = ["discard udp from port 123 over 300 bytes".parse::<Rule>().unwrap().filter];
    let (mut sightings, random) = (Sightings::default(), &mut SmallRng::seed_from_u64(0));
    for second in 0..40 {
        let mut samples = Network::SMALL.sample(&ntp, Some(WEB), random);
        // The flood leaves the one honest router that marks, and the liar falls silent with it.
        for (own, shown_until) in samples.routers.iter_mut().zip([10, 10, 1, 1]) {
            own.recent.retain(|header| second < shown_until || header.passes(rules[0]) == Some(false));
            own.recent.push(WEB(random));
            for header in &mut own.recent {
                header.at_ms = UnixMs(1_000 * second);
                header.is_discarded = header.passes(rules[0]).filter(|_| shown_until > 1);
            }
        }
        let traffic = traffic_of([samples.group(|_| true)], &rules);
        assert_eq!(sightings.stopped(&traffic, &rules, Mono(Duration::from_secs(second)), HOLD), []);
    }
}
