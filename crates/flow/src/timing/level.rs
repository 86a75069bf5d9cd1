//! Tells a clock that has lost time from a queue, by how the lag goes on.
//!
//! It rests on one assumption: no queue holds its length for a quarter of an hour without overflowing. A queue stands level
//! only while it is full, and it then drops what it has no room for.

use super::lag::{SPARE, WANDER};
use super::{MILLISECOND, Micros, SECOND};

const PROOF: Micros = 900 * SECOND;
/// Jitter and stalls are left out by taking the least lag of each such time.
const WINDOW: Micros = 10 * SECOND;
/// Least lags that are this close are level. That leaves room for two crystals to wander apart.
const TOLERANCE: Micros = 12 * MILLISECOND + (2.0 * WANDER * PROOF as f64) as Micros;
/// A path may lose one datagram in so many without any queue being full.
const STRAY_LOSS: u32 = 1000;

#[derive(Default)]
pub struct Level(Option<Box<Watch>>);

/// Kept only while there is a lag.
struct Watch {
    window_ends: Micros,
    /// The least lag of this window lies between these, since a coarse clock is unsure of each.
    least: Micros,
    least_at_most: Micros,
    run: Option<Run>,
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
    /// Takes a datagram's lag, which may be longer by `unsure`. True once the lag has stood level for long enough.
    #[inline]
    pub fn has_stood(&mut self, now: Micros, lag: Micros, unsure: Micros, follows_loss: bool) -> bool {
        let has_stood = lag >= SPARE
            && self.0.get_or_insert_with(|| Watch::new(now, None).into()).add(now, lag, unsure, follows_loss);
        if lag < SPARE || has_stood {
            self.0 = None;
        }
        has_stood
    }
}

impl Watch {
    fn new(now: Micros, run: Option<Run>) -> Self {
        Self { window_ends: now + WINDOW, least: Micros::MAX, least_at_most: Micros::MAX, run }
    }

    #[cold]
    fn add(&mut self, now: Micros, lag: Micros, unsure: Micros, follows_loss: bool) -> bool {
        (self.least, self.least_at_most) = (self.least.min(lag), self.least_at_most.min(lag + unsure));
        if let Some(run) = &mut self.run {
            run.datagrams = run.datagrams.saturating_add(1);
            run.losses = run.losses.saturating_add(follows_loss.into());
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
        *self = Self::new(now, Some(run));
        has_stood
    }
}

impl Run {
    fn is_level(&self) -> bool {
        self.highest <= self.lowest + TOLERANCE && self.losses <= 1 + self.datagrams / STRAY_LOSS
    }
}
