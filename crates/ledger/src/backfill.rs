//! Fills the gaps in our history from peers: those left by a jump to a checkpoint, by damage, or by a full disk.
//!
//! A gap is filled from its end backwards, because the hash of its last slot vouches for all before it.
//! Several pages are asked for at once, and wait here until the one above them has come. As in TCP Vegas, the
//! bytes asked for grow while pages come as fast as ever, and shrink when they start to queue. So a copy fills
//! a link of any speed without holding up the votes on it.
//!
//! If no peer has a gap's last slot, nothing vouches for those below. Each peer then offers the last one that it has
//! there, and the copy goes on from that *foothold*, on the peer's word.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use floodwatch_model::names::ServerName;
use floodwatch_model::time::Mono;

use crate::durable::PAGE_BYTES;
use crate::gaps::{Gap, Gaps};
use crate::slot::{Link, Slot};

/// The bytes that may be asked for or held at once.
const MIN_WINDOW: usize = 32 << 10;
const MAX_WINDOW: usize = 8 << 20;
/// A little under a full page, so that few requests are cut short.
const MAX_REQUEST: usize = PAGE_BYTES * 3 / 4;
const MAX_PAGES: usize = MAX_WINDOW / MAX_REQUEST;
/// How much later than its sender's quickest one a page may come, before we ask for less.
const MAX_QUEUE: Duration = Duration::from_millis(20);
/// The least time to wait for a page, and the rest for a gap that no peer could fill.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum State {
    Asked(ServerName, Mono),
    Unasked(Mono),
    Held(Vec<Slot>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Page {
    first: u64,
    /// Which source was asked first.
    turn: usize,
    /// Each peer that lacked it, or did not answer, counts once.
    failures: usize,
    /// Every source has failed.
    is_stuck: bool,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Backfill {
    /// By the number of their last slot.
    pages: BTreeMap<u64, Page>,
    /// The highest that was offered since the last write.
    foothold: Option<Slot>,
    window: usize,
    /// The mean of the last page.
    slot_bytes: usize,
    quickest: BTreeMap<ServerName, Duration>,
    latest: Duration,
    turn: usize,
}

impl Default for Backfill {
    fn default() -> Self {
        let (pages, foothold, quickest) = Default::default();
        Self {
            pages,
            foothold,
            window: MIN_WINDOW,
            slot_bytes: MIN_WINDOW,
            quickest,
            latest: Duration::ZERO,
            turn: 0,
        }
    }
}

/// Our history below a gap is not the one that the chain continues. It has the number where they differ.
pub struct Contradiction(pub u64);

/// Asks a peer for the slots from `first` to `last`.
pub struct Request {
    pub source: ServerName,
    pub first: u64,
    pub last: u64,
}

impl Backfill {
    pub fn is_idle(&self) -> bool {
        self.pages.is_empty()
    }

    fn patience(&self) -> Duration {
        PATIENCE.max(4 * self.latest)
    }

    /// Call it for the last slot of any page that comes.
    pub fn on_offer(&mut self, slot: &Slot, gaps: &[Gap]) {
        let is_stuck = |gap: &Gap| self.pages.get(&gap.last.number).is_some_and(|page| page.is_stuck);
        let is_needed =
            gaps.iter().any(|gap| (gap.first..gap.last.number).contains(&slot.number()) && is_stuck(gap));
        if is_needed && self.foothold.as_ref().is_none_or(|other| other.number() < slot.number()) {
            self.foothold = Some(slot.clone());
        }
    }

    pub fn on_page(&mut self, from: &ServerName, last: u64, mut slots: Vec<Slot>, now: Mono) {
        let patience = self.patience();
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
        let bytes: usize = slots.iter().map(|slot| slot.bytes().len()).sum();
        self.slot_bytes = bytes / slots.len();
        // Only a pause, at either end, lets a request outlast our patience. Such a time says nothing about the link.
        if source == from && now.since(*asked) <= patience {
            self.latest = now.since(*asked);
            let quickest = self.quickest.entry(from.clone()).or_insert(self.latest);
            *quickest = self.latest.min(*quickest);
            let is_queued = self.latest > *quickest + MAX_QUEUE;
            let window =
                if is_queued { self.window.saturating_sub(bytes / 2) } else { self.window + bytes / 2 };
            self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        }
        (page.first, page.state) = (slots[0].number(), State::Held(slots));
    }

    /// About a page of slots that the chain vouches for. Their gaps shrink, so they must go in the next write.
    pub fn take_slots(&mut self, gaps: &mut Gaps, now: Mono) -> Result<Vec<Slot>, Contradiction> {
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < MAX_REQUEST {
            let ends = gaps.as_slice().iter().map(|gap| gap.last);
            let Some(slots) = ends.rev().find_map(|last| {
                gaps.spare(last).map(|spare| vec![spare]).or_else(|| self.take_page(last, now))
            }) else {
                break;
            };
            if let Some(slot) = slots.iter().find(|slot| gaps.contradicts(slot.prev())) {
                return Err(Contradiction(slot.prev().number));
            }
            gaps.shrink(slots[slots.len() - 1].link(), slots[0].prev());
            bytes += slots.iter().map(|slot| slot.bytes().len()).sum::<usize>();
            taken.extend(slots);
        }
        if let Some(slot) = self.foothold.take().filter(|slot| gaps.split(slot)) {
            // What was asked for reached down past it.
            self.pages.retain(|last, page| !(page.first..=*last).contains(&slot.number()));
            taken.push(slot);
        }
        Ok(taken)
    }

    fn take_page(&mut self, last: Link, now: Mono) -> Option<Vec<Slot>> {
        let page = self.pages.get_mut(&last.number)?;
        let State::Held(slots) = &mut page.state else { return None };
        if slots.last().map(Slot::link) != Some(last) {
            page.fail(now);
            return None;
        }
        let slots = mem::take(slots);
        self.pages.remove(&last.number);
        Some(slots)
    }

    /// `sources` come with how many slots each lacks. The latest gap comes first, since readers want it most.
    pub fn take_requests(
        &mut self,
        gaps: &[Gap],
        mut sources: Vec<(u64, &ServerName)>,
        now: Mono,
    ) -> Vec<Request> {
        if gaps.is_empty() {
            *self = Self::default();
        }
        sources.sort();
        let Some(&(least, _)) = sources.first() else { return Vec::new() };
        let fullest = sources.partition_point(|(missing, _)| *missing == least);
        let request_bytes = MAX_REQUEST.min(self.window / 4).max(self.slot_bytes);
        let (span, mut room) =
            ((request_bytes / self.slot_bytes) as u64, self.window.div_ceil(request_bytes));
        let (mut requests, mut before) = (Vec::new(), mem::take(&mut self.pages));
        for gap in gaps.iter().rev() {
            let mut last = gap.last.number;
            while last >= gap.first && (room > 0 || before.contains_key(&last)) {
                let below = before.range(..last).next_back().map_or(0, |(other, _)| *other);
                let mut page = before.remove(&last).unwrap_or_else(|| {
                    self.turn = (self.turn + 1) % fullest;
                    let first = gap.first.max(below.max(last.saturating_sub(span)) + 1);
                    Page { first, turn: self.turn, failures: 0, is_stuck: false, state: State::Unasked(now) }
                });
                if matches!(page.state, State::Asked(_, at) if now.since(at) > self.patience()) {
                    page.fail(now);
                    self.window = MIN_WINDOW.max(self.window / 2);
                }
                if matches!(&page.state, State::Asked(asked, _) if sources.iter().all(|(_, source)| *source != asked))
                {
                    page.state = State::Unasked(now);
                }
                let is_stuck = page.failures >= sources.len();
                page.is_stuck = is_stuck && !matches!(page.state, State::Held(_));
                if matches!(page.state, State::Unasked(at) if !is_stuck || now.since(at) >= PATIENCE) {
                    let source = sources[(page.turn + page.failures) % sources.len()].1.clone();
                    page.state = State::Asked(source.clone(), now);
                    requests.push(Request { source, first: page.first, last });
                }
                let next = page.first - 1;
                self.pages.insert(last, page);
                // A page that nobody has keeps no other gap waiting, and what lies below it needs a foothold.
                if is_stuck {
                    before.retain(|other, _| !(gap.first..last).contains(other));
                    break;
                }
                (room, last) = (room.saturating_sub(1), next);
            }
        }
        // Pages below a stretch that there was no room to ask for.
        before.retain(|last, _| gaps.iter().any(|gap| (gap.first..=gap.last.number).contains(last)));
        self.pages.extend(before.into_iter().rev().take(MAX_PAGES));
        requests
    }
}

impl Page {
    fn fail(&mut self, now: Mono) {
        (self.failures, self.state) = (self.failures + 1, State::Unasked(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_waited_out_a_pause_delays_no_retry() {
        let (source, at) = ("a".parse::<ServerName>().unwrap(), |s| Mono(Duration::from_secs(s)));
        let first = Slot::after(Link::default(), None, &[]);
        let second = Slot::after(first.link(), None, &[]);
        let (mut backfill, mut gaps) = (Backfill::default(), Gaps::default());
        gaps.add(Gap { first: 1, last: second.link() });
        assert_eq!(backfill.take_requests(gaps.as_slice(), vec![(0, &source)], at(0)).len(), 1);
        backfill.on_page(&source, 2, vec![second], at(3600));
        assert!(backfill.take_slots(&mut gaps, at(3600)).is_ok_and(|slots| slots.len() == 1));
        // The request for the first slot is lost.
        let asked = [3600, 3602, 3603]
            .map(|s| backfill.take_requests(gaps.as_slice(), vec![(0, &source)], at(s)).len());
        assert_eq!(asked, [1, 0, 1]);
    }
}
