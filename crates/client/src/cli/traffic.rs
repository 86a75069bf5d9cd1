//! `floodwatch traffic` and `floodwatch top`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackPage};
use floodwatch_model::time::UnixMs;
use floodwatch_model::totals;
use floodwatch_model::traffic::{Top, TopCustomer, TopHost, TrafficSeries};

use super::{ClusterArgs, times, write_json_line};
use crate::table::{columns, timestamp};
use crate::words::bit_rate;
use crate::{Client, words};

/// `--at` shows this much before and after.
const AROUND: Duration = Duration::from_mins(10);
/// A step names so many of its attacks, from among so many of the newest.
const ATTACKS_IN_STEP: usize = 2;
const MOST_ATTACKS: usize = 1000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a customer's traffic and attacks, step by step, for up to 400 days
    #[command(after_help = "\
Examples:
  floodwatch traffic --config reader.toml --customer acme --at 2027-01-05T14:00Z
  floodwatch traffic --config reader.toml --customer acme --since 30d --step 1d --json")]
    Traffic(TrafficArgs),
    /// List the customers and hosts that receive the most traffic now
    #[command(after_help = "Example:\n  floodwatch top --config reader.toml --by pps --limit 20")]
    Top {
        /// What to sort by
        #[arg(long, default_value = "bps", value_parser = ["bps", "pps"])]
        by: String,
        /// The length of each list
        #[arg(long, value_name = "N", default_value = "10", value_parser = clap::value_parser!(u8).range(1..=100))]
        limit: u8,
        /// Print the API's answer
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
}

#[derive(clap::Args)]
pub struct TrafficArgs {
    /// By default, all protected addresses together
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// How long ago, such as 7d, or a time, such as 2027-01-05T14:00Z. By default, an hour before the end
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    since: Option<UnixMs>,
    /// By default, now
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    until: Option<UnixMs>,
    /// The ten minutes before and after this time
    #[arg(long, value_name = "TIME", value_parser = times::parse, conflicts_with_all = ["since", "until"])]
    at: Option<UnixMs>,
    /// Print steps of at least this length: 10s, 5m, 1h or 1d
    #[arg(long, value_name = "LENGTH", value_parser = step_s)]
    step: Option<u32>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn step_s(text: &str) -> Result<u32, &'static str> {
    floodwatch_model::time::parse_seconds(text).ok_or("write a length like 10s, 5m, 1h or 1d")
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Traffic(args) => traffic(args).await,
        Command::Top { by, limit, json, cluster } => {
            let answer = cluster.client()?.fetch(&format!("/v1/top?by={by}&limit={limit}")).await?;
            if json {
                return Ok(write_json_line(&mut io::stdout(), &answer)?);
            }
            Ok(write!(io::stdout(), "{}", top(serde_json::from_value(answer)?))?)
        }
    }
}

async fn traffic(
    TrafficArgs { customer, since, until, at, step, json, cluster }: TrafficArgs,
) -> anyhow::Result<()> {
    let (client, mut out) = (cluster.client()?, io::stdout());
    let period = at.map_or([since, until], |at| [Some(at - AROUND), Some(at + AROUND)]);
    let step = ("step_ms", step.map(|step| (1000 * u64::from(step)).to_string()));
    let answer = client.fetch(&path("traffic", customer.as_deref(), period, step)).await?;
    if json {
        return Ok(write_json_line(&mut out, &answer)?);
    }
    let series: TrafficSeries = serde_json::from_value(answer)?;
    if series.pps.is_empty() {
        return Ok(writeln!(out, "No traffic is on record for that period.")?);
    }
    let page = attacks_during(&client, &series).await;
    write!(out, "{}", steps(&series, page.as_ref().map(|page| &page.attacks[..])))?;
    if series.incomplete {
        let before = series.complete_from_ms.map(|at| format!(" before {:.0}", timestamp(at)));
        writeln!(
            out,
            "These steps lack the traffic of a part of the network{}.",
            before.unwrap_or_default()
        )?;
    }
    match page {
        None => writeln!(out, "No server can vouch for the attacks just now.")?,
        Some(page) => {
            page.unwatched.iter().try_for_each(|gap| writeln!(out, "{}", words::unwatched(gap)))?;
            if page.next.is_some() || page.incomplete {
                writeln!(out, "Some attacks may be missing: `floodwatch attacks` searches them all.")?;
            }
        }
    }
    Ok(())
}

