//! All of a victim's traffic, flood or not, as it is now and as it was before the attack. Rules are mined from the two.
//!
//! Each router has its own window of the present, so a loud router cannot shorten another's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_model::flowspec::Match;
use floodwatch_model::names::VantageId;
use floodwatch_model::run::Period;
use floodwatch_model::sample::Sample;
use floodwatch_model::time::{Mono, Now, UnixMs};
use ipnet::IpNet;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::past::{Past, Pick};
use super::victims::Victims;
use crate::header::Header;
use crate::thinning::thin;
use crate::wire::{AttackKey, CALM_HEADERS, REACH, Subject, WATCH_LEASE, Watch};

/// Each takes some 200 KiB at most. The one that was named longest ago makes room for the next.
const MOST_VICTIMS: usize = 128;
const MOST_FLOODS: usize = 1 << 16;
/// A router's window is this long, and a victim's routers share so many headers, within these bounds for each.
const WINDOW: Duration = Duration::from_millis(500);
const WINDOW_HEADERS: usize = 1024;
const HEADERS_EACH: [usize; 2] = [2, 256];
/// A router that is seldom sampled has a longer window, up to this, until it holds so many headers.
const LONGEST_WINDOW: Duration = Duration::from_secs(8);
const FEW_HEADERS: usize = 16;
/// A datagram's samples arrive together, so no rate is worked out over less.
const SHORTEST_SPAN: Duration = Duration::from_millis(50);
/// A flood may rise for a moment before its attack's date, and fall after it.
const CALM_MARGIN: Duration = Duration::from_secs(1);

struct VictimTraffic {
    victim: IpNet,
    began: UnixMs,
    named_at: Mono,
    /// None until the past has been searched.
    calm: Option<Vec<Header>>,
    /// With the time of each header's arrival, the oldest first.
    windows: BTreeMap<VantageId, VecDeque<(Mono, Header)>>,
}

/// An attack that a server has named. Its traffic is no part of a later attack's calm.
struct Flood {
    victim: IpNet,
    ended: Option<UnixMs>,
    named_at: Mono,
}

#[derive(Default)]
pub(super) struct Traffic {
    list: Vec<(AttackKey, VictimTraffic)>,
    /// Of `list`. None if it must be made again.
    index: Option<Victims>,
    floods: FxHashMap<AttackKey, Flood>,
}

impl Traffic {
    pub fn on_watch(&mut self, now: Mono, watch: &Watch) {
        let &Watch { ref attack, victim, ended, is_detailed, .. } = watch;
        if let Some(flood) = self.floods.get_mut(attack) {
            (flood.ended, flood.named_at) = (ended.or(flood.ended), now);
        } else if self.floods.len() < MOST_FLOODS {
            self.floods.insert(attack.clone(), Flood { victim, ended, named_at: now });
        }
        if !is_detailed || ended.is_some() {
            return;
        }
        if let Some((_, own)) = self.list.iter_mut().find(|(key, _)| key == attack) {
            own.named_at = now;
            return;
        }
        if self.list.len() == MOST_VICTIMS {
            let oldest = (0..MOST_VICTIMS).min_by_key(|&place| self.list[place].1.named_at);
            self.list.swap_remove(oldest.unwrap_or(0));
        }
        let new =
            VictimTraffic { victim, began: attack.began, named_at: now, calm: None, windows: [].into() };
        self.list.push((attack.clone(), new));
        self.index = None;
    }

    /// Call it about once a second.
    pub fn tidy(&mut self, now: Mono) {
        let Self { list, index, floods } = self;
        // In an endless campaign, the attacks that have ended make room for the next.
        let keep_for = if floods.len() < MOST_FLOODS { REACH } else { WATCH_LEASE / 4 };
        floods.retain(|_, flood| now.since(flood.named_at) < keep_for);
        let count = list.len();
        list.retain(|(key, own)| {
            now.since(own.named_at) < WATCH_LEASE && floods.get(key).is_none_or(|it| it.ended.is_none())
        });
        index.take_if(|_| list.len() < count);
    }

