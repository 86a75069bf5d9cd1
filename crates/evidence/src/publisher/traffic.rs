//! All of a victim's traffic, flood or not, as it is now and as it was before the attack. Rules are mined from the two.
//!
//! Each router has its own window of the present, so a loud router cannot shorten another's.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use ipnet::IpNet;
use rand::rngs::SmallRng;

use super::calm::{Calm, Floods, Sources, hourly};
use super::past::Pick;
use super::victims::Victims;
use crate::header::Header;
use crate::thinning::thin;
use crate::wire::{AttackKey, REACH, WATCH_LEASE, Watch};

/// Each takes some 200 KiB at most. The one that was named longest ago makes room for the next.
const MOST_VICTIMS: usize = 128;
/// A router's window is this long, and a victim's routers share so many headers, within these bounds for each.
const WINDOW: Duration = Duration::from_millis(500);
const WINDOW_HEADERS: usize = 1024;
const HEADERS_EACH: [usize; 2] = [2, 256];
/// A router that is seldom sampled has a longer window, up to this, until it holds so many headers.
const LONGEST_WINDOW: Duration = Duration::from_secs(8);
const FEW_HEADERS: usize = 16;
/// A datagram's samples arrive together, so no rate is worked out over less.
const SHORTEST_SPAN: Duration = Duration::from_millis(50);

struct VictimTraffic {
    victim: IpNet,
    began: UnixMs,
    named_at: Mono,
    /// None until the past has been searched.
    calm: Option<Calm>,
    /// With the time of each header's arrival, the oldest first.
    windows: BTreeMap<VantageId, VecDeque<(Mono, Header)>>,
}

#[derive(Default)]
pub(super) struct Traffic {
    list: Vec<(AttackKey, VictimTraffic)>,
    /// Of `list`. None if it must be made again.
    index: Option<Victims>,
    pub floods: Floods,
}

impl Traffic {
    pub fn on_watch(&mut self, now: Mono, watch: &Watch) {
        let &Watch { ref attack, victim, ended, is_detailed, .. } = watch;
        self.floods.on_watch(now, watch);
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
        floods.tidy(now);
        let count = list.len();
        list.retain(|(key, own)| now.since(own.named_at) < WATCH_LEASE && !floods.has_ended(key));
        index.take_if(|_| list.len() < count);
    }

    /// A new victim gets what has come so far from the picks, and all that comes later from the hits.
    pub fn take(&mut self, sources: &Sources, hits: &[Pick], rng: &mut SmallRng) {
        let all = || self.list.iter().map(|(_, own)| own.victim).enumerate().collect();
        let index = self.index.get_or_insert_with(all);
        for hit in hits.iter().filter(|hit| index.suspect(hit.sample.destination).is_some()) {
            for place in index.around(hit.sample.destination) {
                let own = &mut self.list[place].1;
                if own.calm.is_some() {
                    own.add(sources.now.mono, hit.header());
                }
            }
        }
        if self.list.iter().any(|(_, own)| own.calm.is_none()) {
            self.search(sources, rng);
        }
    }

    fn search(&mut self, sources: &Sources, rng: &mut SmallRng) {
        let Sources { now, past, rows, .. } = *sources;
        let new = self.list.iter().map(|(_, own)| own).enumerate().filter(|(_, own)| own.calm.is_none());
        let index = Victims::from_iter(new.clone().map(|(place, own)| (place, own.victim)));
        let mut calms = BTreeMap::from_iter(
            new.map(|(place, own)| (place, self.floods.gathering(own.victim, own.began, now))),
        );
        let picks = past.picks_within(now.mono, REACH);
        for pick in picks.filter(|pick| index.suspect(pick.sample.destination).is_some()) {
            let (header, age) = (pick.header(), now.wall.since(pick.at_ms));
            for place in index.around(pick.sample.destination) {
                calms.get_mut(&place).into_iter().for_each(|calm| calm.add(header, rows, rng));
                if age <= LONGEST_WINDOW {
                    self.list[place].1.add(Mono(now.mono.0.saturating_sub(age)), header);
                }
            }
        }
        let routers = (sources.heard)();
        for (place, calm) in calms {
            self.list[place].1.calm = Some(calm.finish(sources, &routers, rng));
        }
    }

    /// None until the past has been searched. No router is heard for a victim that has ended, or has had to make room.
    pub fn calm(&self, attack: &AttackKey) -> Option<Calm> {
        let own = self.list.iter().find(|(key, _)| key == attack);
        own.map_or(Some(Calm::default()), |(_, own)| own.calm.clone())
    }

    /// At most `most`, each weighted by the packets an hour that it stands for. None until the past has been searched.
    pub fn recent(
        &self,
        now: Now,
        attack: &AttackKey,
        most: usize,
        rng: &mut SmallRng,
    ) -> Option<Vec<Header>> {
        let Some((_, own)) = self.list.iter().find(|(key, _)| key == attack) else { return Some(Vec::new()) };
        own.calm.as_ref()?;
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
