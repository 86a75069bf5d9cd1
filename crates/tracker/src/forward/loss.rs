//! Whether a sender's pages are being lost. Every judge answers a page that asks, so too few answers show that.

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
