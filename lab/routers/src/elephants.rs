//! Large single flows. There are too many for a script, so each player draws them all as it goes.

use floodwatch_synth::Spell;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use rand_distr::Exp1;

use crate::carrier::Carrier;
use crate::draw::{Draw, Subject, generator};
use crate::roles;
use crate::shape::Target;
use crate::stream::{Leg, Stream, routes};

/// No flow is larger than this part of its entrance's usual packets.
const MOST_OF_LINK: f64 = 0.5;

pub(crate) struct Elephants {
    rng: SmallRng,
    /// The expected flows that must pass before the next begins.
    wait: f64,
    /// Timed from the player's start.
    pub legs: Vec<Leg>,
}

impl Elephants {
    pub fn new(seed: u64) -> Self {
        Self { rng: generator(seed, Subject::Elephants, 0), wait: 1.0, legs: Vec::new() }
    }

    pub fn cue(&mut self, carrier: &Carrier, frame: Spell) {
        let (rng, entrances) = (&mut self.rng, carrier.entrances(carrier.cells.len() - 1).end);
        self.legs.retain(|leg| leg.spell.end_s > frame.start_s);
        self.wait -= carrier.table.elephants_per_s * entrances as f64 * (frame.end_s - frame.start_s);
        while self.wait < 0.0 {
            self.wait += rng.sample::<f64, _>(Exp1);
            let entrance = rng.random_range(0..entrances);
            let router = &carrier.routers[entrance];
            let customer = &carrier.customers[rng.random_range(carrier.customers_in(router.region))];
            let (key, is_v6) = (rng.next_u64(), rng.random_bool(0.2));
            let host = IpNet::from(crate::shape::address_in(customer.prefixes[usize::from(is_v6)], key));
            let pps = rng.between(2e3, 1.5e5).min(router.pps * MOST_OF_LINK);
            let stream = Stream::new(key, roles::elephant(rng), Target::Prefix(host), pps);
            let exits: Vec<_> = customer.guard.iter().map(|&(router, part)| (part, router)).collect();
            let exit = (!exits.is_empty()).then(|| (rng.weighted(&exits), 1.0));
            let start_s = rng.random_range(frame.start_s..frame.end_s);
            let spell = Spell { start_s, end_s: start_s + rng.between(0.05, 10.0) };
            let routes = routes([(entrance, 1.0)].into_iter().chain(exit));
            self.legs.push(Leg { stream: stream.into(), spell, routes });
        }
    }
}
