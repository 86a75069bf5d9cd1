//! `floodwatch expect` and `floodwatch expectations`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use floodwatch_model::attack::{Attack, AttackPage, Rate};
use floodwatch_model::expected::{
    DefaultCeiling, EDIT_PATH, Expectation, ExpectationKey, ExpectationPage, LIST_PATH, LOOKS_BACK,
    NewExpectation,
};
use floodwatch_model::flowspec::{Match, Ports, Protocol, TcpFlags};
use floodwatch_model::listed::Edited;
use floodwatch_model::names::list;
use ipnet::IpNet;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::admin::in_turn;
use super::orders::{prefix, seconds};
use super::{ClusterArgs, write_json_line};
use crate::{Client, clock, table, words};

const MEASURED_AFTER: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say that some traffic is no attack, for a time and up to a ceiling (needs an operator's token)
    #[command(after_help = "\
An open attack that is only this traffic ends. Other floods on the prefix are still attacks, and so is this traffic above
its ceiling. SYNs, resets and amplifiers' answers are excused only if you name their --tcp-flags or --source-port.

By default the ceiling is three times the peak of the prefix's open attacks of this kind, or of its last one within a day,
and at least 40,000 packets and 60 Mbit a second. With no such attack it is 400,000 packets and 4 Gbit a second.

Examples:
  floodwatch expect --config admin.toml 203.0.113.77 --protocol udp --port 27015 --for 7d
  floodwatch expect --config admin.toml 203.0.113.77 --protocol udp --port 27015 --remove")]
    Expect(Box<Args>),
    /// List the traffic that is expected
    #[command(after_help = "Example:\n  floodwatch expectations --config reader.toml")]
    Expectations {
        /// Print the API's answer
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The destination: a prefix or an address
    #[arg(value_parser = prefix)]
    prefix: IpNet,
    /// tcp, udp, icmp, gre or a number
    #[arg(long)]
    protocol: Protocol,
    /// The destination port, or a range such as 27000-27050
    #[arg(long, value_name = "PORTS")]
    port: Option<Ports>,
    /// A port, or a range
    #[arg(long, value_name = "PORTS")]
    source_port: Option<Ports>,
    /// The IP packet's length, or a range
    #[arg(long, value_name = "BYTES")]
    length: Option<Ports>,
    /// syn, syn-ack, ack, rst or odd [default: ack, which is all of an open connection]
    #[arg(long, value_name = "FLAGS")]
    tcp_flags: Option<TcpFlags>,
    /// Only non-initial fragments, which have no ports
    #[arg(long)]
    fragments: bool,
    /// Packets a second, such as 5e5
    #[arg(long, value_name = "RATE", value_parser = rate)]
    ceiling_pps: Option<u64>,
    /// Bits a second, such as 3e9
    #[arg(long, value_name = "RATE", value_parser = rate)]
    ceiling_bps: Option<u64>,
    /// Such as 90s, 30m, 2h or 7d
    #[arg(long = "for", value_name = "TIME", default_value = "1d", value_parser = seconds)]
    for_s: u32,
    /// Stop expecting this traffic
    #[arg(long, conflicts_with_all = ["ceiling_pps", "ceiling_bps", "for_s", "note"])]
    remove: bool,
    /// Who says so
    #[arg(long, value_name = "NAME", env = "USER")]
    by: Option<String>,
    /// Why, in a line
    #[arg(long, value_name = "TEXT")]
    note: Option<String>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn rate(text: &str) -> Result<u64> {
    let rate = text.parse::<f64>().ok().filter(|rate| rate.is_finite() && *rate >= 1.0);
    rate.map(|rate| rate as u64).ok_or_else(|| Error::msg("write a number of at least 1, such as 3e9"))
}

impl Args {
    fn key(&self) -> Result<ExpectationKey> {
        let Self { prefix, protocol, port, source_port, tcp_flags, fragments: fragment, .. } = *self;
        ensure!(prefix == prefix.trunc(), "{prefix} has host bits: did you mean {}?", prefix.trunc());
        let filter = Match {
            protocol: Some(protocol),
            destination_port: port,
            source_port,
            tcp_flags,
            fragment,
            ..Match::default()
        };
        let filter = self.length.map_or(filter, |lengths| filter.with_lengths(lengths.range()));
        Ok(ExpectationKey { prefix, traffic: filter.try_into().map_err(Error::msg)? })
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Expect(args) if args.remove => remove(&args).await,
        Command::Expect(args) => add(*args).await,
        Command::Expectations { json, cluster } => print_list(&cluster.client()?, json).await,
    }
}

async fn add(args: Args) -> Result<()> {
    let (key @ ExpectationKey { prefix, traffic }, client) = (args.key()?, args.cluster.client()?);
    let (Rate { pps, bps }, reason) = match (args.ceiling_pps, args.ceiling_bps) {
        (Some(pps), Some(bps)) => (Rate { pps, bps }, String::new()),
        _ => default_ceiling(&client, key).await?,
    };
    let row = NewExpectation {
        prefix,
        traffic,
        ceiling_pps: args.ceiling_pps.unwrap_or(pps),
        ceiling_bps: args.ceiling_bps.unwrap_or(bps),
        for_s: args.for_s,
        by: args.by.filter(|by| !by.is_empty()),
        note: args.note,
    };
    row.check().map_err(Error::msg)?;
    let edited = change(&client, json!({"add": [row]})).await?;
    if args.json {
        return Ok(write_json_line(&mut io::stdout(), &edited)?);
    }
    Ok(writeln!(io::stdout(), "{}{reason}", confirmation(&row))?)
}

pub(super) fn confirmation(row: &NewExpectation) -> String {
    let (until, ceiling) = (
        row.given(String::new(), clock::now().wall).expires_ms,
        words::size(row.ceiling_pps, row.ceiling_bps),
    );
    format!("{} is expected until {:.0}, up to {ceiling}", row.key(), words::timestamp(until))
}

/// The command that gives this row.
pub(super) fn command_for(row: &NewExpectation) -> String {
    let filter @ Match { protocol, tcp_flags, source_port, destination_port, .. } = row.traffic.filter();
    let lengths = filter.lengths().map(|it| Ports { first: *it.start(), last: *it.end() });
    let options = [
        protocol.map(|it| format!("--protocol {it}")),
        tcp_flags.map(|it| format!("--tcp-flags {it}")),
        source_port.map(|it| format!("--source-port {it}")),
        destination_port.map(|it| format!("--port {it}")),
        lengths.map(|it| format!("--length {it}")),
    ];
    format!(
        "floodwatch expect {} {} --for 7d",
        row.prefix,
        Vec::from_iter(options.into_iter().flatten()).join(" ")
    )
}

/// With its reason, for people. A row that stands has ended its attack, so it keeps its ceiling unless an attack is open.
async fn default_ceiling(client: &Client, key: ExpectationKey) -> Result<(Rate, String)> {
    let search = async |selection: &str| {
        let page: AttackPage =
            client.fetch(&format!("/v1/attacks?prefix={}&{selection}", key.prefix)).await?;
        anyhow::Ok(page.attacks)
    };
    let mut open = search("open=true").await?;
    if until_measured(&open).await {
        open = search("open=true").await?;
    }
    let mut ceiling = DefaultCeiling::of(key, &open);
    if ceiling.attacks.is_empty() {
        let ExpectationPage { expectations, .. } = client.fetch(LIST_PATH).await?;
        if let Some(row) = expectations.iter().find(|row| row.key() == key) {
            let rate = Rate { pps: row.ceiling_pps, bps: row.ceiling_bps };
            return Ok((rate, "\nA ceiling that you have not named stays as it was.".into()));
        }
        ceiling =
            DefaultCeiling::of(key, &search(&format!("since={}", (clock::now().wall - LOOKS_BACK).0)).await?);
    }
    let source = match ceiling.attacks.len() {
        0 => "that of any service, since the prefix has had no such attack within a day".into(),
        1..=3 => format!("three times the peak of attack {}, or the least default", list(&ceiling.attacks)),
        count => format!("three times the peak of {count} attacks together"),
    };
    Ok((ceiling.rate, format!("\nA ceiling that you have not named is {source}.")))
}

/// Says whether it has waited for a new attack, whose first sizes are too low.
pub(super) async fn until_measured(attacks: &[Attack]) -> bool {
    let youngest = attacks.iter().map(|attack| clock::now().wall.since(attack.began_ms)).min();
    let wait = youngest.and_then(|age| MEASURED_AFTER.checked_sub(age));
    sleep(wait.unwrap_or_default()).await;
    wait.is_some()
}

async fn remove(args: &Args) -> Result<()> {
    let key = args.key()?;
    let edited = change(&args.cluster.client()?, json!({"remove": [key]})).await?;
    Ok(match (args.json, edited.changes.is_empty()) {
        (true, _) => write_json_line(&mut io::stdout(), &edited),
        (false, true) => {
            writeln!(io::stdout(), "{key} was not expected: `floodwatch expectations` lists what is")
        }
        (false, false) => writeln!(io::stdout(), "{key} is no longer expected"),
    }?)
}

pub(super) async fn change(client: &Client, body: Value) -> Result<Edited> {
    let send = async |server| Ok(client.change(server, EDIT_PATH, |request| request.json(&body)).await?);
    Ok(in_turn(client, send).await?.1)
}

async fn print_list(client: &Client, is_json: bool) -> Result<()> {
    let answer: Value = client.fetch(LIST_PATH).await?;
    if is_json {
        return Ok(write_json_line(&mut io::stdout(), &answer)?);
    }
    let ExpectationPage { expectations, .. } = serde_json::from_value(answer)?;
    if expectations.is_empty() {
        return Ok(writeln!(io::stdout(), "no traffic is expected")?);
    }
    let line = |row: Expectation| {
        let until = format!("{:.0}", words::timestamp(row.expires_ms));
        let ceiling = words::size(row.ceiling_pps, row.ceiling_bps);
        [
            row.prefix.to_string(),
            row.traffic.to_string(),
            ceiling,
            until,
            row.by,
            row.note.unwrap_or_default(),
        ]
    };
    let heading = ["PREFIX", "TRAFFIC", "CEILING", "UNTIL", "BY", "NOTE"];
    Ok(write!(io::stdout(), "{}", table::columns(heading, expectations.into_iter().map(line)))?)
}
