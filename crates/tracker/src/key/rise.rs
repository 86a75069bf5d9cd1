//! A key whose gauges have filled, and when it is next weighed.
//!
//! A rise is weighed whenever its samples have grown by a fixed share. A liar can swell that count, so new samples
//! also wait no longer than a part of each window. Either way a sample is weighed a bounded number of times.
//! What is close to a name is weighed as soon as it can have one, so that the luck of a schedule does not date it. A rise that
//! stops gets a last look in all windows, so that no schedule loses a short flood.

use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use floodwatch_model::shape::Shape;

use super::naming::Naming;
use crate::classes::ClassSet;
use crate::intake::Entry;
use crate::sampling::floor_seconds;
use crate::thresholds::{BURST_MS, POLL_LAG_MS};
use crate::time::{LONG_AGO, LONGEST_WINDOW_MS, Ms, WINDOWS_MS, seconds};

/// A rise is over when no gauge has been full for this long.
const OVER_MS: Ms = WINDOWS_MS[2];
/// How often a key can be weighed, unless its flood lacks only time.
const SOONEST_MS: Ms = 2;
/// The most that waiting adds to an abrupt flood's delay.
const RIPENING_REST_MS: Ms = 1;
/// Fewer samples than this are cheap to weigh, so that is done whenever they have grown by an eighth.
const FEW_SAMPLES: u32 = 48;
/// A block whose rise has this many is not weighed again for each of its victims, but only as its samples grow.
const MANY_SAMPLES: u32 = 128;
/// All windows are weighed once so long has passed for each sample in the log.
const WAIT_MS_PER_SAMPLE: Ms = 2;
/// How often a window is weighed in its own length, while the rise is younger than two of it, and afterwards.
const KEEN_TIMES: Ms = 6;
const STEADY_TIMES: Ms = 3;
/// A rise gets its last look once it has had no sample for this long.
const LAST_LOOK_MS: Ms = 2 * WINDOWS_MS[0];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Nothing has come since it was weighed.
    Idle,
    Due(Ms),
    /// It is due, and waits for a poll to have time for it.
    Waiting,
}

/// A flood that passes only with the loudest routers.
#[derive(Clone, Copy, Debug)]
pub struct Unconfirmed {
    pub since: Ms,
    pub report_at: Ms,
}

#[derive(Clone, Debug)]
pub struct Rise {
    pub turn: Turn,
    /// The classes whose gauges have filled.
    pub classes: ClassSet,
    /// When the last of those first did, and when any last did.
    since: Ms,
    pub latest_at: Ms,
    /// How many samples have found their gauge full, in all and as of the last weighing.
    samples: u32,
    weighed_samples: u32,
    /// How many of them have followed each other closely.
    pub streak: u8,
    /// At how many each window is weighed at the latest, since something in it was close to a name.
    awaited_samples: [u32; WINDOWS_MS.len()],
    /// A bit for each router that they came from, by its index's low bits.
    router_bits: u64,
    /// Their volume since the last weighing, in seconds at the floor.
    floor_s: f32,
    /// That volume when it began to wait. Once it has doubled, the key takes a new place in the queue.
    queued_floor_s: f32,
    /// When it first began to wait, since the last weighing.
    queued_at: Option<Ms>,
    /// It is not weighed again before this.
    rests_until: Ms,
    /// Whether the last weighing found a flood that lacked only time.
    pub is_ripening: bool,
    /// When a burst that began with that flood would be over, and whether a sample from outside it has come since.
    burst_until: Ms,
    has_outlasted: bool,
    /// Whether a long window lacked only a baseline. The doubt lasts only as long as each weighing renews it.
    pub is_doubted: bool,
    /// Whether such a flood has been seen to begin, so that the first baselines may yet confirm it.
    pub has_grown: bool,
    /// Whether a late sample has come since then. Any window may have been filled at once.
    pub has_late_news: bool,
    /// Whether its latest samples have been weighed, but not in the longer windows.
    pub awaits_last_look: bool,
    weighed_at: [Ms; WINDOWS_MS.len()],
    /// The time of the earliest sample that has found its gauge full since the last weighing.
    news_from: Ms,
    /// Whether it has held calm back, which it may do once.
    pub was_suspect: bool,
    /// A size with which other sizes have risen, as they do with a tunnel's full packets.
    pub tunnel: Option<Shape>,
    pub unconfirmed: Option<Unconfirmed>,
    searched_at: Ms,
    next_search_at: Ms,
    /// While the key is cold, when it may next be asked how much of its classes is explained.
    pub next_excuse_at: Ms,
    pub naming: Naming,
}

