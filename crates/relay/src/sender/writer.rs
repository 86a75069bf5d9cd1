//! Turns a stream's events into records: for the log, from which pages are sent, and for the ring.

use floodwatch_model::names::VantageId;
use floodwatch_stream::time::{LONG_AGO, Ms};
use floodwatch_stream::{Event, Summary, Survivor, Told};

use super::Statistics;
use super::marks::Marks;
use super::recurrence::Recurrence;
use super::shedding::Shedding;
use super::spool::{Keep, Spool};
use super::thinning::Thinner;
use crate::log::Log;
use crate::{QUIET_SUMMARY_MS, record};

pub struct Writer {
    /// Sorted.
    pub routers: Vec<VantageId>,
    /// For each router, in the ring and in the log.
    untold: Vec<[Untold; 2]>,
    /// A delivery with no kept sample is written only if its router has had none written for this long.
    pub quiet_ms: Ms,
    pub recurrence: Recurrence,
    pub shedding: Shedding,
    pub marks: Marks,
    pub records: Records,
    kept: Vec<Survivor>,
}

/// Where records go, and what counts them.
pub struct Records {
    pub log: Log,
    pub spool: Spool,
    pub thinner: Thinner,
    pub statistics: Statistics,
}

/// When a router's last delivery was written, and the packets of those that were left out since.
#[derive(Clone, Copy)]
struct Untold {
    told_at: Ms,
    packets: f32,
}

impl Writer {
    /// New records may take `bytes_per_s`.
    pub fn new(routers: Vec<VantageId>, bytes_per_s: f64, log: Log, boot: u64, seed: u64) -> Self {
        let thinner = Thinner::new(bytes_per_s, routers.len(), seed);
        Self {
            untold: vec![[Untold { told_at: LONG_AGO, packets: 0.0 }; 2]; routers.len()],
            quiet_ms: QUIET_SUMMARY_MS,
            recurrence: Recurrence::new(seed),
            shedding: Shedding::new(routers.len(), seed),
            marks: Marks::new(bytes_per_s, routers.len()),
            records: Records { log, spool: Spool::new(boot), thinner, statistics: Statistics::default() },
            kept: Vec::new(),
            routers,
        }
    }

    #[inline]
    pub fn write(
        &mut self,
        at: Ms,
        Told { router, event, .. }: Told,
        samples: &[Survivor],
        keep: &mut impl Keep,
    ) {
        match event {
            Event::Delivery { summary, is_link_cold } => {
                self.kept.clear();
                self.kept.extend_from_slice(samples);
                self.write_delivery(at, router, summary, is_link_cold, keep);
            }
            Event::Coverage(coverage) => self.marks.on_coverage(router, coverage),
            Event::Grown => {
                record::write_grown(at, self.routers[router], |it| self.records.push(at, it, keep))
            }
        }
    }

    /// Its samples are in `kept`.
    #[inline]
    fn write_delivery(
        &mut self,
        at: Ms,
        router: usize,
        summary: Summary,
        is_link_cold: bool,
        keep: &mut impl Keep,
    ) {
        let Self { records, kept, shedding, .. } = self;
        let (vantage, [in_ring, in_log], offered) =
            (self.routers[router], &mut self.untold[router], kept.len());
        let summary = summary.coarser(records.thinner.thin(router, kept));
        records.statistics.samples += kept.len() as u64;
        records.statistics.thinned += (offered - kept.len()) as u64;
        let write = |untold: &mut Untold, summary, kept: &[Survivor], emit: &mut dyn FnMut(&[u8])| {
            let summary = untold.tell(at, self.quiet_ms, summary, kept);
            summary
                .into_iter()
                .for_each(|it| record::write_delivery(at, vantage, it, is_link_cold, kept, &mut *emit));
        };
        if shedding.is_on() {
            write(in_ring, summary, kept, &mut |record| records.push_to_ring(at, record, keep));
            shedding.thin(kept);
            write(in_log, summary, kept, &mut |record| records.log.push(at, record));
        } else {
            write(in_ring, summary, kept, &mut |record| records.push(at, record, keep));
        }
        self.recurrence.note(at, kept);
    }

    /// Ends a turn.
    pub fn poll(&mut self, now: Ms, keep: &mut impl Keep) {
        self.marks.poll(now, &self.routers, |record| self.records.push(now, record, keep));
        self.records.spool.poll(now, keep);
    }
}

impl Records {
    #[inline]
    fn push(&mut self, at: Ms, record: &[u8], keep: &mut impl Keep) {
        self.log.push(at, record);
        self.push_to_ring(at, record, keep);
    }

    #[inline]
    fn push_to_ring(&mut self, at: Ms, record: &[u8], keep: &mut impl Keep) {
        self.spool.push(at, record, keep);
        self.thinner.on_written(record.len());
        self.statistics.record_bytes += record.len() as u64;
    }
}

impl Untold {
    /// The summary to write, unless the delivery can be left out.
    #[inline]
    fn tell(&mut self, at: Ms, quiet_ms: Ms, summary: Summary, samples: &[Survivor]) -> Option<Summary> {
        self.packets += summary.packets;
        (!samples.is_empty() || at >= self.told_at + quiet_ms).then(|| {
            self.told_at = at;
            Summary { packets: std::mem::take(&mut self.packets), ..summary }
        })
    }
}
