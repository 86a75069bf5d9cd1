//! The requests that carry operators' orders and controllers' reports.

use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use floodwatch_model::controller_report::ControllerRoutes;
use floodwatch_model::mitigation::{ControllerStatus, DiversionPage, NewOrder, Order, OrderKey};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::timeout;

use crate::{Client, Error};

const PATIENCE: Duration = Duration::from_secs(10);
const WAIT_FOR_EACH: Duration = Duration::from_secs(2);

impl Client {
    /// `GET /v1/diversions`, with each controller's newest report. A server that was away has missed the last ones of a
    /// controller that has since died, and cannot know that.
    pub async fn diversions(&self, query: &str, with_orders: bool) -> Result<DiversionPage, Error> {
        let path = |orders| format!("/v1/diversions?{query}&orders={orders}");
        let mut page: DiversionPage = self.fetch(&path(with_orders)).await?;
        for other in self.fetch_each(&path(false), WAIT_FOR_EACH).await {
            take_newer(&mut page, other);
        }
        Ok(page)
    }

    /// What has come of an order, by the best report that any server has of each controller. None if no server answers.
    pub async fn outcome(&self, order: u64, has_rows: bool, within: Duration) -> Option<DiversionPage> {
        let mut pages = self
            .fetch_each(&format!("/v1/diversions?order={order}&rows={has_rows}"), within)
            .await
            .into_iter();
        let mut page = pages.next()?;
        pages.for_each(|other| take_newer(&mut page, other));
        Some(page)
    }

    /// The `key` for every try of the order. Asking for it changes nothing.
    pub async fn order_key(&self, server: usize, order: &NewOrder) -> Result<String, Error> {
        let request = self.request(server, Method::POST, "/v1/admin/orders/key").json(order);
        let answer = self.send_in_time(server, request.timeout(PATIENCE)).await?.json::<OrderKey>().await;
        answer.map(|it| it.key).map_err(|error| Error::unavailable(&self.servers()[server], error))
    }

    /// Gives the order through one server. With a `key` it is safe to try the next after a failure.
    pub async fn give(&self, server: usize, order: &NewOrder) -> Result<Order, Error> {
        let request = self.request(server, Method::POST, "/v1/admin/orders").json(order);
        let answer = self.send_in_time(server, request.timeout(PATIENCE)).await?.json().await;
        answer.map_err(|error| Error::unavailable(&self.servers()[server], error))
    }

    /// `report` is a `ControllerReport` in JSON.
    pub async fn report(&self, server: usize, name: &str, report: Bytes) -> Result<(), Error> {
        let request = self.request(server, Method::PUT, &format!("/v1/controllers/{name}"));
        self.send_in_time(server, request.header(CONTENT_TYPE, "application/json").body(report))
            .await
            .map(drop)
    }

    /// The newest report of that controller which any server has. It fails only if no server answers.
    pub async fn last_report(&self, name: &str) -> Result<Option<ControllerRoutes>, Error> {
        let path = format!("/v1/controllers/{name}");
        let all = self.fetch_each::<ControllerRoutes>(&path, WAIT_FOR_EACH).await;
        if let Some(newest) = all.into_iter().max_by_key(|own| own.last.heard_ms) {
            return Ok(Some(newest));
        }
        match self.fetch(&path).await {
            Err(error) if error.is_refused_with(&[401, 403, 404, 405]) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    pub async fn forget_controller(&self, server: usize, name: &str) -> Result<(), Error> {
        let request = self.request(server, Method::DELETE, &format!("/v1/admin/controllers/{name}"));
        self.send_in_time(server, request).await.map(drop)
    }

    async fn send_in_time(&self, server: usize, request: RequestBuilder) -> Result<Response, Error> {
        let answer = timeout(PATIENCE, self.send(server, request)).await;
        answer.map_err(|_| Error::unavailable(&self.servers()[server], anyhow!("no answer")))?
    }
}

/// Adds the controllers that `page` lacks, or of which `other` has a later report.
pub fn take_newer(page: &mut DiversionPage, other: DiversionPage) {
    for controller in other.controllers {
        let name = controller.name.clone();
        let rank = |it: &ControllerStatus| (it.has_order, it.heard_ms, !it.out_of_reach);
        let is_as_good = |own: &ControllerStatus| {
            own.up && own.has_order >= controller.has_order || rank(own) >= rank(&controller)
        };
        if page.controllers.iter().any(|own| own.name == name && is_as_good(own)) {
            continue;
        }
        page.controllers.retain(|own| own.name != name);
        page.controllers.push(controller);
        for (own, newer) in [
            (&mut page.diversions, &other.diversions),
            (&mut page.waiting, &other.waiting),
            (&mut page.past, &other.past),
        ] {
            own.retain(|row| row.controller != name);
            own.extend(newer.iter().filter(|row| row.controller == name).cloned());
        }
    }
    page.controllers.sort_by(|a, b| a.name.cmp(&b.name));
}
