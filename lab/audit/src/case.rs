//! A record, indexed for the checkers. Regions are numbered as in `Truth::regions`.

use std::collections::BTreeMap;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{RegionStatus, Status};
use floodwatch_model::verdict::Verdict;

use crate::record::{Event, Record, StatusesId, StreamId, Told};
use crate::time::UnixUs;
use crate::truth::Truth;

/// What the hot loops need of a region's status.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub region: usize,
    pub seq: Option<u64>,
    /// Zero if the status is unknown.
    pub known_until: UnixUs,
    pub known: bool,
}

/// A body of statuses as one server gave it out. On a stream, `asked` is `at`.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub server: usize,
    pub asked: UnixUs,
    pub at: UnixUs,
    pub statuses: StatusesId,
}

/// A verdict, and when it first reached anyone.
#[derive(Clone, Copy)]
pub(crate) struct Shown<'a> {
    pub verdict: &'a Verdict,
    pub at: UnixUs,
}

pub(crate) struct Case<'a> {
    pub record: &'a Record,
    pub truth: &'a Truth,
    numbers: BTreeMap<&'a RegionName, usize>,
    rows: Vec<Vec<Row>>,
    /// Every poll, and of each streamed body the first and the last arrival from each server.
    pub sightings: Vec<Sighting>,
    /// For each region, by seq.
    pub shown: Vec<BTreeMap<u64, Shown<'a>>>,
    /// For each region, when the highest seq that anyone had seen rose, and to what.
    frontier: Vec<Vec<(UnixUs, u64)>>,
}

impl<'a> Case<'a> {
    pub fn new(record: &'a Record, truth: &'a Truth) -> Self {
        let numbers = truth.regions.iter().zip(0..).collect();
        let sightings = sightings(record);
        let mut case =
            Self { record, truth, numbers, sightings, rows: vec![], shown: vec![], frontier: vec![] };
        case.rows = (record.statuses.iter())
            .map(|statuses| statuses.regions.iter().filter_map(|status| case.row(status)).collect())
            .collect();
        case.shown = case.first_shown();
        case.frontier = case.rises();
        case
    }

    /// `None` for a region that the truth does not cover.
    pub fn number(&self, region: &RegionName) -> Option<usize> {
        self.numbers.get(region).copied()
    }

    pub fn rows(&self, statuses: StatusesId) -> &[Row] {
        &self.rows[statuses.0]
    }

    /// Each status of each sighting, with its region's number.
    pub fn statuses(&self) -> impl Iterator<Item = (Sighting, usize, &'a RegionStatus)> {
        self.sightings.iter().flat_map(move |&sighting| {
            let statuses = self.record.statuses[sighting.statuses.0].regions.iter();
            statuses.filter_map(move |status| Some((sighting, self.number(&status.region)?, status)))
        })
    }

    /// The verdict that an event carried, with its region's number.
    pub fn verdict(&self, event: &Event) -> Option<(usize, &'a Verdict)> {
        let Told::Verdict(id) = event.told else { return None };
        let verdict = &self.record.verdicts[id.0];
        Some((self.number(&verdict.region)?, verdict))
    }

    /// Each reader's streams.
    pub fn readers(&self) -> BTreeMap<u32, Vec<&'a [Event]>> {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for (stream, events) in &self.record.streams {
            if let StreamId::Reader { reader, .. } = stream {
                readers.entry(*reader).or_default().push(events.as_slice());
            }
        }
        readers
    }

    /// The highest seq of a region that anyone had been told of before `time`, or 0.
    pub fn highest_before(&self, region: usize, time: UnixUs) -> u64 {
        let rises = &self.frontier[region];
        rises[..rises.partition_point(|&(at, _)| at < time)].last().map_or(0, |&(_, seq)| seq)
    }

    /// A time as the scenario would give it.
    pub fn when(&self, time: UnixUs) -> String {
        format!("{:.3} s", time.seconds_from(self.truth.run.start))
    }

    fn row(&self, status: &RegionStatus) -> Option<Row> {
        let known = status.status != Status::Unknown;
        let known_until = status.valid_until_ms.filter(|_| known).unwrap_or_default().into();
        Some(Row { region: self.number(&status.region)?, seq: status.seq, known_until, known })
    }

    fn first_shown(&self) -> Vec<BTreeMap<u64, Shown<'a>>> {
        let mut shown = vec![BTreeMap::new(); self.truth.regions.len()];
        for event in self.record.streams.values().flatten() {
            if let Some((region, verdict)) = self.verdict(event) {
                let first: &mut Shown =
                    shown[region].entry(verdict.seq).or_insert(Shown { verdict, at: event.at });
                first.at = first.at.min(event.at);
            }
        }
        shown
    }

    fn rises(&self) -> Vec<Vec<(UnixUs, u64)>> {
        let mut rises: Vec<Vec<_>> = self
            .shown
            .iter()
            .map(|shown| shown.iter().map(|(&seq, shown)| (shown.at, seq)).collect())
            .collect();
        for sighting in &self.sightings {
            for row in self.rows(sighting.statuses) {
                rises[row.region].extend(row.seq.map(|seq| (sighting.at, seq)));
            }
        }
        for region in &mut rises {
            region.sort_unstable();
            region.dedup_by(|next, kept| next.1 <= kept.1);
        }
        rises
    }
}

fn sightings(record: &Record) -> Vec<Sighting> {
    let mut arrivals = BTreeMap::new();
    for event in record.streams.values().flatten() {
        if let Told::Statuses(statuses) = event.told {
            let (first, last) = arrivals.entry((statuses.0, event.server)).or_insert((event.at, event.at));
            (*first, *last) = (event.at.min(*first), event.at.max(*last));
        }
    }
    let streamed = arrivals.into_iter().flat_map(|((statuses, server), (first, last))| {
        let times = [first].into_iter().chain((last > first).then_some(last));
        times.map(move |at| Sighting { server, asked: at, at, statuses: StatusesId(statuses) })
    });
    let polled = record.polls.iter().filter_map(|poll| {
        Some(Sighting { server: poll.server, asked: poll.asked, at: poll.at, statuses: poll.answer? })
    });
    streamed.chain(polled).collect()
}
