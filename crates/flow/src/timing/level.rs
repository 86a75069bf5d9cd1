//! Tells a clock that has lost time from a queue, by how the lag goes on.
//!
//! It rests on one assumption: no queue holds its length for a quarter of an hour without overflowing. A queue stands level
//! only while it is full, and it then drops what it has no room for. A path that has grown longer stands level too, but what it
//! holds was missing while it grew.

use super::lag::{SPARE, WANDER};
use super::{MILLISECOND, Micros, SECOND, seconds};

const PROOF: Micros = 900 * SECOND;
/// Jitter and stalls are left out by taking the least lag of each such time.
const WINDOW: Micros = 10 * SECOND;
/// Least lags that are this close are level. That leaves room for two crystals to wander apart.
const TOLERANCE: Micros = 12 * MILLISECOND + (2.0 * WANDER * PROOF as f64) as Micros;
/// A path may lose one datagram in so many without any queue being full.
const STRAY_LOSS: u32 = 1000;
/// A lag that grows by less in a window would have faded.
const GROWTH: Micros = 100 * MILLISECOND;

/// What a datagram has, besides its clock's reading.
#[derive(Clone, Copy)]
pub struct Contents {
    pub records: u32,
    pub follows_loss: bool,
}

/// The likelier cause of a lag that has stood level.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Slew,
    Unknown,
}

#[derive(Default)]
pub struct Level(Option<Box<Watch>>);

/// Kept only while there is a lag.
struct Watch {
    window_ends: Micros,
    /// The least lag of this window lies between these, since a coarse clock is unsure of each.
    least: Micros,
    least_at_most: Micros,
    records: f32,
    run: Option<Run>,
    growth: Growth,
}

/// The records of the windows in which the lag grew, and of the others.
#[derive(Clone, Copy, Default)]
struct Growth {
    /// The highest least lag so far, and the last window. Only the next one shows whether the lag grew in that.
    last: Option<(Micros, Tally)>,
    lag: Micros,
    growing: Tally,
    level: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    seconds: f32,
    records: f32,
}

/// Windows in a row whose least lags agree.
struct Run {
    since: Micros,
    highest: Micros,
    lowest: Micros,
    datagrams: u32,
    losses: u32,
}

impl Level {
    /// Takes a datagram's lag, which may be longer by `unsure`. Gives a cause once the lag has stood level for long enough.
    #[inline]
    pub fn add(&mut self, now: Micros, lag: Micros, unsure: Micros, contents: Contents) -> Option<Cause> {
        if lag < SPARE {
            self.0 = None;
            return None;
        }
        self.0.get_or_insert_with(|| Watch::new(now, None, Growth::default()).into());
        self.0.take_if(|watch| watch.add(now, lag, unsure, contents)).map(|watch| watch.growth.cause())
    }
}

impl Watch {
    fn new(now: Micros, run: Option<Run>, growth: Growth) -> Self {
        Self {
            window_ends: now + WINDOW,
            least: Micros::MAX,
            least_at_most: Micros::MAX,
            records: 0.0,
            run,
            growth,
        }
    }

    #[cold]
    fn add(&mut self, now: Micros, lag: Micros, unsure: Micros, contents: Contents) -> bool {
        self.records += contents.records as f32;
        (self.least, self.least_at_most) = (self.least.min(lag), self.least_at_most.min(lag + unsure));
        if let Some(run) = &mut self.run {
            run.datagrams = run.datagrams.saturating_add(1);
            run.losses = run.losses.saturating_add(contents.follows_loss.into());
        }
        if now < self.window_ends {
            return false;
        }
        let fresh =
            Run { since: now, highest: self.least, lowest: self.least_at_most, datagrams: 0, losses: 0 };
        let extended = self.run.take().map(|run| Run {
            highest: run.highest.max(fresh.highest),
            lowest: run.lowest.min(fresh.lowest),
            ..run
        });
        let run = extended.filter(Run::is_level).unwrap_or(fresh);
        let has_stood = now >= run.since + PROOF;
        self.growth.add(
            self.least,
            Tally { seconds: seconds(now + WINDOW - self.window_ends), records: self.records },
        );
        *self = Self::new(now, Some(run), self.growth);
        has_stood
    }
}

impl Growth {
    fn add(&mut self, least: Micros, window: Tally) {
        let (highest, last) = self.last.unwrap_or((least, Tally::default()));
        let grown = Some(least.saturating_sub(highest)).filter(|&grown| grown > GROWTH);
        let tally = if grown.is_some() { &mut self.growing } else { &mut self.level };
        *tally = Tally { seconds: tally.seconds + last.seconds, records: tally.records + last.records };
        (self.lag, self.last) = (self.lag + grown.unwrap_or(0), Some((highest.max(least), window)));
    }

    fn cause(&self) -> Cause {
        let Self { growing, level, .. } = self;
        let missing_s = growing.seconds - growing.records * level.seconds / level.records.max(1.0);
        if missing_s < seconds(self.lag) / 2.0 { Cause::Slew } else { Cause::Unknown }
    }
}

impl Run {
    fn is_level(&self) -> bool {
        self.highest <= self.lowest + TOLERANCE && self.losses <= 1 + self.datagrams / STRAY_LOSS
    }
}
