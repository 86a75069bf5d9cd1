//! Whether enough of a router's recent samples can be used for its calm to mean anything.

use floodwatch_model::link::Abstention;

use crate::batch::Batch;

/// A higher sampling rate is not credible, unless an sFlow pool bears it out.
pub const MAX_PLAIN_RATE: u32 = 1 << 17;
/// Fewer samples between two readings of a router's counters prove nothing about their rate.
pub const COUNTED_SAMPLES: f32 = 50.0;
/// Counters contradict a rate if they show so many times the packets that the samples stand for. They lag their poll
/// by a second or so, which can double what a short interval seems to hold.
pub const COUNTER_SHORTFALL: f32 = 4.0;
/// The shares are those of about this many samples.
const MEMORY: f32 = 128.0;

#[derive(Default)]
pub struct Quality {
    unreadable: Share,
    unrated: Share,
    /// Whether records with no template have come since this was last taken, or many with no rate.
    pub was_impaired: bool,
}

#[derive(Default)]
struct Share {
    share: f32,
    is_high: bool,
}

impl Quality {
    #[inline]
    pub fn on_batch(&mut self, batch: &Batch) {
        self.unreadable.add(batch.unreadable, batch.read, 0.5);
        // A record with no rate or no template may stand for any number of packets.
        self.unrated.add(batch.unrated + batch.unread, batch.read + batch.unread, 0.125);
        self.was_impaired |= batch.unread > 0 || batch.unrated > 0 && self.unrated.is_high;
    }

    /// The share of the recent records that had a template, a rate and a destination.
    pub fn usable_share(&self) -> f32 {
        (1.0 - self.unrated.share) * (1.0 - self.unreadable.share)
    }

    pub fn is_unscaled(&self) -> bool {
        self.unrated.is_high
    }

    pub fn check(&self) -> Result<(), Abstention> {
        match (self.unrated.is_high, self.unreadable.is_high) {
            (true, _) => Err(Abstention::NoRate),
            (_, true) => Err(Abstention::Unreadable),
            _ => Ok(()),
        }
    }
}

impl Share {
    /// It is high from `limit`, and until it is well below, so that the status is steady.
    #[inline]
    fn add(&mut self, bad: u32, of: u32, limit: f32) {
        if bad == 0 && self.share < 0.001 {
            return;
        }
        self.share = (self.share * MEMORY + bad as f32) / (MEMORY + of as f32);
        self.is_high = self.share > if self.is_high { limit / 2.0 } else { limit };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unrated_records_impair_only_a_router_that_they_make_abstain() {
        for (unrated, is_impaired) in [(1, false), (50, true)] {
            let mut quality = Quality::default();
            (0..1000).for_each(|_| quality.on_batch(&Batch { read: 100, unrated, ..Batch::default() }));
            assert_eq!((quality.was_impaired, quality.check().is_err()), (is_impaired, is_impaired));
        }
    }
}
