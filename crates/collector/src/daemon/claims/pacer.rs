//! Shares a thread between reading datagrams and weighing what they held.
//!
//! A datagram that is not read in time is lost, while a weighing that waits only takes in more samples. So a
//! thread that is behind reads first.

use std::time::Duration;

use floodwatch_model::time::Mono;

/// A datagram that has waited longer than a few sweeps shows a backlog.
const BACKLOG: Duration = Duration::from_millis(12);
/// It then reads for so many times as long as it last polled, but sends its reports in every tick.
const READING: u32 = 8;
const LONGEST: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct Pacer {
    behind_until: Mono,
    reading_until: Mono,
}

impl Pacer {
    pub fn on_read(&mut self, now: Mono, arrived: Mono) {
        if now.since(arrived) > BACKLOG {
            self.behind_until = now + BACKLOG;
        }
    }

    /// Polls, unless that must wait.
    pub fn offer(&mut self, clock: impl Fn() -> Mono, poll: impl FnOnce()) {
        let began = clock();
        if began >= self.behind_until.min(self.reading_until) {
            poll();
            let ended = clock();
            self.reading_until = ended + (ended.since(began) * READING).min(LONGEST);
        }
    }
}

#[test]
fn a_backlog_gets_most_of_the_time_and_calm_never_waits() {
    let ms = Duration::from_millis;
    for (waited_ms, poll_ms, expected) in [(2, 1, 1000), (20, 1, 125), (20, 30, 25)] {
        let (mut pacer, now, mut polls) = (Pacer::default(), std::cell::Cell::new(Mono(ms(100))), 0);
        for _ in 0..1000 {
            now.set(now.get() + ms(1));
            pacer.on_read(now.get(), Mono(now.get().0 - ms(waited_ms)));
            pacer.offer(
                || now.get(),
                || {
                    now.set(now.get() + ms(poll_ms));
                    polls += 1;
                },
            );
        }
        assert_eq!(polls, expected);
    }
}
