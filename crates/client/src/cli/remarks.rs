//! `floodwatch dismiss` and `floodwatch note`.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::{Attack, AttackId, Rate};
use floodwatch_model::expected::{DefaultCeiling, ExpectationOffer, NewExpectation};
use floodwatch_model::mitigation::{NewOrder, OrderKind};
use floodwatch_model::names::list;
use floodwatch_model::remarks::{AttackNote, NotePage, Seen};
use serde_json::json;

use super::flood::{self, Given};
use super::orders::{Giver, agrees, give, seconds};
use super::{expect, losses, write_json_line};
use crate::{Client, table, words};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Mark an attack as a false alarm, and withdraw its routes and rules (needs an operator's token)
    #[command(after_help = "\
The attack stays on record, marked, and is left out of its customer's reports. The same flood in other regions is
dismissed with it. Other attacks and manual orders keep their routes. The dismissal lapses if another vector joins, or
the peak triples, and `confirm` takes it back. At a terminal the command shows what it covers and asks first. It then
offers to expect the attack's traffic, which ends it. It exits as `release` does.

Examples:
  floodwatch dismiss --config admin.toml r3-8-1 --note 'a game launch'
  floodwatch dismiss --config admin.toml r3-8-1 --expect 7d")]
    Dismiss {
        /// An attack's id, open or ended
        attack: AttackId,
        /// Also expect its traffic for so long, such as 2h or 7d
        #[arg(long, value_name = "TIME", value_parser = seconds)]
        expect: Option<u32>,
        /// Do not ask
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
    let mut attacks = measured_flood(&client, id).await?;
    for left in take_unseen(&mut attacks, asks) {
        eprintln!("warning: {} is far larger, and is not dismissed with it", as_seen(&left));
    }
    let offer = offer(&client, &attacks, giver).await;
    let mut expected = match expect_s {
        Some(for_s) => {
            Some(NewExpectation { for_s, ..offer.clone().context(NO_OFFER).context("nothing was changed")? })
        }
        None => None,
    };
    losses::warn_of_dismissal(&client, attacks.iter().map(|attack| &attack.id)).await?;
    let lines = String::from_iter(attacks.iter().map(|attack| format!("  {}\n", as_seen(attack))));
    ensure!(!asks || agrees(&format!("{lines}Dismiss it as a false alarm?"))?, "nothing was dismissed");
    let dismissal = |attack: &Attack| NewOrder {
        attack: Some(attack.id.clone()),
        seen: Some(Seen::of(attack)),
        ..giver.order(OrderKind::Dismiss)
    };
    let mut given = Given::each(&client, attacks.iter().map(dismissal)).await?;
    let say = |line: String| if giver.json { Ok(()) } else { writeln!(io::stdout(), "{line}") };
    let is_dismissed =
        |attack: &&Attack| given.orders.iter().any(|it| it.attack.as_ref() == Some(&attack.id));
    for attack in attacks.iter().filter(is_dismissed) {
        say(format!("dismissed as a false alarm: {}", as_seen(attack)))?;
    }
    if let Some(row) = offer.as_ref().filter(|_| asks && expected.is_none()) {
        let ceiling = words::size(row.ceiling_pps, row.ceiling_bps);
        expected =
            agrees(&format!("Expect {} for 7 days, up to {ceiling}?", row.key()))?.then(|| row.clone());
    }
    if let Some(row) = &expected {
        match expect::change(&client, json!({"add": [row]})).await {
            Ok(_) => say(expect::confirmation(row))?,
            Err(why) => {
                given.failures.push(why.context("its traffic may not be expected in every zone"));
                expected = None;
            }
        }
    } else if attacks[0].victim.is_some() {
        if attacks.iter().any(|attack| attack.ended_ms.is_none()) {
            say("It stays open while its traffic lasts, and is mitigated again if another vector joins or its peak triples.".into())?;
        }
        say(offer.as_ref().map_or(NO_OFFER.into(), |row| {
            format!("To expect that traffic, run:\n  {}", expect::command_for(row))
        }))?;
    }
    if giver.json {
        let answer =
            json!({"dismissals": given.orders, "release": null, "offer": offer, "expected": expected});
        write_json_line(&mut io::stdout(), &answer)?;
    }
    given.finish(&client, !giver.json).await
}

const NO_OFFER: &str =
    "its samples show no single kind of traffic to expect: name that with `floodwatch expect`";

/// A new attack would outgrow its first sizes at once, so it waits for better ones. What joins meanwhile was not meant.
async fn measured_flood(client: &Client, id: &AttackId) -> Result<Vec<Attack>> {
    let first = flood::attacks(client, id).await?;
    if !expect::until_measured(&first).await {
        return Ok(first);
    }
    let measured = flood::attacks(client, id).await?;
    ensure!(
        measured[0].vectors.iter().all(|vector| first[0].vectors.contains(vector)),
        "attack {id} is not dismissed, since another vector has joined it: look at it again"
    );
    Ok(measured)
}

/// Whoever is not shown the flood's other attacks has seen only the first, so that one's size bounds the dismissal.
fn take_unseen(attacks: &mut Vec<Attack>, are_shown: bool) -> Vec<Attack> {
    let seen = Seen::of(&attacks[0]);
    let is_covered = |it: &Attack| seen.covers(&it.vectors, Rate { pps: it.peak_pps, bps: it.peak_bps });
    attacks.extract_if(.., |attack| !are_shown && !is_covered(attack)).collect()
}

fn as_seen(attack: &Attack) -> String {
    let (vectors, peak) =
        (attack.vectors.iter().map(words::word), words::size(attack.peak_pps, attack.peak_bps));
    format!("{} ({}, with a sure peak of {peak})", attack.id, list(vectors))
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

#[test]
fn a_far_larger_attack_elsewhere_is_dismissed_only_by_one_who_is_shown_it() {
    let attack = |(id, peak): (&str, u64)| {
        let attack = json!({"id": id, "region": id[..3], "victim": "192.0.2.1/32", "vectors": ["udp"], "source_ports": [],
            "basis": "cell", "slow": false, "began_ms": 1, "pps": 1, "bps": 1, "peak_pps": peak, "peak_bps": peak,
            "routers": 2, "entrances": [], "entrance_rates": []});
        serde_json::from_value::<Attack>(attack).unwrap()
    };
    for (are_shown, dismissed) in [(false, 2), (true, 3)] {
        let mut flood = Vec::from([("ams-1-1", 10), ("fra-1-1", 150), ("nyc-1-1", 20)].map(attack));
        let left = take_unseen(&mut flood, are_shown);
        assert!(flood.len() == dismissed && left.iter().all(|attack| attack.peak_pps == 150));
    }
}
