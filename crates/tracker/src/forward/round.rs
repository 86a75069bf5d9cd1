//! Which router's line is next, while one round's pages are filled.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::line::{Line, Turn};
use super::rise::{REPEAT_MS, next_multiple};
use crate::routers::RouterIndex;
use crate::time::Ms;

/// Routers take turns, so a liar's decoys cannot crowd the others out. But calm waits for the routers that are furthest
/// behind, so those get every other turn as well.
pub struct Round {
    now: Ms,
    gathered_until: Ms,
    /// About how many excerpts wait.
    pub ready: usize,
    in_turn: VecDeque<RouterIndex>,
    behind: BinaryHeap<(Reverse<Ms>, RouterIndex)>,
    is_turn_of_oldest: bool,
}

impl Round {
    /// Once it has counted `most` excerpts, it counts only one for each line.
    pub fn new(now: Ms, lines: &[Line], last: RouterIndex, most: usize) -> Self {
        let gathered_until = next_multiple(now, REPEAT_MS) - REPEAT_MS;
        let (mut ready, mut in_turn, mut behind) = (0, VecDeque::new(), BinaryHeap::new());
        for (router, line) in (0..=RouterIndex::MAX).zip(lines) {
            let count = line.ready(now, gathered_until, most.saturating_sub(ready).max(1));
            ready += count;
            in_turn.extend((count > 0).then_some(router));
            behind.extend(line.behind_since(now).map(|since| (Reverse(since), router)));
        }
        in_turn.rotate_left(in_turn.partition_point(|&router| router <= last));
        Self { now, gathered_until, ready, in_turn, behind, is_turn_of_oldest: false }
    }

    /// `last` is the router that last had its ordinary turn.
    pub fn next(&mut self, lines: &mut [Line], last: &mut RouterIndex) -> Option<(RouterIndex, Turn)> {
        self.is_turn_of_oldest = !self.is_turn_of_oldest;
        while self.is_turn_of_oldest
            && let Some((Reverse(noted), router)) = self.behind.pop()
        {
            let line = &lines[usize::from(router)];
            let since = line.behind_since(self.now);
            self.behind.extend(since.map(|since| (Reverse(since), router)));
            if since == Some(noted) {
                return Some((router, line.oldest_turn()?));
            }
        }
        loop {
            let router = self.in_turn.pop_front()?;
            if let Some(turn) = lines[usize::from(router)].next_turn(self.now, self.gathered_until) {
                self.in_turn.push_back(router);
                *last = router;
                return Some((router, turn));
            }
        }
    }
}
