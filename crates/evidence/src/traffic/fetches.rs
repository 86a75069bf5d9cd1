//! Fetches the senders' statements, one at a time from each, the newest first.
//!
//! A server keeps nothing of this across a restart. It then fetches all that the senders still hold.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::keys::Sender;
use floodwatch_model::time::{Mono, Now};
use rustc_hash::FxHashSet;

use super::busiest::Busiest;
use super::sums::{Row, Statement, Sums};
use super::wire::{Ask, Content, HOST_PARTS, Head, PARTS_AT_ONCE, Part, most_customer_parts};
use super::{HELD_STEPS, STEP_MS};
use crate::profile::RouterSet;
use crate::subscriber::Senders;
use crate::wire::{Item, greeting_period};

/// Parts are asked for again after this long without one, and the time of a few datagrams.
const PATIENCE: Duration = Duration::from_millis(500);
/// After so many tries in vain, the twin has its turn.
const TRIES: u8 = 4;

type Key = (u64, RouterSet);

#[derive(Default)]
pub struct Fetches {
    sources: BTreeMap<Sender, Source>,
    /// What is being fetched, so that the twin is not asked too.
    under_way: FxHashSet<Key>,
    sums: Sums,
    /// Until the disk takes them.
    unsaved: BTreeMap<u64, Row>,
}

#[derive(Default)]
struct Source {
    heard_at: Mono,
    /// The first step that it has not closed.
    closed_until: u64,
    /// The next one is at the back.
    wanted: VecDeque<Key>,
    fetch: Option<Fetch>,
}

struct Fetch {
    key: Key,
    head: Option<Head>,
    parts: BTreeMap<u16, Content>,
    asked: Range<u16>,
    moved_at: Mono,
    tries: u8,
}

impl Fetches {
    /// Call it for every datagram. It returns what that sender is to be asked.
    pub fn on_items(&mut self, now: Now, sender: Sender, items: Vec<Item>, senders: &Senders) -> Option<Ask> {
        let source = self.sources.entry(sender).or_default();
        source.heard_at = now.mono;
        for item in items {
            match item {
                Item::ClosedSteps(steps) => source.on_closed(now, steps, senders.sets_of(sender)),
                Item::Statement(part) => source.fetch.iter_mut().for_each(|it| it.on_part(now.mono, &part)),
                _ => {}
            }
        }
        self.advance(now.mono, sender, senders)
    }

    /// Call it twice a second or so.
    pub fn review(&mut self, now: Now, senders: &Senders) -> Vec<(Sender, Ask)> {
        let servers = senders.topology.servers().len();
        self.sources.retain(|&sender, source| {
            let is_up =
                now.mono.since(source.heard_at) < 3 * greeting_period(senders.pages_per_s(sender), servers);
            source.fetch.iter().filter(|_| !is_up).for_each(|fetch| _ = self.under_way.remove(&fetch.key));
            is_up
        });
        let busy = self.sources.iter().filter(|(_, it)| it.fetch.is_some() || !it.wanted.is_empty());
        let busy = Vec::from_iter(busy.map(|(&sender, _)| sender));
        let asks =
            busy.into_iter().filter_map(|it| Some((it, self.advance(now.mono, it, senders)?))).collect();
        let is_owed = |sums: &Sums, step: u64| {
            let owes = |(&sender, source): (&Sender, &Source)| {
                let mut open = senders.sets_of(sender).filter(|&set| !sums.has(step, set));
                open.any(|set| source.closed_until <= step || source.is_to_fetch((step, set)))
            };
            !sums.is_complete(step, senders) && self.sources.iter().any(owes)
        };
        self.unsaved.extend(self.sums.settle(now, senders, is_owed));
        while self.unsaved.len() > HELD_STEPS as usize && self.unsaved.pop_first().is_some() {}
        asks
    }

