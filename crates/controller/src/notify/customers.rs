//! Finds a misspelt customer, for whom no message would ever be sent.

use std::time::Duration;

use floodwatch_client::Client;
use tokio::sync::watch;
use tokio::time::sleep;

const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// Keeps `trouble` up to date, until the prefix list has all of `names`.
pub async fn look_for(client: Client, names: Vec<String>, trouble: watch::Sender<Option<String>>) {
    for name in names {
        loop {
            match client.lists_customer(&name).await {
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
