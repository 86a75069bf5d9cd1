//! Tells a tunnel from a flood of one size.
//!
//! Most of a VPN's packets can be full, so a test that may only ever say "flood" will do so at some lucky run of them.
//! But a tunnel's other sizes rise with its full packets, and a flood brings none. Once they have been seen to, that
//! holds for as long as the rise lasts. So a tunnel gets one try at the count that names a flood, in its first samples.
//! The same goes for an upload, whose pushes rise with its full segments.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::trim::trimmed;

use super::evidence::Evidence;

/// The other sizes have risen if they are so many samples, and so many deviations, above their baseline.
const FEWEST_OTHERS: f32 = 2.0;
const DEVIATIONS: f32 = 3.0;
/// An upload has only a few among the segments that would name a flood.
const FEWEST_PUSHES: f32 = 1.0;
/// With more pushes than this for each full segment, no run without them is long enough to name a flood.
const MOST_PUSHES: f32 = 0.125;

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
        (FEWEST_OTHERS + all.swing()..=self.sum(liars, |router| router.excess())).contains(&others)
    }

    /// Whether the shape is full segments, with which a few pushes have surely risen.
    pub fn is_of_an_upload(&self) -> bool {
        self.shape() == Shape::Only(Class::Bulk) && {
            let (sieve, liars) = (self.window.sieve(Shape::Only(Class::Request)), self.window.liars);
            let most = MOST_PUSHES * self.sum(liars, |router| router.excess());
            most >= FEWEST_PUSHES && {
                let pushes = Evidence::new(self.window, &sieve, self.victim);
                let risen = pushes.sum(liars, |router| router.excess()) - pushes.shared_expected;
                (FEWEST_PUSHES + pushes.swing()..=most).contains(&risen)
            }
        }
    }

    fn swing(&self) -> f32 {
        DEVIATIONS * self.expected(self.window.liars).sqrt()
    }
}
