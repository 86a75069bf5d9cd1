//! `floodwatch explain`.

use std::fmt::Write as _;
use std::io::{self, Write};
use std::net::IpAddr;

use floodwatch_model::attack::Rate;
use floodwatch_model::explain::{
    self, AddressFinding, ExplainedGroup, ExplainedTraffic, Explanation, NamedAttack,
};

use super::{ClusterArgs, write_json_line};
use crate::{table, words};

/// `--json` has the others.
const GROUPS_SHOWN: usize = 4;

#[derive(clap::Args)]
#[group(id = "explain")]
pub struct Args {
    /// One IPv4 or IPv6 address
    address: IpAddr,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (client, mut out) = (args.cluster.client()?, io::stdout());
    let explanation: Explanation =
        client.fetch(&format!("{}?address={}", explain::PATH, args.address)).await?;
    match args.json {
        true => write_json_line(&mut out, &explanation)?,
        false => write!(out, "{}", in_words(&explanation)?)?,
    }
    Ok(())
}

fn in_words(all: &Explanation) -> Result<String, std::fmt::Error> {
    let Explanation {
        address, prefix, customer, reason, floor, ceiling, groups, unanswered, attacks, ..
    } = all;
    let mut text = format!("{}\n", words::printable(reason));
    if prefix.is_some() {
        write!(text, "It lies in {}. ", words::target(*prefix, customer.as_deref()))?;
    }
    if all.finding < AddressFinding::Exempt {
        let (floor, ceiling) = (either(*floor), either(*ceiling));
        write!(
            text,
            "A hostile shape is an attack from {floor}, and the shape of a service from {ceiling}."
        )?;
    }
    text = format!("{}\n", text.trim_end());
    for row in &all.expected {
        let ceiling = either(Rate { pps: row.ceiling_pps, bps: row.ceiling_bps });
        let (by, until) = (words::printable(&row.by), table::timestamp(row.expires_ms));
        writeln!(text, "Expected by {by}: {}, up to {ceiling}, until {until:.0}.", row.key())?;
    }
    if !unanswered.is_empty() {
        let names = unanswered.iter().map(|name| words::printable(name));
        writeln!(text, "No answer from {}.", words::some_of(names, unanswered.len(), 8))?;
    }
    for ExplainedGroup { region, name, routers, silent, liars, has_baselines, traffic } in
        groups.iter().take(GROUPS_SHOWN)
    {
        let (name, routers) = (words::printable(name), words::count(*routers as usize, "router"));
        let trimmed = if *liars > 0 { format!("without the loudest {liars} of") } else { "with".into() };
        let cold = if *has_baselines { "" } else { ", and with no baselines yet" };
        let silent = if *silent > 0 { format!(" ({silent} silent)") } else { String::new() };
        writeln!(text, "\nIn {name} of {region}, {trimmed} its {routers}{silent}{cold}:")?;
        let heading = ["TRAFFIC", "NOW", "BASELINE", "LIMIT", "OF LIMIT", "WHY"];
        text += &table::columns(heading, traffic.iter().map(|own| row(*address, own)));
    }
    if groups.len() > GROUPS_SHOWN {
        writeln!(
            text,
            "\nIt is further from an attack in {} more: see --json.",
            groups.len() - GROUPS_SHOWN
        )?;
    }
    if !attacks.is_empty() {
        let heading = ["ATTACK", "VICTIM", "BEGAN", "FOR", "WHEN NAMED", "SHOWN BY", "PEAK"];
        write!(text, "\n{}", table::columns(heading, attacks.iter().map(attack_row)))?;
    }
    Ok(text)
}

fn row(address: IpAddr, own: &ExplainedTraffic) -> [String; 6] {
    let carpet = if own.victim == address.into() { String::new() } else { format!(" on {}", own.victim) };
    let loudest = if own.with_loudest { ", at all routers" } else { "" };
    [
        format!("{}{carpet}{loudest}", words::printable(&own.shape)),
        words::size(own.pps, own.bps),
        packet_rate(own.baseline_pps),
        own.limit.map_or("none".into(), either),
        own.share_of_limit.map_or("-".into(), |share| format!("{:.0}%", (100.0 * share).floor())),
        words::printable(&own.reason),
    ]
}

fn attack_row(own: &NamedAttack) -> [String; 7] {
    [
        own.id.to_string(),
        own.victim.to_string(),
        format!("{:.0}", table::timestamp(own.began_ms)),
        own.ended_ms.map_or("open".into(), |ended| words::age(ended.since(own.began_ms))),
        format!("{}, {}", words::mix(&own.vectors), words::size(own.pps, own.bps)),
        format!("{} of a {}", words::count(own.routers as usize, "router"), words::word(&own.basis)),
        words::size(own.peak_pps, own.peak_bps),
    ]
}

fn packet_rate(pps: u64) -> String {
    if pps == 0 { "0 pps".into() } else { words::size(pps, 0) }
}

/// An operator's ceiling may be set in only one unit.
fn either(Rate { pps, bps }: Rate) -> String {
    let figures = [(pps, packet_rate(pps)), (bps, words::bit_rate(bps))];
    Vec::from_iter(figures.into_iter().filter(|own| own.0 < u64::MAX).map(|own| own.1)).join(" or ")
}
