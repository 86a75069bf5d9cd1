//! One subscriber's stream: every verdict once and in order, and statuses that never step back.
//!
//! The cursor moves only by one verdict at a time, and only as that verdict is handed out, so there
//! is no gap and no repeat. A status may vouch for a region only when the cursor stands exactly at
//! the feed's head. Behind it, the status would overtake a verdict; ahead of it, the subscriber has
//! seen more on another server than this one has learned yet.

use std::collections::VecDeque;
use std::sync::Arc;

use floodwatch_model::names::RegionName;
use floodwatch_model::status::Statuses;
use floodwatch_model::verdict::Verdict;

use crate::cursor::{Cursor, CursorError};
use crate::feed::{Feed, Shared};
use crate::status::{self, Reason};

/// What a stream does next.
#[derive(Debug)]
pub enum Step {
    /// Send a `verdict` event, with [`Subscriber::id`].
    Verdict(Arc<Shared<Verdict>>),
    /// Send a `status` event, with [`Subscriber::id`].
    Statuses(Arc<Shared<Statuses>>),
    /// Read a page of the store, of any length, and give it to [`Subscriber::on_page`].
    Load { region: RegionName, after: u64 },
    /// Wait for a newer feed, and give it to [`Subscriber::on_feed`].
    Wait,
}

#[derive(Debug)]
pub struct Subscriber {
    feed: Arc<Feed>,
    /// None until a confirmed feed says where "now" is. An unconfirmed one may be far in the past.
    cursor: Option<Cursor>,
    /// Whether the cursor is exactly the feed's, which lets subscribers share its text.
    in_step: bool,
    page: VecDeque<Verdict>,
    /// Regions whose missed verdicts this server does not hold yet. Each new feed tries them again.
    starved: Vec<RegionName>,
    statuses_due: bool,
}

impl Subscriber {
    /// `answer` must answer a read that began after the request arrived. That keeps a new stream
    /// from starting behind something that its reader saw elsewhere.
    pub fn new(cursor: Option<Cursor>, answer: Arc<Feed>) -> Result<Self, CursorError> {
        let mut seqs = cursor.iter().flat_map(Cursor::iter);
        if let Some((region, seq)) = seqs.find(|&(region, seq)| answer.confirmed && seq > answer.head(region))
        {
            return Err(CursorError::Ahead { region: region.clone(), seq, head: answer.head(region) });
        }
        drop(seqs);
        let (page, starved) = Default::default();
        Ok(Self { feed: answer, cursor, in_step: false, page, starved, statuses_due: true })
    }

    /// Takes a published feed. Any may be skipped, and one that is not newer is ignored.
    pub fn on_feed(&mut self, feed: Arc<Feed>) {
        if feed.version > self.feed.version {
            self.in_step &= Arc::ptr_eq(&feed.tails, &self.feed.tails);
            self.feed = feed;
            self.starved.clear();
            self.statuses_due = true;
        }
    }

    /// Answers a [`Step::Load`]. The page is empty if the store does not hold those verdicts yet.
    pub fn on_page(&mut self, region: &RegionName, page: Vec<Verdict>) {
        let missed = self.cursor.as_ref().map_or(0, |c| c.seq(region)) + 1..=self.feed.head(region);
        let in_order = page.into_iter().zip(missed).take_while(|(verdict, seq)| verdict.seq == *seq);
        self.page = in_order.map(|(verdict, _)| verdict).collect();
        if self.page.is_empty() {
            self.starved.push(region.clone());
        }
    }

    /// The `id` of the event that `step` last returned. None before the stream has a position: send no `id`.
    pub fn id(&self) -> Option<Arc<str>> {
        let cursor = self.cursor.as_ref()?;
        Some(if self.in_step { self.feed.tails.cursor_text() } else { cursor.to_string().into() })
    }

    /// The position that `id` spells.
    pub fn cursor(&self) -> Option<&Cursor> {
        self.cursor.as_ref()
    }

    pub fn step(&mut self) -> Step {
        if self.cursor.is_none() && self.feed.confirmed {
            self.cursor = Some(self.feed.tails.cursor());
        }
        if !self.in_step
            && let Some(step) = self.catch_up()
        {
            return step;
        }
        match std::mem::take(&mut self.statuses_due) {
            true => Step::Statuses(self.statuses()),
            false => Step::Wait,
        }
    }

    fn catch_up(&mut self) -> Option<Step> {
        let cursor = self.cursor.as_mut()?;
        let heads = || self.feed.tails.heads();
        let verdict = if let Some(verdict) = self.page.pop_front() {
            Shared::new(verdict)
        } else {
            // Walking both lists together is far cheaper than looking up each region.
            let in_step = cursor.iter().zip(heads()).take_while(|(own, head)| own == head).count();
            let behind = heads()
                .skip(in_step)
                .find(|&(region, head)| head > cursor.seq(region) && !self.starved.contains(region));
            let Some((region, _)) = behind else {
                self.in_step = cursor.iter().eq(heads());
                return None;
            };
            let after = cursor.seq(region);
            match self.feed.verdicts_after(region, after) {
                Some([next, ..]) => next.clone(),
                _ => return Some(Step::Load { region: region.clone(), after }),
            }
        };
        cursor.set(&verdict.region, verdict.seq);
        self.in_step = cursor.iter().eq(heads());
        Some(Step::Verdict(verdict))
    }

    fn statuses(&self) -> Arc<Shared<Statuses>> {
        let Some(cursor) = self.cursor.as_ref().filter(|_| !self.in_step) else {
            return self.feed.statuses.clone();
        };
        let mut statuses = Statuses::clone(&self.feed.statuses);
        for status in statuses.regions.iter_mut().filter(|_| self.feed.confirmed) {
            if cursor.seq(&status.region) != self.feed.head(&status.region) {
                *status = status::unconfirmed(
                    &status.region,
                    self.feed.tails.head(&status.region),
                    &Reason::CatchingUp,
                );
            }
        }
        Shared::new(statuses)
    }
}
