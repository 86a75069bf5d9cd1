//! Shows what an order would take away, in the servers' words, and asks a person about it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use anyhow::{Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{NewOrder, OrderKind};
use floodwatch_model::names::RegionName;
use serde::Deserialize;

use crate::Client;
use crate::words::{printable, word};

#[derive(Deserialize)]
struct Preview {
    losses: Vec<Loss>,
    up_to: Option<BTreeMap<RegionName, u64>>,
}

#[derive(Deserialize)]
struct Loss {
    text: String,
}

const MOST_LINES: usize = 40;

/// Fails if it `asks`, and the person says no. A release gets the scope of the last preview that was shown.
/// Returns whether the person has agreed to anything.
pub(super) async fn warn(client: &Client, order: &mut NewOrder, asks: bool) -> Result<bool> {
    let query = form_urlencoded::Serializer::new(String::new())
        .append_pair("kind", &word(&order.kind))
        .extend_pairs(order.prefix.map(|prefix| ("prefix", prefix.to_string())))
        .extend_pairs(order.only.map(|only| ("only", only.to_string())))
        .extend_pairs(order.rule.map(|rule| ("rule", rule.to_string())))
        .finish();
    let (kind, up_to) = (order.kind, &mut order.up_to);
    let read = async || {
        let preview = fetch(client, &query).await;
        *up_to =
            preview.as_ref().and_then(|preview| preview.up_to.clone()).filter(|_| kind == OrderKind::Release);
        lines(preview, asks)
    };
    let mut has_agreed = false;
    let show = |lines: &[String]| {
        print(lines)?;
        let question = if kind.announces() { "Announce it?" } else { "Release it?" };
        ensure!(!asks || super::orders::agrees(question)?, "nothing was ordered");
        has_agreed = asks;
        // A pause is meant for later attacks too, and in a campaign those never stop coming.
        Ok(asks && kind == OrderKind::Release)
    };
    until_all_are_shown(read, show).await?;
    Ok(has_agreed)
}

/// Prints which other floods the dismissal of these attacks would leave with less protection.
pub(super) async fn warn_of_dismissal(
    client: &Client,
    attacks: impl Iterator<Item = &AttackId>,
) -> Result<()> {
    let query =
        format!("kind=dismiss&attacks={}", Vec::from_iter(attacks.map(AttackId::to_string)).join(","));
    print(&lines(fetch(client, &query).await, false))
}

async fn fetch(client: &Client, query: &str) -> Option<Preview> {
    client.fetch(&format!("/v1/release-preview?{query}")).await.ok()
}

fn lines(preview: Option<Preview>, asks: bool) -> Vec<String> {
    match preview {
        Some(preview) => preview.losses.iter().map(|loss| printable(&loss.text)).collect(),
        None => {
            Vec::from_iter(asks.then(|| "whatever it ends or displaces: no server says what that is".into()))
        }
    }
}

fn print(lines: &[String]) -> Result<()> {
    let (shown, rest) = lines.split_at(lines.len().min(MOST_LINES));
    if !shown.is_empty() {
        writeln!(io::stderr(), "This order takes away:\n  {}", shown.join("\n  "))?;
    }
    if !rest.is_empty() {
        writeln!(io::stderr(), "  and {} more", rest.len())?;
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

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
