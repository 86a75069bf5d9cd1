//! The time that an owner has missed of each sender, and when to replay it.
//!
//! A sender that is back shows what the owner has missed of it. If that is of more routers than may lie, it is replayed at
//! once. The holes of fewer routers, and what an earlier replay has left, share one turn a minute. A sender's holes never
//! go back in time, so liars can make an owner weigh each moment about twice, and no more often.

use std::ops::Range;

use floodwatch_stream::time::{Ms, mono};

use crate::bucket::Bucket;

/// A shorter hole hides no flood that the time around it does not show, or belongs to heavy loss.
const SHORTEST_MS: Ms = 1000;
/// Senders that return together are heard within this long.
const GATHER_MS: Ms = 60;
const TURNS_PER_S: f64 = 1.0 / 60.0;
/// So many can be saved up, for the senders that straggle back after an outage.
const MOST_TURNS: u32 = 4;

/// Time that an owner has missed, and that its senders' rings may hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub time: Range<Ms>,
    /// The places of the senders that have a part in it, in order.
    pub senders: Vec<usize>,
    /// Whether it is of more routers than may lie, and they have just returned.
    pub is_urgent: bool,
}

pub struct Gaps {
    pub senders: Vec<Missed>,
    found_at: Option<Ms>,
    turns: Bucket,
}

/// What an owner lacks of one sender.
#[derive(Clone)]
pub struct Missed {
    /// No hole before this is wanted any more.
    pub since: Ms,
    /// No hole before this has ever been.
    first: Ms,
    pub time: Option<Range<Ms>>,
    /// Whether some of that is a hole which no replay has tried to fill.
    pub is_fresh: bool,
}

impl Missed {
    pub fn since(since: Ms) -> Self {
        Self { since, first: since, time: None, is_fresh: false }
    }

    /// The part of a hole that is worth a replay.
    pub fn wanted(&self, hole: Range<Ms>) -> Option<Range<Ms>> {
        Some(hole.start.max(self.since)..hole.end).filter(|it| it.end.saturating_sub(it.start) >= SHORTEST_MS)
    }

    /// Records of that time were lost. Or the sender has started again, and may have been cut off before it went down.
    pub fn on_hole(&mut self, hole: Range<Ms>) {
        if let Some(time) = self.wanted(hole) {
            (self.since, self.is_fresh) = (time.end, true);
            self.put_back(time);
        }
    }

    /// The sender's ring has time from then on that no owner has weighed. No time is wanted twice for that.
    pub fn look_back_to(&mut self, time: Ms) {
        if self.first.saturating_sub(time) >= SHORTEST_MS {
            let until = std::mem::replace(&mut self.first, time);
            self.put_back(time..until);
        }
    }

    /// Another owner has weighed all before that time.
    pub fn skip_to(&mut self, time: Ms) {
        self.since = self.since.max(time);
        self.time = self.time.take().map(|it| it.start.max(time)..it.end).filter(|it| !it.is_empty());
        self.is_fresh &= self.time.is_some();
    }

    /// For time that waits for a turn.
    pub fn put_back(&mut self, time: Range<Ms>) {
        let known = self.time.get_or_insert(time.clone());
        *known = known.start.min(time.start)..known.end.max(time.end);
    }
}

impl Gaps {
    /// It wants no hole yet.
    pub fn new(senders: usize) -> Self {
        Self {
            senders: vec![Missed::since(Ms::MAX); senders],
            found_at: None,
            turns: Bucket::new(TURNS_PER_S, MOST_TURNS),
        }
    }

    /// `is_urgent` says whether the senders with fresh holes have more routers than may lie. Only those that are heard
    /// can answer, so the others wait.
    pub fn poll(&mut self, now: Ms, is_urgent: bool, is_heard: impl Fn(usize) -> bool) -> Option<Gap> {
        let is_ready = |&place: &usize| self.senders[place].time.is_some() && is_heard(place);
        let is_due = is_urgent || self.turns.has_more_than(0, mono(now));
        let senders = Vec::from_iter((0..if is_due { self.senders.len() } else { 0 }).filter(is_ready));
        self.found_at = (!senders.is_empty()).then(|| self.found_at.unwrap_or(now));
        self.found_at.take_if(|found_at| now >= *found_at + GATHER_MS)?;
        if !is_urgent {
            self.turns.spend(mono(now));
        }
        let take = |&place: &usize| {
            self.senders[place].is_fresh = false;
            self.senders[place].time.take()
        };
        let time = senders
            .iter()
            .filter_map(take)
            .reduce(|one, next| one.start.min(next.start)..one.end.max(next.end))?;
        Some(Gap { time, senders, is_urgent })
    }
}

#[test]
fn a_liar_gets_four_replays_and_then_one_a_minute_and_none_of_the_same_time() {
    let (mut gaps, mut replays) = (Gaps::new(2), Vec::new());
    gaps.senders.fill(Missed::since(0));
    for now in (0..150_000).step_by(20) {
        gaps.senders[0].on_hole(0..now);
        (now == 130_000).then(|| gaps.senders[1].on_hole(125_000..now));
        let is_urgent = gaps.senders.iter().all(|it| it.is_fresh);
        replays.extend(gaps.poll(now, is_urgent, |_| true).map(|gap| gap.time));
    }
    assert_eq!(
        replays,
        [0..1000, 1000..2000, 2000..3000, 3000..4000, 4000..61_000, 61_000..121_000, 121_000..130_000]
    );
}
