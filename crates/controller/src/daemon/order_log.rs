//! Each order once, for syslog. The streams carry only the orders that stand, and a `resume` never does.

use std::collections::HashSet;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::mitigation::{DOWN_AFTER, Order, OrderKind, OrderPage};
use floodwatch_model::time::UnixMs;
use floodwatch_model::update::LastOrders;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::event::{Cause, Ending, News};

const PAUSE_AFTER_FAILED_READ: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OrderLog {
    /// Earlier orders were the last run's to tell. None until its report has been read.
    since: Option<UnixMs>,
    /// A restored ledger uses an id again, with another date.
    told: HashSet<(u64, UnixMs)>,
    read_up_to: LastOrders,
    read: JoinSet<Option<(LastOrders, OrderPage)>>,
}

impl OrderLog {
    /// With when the last run was last heard, or else the present. What it told just before that may be told again.
    pub fn begin(&mut self, at: UnixMs) {
        self.since.get_or_insert(at - DOWN_AFTER);
    }

    /// The orders that are new, oldest first. Call it several times a second.
    pub fn poll(&mut self, client: &Client, last_orders: &LastOrders) -> Vec<Order> {
        let Some(since) = self.since else { return Vec::new() };
        if self.read.is_empty() && self.read_up_to != *last_orders {
            let (client, last_orders) = (client.clone(), last_orders.clone());
            self.read.spawn(async move {
                let page = client.fetch("/v1/orders?all=true").await.ok();
                if page.is_none() {
                    sleep(PAUSE_AFTER_FAILED_READ).await;
                }
                Some((last_orders, page?))
            });
        }
        let Some(Ok(Some((up_to, page)))) = self.read.try_join_next() else { return Vec::new() };
        self.read_up_to = up_to;
        let is_new = |order: &Order| order.given_ms >= since && self.told.insert((order.id, order.given_ms));
        page.orders.into_iter().filter(is_new).collect()
    }
}

/// The release or pause that a withdrawal obeys. `standing` is sorted by id.
pub fn obeyed_by<'a>(news: &News, standing: &'a [Order]) -> Option<&'a Order> {
    match news {
        News::Withdraw(_, Ending::Order(id)) => {
            standing.get(standing.binary_search_by_key(id, |it| it.id).ok()?)
        }
        News::Withdraw(route, _) if route.cause.region == Cause::of_order(0, UnixMs(0)).region => {
            standing.iter().rfind(|order| {
                matches!(order.kind, OrderKind::Release | OrderKind::Pause)
                    && order.id > route.cause.seq
                    && order.prefix.is_none_or(|prefix| prefix.contains(&route.target.prefix))
            })
        }
        _ => None,
    }
}
