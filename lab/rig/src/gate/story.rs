//! A long random story of floods that pause, ramp, spread and nest, among services that pause.
//!
//! Every flood is plain, has a hostile shape, and enters by enough honest routers. So each must be caught, and
//! luck in the sampling moves none of its edges by much.

use std::ops::Range;

use floodwatch_model::attack::Vector;
use floodwatch_model::groups::Listing;
use floodwatch_routers::Draw;
use floodwatch_routers::traffic::{Traffic, flood, service};
use floodwatch_synth::scenario::Role;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::deployment::{guard, listing};
use crate::spans::Span;
use crate::{Layout, Scene, WARM};

/// In each cell.
pub(super) const ROUTERS: usize = 12;
pub(super) const VECTORS: [Vector; 7] =
    [Vector::Syn, Vector::Rst, Vector::Icmp, Vector::Ntp, Vector::Dns, Vector::Ssdp, Vector::Memcached];
/// The calm at each end of the story.
const CALM_S: f64 = 60.0;

#[derive(Clone, Copy, Debug)]
pub struct Story {
    pub seed: u64,
    pub minutes: u32,
    pub layout: Layout,
    /// See [`Scene::checked_every`].
    pub checked_every: u32,
}

struct Teller {
    rng: SmallRng,
    liars: usize,
    routers: usize,
    until_s: f64,
    traffic: Vec<Traffic>,
}

impl Story {
    /// The routers that may lie. They carry floods like any other.
    pub(super) fn liars(&self) -> Range<usize> {
        0..1 + (self.seed % 3) as usize
    }

    /// There is one cell, or two. The liars are in the first.
    pub(super) fn routers(&self) -> usize {
        ROUTERS * (1 + usize::from(self.seed.is_multiple_of(4)))
    }

    /// When floods and faults may be on.
    pub(super) fn action(&self) -> Span {
        CALM_S..CALM_S + 60.0 * f64::from(self.minutes)
    }

    /// Each `subject` has its own draws.
    pub(super) fn rng(&self, subject: u8) -> SmallRng {
        SmallRng::seed_from_u64(self.seed ^ u64::from(subject) << 56)
    }

    /// Its routers, with nothing but their calm traffic.
    pub(super) fn stage(&self, until_s: f64) -> Scene {
        let scene = Scene::new(until_s).seed(self.seed).layout(self.layout).checked_every(self.checked_every);
        scene.routers(ROUTERS).tolerating(self.liars().len() as u32)
    }

    pub fn scene(&self) -> Scene {
        let (action, liars) = (self.action(), self.liars().len());
        let mut teller = Teller {
            rng: self.rng(0),
            liars,
            routers: self.routers(),
            until_s: action.end,
            traffic: Vec::new(),
        };
        for (block, role) in (1..).zip([Role::Tunnel, Role::Ingest, Role::Vpn, Role::Resolver]) {
            teller.pausing_service(role, block);
        }
        // Each episode has a /16 of its own for about an hour, and no two of those are neighbours.
        let (mut at_s, mut blocks) = (action.start, (6..=254).step_by(2).cycle());
        while let Some(block) = blocks.next().filter(|_| at_s + 10.0 < action.end) {
            teller.episode(at_s, block);
            at_s += teller.rng.between(5.0, 90.0);
        }
        self.varied(self.stage(action.end + CALM_S), 1).with_all(teller.traffic)
    }

    /// A few episodes at once, as soon as the baselines are warm. The story's length does not count.
    pub(super) fn short_scene(&self) -> Scene {
        let (liars, routers) = (self.liars().len(), self.routers());
        let mut teller =
            Teller { rng: self.rng(0), liars, routers, until_s: WARM + 10.0, traffic: Vec::new() };
        teller.pausing_service(Role::Tunnel, 1);
        for block in [6, 8, 10] {
            let at_s = teller.rng.between(WARM - 8.0, WARM - 2.0);
            teller.episode(at_s, block);
        }
        let servers = if self.seed.is_multiple_of(7) { 3 } else { 1 };
        self.varied(self.stage(teller.until_s + 5.0), 2).servers(servers).with_all(teller.traffic)
    }

    /// Stories differ in their routers' sampling, in their distances, and in whether there is a guard.
    fn varied(&self, stage: Scene, coarseness: u32) -> Scene {
        let mut rng = self.rng(12);
        let mut scene =
            stage.routers(self.routers()).carrier(|table| table.flush_ms = rng.between(20.0, 250.0));
        scene = scene.scenario(|scenario| {
            scenario.fleet.cells_per_region = self.routers() / ROUTERS;
            scenario.network.rtt_ms = rng.one_of(&[0.0, 10.0, 40.0]);
        });
        for router in 0..self.routers() {
            scene = scene.sampling(router..router + 1, coarseness * rng.one_of(&[512, 1024, 2048]));
        }
        let guarded = Listing { guards: vec![guard([0, 5, 6, 7, 8, 9])], ..listing("10.0.0.0/8") };
        if rng.random() { scene.listing([guarded, listing("2001::/16")]) } else { scene }
    }
}

