//! Posts to a service, and reads its answer.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{Address, Url};
use reqwest::header::HeaderMap;
use reqwest::{RequestBuilder, StatusCode};
use serde_json::Value;

use super::Rejected;
use crate::output::{Busy, Webhook};
use crate::rules::Hook;

const MAX_ANSWER_CHARS: usize = 300;

pub struct Web(Webhook);

impl Web {
    pub fn new(
        url: Option<Url>,
        token_file: Option<PathBuf>,
        ca_file: Option<PathBuf>,
        folder: &Path,
    ) -> Result<Self> {
        Ok(Self(Webhook::new(&Hook { url: url.context("it needs url")?, token_file, ca_file }, folder)?))
    }

    pub fn check_is_private(url: &Url, secret: &str) -> Result<()> {
        let is_private = url.scheme() == "https" || Address::of_url(url).is_some_and(|own| own.is_loopback());
        ensure!(is_private, "{secret} would travel unencrypted: use https");
        Ok(())
    }

    /// Returns the start of the answer.
    pub async fn post_json(&self, body: &Value) -> Result<String> {
        answer_to(self.0.request().json(body)).await
    }

    pub async fn post(&self, headers: HeaderMap, body: String) -> Result<String> {
        answer_to(self.0.request().headers(headers).body(body)).await
    }
}

async fn answer_to(request: RequestBuilder) -> Result<String> {
    // The URL may be the secret.
    let mut response = request.send().await.map_err(reqwest::Error::without_url)?;
    if let Some(busy) = Busy::of(&response) {
        bail!(busy);
    }
    let start = response.chunk().await.ok().flatten().unwrap_or_default();
    let text = String::from_iter(String::from_utf8_lossy(&start).trim().chars().take(MAX_ANSWER_CHARS));
    let why = |status| format!("the answer was {status}{}{text}", if text.is_empty() { "" } else { ": " });
    match response.status() {
        status if status.is_success() => Ok(text),
        status @ (StatusCode::BAD_REQUEST
        | StatusCode::PAYLOAD_TOO_LARGE
        | StatusCode::UNPROCESSABLE_ENTITY) => {
            bail!(Rejected(why(status)))
        }
        status => bail!(why(status)),
    }
}
