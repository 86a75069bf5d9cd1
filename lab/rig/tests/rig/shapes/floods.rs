//! What is named, and how soon.

use super::*;

/// Each hostile shape, and its name.
fn hostile(pps: f64) -> [(Vec<(f64, Shape)>, Vector); 14] {
    let only = |shape| vec![(pps, shape)];
    [
        (only(syn()), Vector::Syn),
        (only(tcp(SYN | ACK, Is(443), Is(443), [46; 2])), Vector::SynAck),
        (only(to_web(RST, [46; 2])), Vector::Rst),
        (only(to_web(FIN | PSH, [46; 2])), Vector::Tcp),
        (only(to_web(ACK, [46; 2])), Vector::Ack),
        (only(to_web(ACK | PSH, [1382; 2])), Vector::Ack),
        (only(ntp()), Vector::Ntp),
        (large_dns(pps), Vector::Dns),
        (only(udp(Is(427), Is(80), [282, 882])), Vector::Reflection),
        (only(fragment(Fragment::Later, udp(Any, Any, [1500; 2]))), Vector::Fragment),
        (only(udp(Any, Any, [1382; 2])), Vector::Udp),
        (only(udp(Any, Is(443), [1232; 2])), Vector::Udp),
        (only(bare(ICMP, [84; 2])), Vector::Icmp),
        (only(bare(GRE, [582; 2])), Vector::Gre),
    ]
}

#[test]
fn each_shape_is_named_within_100_ms_of_its_first_datagrams_sized_and_ended() {
    for (layout, (shapes, vector)) in LAYOUTS.into_iter().flat_map(|it| hostile(5e6).map(|case| (it, case))) {
        let scene = scene(36.0).layout(layout).carrier(|routers| routers.flush_ms = 5.0);
        let outcome = scene.with(traffic(HOST, FORGED, &shapes).during(WARM..32.0)).run();
        let attack = outcome.assert_one(HOST, WARM..30.1, 34.0..35.0);
        assert_eq!(attack.vectors, [vector]);
        assert!((4_000_000..6_250_000).contains(&attack.peak.pps), "{attack}");
        assert!((29.95..30.05).contains(&attack.dated.start), "{attack}");
    }
}

fn bursts() -> Scene {
    let mut scene = scene(48.0);
    for (case, (burst, trickle)) in hostile(5e7).into_iter().zip(hostile(2e3)).enumerate() {
        let at_s = WARM + 0.5 * case as f64;
        scene = scene.with(traffic(&host(case), FORGED, &burst.0).during(at_s..at_s + 0.05));
        // A little of the same before and after must not pass for its start or its end.
        scene = scene.with_all((case % 2 == 0).then(|| traffic(&host(case), FORGED, &trickle.0)));
    }
    scene
}

#[test]
fn one_burst_of_50_ms_names_nothing() {
    // On all but the first, chance gives two routers more than their share of a trickle.
    for seed in [1, 11, 18, 20, 66] {
        bursts().seed(seed).run().assert_victims([]);
    }
}

#[test]
fn a_trickle_does_not_prolong_a_burst_that_is_entering_or_leaving_a_window() {
    let mut scene = scene(44.0);
    for case in 0..24 {
        let at_s = WARM + 0.5 * case as f64;
        let [burst, trickle] = [5e7, 2e3].map(|pps| traffic(&host(case), FORGED, &hostile(pps)[0].0));
        scene = scene.with(burst.during(at_s..at_s + 0.05)).with(trickle);
    }
    // This trickle has no baseline yet.
    let [burst, trickle] = [5e7, 4e3].map(|pps| traffic(&host(24), FORGED, &[(pps, syn())]));
    let scene = scene.with(burst.during(33.0..33.05)).with(trickle.during(WARM..44.0));
    (1..8).for_each(|seed| _ = scene.clone().seed(seed).run().assert_victims([]));
}

#[test]
fn floods_that_border_on_services_are_named_and_ended_like_any_other() {
    for (sampling, sources, pps, shape, by_s) in [
        (1024, FORGED, 5e6, to_web(ACK, [46, 81]), 30.4),
        (1024, FORGED, 5e6, to_web(ACK | PSH, [82, 1381]), 30.4),
        (4096, 500.0, 1.7e6, tcp(ACK, Is(40_000), Is(443), [1440; 2]), 30.6),
        (4096, FORGED, 1.7e6, udp(Is(53), Is(80), [982, 1481]), 30.6),
    ] {
        let flood = traffic(HOST, sources, &[(pps, shape)]).during(WARM..33.0);
        let outcome = scene(37.0).sampling(0..8, sampling).with(flood).run();
        outcome.assert_one(HOST, WARM..by_s, 35.0..36.0);
    }
}

#[test]
fn an_ack_does_not_excuse_flags_that_no_connection_sends() {
    let cases = [
        (SYN | FIN | RST | PSH, Vector::Tcp),
        (SYN | FIN, Vector::Tcp),
        (SYN | PSH, Vector::SynAck),
        (RST | PSH, Vector::Rst),
    ];
    let flood = |(case, &(flags, _))| {
        traffic(&host(case), FORGED, &[(1e5, to_web(flags | ACK, [46, 1081]))]).during(WARM..35.0)
    };
    let outcome = scene(40.0).with_all(cases.iter().enumerate().map(flood)).run();
    for (case, (_, vector)) in cases.into_iter().enumerate() {
        let attack = only_attack_on(&outcome, &host(case));
        assert_eq!(attack.vectors, [vector]);
        assert!(attack.shown.start < 31.0 && (36.5..38.0).contains(&attack.shown.end), "{attack}");
    }
}

