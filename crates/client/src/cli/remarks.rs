//! `floodwatch dismiss` and `floodwatch note`.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use floodwatch_model::attack::{Attack, AttackId, AttackPage, Rate};
use floodwatch_model::expected::{DefaultCeiling, ExpectationOffer, NewExpectation};
use floodwatch_model::mitigation::{DiversionPage, NewOrder, Order, OrderKind, ReleasePreview};
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::remarks::{AttackNote, NotePage};
use ipnet::IpNet;
use serde_json::json;

use super::orders::{Giver, agrees, give, seconds};
use super::{expect, losses, outcome, write_json_line};
use crate::{Client, table, words};

/// Expecting its traffic ends an attack well within this. One that is still open then has been joined by a real flood.
const RELEASE_OF_EXPECTED_S: u32 = 120;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Mark an attack as a false alarm, and release its routes and rules (needs an operator's token)
    #[command(after_help = "\
The attack stays on record, marked, and is left out of its customer's reports. The same open flood in other regions is
dismissed with it. The command then offers to expect the attack's traffic, which ends it. Otherwise it stays open, and its
victim has no automatic protection for an hour. It exits as `release` does.

Examples:
  floodwatch dismiss --config admin.toml r3-8-1 --note 'a game launch'
  floodwatch dismiss --config admin.toml r3-8-1 --expect 7d")]
    Dismiss {
        /// An attack's id, open or ended
        attack: AttackId,
        /// Also expect its traffic for so long, such as 2h or 7d
        #[arg(long, value_name = "TIME", value_parser = seconds)]
        expect: Option<u32>,
        /// Do not ask, whichever other attacks would lose their protection
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        giver: Giver,
    },
    /// Add a note to an attack, open or ended (needs an operator's token)
    #[command(after_help = "\
`floodwatch attacks ID` prints the notes. Customers never see them. An attack can have 100.

Example:
  floodwatch note --config admin.toml r3-8-1 'acme got a ransom letter'")]
    Note {
        /// An attack's id
        attack: AttackId,
        /// One line of up to 1,000 characters
        #[arg(conflicts_with = "note")]
        text: String,
        #[command(flatten)]
        giver: Giver,
    },
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Dismiss { attack, expect, yes, giver } => dismiss(&attack, expect, yes, &giver).await,
        Command::Note { attack, text, giver } => {
            let note =
                NewOrder { attack: Some(attack.clone()), note: Some(text), ..giver.order(OrderKind::Note) };
            let order = give(&giver.cluster.client()?, note).await?;
            match giver.json {
                true => write_json_line(&mut io::stdout(), &order)?,
                false => writeln!(
                    io::stdout(),
                    "the note on {attack} is recorded, from {}",
                    words::printable(&order.by)
                )?,
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

async fn dismiss(id: &AttackId, expect_s: Option<u32>, yes: bool, giver: &Giver) -> Result<ExitCode> {
    let (client, asks) = (giver.cluster.client()?, !yes && giver.is_a_person());
    let mut attacks = same_flood(&client, id).await?;
    let released = to_release(&client, &attacks, asks).await?;
    if expect_s.is_some() && expect::until_measured(&attacks).await {
        attacks = same_flood(&client, id).await?;
    }
    let offer = offer(&client, &attacks, giver).await;
    let mut expected = match expect_s {
        Some(for_s) => {
            Some(NewExpectation { for_s, ..offer.clone().context(NO_OFFER).context("nothing was changed")? })
        }
        None => None,
    };
    // Each step is safe to repeat, so none needs the caller's key.
    let order = |kind| NewOrder { key: None, ..giver.order(kind) };
    let mut dismissals = Vec::new();
    for attack in &attacks {
        dismissals.push(
            give(&client, NewOrder { attack: Some(attack.id.clone()), ..order(OrderKind::Dismiss) }).await?,
        );
    }
    let say = |line: String| if giver.json { Ok(()) } else { writeln!(io::stdout(), "{line}") };
    say(format!("dismissed as a false alarm: {}", list(attacks.iter().map(|attack| &attack.id))))?;
    if let Some(row) = offer.as_ref().filter(|_| asks && expected.is_none()) {
        let ceiling = words::size(row.ceiling_pps, row.ceiling_bps);
        expected =
            agrees(&format!("Expect {} for 7 days, up to {ceiling}?", row.key()))?.then(|| row.clone());
    }
    let mut release: Option<Order> = None;
    if let Some(victim) = released {
        let (up_to, for_s) = (Some(up_to(&attacks)), expected.as_ref().map(|_| RELEASE_OF_EXPECTED_S));
        let new = NewOrder { prefix: Some(victim), up_to, for_s, ..order(OrderKind::Release) };
        release = Some(give(&client, new).await.context("its routes are not released: run this again")?);
    }
    if let Some(row) = &expected {
        expect::change(&client, json!({"add": [row]}))
            .await
            .context("its traffic is not expected: run this again")?;
        say(expect::confirmation(row))?;
    } else if attacks[0].victim.is_some() {
        if attacks[0].ended_ms.is_none() {
            say("It stays open while its traffic lasts, and a flood that joins it within an hour is not mitigated.".into())?;
        }
        say(offer.as_ref().map_or(NO_OFFER.into(), |row| {
            format!("To expect that traffic, run:\n  {}", expect::command_for(row))
        }))?;
    }
    if giver.json {
        let answer =
            json!({"dismissals": dismissals, "release": release, "offer": offer, "expected": expected});
        write_json_line(&mut io::stdout(), &answer)?;
    }
    match release.filter(|_| !giver.json) {
        Some(release) => outcome::report(&client, &release).await,
        None => Ok(ExitCode::SUCCESS),
    }
}

const NO_OFFER: &str =
    "its samples show no single kind of traffic to expect: name that with `floodwatch expect`";

/// The attack itself comes first.
async fn same_flood(client: &Client, id: &AttackId) -> Result<Vec<Attack>> {
    let attack: Attack = client.fetch(&format!("/v1/attacks/{id}")).await?;
    let Some(victim) = attack.victim.filter(|_| attack.ended_ms.is_none()) else { return Ok(vec![attack]) };
    let AttackPage { mut attacks, .. }: AttackPage =
        client.fetch(&format!("/v1/attacks?open=true&prefix={victim}")).await?;
    attacks.retain(|other| {
        other.id != *id && (other.victim, &other.vectors) == (attack.victim, &attack.vectors)
    });
    attacks.insert(0, attack);
    Ok(attacks)
}

/// The release spares later attacks, and those of other regions.
fn up_to(attacks: &[Attack]) -> BTreeMap<RegionName, u64> {
    attacks.iter().map(|attack| (attack.region.clone(), attack.id.seq)).collect()
}

/// The victim, unless the attack has ended and holds no route. It warns if the release would take more than the attacks'.
async fn to_release(client: &Client, attacks: &[Attack], asks: bool) -> Result<Option<IpNet>> {
    let Attack { id, victim: Some(victim), ended_ms, .. } = &attacks[0] else { return Ok(None) };
    if ended_ms.is_some() {
        let DiversionPage { diversions, waiting, .. } =
            client.fetch(&format!("/v1/diversions?attack={id}")).await?;
        if !diversions.iter().chain(&waiting).any(|route| route.attacks.contains(id)) {
            return Ok(None);
        }
    }
    let preview: ReleasePreview = client.fetch(&format!("/v1/release-preview?prefix={victim}")).await?;
    let up_to = up_to(attacks);
    let is_other =
        |id: &AttackId| up_to.get(&id.region) >= Some(&id.seq) && attacks.iter().all(|own| own.id != *id);
    if preview.unprotected.iter().any(|it| is_other(&it.id))
        || preview.withdrawn.iter().any(|it| it.attacks.is_empty())
    {
        losses::warn(client, Some(*victim), None, asks, is_other).await?;
    }
    Ok(Some(*victim))
}

/// With a ceiling for the largest of the regions. None if no row fits, or no server says.
async fn offer(client: &Client, attacks: &[Attack], giver: &Giver) -> Option<NewExpectation> {
    let path = format!("/v1/attacks/{}/expectation", attacks[0].id);
    let row = client.fetch::<ExpectationOffer>(&path).await.ok()?.expectation?;
    let own = Rate { pps: row.ceiling_pps, bps: row.ceiling_bps };
    let (Rate { pps, bps }, NewOrder { by, note, .. }) =
        (DefaultCeiling::of(row.key(), attacks).rate.at_least(own), giver.order(OrderKind::Dismiss));
    Some(NewExpectation { ceiling_pps: pps, ceiling_bps: bps, by, note, ..row })
}

/// An attack's dismissal and notes, for `floodwatch attacks ID`. It is empty if there are none.
pub(super) async fn in_words(client: &Client, attack: &Attack) -> String {
    let dismissal = attack.dismissed.as_ref().map(|it| {
        format!(
            "\nDismissed as a false alarm by {} at {:.0}.\n",
            words::printable(&it.by),
            words::timestamp(it.at_ms)
        )
    });
    let row = |AttackNote { by, at_ms, text }| [format!("{:.0}", words::timestamp(at_ms)), by.into(), text];
    let notes = match client.fetch(&format!("/v1/attacks/{}/notes", attack.id)).await {
        Ok(NotePage { notes }) if notes.is_empty() => String::new(),
        Ok(NotePage { notes }) => {
            format!("\n{}", table::columns(["NOTED", "BY", "TEXT"], notes.into_iter().map(row)))
        }
        // Customers never see them.
        Err(why) if why.is_refused_with(&[403]) => String::new(),
        Err(why) => {
            eprintln!("warning: the attack's notes cannot be read: {why}");
            String::new()
        }
    };
    dismissal.unwrap_or_default() + &notes
}
