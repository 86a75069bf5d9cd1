//! The shapes of common floods.

use floodwatch_model::header::{Fragment, Header};
use floodwatch_model::sample::Sample;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::traffic::{ACK, Named, SYN, high, ip, one_of, tail, tcp, udp};

pub fn bare_syn(r: &mut SmallRng) -> Header {
    tcp(r.random(), 443, SYN, 40)
}

pub fn ntp(r: &mut SmallRng) -> Header {
    udp(123, high(r), 468)
}

pub fn scattered_udp(r: &mut SmallRng) -> Header {
    udp(high(r), r.random(), r.random_range(500..1_400))
}

/// Nothing but its sources tells it from a web server's clients.
pub fn perfect_syn(r: &mut SmallRng) -> Header {
    tcp(high(r), 443, SYN, 60)
}

/// Each can be told from the traffic of any host.
pub const PLAIN: [Named; 9] = [
    ("bare syn", bare_syn),
    ("ntp", ntp),
    ("dns", |r| match r.random_range(0..3) {
        0 => Header { fragment: Some(Fragment::First), ..udp(53, 4_444, 1_500) },
        1 => tail(1_500),
        _ => tail(r.random_range(1_000..1_200)),
    }),
    ("six reflectors", |r| {
        udp(one_of(r, &[19, 161, 389, 1_900, 3_702, 37_810]), high(r), r.random_range(100..1_400))
    }),
    ("reflected syn-ack", |r| tcp(one_of(r, &[80, 443, 22, 179]), high(r), SYN | ACK, 44)),
    ("large pings", |r| ip(Sample::ICMP, r.random_range(1_000..1_500))),
    ("odd flags", |r| tcp(high(r), 80, one_of(r, &[0, 31, Sample::FIN]), 40)),
    ("three vectors", |r| {
        one_of::<fn(&mut _) -> _>(r, &[bare_syn, ntp, |r| ip(253, r.random_range(60..99))])(r)
    }),
    ("udp to the web's port", |r| udp(high(r), 80, r.random_range(540..750))),
];
