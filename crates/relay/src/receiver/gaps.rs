//! The time that an owner has missed, and when to replay it.
//!
//! A sender that is back shows what the owner has missed of it. If that is of more routers than may lie, it is replayed at
//! once. So it is otherwise, but only once a minute. A sender's holes never go back in time, so liars can make an owner
//! weigh each moment about twice, and no more often.

use std::ops::Range;

use floodwatch_stream::time::{LONG_AGO, Ms};

/// A shorter hole hides no flood that the time around it does not show, or belongs to heavy loss.
const SHORTEST_MS: Ms = 1000;
/// Senders that return together are heard within this long.
const GATHER_MS: Ms = 60;
const LIARS_TURN_EVERY_MS: Ms = 60_000;

pub struct Gaps {
    /// For each sender, no time before this is wanted any more.
    since: Vec<Ms>,
    /// Whether each has a part in the gap.
    has_missed: Vec<bool>,
    gap: Option<Range<Ms>>,
    found_at: Option<Ms>,
    liars_turn_at: Ms,
}

impl Gaps {
    pub fn new(senders: usize, since: Ms) -> Self {
        let (since, has_missed) = (vec![since; senders], vec![false; senders]);
        Self { since, has_missed, gap: None, found_at: None, liars_turn_at: LONG_AGO }
    }

    /// The part of a hole that is worth a replay.
    pub fn wanted(&self, sender: usize, hole: Range<Ms>) -> Option<Range<Ms>> {
        Some(hole.start.max(self.since[sender])..hole.end)
            .filter(|it| it.end.saturating_sub(it.start) >= SHORTEST_MS)
    }

    pub fn on_hole(&mut self, sender: usize, hole: Range<Ms>) {
        if let Some(hole) = self.wanted(sender, hole) {
            (self.since[sender], self.has_missed[sender]) = (hole.end, true);
            let known = self.gap.get_or_insert(hole.clone());
            *known = known.start.min(hole.start)..known.end.max(hole.end);
        }
    }

    pub fn has_missed(&self, sender: usize) -> bool {
        self.has_missed[sender]
    }

    /// `is_honest` says whether the senders that have missed time have more routers than may lie.
    pub fn poll(&mut self, now: Ms, is_honest: impl FnOnce(&Self) -> bool) -> Option<Range<Ms>> {
        if self.gap.is_none() || now < *self.found_at.get_or_insert(now) + GATHER_MS {
            return None;
        }
        self.found_at = None;
        match is_honest(self) {
            true => {}
            false if now < self.liars_turn_at => return None,
            false => self.liars_turn_at = now + LIARS_TURN_EVERY_MS,
        }
        self.has_missed.fill(false);
        self.gap.take()
    }
}

#[test]
fn a_liar_gets_one_replay_a_minute_and_none_of_the_same_time() {
    let (mut gaps, mut replays) = (Gaps::new(2, 0), Vec::new());
    for now in (0..150_000).step_by(20) {
        gaps.on_hole(0, 0..now);
        (now == 130_000).then(|| gaps.on_hole(1, 125_000..now));
        replays.extend(gaps.poll(now, |it| it.has_missed(0) && it.has_missed(1)));
    }
    assert_eq!(replays, [0..1000, 1000..61_000, 61_000..121_000, 121_000..130_000]);
}
