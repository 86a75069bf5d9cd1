//! Puts one sender's pages back in order.
//!
//! A server reads several sockets in turn, so even a perfect network delivers a round's pages shuffled. That must not pass
//! for loss.

use super::page::SamplesPage;
use super::received::Origin;
use crate::time::Ms;

/// A page waits for those before it for this long, which is three of a server's steps.
const LONGEST_WAIT_MS: Ms = 30;
/// Two of a sender's bursts.
const MOST_WAITING: usize = 64;
/// A page that is further behind is from a sender that has restarted.
const FURTHEST_BEHIND: u32 = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    InOrder,
    /// It will be taken again in its turn.
    Early,
    /// It has been given up for lost.
    Overtaken,
}

pub struct Order {
    next: u32,
    /// The next in order comes last. Each has the time at which it came.
    waiting: Vec<(Ms, Origin, SamplesPage)>,
}

impl Order {
    pub fn from(page: &SamplesPage) -> Self {
        Self { next: page.number, waiting: Vec::new() }
    }

    pub fn on_page(&mut self, now: Ms, origin: Origin, page: &SamplesPage) -> Arrival {
        let ahead = |page: &SamplesPage| page.number.wrapping_sub(self.next);
        if page.number == self.next {
            self.next = self.next.wrapping_add(1);
            Arrival::InOrder
        } else if ahead(page).wrapping_neg() <= FURTHEST_BEHIND {
            Arrival::Overtaken
        } else {
            let place = self.waiting.partition_point(|(.., other)| ahead(other) > ahead(page));
            self.waiting.insert(place, (now, origin, page.clone()));
            Arrival::Early
        }
    }

    pub fn take_due(&mut self, now: Ms) -> Option<(Origin, SamplesPage)> {
        let is_overdue = self.waiting.len() > MOST_WAITING
            || self.waiting.iter().any(|(since, ..)| now >= since + LONGEST_WAIT_MS);
        let (_, origin, page) = self.waiting.pop_if(|(.., page)| is_overdue || page.number == self.next)?;
        self.next = page.number.wrapping_add(1);
        Some((origin, page))
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }
}
