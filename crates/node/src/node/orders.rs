//! Operators' orders on their way into the log.

use std::time::Duration;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Order, OrderKind};
use floodwatch_model::time::{Now, UnixMs};
use floodwatch_record::{Given, Key, Orders};

use super::Node;

/// An order that no quorum has taken by then is dropped: its giver has long been told that it failed.
const PROPOSED_FOR: Duration = Duration::from_secs(5);
const MOST_PROPOSED: usize = 64;
/// Of the orders that divert or blackhole. Controllers read the whole list several times a second.
const MOST_STANDING: usize = 1_000;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("there is no open attack {0}")]
    NotOpen(AttackId),
    #[error("{MOST_STANDING} diversions and blackholes have been ordered: release some first")]
    TooMany,
}

impl Node {
    /// Dates the order, and has the members propose it. It is given once `orders` holds its nonce.
    pub fn give(&mut self, now: Now, mut given: Given, lasts: Option<Duration>) -> Result<(), OrderError> {
        if self.orders().with_nonce(given.nonce).is_some() {
            return Ok(());
        }
        given.at = self.time(now).best;
        given.expires = lasts.map(|lasts| given.at + lasts);
        if let Some(id) = &given.attack {
            let begin = self.state.region(&id.region).open().get(&Key::of(id));
            given.prefix = begin.ok_or_else(|| OrderError::NotOpen(id.clone()))?.victim;
        }
        let is_route = |kind| matches!(kind, OrderKind::Divert | OrderKind::Blackhole);
        if is_route(given.kind)
            && self.standing_orders(now).iter().filter(|order| is_route(order.kind)).count() >= MOST_STANDING
        {
            return Err(OrderError::TooMany);
        }
        if let (OrderKind::Release, Some(prefix)) = (given.kind, given.prefix) {
            let attacked = (self.state.regions())
                .filter(|(_, region)| region.covering(prefix).chain(region.inside(prefix)).next().is_some());
            given.up_to =
                attacked.filter_map(|(name, region)| Some((name.clone(), region.head()?.seq))).collect();
        }
        self.want_order(given);
        self.proposal_due = Some(now.mono);
        Ok(())
    }

    pub fn orders(&self) -> &Orders {
        self.state.orders()
    }

    /// An order about an attack stands for as long as that is open.
    pub fn standing_orders(&mut self, now: Now) -> Vec<Order> {
        let now = self.time(now).best;
        let is_open = |id: &AttackId| self.state.region(&id.region).open().contains_key(&Key::of(id));
        self.orders().standing(now, is_open).collect()
    }

    pub(super) fn want_order(&mut self, given: Given) {
        let is_new = self.wanted_orders.iter().all(|wanted| wanted.nonce != given.nonce);
        if is_new && self.wanted_orders.len() < MOST_PROPOSED {
            self.wanted_orders.push(given);
        }
    }

    /// Those that the log does not hold yet.
    pub(super) fn owed_orders(&mut self, now: UnixMs) -> Vec<Given> {
        let orders = self.state.orders();
        let is_recent = |given: &Given| now.since(given.at).max(given.at.since(now)) < PROPOSED_FOR;
        self.wanted_orders.retain(|given| is_recent(given) && orders.with_nonce(given.nonce).is_none());
        self.wanted_orders.clone()
    }
}
