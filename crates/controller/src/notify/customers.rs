//! Follows the prefix list, which tells whose a route's addresses are, and whether a table's customer is misspelt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_client::{Client, PrefixCopy};
use floodwatch_model::groups::{Listing, PrefixList};
use floodwatch_model::listed::Listed;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::rules::notify::Common;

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

/// Before 0.9.0, a table's name for a customer fitted that name in any case. A name that fits just one customer at the
/// upgrade goes on meaning that one, and no other.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Spellings {
    /// The names that such a release ran with, until the prefix list has been read.
    folded: Vec<String>,
    meant: BTreeMap<String, SmolStr>,
}

impl Spellings {
    pub fn of_earlier_release(names: Vec<String>) -> Self {
        Self { folded: names, meant: BTreeMap::new() }
    }

    pub fn needs_list(&self) -> bool {
        !self.folded.is_empty()
    }

    /// Returns whether any name has got a meaning or lost it. A name that is listed means that customer from then on.
    pub fn on_list(&mut self, Customers { names, .. }: &Customers) -> bool {
        let (was_undecided, known) = (self.needs_list(), self.meant.len());
        for name in std::mem::take(&mut self.folded) {
            let fitting =
                Vec::from_iter(names.iter().filter(|own| own.to_lowercase() == name.to_lowercase()));
            if let [only] = fitting[..] {
                self.meant.insert(name, only.clone());
            }
        }
        self.meant.retain(|name, _| !names.contains(name.as_str()));
        was_undecided || self.meant.len() != known
    }

    /// The table's keys, with each name as the prefix list has it.
    pub fn applied_to(&self, keys: &Common) -> Common {
        let mut keys = keys.clone();
        for name in keys.customers.iter_mut().flatten() {
            *name = self.meant.get(name).map_or_else(|| name.clone(), SmolStr::to_string);
        }
        keys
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
