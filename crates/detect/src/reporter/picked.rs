//! A pick in one word. A stirred vantage keeps a thousand, and scans or sorts them for its reports.

use floodwatch_model::counters::Pick;
use floodwatch_model::target::Target;
use floodwatch_model::verdict::FloodKind;

/// The classes of packets, as bits of a set.
pub(super) const SYN: u8 = 1;
pub(super) const REFLECTED: u8 = 2;
pub(super) const OTHER_UDP: u8 = 4;
const OTHER: u8 = 8;

/// From the top: the target's family and length, its 48 bits of address, and the class. So picks sort
/// by family and then by address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Picked(u64);

impl Picked {
    pub fn new(pick: &Pick) -> Self {
        let class = match pick.kind {
            Some(FloodKind::Syn) => SYN,
            Some(FloodKind::Amplification) => REFLECTED,
            Some(_) => OTHER_UDP,
            None => OTHER,
        };
        Self(pick.target.to_bits().rotate_right(8) | u64::from(class))
    }

    pub fn target(self) -> Target {
        Target::from_bits((self.0 & !0xff).rotate_left(8)).expect("it was made from a target")
    }

    pub fn is_for(self, target: Target) -> bool {
        self.0 & !0xff == target.to_bits().rotate_right(8)
    }

    pub fn is_of(self, classes: u8) -> bool {
        self.0 as u8 & classes != 0
    }

    /// Whether both are in one prefix of that length.
    pub fn is_near(self, other: Self, prefix_len: u8) -> bool {
        (self.0 ^ other.0).leading_zeros() >= 8 + u32::from(prefix_len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pick(address: &str, kind: Option<FloodKind>) -> (Target, Picked) {
        let target = Target::of(address.parse().unwrap());
        (target, Picked::new(&Pick { target, kind }))
    }

    #[test]
    fn keeps_the_target_and_the_class_and_sorts_by_address() {
        let picks = [
            pick("32.1.13.0", None),
            pick("203.0.112.0", Some(FloodKind::Udp)),
            pick("203.0.113.0", Some(FloodKind::Syn)),
            pick("2001:dff:ffff::", Some(FloodKind::Amplification)),
        ];
        assert!(picks.iter().all(|&(target, picked)| picked.target() == target && picked.is_for(target)));
        let [a, b, c, d] = picks.map(|(_, picked)| picked);
        assert!([a, b, c, d].is_sorted() && !b.is_for(c.target()));
        assert_eq!([a, b, c, d].map(|it| it.is_of(SYN | REFLECTED)), [false, false, true, true]);
        assert!(b.is_near(c, 23) && !b.is_near(c, 24) && !a.is_near(d, 1));
    }
}
