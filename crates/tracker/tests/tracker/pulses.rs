//! The sizes that are sent of floods which last a moment.

use std::net::Ipv4Addr;

use floodwatch_model::sample::Sample;

use crate::cell::{Cell, Stream, gre};

#[test]
fn a_pulse_of_under_half_a_second_is_sent_with_much_of_its_trimmed_size_wherever_it_begins() {
    for from_s in (0..25).map(|step| 32.0 + 0.02 * f64::from(step)) {
        let pulse = Stream {
            weight: 1_000,
            protocol: Sample::ICMP,
            ..gre(Ipv4Addr::new(10, 1, 0, 1), 4e5, from_s..from_s + 0.4)
        };
        let sent_pps = Cell::new([pulse]).run(from_s + 1.6).trimmed_peak_pps;
        // Three of its four routers count, and their 120 samples only at their lower bound.
        assert!((120_000..=330_000).contains(&sent_pps), "{sent_pps} from {from_s}");
    }
}
