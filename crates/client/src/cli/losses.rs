//! What a release would take away, beyond the routes of the prefix that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use anyhow::{Result, ensure};
use floodwatch_model::mitigation::{ReleasePreview, Unprotected};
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

const MOST_LINES: usize = 40;

/// No `prefix` stands for all. Returns the `up_to` of a prefix's last preview. Fails if it `asks`, and the person says no.
pub(super) async fn warn(
    client: &Client,
    prefix: Option<IpNet>,
    only: Option<Treatment>,
    asks: bool,
) -> Result<Option<BTreeMap<RegionName, u64>>> {
    let mut up_to = None;
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(prefix.map(|prefix| ("prefix", prefix.to_string())))
        .extend_pairs(only.map(|only| ("only", only.to_string())))
        .finish();
    let read = async || {
        let preview: Option<Preview> = client.fetch(&format!("/v1/release-preview?{query}")).await.ok();
        up_to = preview.as_ref().and_then(|preview| preview.of.up_to.clone());
        let unknown = asks.then(|| "whatever is in force inside it: no server says what that is".into());
        preview.map_or(Vec::from_iter(unknown), |preview| losses(&preview, prefix))
    };
    let show = |lines: &[String]| {
        let what = prefix.map_or("everything takes".into(), |prefix| format!("{prefix} also takes"));
        let (shown, rest) = lines.split_at(lines.len().min(MOST_LINES));
        writeln!(io::stderr(), "The release of {what} away:\n  {}", shown.join("\n  "))?;
        if !rest.is_empty() {
            writeln!(io::stderr(), "  and {} more", rest.len())?;
        }
        ensure!(!asks || super::orders::agrees("Release it?")?, "nothing was released");
        // A pause is meant for later attacks too, and in a campaign those never stop coming.
        Ok(asks && prefix.is_some())
    };
    until_all_are_shown(read, show).await?;
    Ok(prefix.and(up_to))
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
fn losses(Preview { of: preview, missed }: &Preview, prefix: Option<IpNet>) -> Vec<String> {
    let zones =
        missed.iter().map(|zone| format!("whatever is in force in zone {zone}, which is out of reach"));
    let attacks = preview.unprotected.iter().map(|Unprotected { id, victim, customer }| {
        let customer = customer.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
        format!("the protection of {id} on {victim}{customer}")
    });
    let floods = preview
        .unconfirmed
        .iter()
        .map(|victim| format!("the protection of an unconfirmed flood on {victim}"));
    let others = preview.withdrawn.iter().filter(|route| Some(route.prefix) != prefix);
    let (mut manual, mut routes) = (Vec::new(), Vec::new());
    for route in others {
        let rule = route.rule.as_ref().filter(|_| route.attacks.is_empty()).map(|rule| format!(" ({rule})"));
        let line = format!("{} {}{}", word(&route.action), route.prefix, rule.unwrap_or_default());
        match &route.by {
            Some(by) if route.attacks.is_empty() => manual.push(format!("{line}, from {by}, for good")),
            Some(by) => routes.push(format!("{line}, from {by}")),
            None => routes.push(line),
        }
    }
    zones.chain(manual).chain(attacks).chain(floods).chain(routes).map(|line| printable(&line)).collect()
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use serde_json::{Value, json};

    use super::*;

    const PREFIX: &str = "203.0.112.0/22";

    fn lost(unprotected: &[Value], withdrawn: &[Value], missed: &[&str]) -> Vec<String> {
        let preview =
            json!({"unprotected": unprotected, "unconfirmed": [], "withdrawn": withdrawn, "missed": missed});
        losses(&Preview::deserialize(preview).unwrap(), PREFIX.parse().ok())
    }

    #[test]
    fn all_is_a_loss_but_the_named_route() {
        let attacks = ["eu-1-1", "us-1-1"].map(|id| json!({"id": id, "victim": PREFIX}));
        let routes = [PREFIX, "203.0.113.0/24"].map(|prefix| {
            json!({"prefix": prefix, "action": "divert", "state": "announced", "controller": "k", "attacks": [], "by": "noor"})
        });
        assert_eq!(lost(&attacks[..1], &routes[..1], &[]), ["the protection of eu-1-1 on 203.0.112.0/22"]);
        assert_eq!(lost(&attacks, &[], &["asia"]).len(), 3);
        assert_eq!(lost(&[], &routes, &[]), ["divert 203.0.113.0/24, from noor, for good"]);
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
