//! A sender that starts asks what traffic is expected before it reads any. The judges' notes take seconds to tell of
//! it all, and by then it would have raised attacks.

use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use super::fetch::Fetcher;
use super::shared::Shared;
use super::uplink::Uplink;

/// Two round trips across a continent, and the lookup of a name.
const LONGEST_WAIT: Duration = Duration::from_millis(400);
/// The servers may be down. So it stays deaf for only this small a part of the time in which it may have missed an order.
const WAIT_PER_ABSENCE: u32 = 100;

/// `state_age` is None without a saved state.
pub(super) async fn fetch(shared: &Shared, state_age: Option<Duration>) {
    let (plan, uplinks) = {
        let revision = shared.revision.read();
        (revision.plan.clone(), revision.uplinks.clone())
    };
    let ask = async |uplink: &Uplink| {
        while uplink.is_starting() {
            sleep(Duration::from_millis(1)).await;
        }
        Fetcher::new(uplink.address().context("it has no address")?, &plan)?.expected().await
    };
    let answers = FuturesUnordered::from_iter(uplinks.iter().map(|uplink| ask(uplink)));
    let mut lists = answers.filter_map(|answer| std::future::ready(answer.ok()));
    let wait = state_age.map_or(LONGEST_WAIT, |age| LONGEST_WAIT.min(age / WAIT_PER_ABSENCE));
    if let Ok(Some(expected)) = timeout(wait, lists.next()).await {
        shared.set_expected(expected);
    }
}
