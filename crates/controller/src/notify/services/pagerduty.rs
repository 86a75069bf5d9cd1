//! PagerDuty's Events API v2.

use std::path::{Path, PathBuf};

use anyhow::Result;
use floodwatch_client::words;
use floodwatch_config::Url;
use serde_json::json;

use super::read_secret;
use super::web::Web;
use crate::notify::notice::{Message, Severity, Step};

const ENDPOINT: &str = "https://events.pagerduty.com/v2/enqueue";

pub struct PagerDuty {
    web: Web,
    routing_key: String,
}

impl PagerDuty {
    pub fn new(key_file: &Path, url: Option<Url>, ca_file: Option<PathBuf>, folder: &Path) -> Result<Self> {
        let url = url.unwrap_or_else(|| ENDPOINT.parse().expect("it is a URL"));
        Web::check_is_private(&url, "the integration key")?;
        let routing_key = read_secret(&folder.join(key_file))?.trim().into();
        Ok(Self { web: Web::new(Some(url), None, ca_file, folder)?, routing_key })
    }

    /// A second trigger of an open alert pages nobody. So an incident that turns critical gets a second alert.
    pub async fn send(&self, Message { notice, title, lines, link }: &Message) -> Result<()> {
        let event = |action, severity| {
            let key = format!("floodwatch-{}-{}", notice.incident, words::word(&severity));
            json!({"routing_key": self.routing_key, "event_action": action, "dedup_key": key})
        };
        if notice.event == Step::Ended {
            for severity in
                [Severity::Warning, Severity::Critical].into_iter().filter(|own| *own <= notice.severity)
            {
                self.web.post_json(&event("resolve", severity)).await?;
            }
            return Ok(());
        }
        let (first, mut trigger) = (&notice.floods[0], event("trigger", notice.severity));
        trigger["payload"] = json!({
            "summary": title,
            "source": if notice.campaign { first.region.to_string() } else { words::victim(first.victim) },
            "severity": notice.severity,
            "group": first.region,
            "class": words::mix(&first.vectors),
            "custom_details": {"details": lines.join("\n"), "floods": notice.floods},
        });
        (trigger["client"], trigger["client_url"]) = (json!("Floodwatch"), json!(link));
        self.web.post_json(&trigger).await.map(drop)
    }
}
