//! Posts JSON to a URL.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use hyper::body::Incoming;
use hyper::header::{HeaderMap, HeaderName, RETRY_AFTER};
use hyper::{Response, StatusCode};
use serde::Serialize;

use super::{HttpEndpoint, Refused};
use crate::rules::Hook;

/// A receiver that asks for longer is tried then all the same, since floods wait meanwhile.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(300);
/// A receiver that serves one connection at a time gets to each of 16 within 2 s.
const CONNECTION_LIFETIME: Duration = Duration::from_millis(100);

pub struct Webhook(HttpEndpoint);

#[derive(Debug, thiserror::Error)]
#[error("the answer was {status}, and asks for a pause of {} s", retry_after.as_secs())]
pub struct Busy {
    status: StatusCode,
    pub retry_after: Duration,
}

impl Busy {
    pub fn of(response: &Response<Incoming>) -> Option<Self> {
        let status = Some(response.status()).filter(|status| !status.is_success())?;
        Some(Self { status, retry_after: retry_after(response.headers(), SystemTime::now())? })
    }
}

impl Webhook {
    pub fn new(hook: &Hook, folder: &Path) -> Result<Self> {
        Ok(Self(HttpEndpoint::new(hook, folder)?.reusing_connections(CONNECTION_LIFETIME)))
    }

    pub async fn post(&self, body: &impl Serialize, key: &str) -> Result<()> {
        let headers = HeaderMap::from_iter([(HeaderName::from_static("idempotency-key"), key.parse()?)]);
        self.0.post(headers, serde_json::to_string(body)?, Self::check).await
    }

    /// Anything but a 2xx is a failure. A 4xx may come from a bad deployment, and must not lose an event.
    async fn check(response: Response<Incoming>) -> Result<()> {
        match (response.status(), Busy::of(&response)) {
            (status, _) if status.is_success() => Ok(()),
            (_, Some(busy)) => Err(busy.into()),
            // A conflict may mean that it has the route already.
            (status, None) if status.is_client_error() && status != StatusCode::CONFLICT => {
                bail!(Refused(format!("the answer was {status}")))
            }
            (status, None) => bail!("the answer was {status}"),
        }
    }
}

/// In seconds or as a date (RFC 9110, section 10.2.3).
fn retry_after(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?.trim();
    let until = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(until)?.min(LONGEST_RETRY_AFTER))
}

#[cfg(test)]
#[test]
fn reads_both_forms_of_retry_after_within_a_bound() {
    let now = httpdate::parse_http_date("Tue, 05 Jan 2027 10:00:00 GMT").unwrap();
    let read = |text: &str| {
        retry_after(&HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())]), now)
            .map(|wait| wait.as_secs())
    };
    let texts = ["30", "Tue, 05 Jan 2027 10:00:45 GMT", "99999999999", "Tue, 05 Jan 2027 09:00:00 GMT", "-1"];
    assert_eq!(texts.map(read), [Some(30), Some(45), Some(300), None, None]);
}
