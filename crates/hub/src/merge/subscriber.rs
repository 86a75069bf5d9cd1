//! One reader's stream at a hub. It is a server's own subscriber for each zone, taken in turn, under one cursor.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_ledger::Slot;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_model::time::{Epoch, Mono};
use floodwatch_model::update::OrderChanges;
use floodwatch_model::verdict::Verdict;
use floodwatch_node::{self as node, Cursor, CursorError, Cursors, Feed, Shared, StandingOrders};

use super::view::{Reading, View, ZoneView};

/// Statuses that are due wait for this many verdicts of other zones at most. A few are worth the wait, since their
/// regions would read unknown meanwhile. A long replay is not.
const MOST_VERDICTS_BEFORE_STATUSES: u32 = 64;
/// A resumed stream's first statuses wait this long for all the verdicts that it has missed.
const FIRST_STATUSES_WITHIN: Duration = Duration::from_millis(200);

/// As [`node::Step`].
#[derive(Debug)]
pub enum Step {
    Verdict(Arc<Shared<Verdict>>),
    Statuses(Arc<Shared<Statuses>>),
    Load {
        zone: usize,
        after: u64,
    },
    Wait,
    /// End the stream. The reader learns more when it resumes.
    Close,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error(transparent)]
    Cursor(#[from] CursorError),
    #[error("this hub cannot yet tell which zone the cursor is of: ask another")]
    Undecided,
}

pub struct Subscriber {
    began: Mono,
    lanes: Vec<Lane>,
    /// What the reader's cursor says of the zones whose lanes have no place yet.
    unplaced: Cursors,
    only: Option<BTreeSet<RegionName>>,
    /// The zone that is asked first for the next verdict.
    turn: usize,
    /// If statuses are due: how many verdicts may still go before them.
    patience: Option<u32>,
    has_sent_statuses: bool,
    orders: Option<Arc<StandingOrders>>,
}

struct Lane {
    subscriber: node::Subscriber,
    /// Whether the hub is known to have all that the zone had shown when the stream began.
    is_fresh: bool,
    /// The stream began while the zone was out of reach, and goes on from the copy. What the zone decided before this is no news.
    not_before: Option<Epoch>,
    /// If the hub had no copy then: the last place that the copy has reached with no news in it.
    before_news: Option<Cursor>,
}

impl Subscriber {
    pub fn new(
        cursors: Option<Cursors>,
        only: Option<BTreeSet<RegionName>>,
        reading: &Reading,
    ) -> Result<Self, Refused> {
        let (Reading { view, began, is_fresh }, mut unplaced) = (reading, cursors.unwrap_or_default());
        let own = |zone: &Arc<ZoneView>| unplaced.take(zone.feed.ledger()?);
        let parts: Vec<_> = view.zones.iter().map(own).collect();
        // A part that no copy has is of a ledger that is gone, or of one that this hub has yet to learn of.
        let partless =
            |fresh| parts.iter().zip(is_fresh).filter(|(part, own)| part.is_none() && **own == fresh).count();
        match unplaced.parts.len() {
            strange if strange > partless(false) => return Err(CursorError::OtherLedger.into()),
            1.. if partless(true) > 0 => return Err(Refused::Undecided),
            _ => {}
        }
        let lane = |(index, part): (usize, Option<Cursor>)| {
            let (zone, is_fresh, is_decided) =
                (&view.zones[index], is_fresh[index], unplaced.parts.is_empty());
            let asked_from = unplaced.others_from.filter(|_| is_decided && part.is_none());
            let whole = zone.feed.ledger().filter(|_| asked_from.is_some()).map(Cursor::at_start);
            let begins_in_a_cut = is_decided && !is_fresh && part.is_none() && asked_from.is_none();
            let from_copy = zone.feed.cursor().filter(|_| begins_in_a_cut);
            let not_before = asked_from.or(begins_in_a_cut.then(|| view.time(view.made).epoch()));
            let subscriber = subscribe(part.or(whole).or(from_copy), reading.feed(index), &only)?;
            Ok(Lane { subscriber, is_fresh, not_before, before_news: None })
        };
        let lanes: Vec<_> = parts.into_iter().enumerate().map(lane).collect::<Result<_, CursorError>>()?;
        // The cursor has no part for a zone of which there is no copy, so it must say since when the reader follows that.
        let placeless = lanes.iter().filter(|lane| lane.subscriber.cursor().is_none());
        unplaced.others_from = unplaced.others_from.or(placeless.filter_map(|lane| lane.not_before).min());
        Ok(Self {
            began: *began,
            lanes,
            unplaced,
            only,
            turn: 0,
            patience: None,
            has_sent_statuses: false,
            orders: None,
        })
    }

    /// The `id` of the event that `step` last returned.
    pub fn cursors(&self) -> Option<Cursors> {
        let placed = || self.lanes.iter().filter_map(|lane| lane.subscriber.cursor());
        match placed().count() == self.lanes.len() {
            true => Cursors::default().with(placed()),
            false => self.unplaced.with(placed()),
        }
    }

