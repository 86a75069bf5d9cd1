//! Tells a tunnel from a flood of one size.
//!
//! Most of a VPN's packets can be full, so a test that may only ever say "flood" will do so at some lucky run of them.
//! But a tunnel's other sizes rise with its full packets, and a flood brings none. Once they have been seen to, that
//! holds for as long as the rise lasts. So a tunnel gets one try at the count that names a flood, in its first samples.
//! The same goes for an upload, whose pushes rise with its full segments.

use floodwatch_model::shape::{Class, Shape};
use floodwatch_rule::trim::trimmed;

use super::evidence::Evidence;
use crate::thresholds::{FEWEST_PUSHES, MOST_PUSHES_SHARE, TUNNEL_DEVIATIONS, TUNNEL_OTHER_SAMPLES};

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
        (TUNNEL_OTHER_SAMPLES + all.swing()..=self.sum(liars, |router| router.excess())).contains(&others)
    }

    /// Whether the shape is full segments, with which a few pushes have surely risen.
    pub fn is_of_an_upload(&self) -> bool {
        self.shape() == Shape::Only(Class::Bulk) && {
            let (sieve, liars) = (self.window.sieve(Shape::Only(Class::Request)), self.window.liars);
            let most = MOST_PUSHES_SHARE * self.sum(liars, |router| router.excess());
            most >= FEWEST_PUSHES && {
                let pushes = Evidence::new(self.window, &sieve, self.victim);
                let risen = pushes.sum(liars, |router| router.excess()) - pushes.shared_expected;
                (FEWEST_PUSHES + pushes.swing()..=most).contains(&risen)
            }
        }
    }

    fn swing(&self) -> f32 {
        TUNNEL_DEVIATIONS * self.expected(self.window.liars).sqrt()
    }
}
