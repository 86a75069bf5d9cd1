//! The floods that trackers see now, but through too few routers to rule out a lie.
//!
//! Trackers give each router a share of their room, and their pages are budgeted, so their sightings need no bound here.
//! A flow cache shows a steady flood only at each export, so its router's largest floods are kept until the next is due.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::unconfirmed::{SIGHTING_LIFE, UnconfirmedSighting};
use ipnet::IpNet;
use rustc_hash::{FxHashMap, FxHashSet};

const LIST_EVERY: Duration = Duration::from_millis(240);
const MAX_LISTED: usize = 16;

#[derive(Default)]
pub(crate) struct Sightings {
    /// By victim and loudest router. So twins share an entry, and other cells have their own.
    current: BTreeMap<(IpNet, Option<VantageId>), (Mono, UnconfirmedSighting)>,
    /// By the loudest routers of those: how far each one's exports lag. Zero for a router without a flow cache.
    cache_lags: FxHashMap<VantageId, Duration>,
    list_due: Mono,
    has_listed_any: bool,
}

impl Sightings {
    /// `sent_at` is the present by the clock that dated the sightings.
    pub(crate) fn add(&mut self, now: Now, sent_at: UnixMs, sightings: Vec<UnconfirmedSighting>) {
        for mut sighting in sightings {
            for date in [&mut sighting.first_seen_at, &mut sighting.last_seen_at] {
                *date = now.wall - sent_at.since(*date);
            }
            let key @ (_, loudest) = (sighting.victim, sighting.entrances.first().copied());
            let is_cached =
                loudest.is_some_and(|router| !self.cache_lags.entry(router).or_default().is_zero());
            if let Some((_, earlier)) = self.current.get(&key).filter(|_| is_cached) {
                sighting.first_seen_at = sighting.first_seen_at.min(earlier.first_seen_at);
            }
            self.current.insert(key, (now.mono, sighting));
        }
    }

    pub(crate) fn on_cache(&mut self, router: VantageId, lag: Duration) {
        self.cache_lags.get_mut(&router).into_iter().for_each(|known| *known = lag);
    }

    fn expire(&mut self, now: Mono) {
        let stale = self.current.extract_if(.., |_, (heard_at, _)| now.since(*heard_at) >= SIGHTING_LIFE);
        let mut stale = Vec::from_iter(stale);
        stale.retain(|((_, loudest), (heard_at, _))| {
            let lag = loudest.and_then(|router| self.cache_lags.get(&router));
            lag.is_some_and(|&lag| now.since(*heard_at) < SIGHTING_LIFE + lag)
        });
        stale.sort_by_key(|((_, loudest), (_, sighting))| (*loudest, Reverse(sighting.reported.bps)));
        let by_router = stale.chunk_by(|(a, _), (b, _)| a.1 == b.1);
        self.current.extend(by_router.flat_map(|own| own.iter().take(MAX_LISTED).cloned()));
        let routers = FxHashSet::from_iter(self.current.keys().filter_map(|&(_, loudest)| loudest));
        self.cache_lags.retain(|router, _| routers.contains(router));
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &UnconfirmedSighting> {
        self.current.values().map(|(_, sighting)| sighting)
    }

    /// The list for the region's status, when it is due. An empty list is given only once.
    pub(crate) fn poll(&mut self, now: Mono) -> Option<Vec<Unconfirmed>> {
        if now < self.list_due {
            return None;
        }
        self.list_due = now + LIST_EVERY;
        self.expire(now);
        let list =
            shortlist(self.iter().map(|UnconfirmedSighting { victim, entrances, reported, .. }| {
                let flood =
                    Unconfirmed { victim: *victim, vantages: entrances.len() as u32, bps: reported.bps };
                (flood, entrances.iter().copied())
            }));
        let had_listed_any = std::mem::replace(&mut self.has_listed_any, !list.is_empty());
        (had_listed_any || self.has_listed_any).then_some(list)
    }
}

/// The floods that a status has room for, in the order of their turns. Routers take turns, each with its best-supported flood first.
pub(crate) fn shortlist<R: Iterator<Item = VantageId>>(
    all: impl Iterator<Item = (Unconfirmed, R)>,
) -> Vec<Unconfirmed> {
    let support = |flood: &Unconfirmed| Reverse((flood.vantages, flood.bps));
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(flood, _)| support(flood));
    let mut turns = FxHashMap::<Option<VantageId>, usize>::default();
    let with_turn = |(flood, routers): (Unconfirmed, R)| {
        let payer = routers.map(Some).min_by_key(|router| turns.get(router)).flatten();
        (*turns.entry(payer).and_modify(|turn| *turn += 1).or_default(), flood)
    };
    let mut all: Vec<_> = all.into_iter().map(with_turn).collect();
    all.sort_by_key(|(turn, _)| *turn);
    all.into_iter().take(MAX_LISTED).map(|(_, flood)| flood).collect()
}

#[test]
fn twins_with_wrong_clocks_give_one_flood_with_true_dates_and_it_lapses() {
    let at = |ms| Now { mono: Mono(Duration::from_millis(ms)), wall: UnixMs(50_000 + ms) };
    let mut sightings = Sightings::default();
    for sent_at in [UnixMs(10_000), UnixMs(90_000)] {
        let sighting = UnconfirmedSighting {
            victim: "192.0.2.7/32".parse().unwrap(),
            entrances: vec![VantageId(4), VantageId(2)],
            main_entrances: Vec::new(),
            vectors: Default::default(),
            reported: floodwatch_model::attack::Rate { pps: 1, bps: 800 },
            first_seen_at: sent_at - Duration::from_secs(3),
            last_seen_at: sent_at,
        };
        sightings.add(at(0), sent_at, vec![sighting]);
    }
    let dates: Vec<_> = sightings.iter().map(|it| (it.first_seen_at.0, it.last_seen_at.0)).collect();
    assert_eq!(dates, [(47_000, 50_000)]);
    let lengths = [0, 100, 2000, 2300, 3000].map(|ms| sightings.poll(at(ms).mono).map(|list| list.len()));
    assert_eq!(lengths, [Some(1), None, Some(1), Some(0), None]);
}

#[test]
fn a_flood_behind_a_flow_cache_is_one_flood_until_an_export_lacks_it_and_no_router_keeps_many() {
    let at = |s: u64| Now { mono: Mono(Duration::from_secs(s)), wall: UnixMs(1_000 * s) };
    let sighting = |host: u8, s| UnconfirmedSighting {
        victim: std::net::IpAddr::from([192, 0, 2, host]).into(),
        entrances: vec![VantageId(4)],
        main_entrances: Vec::new(),
        vectors: Default::default(),
        reported: floodwatch_model::attack::Rate { pps: 1, bps: host.into() },
        first_seen_at: at(s).wall,
        last_seen_at: at(s).wall,
    };
    let mut sightings = Sightings::default();
    for s in 100..200 {
        if [100, 120, 140].contains(&s) {
            sightings.add(at(s), at(s).wall, (1..=100).map(|host| sighting(host, s)).collect());
        }
        sightings.on_cache(VantageId(4), Duration::from_secs(20));
        sightings.poll(at(s).mono);
        let largest = sightings.iter().last().map(|it| (it.reported.bps, it.first_seen_at));
        assert_eq!(largest, (s <= 162).then_some((100, at(100).wall)), "at {s} s");
        assert!(s % 20 < 3 || sightings.iter().count() <= MAX_LISTED);
    }
}
