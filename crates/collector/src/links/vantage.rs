//! One router's link, and what its vantage says of it.

use std::mem::offset_of;
use std::time::Duration;

use floodwatch_flow::prefetch_range;
use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_score::Link;

use crate::proof::Proof;

#[repr(C, align(64))]
pub(crate) struct Vantage {
    /// The end of its newest traffic.
    pub latest: Mono,
    /// It learns without that too, or it would take a flood that is its first traffic for normal.
    pub proof: Proof,
    /// Whether its newest traffic came from a cache. That never reaches the link, so it cannot end a doubt there.
    pub is_cached: bool,
    /// Whether the servers have given all that they know of its normal.
    pub is_asked_for: bool,
    pub link: Link,
}

/// Where a cell's vantages lie in memory, so that a thread can ask for one before it has their lock. Nothing reads through it.
#[derive(Clone, Copy)]
pub(crate) struct Whereabouts(pub(super) *const Vantage);

impl Whereabouts {
    /// Asks for the parts that a calm delivery needs.
    #[inline]
    pub fn prefetch(self, router: usize) {
        let (vantage, link) = (self.0.wrapping_add(router), offset_of!(Vantage, link));
        prefetch_range(vantage, 0..link + Link::BUSY_BYTES);
        prefetch_range(vantage, link + Link::BLOCK_BYTES.start..link + Link::BLOCK_BYTES.end);
    }
}

impl Vantage {
    pub fn new(roster: usize) -> Self {
        Self {
            latest: Mono::default(),
            proof: Proof::default(),
            link: Link::new(None, roster),
            is_cached: false,
            is_asked_for: false,
        }
    }

    /// Asks for the part that a calm report needs.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_range(self, 0..offset_of!(Self, link) + Link::BUSY_BYTES);
    }

    /// What it says, and how old that is. `known` says up to when its traffic has been delivered, and its calm
    /// reaches no further than `calm_until`.
    pub fn report(
        &self,
        now: Mono,
        known: Result<Mono, Abstention>,
        calm_until: Mono,
    ) -> (Duration, LinkReport) {
        let Self { latest, ref proof, ref link, is_cached, .. } = *self;
        let until = known.unwrap_or(latest);
        match (link.report(until), known) {
            // Whatever is wrong with a feed spoils only its calm.
            (witness @ LinkReport::Voting { anomalous: 1.., .. }, _) if now.since(latest) < LEASE => {
                (now.since(latest), witness)
            }
            // Judges do without the calm of such a router, since a flood would make it a witness.
            (_, Err(Abstention::Sparse | Abstention::Slow))
                if link.may_be_flooded() && !is_cached && now.since(latest) < SILENCE_HOLDS =>
            {
                (Duration::ZERO, LinkReport::Abstaining(Abstention::NoSamples))
            }
            (_, Err(why)) => (Duration::ZERO, LinkReport::Abstaining(why)),
            _ if !proof.is_given() => (Duration::ZERO, LinkReport::Abstaining(Abstention::NoSamples)),
            (calm @ LinkReport::Voting { .. }, Ok(_)) => (now.since(calm_until.min(until)), calm),
            (report, Ok(_)) => (now.since(until), report),
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::link::Alarm;
    use floodwatch_model::sample::Sample;
    use floodwatch_model::time::TICK;
    use floodwatch_score::Counts;

    use super::*;

    /// Adds so many seconds in which the link has so many times its usual packets.
    fn play(vantage: &mut Vantage, seconds: u32, times: usize) {
        let sample = Sample { weight: 1000, length: 64, protocol: Sample::TCP, ..Sample::default() };
        let counts = Counts::of(&vec![sample; 10 * times]);
        for _ in 0..20 * seconds {
            vantage.link.set_alarm(vantage.latest, Alarm::Closed);
            vantage.link.on_counts(vantage.latest, vantage.latest + TICK, &counts);
            vantage.latest = vantage.latest + TICK;
        }
    }

    fn witness() -> Vantage {
        let mut vantage = Vantage::new(8);
        play(&mut vantage, 10, 1);
        play(&mut vantage, 2, 9);
        vantage
    }

    fn says_later(vantage: &Vantage, why: Abstention) -> LinkReport {
        vantage.report(vantage.latest + 3 * LEASE, Err(why), vantage.latest).1
    }

    #[test]
    fn a_witness_whose_samples_are_held_up_does_not_leave_the_quorum() {
        let mut vantage = witness();
        assert_eq!(says_later(&vantage, Abstention::Sparse), LinkReport::Abstaining(Abstention::NoSamples));
        play(&mut vantage, 2, 1);
        assert_eq!(says_later(&vantage, Abstention::Sparse), LinkReport::Abstaining(Abstention::Sparse));
    }

    #[test]
    fn a_witness_that_turns_out_to_have_a_cache_leaves_it() {
        let vantage = Vantage { is_cached: true, ..witness() };
        assert_eq!(says_later(&vantage, Abstention::Slow), LinkReport::Abstaining(Abstention::Slow));
    }
}
