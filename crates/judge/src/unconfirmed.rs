//! The floods that trackers see now, but through too few routers to rule out a lie.
//!
//! Trackers give each router a share of their room, and their pages are budgeted, so this needs no bound of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::attack::Unconfirmed;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::unconfirmed::{SIGHTING_LIFE, UnconfirmedSighting};
use ipnet::IpNet;
use rustc_hash::FxHashMap;

const LIST_EVERY: Duration = Duration::from_millis(240);
const MAX_LISTED: usize = 16;

#[derive(Default)]
pub(crate) struct Sightings {
    /// By victim and loudest router. So twins share an entry, and other cells have their own.
    current: BTreeMap<(IpNet, Option<VantageId>), (Mono, UnconfirmedSighting)>,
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
            self.current.insert((sighting.victim, sighting.entrances.first().copied()), (now.mono, sighting));
        }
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
        self.current.retain(|_, (heard_at, _)| now.since(*heard_at) < SIGHTING_LIFE);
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

/// The floods that a status has room for. Routers take turns, each with its best-supported flood first.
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
    let mut listed: Vec<_> = all.into_iter().take(MAX_LISTED).map(|(_, flood)| flood).collect();
    listed.sort_by_key(support);
    listed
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
