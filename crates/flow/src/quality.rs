//! Whether enough of a router's recent samples can be used for its calm to mean anything.

use floodwatch_model::link::Abstention;

use crate::batch::Batch;

/// A higher sampling rate is not credible, unless an sFlow pool bears it out.
pub const MAX_PLAIN_RATE: u32 = 1 << 17;
/// The shares are those of about this many samples.
const MEMORY: f32 = 128.0;
/// What a datagram counts as in the share that is lost.
const DATAGRAM_SAMPLES: u32 = 8;
/// So many lost datagrams are an outage, however many more there were.
pub const MOST_LOST: u32 = 64;

#[derive(Default)]
pub struct Quality {
    unreadable: Share,
    unrated: Share,
    lost: Share,
    /// The datagrams that were lost, and that no weights make up for.
    short: Share,
    /// Whether the latest datagram had records with no template, or the recent ones lack rates.
    pub is_impaired: bool,
    /// Whether records with no template have come since this was last taken, or many with no rate.
    pub was_impaired: bool,
    /// The datagrams that were lost just before the latest.
    pub just_lost: u32,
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
        let lost = batch.lost_datagrams.min(MOST_LOST);
        self.just_lost = lost;
        self.lost.add(DATAGRAM_SAMPLES * lost, DATAGRAM_SAMPLES * (lost + 1), 0.5);
        let short = lost * u32::from(batch.made_up == 0.0);
        self.short.add(DATAGRAM_SAMPLES * short, DATAGRAM_SAMPLES * (lost + 1), 0.25);
        self.is_impaired = batch.unread > 0 || self.unrated.is_high;
        self.was_impaired |= batch.unread > 0 || batch.unrated > 0 && self.unrated.is_high;
    }

    pub fn kept_in_loss(&self) -> Option<f32> {
        self.lost.is_high.then_some(if self.short.is_high { 0.0 } else { 1.0 - self.lost.share })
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
            assert_eq!((quality.is_impaired, quality.check().is_err()), (is_impaired, is_impaired));
        }
    }
}
