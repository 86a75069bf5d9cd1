//! A key's samples, from their arrival until they are learned or a track takes them.

use super::ring::Ring;
use crate::intake::Entry;
use crate::prefetch::Wanted;
use crate::room::MemoryQuota;
use crate::routers::RouterIndex;
use crate::time::{LATEST_MS, LONGEST_WINDOW_MS, Ms, PROMPT_MS};

/// Liars alone can fill a log with so many prompt samples, and it is then weighed often. So it counts them by router.
const LONG_LOG: usize = 4096;
/// A long log that has more routers than can lie is looked at again after so many samples.
const RECOUNTED_EVERY: usize = 1024;

/// Both lists are in the order of arrival.
#[derive(Default)]
#[repr(C)]
pub struct Log {
    /// These are also in the order of time, to within [`PROMPT_MS`].
    prompt: Ring,
    unusual: Option<Box<Unusual>>,
}

#[derive(Default)]
struct Unusual {
    late: Ring,
    /// None unless the log is long, and all of its routers may be liars.
    counts: Option<RouterCounts>,
}

#[derive(Default)]
struct RouterCounts {
    samples: Vec<u32>,
    /// How many have any.
    routers: usize,
}

impl RouterCounts {
    fn add(&mut self, router: RouterIndex) {
        let place = usize::from(router);
        self.samples.resize(self.samples.len().max(place + 1), 0);
        self.routers += usize::from(self.samples[place] == 0);
        self.samples[place] += 1;
    }

    fn remove(&mut self, router: RouterIndex) {
        self.samples[usize::from(router)] -= 1;
        self.routers -= usize::from(self.samples[usize::from(router)] == 0);
    }
}

impl Log {
    #[inline]
    pub fn len(&self) -> usize {
        self.prompt.len() + self.late().len()
    }

    /// Asks for the memory that the next prompt sample will be written to.
    #[inline]
    pub fn prefetch(&self, wanted: &mut Wanted) {
        self.prompt.prefetch(wanted);
    }

    /// So many of the cell's routers may be `liars`.
    #[inline(always)]
    pub fn push(&mut self, entry: Entry, is_late: bool, liars: usize, room: &mut MemoryQuota) {
        room.hold_entry(entry.router);
        let ring = if is_late { &mut self.unusual.get_or_insert_default().late } else { &mut self.prompt };
        ring.push(entry);
        if let Some(Unusual { counts: Some(counts), .. }) = self.unusual.as_deref_mut() {
            counts.add(entry.router);
        } else if !is_late
            && self.prompt.len() >= LONG_LOG
            && self.prompt.len().is_multiple_of(RECOUNTED_EVERY)
        {
            self.count_few_routers(liars);
        }
    }

    #[cold]
    fn count_few_routers(&mut self, liars: usize) {
        let mut counts = RouterCounts::default();
        let are_few = self.iter().all(|entry| {
            counts.add(entry.router);
            counts.routers <= liars
        });
        if are_few {
            self.unusual.get_or_insert_default().counts = Some(counts);
        }
    }

    /// How many routers have samples in it. None unless it is long, and they have been so few that all may lie.
    pub fn routers(&self) -> Option<usize> {
        Some(self.unusual.as_ref()?.counts.as_ref()?.routers)
    }

    pub fn iter(&self) -> impl Iterator<Item = Entry> + Clone {
        self.prompt.iter().chain(self.late().iter())
    }

    /// The last to arrive, up to so many of each list.
    pub fn latest(&self, count: usize) -> impl Iterator<Item = Entry> {
        self.prompt.iter().rev().take(count).chain(self.late().iter().rev().take(count))
    }

    pub fn prompt(&self) -> &Ring {
        &self.prompt
    }

    #[inline]
    pub fn late(&self) -> &Ring {
        static NONE: Ring = Ring::new();
        self.unusual.as_ref().map_or(&NONE, |it| &it.late)
    }

    /// Every sample from `time` on, and some earlier ones.
    pub fn since(&self, time: Ms) -> impl Iterator<Item = Entry> + Clone {
        // Whatever comes before a sample that is this old is itself too old, wherever the search lands.
        let skipped = self.prompt.count_until(time - PROMPT_MS - 1);
        self.prompt.range(skipped..self.prompt.len()).chain(self.late().iter())
    }

    /// Takes out the samples that `take` accepts.
    pub fn take(&mut self, room: &mut MemoryQuota, take: impl FnMut(&Entry) -> bool) {
        self.take_among(self.prompt.len(), room, take);
    }

    /// Takes out the samples that are no longer needed to find a flood. Those of a router whose
    /// watermark stands still are taken too in the end.
    pub fn take_learnable(
        &mut self,
        now: Ms,
        learnable_until: impl Fn(RouterIndex) -> Ms,
        room: &mut MemoryQuota,
        mut learn: impl FnMut(&Entry),
    ) {
        let old = self.prompt.iter().take_while(|entry| entry.at <= now - LONGEST_WINDOW_MS).count();
        self.take_among(old, room, |entry| {
            let until = learnable_until(entry.router).max(now - LATEST_MS - LONGEST_WINDOW_MS);
            (entry.at <= until).then(|| learn(entry)).is_some()
        });
    }

    /// Looks at so many of the first prompt samples, and at all late ones.
    fn take_among(&mut self, prompt: usize, room: &mut MemoryQuota, mut take: impl FnMut(&Entry) -> bool) {
        let mut counts = self.unusual.as_mut().and_then(|it| it.counts.take());
        let mut release = |router| {
            room.release_entry(router);
            counts.iter_mut().for_each(|counts| counts.remove(router));
        };
        let mut take = |entry: &Entry| take(entry).then(|| release(entry.router)).is_some();
        self.prompt.take(prompt, &mut take);
        if let Some(unusual) = &mut self.unusual {
            unusual.late.take(unusual.late.len(), &mut take);
            unusual.counts = counts.filter(|_| self.prompt.len() >= LONG_LOG);
        }
        self.unusual.take_if(|it| it.late.is_empty() && it.counts.is_none());
    }
}
