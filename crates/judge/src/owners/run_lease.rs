//! A server's heartbeats say that its owners' active runs go on. That is true only while those owners have turns.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_model::run::{NextLook, Run, RunState, TrackerNews};
use floodwatch_model::time::{LEASE, Mono, TICK};

#[derive(Default)]
pub(crate) struct RunLease {
    /// By their numbers.
    active: BTreeMap<u64, Run>,
    /// As the node was last told.
    pub next_look: NextLook,
    /// The owners' last news, with nothing in it.
    blank: Option<TrackerNews>,
    /// Since that news. A pause of the whole server does not count, since it sends no heartbeat either.
    waited: Duration,
    polled_at: Mono,
}

impl RunLease {
    pub fn renew(&mut self, news: &TrackerNews) {
        for run in &news.runs {
            match run.is_active() {
                true => self.active.insert(run.id.number, run.clone()),
                false => self.active.remove(&run.id.number),
            };
        }
        self.blank = Some(TrackerNews::blank(news.region.clone(), news.boot));
        self.next_look = news.next_look.unwrap_or(self.next_look);
        self.waited = Duration::ZERO;
    }

    /// Gives the active runs as unheard, once the lease has run out.
    pub fn poll(&mut self, now: Mono) -> Option<TrackerNews> {
        self.waited += now.since(std::mem::replace(&mut self.polled_at, now)).min(TICK);
        let has_floods = !self.active.is_empty() || self.next_look != NextLook::Never;
        let blank = self.blank.take_if(|_| self.waited >= LEASE && has_floods)?;
        self.next_look = NextLook::Never;
        let runs = std::mem::take(&mut self.active).into_values();
        let runs = runs.map(|run| Run { state: RunState::Unheard, ..run }).collect();
        Some(TrackerNews { runs, next_look: Some(NextLook::Never), ..blank })
    }
}
