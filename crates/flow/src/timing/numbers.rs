//! What a sender's datagram numbers say about loss.
//!
//! They only set an upper bound, since numbers also skip, jump and arrive out of order.

use super::{Fingerprint, Fingerprints, Micros};

/// A number further behind or ahead than this does not show by itself that the same process sent it.
const MAX_BEHIND: i32 = 32;
const MAX_AHEAD: i32 = 4096;

pub struct Numbers {
    highest: u32,
    /// Datagrams that are missing, but may only have been overtaken.
    awaited: u32,
    /// Datagrams that were taken for lost, and could still turn up.
    written_off: u32,
    /// The furthest that one has been overtaken.
    disorder: u32,
    /// Datagrams in a row that came in order.
    orderly: u32,
    fingerprints: Fingerprints,
}

pub enum Arrival {
    Duplicate,
    /// Its number is below one that has come.
    Late,
    /// It is late, and was taken for lost. Others' weights or the coverage have made up for it.
    WrittenOff,
    /// With how many datagrams are now taken for lost.
    Next(u32),
}

impl Numbers {
    /// Ready for the datagram with this number.
    pub fn new(first: u32) -> Self {
        Self {
            highest: first.wrapping_sub(1),
            awaited: 0,
            written_off: 0,
            disorder: 0,
            orderly: 0,
            fingerprints: Fingerprints::default(),
        }
    }

    /// How far the number is from the next, if the same process can have sent it.
    #[inline]
    pub fn distance(&self, number: u32) -> Option<u32> {
        let ahead = number.wrapping_sub(self.highest).wrapping_sub(1).cast_signed();
        (-MAX_BEHIND..=MAX_AHEAD).contains(&ahead).then(|| ahead.unsigned_abs())
    }

    #[inline]
    pub fn has_seen(&self, now: Micros, fingerprint: Fingerprint) -> bool {
        self.fingerprints.has_recent(now, fingerprint)
    }

    /// Whether it has sent the same bytes, even if it may have begun again since.
    pub fn has_ever_seen(&self, fingerprint: Fingerprint) -> bool {
        self.fingerprints.has_older(fingerprint)
    }

    #[inline]
    pub fn admit(&mut self, now: Micros, fingerprint: Fingerprint) -> Arrival {
        let number = fingerprint.number;
        let step = number.wrapping_sub(self.highest).cast_signed();
        if step <= 0 && self.fingerprints.has_at(number, fingerprint)
            || step < -MAX_BEHIND && self.has_seen(now, fingerprint)
        {
            return Arrival::Duplicate;
        }
        self.fingerprints.put(now, number, fingerprint, step < 0);
        if step < -MAX_BEHIND {
            return Arrival::WrittenOff;
        }
        if step < 0 {
            (self.disorder, self.orderly) = (self.disorder.max(step.unsigned_abs()), 0);
            if self.awaited == 0 && self.written_off > 0 {
                self.written_off -= 1;
                return Arrival::WrittenOff;
            }
            self.awaited = self.awaited.saturating_sub(1);
            return Arrival::Late;
        }
        self.highest = number;
        self.orderly = self.orderly.saturating_add(1);
        if self.orderly > 8 * MAX_BEHIND as u32 {
            self.disorder = 0;
        }
        self.awaited += step.unsigned_abs().saturating_sub(1);
        let lost = self.awaited.saturating_sub(self.disorder);
        self.awaited -= lost;
        self.written_off = (self.written_off + lost).min(MAX_BEHIND as u32);
        Arrival::Next(lost)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_known_for_as_long_as_its_number_fits_the_sender() {
        let mut numbers = Numbers::new(1);
        (1..=100).for_each(|number| _ = numbers.admit(0, Fingerprint { number, digest: number }));
        let fitting: Vec<_> = (1..=100).filter(|&number| numbers.distance(number).is_some()).collect();
        assert_eq!(fitting.len(), 32);
        for number in fitting {
            assert!(
                matches!(numbers.admit(0, Fingerprint { number, digest: number }), Arrival::Duplicate),
                "{number}"
            );
        }
    }
}
