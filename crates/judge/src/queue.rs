//! One region's pages of samples, while they wait for a thread to weigh them.
//!
//! A sender repeats what is not answered, and what a judge lacks. A judge that is short of time would so be sent ever
//! more. It says instead that it is *busy*, and asks for nothing. Its senders then repeat nothing, and tape their
//! rises unless another judge answers. Its trackers vouch for nothing meanwhile, neither calm nor flood.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::time::{LEASE, Mono};

use crate::Samples;

/// A longer wait leaves no time to renew a lease.
const LONGEST_WAIT: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 2);
/// A sender repeats a question after this long.
const ANSWER_WITHIN: Duration = Duration::from_millis(120);
/// Long enough for the senders to keep their tapes of what was dropped.
const BUSY_FOR: Duration = Duration::from_secs(2);
/// Some 12 MB.
const MOST_PAGES: usize = 8192;

/// Each page has its `Way` back to its sender.
pub struct SampleQueue<Way> {
    /// The oldest first, each with the time at which it came.
    pages: VecDeque<(Mono, Samples, Way)>,
    busy_until: Mono,
    dropped: usize,
}

impl<Way> Default for SampleQueue<Way> {
    fn default() -> Self {
        Self { pages: VecDeque::new(), busy_until: Mono::default(), dropped: 0 }
    }
}

impl<Way> SampleQueue<Way> {
    /// Gives how many pages it has dropped since the last call. `answer` is given what must go back at once.
    pub fn push(&mut self, now: Mono, samples: Samples, way: Way, answer: impl FnOnce(&[u8])) -> usize {
        self.shed(now);
        if now < self.busy_until || self.waited(now) >= ANSWER_WITHIN {
            samples.answer_busy(answer);
        }
        self.pages.push_back((now, samples, way));
        std::mem::take(&mut self.dropped)
    }

    /// The oldest page, if it had come by `came_by`.
    pub fn pop(&mut self, now: Mono, came_by: Mono) -> Option<(Samples, Way)> {
        self.shed(now);
        let (_, samples, way) = self.pages.pop_front_if(|(came, ..)| *came <= came_by)?;
        Some((Samples { is_busy: now < self.busy_until, ..samples }, way))
    }

    /// Every page that came before this has been taken. None while the judge is busy.
    pub fn taken_until(&self, now: Mono) -> Option<Mono> {
        (now >= self.busy_until && self.waited(now) < LONGEST_WAIT)
            .then(|| self.pages.front().map_or(now, |(came, ..)| *came))
    }

    fn waited(&self, now: Mono) -> Duration {
        self.pages.front().map_or(Duration::ZERO, |(came, ..)| now.since(*came))
    }

    /// All pages go together. One gap costs as much as many, and those behind it would only be late.
    fn shed(&mut self, now: Mono) {
        if self.waited(now) >= LONGEST_WAIT || self.pages.len() >= MOST_PAGES {
            self.busy_until = now + BUSY_FOR;
            self.dropped += std::mem::take(&mut self.pages).len();
        }
    }
}
