//! One cell of routers, with traffic that each test writes out, in virtual time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Flood, Recorded, Unconfirmed};
use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;
use floodwatch_model::topology::{Cell, Seat};
use floodwatch_replay::fleet::Layout;
use floodwatch_replay::{Event, Region};
use floodwatch_victims::{Prefixes, Tracker};
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;

use crate::packets::Packet;

const STEP_MS: u64 = 5;
/// By then every normal is warm.
pub const WARM: f64 = 30.0;
pub const ALWAYS: Range<f64> = 0.0..f64::MAX;

pub fn net(text: &str) -> IpNet {
    text.parse().unwrap_or_else(|_| text.parse::<std::net::IpAddr>().unwrap().into())
}

/// Packets that some routers share evenly.
#[derive(Clone, Debug)]
pub struct Stream {
    pub packet: Packet,
    pub to: IpNet,
    pub pps: f64,
    pub routers: Range<usize>,
    pub when: Range<f64>,
    /// In place of the network's.
    pub weight: Option<u32>,
    /// Only every so-manieth address of the prefix is hit.
    pub stride: u128,
}

pub fn stream(packet: Packet, to: &str, pps: f64, routers: Range<usize>, when: Range<f64>) -> Stream {
    Stream { packet, to: net(to), pps, routers, when, weight: None, stride: 1 }
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub routers: usize,
    pub liars: u32,
    /// How many trackers share the routers, in turn.
    pub senders: usize,
    /// Whether each of those has a copy, which gets the same samples.
    pub has_twin: bool,
    pub weight: u32,
    pub listings: Vec<Listing>,
    pub seed: u64,
    pub cache: Option<Cache>,
}

/// Routers export, every so many milliseconds, what has passed since.
#[derive(Clone, Copy, Debug)]
pub struct Cache {
    pub sweep_ms: u64,
    /// Whether its flows lasted all that time. If not, each is one packet.
    pub has_long_flows: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            routers: 8,
            liars: 1,
            senders: 1,
            has_twin: false,
            weight: 1024,
            listings: Vec::new(),
            seed: 1,
            cache: None,
        }
    }
}

/// The same cell behind one collector, spread over two, and as lone vantages.
pub fn layouts() -> [Setup; 3] {
    [1, 2, 8].map(|senders| Setup { senders, ..Setup::default() })
}

#[derive(Clone, Debug)]
pub struct Attack {
    pub began: f64,
    pub ended: Option<f64>,
    /// Once it has ended, with its peak and all its vectors.
    pub flood: Flood,
}

pub struct Network {
    pub region: Region,
    pub streams: Vec<Stream>,
    /// These routers deliver nothing.
    pub silent: Range<usize>,
    /// Or only every so-manieth of them.
    pub silent_step: usize,
    /// This tracker gets no samples.
    pub deaf: Option<usize>,
    pub attacks: Vec<Attack>,
    pub unconfirmed: Vec<Unconfirmed>,
    pub setup: Setup,
    cell: Cell,
    list: Arc<PrefixList>,
    millis: u64,
    rng: SmallRng,
}

impl Network {
    pub fn new(setup: Setup, streams: impl IntoIterator<Item = Stream>) -> Self {
        let ids = || (0..setup.routers as u32).map(VantageId);
        let (name, region) = ("c".parse().unwrap(), "r".parse().unwrap());
        let cell = Cell { name, region, roster: ids().map(Seat::new).collect(), judges: Vec::new() };
        let firsts = (0..setup.senders).cycle().take(setup.senders << u8::from(setup.has_twin));
        let trackers = firsts.map(|first| ids().skip(first).step_by(setup.senders).collect()).collect();
        let list = Arc::new(PrefixList::new(setup.listings.clone()).unwrap());
        let layout = Layout { cell: cell.clone(), trackers };
        Self {
            region: Region::new(&[layout], tolerance(&setup), &list, &Arc::new(Prefixes::new(&list))),
            streams: streams.into_iter().collect(),
            silent: 0..0,
            silent_step: 1,
            deaf: None,
            attacks: Vec::new(),
            unconfirmed: Vec::new(),
            rng: SmallRng::seed_from_u64(setup.seed),
            setup,
            cell,
            list,
            millis: 0,
        }
    }

