//! Posts JSON to a URL.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use floodwatch_config::{Url, read_text};
use serde::{Deserialize, Serialize};

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookEntry {
    pub url: Url,
    token_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
}

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
}

impl Webhook {
    pub fn new(WebhookEntry { url, token_file, ca_file }: WebhookEntry, folder: &Path) -> Result<Self> {
        let read = |file: Option<PathBuf>| file.map(|file| read_text(&folder.join(file))).transpose();
        let (token, ca) = (read(token_file)?, read(ca_file)?);
        let urls = std::slice::from_ref(&url);
        let http = floodwatch_client::connector(urls, token.as_deref(), ca.as_deref().map(str::as_bytes))?;
        Ok(Self { http, url })
    }

    /// Anything but a 2xx is a failure. A 4xx may come from a bad deployment, and must not lose an event.
    pub async fn post(&self, body: &impl Serialize, key: &str) -> Result<()> {
        let request = self.http.post(self.url.clone()).header("Idempotency-Key", key).json(body);
        // Many services put the secret in the URL, so it stays out of the log.
        let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
        ensure!(status.is_success(), "the answer was {status}");
        Ok(())
    }
}