    /// A new victim gets what has come so far from the picks, and all that comes later from the hits.
    pub fn take(&mut self, now: Now, (past, hits): (&Past, &[Pick]), rng: &mut SmallRng) {
        let all = || self.list.iter().map(|(_, own)| own.victim).enumerate().collect();
        let index = self.index.get_or_insert_with(all);
        for hit in hits.iter().filter(|hit| index.suspect(hit.sample.destination).is_some()) {
            for place in index.around(hit.sample.destination) {
                let own = &mut self.list[place].1;
                if own.calm.is_some() {
                    own.add(now.mono, hit.header());
                }
            }
        }
        if self.list.iter().any(|(_, own)| own.calm.is_none()) {
            self.search(now, past, rng);
        }
    }

    fn search(&mut self, now: Now, past: &Past, rng: &mut SmallRng) {
        let new = self.list.iter().map(|(_, own)| own).enumerate().filter(|(_, own)| own.calm.is_none());
        let index = Victims::from_iter(new.clone().map(|(place, own)| (place, own.victim)));
        let mut calms =
            BTreeMap::from_iter(new.map(|(place, own)| (place, self.calm_of(own.victim, own.began, now))));
        let picks = past.picks_within(now.mono, REACH);
        for pick in picks.filter(|pick| index.suspect(pick.sample.destination).is_some()) {
            let (header, age) = (pick.header(), now.wall.since(pick.at_ms));
            for place in index.around(pick.sample.destination) {
                calms.get_mut(&place).into_iter().for_each(|calm| calm.add(header, rng));
                if age <= LONGEST_WINDOW {
                    self.list[place].1.add(Mono(now.mono.0.saturating_sub(age)), header);
                }
            }
        }
        let remembered = now.wall - past.reach(now.mono);
        for (place, calm) in calms {
            self.list[place].1.calm = Some(calm.into_rates(remembered, rng));
        }
    }

    fn calm_of(&self, victim: IpNet, began: UnixMs, now: Now) -> Calm {
        let overlaps = |other: IpNet| other.contains(&victim) || victim.contains(&other);
        let floods = self.floods.iter().filter(|(_, flood)| overlaps(flood.victim)).map(|(key, flood)| {
            let until = flood.ended.unwrap_or(now.wall) + CALM_MARGIN;
            (flood.victim, Period { from: key.began - CALM_MARGIN, until })
        });
        let until = began - CALM_MARGIN;
        let floods = Vec::from_iter(floods.filter(|(_, period)| period.from < until));
        let index = floods.iter().map(|&(victim, _)| victim).enumerate().collect();
        Calm { victim, until, floods, index, headers: Vec::new() }
    }

    /// One header stands for all that each router has had for each address, so that a busy service hides no quiet one.
    pub fn matched(
        &self,
        now: Now,
        past: &Past,
        began: UnixMs,
        (prefix, filter): (IpNet, Match),
        rng: &mut SmallRng,
    ) -> Vec<Header> {
        let (mut calm, mut found) = (self.calm_of(prefix, began, now), BTreeMap::<_, Header>::new());
        let inside = Sample::destination_of(prefix.network())..=Sample::destination_of(prefix.broadcast());
        let picks =
            past.picks_within(now.mono, REACH).filter(|pick| inside.contains(&pick.sample.destination));
        for header in picks.map(Pick::header) {
            if header.is_matched_by(prefix, filter) != Some(false) && calm.holds(&header) {
                found
                    .entry((header.destination, header.vantage))
                    .and_modify(|own| own.weight += header.weight)
                    .or_insert(header);
            }
        }
        calm.headers = found.into_values().collect();
        calm.into_rates(now.wall - past.reach(now.mono), rng)
    }