#[test]
fn tcp_with_unknown_flags_is_not_called_an_ack_flood_but_one_router_cannot_rename_it() {
    for layout in LAYOUTS {
        for (flagless, vector) in [(0..8, Vector::Tcp), (0..1, Vector::Ack)] {
            let scene =
                scene(37.0).layout(layout).exporting(0..8, Format::IpfixPackets, 0.0).without_flags(flagless);
            let flood = traffic(HOST, FORGED, &[(4.8e6, to_web(ACK, [46; 2]))]).during(WARM..33.0);
            let outcome = scene.with(flood).run();
            assert_eq!(outcome.assert_one(HOST, WARM..30.15, 35.0..36.0).vectors, [vector]);
        }
    }
}

#[test]
fn an_ntp_flood_is_also_udp_only_if_a_tenth_of_it_is_short() {
    for (short_pps, named) in
        [(6e5, &[Vector::Ntp][..]), (1.6e6, &[Vector::Ntp]), (6e6, &[Vector::Udp, Vector::Ntp])]
    {
        let shapes = [(2e7, ntp()), (short_pps, Shape { bytes: [108, 281], ..ntp() })];
        let scene = scene(42.0).sampling(0..8, 4096).with(traffic(HOST, FORGED, &shapes).during(WARM..35.0));
        let outcome = scene.run();
        assert_eq!(outcome.assert_one(HOST, WARM..30.12, 36.0..41.0).vectors, named, "{short_pps}");
    }
}

#[test]
fn a_flood_of_udp_explains_no_flood_of_handshakes() {
    let outcome = scene(45.0)
        .with(traffic(HOST, FORGED, &[(3e6, udp(Any, Any, [1382; 2]))]).during(WARM..40.0))
        .with(traffic(HOST, FORGED, &[(2e5, syn())]).during(32.0..40.0))
        .run();
    assert_eq!(outcome.assert_one(HOST, WARM..30.2, 41.0..43.0).vectors, [Vector::Syn, Vector::Udp]);
}

/// The shares, ports and lengths are those of floods in L. F. Haaijer's DDoS Packet Capture Collection (2022).
#[test]
fn mixes_like_those_of_real_floods_are_named_at_100_000_packets_a_second() {
    let cases = [
        (
            3e4,
            vec![(8.4e4, tcp(SYN | ACK, Is(80), Any, [44; 2])), (1.6e4, tcp(RST, Is(80), Any, [40; 2]))],
            Vector::SynAck,
        ),
        (30.0, [large_dns(3.7e4), vec![(6.3e4, udp(Is(53), Any, [48; 2]))]].concat(), Vector::Dns),
        (1e4, vec![(1e5, udp(Is(10_001), Is(42_901), [170, 200]))], Vector::Ubiquiti),
        (3e4, vec![(9e4, udp(Is(161), Is(54_609), [54, 61])), (1e4, bare(ICMP, [60, 90]))], Vector::Snmp),
        (
            1e4,
            vec![
                (7e4, udp(Is(47_808), Is(30_120), [124; 2])),
                (3e4, udp(Is(37_810), Is(30_120), [690, 790])),
            ],
            Vector::Reflection,
        ),
        (1e5, vec![(1e5, bare(ICMP, [100, 1400]))], Vector::Icmp),
    ];
    let flood = |(case, (sources, shapes, _)): (_, &(_, Vec<_>, _))| {
        traffic(&host(case), *sources, shapes).during(WARM..35.0)
    };
    let outcome = scene(40.0).with_all(cases.iter().enumerate().map(flood)).run();
    for (case, (.., vector)) in cases.iter().enumerate() {
        let attack = only_attack_on(&outcome, &host(case));
        assert!(attack.shown.start < 31.0 && attack.vectors.contains(vector), "{attack}");
    }
}

/// On how many of 40 hosts so many sources' thin fragments are named, if only one router samples any first one.
fn named_by_fragments(sources: f64, bytes: u16) -> usize {
    let part = |case, which, bytes| {
        let shape = fragment(which, udp(Is(53), Is(80), [bytes; 2]));
        traffic(&host(case), sources, &[(2e4, shape)]).during(120.0..130.0)
    };
    let both = |case| {
        [part(case, Fragment::Later, bytes).through(0..8), part(case, Fragment::First, 1500).through(0..1)]
    };
    scene(135.0).sampling(0..8, 24_576).with_all((0..40).flat_map(both)).run().attacks().len()
}

#[test]
fn full_later_fragments_name_a_thin_flood_whose_first_ones_only_one_router_has() {
    let named = [(FORGED, 1500), (5.0, 1500), (FORGED, 700)]
        .map(|(sources, bytes)| named_by_fragments(sources, bytes));
    assert!(named[0] >= 10 && named[1] == 0 && named[2] < 3, "{named:?}");
}