    fn advance(&mut self, now: Mono, sender: Sender, senders: &Senders) -> Option<Ask> {
        let (source, pages_per_s) = (self.sources.get_mut(&sender)?, senders.pages_per_s(sender));
        let ask = |fetch: &Fetch| Ask {
            step: fetch.key.0,
            set: fetch.key.1,
            is_only_set: senders.sets_of(sender).nth(1).is_none(),
            parts: fetch.asked.clone(),
        };
        let mut failed = None;
        if let Some(mut fetch) = source.fetch.take() {
            let is_sound = |head: &Head| {
                (1..=senders.size_of(fetch.key.1)).contains(&head.routers)
                    && head.first_router.is_some_and(|router| senders.set_around(router) == fetch.key.1)
                    && (0.0..=head.routers as f32).contains(&head.heard)
                    && usize::from(head.parts) <= 1 + most_customer_parts(pages_per_s) + HOST_PARTS
            };
            let is_late = now.since(fetch.moved_at) >= PATIENCE + Duration::from_secs_f64(8.0 / pages_per_s);
            match (fetch.head, fetch.first_missing()) {
                (Some(head), _) if !is_sound(&head) || !self.sums.wants(fetch.key, &head, senders) => {}
                (Some(head), None) => {
                    let parts = std::mem::take(&mut fetch.parts).into_values().collect();
                    self.sums.on_statement(now, fetch.key, Statement { head, parts }, senders);
                }
                _ if is_late && fetch.tries >= TRIES => failed = Some(fetch.key),
                (_, missing) => {
                    let first = missing.unwrap_or(0);
                    let is_due = is_late || fetch.parts.contains_key(&(fetch.asked.end - 1));
                    if is_due {
                        let end = fetch.head.map_or(1, |head| head.parts.min(first + PARTS_AT_ONCE));
                        let last =
                            (first..end).rfind(|place| !fetch.parts.contains_key(place)).unwrap_or(first);
                        (fetch.asked, fetch.moved_at, fetch.tries) = (first..last + 1, now, fetch.tries + 1);
                    }
                    return Some(ask(source.fetch.insert(fetch))).filter(|_| is_due);
                }
            }
            self.under_way.remove(&fetch.key);
        }
        source.wanted.retain(|&(step, set)| !self.sums.has(step, set));
        let next = source.wanted.iter().rposition(|key| !self.under_way.contains(key));
        let next = next.and_then(|place| source.wanted.remove(place));
        failed.into_iter().for_each(|key| source.wanted.push_front(key));
        let key = next?;
        self.under_way.insert(key);
        let fetch = Fetch { key, head: None, parts: BTreeMap::new(), asked: 0..1, moved_at: now, tries: 1 };
        Some(ask(source.fetch.insert(fetch)))
    }

    /// Call it when routers have come, gone or changed their collectors. Otherwise one could count in two sets.
    pub fn begin_anew(&mut self) {
        let sums = Sums::showing(self.busiest());
        *self = Self { sums, unsaved: std::mem::take(&mut self.unsaved), ..Self::default() };
    }

    pub fn take_unsaved(&mut self) -> Option<(u64, Row)> {
        self.unsaved.pop_last()
    }

    pub fn busiest(&self) -> Arc<Busiest> {
        self.sums.busiest.clone()
    }
}

impl Source {
    fn on_closed(&mut self, now: Now, steps: Range<u64>, sets: impl Iterator<Item = RouterSet>) {
        // Its clock may be a little ahead, and it counts the step in which it started as closed.
        let present = now.wall.0 / STEP_MS;
        let (oldest, end) = (present.saturating_sub(HELD_STEPS - 1), steps.end.min(present + 1));
        let known = if self.closed_until <= present + 1 { self.closed_until } else { 0 };
        let sets = Vec::from_iter(sets);
        self.wanted.retain(|&(step, _)| (oldest..=present).contains(&step));
        for step in steps.start.max(oldest).max(known)..end {
            self.wanted.extend(sets.iter().map(|&set| (step, set)));
        }
        self.closed_until = known.max(end);
    }

    fn is_to_fetch(&self, key: Key) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.key == key) || self.wanted.contains(&key)
    }
}

impl Fetch {
    fn on_part(&mut self, now: Mono, &Part { step, set, place, ref content }: &Part) {
        if (step, set) != self.key || !self.asked.contains(&place) || self.parts.contains_key(&place) {
            return;
        }
        match (place, content) {
            (0, Content::Head(head)) => self.head = Some(*head),
            (0, _) => return,
            _ => {}
        }
        self.parts.insert(place, content.clone());
        (self.moved_at, self.tries) = (now, 0);
    }

    fn first_missing(&self) -> Option<u16> {
        (self.asked.start..self.head?.parts).find(|place| !self.parts.contains_key(place))
    }
}
