//! The ways to tell the world. Each delivers one event, and says whether it was acknowledged.

mod alertmanager;
mod command;
mod exabgp;
mod webhook;

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use floodwatch_client::{clock, table};
use ipnet::IpNet;
use serde::Deserialize;

use self::command::Command;
use self::exabgp::{ExaBgp, ExaBgpEntry};
use self::webhook::{Webhook, WebhookEntry};
use crate::event::{Action, Event};

/// An `[output.NAME]` table.
#[derive(Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub enum OutputEntry {
    Command(Command),
    Webhook(WebhookEntry),
    Alertmanager(WebhookEntry),
    Exabgp(ExaBgpEntry),
}

pub struct Output {
    kind: Kind,
    timeout: Duration,
}

enum Kind {
    Command(Command),
    Webhook(Webhook),
    Alertmanager(Webhook),
    ExaBgp(ExaBgp),
    DryRun { json: bool },
}

impl Output {
    /// Checks the entry and reads the files that it names, relative to `folder`. It contacts no one.
    pub fn new(entry: OutputEntry, folder: &Path, allow: &[IpNet], timeout: Duration) -> Result<Self> {
        let kind = match entry {
            OutputEntry::Command(command) => Kind::Command(command.located(folder)?),
            OutputEntry::Webhook(entry) => Kind::Webhook(Webhook::new(entry, folder)?),
            OutputEntry::Alertmanager(entry) => Kind::Alertmanager(alertmanager::new(entry, folder)?),
            OutputEntry::Exabgp(entry) => Kind::ExaBgp(ExaBgp::new(entry, folder, allow)?),
        };
        Ok(Self { kind, timeout })
    }

    pub fn dry_run(json: bool) -> Self {
        Self { kind: Kind::DryRun { json }, timeout: Duration::MAX }
    }

    pub fn diverts(&self) -> bool {
        !matches!(self.kind, Kind::Alertmanager(_))
    }

    /// Whether a failed delivery may mean that the far end has started afresh.
    pub fn forgets_on_failure(&self) -> bool {
        matches!(self.kind, Kind::ExaBgp(_))
    }

    /// Completes when the far end is seen to have lost what it was told. Safe to cancel.
    pub async fn reset(&mut self) {
        match &mut self.kind {
            Kind::ExaBgp(exabgp) => exabgp.hung_up().await,
            _ => std::future::pending().await,
        }
    }

    pub async fn deliver(&mut self, event: &Event) -> Result<()> {
        let is_verdict = matches!(event.action, Action::Verdict(_));
        let sending = async {
            match &mut self.kind {
                Kind::Alertmanager(webhook) => alertmanager::deliver(webhook, event).await?,
                Kind::DryRun { json } => return print(event, *json),
                // Only Alertmanager forgets alarms, and a router has no use for them.
                Kind::ExaBgp(_) if is_verdict => return Ok(()),
                _ if is_verdict && event.repeat => {}
                Kind::ExaBgp(exabgp) => exabgp.deliver(&event.action).await?,
                Kind::Command(command) => command.deliver(event).await?,
                Kind::Webhook(webhook) => webhook.post(event, &event.key).await?,
            }
            if !event.repeat {
                tracing::info!("done: {}", event.action);
            }
            Ok(())
        };
        let outcome = tokio::time::timeout(self.timeout, sending).await;
        outcome.unwrap_or_else(|_| Err(anyhow!("no answer in {} s", self.timeout.as_secs_f64())))
    }
}

fn print(event: &Event, json: bool) -> Result<()> {
    let line = match &event.action {
        _ if event.repeat => return Ok(()),
        _ if json => serde_json::to_string(event)?,
        Action::Verdict(verdict) => table::verdict_line(verdict),
        action => format!("{:.3} would {action}", table::timestamp(clock::now().wall)),
    };
    match writeln!(io::stdout(), "{line}") {
        // A dry run holds nothing, so it ends with its reader, as SIGPIPE would end it.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(141),
        outcome => Ok(outcome?),
    }
}
