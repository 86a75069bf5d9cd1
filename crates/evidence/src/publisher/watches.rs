//! The attacks that a sender watches, each with a bounded sample of its packets. All servers share them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::time::{Mono, Now};
use floodwatch_tracker::FloodTest;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::Setup;
use super::past::{Past, Pick};
use super::victims::Victims;
use crate::header::Header;
use crate::thinning::thin;
use crate::wire::{AttackKey, DATE_MARGIN, PROFILE_HEADERS, Subject, WATCH_LEASE, Watch};

const MOST_WATCHES: usize = 1 << 15;
/// The watches share this many headers, and the detailed ones as many again as 128 profiles have. Each holds up to twice
/// its share between two thinnings.
const SHARED_HEADERS: usize = 10 * MOST_WATCHES;
const DETAILED_HEADERS: usize = 128 * PROFILE_HEADERS;
/// [`Subject::Latest`] reaches back this far from the newest header, or to so many headers.
const LATEST: Duration = Duration::from_secs(2);
const FEWEST_LATEST: usize = 8;
/// A server renews a watch well within this.
const DETAILED_FOR: Duration = Duration::from_secs(45);

struct Watching {
    watch: Watch,
    test: FloodTest,
    made_at: Mono,
    renewed_at: Mono,
    detailed_until: Mono,
    /// Whether it has had what the sender remembers from before it.
    has_past: bool,
    whole: Vec<Header>,
    /// In the order of their arrival.
    latest: VecDeque<Header>,
}

pub(super) struct Watches {
    list: Vec<Watching>,
    places: FxHashMap<AttackKey, usize>,
    /// Those of the open attacks. None if it must be made again.
    victims: Option<Arc<Victims>>,
    /// How many lack their past.
    new: usize,
    /// How many headers a plain and a detailed watch keep.
    keep: [usize; 2],
}

impl Default for Watches {
    fn default() -> Self {
        Self {
            list: Vec::new(),
            places: FxHashMap::default(),
            victims: None,
            new: 0,
            keep: [PROFILE_HEADERS; 2],
        }
    }
}

impl Watches {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn has_new(&self) -> bool {
        self.new > 0
    }

    /// Servers may be at different verdicts, so no request takes back a vector or an end.
    pub fn renew(&mut self, now: Mono, watch: Watch) {
        let detailed_until = if watch.is_detailed { now + DETAILED_FOR } else { now };
        if let Some(own) = self.places.get(&watch.attack).map(|&place| &mut self.list[place]) {
            self.victims.take_if(|_| own.watch.ended.is_none() && watch.ended.is_some());
            own.watch.ended = watch.ended.or(own.watch.ended);
            (own.renewed_at, own.detailed_until) = (now, own.detailed_until.max(detailed_until));
            own.test.add(watch.vectors, &watch.source_ports);
        } else if self.list.len() < MOST_WATCHES {
            let mut test = FloodTest::new(watch.victim);
            test.add(watch.vectors, &watch.source_ports);
            self.places.insert(watch.attack.clone(), self.list.len());
            let (whole, latest) = Default::default();
            self.list.push(Watching {
                watch,
                test,
                made_at: now,
                renewed_at: now,
                detailed_until,
                has_past: false,
                whole,
                latest,
            });
            (self.victims, self.new) = (None, self.new + 1);
        }
    }

    /// Drops the watches that have lapsed, and shares the memory among the rest. Call it about once a second.
    pub fn tidy(&mut self, now: Mono, rng: &mut SmallRng) {
        let count = self.list.len();
        // In an endless campaign, the oldest of the ended attacks make room for the next.
        let mut surplus = count.saturating_sub(MOST_WATCHES * 3 / 4);
        self.list.retain(|own| {
            let makes_room = surplus > 0 && own.watch.ended.is_some();
            surplus -= usize::from(makes_room);
            !makes_room && now.since(own.renewed_at) < WATCH_LEASE
        });
        if self.list.len() < count {
            self.places = self.list.iter().map(|own| own.watch.attack.clone()).zip(0..).collect();
            self.victims = None;
        }
        self.share_memory(now);
        self.list.iter_mut().for_each(|own| own.bound(now, self.keep, rng));
    }

