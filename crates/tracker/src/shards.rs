//! A cell's shards. Each /16 or /32 belongs to one, so all routers' samples of a victim meet and trimming stays exact.
//!
//! In calm one thread polls them in turn. In a storm they are polled side by side, in short slices, until the slowest
//! has had one. Nothing that they are lent changes meanwhile, so they need no lock.

use crate::prefix::Prefix;
use crate::report::Reporter;
use crate::room::MemoryQuota;
use crate::shard::{Context, Shard};

/// Waking other threads is worth it if they can take this many samples' worth of work off the busiest shard's.
const SHARED_WORK: usize = 8192;
/// A slice is this part of a poll's work. A new flood waits for the slowest shard twice, and that one may share its core.
const SLICES: usize = 8;

/// Does a slice of one shard's work, and says whether more is due.
pub type Job<'a> = Box<dyn FnMut() -> bool + Send + 'a>;
/// Runs each job at least once, on any threads. A thread that would only wait for the others may run its job again.
pub type Spread = fn(Vec<Job>);

pub struct Shards {
    pub all: Vec<Shard>,
    pub spread: Option<Spread>,
}

impl Shards {
    pub fn new(count: usize, memory_bytes: usize, seed: u64) -> Self {
        let all = (0..count).map(|_| Shard::new(memory_bytes, count, seed)).collect();
        Self { all, spread: None }
    }

    /// Multiples of the golden ratio divide any run of neighbouring blocks evenly.
    #[inline]
    fn place_of(&self, prefix: Prefix) -> usize {
        let number = (prefix.first() >> if prefix.is_v4() { 16 } else { 96 }) as u32;
        ((u64::from(number.wrapping_mul(0x9e37_79b9)) * self.all.len() as u64) >> 32) as usize
    }

    /// The one that has the prefix's first address.
    #[inline]
    pub fn of(&self, prefix: Prefix) -> &Shard {
        &self.all[self.place_of(prefix)]
    }

    #[inline]
    pub fn of_mut(&mut self, prefix: Prefix) -> &mut Shard {
        let place = self.place_of(prefix);
        &mut self.all[place]
    }

    /// Those that may have any of its addresses.
    pub fn across(&mut self, prefix: Prefix) -> &mut [Shard] {
        let place = self.place_of(prefix);
        if prefix.widest_block().contains(prefix) { &mut self.all[place..=place] } else { &mut self.all }
    }

    /// Counts the samples that have been handed to them.
    pub fn flush(&mut self, context: Context) {
        let Some(spread) = self.spread_for(|shard| 2 * shard.inbox.len()) else {
            return self.all.iter_mut().for_each(|shard| shard.flush(context));
        };
        let jobs = self.all.iter_mut().map(|shard| {
            Box::new(move || {
                shard.flush(context);
                false
            }) as _
        });
        spread(jobs.collect());
    }

    /// None unless other threads would be worth waking for that work.
    fn spread_for(&self, work: impl Fn(&Shard) -> usize) -> Option<Spread> {
        let each = || self.all.iter().map(&work);
        self.spread.filter(|_| each().sum::<usize>() >= SHARED_WORK + each().max().unwrap_or(0))
    }

    /// As [`Shard::poll`].
    pub fn poll(&mut self, context: Context, reporter: &mut Reporter) -> usize {
        let work = self.poll_each(context, reporter);
        for notice in Vec::from_iter(self.all.iter_mut().flat_map(|shard| shard.edges.sent.drain(..))) {
            self.of_mut(Prefix::host(notice.address)).edges.receive(context.now, notice);
        }
        work
    }

    fn poll_each(&mut self, context: Context, reporter: &mut Reporter) -> usize {
        if self.all.len() > 1 {
            MemoryQuota::compare_notes(&mut Vec::from_iter(self.all.iter_mut().map(|shard| &mut shard.room)));
        }
        let Some(spread) = self.spread_for(Shard::likely_work) else {
            return self.all.iter_mut().map(|shard| shard.poll(context, 1, reporter)).sum();
        };
        let mut outcomes = vec![(0, Vec::new()); self.all.len()];
        let jobs = self.all.iter_mut().zip(&mut outcomes).map(|(shard, (work, reports))| {
            let (Reporter { cell, clock, versions, has_old_baselines, .. }, mut ids) =
                (&*reporter, reporter.ids.clone());
            Box::new(move || {
                let (ids, emit) = (&mut ids, &mut |report| reports.push(report));
                *work += shard.poll(
                    context,
                    SLICES,
                    &mut Reporter {
                        cell: *cell,
                        clock: *clock,
                        versions: *versions,
                        has_old_baselines: *has_old_baselines,
                        ids,
                        emit,
                    },
                );
                shard.has_backlog(context.now)
            }) as _
        });
        spread(jobs.collect());
        let work = outcomes.iter().map(|&(work, _)| work).sum();
        outcomes.into_iter().flat_map(|(_, reports)| reports).for_each(&mut reporter.emit);
        work
    }
}
