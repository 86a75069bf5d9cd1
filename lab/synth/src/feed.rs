//! One router's way to its vantage, on which slots can be lost or held back.

use std::time::Duration;

use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_score::Counts;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::scenario::Drowning;
use crate::senders::Senders;

/// How late a datagram is, or None if it is lost.
pub(crate) fn delay<'a>(
    mut tables: impl Iterator<Item = &'a Drowning>,
    luck: &mut SmallRng,
) -> Option<Duration> {
    tables.try_fold(Duration::ZERO, |delay, drowning| {
        let [least, most] = drowning.delay_ms;
        let late = Duration::from_secs_f64(luck.random_range(least..=most) / 1000.0);
        (!luck.random_bool(drowning.loss)).then_some(delay + late)
    })
}

/// One slot of a router's traffic, or a few in a row.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slot {
    pub router: usize,
    pub end: Mono,
    pub span: Duration,
    pub counts: Counts,
    pub samples: Vec<Sample>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Feed {
    /// The end of the newest slot that has come.
    known: Option<Mono>,
}

impl Feed {
    /// As the decoder of sFlow does, it lets a slot stand for those lost before it, and drops one that
    /// has been overtaken.
    pub fn deliver(&mut self, slot: &mut Slot, senders: &mut dyn Senders) {
        if self.known.is_some_and(|known| slot.end <= known) {
            return;
        }
        let from = self
            .known
            .filter(|&known| slot.end.since(known) <= LEASE)
            .unwrap_or(Mono(slot.end.0 - slot.span));
        if slot.end.since(from) > slot.span {
            let slots = slot.end.since(from).div_duration_f32(slot.span);
            slot.counts.packets = slot.counts.packets.map(|packets| packets * slots);
            slot.samples.iter_mut().for_each(|sample| sample.weight = (sample.weight as f32 * slots) as u32);
        }
        self.known = Some(slot.end);
        let delivery = Delivery { from, to: slot.end, samples: &slot.samples, is_slow: false };
        senders.on_counts(slot.router, &delivery, &slot.counts);
    }
}