    pub fn now(&self) -> Mono {
        Mono(Duration::from_millis(self.millis))
    }

    pub fn run(&mut self, until_s: f64) -> &mut Self {
        while (self.millis as f64) < until_s * 1e3 {
            let (from, at) = (self.now(), self.millis as f64 / 1e3);
            self.millis += STEP_MS;
            let (silent, step) = (self.silent.clone(), self.silent_step);
            for router in (0..self.setup.routers).filter(|it| !(silent.contains(it) && it % step == 0)) {
                self.deliver(router, from, at);
            }
            self.region.poll(self.now(), |event| match event {
                Event::Began(flood) => self.attacks.push(Attack { began: at + 0.005, ended: None, flood }),
                Event::Ended(flood) => {
                    let attack = self.attacks.iter_mut().rfind(|it| it.flood.victim == flood.victim).unwrap();
                    (attack.ended, attack.flood) = (Some(at), flood);
                }
                Event::Unconfirmed(list) => self.unconfirmed.extend(list),
            });
        }
        self
    }

    /// Nothing runs until then, and what the routers send is lost.
    pub fn pause(&mut self, until_s: f64) -> &mut Self {
        self.millis = (until_s * 1e3) as u64;
        self
    }

    /// Nothing runs until then, and what the routers send waits.
    pub fn fall_behind(&mut self, until_s: f64) -> &mut Self {
        let (from_ms, until_ms) = (self.millis, (until_s * 1e3) as u64);
        for router in 0..self.setup.routers {
            self.millis = from_ms;
            while self.millis < until_ms {
                let (from, at) = (self.now(), self.millis as f64 / 1e3);
                self.millis += STEP_MS;
                self.deliver(router, from, at);
            }
        }
        self
    }

    fn deliver(&mut self, router: usize, from: Mono, at: f64) {
        let (mut samples, to) = (Vec::new(), self.now());
        let (is_slow, (mut from, mut seconds)) = (self.setup.cache.is_some(), (from, 0.005));
        if let Some(Cache { sweep_ms, has_long_flows }) = self.setup.cache {
            let apart_ms = if has_long_flows { 1000 } else { 100 };
            if !(self.millis + apart_ms * router as u64).is_multiple_of(sweep_ms) {
                return;
            }
            let sweep = Duration::from_millis(sweep_ms);
            (from, seconds) = (Mono(to.0.saturating_sub(sweep * has_long_flows.into())), sweep.as_secs_f64());
        }
        for stream in self.streams.iter().filter(|stream| stream.routers.contains(&router)) {
            let lasted = (at + 0.005).min(stream.when.end) - (at + 0.005 - seconds).max(stream.when.start);
            let weight = stream.weight.unwrap_or(self.setup.weight);
            let mean = stream.pps * lasted / stream.routers.len() as f64 / f64::from(weight);
            let count = Poisson::new(mean).map_or(0.0, |poisson| self.rng.sample(poisson));
            let (first, last) =
                (Sample::destination_of(stream.to.network()), Sample::destination_of(stream.to.broadcast()));
            for _ in 0..count as usize {
                let destination =
                    first + self.rng.random_range(0..=(last - first) / stream.stride) * stream.stride;
                samples.push(Sample { destination, weight, ..(stream.packet)(&mut self.rng) });
            }
        }
        let (senders, delivery) = (self.setup.senders, Delivery { from, to, samples: &samples, is_slow });
        let trackers = (router % senders..self.region.trackers.len()).step_by(senders);
        for tracker in trackers.filter(|&it| Some(it) != self.deaf) {
            self.region.on_delivery(tracker, router / senders, &delivery);
        }
    }