fn path(
    name: &str,
    customer: Option<&str>,
    period: [Option<UnixMs>; 2],
    more: (&str, Option<String>),
) -> String {
    let [since, until] = period.map(|time| time.map(|time| time.0.to_string()));
    let all = [("customer", customer.map(String::from)), ("since", since), ("until", until), more];
    let given = all.into_iter().filter_map(|(name, value)| Some((name, value?)));
    format!("/v1/{name}?{}", form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish())
}

async fn attacks_during(client: &Client, series: &TrafficSeries) -> Option<AttackPage> {
    let period = [0, series.pps.len()].map(|step| Some(start_of(series, step)));
    let limit = ("limit", Some(MOST_ATTACKS.to_string()));
    client.fetch(&path("attacks", series.customer.as_deref(), period, limit)).await.ok()
}

fn start_of(series: &TrafficSeries, step: usize) -> UnixMs {
    series.from_ms + Duration::from_millis(series.step_ms.saturating_mul(step as u64))
}

fn packets(pps: u64) -> String {
    words::scaled(pps) + "pps"
}

fn steps(series: &TrafficSeries, attacks: Option<&[Attack]>) -> String {
    let row = |(step, (pps, bps)): (usize, (&Option<u64>, &Option<u64>))| {
        let (from, until) = (start_of(series, step), start_of(series, step + 1));
        let named = attacks.map_or("?".into(), |all| {
            let own =
                all.iter().filter(|it| it.began_ms < until && it.ended_ms.is_none_or(|end| end >= from));
            let floods = totals::rows(own);
            words::some_of(floods.iter().map(|parts| flood(parts)), floods.len(), ATTACKS_IN_STEP)
        });
        [
            format!("{:.0}", timestamp(from)),
            bps.map_or("?".into(), bit_rate),
            pps.map_or("?".into(), packets),
            named,
        ]
    };
    columns(["FROM", "BITS", "PACKETS", "ATTACKS"], series.pps.iter().zip(&series.bps).enumerate().map(row))
}

fn flood(parts: &[&Attack]) -> String {
    let ids = Vec::from_iter(parts.iter().map(|part| part.id.to_string())).join(",");
    let vectors = BTreeSet::from_iter(parts.iter().flat_map(|part| part.vectors.iter().copied()));
    let mark = if parts.iter().all(|part| part.dismissed.is_some()) { " (dismissed)" } else { "" };
    format!("{ids} {}{mark}", words::flood(&Vec::from_iter(vectors), parts[0].victim, None))
}

fn top(Top { from_ms, step_ms, customers, hosts, missing_routers }: Top) -> String {
    let Some(from_ms) = from_ms else {
        return "No step is complete yet. That takes 20 s from the collectors' start, and a flow cache's timeout.\n".into();
    };
    let name = |customer: Option<&str>| customer.map_or("-".into(), words::printable);
    let customer =
        |TopCustomer { customer, pps, bps }| [name(customer.as_deref()), bit_rate(bps), packets(pps)];
    let host = |TopHost { host, customer, pps, bps }| {
        [host.to_string(), name(customer.as_deref()), bit_rate(bps), packets(pps)]
    };
    let lack = format!(
        " They lack the traffic of {}, which went unheard.",
        words::count(missing_routers as usize, "router")
    );
    format!(
        "Means of the {} s from {:.0}.{}\n\n{}\n{}",
        step_ms / 1000,
        timestamp(from_ms),
        if missing_routers > 0 { &lack } else { "" },
        columns(["CUSTOMER", "BITS", "PACKETS"], customers.into_iter().map(customer)),
        columns(["HOST", "CUSTOMER", "BITS", "PACKETS"], hosts.into_iter().map(host)),
    )
}
