//! What the tracker knows about each router: whether it is heard, how it samples, and its share of memory.

use std::cell::OnceCell;
use std::ops::Range;

use branches::prefetch_read_data;
use floodwatch_model::claim::{LONGEST_MS, MOST_RUNS, Run};
use floodwatch_model::names::VantageId;

use crate::blindness::{Blindness, Sights};
use crate::fineness::Fineness;
use crate::load::Load;
use crate::overrun::Overrun;
use crate::sweeps::Sweeps;

/// Milliseconds of [`floodwatch_model::time::Mono`].
pub type Millis = u64;

/// How often old samples are folded into the normals.
pub const FOLD_MS: u64 = 3200;
/// A normal is the mean of about this long.
pub const MEMORY_MS: u64 = 300_000;
/// By then every normal has taken in some samples that have left the longest window.
pub const WARM_MS: u64 = LONGEST_MS as u64 + 2 * FOLD_MS;
/// By then every busy key that can be picked has been.
pub const PICKED_MS: u64 = 8000;
/// Less than the shortest calm that ends an attack, so that no end can rest on silence.
const SILENT_MS: u64 = 1500;
/// Flow caches commonly export once a minute.
const SLOW_SILENT_MS: u64 = 75_000;
/// After a silence, a router's calm counts once it has been heard for this long.
const RETURN_MS: u64 = 2000;
/// This much of each silence is learned as a lull, or a router that seldom has a sample would seem busy.
const LULL_MS: u64 = 500;

pub struct Router {
    pub vantage: VantageId,
    /// Its latest samples' usual weight.
    pub weight: f32,
    pub fineness: Fineness,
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
    /// The silences before that, as far back as a normal remembers.
    silences: Vec<Range<Millis>>,
    /// Set while there has lately been no room for a key that it makes busy.
    pub overrun: Option<Box<Overrun>>,
}

impl Router {
    pub fn new(vantage: VantageId) -> Self {
        Self {
            vantage,
            weight: 0.0,
            fineness: Fineness::default(),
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
            silences: Vec::new(),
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
            _ => {
                self.silences.retain(|silence| from < silence.end + MEMORY_MS);
                self.silences.push(self.silence_begins()..from);
                (from, from)
            }
        };
        self.heard_ms += to.saturating_sub(until);
        self.stretch = Some((since, until.max(to)));
    }

    /// After how long it is silent.
    fn silent_ms(&self) -> u64 {
        if self.is_slow { self.sweeps.overdue_ms() } else { SILENT_MS }
    }

    /// How long a gap can be that its next records account for.
    pub fn patience(&self) -> u64 {
        if self.is_slow { SLOW_SILENT_MS } else { SILENT_MS }
    }

    /// From when its traffic is unknown, if it is not heard again in time.
    fn silence_begins(&self) -> Millis {
        self.stretch.map_or(0, |(_, until)| until + if self.is_slow { self.silent_ms() } else { LULL_MS })
    }

    /// For how much of that time it was not silent.
    pub fn heard_in(&self, now: Millis, time: Range<Millis>) -> u64 {
        let is_silent = self.stretch.is_none_or(|(_, until)| now > until + self.patience());
        let present = is_silent.then(|| self.silence_begins()..now);
        let past = self.silences.iter().rev().take_while(|silence| silence.end > time.start);
        let overlap = |it: &Range<Millis>| it.end.min(time.end).saturating_sub(it.start.max(time.start));
        time.end.saturating_sub(time.start + past.chain(&present).map(overlap).sum::<u64>())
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

    /// Some if a key that was `picked` then may have been busy before, with no room for its normal.
    pub fn missed(&self, picked: Millis, now: Millis) -> Option<&Overrun> {
        self.overrun.as_deref().filter(|overrun| overrun.has_missed(picked, now))
    }

    /// How much of its normals is replaced by `heard_ms` from before the longest window. A young normal is a plain mean.
    pub fn gain(&self, now: Millis, heard_ms: u64, exposure_ms: u64) -> f32 {
        let unlearned_ms = self.heard_in(now, now.saturating_sub(LONGEST_MS.into())..now);
        let covered_ms = self.heard_ms.saturating_sub(unlearned_ms).min(exposure_ms).min(MEMORY_MS);
        heard_ms as f32 / covered_ms.max(heard_ms).max(1) as f32
    }
}

/// Which routers a page says nothing for. That depends on when the floods of its claims were last seen.
pub struct Unheard<'a> {
    routers: &'a [Router],
    now: Millis,
    hold_ms: u64,
    /// Those that are heard, and could be missing some flood.
    doubtful: OnceCell<Vec<&'a Router>>,
}

impl<'a> Unheard<'a> {
    /// `hold_ms` is how long a flood can take to show.
    pub fn new(routers: &'a [Router], now: Millis, hold_ms: u64) -> Self {
        Self { routers, now, hold_ms, doubtful: OnceCell::new() }
    }

    pub fn may_miss(&self, router: &Router, sights: &Sights) -> bool {
        router.blindness.may_miss(self.now, router.is_slow, sights.of(router.vantage), self.hold_ms)
    }

    /// Forgets the routers that could have shown the flood again by now, and have not.
    pub fn forget_former(&self, sights: &mut Sights) {
        sights.own.retain(|vantage, &mut sight| {
            let Ok(place) = self.routers.binary_search_by_key(vantage, |it| it.vantage) else { return false };
            let router = &self.routers[place];
            sights.latest.from() < sight.at + self.hold_ms.max(RETURN_MS)
                || !router.is_heard(self.now)
                || router.blindness.may_miss(self.now, router.is_slow, sight, self.hold_ms)
        });
    }

    pub fn are_the_same(&self, one: &Sights, other: &Sights) -> bool {
        let is_doubtful = |it: &&Router| it.is_heard(self.now) && self.may_miss(it, &Sights::default());
        let doubtful = self.doubtful.get_or_init(|| self.routers.iter().filter(is_doubtful).collect());
        doubtful.iter().all(|router| self.may_miss(router, one) == self.may_miss(router, other))
    }

    /// If they are too scattered to list, pages take turns: each is exact in one stretch of the roster, and leaves out
    /// all before and after it. Judges add up whom they have heard.
    pub fn runs(&self, sights: &Sights) -> Vec<Run> {
        let vouches = |it: &Router| it.is_heard(self.now) && !self.may_miss(it, sights);
        let runs = self.routers.chunk_by(|a, b| vouches(a) == vouches(b)).filter(|run| !vouches(&run[0]));
        let mut runs: Vec<Run> = runs.map(|run| (run[0].vantage, run[run.len() - 1].vantage)).collect();
        if runs.len() > MOST_RUNS {
            // Scrambled, or pages that go at a steady rhythm could always get the same turn.
            let turn = (self.now.wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes() >> 8) as usize;
            let first = turn % (runs.len() - 1).div_ceil(MOST_RUNS - 1) * (MOST_RUNS - 1);
            let whole = (runs[0].0, runs[runs.len() - 1].1);
            runs = runs[first.min(runs.len() - MOST_RUNS)..][..MOST_RUNS].to_vec();
            (runs[0].0, runs[MOST_RUNS - 1].1) = whole;
        }
        runs
    }
}