    /// Starts every tracker anew, with or without its normals.
    pub fn restart(&mut self, has_state: bool) -> &mut Self {
        (0..self.region.trackers.len()).for_each(|place| self.restart_one(place, has_state));
        self
    }

    pub fn restart_one(&mut self, place: usize, has_state: bool) {
        let (now, prefixes) = (self.now(), Arc::new(Prefixes::new(&self.list)));
        let (routers, tracker) = &mut self.region.trackers[place];
        let saved = tracker.save();
        *tracker = Tracker::new(routers, self.setup.routers, tolerance(&self.setup), prefixes, 7);
        if has_state {
            tracker.restore(now, &saved).unwrap();
        }
    }

    pub fn restart_judge(&mut self) -> &mut Self {
        self.replace_judge();
        self
    }

    fn replace_judge(&mut self) -> Judge {
        let mut judge =
            Judge::new(self.cell.region.clone(), &[&self.cell], tolerance(&self.setup), self.list.clone());
        self.region.open().for_each(|flood| judge.on_recorded(&Recorded::Open(flood.clone())));
        std::mem::replace(&mut self.region.judge, judge)
    }

    /// As a revision does: trackers and judge are new, and take over what is known.
    pub fn relist(&mut self, listings: Vec<Listing>) -> &mut Self {
        self.list = Arc::new(PrefixList::new(listings).unwrap());
        let (prefixes, tolerance) = (Arc::new(Prefixes::new(&self.list)), tolerance(&self.setup));
        for (routers, tracker) in &mut self.region.trackers {
            tracker.revise(&mut Tracker::new(routers, self.setup.routers, tolerance, prefixes.clone(), 7));
        }
        let mut old = self.replace_judge();
        self.region.judge.succeed(&mut old);
        self
    }

    /// The first two trackers exchange their routers, as two cells of one collector can.
    pub fn exchange_routers(&mut self) -> &mut Self {
        let (now, prefixes) = (self.now(), Arc::new(Prefixes::new(&self.list)));
        let [first, second, ..] = &mut self.region.trackers[..] else { panic!("there is one tracker") };
        let saved = [first.1.save(), second.1.save()];
        std::mem::swap(&mut first.1, &mut second.1);
        for ((routers, tracker), saved) in [first, second].into_iter().zip(saved) {
            let mut next =
                Tracker::new(routers, self.setup.routers, tolerance(&self.setup), prefixes.clone(), 7);
            tracker.revise(&mut next);
            tracker.adopt(now, &saved).unwrap();
        }
        self
    }

    pub fn take_out(&mut self, routers: Range<u32>) -> &mut Self {
        self.region.maintenance = routers.map(VantageId).collect();
        self.region.judge.set_maintenance(Arc::new(self.region.maintenance.clone()));
        self
    }

    pub fn victims(&self) -> Vec<IpNet> {
        self.attacks.iter().filter_map(|attack| attack.flood.victim).collect()
    }

    /// Each attack's victim, and when it began and ended.
    pub fn story(&self) -> Vec<(Option<IpNet>, f64, Option<f64>)> {
        self.attacks.iter().map(|it| (it.flood.victim, it.began, it.ended)).collect()
    }

    #[track_caller]
    pub fn assert_calm(&self) {
        assert!(self.attacks.is_empty(), "{:?}: {:?}", self.setup, self.attacks);
    }

    /// There was one attack, on `victim`, which began and ended within these times.
    #[track_caller]
    pub fn assert_one(&self, victim: &str, began: Range<f64>, ended: Range<f64>) -> &Flood {
        let is_right =
            |it: &Attack| began.contains(&it.began) && it.ended.is_some_and(|at| ended.contains(&at));
        let is_right = self.victims() == [net(victim)] && is_right(&self.attacks[0]);
        assert!(is_right, "{:?}: {:?}", self.setup, &self.story()[..self.attacks.len().min(9)]);
        &self.attacks[0].flood
    }
}

fn tolerance(setup: &Setup) -> Tolerance {
    Tolerance { share: 0.25, most: Some(setup.liars) }
}
