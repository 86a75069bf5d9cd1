//! One router's link, and what its vantage says of it.

use std::time::Duration;

use floodwatch_model::attack::SILENCE_HOLDS;
use floodwatch_model::link::{Abstention, LinkReport};
use floodwatch_model::time::{LEASE, Mono};
use floodwatch_score::Link;

use crate::proof::Proof;

pub(crate) struct Vantage {
    /// The end of its newest traffic.
    pub latest: Mono,
    /// It learns without that too, or it would take a flood that is its first traffic for normal.
    pub proof: Proof,
    pub link: Link,
    /// Whether its newest traffic came from a cache. That never reaches the link, so it cannot end a doubt there.
    pub is_cached: bool,
}

impl Vantage {
    pub fn new(roster: usize) -> Self {
        Self {
            latest: Mono::default(),
            proof: Proof::default(),
            link: Link::new(None, roster),
            is_cached: false,
        }
    }

    /// What it says, and how old that is. `known` says up to when its traffic has been delivered, and its calm
    /// reaches no further than `calm_until`.
    pub fn report(
        &self,
        now: Mono,
        known: Result<Mono, Abstention>,
        calm_until: Mono,
    ) -> (Duration, LinkReport) {
        let Self { latest, ref proof, ref link, is_cached } = *self;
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
