//! What a prefix got outside its attacks, and which routers were heard for long enough to tell.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::flowspec::Match;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::{Period, VectorSet};
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_tracker::FloodTest;
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rustc_hash::{FxHashMap, FxHashSet};

use super::past::{Past, Pick};
use super::victims::Victims;
use crate::header::{Header, TIME_TO_NAME};
use crate::thinning::thin_calm;
use crate::traffic::Heard;
use crate::wire::{AttackKey, CALM_HEADERS, REACH, Search, Subject, WATCH_LEASE, Watch};

const MOST_FLOODS: usize = 1 << 16;
const MOST_SOURCE_PORTS: usize = 16;
/// A flood may rise for a moment before its attack's date, and fall after it.
const CALM_MARGIN: Duration = Duration::from_secs(1);
/// A router that was heard for less has shown too little to say that a service is absent.
const LEAST_CALM: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(super) struct Calm {
    /// Each is weighted by the packets an hour that it stands for.
    pub headers: Vec<Header>,
    /// Of any other router's traffic, nothing is known.
    pub heard: Vec<VantageId>,
    /// A steady service has as many headers before this as within it.
    pub later_half: Period,
}

/// All that a sender has to tell a calm from.
pub(super) struct Sources<'a> {
    pub now: Now,
    pub started: UnixMs,
    pub past: &'a Past,
    pub rows: &'a PrefixList,
    /// It takes locks that the reading threads need.
    pub heard: &'a dyn Fn() -> Vec<(VantageId, Heard)>,
}

struct Flood {
    victim: IpNet,
    vectors: VectorSet,
    source_ports: Vec<u16>,
    ended: Option<UnixMs>,
    named_at: Mono,
}

/// The attacks that servers have named. Their traffic is no part of any calm.
#[derive(Default)]
pub(super) struct Floods(FxHashMap<AttackKey, Flood>);

impl Floods {
    pub fn on_watch(&mut self, now: Mono, watch: &Watch) {
        let &Watch { ref attack, victim, ended, vectors, ref source_ports, .. } = watch;
        if self.0.len() == MOST_FLOODS && !self.0.contains_key(attack) {
            return;
        }
        let new = || Flood { victim, vectors, source_ports: Vec::new(), ended, named_at: now };
        let flood = self.0.entry(attack.clone()).or_insert_with(new);
        (flood.ended, flood.named_at) = (ended.or(flood.ended), now);
        flood.vectors |= vectors;
        for port in source_ports {
            if flood.source_ports.len() < MOST_SOURCE_PORTS && !flood.source_ports.contains(port) {
                flood.source_ports.push(*port);
            }
        }
    }

    /// Call it about once a second.
    pub fn tidy(&mut self, now: Mono) {
        // In an endless campaign, the attacks that have ended make room for the next.
        let keep_for = if self.0.len() < MOST_FLOODS { REACH } else { WATCH_LEASE / 4 };
        self.0.retain(|_, flood| now.since(flood.named_at) < keep_for);
    }

    pub fn has_ended(&self, attack: &AttackKey) -> bool {
        self.0.get(attack).is_some_and(|flood| flood.ended.is_some())
    }

    /// Begins to gather the calm from `before` a flood.
    pub fn gathering(&self, prefix: IpNet, before: UnixMs, now: Now) -> Gathering<'_> {
        let overlaps = |other: IpNet| other.contains(&prefix) || prefix.contains(&other);
        let floods = self.0.iter().filter(|(_, flood)| overlaps(flood.victim)).map(|(key, flood)| {
            let until = flood.ended.unwrap_or(now.wall) + CALM_MARGIN;
            (flood, Period { from: key.began - CALM_MARGIN, until })
        });
        let until = before.min(now.wall) - CALM_MARGIN;
        let mut floods = Vec::from_iter(floods.filter(|(_, period)| period.from < until));
        floods.sort_by_key(|(_, period)| period.from);
        let index = floods.iter().map(|(flood, _)| flood.victim).enumerate().collect();
        Gathering { prefix, until, floods, index, headers: Vec::new() }
    }

    pub fn search(
        &self,
        Search { prefix, before, rule }: Search,
        from: &Sources,
        rng: &mut SmallRng,
    ) -> Calm {
        let mut calm = self.gathering(prefix, before.unwrap_or(from.now.wall - TIME_TO_NAME), from.now);
        let inside = Sample::destination_of(prefix.network())..=Sample::destination_of(prefix.broadcast());
        let picks = from.past.picks_within(from.now.mono, REACH);
        let headers = picks.filter(|pick| inside.contains(&pick.sample.destination)).map(Pick::header);
        match rule {
            Some(rule) => calm.take_matched(headers, rule),
            None => headers.for_each(|header| calm.add(header, from.rows, rng)),
        }
        calm.finish(from, &(from.heard)(), rng)
    }
}

/// A prefix's calm traffic, while the past is searched for it.
pub(super) struct Gathering<'a> {
    prefix: IpNet,
    until: UnixMs,
    /// The earlier attacks on its addresses, the oldest first.
    floods: Vec<(&'a Flood, Period)>,
    index: Victims,
    headers: Vec<Header>,
}

