//! What the tracker knows about each router: whether it is heard, how it samples, and its share of memory.

use branches::prefetch_read_data;
use floodwatch_model::claim::{LONGEST_MS, MOST_RUNS, Run};
use floodwatch_model::names::VantageId;

use crate::blindness::{Blindness, Sought};
use crate::load::Load;
use crate::sweeps::Sweeps;

/// Milliseconds of [`floodwatch_model::time::Mono`].
pub type Millis = u64;

/// How often old samples are folded into the normals.
pub const FOLD_MS: u64 = 3200;
/// A normal is the mean of about this long.
pub const MEMORY_MS: u64 = 300_000;
/// By then every normal has taken in some samples that have left the longest window.
const WARM_MS: u64 = LONGEST_MS as u64 + 2 * FOLD_MS;
/// By then every busy key that can be picked has been.
pub const PICKED_MS: u64 = 8000;
/// Less than the shortest calm that ends an attack, so that no end can rest on silence.
const SILENT_MS: u64 = 1500;
/// Flow caches commonly export once a minute.
const SLOW_SILENT_MS: u64 = 75_000;
/// After a silence, a router's calm counts once it has been heard for this long.
const RETURN_MS: u64 = 2000;

pub struct Router {
    pub vantage: VantageId,
    /// Its latest samples' usual weight.
    pub weight: f32,
    pub is_slow: bool,
    /// By its latest sample of TCP.
    pub lacks_flags: bool,
    pub sweeps: Sweeps,
    pub load: Load,
    pub blindness: Blindness,
    /// How many of its samples and normals are held.
    pub entries: u32,
    pub normals: u32,
    pub flows: u32,
    /// For how long it has been heard, in this run and those before.
    pub heard_ms: u64,
    /// When it was first heard after its last silence, and when it was last heard.
    stretch: Option<(Millis, Millis)>,
    /// The first and last of the recent times at which there was no room for a key that it makes busy.
    overrun: Option<(Millis, Millis)>,
}

impl Router {
    pub fn new(vantage: VantageId) -> Self {
        Self {
            vantage,
            weight: 0.0,
            is_slow: false,
            lacks_flags: false,
            sweeps: Sweeps::default(),
            load: Load::default(),
            blindness: Blindness::default(),
            entries: 0,
            normals: 0,
            flows: 0,
            heard_ms: 0,
            stretch: None,
            overrun: None,
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        let first = std::ptr::from_ref(self).cast::<u8>();
        prefetch_read_data::<_, 0>(first);
        prefetch_read_data::<_, 0>(first.wrapping_add(size_of::<Self>() - 1));
    }

    #[inline]
    pub fn on_heard(&mut self, from: Millis, to: Millis) {
        let (since, until) = match self.stretch {
            Some(stretch) if from <= stretch.1 + self.silent_ms() => stretch,
            Some((_, until)) if from <= until + self.patience() => (from, until),
            _ => (from, from),
        };
        self.heard_ms += to.saturating_sub(until);
        self.stretch = Some((since, until.max(to)));
    }

    /// After how long it is silent.
    fn silent_ms(&self) -> u64 {
        if self.is_slow { self.sweeps.overdue_ms() } else { SILENT_MS }
    }

    /// How long a gap can be that its next records account for.
    fn patience(&self) -> u64 {
        if self.is_slow { SLOW_SILENT_MS } else { SILENT_MS }
    }

    pub fn is_heard(&self, now: Millis) -> bool {
        self.stretch
            .is_some_and(|(since, until)| now <= until + self.silent_ms() && until >= since + RETURN_MS)
    }

    /// Whether its normals say anything.
    pub fn is_warm(&self) -> bool {
        self.heard_ms >= WARM_MS + if self.is_slow { SLOW_SILENT_MS } else { 0 }
    }

    pub fn on_stall(&mut self, now: Millis) {
        if !self.is_warm() {
            (self.heard_ms, self.stretch) = (0, self.stretch.map(|_| (now, now)));
        }
    }

    pub fn on_overrun(&mut self, now: Millis) {
        let recent = self.overrun.filter(|&(_, last)| now < last + PICKED_MS + MEMORY_MS);
        self.overrun = Some((recent.map_or(now, |(first, _)| first), now));
    }

    /// Whether a key that was `picked` then may have been busy before, with no room for its normal.
    pub fn has_missed(&self, picked: Millis, now: Millis) -> bool {
        now < picked + MEMORY_MS
            && self.overrun.is_some_and(|(first, last)| (first..last + PICKED_MS).contains(&picked))
    }

    /// How much of its normals the `span` before the longest window replaces. A young normal is a plain mean.
    pub fn gain(&self, now: Millis, span: u64, exposure_ms: u64) -> f32 {
        if self.stretch.is_none_or(|stretch| now > stretch.1 + self.patience() + span) {
            return 0.0;
        }
        span as f32
            / self.heard_ms.saturating_sub(LONGEST_MS.into()).min(exposure_ms).min(MEMORY_MS).max(span) as f32
    }
}

/// The routers for which a page says nothing. If they are too scattered to list, pages take turns: each is exact in one
/// stretch of the roster, and leaves out all before and after it. Judges add up whom they have heard.
pub fn unheard(routers: &[Router], now: Millis, sought: Sought) -> Vec<Run> {
    let vouches = |it: &Router| it.is_heard(now) && !it.blindness.may_miss(now, it.is_slow, sought);
    let runs = routers.chunk_by(|a, b| vouches(a) == vouches(b)).filter(|run| !vouches(&run[0]));
    let mut runs: Vec<Run> = runs.map(|run| (run[0].vantage, run[run.len() - 1].vantage)).collect();
    if runs.len() > MOST_RUNS {
        // Scrambled, or pages that go at a steady rhythm could always get the same turn.
        let turn = (now.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes() >> 8) as usize;
        let first = turn % (runs.len() - 1).div_ceil(MOST_RUNS - 1) * (MOST_RUNS - 1);
        let whole = (runs[0].0, runs[runs.len() - 1].1);
        runs = runs[first.min(runs.len() - MOST_RUNS)..][..MOST_RUNS].to_vec();
        (runs[0].0, runs[MOST_RUNS - 1].1) = whole;
    }
    runs
}
