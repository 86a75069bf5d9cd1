//! Finds a misspelt customer, for whom no message would ever be sent.

use std::time::Duration;

use floodwatch_client::{Client, Error};
use floodwatch_config::Url;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::watch;
use tokio::time::sleep;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct Page {
    prefixes: Vec<IgnoredAny>,
}

/// Keeps `trouble` up to date, until the prefix list has all of `names`.
pub async fn look_for(client: Client, names: Vec<String>, trouble: watch::Sender<Option<String>>) {
    for name in names {
        loop {
            match is_listed(&client, &name).await {
                Ok(true) => break,
                Ok(false) => {
                    _ = trouble.send_replace(Some(format!("the prefix list has no customer {name:?}")))
                }
                Err(_) => {}
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
        trouble.send_replace(None);
    }
}

async fn is_listed(client: &Client, name: &str) -> Result<bool, Error> {
    let url = Url::parse_with_params("path:/v1/prefixes?limit=1", [("customer", name)]).expect("it is a URL");
    let page: Page = client.fetch(&format!("{}?{}", url.path(), url.query().unwrap_or_default())).await?;
    Ok(!page.prefixes.is_empty())
}
