//! One alert for each region, firing while its alarm is open.
//!
//! Alertmanager knows an alert by its labels, so all that changes during a flood is an annotation. It
//! keeps alerts in memory only, so the plan's reminders are what brings them back after its restart. They
//! also repeat a clear, which Alertmanager acknowledges but ignores while its own clock is before the clear's.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow};
use floodwatch_client::clock;
use floodwatch_client::table::{summary, timestamp};
use floodwatch_model::names::list;
use floodwatch_model::verdict::{Evidence, Ruling};
use serde_json::json;

use super::webhook::Webhook;
use crate::event::{Event, News};
use crate::rules::Hook;

/// With no end of its own, an alert would read "resolved" five minutes after the controller died.
const FIRES_FOR: Duration = Duration::from_hours(7 * 24);
const TARGETS_IN_SUMMARY: usize = 8;

pub fn new(hook: &Hook, folder: &Path) -> Result<Webhook> {
    let mut hook = hook.clone();
    (hook.url.path_segments_mut().map_err(|()| anyhow!("url must start with http:// or https://"))?)
        .pop_if_empty()
        .extend(["api", "v2", "alerts"]);
    Webhook::new(&hook, folder)
}

pub async fn deliver(webhook: &Webhook, Event { news, victims, .. }: &Event) -> Result<()> {
    let News::Verdict(verdict) = news else { return Ok(()) };
    let (region, decided) = (&verdict.region, verdict.epoch.start());
    let targets = if victims.is_empty() { &verdict.evidence.targets } else { victims };
    let evidence = Evidence { targets: targets.clone(), ..verdict.evidence };
    let (ends, text) = match verdict.status {
        Ruling::Attack => (
            clock::now().wall.max(decided) + FIRES_FOR,
            format!("{region} is under attack: {}", summary(&evidence, TARGETS_IN_SUMMARY)),
        ),
        Ruling::Clear => (decided, format!("{region} is clear")),
    };
    let alerts = json!([{
        "labels": {"alertname": "FloodAttack", "region": region, "severity": "critical"},
        "annotations": {"summary": text, "targets": list(&verdict.evidence.targets), "seq": verdict.seq.to_string()},
        "startsAt": timestamp(decided).to_string(),
        "endsAt": timestamp(ends).to_string(),
    }]);
    webhook.post(&alerts, &news.key()).await
}
