//! `floodwatch apply`, for a folder with zones.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use floodwatch_config::{
    Base, ClusterFile, OWED_TOKENS_PATH, Outline, OwedTokens, Undoes, parse_toml, read_text,
};
use floodwatch_model::listed::Edited;
use floodwatch_model::names::ZoneName;
use floodwatch_setup::{EditRequest, ZonedFolder, check_apart, names_in};
use reqwest::StatusCode;
use tokio::time::timeout;

use super::admin::in_turn;
use super::apply::{Step, apply, changed_names, check, lineage_of};
use super::configuration::file_in_force;
use super::zones::each;
use crate::words::printable;
use crate::{Client, Error};

const HUB_PATIENCE: Duration = Duration::from_secs(30);
const MOST_ROUNDS: usize = 5;

pub async fn run(folder: &ZonedFolder, hubs: &Client, undoes: Undoes) -> Result<()> {
    let dirs: BTreeMap<_, _> = folder.zones().collect();
    let failures = Mutex::new(Vec::new());
    let outcome = each(dirs.keys().copied().cloned().collect(), async |name| {
        writeln!(io::stdout(), "zone {name}:")?;
        let outcome = apply(&dirs[name], Some(folder), hubs.clone().for_zone(name), false, undoes).await;
        if let Err(why) = &outcome {
            let is_transient = why.downcast_ref().is_some_and(Error::is_transient);
            failures.lock().expect("a panic aborts").push((name.clone(), is_transient));
        }
        outcome
    })
    .await;
    let failures = failures.into_inner().expect("a panic aborts");
    // A folder that one zone refuses does not speak for another.
    if failures.iter().all(|&(_, is_transient)| is_transient) {
        for (name, _) in &failures {
            if let Some(owed) = changed_tokens(&dirs[name])? {
                leave_tokens(&owed, name, hubs).await?;
            }
        }
    }
    outcome
}

/// Fails for a conflict in any zone or between two, and in a rehearsal for a new server that is not running.
/// A zone that cannot say holds up no other. It gives a stamp above all writes of the zones that answer.
pub(super) async fn check_all(
    folder: &ZonedFolder,
    hubs: &Client,
    undoes: Undoes,
    step: Step,
) -> Result<Option<u64>> {
    let (mut changes, mut stamp) = (Vec::new(), None);
    for (zone, dir) in folder.zones() {
        let (client, in_zone) = (hubs.clone().for_zone(zone), || format!("in zone {zone}"));
        let checked = check(&dir, &client, undoes, step).await;
        if let Err(why) = checked.map(|checked| stamp = stamp.max(Some(checked.stamp())))
            && matches!(why.downcast_ref(), None | Some(Error::Refused { status: StatusCode::CONFLICT, .. }))
        {
            return Err(why.context(in_zone()));
        }
        changes.push((zone, client, changed_names(&dir).with_context(in_zone)?));
    }
    let may_clash = undoes == Undoes::Nothing && changes.iter().any(|(.., [added, _])| !added.is_empty());
    let mut names = Vec::new();
    for (zone, client, [mut added, removed]) in changes {
        if may_clash && let Ok(file) = file_in_force(&client).await {
            added.extend(&names_in(&file.topology()?) - &removed);
        }
        names.push((zone, added));
    }
    check_apart(names).map(|()| stamp)
}

/// Gives each new zone the prefixes that are in force in the others.
pub async fn fill_new_zones(folder: &ZonedFolder, hubs: &Client) -> Result<()> {
    let (new, old): (Vec<_>, Vec<_>) = folder.zones().partition(|(zone, _)| folder.is_joining(zone));
    for (zone, (like, dir)) in new.into_iter().filter_map(|(zone, _)| Some((zone, old.first()?))) {
        let lacks = || format!("zone {zone} may lack prefixes that the API has added: run this again");
        let ClusterFile { revision, .. } = parse_toml(&read_text(&dir.join("cluster.toml"))?)?;
        let [own, other] = [zone, like].map(|zone| hubs.clone().for_zone(zone));
        // An older revision lacks the folder's latest rows. The rest of the work waits until it has them.
        let is_behind = file_in_force(&other).await.with_context(lacks)?.revision < revision;
        fill(zone, &own, &other, is_behind).await.with_context(lacks)?;
        match is_behind {
            true => {
                writeln!(io::stdout(), "zone {zone} gets the API's other changes once all zones are applied")?
            }
            false => folder.note_joined(zone)?,
        }
    }
    Ok(())
}

/// The API may change a row in both zones while it is being copied, so each round checks the rows of the one before.
async fn fill(zone: &ZoneName, own: &Client, other: &Client, only_adds: bool) -> Result<()> {
    let mut unsettled = None;
    for _ in 0..MOST_ROUNDS {
        let (has, wanted) = (file_in_force(own).await?.prefixes, file_in_force(other).await?.prefixes);
        let lacking = || wanted.iter().map(|row| row.net).filter(|&net| has.get(net).is_none()).collect();
        let (nets, requests) =
            EditRequest::towards(&has, &wanted, unsettled.or_else(|| only_adds.then(lacking)));
        if requests.is_empty() {
            return Ok(());
        }
        for request in requests {
            let post = async |hub| Ok(own.change(hub, "/v1/admin/prefixes", |it| it.json(&request)).await?);
            let (_, Edited { changes, .. }) = in_turn(own, post).await?;
            changes.iter().try_for_each(|line| writeln!(io::stdout(), "zone {zone} {}", printable(line)))?;
        }
        unsettled = Some(nets);
    }
    bail!("the same rows keep changing")
}

/// None if the zone's folder has the tokens that were last in force.
fn changed_tokens(dir: &Path) -> Result<Option<OwedTokens>> {
    let Some(base) = Base::read(dir)? else { return Ok(None) };
    let text = read_text(&dir.join("cluster.toml"))?;
    let outline = Outline::of(dir, &[&text, &base.text]);
    let ClusterFile { revision, tokens, .. } = outline.parse(&text)?;
    let is_changed = tokens != base.file(&outline)?.tokens;
    is_changed.then(|| Ok(OwedTokens { revision, tokens, lineage: lineage_of(dir)? })).transpose()
}

async fn leave_tokens(owed: &OwedTokens, name: &ZoneName, hubs: &Client) -> Result<()> {
    for (hub, url) in hubs.servers().iter().enumerate() {
        match timeout(HUB_PATIENCE, hubs.only(&[hub]).post(&format!("{OWED_TOKENS_PATH}{name}"), owed)).await
        {
            Ok(Ok(())) => {
                writeln!(io::stdout(), "{url} goes by the tokens of revision {} meanwhile", owed.revision)?
            }
            _ => writeln!(io::stderr(), "warning: {url} takes a new token only once zone {name} has it")?,
        }
    }
    Ok(())
}