impl Gathering<'_> {
    /// The places of the attacks that the packet's address had at its time.
    fn floods_at(&self, header: &Header) -> impl Iterator<Item = usize> {
        let (around, at) = (self.index.around(Sample::destination_of(header.destination)), header.at_ms);
        around.filter(move |&place| (self.floods[place].1.from..=self.floods[place].1.until).contains(&at))
    }

    pub fn add(&mut self, header: Header, rows: &PrefixList, rng: &mut SmallRng) {
        if header.at_ms < self.until && self.floods_at(&header).next().is_none() {
            self.headers.push(header);
        }
        if self.headers.len() >= 8 * CALM_HEADERS {
            thin_calm(&mut self.headers, 2 * CALM_HEADERS, rows, rng);
        }
    }

    /// The first header stands for all that each router has had for each address, so that a busy service hides no quiet
    /// one. Only an attack's own vectors are left out, so that a lasting flood hides no service of its victim.
    fn take_matched(&mut self, headers: impl Iterator<Item = Header>, rule: Match) {
        let (mut found, mut tests) = (BTreeMap::<_, Header>::new(), FxHashMap::default());
        for header in
            headers.filter(|it| it.at_ms < self.until && it.is_matched_by(self.prefix, rule) != Some(false))
        {
            let is_its = |place: usize| {
                let test = tests.entry(place).or_insert_with(|| {
                    let (flood, _) = self.floods[place];
                    let mut test = FloodTest::new(flood.victim);
                    test.add(flood.vectors, &flood.source_ports);
                    test
                });
                test.selects(&header.to_sample())
            };
            if !self.floods_at(&header).any(is_its) {
                let sight = found.entry((header.destination, header.vantage));
                let add = |own: &mut Header| {
                    (own.weight, own.samples) = (own.weight + header.weight, own.samples.saturating_add(1))
                };
                sight.and_modify(add).or_insert(header);
            }
        }
        self.headers = found.into_values().collect();
        self.floods.clear();
    }

    /// How much of the time since `from` counts.
    fn length(&self, from: UnixMs) -> Duration {
        let (mut length, mut calm_from) = (Duration::ZERO, from);
        for (_, flood) in self.floods.iter().filter(|(flood, _)| flood.victim.contains(&self.prefix)) {
            (length, calm_from) = (length + flood.from.since(calm_from), calm_from.max(flood.until));
        }
        length + self.until.since(calm_from)
    }

    /// It goes by the samples that are kept, which thin with age, and leaves out each time in which a service could have
    /// gone unseen: an earlier attack, or before one of the headers' routers was heard.
    fn middle(&self, Sources { now, past, .. }: &Sources, routers: &[(VantageId, Heard)]) -> Option<UnixMs> {
        self.headers.first()?;
        let entrances = FxHashSet::from_iter(self.headers.iter().map(|header| header.vantage));
        let heard = routers.iter().filter(|(router, _)| entrances.contains(router));
        let heard_s = heard.map(|(_, own)| own.seconds).fold(REACH.as_secs_f64(), f64::min);
        let mut from = now.wall - Duration::from_secs_f64(heard_s.max(0.0));
        let (mut floods, mut sums, mut sum) = (self.floods.iter().peekable(), Vec::new(), 0.0);
        for (at, share) in past.kept_shares(*now).take_while(|&(at, _)| at < self.until) {
            while let Some((_, flood)) = floods.next_if(|(_, flood)| flood.from <= at) {
                from = from.max(flood.until);
            }
            if at >= from {
                sum += share;
                sums.push((at, sum));
            }
        }
        sums.into_iter().find(|&(_, so_far)| so_far > sum / 2.0).map(|(at, _)| at)
    }

    pub fn finish(mut self, from: &Sources, routers: &[(VantageId, Heard)], rng: &mut SmallRng) -> Calm {
        let Sources { now, started, past, rows, .. } = *from;
        let is_long_enough = self.length(started.max(now.wall - REACH)) >= LEAST_CALM;
        let is_heard = |(_, Heard { watermark, seconds }): &&(VantageId, Heard)| {
            let silence = now.mono.since(*watermark);
            let after_the_calm = (now.wall - silence).since(self.until);
            is_long_enough
                && silence + LEAST_CALM <= REACH
                && *seconds >= (after_the_calm + LEAST_CALM).as_secs_f64()
        };
        let heard = routers.iter().filter(is_heard).map(|&(router, _)| router).collect();
        let length = self.length(now.wall - past.reach(now.mono)).max(CALM_MARGIN / 2);
        thin_calm(&mut self.headers, CALM_HEADERS, rows, rng);
        let later_half = Period { from: self.middle(from, routers).unwrap_or(self.until), until: self.until };
        let headers = self.headers.iter().map(|&header| hourly(header, length)).collect();
        Calm { headers, heard, later_half }
    }
}

pub(super) fn hourly(header: Header, span: Duration) -> Header {
    Header { weight: header.weight * Subject::RATE_PERIOD.div_duration_f32(span), ..header }
}
