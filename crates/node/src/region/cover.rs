//! Which recorded attacks can stand for a flood. An address belongs to its longest listed prefix, so an attack on a
//! wider one holds none of its traffic.

use floodwatch_model::groups::PrefixList;
use floodwatch_record::{Key, RegionState, Span};
use ipnet::IpNet;

#[derive(Clone, Copy)]
pub(super) struct Cover<'a>(pub &'a PrefixList);

impl Cover<'_> {
    pub(super) fn holds(self, wider: IpNet, inner: IpNet) -> bool {
        let is_listed = |net| self.0.get(net).is_some();
        let mut between = std::iter::successors(Some(inner), IpNet::supernet).take_while(|&net| net != wider);
        wider.contains(&inner) && !between.any(is_listed)
    }

    /// The open attacks on `victim` and around it.
    pub(super) fn open(self, state: &RegionState, victim: IpNet) -> impl Iterator<Item = Key> {
        state
            .covering(victim)
            .filter(move |key| state.open()[key].victim.is_some_and(|it| self.holds(it, victim)))
    }

    /// Likewise, those that have ended.
    pub(super) fn ended(self, state: &RegionState, victim: IpNet) -> impl Iterator<Item = Span> {
        state.spans_around(victim).filter(move |span| span.victim.is_some_and(|it| self.holds(it, victim)))
    }
}
