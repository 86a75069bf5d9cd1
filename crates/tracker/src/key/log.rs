//! A key's samples, from their arrival until they are learned or a track takes them.

use super::ring::{Both, Ring};
use crate::intake::Entry;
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
    unusual: Option<Box<Unusual>>,
    /// These are also in the order of time, to within [`PROMPT_MS`].
    prompt: Ring,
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
        self.prompt.len() + self.unusual.as_ref().map_or(0, |it| it.late.len())
    }

    /// So many of the cell's routers may be `liars`.
    #[inline(always)]
    pub fn push(
        &mut self,
        entry: &Entry,
        key_length: u8,
        is_late: bool,
        liars: usize,
        room: &mut MemoryQuota,
    ) {
        room.hold_entry(entry.router);
        let ring = if is_late { &mut self.unusual.get_or_insert_default().late } else { &mut self.prompt };
        ring.push(entry, key_length, &mut room.spare_chunks);
        if let Some(Unusual { counts: Some(counts), .. }) = self.unusual.as_deref_mut() {
            counts.add(entry.router);
        } else if self.prompt.len().is_multiple_of(RECOUNTED_EVERY)
            && self.prompt.len() >= LONG_LOG
            && !is_late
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
        Both([self.prompt.iter(), self.late().iter()])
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
        Both([self.prompt.range(skipped..self.prompt.len()), self.late().iter()])
    }

    /// Takes out the samples that `take` accepts.
    pub fn take(&mut self, room: &mut MemoryQuota, take: impl FnMut(&Entry) -> bool) {
        self.take_among(Ms::MAX, room, take);
    }

    /// Takes out the samples that are no longer needed to find a flood. Those of a router whose
    /// watermark stands still are taken too in the end.
    #[inline(always)]
    pub fn take_learnable(
        &mut self,
        now: Ms,
        learnable_until: impl Fn(RouterIndex) -> Ms,
        room: &mut MemoryQuota,
        mut learn: impl FnMut(&Entry),
    ) {
        self.take_among(
            now - LONGEST_WINDOW_MS,
            room,
            #[inline(always)]
            |entry| {
                let is_learnable = entry.at <= learnable_until(entry.router)
                    || entry.at <= now - LATEST_MS - LONGEST_WINDOW_MS;
                if is_learnable {
                    learn(entry);
                }
                is_learnable
            },
        );
    }

    /// Looks at the first prompt samples, as long as they are from up to `until`, and at all late ones.
    #[inline(always)]
    fn take_among(&mut self, until: Ms, room: &mut MemoryQuota, mut take: impl FnMut(&Entry) -> bool) {
        let Self { unusual, prompt } = self;
        let (late, mut counts) = unusual.as_deref_mut().map(|it| (&mut it.late, it.counts.take())).unzip();
        let mut spare = std::mem::take(&mut room.spare_chunks);
        for (ring, until) in [(&mut *prompt, until)].into_iter().chain(late.map(|late| (late, Ms::MAX))) {
            ring.take(
                until,
                &mut spare,
                #[inline(always)]
                |entry| {
                    let is_taken = take(entry);
                    if is_taken {
                        room.release_entry(entry.router);
                        counts.iter_mut().flatten().for_each(|counts| counts.remove(entry.router));
                    }
                    is_taken
                },
            );
        }
        room.spare_chunks = spare;
        if let Some(unusual) = unusual {
            unusual.counts = counts.flatten().filter(|_| prompt.len() >= LONG_LOG);
        }
        self.unusual.take_if(|it| it.late.is_empty() && it.counts.is_none());
    }
}
