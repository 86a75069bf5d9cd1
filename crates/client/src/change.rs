//! Requests that change a cluster, and may take long.

use std::time::Duration;

use floodwatch_config::MISSED_HEADER;
use floodwatch_model::base::{self, BasePage};
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::{Client, Error};

/// For a sign of life. The request itself takes as long as its file and the links need.
const PATIENCE: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const MOST_TRIES: u32 = 8;
/// The longest pause after the first refusal. It doubles, so that two changes which keep crossing come apart.
const FIRST_PAUSE: Duration = Duration::from_millis(20);

impl Client {
    /// Posts a change of prefixes, routers, maintenance or `cluster.toml`, to which `fill` gives its body.
    ///
    /// Each try names the present base, so one that is held up undoes nothing that is done after the caller has gone.
    /// A caller that still waits for a refused try still wants its change, and tries again.
    pub async fn change<T: DeserializeOwned>(
        &self,
        server: usize,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Error> {
        let (separator, mut tries) = (if path.contains('?') { '&' } else { '?' }, 0);
        loop {
            let BasePage { base } = self.get(server, base::PATH).await?;
            let request = self.request(server, Method::POST, &format!("{path}{separator}base={base}"));
            match self.patiently(server, fill(request)).await {
                Err(Error::StaleBase { .. }) if tries + 1 < MOST_TRIES => {}
                outcome => return outcome,
            }
            sleep((FIRST_PAUSE * (1 << tries)).mul_f64(rand::random())).await;
            tries += 1;
        }
    }

    /// Waits for the answer for as long as the server shows signs of life.
    pub(crate) async fn patiently<T: DeserializeOwned>(
        &self,
        server: usize,
        request: RequestBuilder,
    ) -> Result<T, Error> {
        let answer = async {
            let answer = self.send(server, request).await?;
            answer.headers().get(MISSED_HEADER).into_iter().for_each(|zones| self.on_missed(zones));
            answer.json().await.map_err(|error| Error::unavailable(&self.servers()[server], error))
        };
        tokio::select! {
            answer = answer => answer,
            error = self.until_dead(server) => Err(error),
        }
    }

    pub(crate) async fn until_dead(&self, server: usize) -> Error {
        loop {
            sleep(PROBE_EVERY).await;
            match self.request(server, Method::GET, "/healthz").timeout(PATIENCE).send().await {
                Err(error) if error.is_timeout() => {
                    return Error::unavailable(&self.servers()[server], error);
                }
                // A server that has stopped ends the request too, perhaps with its answer.
                _ => {}
            }
        }
    }
}
