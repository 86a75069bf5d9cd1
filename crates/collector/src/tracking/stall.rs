//! After a stall, the datagrams that have waited are read before anything is concluded from them.
//!
//! A router whose datagrams are still in a socket is not silent, and half a backlog would show a flood that ends there.

use std::time::Duration;

use floodwatch_model::time::{LEASE, Mono};
use floodwatch_stream::STALL;

/// A backlog has been read once this long has brought no more of it. That is several sweeps of all sockets.
const QUIET: Duration = Duration::from_millis(20);
/// A thread that has waited for a core has read nothing meanwhile. So no more of the quiet lies between two questions.
const LONGEST_SWEEP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Stall {
    asked_at: Option<Mono>,
    backlog: Option<Backlog>,
}

struct Backlog {
    /// When it was found, or last found to have halved, and how long its oldest datagram had waited then.
    since: Mono,
    age: Duration,
    /// For how long the sockets have been swept since any of it came.
    quiet: Duration,
}

impl Stall {
    /// Something has been waiting since `at`.
    pub fn on_read(&mut self, now: Mono, at: Mono) {
        let age = now.since(at);
        if age > STALL {
            let same = self.backlog.take().filter(|it| it.quiet < QUIET && it.age < 2 * age);
            let (since, age) = same.map_or((now, age), |it| (it.since, it.age));
            self.backlog = Some(Backlog { since, age, quiet: Duration::ZERO });
        }
    }

    /// The next question is answered with no, whatever waits.
    pub fn give_up(&mut self) {
        *self = Self::default();
    }

    /// A collector that stays behind waits for a lease at most. One that gains on its backlog has a lease for each half.
    pub fn is_catching_up(&mut self, now: Mono) -> bool {
        if let Some(before) = self.asked_at.replace(now) {
            self.backlog.iter_mut().for_each(|it| it.quiet += now.since(before).min(LONGEST_SWEEP));
            self.on_read(now, before);
        }
        self.backlog.as_ref().is_some_and(|it| it.quiet < QUIET && now < it.since + LEASE)
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_stream::time::{Ms, mono};

    use super::*;

    fn after_a_pause_of_11_s() -> Stall {
        let mut stall = Stall::default();
        assert!(!stall.is_catching_up(mono(1000)) && stall.is_catching_up(mono(12_000)));
        stall
    }

    #[test]
    fn waiting_for_a_core_is_no_sign_that_the_sockets_are_empty() {
        let mut stall = after_a_pause_of_11_s();
        assert!(stall.is_catching_up(mono(12_300)));
        assert_eq!((12_305..).step_by(5).find(|&now| !stall.is_catching_up(mono(now))), Some(12_315));
    }

    #[test]
    fn a_backlog_that_shrinks_is_read_to_its_end_and_one_that_stays_gets_a_lease() {
        let waits_until = |speed: Ms| {
            let mut stall = after_a_pause_of_11_s();
            (12_000..).step_by(5).find(|&now| {
                stall.on_read(mono(now), mono(1000 + speed * (now - 12_000)));
                !stall.is_catching_up(mono(now))
            })
        };
        // Seven times as fast, it is within half a second of the present after 1.75 s.
        assert_eq!([waits_until(1), waits_until(7)], [Some(13_000), Some(13_760)]);
    }
}
