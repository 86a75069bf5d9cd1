//! One alert for each region, firing while its alarm is open, and the alerts of its victims.
//!
//! Alertmanager knows an alert by its labels, so all that changes during a flood is an annotation. It
//! keeps alerts in memory only, so the plan's reminders are what brings them back after its restart. They
//! also repeat a clear, which Alertmanager acknowledges but ignores while its own clock is before the clear's.

use std::path::Path;

use anyhow::{Result, anyhow};
use floodwatch_client::table::{partial_summary, timestamp};
use floodwatch_client::{clock, words};
use floodwatch_model::names::list;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::{Evidence, Ruling, Verdict};
use serde_json::{Value, json};

use super::webhook::Webhook;
use crate::event::{ALERT_LIFETIME, Alert, AlertScope, Event, MAX_VICTIMS_NAMED, News, Sighting};
use crate::rules::Hook;

pub struct Alertmanager {
    webhook: Webhook,
    /// The address of the operators' page, with no slash at its end.
    page_url: String,
}

/// By this host's clock and the cluster's. Alertmanager goes by its own, so an alert must fire and end by either.
#[derive(Clone, Copy)]
struct Present {
    earliest: UnixMs,
    latest: UnixMs,
}

impl Alertmanager {
    pub fn new(hook: &Hook, folder: &Path, page_url: &str) -> Result<Self> {
        let mut hook = hook.clone();
        (hook.url.path_segments_mut().map_err(|()| anyhow!("url must start with http:// or https://"))?)
            .pop_if_empty()
            .extend(["api", "v2", "alerts"]);
        Ok(Self { webhook: Webhook::new(&hook, folder)?, page_url: page_url.trim_end_matches('/').into() })
    }

    pub async fn deliver(&self, event @ Event { news, .. }: &Event) -> Result<()> {
        let own = clock::now().wall;
        let cluster = event.cluster_time.unwrap_or(own);
        let now = Present { earliest: own.min(cluster), latest: own.max(cluster) };
        let alerts = match news {
            News::Verdict(verdict) => vec![self.of_region(verdict, event, now)],
            News::Alerts(alerts) => alerts.iter().map(|alert| self.of_victims(alert, now)).collect(),
            _ => return Ok(()),
        };
        self.webhook.post(&alerts, &news.key()).await
    }

    fn of_region(&self, verdict: &Verdict, event: &Event, now: Present) -> Value {
        let (region, decided) = (&verdict.region, verdict.epoch.start());
        let (targets, count) = match event.victim_count {
            0 => (&verdict.evidence.targets, verdict.evidence.targets.len()),
            count => (&event.victims, count),
        };
        let evidence = Evidence { targets: targets.clone(), ..verdict.evidence };
        let (ends, text) = match verdict.status {
            Ruling::Attack => (
                now.latest.max(decided) + ALERT_LIFETIME,
                format!("{region} is under attack: {}", partial_summary(&evidence, MAX_VICTIMS_NAMED, count)),
            ),
            Ruling::Clear => (decided, format!("{region} is clear")),
        };
        json!({
            "labels": {"alertname": "FloodAttack", "region": region, "severity": "critical"},
            "annotations": {"summary": text, "targets": list(&verdict.evidence.targets), "seq": verdict.seq.to_string()},
            "generatorURL": format!("{}/#{region}", self.page_url),
            "startsAt": timestamp(decided).to_string(),
            "endsAt": timestamp(ends).to_string(),
        })
    }

    fn of_victims(&self, Alert { key, since_ms, attacks, largest }: &Alert, now: Present) -> Value {
        let severity = if key.is_critical { "critical" } else { "warning" };
        let mut labels = json!({"alertname": "FloodCampaign", "region": key.region, "severity": severity});
        let mut link = format!("{}/#{}", self.page_url, key.region);
        if let AlertScope::Victim { customer: Some(customer), .. } | AlertScope::Customer(Some(customer)) =
            &key.scope
        {
            labels["customer"] = json!(customer);
        }
        if let AlertScope::Victim { victim, .. } = &key.scope {
            (labels["alertname"], labels["victim"]) = (json!("FloodVictim"), json!(victim));
            if let Some(attack) = largest.first() {
                link = format!("{}/#/attack/{}", self.page_url, attack.id);
            }
        }
        let describe = |Sighting { victim, customer, vectors, size, .. }: &Sighting| {
            format!(
                "{}, {}",
                words::flood(vectors, Some(*victim), customer.as_deref()),
                words::size(size.pps, size.bps)
            )
        };
        let floods = Vec::from_iter(largest.iter().map(describe)).join("; ");
        let (ends, text) = match attacks {
            0 => (now.earliest, "The flood has ended".into()),
            1 => (now.latest + ALERT_LIFETIME, floods),
            _ => (now.latest + ALERT_LIFETIME, format!("{attacks} attacks, the largest first: {floods}")),
        };
        json!({
            "labels": labels,
            "annotations": {"summary": text, "link": link},
            "generatorURL": link,
            "startsAt": timestamp(now.earliest.min(*since_ms)).to_string(),
            "endsAt": timestamp(ends).to_string(),
        })
    }
}

#[cfg(test)]
#[tokio::test]
async fn an_alert_outlives_the_clusters_time_though_this_clock_is_slow() {
    use crate::event::AlertKey;

    let (bodies, mut posted) = tokio::sync::mpsc::unbounded_channel();
    let take = move |body: String| async move { bodies.send(body).unwrap() };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(take)).into_future());
    let output =
        Alertmanager::new(&Hook { url, token_file: None, ca_file: None }, Path::new(""), "").unwrap();
    let key = AlertKey { region: "r0".parse().unwrap(), scope: AlertScope::Rest, is_critical: true };
    let alert = Alert { key, since_ms: clock::now().wall, attacks: 1, largest: Vec::new() };
    let time = clock::now().wall + 10 * ALERT_LIFETIME;
    output
        .deliver(&Event { cluster_time: Some(time), ..Event::new(News::Alerts(vec![alert])) })
        .await
        .unwrap();
    let alerts: Value = serde_json::from_str(&posted.try_recv().unwrap()).unwrap();
    assert_eq!(alerts[0]["endsAt"], timestamp(time + ALERT_LIFETIME).to_string());
}
