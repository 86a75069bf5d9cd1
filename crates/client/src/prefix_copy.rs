//! A copy of the cluster's prefix list, which is kept current by fetching only the rows that have changed.

use std::collections::BTreeMap;

use floodwatch_model::listed::{ListDigest, Listed, PrefixPage};
use ipnet::IpNet;

use crate::{Client, Error};

#[derive(Default)]
pub struct PrefixCopy {
    version: Option<u64>,
    digest: Option<ListDigest>,
    /// In this order, a prefix comes just before those that lie inside it.
    rows: BTreeMap<IpNet, Listed>,
}

impl PrefixCopy {
    /// Returns whether there was a later version. After an error the copy is as it was.
    pub async fn refresh(&mut self, client: &Client) -> Result<bool, Error> {
        let after = self.version.map(|version| format!("?after={version}")).unwrap_or_default();
        let since = self.digest.map(|digest| format!("&since={digest}")).unwrap_or_default();
        Ok(self.take(client.fetch(&format!("/v1/prefixes{after}{since}")).await?))
    }

    fn take(&mut self, PrefixPage { revision, prefixes, digest, removed }: PrefixPage) -> bool {
        let Some(prefixes) = prefixes else { return false };
        let rows = prefixes.into_iter().map(|row| (row.prefix, row));
        match removed {
            None => self.rows = rows.collect(),
            Some(removed) => {
                for prefix in removed {
                    self.rows.remove(&prefix);
                }
                self.rows.extend(rows);
            }
        }
        (self.version, self.digest) = (Some(revision), digest);
        true
    }

    pub fn prefixes(&self) -> impl Iterator<Item = IpNet> {
        self.rows.keys().copied()
    }

    /// The rows of the customers that are wanted, and every row inside those.
    pub fn select(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<Listed> {
        let (mut selected, mut outermost) = (Vec::new(), None::<IpNet>);
        for row in self.rows.values() {
            if outermost.is_none_or(|outer| !outer.contains(&row.prefix)) {
                outermost = row.customer.as_deref().is_some_and(&is_wanted).then_some(row.prefix);
            }
            selected.extend(outermost.map(|_| row.clone()));
        }
        selected
    }
}

#[test]
fn a_difference_is_added_to_the_copy_and_a_whole_list_replaces_it() {
    use serde_json::{Value, from_value, json};
    let row = |prefix: &str, customer: &str| json!({"prefix": prefix, "customer": customer});
    let mut copy = PrefixCopy::default();
    let mut of_acme_after = |page: Value| {
        copy.take(from_value(page).unwrap());
        Vec::from_iter(copy.select(|name| name == "acme").iter().map(|row| row.prefix.to_string()))
    };
    let whole = [
        row("10.0.0.0/8", "isp"),
        row("10.1.0.0/16", "acme"),
        row("10.1.2.0/24", "shop"),
        row("10.2.0.0/16", "shop"),
    ];
    assert_eq!(of_acme_after(json!({"revision": 1, "prefixes": whole})), ["10.1.0.0/16", "10.1.2.0/24"]);
    let difference =
        json!({"revision": 2, "prefixes": [row("10.2.0.0/16", "acme")], "removed": ["10.1.2.0/24"]});
    assert_eq!(of_acme_after(difference), ["10.1.0.0/16", "10.2.0.0/16"]);
    assert_eq!(of_acme_after(json!({"revision": 2, "prefixes": null})), ["10.1.0.0/16", "10.2.0.0/16"]);
    assert_eq!(of_acme_after(json!({"revision": 3, "prefixes": [row("::/0", "acme")]})), ["::/0"]);
}