    fn share_memory(&mut self, now: Mono) {
        let detailed = self.list.iter().filter(|own| now < own.detailed_until).count();
        let plain = SHARED_HEADERS / self.list.len().max(1);
        self.keep = [plain, plain.max(DETAILED_HEADERS / detailed.max(1))].map(|it| it.min(PROFILE_HEADERS));
    }

    pub fn victims(&mut self) -> Arc<Victims> {
        let open = self.list.iter().enumerate().filter(|(_, own)| own.watch.ended.is_none());
        let make = || Arc::new(open.map(|(place, own)| (place, own.watch.victim)).collect());
        self.victims.get_or_insert_with(make).clone()
    }

    /// A watch gets what came before its first batch from the picks, and all that comes after from the hits. So both
    /// must reach up to the same moment.
    pub fn take(&mut self, now: Now, setup: &Setup, (past, hits): (&Past, &[Pick]), rng: &mut SmallRng) {
        let victims = self.victims();
        for hit in hits {
            for place in victims.around(hit.sample.destination) {
                let own = &mut self.list[place];
                if own.has_past {
                    own.add(now.mono, setup, hit, self.keep, rng);
                }
            }
        }
        if std::mem::take(&mut self.new) > 0 {
            self.share_memory(now.mono);
            self.search(now, setup, past, rng);
        }
    }

    fn search(&mut self, now: Now, setup: &Setup, past: &Past, rng: &mut SmallRng) {
        let new = self.list.iter().enumerate().filter(|(_, own)| !own.has_past);
        let first = new.clone().map(|(_, own)| own.watch.attack.began).min().unwrap_or(now.wall);
        let victims = Victims::from_iter(new.map(|(place, own)| (place, own.watch.victim)));
        let picks = past.picks_within(now.mono, now.wall.since(first) + DATE_MARGIN);
        for pick in picks.filter(|pick| victims.suspect(pick.sample.destination).is_some()) {
            for place in victims.around(pick.sample.destination) {
                self.list[place].add(now.mono, setup, pick, self.keep, rng);
            }
        }
        self.list.iter_mut().for_each(|own| own.has_past = true);
    }

    pub fn made_at(&self, attack: &AttackKey) -> Option<Mono> {
        Some(self.list[*self.places.get(attack)?].made_at)
    }

    /// None until the watch has had its past.
    pub fn headers(&self, attack: &AttackKey, subject: Subject) -> Option<Vec<Header>> {
        let Some(own) = self.places.get(attack).map(|&place| &self.list[place]) else {
            return Some(Vec::new());
        };
        let newest = own.latest.iter().map(|header| header.at_ms).max().unwrap_or_default();
        let is_latest =
            |(rank, it): &(usize, &Header)| *rank < FEWEST_LATEST || newest.since(it.at_ms) <= LATEST;
        own.has_past.then(|| match subject {
            Subject::Whole => own.whole.clone(),
            _ => own.latest.iter().rev().enumerate().filter(is_latest).map(|(_, it)| *it).collect(),
        })
    }
}

impl Watching {
    fn add(&mut self, now: Mono, setup: &Setup, pick: &Pick, keep: [usize; 2], rng: &mut SmallRng) {
        let Watch { attack, ended, .. } = &self.watch;
        if pick.at_ms + DATE_MARGIN >= attack.began
            && ended.is_none_or(|ended| pick.at_ms <= ended + DATE_MARGIN)
            && self.test.selects(&pick.sample)
            && setup.regions.get(&pick.vantage).is_none_or(|region| *region == attack.id.region)
        {
            let header = pick.header();
            self.whole.push(header);
            self.latest.push_back(header);
            self.bound(now, keep, rng);
        }
    }

    fn bound(&mut self, now: Mono, keep: [usize; 2], rng: &mut SmallRng) {
        let keep = keep[usize::from(now < self.detailed_until)];
        if self.whole.len() >= 2 * keep {
            thin(&mut self.whole, keep, rng);
            self.whole.shrink_to(2 * keep);
            self.whole.reserve_exact(keep);
        }
        let most_latest = (keep / 4).max(FEWEST_LATEST);
        if self.latest.len() > most_latest {
            self.latest.drain(..self.latest.len() - most_latest);
            self.latest.shrink_to(2 * most_latest);
        }
    }
}
