//! `floodwatch confirm`, which shows the proposed routes and then approves them.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::mitigation::{Approval, DiversionPage, NewOrder, OrderKind};
use floodwatch_model::route::ExactRoute;
use tokio::time::sleep;

use super::flood::{self, Given};
use super::orders::{Giver, agrees};
use super::{diversions, write_json_line};
use crate::Client;

/// A controller reports once a second, so a new attack's proposals may be listed that much after the attack.
const REPORTED_WITHIN: Duration = Duration::from_millis(1_200);

/// Each attack of the flood needs its own approval, to keep the routes once the others have ended.
pub(super) async fn run(id: &AttackId, yes: bool, giver: &Giver) -> Result<ExitCode> {
    let client = giver.cluster.client()?;
    let routes = show(&client, id, !yes && giver.is_a_person()).await?;
    // Only the search needs the servers' disks, and no protection waits for those.
    let attacks = flood::attacks(&client, id).await.unwrap_or_else(|why| {
        eprintln!("warning: its attacks in other regions are not known, so only {id} is confirmed: {why}");
        Vec::new()
    });
    let can_be_confirmed = |attack: &&Attack| attack.ended_ms.is_none() || attack.dismissed.is_some();
    let mut ids = Vec::from_iter(attacks.iter().filter(can_be_confirmed).map(|attack| &attack.id));
    ids.extend(ids.is_empty().then_some(id));
    let confirmation = |id: &AttackId| NewOrder {
        attack: Some(id.clone()),
        proposals: Some(routes.clone()),
        ..giver.order(OrderKind::Confirm)
    };
    let given = Given::each(&client, ids.into_iter().map(confirmation)).await?;
    match given.orders.first() {
        Some(first) if giver.json => write_json_line(&mut io::stdout(), first)?,
        Some(_) => write!(io::stdout(), "{}", diversions::orders(&given.orders))?,
        None => {}
    }
    given.finish(&client, !giver.json).await
}

/// Prints what is proposed for the attack, and returns just that. Fails if it `asks`, and the person says no.
async fn show(client: &Client, attack: &AttackId, asks: bool) -> Result<BTreeSet<ExactRoute>> {
    let read = async || client.diversions(&format!("attack={attack}"), true).await;
    let mut page = read().await?;
    let was_released =
        page.orders.iter().any(|order| matches!(order.kind, OrderKind::Release | OrderKind::Dismiss));
    if proposed(&page, attack).is_empty() && !was_released {
        sleep(REPORTED_WITHIN).await;
        page = read().await?;
    }
    let routes = proposed(&page, attack);
    if routes.is_empty() {
        writeln!(
            io::stderr(),
            "Nothing is proposed for {attack}, so this only takes back any release or dismissal."
        )?;
    } else {
        let lines = String::from_iter(routes.iter().map(|route| format!("  {route}\n")));
        write!(io::stderr(), "Proposed for {attack}:\n{lines}")?;
        ensure!(!asks || agrees("Confirm it?")?, "nothing was confirmed");
    }
    Ok(routes)
}

fn proposed(page: &DiversionPage, attack: &AttackId) -> BTreeSet<ExactRoute> {
    Approval::of(page.waiting.iter().filter_map(|row| row.proposal_for(attack)).collect()).proposals
}
