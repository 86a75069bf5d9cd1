//! The routes that `floodwatch confirm` shows, and then approves.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Approval, DiversionPage, OrderKind};
use floodwatch_model::route::ExactRoute;
use tokio::time::sleep;

use super::orders::agrees;
use crate::Client;

/// A controller reports once a second, so a new attack's proposals may be listed that much after the attack.
const REPORTED_WITHIN: Duration = Duration::from_millis(1_200);

/// Prints what is proposed for the attack, and returns just that. Fails if it `asks`, and the person says no.
pub(super) async fn show(client: &Client, attack: &AttackId, asks: bool) -> Result<BTreeSet<ExactRoute>> {
    let read = async || client.diversions(&format!("attack={attack}"), true).await;
    let mut page = read().await?;
    let was_released = page.orders.iter().any(|order| order.kind == OrderKind::Release);
    if proposed(&page, attack).is_empty() && !was_released {
        sleep(REPORTED_WITHIN).await;
        page = read().await?;
    }
    let routes = proposed(&page, attack);
    if routes.is_empty() {
        writeln!(io::stderr(), "Nothing is proposed for {attack}, so this only takes back any release.")?;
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
