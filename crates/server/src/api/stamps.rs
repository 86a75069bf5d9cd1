//! Who may stamp an order or a row ahead of the time.
//!
//! Hubs stamp above all that they have copied. So after one stamp from the future, changes in zones that are cut apart
//! rank by their count, and an older one can win. Only a hub has reason for such a stamp: some zone's clocks were ahead.

use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use floodwatch_config::Role;
use floodwatch_model::base::latest_stamped_time;
use floodwatch_model::time::{LEASE, UnixMs};

use super::Api;
use super::error::Answer;

/// A hub's own `Authorization`, beside that of the caller whose change it has stamped.
pub const STAMPED_BY: HeaderName = HeaderName::from_static("floodwatch-stamped-by");

impl Api {
    pub(super) async fn latest_stamped_time(&self, headers: &HeaderMap) -> Answer<UnixMs> {
        let is_hub = |own: &HeaderValue| {
            let shown = HeaderMap::from_iter([(header::AUTHORIZATION, own.clone())]);
            self.callers.borrow().admit(&shown, Role::Hub).is_ok()
        };
        let now = self.call(|node, now| node.time(now).best).await?;
        Ok(if headers.get(STAMPED_BY).is_some_and(is_hub) { latest_stamped_time(now) } else { now + LEASE })
    }
}
