//! One region's trackers and judge, and a ledger that records at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_judge::victims::Judge;
use floodwatch_model::attack::{Flood, Rate, Recorded, Unconfirmed};
use floodwatch_model::claim::{MAX_PAGE, Page};
use floodwatch_model::groups::{PrefixList, Tolerance};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now, UnixMs};
use floodwatch_model::wire::note::{Kinds, Maintenance, Note};
use floodwatch_victims::{Prefixes, Tracker};
use ipnet::IpNet;
use serde::Serialize;

use crate::fleet::Layout;

/// How often judges repeat the open attacks.
const NOTE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Event {
    Began(Flood),
    /// With all its vectors, and its peak as its rate.
    Ended(Flood),
    Unconfirmed(Vec<Unconfirmed>),
}

/// What the trackers have sent.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Traffic {
    pub pages: u64,
    pub bytes: u64,
}

pub struct Region {
    pub judge: Judge,
    /// Each tracker, with its routers.
    pub trackers: Vec<(Vec<VantageId>, Tracker)>,
    pub traffic: Traffic,
    /// The claims on keys that overlap this are printed.
    pub explained: Option<IpNet>,
    /// Whether the trackers' pages are lost, and so no note comes back.
    pub is_cut_off: bool,
    /// Whether the ledger records nothing.
    pub lacks_quorum: bool,
    /// Whether the notes say that each tracker has a twin that has been watching.
    pub has_twins: bool,
    /// The last flood that the judge told of.
    pub latest: Option<Flood>,
    /// The routers that the notes say are in maintenance.
    pub maintenance: BTreeSet<VantageId>,
    open: BTreeMap<IpNet, Flood>,
    next_note: Mono,
}

impl Region {
    /// `cells` must not be empty.
    pub fn new(
        cells: &[Layout],
        tolerance: Tolerance,
        list: &Arc<PrefixList>,
        prefixes: &Arc<Prefixes>,
    ) -> Self {
        let mut trackers = Vec::new();
        for Layout { cell, trackers: each } in cells {
            for routers in each {
                let seed = routers[0].0.into();
                trackers.push((
                    routers.clone(),
                    Tracker::new(routers, cell.roster.len(), tolerance, prefixes.clone(), seed),
                ));
            }
        }
        let rosters: Vec<_> = cells.iter().map(|layout| &layout.cell).collect();
        let judge = Judge::new(rosters[0].region.clone(), &rosters, tolerance, list.clone());
        let (traffic, explained, is_cut_off, lacks_quorum, latest, maintenance, open, next_note) =
            Default::default();
        Self {
            judge,
            trackers,
            traffic,
            explained,
            is_cut_off,
            lacks_quorum,
            has_twins: false,
            latest,
            maintenance,
            open,
            next_note,
        }
    }

    /// `router` is a place among that tracker's routers.
    pub fn on_delivery(&mut self, tracker: usize, router: usize, delivery: &Delivery) {
        self.trackers[tracker].1.on_delivery(router, delivery);
    }

    /// The senders' wall clocks read the time since the start.
    pub fn poll(&mut self, mono: Mono, mut each: impl FnMut(Event)) {
        let (now, mut page) = (Now { wall: UnixMs(0) + mono.0, mono }, [0; MAX_PAGE]);
        if mono >= self.next_note {
            self.next_note = mono + NOTE_EVERY;
            self.tell(mono, self.open.values().filter_map(listed).collect());
        }
        for (sender, (routers, tracker)) in (0..).zip(&mut self.trackers) {
            tracker.poll(mono);
            while let length @ 1.. = tracker.write_page(mono, &mut page) {
                self.traffic =
                    Traffic { pages: self.traffic.pages + 1, bytes: self.traffic.bytes + length as u64 };
                if self.is_cut_off {
                    continue;
                }
                self.judge
                    .on_page(now, sender, routers, now.wall, &page[..length])
                    .expect("a tracker wrote it");
                if let Some(net) = self.explained {
                    let claims = Page::decode(&page[..length]).into_iter().flat_map(|page| page.claims);
                    for claim in claims.filter(|claim| claim.key.contains(&net) || net.contains(&claim.key)) {
                        eprintln!("{:.3} s, tracker {sender}: {claim:?}", mono.0.as_secs_f64());
                    }
                }
            }
        }
        let Some(news) = self.judge.poll(now).filter(|_| !self.lacks_quorum) else { return };
        for calm in news.calms {
            if let Some(flood) = self.open.remove(&calm.victim) {
                self.judge.on_recorded(&Recorded::Ended { victim: calm.victim, at: calm.seen });
                each(Event::Ended(Flood { seen: calm.since, ..flood }));
            }
        }
        news.floods.into_iter().for_each(|flood| self.on_flood(mono, flood, &mut each));
        news.unconfirmed
            .into_iter()
            .filter(|list| !list.is_empty())
            .for_each(|list| each(Event::Unconfirmed(list)));
    }

    fn on_flood(&mut self, now: Mono, flood: Flood, each: &mut impl FnMut(Event)) {
        let Some(victim) = flood.victim else { return };
        self.latest = Some(flood.clone());
        if let Some(open) = self.open.get_mut(&victim) {
            open.rate =
                Rate { pps: open.rate.pps.max(flood.rate.pps), bps: open.rate.bps.max(flood.rate.bps) };
            open.vectors.extend(flood.vectors);
            open.vectors.sort_unstable();
            open.vectors.dedup();
            self.judge.on_recorded(&Recorded::Open(open.clone()));
        } else if !std::iter::successors(victim.supernet(), IpNet::supernet)
            .any(|net| self.open.contains_key(&net))
        {
            self.judge.on_recorded(&Recorded::Open(flood.clone()));
            self.tell(now, listed(&flood).into_iter().collect());
            self.open.insert(victim, flood.clone());
            each(Event::Began(flood));
        }
    }

    fn tell(&mut self, now: Mono, victims: Vec<(IpNet, Kinds)>) {
        let out = self.maintenance.iter().copied().collect();
        let (is_behind, maintenance) =
            (self.judge.has_unrecorded(), Maintenance { out, ..Default::default() });
        let (hold_ms, has_twin) = (self.judge.hold_ms(), self.has_twins);
        let note = Note { victims, is_behind, maintenance, hold_ms, has_twin, ..Note::default() };
        for (_, tracker) in self.trackers.iter_mut().filter(|_| !self.is_cut_off) {
            tracker.on_note(now, &note);
        }
    }

    pub fn open(&self) -> impl Iterator<Item = &Flood> {
        self.open.values()
    }
}

fn listed(flood: &Flood) -> Option<(IpNet, Kinds)> {
    Some((flood.victim?, Kinds::of(&flood.vectors)))
}