    /// Where each zone goes on, if it has a place.
    pub fn places(&self) -> impl Iterator<Item = Option<Cursor>> {
        self.lanes.iter().map(|lane| lane.subscriber.cursor())
    }

    /// Answers a [`Step::Load`].
    pub fn on_page(&mut self, zone: usize, page: Vec<Slot>) {
        self.lanes[zone].subscriber.on_page(page);
    }

    /// `view` is the newest. Any number may have been skipped.
    pub fn step(&mut self, view: &View) -> Step {
        let may_interrupt =
            self.has_sent_statuses || view.made.mono.since(self.began) >= FIRST_STATUSES_WITHIN;
        if self.patience == Some(0) && may_interrupt {
            return self.statuses(view);
        }
        for index in (self.turn..self.lanes.len()).chain(0..self.turn) {
            let step = match self.step_lane(index, &view.zones[index]) {
                node::Step::Verdict(verdict) => Step::Verdict(verdict),
                node::Step::Load { after } => Step::Load { zone: index, after },
                node::Step::Close | node::Step::Stuck => return Step::Close,
                node::Step::Wait | node::Step::Statuses(_) => continue,
            };
            self.turn = (index + 1) % self.lanes.len();
            self.patience = self.patience.map(|left| left.saturating_sub(1));
            return step;
        }
        if self.patience.is_some() { self.statuses(view) } else { Step::Wait }
    }

    /// What has become of the orders since the last call. Call it after a [`Step::Statuses`], with the same view.
    pub fn order_changes(&mut self, view: &View) -> Option<OrderChanges> {
        let mut lanes = self.lanes.iter().zip(&view.zones);
        let is_vouched = lanes.any(|(lane, zone)| lane.is_vouched() && zone.feed.is_confirmed());
        is_vouched.then(|| view.orders.standing.tell(&mut self.orders)).flatten()
    }

    /// It only notes that statuses are due, and goes on to the lane's next step.
    fn step_lane(&mut self, index: usize, zone: &ZoneView) -> node::Step {
        if zone.last_epoch < self.lanes[index].not_before {
            self.lanes[index].before_news = zone.feed.cursor();
        }
        let is_fresh = zone.feed.is_confirmed() && zone.fresh_as_of >= Some(self.began);
        if is_fresh && !self.lanes[index].is_fresh && self.refresh(index, zone).is_err() {
            return node::Step::Close;
        }
        let lane = &mut self.lanes[index];
        let mut feed = lane.feed(zone);
        loop {
            match lane.subscriber.step(&feed) {
                node::Step::Verdict(verdict) if Some(verdict.epoch) < lane.not_before => continue,
                node::Step::Statuses(_) => {}
                node::Step::Wait if lane.is_fresh && lane.not_before.take().is_some() => {
                    feed = lane.feed(zone)
                }
                other => return other,
            }
            self.patience.get_or_insert(MOST_VERDICTS_BEFORE_STATUSES);
        }
    }

    /// A lane with no place gets one now.
    fn refresh(&mut self, index: usize, zone: &ZoneView) -> Result<(), CursorError> {
        let lane = &mut self.lanes[index];
        if let (None, Some(ledger)) = (lane.subscriber.cursor(), zone.feed.ledger()) {
            let part = self.unplaced.take(ledger);
            if part.is_none() && !self.unplaced.parts.is_empty() {
                return Err(CursorError::OtherLedger);
            }
            let whole = self.unplaced.others_from.map(|_| Cursor::at_start(ledger));
            let from_copy = lane.not_before.map(|_| lane.before_news.unwrap_or(Cursor::at_start(ledger)));
            lane.subscriber = subscribe(part.or(from_copy).or(whole), zone.feed.clone(), &self.only)?;
        }
        lane.is_fresh = true;
        Ok(())
    }

    fn statuses(&mut self, view: &View) -> Step {
        (self.patience, self.has_sent_statuses) = (None, true);
        let lanes = self.lanes.iter().zip(&view.zones);
        let parts: Vec<_> = lanes.map(|(lane, zone)| lane.subscriber.statuses(&lane.feed(zone))).collect();
        Step::Statuses(
            match parts.iter().zip(&view.zones).all(|(own, zone)| Arc::ptr_eq(own, zone.feed.statuses())) {
                true => view.statuses().clone(),
                false => Shared::new(view.join(view.made, parts.iter().map(|part| &***part))),
            },
        )
    }
}

impl Lane {
    fn is_vouched(&self) -> bool {
        self.is_fresh && self.not_before.is_none()
    }

    fn feed(&self, zone: &ZoneView) -> Arc<Feed> {
        if self.is_vouched() { zone.feed.clone() } else { zone.doubted() }
    }
}

fn subscribe(
    cursor: Option<Cursor>,
    feed: Arc<Feed>,
    only: &Option<BTreeSet<RegionName>>,
) -> Result<node::Subscriber, CursorError> {
    let mut subscriber = node::Subscriber::new(cursor, feed)?;
    only.iter().for_each(|regions| subscriber.only(regions.clone()));
    Ok(subscriber)
}
