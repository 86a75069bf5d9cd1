//! When to remind an output, when to try again, and how fast to go.

use std::time::Duration;

use floodwatch_model::time::Mono;

const FIRST_REMINDER: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A pace allows this much of itself at once.
pub const BURST: Duration = Duration::from_secs(1);

/// When an output first and last acknowledged something.
#[derive(Clone, Copy, Debug)]
pub struct Told {
    pub first: Mono,
    last: Mono,
}

impl Told {
    pub fn again(before: Option<Self>, now: Mono) -> Self {
        Self { first: before.map_or(now, |before| before.first), last: now }
    }

    /// The gaps double up to `repeat`. A withdrawal or a clear from before may still be on its way, from a
    /// slower controller, and is then undone within about as long as it was late.
    pub fn due(self, repeat: Duration) -> Mono {
        self.last + self.last.since(self.first).max(FIRST_REMINDER).min(repeat)
    }
}

/// A delivery has failed, and waits for its next try.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    pub due: Mono,
    pause: Duration,
}

impl Retry {
    pub fn again(before: Option<Self>, now: Mono) -> Self {
        let pause = before.map_or(FIRST_PAUSE, |before| (2 * before.pause).min(LONGEST_PAUSE));
        Self { due: now + pause, pause }
    }
}

/// Keeps to a number of routes a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    /// When the routes that have been sent would all have gone, at an even pace.
    busy_until: Mono,
}

impl Pacer {
    pub fn next_at(self, pace: u32, burst: Duration) -> Mono {
        Mono(self.busy_until.0.saturating_sub(burst.saturating_sub(Duration::from_secs(1) / pace)))
    }

    pub fn on_sent(&mut self, pace: u32, now: Mono) {
        self.busy_until = self.busy_until.max(now) + Duration::from_secs(1) / pace;
    }
}

/// A message that says how things stand. It is sent when they change, and then again and again.
#[derive(Debug, Default)]
pub struct Bulletin {
    /// Each of the two has the revision of what it says.
    in_flight: Option<u64>,
    told: Option<(u64, Told)>,
    pub retry: Option<Retry>,
}

impl Bulletin {
    pub fn due(&self, revision: u64, repeat: Duration) -> Option<Mono> {
        let told = self.told.filter(|&(told, _)| told == revision);
        let due = told.map(|(_, told)| told.due(repeat)).unwrap_or_default();
        (!self.is_in_flight()).then(|| self.retry.map_or(due, |retry| retry.due))
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    pub fn start(&mut self, revision: u64) {
        self.in_flight = Some(revision);
    }

    pub fn on_outcome(&mut self, is_done: bool, now: Mono) {
        let Some(revision) = self.in_flight.take() else { return };
        self.retry = (!is_done).then(|| Retry::again(self.retry, now));
        if is_done {
            let before = self.told.filter(|&(told, _)| told == revision).map(|(_, told)| told);
            self.told = Some((revision, Told::again(before, now)));
        }
    }
}
