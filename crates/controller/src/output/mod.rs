//! The ways to tell the world. Each delivers one event, and says whether it was acknowledged.

mod alertmanager;
mod command;
mod connections;
mod customers;
mod endpoint;
mod syslog;
mod webhook;

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use floodwatch_client::{Client, clock, table};

use self::alertmanager::Alertmanager;
use self::command::Command;
pub use self::endpoint::HttpEndpoint;
pub use self::syslog::{Mention, Syslog, host_name};
pub use self::webhook::{Busy, Webhook};
use crate::delivery::Failure;
use crate::event::{Event, News};
use crate::rules::Destination;

/// Marks an error after which the far end is certain not to have acted.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refused(String);

pub enum Output {
    Command(Command),
    Webhook(Webhook),
    Alertmanager(Alertmanager),
    Syslog(Syslog),
    /// A former output whose files are gone, and why it cannot be used.
    Unusable(String),
    /// With the name of the output that it stands in for, if they differ in what they would do.
    DryRun {
        json: bool,
        name: Option<String>,
    },
}

impl Output {
    /// Checks and reads the files that it names, relative to `folder`. It contacts no one. Alerts link to `server`
    /// unless they name another page. None for a BGP peer, which is sent no events.
    pub fn new(destination: &Destination, folder: &Path, server: &str) -> Result<Option<Self>> {
        Ok(Some(match destination {
            Destination::Command { program, args } => {
                Self::Command(Command::new(&folder.join(program), args)?)
            }
            Destination::Webhook(hook) => Self::Webhook(Webhook::new(hook, folder)?),
            Destination::Alertmanager { hook, page_url } => {
                let page_url = page_url.as_ref().map_or(server, |url| url.as_str());
                Self::Alertmanager(Alertmanager::new(hook, folder, page_url)?)
            }
            Destination::Peer(_) => return Ok(None),
            Destination::Syslog { target, is_json } => Self::Syslog(Syslog::new(target, *is_json, folder)),
        }))
    }

    pub async fn deliver(&self, event: &Event, client: &Client, timeout: Duration) -> Result<(), Failure> {
        let sending = async {
            match self {
                Self::Command(command) => command.deliver(event).await,
                Self::Webhook(webhook) => webhook.post(event, &event.news.key()).await,
                Self::Alertmanager(alertmanager) => alertmanager.deliver(event).await,
                Self::Unusable(why) => Err(anyhow!(Refused(why.clone()))),
                Self::Syslog(syslog) => syslog.deliver(&event.news, client).await,
                Self::DryRun { json, name } => print(event, *json, name.as_deref()),
            }
        };
        let outcome = tokio::time::timeout(timeout, sending).await;
        let outcome = outcome.unwrap_or_else(|_| Err(anyhow!("no answer in {} s", timeout.as_secs_f64())));
        outcome.map_err(|error| Failure {
            why: format!("{error:#}"),
            retry_after: error.downcast_ref::<Busy>().map(|busy| busy.retry_after),
            is_refusal: error.is::<Refused>(),
        })
    }
}

fn print(event: &Event, json: bool, output: Option<&str>) -> Result<()> {
    let line = match &event.news {
        _ if event.repeat => return Ok(()),
        _ if json => serde_json::to_string(event)?,
        News::Verdict(verdict) => table::verdict_line(verdict),
        news => {
            let place = output.map(|name| format!(" at {name}")).unwrap_or_default();
            format!("{:.3} would {news}{place}", table::timestamp(clock::now().wall))
        }
    };
    match writeln!(io::stdout(), "{line}") {
        // A dry run holds nothing, so it ends with its reader, as SIGPIPE would end it.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(141),
        outcome => Ok(outcome?),
    }
}
