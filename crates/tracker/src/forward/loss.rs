//! Whether a sender's pages are being lost. Every judge answers a page that asks, so too few answers show that.
//! A judge tells by their numbers.

use super::rise::IN_VAIN_AFTER_MS;
use crate::time::Ms;

/// Pages overtake each other by less than this.
const OVERTAKING_MS: Ms = 50;
/// About so many of the latest pages that asked count.
const MEMORY: f32 = 64.0;

/// It forgets only as it asks, so it still knows after a calm.
#[derive(Default)]
pub struct Loss {
    asked: f32,
    answered: f32,
}

impl Loss {
    pub fn on_asked(&mut self) {
        self.asked += 1.0 - self.asked / MEMORY;
        self.answered -= self.answered / MEMORY;
    }

    pub fn on_answered(&mut self) {
        self.answered += 1.0;
    }

    pub fn is_heavy(&self) -> bool {
        2.0 * self.answered < self.asked
    }
}

/// A sender's latest pages at a judge. Those from before a silence do not count.
#[derive(Default)]
pub struct Arrivals {
    since: Ms,
    first: u32,
    count: i32,
}

impl Arrivals {
    /// Takes a page, and says whether most have been lost.
    pub fn shows_loss(&mut self, now: Ms, number: u32) -> bool {
        if self.count == 0 || now >= self.since + IN_VAIN_AFTER_MS {
            *self = Self { since: now, first: number, count: 0 };
        }
        self.count += 1;
        now >= self.since + OVERTAKING_MS && number.wrapping_sub(self.first).cast_signed() > 3 * self.count
    }
}

#[test]
fn a_judge_takes_neither_a_silence_nor_overtaken_pages_for_loss() {
    let mut arrivals = Arrivals::default();
    let rounds = (0..40)
        .flat_map(|round| [0, 7, 2, 1, 6, 3, 5, 4].map(|it| (9000 + 10 * round, 500 + 8 * round + it)));
    assert!(![(0, 0)].into_iter().chain(rounds).any(|(at, number)| arrivals.shows_loss(at, number as u32)));
    assert_eq!([0, 1].map(|it| arrivals.shows_loss(20_000 + 160 * it, 900 + 20 * it as u32)), [false, true]);
}

#[test]
fn loss_shows_in_the_share_of_answers_and_is_soon_forgotten_once_they_come() {
    let mut loss = Loss::default();
    let mut ask = |pages, answered_every| {
        for page in 1..=pages {
            loss.on_asked();
            (page % answered_every == 0).then(|| loss.on_answered());
        }
        loss.is_heavy()
    };
    assert_eq!([ask(1000, 1), ask(100, 7), ask(1000, 1001), ask(50, 1)], [false, true, true, false]);
}
