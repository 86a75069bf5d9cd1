//! The ways to reach people. Each sends one message, and says whether it was taken.

mod chat;
mod email;
mod pagerduty;
mod template;
#[cfg(test)]
mod tests;
mod web;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwatch_client::words::printable;
use floodwatch_config::read_text;
use smol_str::SmolStr;

use self::email::Email;
use self::pagerduty::PagerDuty;
use self::template::Template;
use self::web::Web;
use super::notice::{Message, Step};
use crate::output::{Busy, Syslog};
use crate::rules::notify::{Common, NotifySettings, ServiceKeys};
use crate::rules::{SyslogTarget, digest};

#[derive(Clone, Debug, Default)]
pub struct Failure {
    pub why: String,
    pub retry_after: Option<Duration>,
    /// Whether the service has rejected this message, so that to send it again would only hold up the next.
    pub is_final: bool,
}

/// Marks an error that trying again cannot mend.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Rejected(String);

pub struct Channel {
    pub kind: &'static str,
    pub keys: Common,
    /// With no slash at its end.
    pub page_url: String,
    /// The same at each controller that would send the same messages to the same people. None for PagerDuty, which joins
    /// them itself, and for a local syslog.
    pub receiver: Option<SmolStr>,
    /// The same at each controller that has this table, whichever of them sends.
    pub audience: SmolStr,
    /// The same for as long as it leads to the same people, whatever its name and its other keys.
    pub destination: SmolStr,
    service: Service,
    timeout: Duration,
}

enum Service {
    Slack(Web),
    Teams(Web),
    PagerDuty(PagerDuty),
    Webhook(Box<Template>),
    Email(Box<Email>),
    Syslog(Syslog),
}

impl Service {
    /// Their kind, and one for each recipient.
    fn all(keys: ServiceKeys, folder: &Path) -> Result<(&'static str, Vec<Self>)> {
        let (kind, service) = match keys {
            ServiceKeys::Slack(keys) => {
                ("slack", Self::Slack(Web::new(keys.url, None, keys.ca_file, folder)?))
            }
            ServiceKeys::Teams(keys) => {
                ("teams", Self::Teams(Web::new(keys.url, None, keys.ca_file, folder)?))
            }
            ServiceKeys::PagerDuty { key_file, url, ca_file } => {
                ("pagerduty", Self::PagerDuty(PagerDuty::new(&key_file, url, ca_file, folder)?))
            }
            ServiceKeys::Webhook(keys) => ("webhook", Self::Webhook(Template::new(keys, folder)?.into())),
            ServiceKeys::Email(keys) => {
                return Ok((
                    "email",
                    Email::all(keys, folder)?.into_iter().map(Box::new).map(Self::Email).collect(),
                ));
            }
            ServiceKeys::Syslog { address, socket } => {
                ("syslog", Self::Syslog(Syslog::new(&SyslogTarget::new(address, socket)?, true, folder)))
            }
        };
        Ok((kind, vec![service]))
    }
}

impl Channel {
    /// One for each recipient, so that none loses, repeats or holds up another's messages.
    pub fn all(
        settings: &NotifySettings,
        folder: &Path,
        server: &str,
        timeout: Duration,
    ) -> Result<Vec<Self>> {
        let NotifySettings { common, service: keys } = settings;
        let is_shared =
            !matches!(keys, ServiceKeys::PagerDuty { .. } | ServiceKeys::Syslog { address: None, .. });
        let page_url = common.page_url.as_ref().map_or(server, |url| url.as_str()).trim_end_matches('/');
        let ((kind, services), settings) = (Service::all(keys.clone(), folder)?, format!("{settings:?}"));
        let channel = |(recipient, service): (usize, _)| Self {
            kind,
            keys: common.clone(),
            page_url: page_url.into(),
            receiver: is_shared.then(|| digest(&format!("{settings} {recipient}"))),
            audience: digest(&format!("incidents {settings} {recipient}")),
            destination: digest(&match keys {
                ServiceKeys::Email(keys) => format!("{:?}", keys.to[recipient]),
                other => format!("{other:?}"),
            }),
            service,
            timeout,
        };
        Ok(services.into_iter().enumerate().map(channel).collect())
    }

    /// None unless it sends mail.
    pub fn address(&self) -> Option<&str> {
        if let Service::Email(email) = &self.service { Some(email.recipient()) } else { None }
    }

    pub async fn send(&self, message: &Message) -> Result<(), Failure> {
        let sending = async {
            match &self.service {
                Service::Slack(web) => web.post_json(&chat::slack(message)).await.map(drop),
                Service::Teams(web) => chat::check_teams_answer(&web.post_json(&chat::teams(message)).await?),
                Service::PagerDuty(pagerduty) => pagerduty.send(message).await,
                Service::Webhook(template) => template.send(message).await,
                Service::Email(email) => email
                    .send(message, self.timeout)
                    .await
                    .with_context(|| format!("to {}", email.recipient())),
                Service::Syslog(syslog) => {
                    syslog.send(message.notice.event != Step::Ended, "notice", &for_syslog(message)).await
                }
            }
        };
        // Mail times its own steps.
        let outcome =
            if self.address().is_some() { sending.await } else { within(self.timeout, sending).await };
        outcome.map_err(|error| Failure {
            why: printable(&format!("{error:#}")),
            retry_after: error.downcast_ref::<Busy>().map(|busy| busy.retry_after),
            is_final: error.is::<Rejected>(),
        })
    }
}

async fn within<T>(limit: Duration, step: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = tokio::time::timeout(limit, step).await;
    outcome.unwrap_or_else(|_| Err(anyhow!("no answer in {} s", limit.as_secs_f64())))
}

/// A line that syslog cut would be no JSON, so it lists only as many floods as fit.
fn for_syslog(message: &Message) -> String {
    let mut message = Message { lines: Vec::new(), ..message.clone() };
    loop {
        let json = serde_json::to_string(&message).expect("it is plain data");
        if json.len() <= Syslog::MAX_TEXT_BYTES || message.notice.floods.pop().is_none() {
            return json;
        }
    }
}

/// As read from a file, it may come with a line ending.
fn read_secret(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let secret = text.trim_end_matches(['\r', '\n']);
    ensure!(!secret.is_empty() && !secret.contains('\n'), "{} must hold one line", path.display());
    Ok(secret.into())
}