impl Default for Rise {
    fn default() -> Self {
        Self {
            turn: Turn::Idle,
            classes: ClassSet::default(),
            since: LONG_AGO,
            latest_at: LONG_AGO,
            samples: 0,
            weighed_samples: 0,
            streak: 0,
            awaited_samples: [u32::MAX; _],
            router_bits: 0,
            floor_s: 0.0,
            queued_floor_s: 0.0,
            queued_at: None,
            rests_until: LONG_AGO,
            is_ripening: false,
            burst_until: LONG_AGO,
            has_outlasted: false,
            is_doubted: false,
            has_grown: false,
            has_late_news: false,
            awaits_last_look: false,
            weighed_at: [LONG_AGO; _],
            news_from: Ms::MAX,
            was_suspect: false,
            tunnel: None,
            unconfirmed: None,
            searched_at: LONG_AGO,
            next_search_at: LONG_AGO,
            next_excuse_at: LONG_AGO,
            naming: Naming::default(),
        }
    }
}

/// A key's [`Rise`]. Most keys are calm, so it takes memory only from its first change.
#[derive(Default)]
pub struct LazyRise(Option<Box<Rise>>);

impl LazyRise {
    /// Gives the memory back once nothing in it can matter.
    pub fn forget_if_long_over(&mut self, now: Ms) {
        let is_long_over =
            |rise: &Rise| rise.is_over(now - 2 * LONGEST_WINDOW_MS) && rise.naming.taken_victims(now) < 0.01;
        self.0.take_if(|rise| is_long_over(rise));
    }
}

impl Deref for LazyRise {
    type Target = Rise;

    #[inline]
    fn deref(&self) -> &Rise {
        static NONE: LazyLock<Rise> = LazyLock::new(Rise::default);
        self.0.as_deref().unwrap_or_else(|| &NONE)
    }
}

impl DerefMut for LazyRise {
    #[inline]
    fn deref_mut(&mut self) -> &mut Rise {
        self.0.get_or_insert_default()
    }
}

impl Rise {
    pub fn is_over(&self, now: Ms) -> bool {
        self.turn == Turn::Idle && now > self.latest_at + OVER_MS
    }

    /// Whether an abrupt flood would have been named by now.
    pub fn is_old(&self, now: Ms) -> bool {
        !self.is_over(now) && now >= self.since + 2 * WINDOWS_MS[1]
    }

    pub fn fills_all_windows(&self, now: Ms) -> bool {
        now >= self.since + LONGEST_WINDOW_MS
    }

    /// From when its samples have not been weighed. One that came just before the news may have found its gauge low.
    pub fn unweighed_from(&self) -> Ms {
        (self.weighed_at[0] + 1).clamp(self.news_from - WINDOWS_MS[0], self.news_from)
    }

    /// Whether more routers have shown it than the liars are likely to be.
    pub fn is_honest(&self, liars: usize) -> bool {
        self.router_bits.count_ones() as usize > liars.min(u64::BITS as usize / 2)
    }

    /// Its rate since the last weighing, if it is honest. By volume, small floods that have waited long would go before
    /// a large new one. A block shares it with the victims named in it.
    pub fn honest_rate(&self, now: Ms, liars: usize) -> Option<f32> {
        let lasted_ms = WINDOWS_MS[0].max(now - self.since.max(self.weighed_at[0]));
        self.is_honest(liars)
            .then(|| self.floor_s / seconds(lasted_ms) / (1.0 + self.naming.taken_victims(now)))
    }

