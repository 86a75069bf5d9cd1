//! Traffic that operators expect, on its way from the judges to the senders.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::flowspec::{Match, as_json};
use crate::headers::Header;
use crate::time::UnixMs;

/// So many can stand. Four notes a second tell of all in 8 s.
pub const MAX_EXPECTED: usize = 128;
/// So many fit in a note that has no levels.
pub const EXPECTED_IN_NOTE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    pub order: u64,
    pub prefix: IpNet,
    #[serde(with = "as_json")]
    pub filter: Match,
    pub until: UnixMs,
}

impl Expected {
    pub fn matches(&self, header: &Header) -> bool {
        self.prefix.contains(&header.destination) && self.filter.matches(header)
    }
}

/// The first of those that stand, from one order on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedPart {
    from: u64,
    expected: Vec<Expected>,
}

impl ExpectedPart {
    /// `all` is sorted by order.
    pub fn of(all: &[Expected], from: u64) -> Self {
        Self {
            from,
            expected: all.iter().filter(|own| own.order >= from).take(EXPECTED_IN_NOTE).copied().collect(),
        }
    }

    /// Where the next part starts, unless this is the last.
    pub fn next(&self) -> Option<u64> {
        self.expected.get(EXPECTED_IN_NOTE - 1).and_then(|last| last.order.checked_add(1))
    }

    /// Brings the part of `known` that it tells of up to date.
    pub fn update(&self, known: &mut Vec<Expected>) {
        known.retain(|own| own.order < self.from || self.next().is_some_and(|next| own.order >= next));
        known.extend(&self.expected);
    }
}

#[cfg(test)]
#[test]
fn one_round_of_parts_replaces_whatever_was_known() {
    let expected =
        |order| Expected { order, prefix: IpNet::default(), filter: Match::default(), until: UnixMs(9) };
    for count in 0..10 {
        let all = Vec::from_iter((1..=count).map(|place| expected(3 * place)));
        let mut known = Vec::from_iter((1..40).step_by(2).map(expected));
        let parts = std::iter::successors(Some(ExpectedPart::of(&all, 0)), |last| {
            Some(ExpectedPart::of(&all, last.next()?))
        });
        parts.for_each(|part| part.update(&mut known));
        assert_eq!(known, all);
    }
}
