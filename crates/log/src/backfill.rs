//! Fills the gaps in our history from peers: those left by a jump to a checkpoint, by damage, or by a full disk.
//!
//! A gap is filled from its end backwards, because the hash of its last slot vouches for all before it.
//! Several pages are asked for at once, and wait here until the one above them has come. Their number
//! grows while they come as fast as ever, and shrinks when they start to queue, so that a copy fills a link
//! without holding up the votes on it.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;

use crate::durable::PAGE_BYTES;
use crate::gaps::{Gap, Gaps};
use crate::slot::Slot;

const MAX_WINDOW: usize = 32;
/// How much later than the quickest one a page may come, before we ask for fewer at once.
const MAX_QUEUE: Duration = Duration::from_millis(20);
/// The least time to wait for a page, and the rest for a gap that no peer could fill.
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_SPAN: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum State {
    Asked(ServerName, Mono),
    Refused(Mono),
    Held(Vec<Slot>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Page {
    first: u64,
    /// Each peer that lacked it, or did not answer, counts once.
    failures: usize,
    state: State,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backfill {
    /// By the number of their last slot.
    pages: BTreeMap<u64, Page>,
    /// Besides the page at the end of the gap.
    window: usize,
    /// How many slots to ask for at once.
    span: Option<u64>,
    quickest: Option<Duration>,
    latest: Duration,
    turn: usize,
}

/// Our history below a gap is not the one that the chain continues. It has the number where they differ.
pub struct Contradiction(pub u64);

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn on_page(&mut self, from: &ServerName, last: u64, mut slots: Vec<Slot>, now: Mono) {
        let Some(page) = self.pages.get_mut(&last) else { return };
        let State::Asked(source, asked) = &page.state else { return };
        slots.retain(|slot| slot.number() >= page.first);
        let is_chained = slots.windows(2).all(|pair| pair[1].prev() == pair[0].link());
        if !is_chained || slots.last().map(Slot::number) != Some(last) {
            if source == from {
                page.fail(now);
            }
            return;
        }
        self.latest = now.since(*asked);
        let bytes: usize = slots.iter().map(|slot| slot.bytes().len()).sum();
        // A short page comes sooner, and says nothing about the queue.
        if bytes >= PAGE_BYTES / 4 {
            let quickest = *self.quickest.insert(self.latest.min(self.quickest.unwrap_or(Duration::MAX)));
            let is_queued = self.latest > quickest + MAX_QUEUE;
            self.window =
                if is_queued { self.window.saturating_sub(1) } else { MAX_WINDOW.min(self.window + 1) };
        }
        self.span = Some((slots.len() * (PAGE_BYTES * 3 / 4) / bytes).max(1) as u64);
        (page.first, page.state) = (slots[0].number(), State::Held(slots));
    }

    /// A page that the chain vouches for. Its gap shrinks, so it must go in the next write.
    pub fn take_page(&mut self, gaps: &mut Gaps, now: Mono) -> Result<Vec<Slot>, Contradiction> {
        for Gap { last, .. } in gaps.as_slice().to_vec() {
            if let Some(spare) = gaps.spare(last) {
                gaps.shrink(last, spare.prev());
                return Ok(vec![spare]);
            }
            let Some(page) = self.pages.get_mut(&last.number) else { continue };
            let State::Held(slots) = &mut page.state else { continue };
            if slots.last().map(Slot::link) != Some(last) {
                page.fail(now);
                continue;
            }
            if let Some(slot) = slots.iter().find(|slot| gaps.contradicts(slot.prev())) {
                return Err(Contradiction(slot.prev().number));
            }
            let slots = std::mem::take(slots);
            self.pages.remove(&last.number);
            gaps.shrink(last, slots[0].prev());
            return Ok(slots);
        }
        Ok(Vec::new())
    }

    /// Whom to ask for which slots now. The latest gap comes first, since readers want it most.
    pub fn take_requests(
        &mut self,
        gaps: &[Gap],
        sources: &[&ServerName],
        now: Mono,
    ) -> Vec<(ServerName, u64, u64)> {
        if gaps.is_empty() {
            *self = Self::default();
        }
        if sources.is_empty() {
            return Vec::new();
        }
        let patience = PATIENCE.max(4 * self.latest);
        let (mut requests, mut before) = (Vec::new(), std::mem::take(&mut self.pages));
        let mut room = self.window + 1;
        for gap in gaps.iter().rev() {
            let mut last = gap.last.number;
            while last >= gap.first {
                let floor = before.range(..last).next_back().map_or(0, |(other, _)| other + 1);
                let Some(mut page) = before.remove(&last).or_else(|| {
                    let first = (last + 1).saturating_sub(self.span.unwrap_or(FIRST_SPAN)).max(floor);
                    (room > 0).then(|| Page {
                        first: first.max(gap.first),
                        failures: 0,
                        state: State::Refused(now),
                    })
                }) else {
                    break;
                };
                if matches!(page.state, State::Asked(_, asked) if now.since(asked) > patience) {
                    page.fail(now);
                    self.window /= 2;
                }
                let is_resting = page.failures >= sources.len()
                    && matches!(page.state, State::Refused(at) if now.since(at) < PATIENCE);
                if matches!(page.state, State::Refused(_)) && !is_resting {
                    self.turn = self.turn.wrapping_add(usize::from(page.failures == 0));
                    let source = sources[self.turn.wrapping_add(page.failures) % sources.len()];
                    page.state = State::Asked(source.clone(), now);
                    requests.push((source.clone(), page.first, last));
                }
                // A page that nobody has keeps no other gap waiting, and what lies below it cannot be checked.
                let (is_stuck, next) = (page.failures >= sources.len(), page.first - 1);
                self.pages.insert(last, page);
                if is_stuck {
                    before.retain(|other, _| !(gap.first..last).contains(other));
                    break;
                }
                (room, last) = (room.saturating_sub(1), next);
            }
        }
        // Pages below a hole that there was no room to ask for.
        before.retain(|last, _| gaps.iter().any(|gap| (gap.first..=gap.last.number).contains(last)));
        self.pages.extend(before.into_iter().rev().take(MAX_WINDOW));
        requests
    }
}

impl Page {
    fn fail(&mut self, now: Mono) {
        (self.failures, self.state) = (self.failures + 1, State::Refused(now));
    }
}
