//! Tells a tunnel from a flood of one size.
//!
//! Most of a VPN's packets can be full, so a test that may only ever say "flood" will do so at some lucky run of them.
//! But a tunnel's other sizes rise with its full packets, and a flood brings none. Once they have been seen to, that
//! holds for as long as the rise lasts. So a tunnel gets one try at the count that names a flood, in its first samples.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::trim::trimmed;

use super::evidence::Evidence;

/// The other sizes have risen if they are so many samples, and so many deviations, above their baseline.
const FEWEST_OTHERS: f32 = 2.0;
const DEVIATIONS: f32 = 3.0;

impl Evidence<'_> {
    /// Whether the shape is a size that has most of its class's rise, but surely not all.
    pub fn is_of_a_tunnel(&self) -> bool {
        let Shape::OneSize(class @ (Class::Udp | Class::Service | Class::Other), _) = self.shape() else {
            return false;
        };
        let (sieve, liars) = (self.window.sieve(Shape::Only(class)), self.window.liars);
        let all = Evidence::new(self.window, &sieve, self.victim);
        let others = all.routers.iter().zip(&self.routers).map(|(all, own)| all.excess() - own.excess());
        let others = trimmed(others, liars) - (all.shared_expected - self.shared_expected);
        let by_chance = FEWEST_OTHERS + DEVIATIONS * all.expected(liars).sqrt();
        (by_chance..=self.sum(liars, |router| router.excess())).contains(&others)
    }
}
