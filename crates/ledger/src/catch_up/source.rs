//! How much to ask of one member at a time, and when to give up on it.
//!
//! Pages share their link with findings and votes, and perhaps a bottleneck with other links. So the
//! window follows the delay: it opens until pages queue for [`QUEUE`], which fills a link of any speed
//! and holds up what is behind them by about that long.

use std::collections::VecDeque;
use std::time::Duration;

use floodwatch_model::names::{RegionName, ServerName};
use floodwatch_model::time::Mono;

use super::BUDGET;

const QUEUE: Duration = Duration::from_millis(20);
/// The window's growth in one round trip, while there is hardly a queue.
const GROWTH: f64 = 2.0;
/// These three are weights.
const FIRST_WINDOW: usize = 2 << 20;
const MIN_WINDOW: usize = 4 << 10;
const MAX_PAGE: usize = 128 << 10;
const FIRST_PATIENCE_TICKS: u32 = 6;
const MAX_PATIENCE_TICKS: u32 = 24;

/// A page that is on its way: the verdicts in `after + 1..=last`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ask {
    pub region: RegionName,
    pub after: u64,
    pub last: u64,
    pub weight: usize,
}

/// What a page's arrival is measured against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Probe {
    asked: Mono,
    /// The load then, with this page.
    load: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    pub name: ServerName,
    /// It has let a page time out, and has sent none since.
    pub silent: bool,
    /// Oldest first, which is how a link delivers them. So only the first needs a timer.
    asks: VecDeque<(Ask, Option<Probe>)>,
    ticks_waited: u32,
    patience_ticks: u32,
    window: usize,
    least_delay: Duration,
}

impl Source {
    pub fn new(name: ServerName) -> Self {
        Self {
            name,
            silent: false,
            asks: VecDeque::new(),
            ticks_waited: 0,
            patience_ticks: FIRST_PATIENCE_TICKS,
            window: FIRST_WINDOW,
            least_delay: Duration::MAX,
        }
    }

    pub fn asks(&self) -> impl Iterator<Item = &Ask> {
        self.asks.iter().map(|(ask, _)| ask)
    }

    /// The weight of the pages on their way.
    pub fn load(&self) -> usize {
        self.asks().map(|ask| ask.weight).sum()
    }

    pub fn room(&self) -> usize {
        self.window.saturating_sub(self.load())
    }

    /// A slow link gets short pages. So does an idle one at first, which shows its bare round trip.
    pub fn page_weight(&self) -> usize {
        MAX_PAGE.min(self.window / 32).min(self.load().max(MIN_WINDOW))
    }

    pub fn ask(&mut self, ask: Ask, now: Mono) {
        // After a timeout, nobody knows which asking a page answers.
        let probe = (!self.silent).then(|| Probe { asked: now, load: self.load() + ask.weight });
        self.asks.push_back((ask, probe));
    }

    /// Stops waiting for pages whose verdicts came some other way.
    pub fn retain(&mut self, is_wanted: impl Fn(&Ask) -> bool) {
        if self.asks.front().is_some_and(|(first, _)| !is_wanted(first)) {
            self.ticks_waited = 0;
        }
        self.asks.retain(|(ask, _)| is_wanted(ask));
    }

    pub fn on_page(&mut self, region: &RegionName, after: u64, now: Mono) {
        if std::mem::take(&mut self.silent) {
            // It may only be far away or slow, and must not be given up on for ever.
            self.patience_ticks = MAX_PATIENCE_TICKS.min(2 * self.patience_ticks);
        }
        let Some(at) = self.asks().position(|ask| ask.after == after && ask.region == *region) else {
            return;
        };
        if at == 0 {
            self.ticks_waited = 0;
        }
        if let Some((_, Some(probe))) = self.asks.remove(at) {
            self.adapt(probe.load, now.since(probe.asked));
        }
    }

    /// The link has carried `load` in `delay`. The window is what it carries in a round trip and a queue.
    fn adapt(&mut self, load: usize, delay: Duration) {
        // With so little on its way the delay is not ours, and yielding further would never end.
        let is_bare = self.window == MIN_WINDOW && load <= MIN_WINDOW;
        self.least_delay = if is_bare { delay } else { delay.min(self.least_delay) };
        let queued = delay - self.least_delay;
        let factor =
            if queued < QUEUE / 2 { GROWTH } else { (self.least_delay + QUEUE).div_duration_f64(delay) };
        let fitting = ((load as f64 * factor) as usize).clamp(MIN_WINDOW, BUDGET);
        self.window = if queued < QUEUE { fitting.max(self.window) } else { fitting };
    }

    /// Whether it has just been given up on. Its pages are then free to be asked of another.
    pub fn on_tick(&mut self) -> bool {
        self.ticks_waited += u32::from(!self.asks.is_empty());
        let timed_out = self.ticks_waited >= self.patience_ticks;
        if timed_out {
            self.asks.clear();
            (self.silent, self.ticks_waited) = (true, 0);
            self.window = MIN_WINDOW.max(self.window / 4);
        }
        timed_out
    }
}
