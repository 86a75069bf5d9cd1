//! What a release would take away, beyond what the person who gives it has named.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use anyhow::{Result, ensure};
use floodwatch_model::mitigation::{Diversion, ReleasePreview, Unprotected};
use floodwatch_model::names::{RegionName, ZoneName};
use floodwatch_model::route::Treatment;
use ipnet::IpNet;
use serde::Deserialize;

use crate::Client;
use crate::words::{printable, word};

#[derive(Deserialize)]
struct Preview {
    #[serde(flatten)]
    of: ReleasePreview,
    /// The zones that a hub could not ask.
    #[serde(default)]
    missed: Vec<ZoneName>,
}

/// Returns the `up_to` of the last preview. Fails if it `asks`, and the person says no.
pub(super) async fn warn(
    client: &Client,
    prefix: IpNet,
    only: Option<Treatment>,
    asks: bool,
) -> Result<Option<BTreeMap<RegionName, u64>>> {
    let mut up_to = None;
    let route =
        only.map(|only| String::from_iter(form_urlencoded::byte_serialize(only.to_string().as_bytes())));
    let route = route.map(|route| format!("&only={route}")).unwrap_or_default();
    let read = async || {
        let preview: Option<Preview> =
            client.fetch(&format!("/v1/release-preview?prefix={prefix}{route}")).await.ok();
        up_to = preview.as_ref().and_then(|preview| preview.of.up_to.clone());
        let unknown = asks.then(|| "whatever is in force inside it: no server says what that is".into());
        preview.map_or(Vec::from_iter(unknown), |preview| losses(&preview, prefix))
    };
    let show = |lines: &[String]| {
        writeln!(io::stderr(), "The release of {prefix} also takes away:\n  {}", lines.join("\n  "))?;
        ensure!(!asks || super::orders::agrees("Release it?")?, "nothing was released");
        Ok(asks)
    };
    until_all_are_shown(read, show).await?;
    Ok(up_to)
}

/// A person can take minutes to answer, so the losses are read again whenever `show` says that it has waited for one.
async fn until_all_are_shown(
    mut read: impl AsyncFnMut() -> Vec<String>,
    mut show: impl FnMut(&[String]) -> Result<bool>,
) -> Result<()> {
    let mut shown = BTreeSet::new();
    loop {
        let mut lines = read().await;
        lines.retain(|line| shown.insert(line.clone()));
        if lines.is_empty() || !show(&lines)? {
            return Ok(());
        }
    }
}

/// One line for each loss, which stays the same for as long as that loss does.
fn losses(Preview { of: preview, missed }: &Preview, prefix: IpNet) -> Vec<String> {
    let mut named = preview.unprotected.iter().filter(|attack| attack.victim == prefix);
    let meant = named.next().xor(named.next()).map(|attack| &attack.id);
    let zones =
        missed.iter().map(|zone| format!("whatever is in force in zone {zone}, which is out of reach"));
    let attacks = preview.unprotected.iter().filter(|attack| Some(&attack.id) != meant);
    let attacks = attacks.map(|Unprotected { id, victim, customer }| {
        let customer = customer.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
        format!("the protection of {id} on {victim}{customer}")
    });
    let is_meant = |route: &Diversion| {
        route.prefix == prefix || route.by.is_none() && meant.is_some_and(|id| route.attacks.contains(id))
    };
    let routes = preview.withdrawn.iter().filter(|route| !is_meant(route)).map(|route| {
        let by = route.by.as_ref().map(|name| format!(", from {name}")).unwrap_or_default();
        format!("{} {}{by}", word(&route.action), route.prefix)
    });
    zones.chain(attacks).chain(routes).map(|line| printable(&line)).collect()
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use serde_json::{Value, json};

    use super::*;

    const PREFIX: &str = "203.0.112.0/22";

    fn lost(unprotected: &[Value], withdrawn: &[Value], missed: &[&str]) -> Vec<String> {
        let preview = json!({"unprotected": unprotected, "withdrawn": withdrawn, "missed": missed});
        losses(&Preview::deserialize(preview).unwrap(), PREFIX.parse().unwrap())
    }

    #[test]
    fn all_is_a_loss_but_the_named_route_and_its_one_attack() {
        let attacks = ["eu-1-1", "us-1-1"].map(|id| json!({"id": id, "victim": PREFIX}));
        let routes = [PREFIX, "203.0.113.0/24"].map(|prefix| {
            json!({"prefix": prefix, "action": "divert", "state": "announced", "controller": "k", "attacks": [], "by": "noor"})
        });
        assert!(lost(&attacks[..1], &routes[..1], &[]).is_empty());
        assert_eq!(lost(&attacks, &[], &["asia"]).len(), 3);
        assert_eq!(lost(&[], &routes, &[]), ["divert 203.0.113.0/24, from noor"]);
    }

    #[test]
    fn a_loss_that_comes_while_a_person_thinks_is_asked_about_too() {
        let (mut reads, mut asked) = (["a b", "a b c", "b c"].into_iter(), Vec::new());
        let read = async || reads.next().unwrap().split(' ').map(String::from).collect();
        let show = |lines: &[String]| {
            asked.push(lines.concat());
            Ok(true)
        };
        until_all_are_shown(read, show).now_or_never().unwrap().unwrap();
        assert_eq!(asked, ["ab", "c"]);
    }
}
