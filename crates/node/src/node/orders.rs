//! Operators' orders on their way into the log.

use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Order, OrderKind, OrderPage};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_record::{Given, Key, MOST_DISMISSED, MOST_ROUTES, MOST_STANDING, Orders};

use super::Node;

/// An order that no quorum has taken by then is dropped: its giver has long been told that it failed.
const PROPOSED_FOR: Duration = Duration::from_secs(5);
const MOST_PROPOSED: usize = 64;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("there is no open attack {0}")]
    NotOpen(AttackId),
    #[error("{MOST_ROUTES} diversions, blackholes and filters stand by order: release some first")]
    TooManyRoutes,
    #[error("{MOST_STANDING} orders of this kind stand: wait for some to end, or release a wider prefix")]
    TooMany,
    #[error("{MOST_DISMISSED} attacks are dismissed, which is the limit")]
    TooManyDismissed,
}

impl OrderError {
    fn no_room(given: &Given) -> Self {
        if given.is_route() { Self::TooManyRoutes } else { Self::TooMany }
    }
}

impl Node {
    /// Dates the order, and has the members propose it. Ask `outcome` about what this returns. `lasts` counts unless
    /// the order has its end already. A release's scope is fixed here: in every region, the newest verdict, or an earlier one
    /// that its `up_to` or its giver names.
    pub fn give(
        &mut self,
        now: Now,
        mut given: Given,
        lasts: Option<Duration>,
        stamp: Option<u64>,
    ) -> Result<Given, OrderError> {
        if self.orders().with_nonce(given.nonce).is_some() {
            return Ok(given);
        }
        let time = self.time(now);
        given.at = time.best;
        // It must not run out early, whichever of the clocks turns out to be right.
        given.expires = given.expires.or(lasts.map(|lasts| time.at_most() + lasts));
        if given.kind == OrderKind::Dismiss && self.state.dismissals().count() >= MOST_DISMISSED {
            return Err(OrderError::TooManyDismissed);
        }
        if let Some(id) = given.attack.as_ref().filter(|_| !given.kind.is_remark()) {
            match self.state.region(&id.region).open().get(&Key::of(id)) {
                Some(begin) => given.prefix = begin.victim,
                None if given.kind == OrderKind::Confirm && self.state.dismissals().has(id) => {}
                None => return Err(OrderError::NotOpen(id.clone())),
            }
        }
        if !self.orders().has_room(&given, |id| self.state.is_open(id)) {
            return Err(OrderError::no_room(&given));
        }
        if given.kind == OrderKind::Release {
            let last = |name: &RegionName| {
                let shown = given.shown.as_ref().map(|shown| shown.get(name).copied().unwrap_or(0));
                let newest = self.state.region(name).head().map_or(0, |head| head.seq);
                (name.clone(), given.up_to.get(name).copied().into_iter().chain(shown).fold(newest, u64::min))
            };
            let recorded = self.state.regions().map(|(name, _)| name);
            given.up_to = recorded.chain(self.topology.regions()).map(last).collect();
        }
        self.want_order((given.clone(), stamp));
        self.proposal_due = Some(now.mono);
        Ok(given)
    }

    /// None until the log has it. Other orders may have taken its room meanwhile.
    pub fn outcome(&self, given: &Given) -> Option<Result<Order, OrderError>> {
        let order = || self.orders().with_nonce(given.nonce).ok_or_else(|| OrderError::no_room(given));
        self.orders().is_settled(given).then(order)
    }

    pub fn orders(&self) -> &Orders {
        self.state.orders()
    }

    pub fn order_page(&mut self, now: Now) -> OrderPage {
        let now = self.time(now).best;
        self.orders().standing(now, |id| self.state.is_open(id))
    }

    /// With those that others have replaced. Oldest first.
    pub fn standing_orders(&mut self, now: Now) -> Vec<Order> {
        let OrderPage { mut orders, replaced, .. } = self.order_page(now);
        orders.extend(replaced);
        orders.sort_by_key(|order| order.id);
        orders
    }

    pub(super) fn want_order(&mut self, given: (Given, Option<u64>)) {
        if !self.wanted_orders.contains(&given) && self.wanted_orders.len() < MOST_PROPOSED {
            self.wanted_orders.push(given);
        }
    }

    /// Those that the log does not hold yet.
    pub(super) fn owed_orders(&mut self, now: UnixMs) -> Vec<(Given, Option<u64>)> {
        let orders = self.state.orders();
        let is_recent = |given: &Given| now.since(given.at).max(given.at.since(now)) < PROPOSED_FOR;
        self.wanted_orders.retain(|(given, _)| is_recent(given) && !orders.is_settled(given));
        self.wanted_orders.clone()
    }
}
