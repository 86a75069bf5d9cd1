//! The requests that carry operators' orders and controllers' reports.

use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use floodwatch_model::mitigation::{NewOrder, Order};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response};
use tokio::time::timeout;

use crate::{Client, Error};

const PATIENCE: Duration = Duration::from_secs(10);

impl Client {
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

    pub async fn forget_controller(&self, server: usize, name: &str) -> Result<(), Error> {
        let request = self.request(server, Method::DELETE, &format!("/v1/admin/controllers/{name}"));
        self.send_in_time(server, request).await.map(drop)
    }

    async fn send_in_time(&self, server: usize, request: RequestBuilder) -> Result<Response, Error> {
        let answer = timeout(PATIENCE, self.send(server, request)).await;
        answer.map_err(|_| Error::unavailable(&self.servers()[server], anyhow!("no answer")))?
    }
}
