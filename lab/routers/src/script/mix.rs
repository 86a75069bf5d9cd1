//! Turns `[mix]` into tables. The shares are assumptions, chosen so that every hard case comes up often.

use floodwatch_model::attack::Vector;
use floodwatch_synth::Scenario;
use floodwatch_synth::scenario::{
    Attack, Change, Forgery, ForgeryKind, Lie, Mix, Owed, Regions, Reroute, Role, Service,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::carrier::Carrier;
use crate::draw::Draw;
use crate::roles;
use crate::vectors::COMMON;

/// Hosts that already get much of what the flood is made of.
const ALREADY_BUSY: [(Role, Vector); 9] = [
    (Role::Resolver, Vector::Dns),
    (Role::NtpServer, Vector::Ntp),
    (Role::Cache, Vector::Ack),
    (Role::Web, Vector::Syn),
    (Role::Game, Vector::Udp),
    (Role::Vpn, Vector::Udp),
    (Role::Voice, Vector::Udp),
    (Role::NatPool, Vector::SynAck),
    (Role::Tunnel, Vector::Gre),
];
const LIES: [Lie; 7] = [Lie::Hide, Lie::Dilute, Lie::Poison, Lie::Inflate, Lie::Widen, Lie::Hold, Lie::Decoy];

#[derive(Clone, Copy)]
enum Kind {
    Attack,
    Service,
    Reroute,
    Forgery,
}

pub(super) fn drawn_into(scenario: &Scenario, carrier: &Carrier, rng: &mut SmallRng) -> Scenario {
    let (mut drawn, mix, count) = (scenario.clone(), &scenario.mix, scenario.fleet.regions);
    let counts = [
        (Kind::Attack, mix.attacks),
        (Kind::Service, mix.services),
        (Kind::Reroute, mix.reroutes),
        (Kind::Forgery, mix.forgeries),
    ];
    let mut kinds: Vec<_> = counts.into_iter().flat_map(|(kind, n)| std::iter::repeat_n(kind, n)).collect();
    kinds.shuffle(rng);
    let every_s = (scenario.duration_s - mix.for_s).max(0.0) / kinds.len().div_ceil(count) as f64;
    let has_liars = carrier.routers.iter().any(|router| router.lies);
    for (k, kind) in kinds.into_iter().enumerate() {
        let (regions, for_s) = (Regions::Listed(vec![k % count]), mix.for_s);
        let at_s = (k / count) as f64 * every_s + rng.random::<f64>() * every_s.min(1.0);
        let (repeat, every_s) = (1, 0.0);
        match kind {
            Kind::Attack => {
                drawn.attacks.push(attack(
                    mix,
                    regions,
                    at_s,
                    carrier.entrances(k % count).len(),
                    has_liars,
                    rng,
                ));
            }
            Kind::Service => drawn.services.push(Service {
                regions,
                at_s,
                for_s,
                ramp_s: rng.one_of(&[0.0, 0.0, 0.5, 2.0, for_s / 2.0]),
                role: rng.one_of(&roles::ALL),
                change: rng.weighted(&[(3.0, Change::Start), (1.0, Change::Surge), (1.0, Change::Failover)]),
                gbps: None,
                host: None,
                framed: has_liars && rng.random_bool(0.2),
                repeat,
                every_s,
            }),
            Kind::Reroute => {
                let (fraction, part) = (rng.between(0.03, 0.5), rng.one_of(&[0.3, 1.0]));
                drawn.reroutes.push(Reroute { regions, at_s, for_s, fraction, part });
            }
            Kind::Forgery => {
                let kind = rng.one_of(&[ForgeryKind::Flood, ForgeryKind::Echo, ForgeryKind::Inflate]);
                let (vector, victim, gbps) = (None, None, rng.between(mix.gbps[0], mix.gbps[1]));
                drawn.forgeries.push(Forgery {
                    regions,
                    at_s,
                    for_s,
                    kind,
                    vector,
                    victim,
                    gbps,
                    repeat,
                    every_s,
                });
            }
        }
    }
    drawn
}

fn attack(
    mix: &Mix,
    regions: Regions,
    at_s: f64,
    entrances: usize,
    has_liars: bool,
    rng: &mut SmallRng,
) -> Attack {
    let busy = rng.random_bool(0.15).then(|| rng.one_of(&ALREADY_BUSY));
    let mut vectors: Vec<_> =
        (0..rng.weighted(&[(7.0, 1), (2.0, 2), (1.0, 4)])).map(|_| rng.weighted(&COMMON)).collect();
    vectors.sort();
    vectors.dedup();
    let prefix_len = rng.weighted(&[(78.0, 32), (8.0, 128), (2.0, 28), (7.0, 24), (3.0, 22), (2.0, 20)]);
    let reach = rng.weighted(&[(1.0, 0.0), (2.0, 0.1), (3.0, 0.3), (4.0, 1.0)]);
    let few = rng.random_range(1..=4);
    let (is_pulsed, is_hopping) =
        rng.weighted(&[(8.5, (false, false)), (1.0, (true, false)), (0.5, (false, true))]);
    let (is_drowning, mitigated) = (rng.random_bool(0.15), rng.random_range(0..20));
    Attack {
        expect: Owed::Nothing,
        within_ms: None,
        regions,
        at_s,
        for_s: mix.for_s,
        ramp_s: rng.weighted(&[(6.0, 0.0), (3.0, 1.0), (1.0, mix.for_s / 2.0)]),
        vectors: busy.map_or(vectors, |(_, vector)| vec![vector]),
        gbps: rng.between(mix.gbps[0], mix.gbps[1]),
        victim: None,
        prefix_len: busy.is_none().then_some(prefix_len),
        busy: busy.map(|(role, _)| role),
        victims: 1,
        hop_s: (is_hopping && busy.is_none()).then_some(mix.for_s / 3.0),
        pulse_s: is_pulsed.then(|| [rng.between(0.5, 3.0), rng.between(0.5, 4.0)]),
        entrances: Some(((entrances as f64 * reach) as usize).max(few)),
        skew: rng.one_of(&[0.5, 1.0, 1.5]),
        packet_bytes: None,
        port: None,
        source_port: None,
        sources: None,
        loss: if is_drowning { rng.one_of(&[0.3, 0.6, 0.9]) } else { 0.0 },
        delay_ms: [0.0, if is_drowning { 200.0 } else { 0.0 }],
        scrubbed_after_s: (mitigated == 0).then_some(mix.for_s / 3.0),
        discarded_after_s: (mitigated == 1).then_some(mix.for_s / 3.0),
        lie: (has_liars && rng.random_bool(0.7)).then(|| rng.one_of(&LIES)),
        repeat: 1,
        every_s: 0.0,
    }
}
