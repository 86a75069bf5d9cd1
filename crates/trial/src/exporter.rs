//! One sender of datagrams: what it carries, and how well it exports that.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_collector::Heard;
use floodwatch_config::RouterEntry;
use floodwatch_flow::{Counters, Description, Refused, Router, Scratch};
use floodwatch_model::sample::Delivery;
use floodwatch_model::time::{Mono, Now};

use crate::problems::{self, Problem};

/// A rate is the mean over this long. That of a flow cache is over two of its timeouts, up to the longest.
const SHORTEST_MEAN: Duration = Duration::from_secs(3);
const LONGEST_MEAN: Duration = Duration::from_secs(120);
/// Problems are looked for in the datagrams of one to two such periods.
const REVIEW_PERIOD: Duration = Duration::from_secs(5);

pub struct Exporter {
    pub standing: Standing,
    pub decoder: Router,
    pub last_heard_at: Mono,
    /// How many of its datagrams were in a format that a collector reads.
    pub exports: u64,
    carried: Carried,
    /// What it had carried at each of the last seconds, oldest first.
    history: VecDeque<(Mono, Carried)>,
    /// Its counters at the start of the last period, and of this one.
    reviewed: [Counters; 2],
    period_began_at: Mono,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Standing {
    Waiting,
    /// The ledger has it, and the collector soon will.
    Added,
    Enrolled(RouterEntry),
    /// With the server's reason.
    Refused(String),
}

/// Totals or rates, scaled by the sampling rate.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    pub packets: f64,
    pub bits: f64,
}

impl Exporter {
    pub fn new(now: Mono) -> Self {
        Self {
            standing: Standing::Waiting,
            decoder: Router::new(Default::default()),
            last_heard_at: now,
            exports: 0,
            carried: Carried::default(),
            history: [(now, Carried::default())].into(),
            reviewed: Default::default(),
            period_began_at: now,
        }
    }

    /// Its row, once the collector has that.
    pub fn entry(&self) -> Option<&RouterEntry> {
        if let Standing::Enrolled(entry) = &self.standing { Some(entry) } else { None }
    }

    pub fn on_datagram(&mut self, now: Now, datagram: &Heard, scratch: &mut Scratch) {
        let Self { decoder, carried, .. } = self;
        // Only a datagram ends a period, so a cache that sends once a minute keeps its problems in between.
        if now.mono.since(self.period_began_at) >= REVIEW_PERIOD {
            self.reviewed = [std::mem::take(&mut self.reviewed[1]), decoder.counters().clone()];
            self.period_began_at = now.mono;
        }
        let add = |delivery: Delivery| {
            for sample in delivery.samples {
                carried.packets += f64::from(sample.weight);
                carried.bits += 8.0 * f64::from(sample.weight) * f64::from(sample.length);
            }
        };
        decoder.set_clock(now);
        let result = decoder.on_datagram(datagram.at, datagram.port, datagram.bytes, scratch, add);
        let is_export =
            matches!(result, Ok(()) | Err(Refused::NoTemplate | Refused::BadTemplate | Refused::Duplicate));
        self.exports += u64::from(is_export);
        self.last_heard_at = now.mono;
    }

    pub fn on_second(&mut self, now: Mono) {
        self.history.push_back((now, self.carried));
        while self.history.pop_front_if(|(at, _)| now.since(*at) > LONGEST_MEAN).is_some() {}
    }

    pub fn rates(&self, now: Mono) -> Carried {
        let cache = self.decoder.describe(now).filter(|it| it.is_cached);
        let span = cache.map_or(SHORTEST_MEAN, |Description { delay, .. }| SHORTEST_MEAN.max(2 * delay));
        let first = self.history.iter().rfind(|(at, _)| now.since(*at) >= span).or(self.history.front());
        let Some(&(since, before)) = first else { return Carried::default() };
        let seconds = now.since(since).as_secs_f64().max(1.0);
        Carried {
            packets: (self.carried.packets - before.packets) / seconds,
            bits: (self.carried.bits - before.bits) / seconds,
        }
    }

    pub fn problems(&self, now: Mono) -> Vec<Problem> {
        let mut problems = problems::in_counters(&self.reviewed[0], self.decoder.counters());
        // A decoder needs a moment to tell a cache from packet samples.
        let cause =
            self.decoder.known_until(now).err().filter(|_| now.since(self.history[0].0) > SHORTEST_MEAN);
        // An export that cannot be read looks silent too.
        if problems.is_empty() || now.since(self.last_heard_at) > 2 * REVIEW_PERIOD {
            problems.extend(
                cause.and_then(|cause| problems::of_abstention(cause, now.since(self.last_heard_at))),
            );
        }
        problems
    }
}
