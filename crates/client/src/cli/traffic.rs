//! `floodwatch top`, `floodwatch explain` and `floodwatch traffic`.

use std::io::{self, Write};
use std::net::IpAddr;
use std::time::Duration;

use floodwatch_model::attack::Rate;
use floodwatch_model::names::list;
use floodwatch_model::time::UnixMs;
use floodwatch_model::traffic::{Explanation, PacketKind, Top, TopRow, TrafficSeries};
use serde::de::DeserializeOwned;

use super::{ClusterArgs, times, write_json_line};
use crate::table::{columns, timestamp};
use crate::words::{self, scaled};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the hosts, prefixes and customers that receive the most traffic now
    #[command(after_help = "Example:\n  floodwatch top --config reader.toml --by pps --limit 20")]
    Top {
        /// What to sort by
        #[arg(long, default_value = "bps", value_parser = ["bps", "pps"])]
        by: String,
        /// The length of each list
        #[arg(long, value_name = "N", default_value = "10", value_parser = clap::value_parser!(u8).range(1..=100))]
        limit: u8,
        #[command(flatten)]
        asking: Asking,
    },
    /// Say why an address is or is not under attack, with its rate, its baseline and its limits
    #[command(after_help = "Example:\n  floodwatch explain 203.0.113.77 --config reader.toml")]
    Explain {
        /// An IPv4 or IPv6 address
        address: IpAddr,
        #[command(flatten)]
        asking: Asking,
    },
    /// Print a customer's traffic, step by step, for up to 35 days
    #[command(after_help = "Example:\n  floodwatch traffic --customer acme --since 7d --config reader.toml")]
    Traffic {
        /// By default, all protected addresses together
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// How long ago, such as 7d, or a time, such as 2027-01-05T14:00Z. By default, an hour before the end
        #[arg(long, value_name = "TIME", value_parser = times::parse)]
        since: Option<UnixMs>,
        /// By default, now
        #[arg(long, value_name = "TIME", value_parser = times::parse)]
        until: Option<UnixMs>,
        #[command(flatten)]
        asking: Asking,
    },
}

#[derive(clap::Args)]
pub struct Asking {
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Top { by, limit, asking } => {
            asking.print("top", &[("by", Some(by)), ("limit", Some(limit.to_string()))], top).await
        }
        Command::Explain { address, asking } => {
            asking.print("explain", &[("address", Some(address.to_string()))], explanation).await
        }
        Command::Traffic { customer, since, until, asking } => {
            let [since, until] = [since, until].map(|time| time.map(|time| time.0.to_string()));
            asking
                .print("traffic", &[("customer", customer), ("since", since), ("until", until)], steps)
                .await
        }
    }
}

impl Asking {
    async fn print<T: DeserializeOwned>(
        &self,
        path: &str,
        parameters: &[(&str, Option<String>)],
        in_words: fn(T) -> String,
    ) -> anyhow::Result<()> {
        let given = parameters.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
        let answer: serde_json::Value = self.cluster.client()?.fetch(&format!("/v1/{path}?{query}")).await?;
        match self.json {
            true => write_json_line(&mut io::stdout(), &answer)?,
            false => write!(io::stdout(), "{}", in_words(serde_json::from_value(answer)?))?,
        }
        Ok(())
    }
}

fn bits(bps: u64) -> String {
    scaled(bps) + "bit/s"
}

fn packets(pps: u64) -> String {
    scaled(pps) + "pps"
}

fn missing(routers: usize) -> String {
    match routers {
        0 => String::new(),
        _ => {
            format!("\nThis lacks {}, whose collectors have not answered.\n", words::count(routers, "router"))
        }
    }
}

fn top(Top { hosts, prefixes, customers, missing_routers }: Top) -> String {
    let row = |TopRow { prefix, customer, pps, bps }| {
        [prefix.unwrap_or_default().to_string(), customer.unwrap_or("-".into()), bits(bps), packets(pps)]
    };
    let mut tables = vec![
        columns(["HOST", "CUSTOMER", "BITS", "PACKETS"], hosts.into_iter().map(row)),
        columns(["PREFIX", "CUSTOMER", "BITS", "PACKETS"], prefixes.into_iter().map(row)),
    ];
    if !customers.is_empty() {
        tables.push(columns(
            ["CUSTOMER", "BITS", "PACKETS"],
            customers.into_iter().map(row).map(|[_, rest @ ..]| rest),
        ));
    }
    tables.join("\n") + &missing(missing_routers)
}

fn explanation(it: Explanation) -> String {
    let both = |Rate { pps, bps }, joint| format!("{}{joint}{}", packets(pps), bits(bps));
    let facts = [
        ("Attacks", Some(list(&it.attacks)).filter(|_| !it.attacks.is_empty())),
        ("Prefix", it.prefix.map(|prefix| prefix.to_string())),
        ("Customer", it.customer.as_deref().map(words::printable)),
        (
            "Now",
            Some(format!(
                "{}, at {}",
                both(Rate { pps: it.pps, bps: it.bps }, ", "),
                words::count(it.routers, "router")
            )),
        ),
        (
            "Baseline",
            Some(it.baseline_pps.map_or(
                "none of its own: it is usually too quiet, or is still being learned".into(),
                packets,
            )),
        ),
        ("Floor", Some(both(it.floor, " or "))),
        ("Ceiling", Some(both(it.ceiling, " or "))),
    ];
    let facts =
        String::from_iter(facts.into_iter().filter_map(|(name, fact)| Some(format!("{name:9} {}\n", fact?))));
    let row = |PacketKind { kind, pps, bps, baseline_pps }| {
        [kind, bits(bps), packets(pps), baseline_pps.map_or("-".into(), packets)]
    };
    let kinds = (!it.kinds.is_empty())
        .then(|| columns(["KIND", "BITS", "PACKETS", "BASELINE"], it.kinds.into_iter().map(row)));
    let parts =
        [format!("{}: {}\n", it.address, words::printable(&it.reason)), facts].into_iter().chain(kinds);
    Vec::from_iter(parts).join("\n") + &missing(it.missing_routers)
}

fn steps(TrafficSeries { from_ms, step_ms, pps, bps }: TrafficSeries) -> String {
    let row = |((pps, bps), step): ((Option<u64>, Option<u64>), u64)| {
        let from = timestamp(from_ms + Duration::from_millis(step * step_ms));
        [format!("{from:.0}"), bps.map_or("?".into(), bits), pps.map_or("?".into(), packets)]
    };
    columns(["FROM", "BITS", "PACKETS"], pps.into_iter().zip(bps).zip(0..).map(row))
}
