//! Follows the prefix list, which tells whose a route's addresses are, and whether a table's customer is misspelt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::{Client, PrefixCopy};
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::listed::Listed;
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const READ_EVERY: Duration = Duration::from_secs(1);

/// The customers' rows of the prefix list, and all rows inside those.
#[derive(Default)]
pub struct Customers {
    pub list: PrefixList,
    names: BTreeSet<SmolStr>,
}

impl Customers {
    pub fn of(rows: Vec<Listed>) -> Self {
        let names = rows.iter().filter_map(|row| row.customer.clone()).collect();
        let listing =
            |Listed { prefix, customer }| Listing { net: prefix.trunc(), customer, ..Listing::default() };
        Self { list: PrefixList::new(rows.into_iter().map(listing).collect()).unwrap_or_default(), names }
    }

    /// Says which of a table's `names` is not listed, and so gets no message.
    pub fn misnamed(&self, names: &[String]) -> Option<String> {
        let name = names.iter().find(|name| !self.names.contains(name.as_str()))?;
        let namesake = self.names.iter().find(|own| own.to_lowercase() == name.to_lowercase());
        let hint = namesake.map(|own| format!(", and {own:?} is another: write that if you mean it"));
        Some(format!("the prefix list has no customer {name:?}{}", hint.unwrap_or_default()))
    }
}

/// Keeps `latest` up to date.
pub async fn follow(client: Client, latest: watch::Sender<Option<Arc<Customers>>>) {
    let mut copy = PrefixCopy::default();
    loop {
        if copy.refresh(&client).await.unwrap_or(false) {
            let read = move || (Customers::of(copy.select(|_| true)), copy);
            let Ok((customers, same)) = spawn_blocking(read).await else { return };
            latest.send_replace(Some(customers.into()));
            copy = same;
        }
        sleep(READ_EVERY).await;
    }
}
