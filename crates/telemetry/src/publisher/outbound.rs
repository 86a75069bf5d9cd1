//! Finds floods from the listed prefixes to other addresses.
//!
//! The picks that go that way are weighed by a tracker of their own, as if one honest router had sampled them all. So the
//! rule that tells an inbound flood from a service also tells an outbound one from a download server or a backup.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::groups::Tolerance;
use floodwatch_model::outbound::OutboundFlood;
use floodwatch_model::profile::SourceShare;
use floodwatch_model::run::{Boot, Incarnation, Owner, OwnerClock, Run, RunId, RunIds};
use floodwatch_model::sample::{Coverage, Delivery, Sample};
use floodwatch_model::time::{Mono, Now};
use floodwatch_tracker::{Report, Roster, Settings, Tracker, flood_test};

use super::Setup;
use super::answers::present;
use super::past::Past;
use super::recorder::Taped;
use super::victims::Victims;
use crate::load::Load;
use crate::profile::{largest_shares, network_of};
use crate::wire::Sighting;

const MEMORY_BYTES: usize = 16 << 20;
/// Samples are taken to have arrived this long after they passed.
const LAG: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A run that has closed is reported on until its last samples have left the window of the present.
const REPORTED_FOR: Duration = Duration::from_secs(4);
const MOST_RUNS: usize = 256;
const MOST_REPORTED: usize = 64;
const MOST_SOURCES: usize = 16;
const FEWEST_SAMPLES: usize = 4;

pub(super) struct Outbound {
    tracker: Tracker,
    clock: OwnerClock,
    ids: RunIds,
    /// The packets that have been picked since the last poll, each with when it passed.
    picked: Vec<(Mono, Sample)>,
    complete_until: Mono,
    /// Each with when its last version came.
    runs: BTreeMap<RunId, (Run, Mono)>,
    report_at: Mono,
}

impl Outbound {
    pub fn new(now: Now, seed: u64) -> Self {
        let roster =
            Roster { routers: vec![Default::default()], tolerance: Tolerance { share: 0.0, most: None } };
        let ((cell, prefixes), clock) = (Default::default(), OwnerClock::new(now));
        Self {
            tracker: Tracker::new(Settings {
                cell,
                roster,
                prefixes,
                memory_bytes: MEMORY_BYTES,
                seed,
                clock,
            }),
            clock,
            ids: RunIds::new(Incarnation { owner: Owner::Collector(Default::default()), boot: Boot(seed) }),
            picked: Vec::new(),
            complete_until: now.mono,
            runs: BTreeMap::new(),
            report_at: now.mono,
        }
    }

    /// Takes a pick whose destination is not listed.
    pub fn add(&mut self, now: Mono, setup: &Setup, taped: &Taped, sighting: &Sighting) {
        if setup.prefixes.longest(sighting.header.source.into()).is_none() {
            return;
        }
        let sample = sighting.header.to_sample();
        match taped.cached_for.map(|span| Mono(taped.at.0.saturating_sub(span))) {
            Some(from) => self.tracker.on_delivery(
                now,
                0,
                &Delivery { from, to: taped.at, samples: &[sample], is_slow: true },
            ),
            None => self.picked.push((taped.at, sample)),
        }
    }

    /// About once a second, it gives the largest floods that there are now.
    pub fn poll(&mut self, now: Now, setup: &Setup, past: &Past) -> Vec<OutboundFlood> {
        self.picked.sort_unstable_by_key(|&(at, _)| at);
        for (at, sample) in self.picked.drain(..) {
            self.tracker.on_delivery(
                now.mono,
                0,
                &Delivery { from: at, to: at, samples: &[sample], is_slow: false },
            );
        }
        let (from, complete_until) = (self.complete_until, Mono(now.mono.0.saturating_sub(LAG)));
        if from < complete_until {
            self.tracker.on_coverage(0, Coverage { from, complete_until, share: 1.0, ..Coverage::default() });
            self.complete_until = complete_until;
        }
        self.tracker.poll(now.mono, &mut self.ids, |report| {
            if let Report::Run(run) = report
                && (self.runs.len() < MOST_RUNS || self.runs.contains_key(&run.id))
            {
                self.runs.insert(run.id, (run, now.mono));
            }
        });
        self.runs.retain(|_, (run, at)| run.is_active() || now.mono.since(*at) < REPORTED_FOR);
        if self.runs.is_empty() || now.mono < self.report_at {
            return Vec::new();
        }
        self.report_at = now.mono + REPORT_EVERY;
        self.floods(now, setup, past)
    }

    fn floods(&self, now: Now, setup: &Setup, past: &Past) -> Vec<OutboundFlood> {
        let tested = |run: &Run| Some((run.victim?, flood_test(run.victim?, run.vectors, &run.source_ports)));
        let runs = self
            .runs
            .values()
            .filter_map(|(run, _)| tested(run).map(|(victim, test)| (victim, (victim, run, test))));
        let (victims, mut parts) = (Victims::from_iter(runs), BTreeMap::new());
        for sighting in present(now, past) {
            let sample = sighting.header.to_sample();
            if let Some((victim, run, _)) =
                victims.around(sample.destination).find(|(.., test)| test(&sample))
                && let Some(row) = setup.prefixes.longest(sighting.header.source.into())
            {
                let new = || (Run::clone(run), Load::default(), Vec::new());
                let (all, load, sightings) = parts.entry((*victim, row.customer.clone())).or_insert_with(new);
                (all.vectors, all.first_seen_at) =
                    (all.vectors | run.vectors, all.first_seen_at.min(run.first_seen_at));
                *load += Load::of(&sighting.header, row.is_guard(sighting.vantage));
                sightings.push(sighting);
            }
        }
        // A customer whose ordinary traffic to the victim is sampled now and then has no part in the flood.
        parts.retain(|&(victim, _), (_, load, sightings)| {
            let (floor, rate) = (floodwatch_rule::tiers::floor(victim, &Default::default()), load.rate());
            sightings.len() >= FEWEST_SAMPLES
                && (rate.pps as f32 >= floor.pps / 4.0 || rate.bps as f32 >= floor.bps / 4.0)
        });
        let mut floods =
            Vec::from_iter(parts.into_iter().map(|((victim, customer), (all, load, sightings))| {
                let sources =
                    largest_shares(&sightings, |it| Some(network_of(it.header.source))).take(MOST_SOURCES);
                OutboundFlood {
                    customer,
                    sources: sources.map(|(prefix, share)| SourceShare { prefix, share }).collect(),
                    victim,
                    vectors: all.vectors.iter().collect(),
                    vantage: sightings[0].vantage,
                    region: None,
                    began_ms: now.wall - self.clock.date(now.mono).since(all.first_seen_at),
                    ended_ms: sightings.iter().map(|it| it.header.at_ms).max(),
                    peak_reported_pps: load.rate().pps,
                    peak_reported_bps: load.rate().bps,
                }
            }));
        floods.sort_by_key(|flood| std::cmp::Reverse(flood.peak_reported_bps));
        floods.truncate(MOST_REPORTED);
        floods
    }
}
