//! Pauses between tries, event by event, so that one prefix that an output rejects blocks no other.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::time::Mono;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Longer than any delivery may take.
const FORGET_AFTER: Duration = Duration::from_hours(2);

/// For each key, when it last failed and how long it then waits.
#[derive(Debug, Default)]
pub struct Retries(BTreeMap<String, (Mono, Duration)>);

impl Retries {
    pub fn may_try(&self, now: Mono, key: &str) -> bool {
        self.0.get(key).is_none_or(|&(failed, pause)| now.since(failed) >= pause)
    }

    pub fn last_failed(&self, key: &str) -> Option<Mono> {
        self.0.get(key).map(|&(failed, _)| failed)
    }

    pub fn succeeded(&mut self, key: &str) {
        self.0.remove(key);
    }

    pub fn failed(&mut self, now: Mono, key: String) {
        self.0.retain(|_, (failed, _)| now.since(*failed) < FORGET_AFTER);
        let pause = self.0.get(&key).map_or(FIRST_PAUSE, |(_, pause)| (2 * *pause).min(LONGEST_PAUSE));
        self.0.insert(key, (now, pause));
    }
}