/// An address of 10.`block`.0.0/16, cut to a prefix.
pub(super) fn prefix_in(block: u8, prefix_len: u8, rng: &mut SmallRng) -> IpNet {
    IpNet::new_assert([10, block, rng.random(), rng.random()].into(), prefix_len).trunc()
}

impl Teller {
    /// It is there from the start. After each ten minutes or so, it may pause for as long.
    fn pausing_service(&mut self, role: Role, block: u8) {
        let host = prefix_in(block, 32, &mut self.rng).to_string();
        let (on_s, off_s) = (self.rng.between(400.0, 900.0), self.rng.between(60.0, 900.0));
        self.traffic
            .push(service(role, &host, self.rng.between(6e4, 1.5e5)).sources(200).pulsed(on_s, off_s));
    }

    fn episode(&mut self, at_s: f64, block: u8) {
        let host = match self.rng.random_bool(0.15) {
            true => format!("2001:db9:{block:x}00::{:x}", self.rng.random::<u16>()),
            false => prefix_in(block, 32, &mut self.rng).to_string(),
        };
        let traffic = match self.rng.random_range(0..20) {
            0..4 => self.flood(&host, 1.0).during(self.span(at_s, 1.0, 60.0)),
            4 => self.flood(&host, 5.0).falling(at_s + 5.0, 0.15).during(self.span(at_s, 8.0, 60.0)),
            5..9 => {
                // A pause of about 2 s may or may not part two attacks, by luck alone.
                let [short_s, long_s] = [self.rng.between(0.2, 1.5), self.rng.between(3.0, 30.0)];
                let (on_s, off_s) =
                    (self.rng.between(1.0, 10.0), self.rng.one_of(&[short_s, long_s, long_s]));
                let pulses = ((self.span(at_s, 20.0, 120.0).end - at_s) / (on_s + off_s)).floor().max(1.0);
                self.flood(&host, 1.0)
                    .pulsed(on_s, off_s)
                    .during(at_s..at_s + pulses * (on_s + off_s) - off_s)
            }
            9..11 => {
                self.flood(&host, 1.0).ramp(self.rng.between(1.0, 8.0)).during(self.span(at_s, 15.0, 60.0))
            }
            11 => {
                let span = self.span(at_s, 60.0, 900.0);
                self.flood(&host, 1.0).doubling(5e3, (span.end - at_s) / 10.0).during(span)
            }
            12 => {
                let count = self.rng.random_range(3..12);
                let campaign = self.flood(&format!("10.{block}.0.0/16"), count.into());
                campaign.scattered(count, 32).during(self.span(at_s, 3.0, 20.0))
            }
            _ => return self.carpet(at_s, block),
        };
        self.traffic.push(traffic);
    }

    /// Up to two of its hosts are hit too, before, during or after it.
    fn carpet(&mut self, at_s: f64, block: u8) {
        let prefix_len = self.rng.one_of(&[26, 24, 24, 23, 22, 20]);
        let (carpet, span) = (prefix_in(block, prefix_len, &mut self.rng), self.span(at_s + 5.0, 5.0, 60.0));
        let traffic = self.flood(&carpet.to_string(), 2.0).during(span.clone());
        self.traffic.push(traffic);
        let count = self.rng.random_range(0..=2);
        for host in carpet.hosts().choose_multiple(&mut self.rng, count) {
            let onset_s = self.rng.random_range(at_s..(span.end + 3.0).min(self.until_s - 3.0));
            let traffic = self.flood(&host.to_string(), 1.0).during(self.span(onset_s, 3.0, 60.0));
            self.traffic.push(traffic);
        }
    }

    /// At 1 in 1,024, a `scale` of 1 gives 300 to 1,000 samples a second.
    fn flood(&mut self, victim: &str, scale: f64) -> Traffic {
        let count = self.rng.random_range(2 * self.liars + 3..=ROUTERS);
        let mut entrances = (0..ROUTERS).choose_multiple(&mut self.rng, count);
        entrances.extend((ROUTERS..self.routers).take(self.rng.one_of(&[0, count])));
        let traffic = flood(self.rng.one_of(&VECTORS), victim, scale * self.rng.between(3e5, 1e6));
        traffic.split(entrances.into_iter().map(|router| (router, self.rng.between(1.0, 2.0))))
    }

    fn span(&mut self, at_s: f64, least_s: f64, most_s: f64) -> Span {
        at_s..(at_s + self.rng.between(least_s, most_s)).min(self.until_s)
    }
}
