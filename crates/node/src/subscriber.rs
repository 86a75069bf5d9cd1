//! One subscriber's stream: every verdict once and in the log's order, and statuses that never step back.
//!
//! The cursor moves only by one entry at a time, and only as that entry is handed out, so there is no gap
//! and no repeat, and no region waits behind another. A status may vouch for a region only when the cursor
//! has passed its newest verdict, and has not passed the end of the feed. Before the one, the status would
//! overtake a verdict; beyond the other, the subscriber has seen more elsewhere than this server knows.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use floodwatch_ledger::Slot;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{LEASE, Mono, TICK};
use floodwatch_model::update::OrderChanges;
use floodwatch_model::verdict::Verdict;
use floodwatch_record::Entry;

use crate::cursor::{Cursor, CursorError, Place, history_until};
use crate::feed::{Feed, Shared};
use crate::publisher::HEARTBEAT;
use crate::recorder::UNREADABLE;
use crate::standing_orders::StandingOrders;
use crate::status::{self, Reason};

/// What a stream does next.
#[derive(Debug)]
pub enum Step {
    /// Send a `verdict` event, with [`Subscriber::cursor`] as its `id`.
    Verdict(Arc<Shared<Verdict>>),
    /// Send a `status` event, in the same way.
    Statuses(Arc<Shared<Statuses>>),
    /// Read a few of the slots that follow this one from the store, and give them to [`Subscriber::on_page`].
    Load { after: u64 },
    /// Wait for a newer feed.
    Wait,
    /// End the stream. The server has turned out to serve another ledger or history than the cursor's.
    Close,
    /// End the stream. The server lacks what comes next, and another may have it.
    Stuck,
}

#[derive(Debug)]
pub struct Subscriber {
    /// The answer that the stream starts from, until a newer feed is published.
    first: Option<Arc<Feed>>,
    stream: Stream,
    /// The orders that its reader was last told of.
    orders: Option<Arc<StandingOrders>>,
}

#[derive(Debug)]
struct Stream {
    /// None until a confirmed feed says where "now" is. An unconfirmed one may be far in the past.
    cursor: Option<Cursor>,
    only: Option<BTreeSet<RegionName>>,
    page: VecDeque<Slot>,
    /// The version of the feed with which the store was last asked in vain.
    starved_at: Option<u64>,
    /// Since when it has been.
    starved_since: Option<Mono>,
    version: u64,
    /// The feed of the last statuses. None if they vouched for less than it does, or there were none.
    vouched: Option<u64>,
    /// When the last statuses were made, or the stream began.
    statuses_sent: Mono,
    is_first: bool,
    /// While it is behind, verdicts and statuses share the link: this counts the bytes still owed to verdicts.
    owed_bytes: usize,
}

impl Subscriber {
    /// `answer` must answer a read that began after the request arrived. That keeps a new stream
    /// from starting behind something that its reader saw elsewhere.
    pub fn new(mut cursor: Option<Cursor>, answer: Arc<Feed>) -> Result<Self, CursorError> {
        let end = answer.cursor().filter(|_| answer.confirmed);
        match cursor.zip(end) {
            Some((own, end)) if own.ledger != end.ledger => return Err(CursorError::OtherLedger),
            Some((own, end)) if own.place > end.place => return Err(CursorError::Ahead),
            _ => {}
        }
        cursor.iter_mut().try_for_each(|cursor| answer.check(cursor))?;
        let stream = Stream {
            cursor: cursor.or(end),
            only: None,
            page: VecDeque::new(),
            starved_at: None,
            starved_since: None,
            version: answer.version,
            vouched: None,
            statuses_sent: answer.made,
            is_first: true,
            owed_bytes: 0,
        };
        Ok(Self { first: Some(answer), stream, orders: None })
    }

    /// Leaves out the verdicts and statuses of all other regions.
    pub fn only(&mut self, regions: BTreeSet<RegionName>) {
        self.stream.only = Some(regions);
    }

    /// The `id` of the event that `step` last returned. None before the stream has a position: send no `id`.
    pub fn cursor(&self) -> Option<Cursor> {
        self.stream.cursor
    }

    /// Answers a [`Step::Load`]. The page is empty if the store does not hold those slots yet.
    pub fn on_page(&mut self, page: Vec<Slot>) {
        let next = self.stream.cursor.map_or(0, |cursor| cursor.place.slot);
        let in_order = page.into_iter().zip(next..).take_while(|(slot, number)| slot.number() == *number);
        self.stream.page = in_order.map(|(slot, _)| slot).collect();
        self.stream.starved_at = self.stream.page.is_empty().then_some(self.stream.version);
    }

    /// `feed` is the newest that was published. Any number may have been skipped.
    pub fn step(&mut self, feed: &Feed) -> Step {
        self.first.take_if(|first| first.version <= feed.version);
        self.stream.step(self.first.as_deref().unwrap_or(feed))
    }