    /// At most `most`, each weighted by the packets an hour that it stands for. None until the past has been searched.
    pub fn headers(
        &self,
        now: Now,
        (attack, subject): (&AttackKey, Subject),
        most: usize,
        rng: &mut SmallRng,
    ) -> Option<Vec<Header>> {
        let Some((_, own)) = self.list.iter().find(|(key, _)| key == attack) else { return Some(Vec::new()) };
        let calm = own.calm.as_ref()?;
        if subject == Subject::Calm {
            return Some(calm.clone());
        }
        // What still passes is worth more of the answer, and a flood that is dropped costs few datagrams.
        let all = own.windows.values().flat_map(|window| rates_of(window, now));
        let (mut dropped, mut passing): (Vec<_>, Vec<_>) = all.partition(|it| it.is_discarded == Some(true));
        thin(&mut dropped, most.div_ceil(4), rng);
        thin(&mut passing, most.saturating_sub(dropped.len()).max(1), rng);
        passing.extend(dropped);
        Some(passing)
    }
}

impl VictimTraffic {
    fn add(&mut self, arrived: Mono, header: Header) {
        let most = (WINDOW_HEADERS / self.windows.len().max(1)).clamp(HEADERS_EACH[0], HEADERS_EACH[1]);
        let window = self.windows.entry(header.vantage).or_default();
        window.drain(..(window.len() + 1).saturating_sub(most));
        window.shrink_to(2 * most);
        window.push_back((arrived, header));
    }
}

fn rates_of(window: &VecDeque<(Mono, Header)>, now: Now) -> impl Iterator<Item = Header> {
    let is_present = move |(rank, (arrived, _)): &(usize, &(Mono, Header))| {
        now.mono.since(*arrived) <= if *rank < FEW_HEADERS { LONGEST_WINDOW } else { WINDOW }
    };
    let present = window.iter().rev().enumerate().take_while(is_present).map(|(_, &(_, header))| header);
    // A flow cache's records arrive together, long after their packets have passed.
    let span = present.clone().map(|header| now.wall.since(header.at_ms)).max().unwrap_or_default();
    let span = span.max(if present.clone().count() < FEW_HEADERS { WINDOW } else { SHORTEST_SPAN });
    present.map(move |header| hourly(header, span))
}

fn hourly(header: Header, span: Duration) -> Header {
    Header { weight: header.weight * Subject::RATE_PERIOD.div_duration_f32(span), ..header }
}

/// A victim's calm traffic, while the past is searched for it.
struct Calm {
    victim: IpNet,
    until: UnixMs,
    /// The earlier attacks on its addresses.
    floods: Vec<(IpNet, Period)>,
    index: Victims,
    headers: Vec<Header>,
}

impl Calm {
    fn holds(&self, header: &Header) -> bool {
        let mut floods =
            self.index.around(Sample::destination_of(header.destination)).map(|place| self.floods[place].1);
        header.at_ms < self.until && !floods.any(|it| (it.from..=it.until).contains(&header.at_ms))
    }

    fn add(&mut self, header: Header, rng: &mut SmallRng) {
        if self.holds(&header) {
            self.headers.push(header);
        }
        if self.headers.len() >= 8 * CALM_HEADERS {
            thin(&mut self.headers, 2 * CALM_HEADERS, rng);
        }
    }

    /// The past reaches back to `from`.
    fn into_rates(mut self, from: UnixMs, rng: &mut SmallRng) -> Vec<Header> {
        self.floods.retain(|(victim, _)| victim.contains(&self.victim));
        self.floods.sort_by_key(|(_, period)| period.from);
        let (mut span, mut calm_from) = (Duration::ZERO, from);
        for (_, flood) in &self.floods {
            (span, calm_from) = (span + flood.from.since(calm_from), calm_from.max(flood.until));
        }
        span += self.until.since(calm_from);
        thin(&mut self.headers, CALM_HEADERS, rng);
        self.headers.iter().map(|&header| hourly(header, span.max(WINDOW))).collect()
    }
}
