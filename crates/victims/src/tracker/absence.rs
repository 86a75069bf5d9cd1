//! A tracker that has been away has old normals. By itself it cannot tell a service that grew meanwhile from a flood
//! that began meanwhile. A twin that watched can, and would have named the flood.

use floodwatch_model::wire::note::Note;

use super::WAKING_MS;
use crate::key::Key;
use crate::routers::{MEMORY_MS, Millis, Router, WARM_MS};

/// In less time, a twin's normals cannot have moved far.
const LEAST_MS: u64 = MEMORY_MS / 10;
/// Several notes come in this time.
const NOTED_MS: u64 = 1500;

#[derive(Default)]
pub struct Absence {
    /// When the last delivery came, and for how long none had come before the start.
    delivered: Option<Millis>,
    before_ms: u64,
    /// When it returned, and when it will have learned what it found then.
    returned: Option<(Millis, Millis)>,
    /// When a note last came, and when one last said that a twin watches and that its floods are recorded.
    noted: Option<Millis>,
    twinned: Option<Millis>,
    /// The keys whose rises it has left to the twin.
    deferred: Vec<Key>,
}

impl Absence {
    pub fn on_start(&mut self, away_ms: u64) {
        self.before_ms = away_ms;
    }

    #[inline]
    pub fn on_delivery(&mut self, now: Millis, from: &Router) {
        let away_ms = self.delivered.replace(now).map_or(self.before_ms, |last| now - last);
        if away_ms >= LEAST_MS + from.patience() {
            self.returned = Some((now, now + WARM_MS + from.patience()));
        }
    }

    pub fn on_note(&mut self, now: Millis, note: &Note) {
        self.noted = Some(now);
        self.twinned = self.twinned.max((note.has_twin && !note.is_behind).then_some(now));
    }

    /// Whether it has just returned, and the judges have yet to say if a twin watches.
    pub fn awaits_a_note(&self, now: Millis) -> bool {
        self.returned.is_some_and(|(at, _)| now < at + WAKING_MS) && !is_recent(self.noted, now)
    }

    /// Whether a rise above its old normals is for the twin to name.
    pub fn defers(&self, now: Millis) -> bool {
        self.returned.is_some_and(|(_, until)| now < until) && is_recent(self.twinned, now)
    }

    pub fn on_deferred(&mut self, key: Key) {
        self.deferred.push(key);
    }

    /// A twin that is gone may not have named them. From then on it is on its own, or two could wait for each other.
    pub fn take_back(&mut self, now: Millis) -> Vec<Key> {
        let is_over = self.returned.is_some_and(|(at, _)| now >= at + WAKING_MS) && !self.defers(now);
        let Some((_, until)) = self.returned.take_if(|_| is_over) else { return Vec::new() };
        let deferred = std::mem::take(&mut self.deferred);
        if now < until { deferred } else { Vec::new() }
    }
}

fn is_recent(at: Option<Millis>, now: Millis) -> bool {
    at.is_some_and(|at| now < at + NOTED_MS)
}