    /// Whether some window may have a name after so many more samples.
    pub fn lacks_at_most(&self, samples: u32) -> bool {
        self.awaited_samples.iter().any(|&awaited| awaited.saturating_sub(self.samples) <= samples)
    }

    pub fn wait(&mut self, now: Ms) {
        (self.turn, self.queued_floor_s) = (Turn::Waiting, self.floor_s);
        self.queued_at.get_or_insert(now);
    }

    /// It has been weighed, but what was found must be looked at again. A long wait still counts then.
    pub fn put_off(&mut self, now: Ms, due: Ms) {
        self.turn = Turn::Due(due);
        self.queued_at.take_if(|at| now <= *at + POLL_LAG_MS);
    }

    /// For how long no poll has had time for it.
    pub fn waited_ms(&self, now: Ms) -> Ms {
        self.queued_at.map_or(0, |at| now - at)
    }

    /// Whether it has many samples, and the last poll had no time for it.
    pub fn is_large_and_waiting(&self) -> bool {
        self.turn == Turn::Waiting && self.samples >= MANY_SAMPLES
    }

    /// Whether it has had many samples for each shortest window.
    pub fn is_dense(&self, now: Ms) -> bool {
        Ms::from(self.samples) * WINDOWS_MS[0]
            >= Ms::from(MANY_SAMPLES) * (now - self.since).max(WINDOWS_MS[0])
    }

    /// Whether it should be weighed out of turn, because a narrower key is about to name a part of it.
    pub fn is_worth_asking(&self, now: Ms) -> bool {
        self.turn != Turn::Idle
            && !self.awaits_last_look
            && match self.is_ripening {
                true => now >= self.rests_until,
                false => self.has_news() || now >= self.rests_until && self.samples < MANY_SAMPLES,
            }
    }

    /// Whether its samples have grown by a fixed share since the last weighing.
    #[inline]
    pub fn has_many_more(&self) -> bool {
        let before = self.weighed_samples;
        self.samples - before > if before < FEW_SAMPLES { before / 8 } else { before / 2 }
    }

    /// When to look again, if it has only just risen and its flood lacks only time.
    pub fn ripe_at(&self, now: Ms) -> Option<Ms> {
        (self.is_ripening && now < self.since + 2 * WINDOWS_MS[0])
            .then(|| self.rests_until.max(now + RIPENING_REST_MS))
    }

    /// Counts a sample that found its gauge full. Returns when the key is due, if that is sooner than it was.
    #[inline]
    pub fn add(&mut self, now: Ms, entry: &Entry) -> Option<Ms> {
        if self.is_over(now) {
            *self = Self::default();
        }
        if !self.classes.has(entry.class) {
            self.classes |= entry.class.into();
            self.awaited_samples = self.awaited_samples.map(|it| it.saturating_sub(self.samples));
            (self.since, self.samples, self.weighed_samples) = (now, 0, 0);
        }
        (self.latest_at, self.news_from) = (now, self.news_from.min(entry.at));
        (self.samples, self.awaits_last_look) = (self.samples.saturating_add(1), false);
        self.router_bits |= 1 << (entry.router % 64);
        self.floor_s += floor_seconds(entry.weight, entry.length);
        self.has_outlasted |= self.is_ripening
            && (entry.at - Ms::from(entry.span_ms) > self.burst_until
                || entry.at < self.burst_until - BURST_MS);
        let due = self.rests_until.max(if self.has_news() { now } else { self.due_at(0, now) });
        let is_sooner = match self.turn {
            Turn::Idle => true,
            Turn::Due(before) => due < before,
            Turn::Waiting => self.floor_s >= 2.0 * self.queued_floor_s && due <= now,
        };
        is_sooner.then(|| {
            self.turn = Turn::Due(due);
            due
        })
    }

    /// Whether enough has come since the last weighing to change what it found.
    #[inline]
    pub fn has_news(&self) -> bool {
        self.has_many_more()
            || self.has_outlasted
            || self.awaited_samples.iter().any(|&awaited| self.samples >= awaited)
    }

    #[inline]
    fn due_at(&self, window: usize, now: Ms) -> Ms {
        let is_keen = now < self.since + 2 * WINDOWS_MS[window.max(1)];
        self.weighed_at[window] + WINDOWS_MS[window] / if is_keen { KEEN_TIMES } else { STEADY_TIMES }
    }

