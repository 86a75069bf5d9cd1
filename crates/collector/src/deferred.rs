//! Cached flows that came beyond their router's share while the collector was behind.
//!
//! A cache sends in sweeps, and a flood's records may be the last. They are seconds old anyway, so they wait
//! their turn, where samples would be dropped.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;

/// The flows that a cell holds, in 29 MB. A router gets no more than it leaves free, so there is room for the next.
const ROOM: usize = 1 << 18;
/// The samples that are played in one turn, which is about a millisecond of work.
const TURN: usize = 1024;
/// A collector that stays behind for so long drops them after all.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

struct Flow {
    /// From its arrival until it was decoded.
    waited: Range<Mono>,
    from: Mono,
    to: Mono,
    sample: Sample,
    copies: usize,
}

#[derive(Default)]
pub(crate) struct Deferred {
    /// By the router's place. None is empty.
    queues: BTreeMap<usize, VecDeque<Flow>>,
    pub(crate) flows: usize,
    next: usize,
}

impl Deferred {
    pub(crate) fn has_room(&self, router: usize) -> bool {
        self.queues.get(&router).map_or(0, VecDeque::len) + self.flows < ROOM
    }

    pub(crate) fn add(
        &mut self,
        router: usize,
        waited: Range<Mono>,
        &Delivery { from, to, samples, .. }: &Delivery,
    ) {
        for same in samples.chunk_by(Sample::eq) {
            let flow = Flow { waited: waited.clone(), from, to, sample: same[0], copies: same.len() };
            self.queues.entry(router).or_default().push_back(flow);
            self.flows += 1;
        }
    }

    /// Takes what waits of a router that was at the place `from` in `old`.
    pub(crate) fn take_router(&mut self, router: usize, old: &mut Self, from: usize) {
        if let Some(queue) = old.queues.remove(&from) {
            (self.flows, old.flows) = (self.flows + queue.len(), old.flows - queue.len());
            self.queues.insert(router, queue);
        }
    }

    /// Gives the next router its turn. Each flow is given an arrival that leaves out its wait here, or a flood at
    /// the end of each sweep would always seem to be over. Gives the router if any of its flows were dropped.
    pub(crate) fn play(
        &mut self,
        now: Mono,
        mut deliver: impl FnMut(usize, &Delivery, Mono),
    ) -> Option<usize> {
        let (&router, _) = self.queues.range(self.next..).chain(&self.queues).next()?;
        let mut has_dropped = false;
        let (mut queue, mut samples, mut played) =
            (self.queues.remove(&router).unwrap_or_default(), Vec::new(), 0);
        while played < TURN
            && let Some(Flow { waited, from, to, sample, copies }) = queue.pop_front()
        {
            self.flows -= 1;
            if now.since(waited.end) <= LONGEST_WAIT {
                samples.clear();
                samples.resize(copies, sample);
                deliver(
                    router,
                    &Delivery { from, to, samples: &samples, is_slow: true },
                    waited.start + now.since(waited.end),
                );
                played += copies;
            } else {
                has_dropped = true;
            }
        }
        self.queues.extend((!queue.is_empty()).then_some((router, queue)));
        self.next = router + 1;
        has_dropped.then_some(router)
    }
}
