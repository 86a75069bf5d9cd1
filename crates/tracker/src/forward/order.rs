//! Puts one sender's pages back in order.
//!
//! A server reads several sockets in turn, so even a perfect network delivers a round's pages shuffled. That must not pass
//! for loss.

use floodwatch_model::time::LEASE;

use super::page::SamplesPage;
use super::received::Origin;
use super::rise::REPEAT_MS;
use crate::time::Ms;

/// A page that is further behind is from a sender that has restarted.
const FURTHEST_BEHIND: u32 = 1 << 16;
/// So is one that was written this long after the last in order, since no judge takes a page that is so late.
const LATEST_OVERTAKEN_MS: Ms = LEASE.as_millis() as Ms;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    InOrder,
    /// It will be taken again in its turn.
    Early,
    /// It has been given up for lost.
    Overtaken,
}

/// For how long, and behind how many others, a page waits for those before it.
#[derive(Clone, Copy)]
pub struct Patience {
    wait_ms: Ms,
    pages: usize,
}

impl Patience {
    /// Three of a server's steps, and two of a sender's bursts.
    pub const USUAL: Self = Self { wait_ms: 30, pages: 64 };
    /// A large collector's round has hundreds of pages, and one that is given up makes it repeat them all.
    pub const UNHURRIED: Self = Self { wait_ms: 2 * REPEAT_MS, pages: 1024 };
}

pub struct Order {
    next: u32,
    /// When the last page in order was written.
    last_at: Ms,
    /// The next in order comes last. Each has the time at which it came.
    waiting: Vec<(Ms, Origin, SamplesPage)>,
}

impl Order {
    pub fn from(page: &SamplesPage) -> Self {
        Self { next: page.number, last_at: 0, waiting: Vec::new() }
    }

    pub fn on_page(&mut self, now: Ms, origin: Origin, page: &SamplesPage) -> Arrival {
        let ahead = |page: &SamplesPage| page.number.wrapping_sub(self.next);
        if page.number == self.next {
            (self.next, self.last_at) = (self.next.wrapping_add(1), origin.at);
            Arrival::InOrder
        } else if ahead(page).wrapping_neg() <= FURTHEST_BEHIND
            && origin.at < self.last_at + LATEST_OVERTAKEN_MS
        {
            Arrival::Overtaken
        } else {
            let place = self.waiting.partition_point(|(.., other)| ahead(other) > ahead(page));
            self.waiting.insert(place, (now, origin, page.clone()));
            Arrival::Early
        }
    }

    pub fn take_due(&mut self, now: Ms, patience: Patience) -> Option<(Origin, SamplesPage)> {
        let is_due = self.waiting.last()?.2.number == self.next
            || self.waiting.len() > patience.pages
            || self.waiting.iter().any(|(since, ..)| now >= since + patience.wait_ms);
        let (_, origin, page) = self.waiting.pop_if(|_| is_due)?;
        (self.next, self.last_at) = (page.number.wrapping_add(1), origin.at);
        Some((origin, page))
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }
}

#[test]
fn a_sender_that_restarts_with_a_slightly_lower_number_is_followed_again() {
    let page = |number| SamplesPage::read(&SamplesPage::head(0, number), &[]).unwrap();
    let sender = floodwatch_model::keys::Sender::Collector(Default::default());
    let mut order = Order::from(&page(5000));
    let mut is_in_order = |(at, number)| {
        while order.take_due(at, Patience::USUAL).is_some() {}
        let origin = Origin { sender, cell: Default::default(), at, written_at: 0 };
        order.on_page(at, origin, &page(number)) == Arrival::InOrder
    };
    let pages = [(0, 5000), (10, 4999), (20, 5001), (2000, 100), (2100, 101)];
    assert_eq!(pages.map(&mut is_in_order), [true, false, true, false, true]);
}

#[test]
fn a_large_round_that_is_read_one_lane_after_another_loses_no_page() {
    let page = |number| SamplesPage::read(&SamplesPage::head(0, number), &[]).unwrap();
    let sender = floodwatch_model::keys::Sender::Collector(Default::default());
    let origin = Origin { sender, cell: Default::default(), at: 0, written_at: 0 };
    let lost = |patience| {
        let mut order = Order::from(&page(0));
        let is_lost = |&place: &u32| {
            let now = Ms::from(place / 8);
            while order.take_due(now, patience).is_some() {}
            order.on_page(now, origin, &page(place % 100 * 4 + place / 100)) == Arrival::Overtaken
        };
        (0..400).filter(is_lost).count()
    };
    assert!(lost(Patience::UNHURRIED) == 0 && lost(Patience::USUAL) > 0);
}