    /// How many of the windows are to be weighed now, shortest first. `logged` is None if no thin flood could be named.
    pub fn windows_due(&self, now: Ms, logged: Option<usize>) -> usize {
        // Any sample of a thin flood may be the one that names it, and its whole log is cheap to weigh.
        let waited_ms = now - self.weighed_at[WINDOWS_MS.len() - 1];
        let is_cheap = logged.is_some_and(|logged| waited_ms >= logged as Ms * WAIT_MS_PER_SAMPLE);
        if is_cheap
            || self.awaits_last_look
            || self.has_late_news
            || self.is_doubted
            || self.unconfirmed.is_some_and(|unconfirmed| now >= unconfirmed.report_at)
        {
            return WINDOWS_MS.len();
        }
        // A window can only add to the one before if the rise is thin, or reaches back beyond that one.
        let can_add =
            |window: usize| self.samples < FEW_SAMPLES || now - self.since > WINDOWS_MS[window - 1] / 2;
        let is_due = |&window: &usize| {
            now >= self.due_at(window, now)
                || self.samples >= self.awaited_samples[window]
                || self.has_news() && can_add(window)
        };
        1 + (1..WINDOWS_MS.len()).rfind(is_due).unwrap_or(0)
    }

    /// Whether a weighing of so many windows also looks for a flood that passes only with the loudest routers.
    pub fn seeks_unconfirmed(&self, now: Ms, windows: usize) -> bool {
        let is_due = now >= self.next_search_at || windows == WINDOWS_MS.len();
        self.unconfirmed.map_or(is_due, |known| now >= known.report_at)
    }

    /// None unless the search for an unconfirmed flood has found nothing within that time. It gives the end of that time.
    pub fn searched_in_vain(&self, now: Ms, within_ms: Ms) -> Option<Ms> {
        Some(self.searched_at + within_ms).filter(|&until| now < until && self.unconfirmed.is_none())
    }

    /// A young rise may lack only time, so the search rests for no longer than the rise has lasted.
    pub fn rest_search(&mut self, now: Ms, rest_ms: Ms) {
        (self.searched_at, self.next_search_at) = (now, now + rest_ms.min(now - self.since));
    }

    /// For each window that has just been weighed, how many more samples could name a flood in it.
    pub fn await_samples(&mut self, lacking: &[Option<u32>]) {
        for (awaited, lacking) in self.awaited_samples.iter_mut().zip(lacking) {
            *awaited = self.samples.saturating_add(lacking.unwrap_or(u32::MAX));
        }
    }

    /// Call it after a weighing that left windows out. It gives when they are weighed, unless another sample comes first.
    pub fn await_last_look(&mut self) -> Ms {
        let due = self.rests_until.max(self.latest_at + LAST_LOOK_MS);
        (self.turn, self.awaits_last_look) = (Turn::Due(due), true);
        due
    }

    /// `unripe_ms` is how much longer a flood must last, if that is all that it lacks. It is negative once the flood
    /// lacks only the datagrams that show it.
    pub fn on_weighed(&mut self, now: Ms, windows: usize, rest_ms: Ms, unripe_ms: Option<Ms>) {
        (self.turn, self.queued_at, self.awaits_last_look) = (Turn::Idle, None, false);
        self.weighed_samples = self.samples;
        self.floor_s = 0.0;
        (self.has_late_news, self.news_from) = (false, Ms::MAX);
        self.weighed_at[..windows].fill(now);
        self.is_ripening = unripe_ms.is_some();
        (self.burst_until, self.has_outlasted) = (now + unripe_ms.unwrap_or(0) - 1, false);
        // However much work it is, a new flood that lacks only time must not wait for more than that time.
        let rest_ms =
            if self.ripe_at(now).is_some() { rest_ms.min(RIPENING_REST_MS) } else { rest_ms.max(SOONEST_MS) };
        self.rests_until = now + rest_ms.max(unripe_ms.unwrap_or(0));
    }
}