    /// What has become of the orders since the last call. Call it after a [`Step::Statuses`], with the same feed, so
    /// that statuses which confirm any region vouch for the orders too.
    pub fn order_changes(&mut self, feed: &Feed) -> Option<OrderChanges> {
        let feed = Some(self.first.as_deref().unwrap_or(feed)).filter(|feed| feed.confirmed)?;
        feed.tail.orders.tell(&mut self.orders)
    }

    /// The statuses that may be sent at this place in the stream, whether or not any are due.
    pub fn statuses(&self, feed: &Feed) -> Arc<Shared<Statuses>> {
        self.stream.statuses(feed, self.stream.cursor.is_none() || self.stream.cursor == feed.cursor())
    }
}

impl Stream {
    fn step(&mut self, feed: &Feed) -> Step {
        self.version = feed.version;
        let end = feed.cursor();
        if self.cursor.is_none() && feed.confirmed {
            self.cursor = end;
        }
        let is_foreign = self.cursor.map(|own| own.ledger) != end.map(|end| end.ledger);
        if is_foreign && feed.confirmed || self.cursor.as_mut().is_some_and(|own| feed.check(own).is_err()) {
            return Step::Close;
        }
        self.starved_since = self.starved_at.map(|_| self.starved_since.unwrap_or(feed.made));
        if self.starved_since.is_some_and(|since| feed.made.since(since) >= LEASE) {
            return Step::Stuck;
        }
        let waited = feed.made.since(self.statuses_sent);
        // One that keeps up has had statuses within a heartbeat, and gets the next after the verdicts.
        let is_starving = waited >= HEARTBEAT + TICK && self.owed_bytes == 0;
        if !(is_foreign || is_starving)
            && let Some(step) = self.next_verdict(feed)
        {
            return step;
        }
        let is_in_step = self.cursor.is_none() || self.cursor == end;
        let is_due = std::mem::take(&mut self.is_first)
            || waited >= HEARTBEAT
            || (is_in_step && self.vouched != Some(feed.version));
        if !is_due {
            return Step::Wait;
        }
        let statuses = self.statuses(feed, is_in_step);
        (self.vouched, self.statuses_sent) = (is_in_step.then_some(feed.version), feed.made);
        self.owed_bytes = if is_in_step { 0 } else { statuses.json().len() };
        Step::Statuses(statuses)
    }

    fn next_verdict(&mut self, feed: &Feed) -> Option<Step> {
        let cursor = self.cursor.as_mut()?;
        while cursor.slot() <= feed.tail.head {
            let place = cursor.place;
            let is_wanted = |region: &RegionName| self.only.as_ref().is_none_or(|only| only.contains(region));
            while self.page.pop_front_if(|slot| slot.number() < place.slot).is_some() {}
            let (slot, entry) = match (feed.tail.slot(place.slot), self.page.front()) {
                (Some(shown), _) => (
                    &shown.slot,
                    shown.entries.get(place.entry).map(|v| v.clone().filter(|v| is_wanted(&v.region))),
                ),
                (None, Some(slot)) => (
                    slot,
                    slot.entries().get(place.entry).map(|bytes| {
                        let record = Entry::verdict_in(bytes).expect(UNREADABLE)?;
                        is_wanted(&record.region).then(|| Shared::new(record.to_verdict()))
                    }),
                ),
                (None, None) if self.starved_at == Some(feed.version) => return None,
                (None, None) => return Some(Step::Load { after: place.slot - 1 }),
            };
            if cursor.check(slot).is_err() {
                return Some(Step::Close);
            }
            (self.starved_at, cursor.history) = (None, history_until(slot.link()));
            let Some(entry) = entry else {
                cursor.place = Place::after_slot(place.slot);
                continue;
            };
            cursor.place.entry += 1;
            if let Some(verdict) = entry {
                self.owed_bytes = self.owed_bytes.saturating_sub(verdict.json().len());
                return Some(Step::Verdict(verdict));
            }
        }
        self.page = VecDeque::new();
        None
    }

    fn statuses(&self, feed: &Feed, is_in_step: bool) -> Arc<Shared<Statuses>> {
        if is_in_step && self.only.is_none() {
            return feed.statuses.clone();
        }
        let place = self.cursor.map(|cursor| cursor.place).filter(|_| !is_in_step && feed.confirmed);
        let is_astray = |region: &RegionName| {
            let newest = feed.tail.regions.get(region).map(|&(_, after)| after).unwrap_or_default();
            place.is_some_and(|place| place < newest || place > Place::after_slot(feed.tail.head))
        };
        let regions = &feed.statuses.regions;
        let wanted =
            regions.iter().filter(|s| self.only.as_ref().is_none_or(|only| only.contains(&s.region)));
        let regions = wanted.map(|own| match is_astray(&own.region) {
            true => status::unconfirmed(&own.region, own.alarm_open == Some(true), &Reason::CatchingUp),
            false => own.clone(),
        });
        Shared::new(feed.statuses.with_regions(regions.collect()))
    }
}
