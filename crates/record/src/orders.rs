//! Operators' orders, and which of them still stand.

use std::collections::{BTreeMap, VecDeque};

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// How many orders the state holds. The log keeps all.
const MOST_KEPT: usize = 4_000;

/// The stored form of an [`Order`]. Its `id` follows from its place in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Given {
    /// Any member may propose an order, and a client may send it again. Only the first with this counts.
    pub nonce: [u8; 16],
    pub kind: OrderKind,
    pub prefix: Option<IpNet>,
    pub attack: Option<AttackId>,
    pub by: SmolStr,
    pub note: Option<String>,
    pub at: UnixMs,
    pub expires: Option<UnixMs>,
    pub up_to: BTreeMap<RegionName, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    count: u64,
    kept: VecDeque<Kept>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    id: u64,
    given: Given,
    ended_by: Option<u64>,
}

impl Orders {
    pub(crate) fn apply(&mut self, given: &Given) {
        if self.with_nonce(given.nonce).is_some() {
            return;
        }
        self.count += 1;
        for kept in self.kept.iter_mut().filter(|kept| kept.stands(given.at) && given.ends(&kept.given)) {
            kept.ended_by = Some(self.count);
        }
        self.kept.push_back(Kept { id: self.count, given: given.clone(), ended_by: None });
        if self.kept.len() > MOST_KEPT {
            let is_needed = |kept: &Kept| kept.stands(given.at) && kept.given.lasts();
            let oldest = self.kept.iter().position(|kept| !is_needed(kept));
            self.kept.remove(oldest.unwrap_or(0));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn with_nonce(&self, nonce: [u8; 16]) -> Option<Order> {
        self.kept.iter().rfind(|kept| kept.given.nonce == nonce).map(Kept::to_order)
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = Order> {
        self.kept.iter().map(Kept::to_order)
    }

    /// Those that have neither expired nor been ended.
    pub fn standing(&self, now: UnixMs, is_open: impl Fn(&AttackId) -> bool) -> impl Iterator<Item = Order> {
        let stands = move |kept: &&Kept| kept.stands(now) && kept.given.attack.as_ref().is_none_or(&is_open);
        self.kept.iter().filter(stands).map(Kept::to_order)
    }
}

impl Given {
    /// Whether it may stand for longer than any attack.
    fn lasts(&self) -> bool {
        matches!(self.kind, OrderKind::Divert | OrderKind::Blackhole | OrderKind::Pause)
    }

    fn ends(&self, earlier: &Self) -> bool {
        use OrderKind::{Blackhole, Divert, Pause, Release, Resume};
        match (self.kind, earlier.kind) {
            (Divert | Blackhole, Divert | Blackhole) => self.prefix == earlier.prefix,
            (Release, Divert | Blackhole | Release) => {
                self.prefix.zip(earlier.prefix).is_some_and(|(own, theirs)| own.contains(&theirs))
            }
            (Pause, Divert | Blackhole | Pause) | (Resume, Pause) => true,
            _ => false,
        }
    }
}

impl Kept {
    fn stands(&self, now: UnixMs) -> bool {
        let has_expired = self.given.expires.is_some_and(|expires| expires <= now);
        self.ended_by.is_none() && !has_expired && self.given.kind != OrderKind::Resume
    }

    fn to_order(&self) -> Order {
        let Given { kind, prefix, attack, by, note, at, expires, up_to, .. } = self.given.clone();
        let (id, ended_by) = (self.id, self.ended_by);
        Order { id, kind, prefix, attack, by, note, given_ms: at, expires_ms: expires, ended_by, up_to }
    }
}

#[cfg(test)]
mod tests {
    use OrderKind::*;

    use super::*;
    use crate::{Entry, State};

    fn given(nonce: u128, kind: OrderKind, prefix: &str) -> Given {
        let (attack, note, expires, up_to) = Default::default();
        let (nonce, prefix) = (nonce.to_be_bytes(), prefix.parse().ok());
        Given { nonce, kind, prefix, attack, by: "noc".into(), note, at: UnixMs(1_000), expires, up_to }
    }

    fn standing(orders: &Orders, now: u64) -> Vec<u64> {
        orders.standing(UnixMs(now), |_| true).map(|order| order.id).collect()
    }

    #[test]
    fn an_order_stands_until_it_expires_or_a_later_one_ends_it() {
        let mut orders = Orders::default();
        let steps: [(_, &[u64]); 7] = [
            (given(1, Divert, "10.0.0.0/16"), &[1]),
            (given(2, Blackhole, "10.0.1.1/32"), &[1, 2]),
            (Given { expires: Some(UnixMs(2_000)), ..given(3, Release, "10.0.1.0/24") }, &[1, 3]),
            (given(2, Blackhole, "10.0.1.1/32"), &[1, 3]),
            (given(4, Pause, ""), &[3, 4]),
            (given(5, Divert, "10.0.0.0/24"), &[3, 4, 5]),
            (given(6, Resume, ""), &[3, 5]),
        ];
        for (given, expected) in steps {
            orders.apply(&given);
            assert_eq!(standing(&orders, 1_999), expected, "after {given:?}");
        }
        assert_eq!(standing(&orders, 2_000), [5]);
    }

    #[test]
    fn a_diversion_outlasts_any_number_of_orders_and_a_checkpoint() {
        let mut state = State::default();
        state.apply(&Entry::Order(given(0, Divert, "10.0.0.0/16")));
        (1..5_000).for_each(|nonce| state.apply(&Entry::Order(given(nonce, Release, "10.1.0.0/16"))));
        let restored = State::restore(&state.checkpoint()).unwrap();
        assert_eq!(standing(restored.orders(), 1_000), [1, 5_000]);
        assert_eq!(restored.orders().all().count(), MOST_KEPT);
    }

    #[test]
    fn the_stored_layout_does_not_change() {
        let up_to = [("r3".parse().unwrap(), 8)].into();
        let order = Given { attack: "r3-8-1".parse().ok(), up_to, ..given(0, Confirm, "10.0.1.1/32") };
        let stored = [
            &[2][..],
            &[0; 16],
            b"\x03\x01\x00\x0a\x00\x01\x01\x20\x01\x06r3-8-1\x03noc\x00\xe8\x07\x00\x01\x02r3\x08",
        ];
        assert_eq!(Entry::Order(order).encode(), stored.concat());
    }
}
