//! Messages for Slack's incoming webhooks, and for Teams' workflows. A customer's name goes only where no markup is read.

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::Rejected;
use crate::notify::notice::{Message, Severity, Step};

const MAX_SLACK_CHARS: usize = 3_000;
const OPEN_PAGE: &str = "Open in Floodwatch";

pub fn slack(Message { title, lines, link, .. }: &Message) -> Value {
    let escape = |text: &str| text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    let plain = |text: &str| {
        let text = String::from_iter(escape(text).chars().take(MAX_SLACK_CHARS));
        json!({"type": "section", "text": {"type": "plain_text", "text": text, "emoji": false}})
    };
    let link = json!({"type": "mrkdwn", "text": format!("<{}|{OPEN_PAGE}>", escape(link))});
    json!({
        "text": escape(title),
        "mrkdwn": false,
        "blocks": [plain(title), plain(&lines.join("\n")), {"type": "context", "elements": [link]}],
    })
}

/// An Adaptive Card. Unlike a `TextBlock`, a `RichTextBlock` has no Markdown.
pub fn teams(Message { notice, title, lines, link }: &Message) -> Value {
    let color = match (notice.event, notice.severity) {
        (Step::Ended, _) => "good",
        (_, Severity::Critical) => "attention",
        (_, Severity::Warning) => "warning",
    };
    let heading = json!({"type": "TextRun", "text": title, "weight": "bolder", "color": color});
    let runs =
        std::iter::once(heading).chain(lines.iter().map(|line| json!({"type": "TextRun", "text": line})));
    let card = json!({
        "$schema": "http://adaptivecards.io/schemas/adaptive-card.json",
        "type": "AdaptiveCard",
        "version": "1.2",
        "body": Vec::from_iter(runs.map(|run| json!({"type": "RichTextBlock", "inlines": [run]}))),
        "actions": [{"type": "Action.OpenUrl", "title": OPEN_PAGE, "url": link}],
    });
    let attachment = json!({"contentType": "application/vnd.microsoft.card.adaptive", "contentUrl": null, "content": card});
    json!({"type": "message", "attachments": [attachment]})
}

/// The older connectors answer 200 when they fail, and say so only in the body.
pub fn check_teams_answer(body: &str) -> Result<()> {
    ensure!(!body.contains("returned HTTP error 429"), "Teams is throttling this channel");
    let has_failed = body.contains("returned HTTP error") || body.contains("delivery failed");
    ensure!(!body.contains("returned HTTP error 413"), Rejected("it is too large for Teams".into()));
    ensure!(!has_failed, "Teams could not deliver it");
    Ok(())
}
