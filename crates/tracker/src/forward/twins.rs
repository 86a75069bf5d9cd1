//! Which of a router's senders hears it worse than another.
//!
//! A judge takes each excerpt from one twin, and the watermark from either. If the first had stopped hearing the router,
//! its lack of samples would pass for a calm that the second has heard. So it is passed over, as if it were down.

use std::collections::BTreeMap;

use floodwatch_model::keys::Sender;

use super::page::Progress;
use super::progress::watermark;
use crate::time::{LATEST_MS, Ms};

/// Losses count for about this long, and to be this late is as bad as to hear nothing.
const MEMORY_MS: f32 = 1000.0;
/// Twins that hear the same differ by less than this in their shortfalls.
const ALIKE: f32 = 0.15;
/// What it counts that some records cannot be read, or that the router has yet to be learned.
const IMPAIRED: f32 = 2.0 * ALIKE;

#[derive(Default)]
pub struct Twins(BTreeMap<Sender, Hearing>);

struct Hearing {
    last: (Ms, Progress),
    missed_share: f32,
    /// About which share of the router's latest samples it lacks.
    shortfall: f32,
}

impl Twins {
    pub fn on_progress(&mut self, sender: Sender, next @ (at, progress): (Ms, Progress)) {
        self.0.retain(|_, it| at < it.last.0 + LATEST_MS);
        let missed_share = self.0.get(&sender).map_or(0.0, |&Hearing { last, missed_share, .. }| {
            let passed_ms = (watermark(next) - watermark(last)).max(1) as f32;
            let share = (progress.missed_ms.wrapping_sub(last.1.missed_ms) as f32 / passed_ms).min(1.0);
            share + (missed_share - share) * (-passed_ms / MEMORY_MS).exp()
        });
        // Each twin learns a cache's timeouts for itself, so their watermarks cannot be compared.
        let others = self.0.values().filter(|_| progress.inactive_timeout_ms == 0);
        let late_ms = others.map(|it| watermark(it.last) - watermark(next)).fold(0, Ms::max);
        let shortfall = (missed_share + late_ms as f32 / MEMORY_MS).min(1.0)
            + IMPAIRED * f32::from(progress.unread_age_ms.is_some());
        self.0.insert(sender, Hearing { last: next, missed_share, shortfall });
    }

    /// Whether a twin that has spoken since that time hears the router better.
    pub fn is_outdone(&self, sender: Sender, since: Ms) -> bool {
        self.0.get(&sender).is_some_and(|own| {
            let margin =
                |twin: &Hearing| ALIKE + IMPAIRED * f32::from(own.last.1.is_warm && !twin.last.1.is_warm);
            self.0.values().any(|twin| twin.last.0 > since && twin.shortfall + margin(twin) < own.shortfall)
        })
    }
}
