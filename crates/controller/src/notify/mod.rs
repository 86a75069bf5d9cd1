//! Tells people of floods, by Slack, Teams, PagerDuty, email, syslog or any webhook.
//!
//! It follows the cluster by itself and only reads the plan's list of routes, so no service can delay a route. For each
//! `notifier`, a `digest` makes notices of the `floods`, and one of the `services` sends them.

mod customers;
mod digest;
mod floods;
mod incidents;
mod mitigation;
mod notice;
mod notifier;
mod record;
mod services;
mod single;
mod task;
#[cfg(test)]
mod tests;
mod unconfirmed;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use floodwatch_client::clock;
use smol_str::{SmolStr, format_smolstr};

use self::notice::{Message, Step};
pub use self::services::Channel;
pub use self::task::Notifications;
use crate::rules::Rules;

/// One for each recipient. Its name is its table's, and for mail goes on with " to ADDRESS".
pub type Channels = BTreeMap<SmolStr, Arc<Channel>>;

/// Checks and reads the files that the rules name, relative to `folder`. It contacts no one. Messages link to `server`
/// unless their settings name another page.
pub fn channels(rules: &Rules, folder: &Path, server: &str) -> Result<Channels> {
    let mut channels = Channels::new();
    for (table, settings) in &rules.notify {
        let all = Channel::all(settings, folder, server, rules.timeout);
        for channel in all.with_context(|| format!("in notify.{table}"))? {
            let name =
                channel.address().map_or(table.clone(), |address| format_smolstr!("{table} to {address}"));
            channels.insert(name, Arc::new(channel));
        }
    }
    Ok(channels)
}

fn table_of(channel: &str) -> &str {
    channel.split_once(' ').map_or(channel, |(table, _)| table)
}

/// Sends the beginning and the end of a made-up attack to each of `names`, or to all.
pub async fn send_test(rules: &Path, names: &[String]) -> Result<ExitCode> {
    let channels =
        channels(&Rules::load(rules)?, floodwatch_config::folder_of(rules), "https://floodwatch.invalid")?;
    ensure!(!channels.is_empty(), "{} has no [notify.NAME] table", rules.display());
    for name in names {
        ensure!(
            channels.keys().any(|own| table_of(own) == name),
            "{} has no [notify.{name}]",
            rules.display()
        );
    }
    let (now, mut code) = (clock::now().wall, ExitCode::SUCCESS);
    for (name, channel) in
        channels.iter().filter(|(name, _)| names.is_empty() || names.iter().any(|own| own == table_of(name)))
    {
        let both = async {
            channel.send(&Message::sample(Step::Began, now, &channel.page_url)).await?;
            tokio::time::sleep(notifier::PAUSE).await;
            channel.send(&Message::sample(Step::Ended, now, &channel.page_url)).await
        };
        match both.await {
            Ok(()) => println!("{name}: sent"),
            Err(failure) => {
                println!("{name}: FAILED: {}", failure.why);
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}
