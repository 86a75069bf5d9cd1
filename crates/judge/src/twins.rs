//! Which collectors have a twin that has been watching their routers. One that returns goes by such a twin.

use std::time::Duration;

use floodwatch_model::time::{Mono, Now};

use crate::assignment::Source;
use crate::links;

/// By then the twin has normals, even if it started with none. One that returned with the other has not watched.
const WATCHED: Duration = Duration::from_secs(25);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Twins {
    /// For each source, since when twins have heard most of its routers.
    since: Vec<Option<Mono>>,
    next_look: Mono,
}

impl Twins {
    pub(crate) fn new(sources: usize) -> Self {
        Self { since: vec![None; sources], next_look: Mono::default() }
    }

    pub(crate) fn poll(&mut self, now: Now, sources: &[Source], links: &[links::Judge]) {
        if now.mono < self.next_look {
            return;
        }
        self.next_look = now.mono + LOOK_EVERY;
        for (since, source) in self.since.iter_mut().zip(sources) {
            let heard = source.seats().filter(|&(seat, copy)| links[source.cell].hears(now, seat, copy ^ 1));
            *since = since.or(Some(now.mono)).filter(|_| 2 * heard.count() > source.vantages.len());
        }
    }

    pub(crate) fn has(&self, now: Mono, source: usize) -> bool {
        self.since[source].is_some_and(|since| now.since(since) >= WATCHED)
    }
}
