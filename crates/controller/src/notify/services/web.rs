//! Posts to a service, and reads its answer.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{Address, Url};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{HeaderMap, Response, StatusCode};
use serde_json::Value;

use super::Rejected;
use crate::output::{Busy, HttpEndpoint};
use crate::rules::Hook;

/// Slack's and PagerDuty's. No other answer is quoted, since it may echo the URL, a header or a key.
const KNOWN_REASONS: [&str; 9] = [
    "action_prohibited",
    "channel_is_archived",
    "channel_not_found",
    "invalid_blocks",
    "invalid_payload",
    "invalid_token",
    "no_service",
    "no_team",
    "Invalid routing key",
];

pub struct Web(HttpEndpoint);

impl Web {
    pub fn new(
        url: Option<Url>,
        token_file: Option<PathBuf>,
        ca_file: Option<PathBuf>,
        folder: &Path,
    ) -> Result<Self> {
        Ok(Self(HttpEndpoint::new(&Hook { url: url.context("it needs url")?, token_file, ca_file }, folder)?))
    }

    pub fn check_is_private(url: &Url, secret: &str) -> Result<()> {
        let is_private = url.scheme() == "https" || Address::of_url(url).is_some_and(|own| own.is_loopback());
        ensure!(is_private, "{secret} would travel unencrypted: use https");
        Ok(())
    }

    /// Returns the start of the answer, which must not be quoted.
    pub async fn post_json(&self, body: &Value) -> Result<String> {
        self.post(HeaderMap::new(), body.to_string()).await
    }

    pub async fn post(&self, headers: HeaderMap, body: String) -> Result<String> {
        self.0.post(headers, body, read).await
    }
}

async fn read(mut response: Response<Incoming>) -> Result<String> {
    if let Some(busy) = Busy::of(&response) {
        bail!(busy);
    }
    let start = response.frame().await.and_then(|frame| frame.ok()?.into_data().ok()).unwrap_or_default();
    let text = String::from_utf8_lossy(&start).trim().to_owned();
    let reason = if KNOWN_REASONS.contains(&text.as_str()) { format!(": {text}") } else { String::new() };
    let why = |status| format!("the answer was {status}{reason}");
    // The others are about the key or the channel, so every message would meet them until those are mended.
    let may_be_the_message =
        reason.is_empty() || ["invalid_blocks", "invalid_payload"].contains(&text.as_str());
    match response.status() {
        status if status.is_success() => Ok(text),
        status @ (StatusCode::BAD_REQUEST
        | StatusCode::PAYLOAD_TOO_LARGE
        | StatusCode::UNPROCESSABLE_ENTITY)
            if may_be_the_message =>
        {
            bail!(Rejected(why(status)))
        }
        status => bail!(why(status)),
    }
}
