//! The rule of `floodwatch filter`, and what it would match.

use std::io::{self, Write};

use anyhow::Result;
use floodwatch_model::flowspec::{Match, Ports, Protocol, RouteTarget, Rule, TcpFlags, Treatment};
use floodwatch_model::mitigation::{FilterPreview, MatchedTraffic};
use floodwatch_model::names::list;
use ipnet::IpNet;

use super::write_json_line;
use crate::words::count;
use crate::{Client, Error};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// tcp, udp, icmp, gre or a number
    #[arg(long)]
    protocol: Option<Protocol>,
    /// A port, or a range such as 1024-65535
    #[arg(long, value_name = "PORTS")]
    source_port: Option<Ports>,
    /// The destination port, or a range
    #[arg(long, value_name = "PORTS")]
    port: Option<Ports>,
    /// The IP packet's length, or a range
    #[arg(long, value_name = "BYTES")]
    length: Option<Ports>,
    /// syn, syn-ack, ack, rst, odd, none, or exactly some flags, such as only-psh-ack
    #[arg(long, value_name = "FLAGS")]
    tcp_flags: Option<TcpFlags>,
    /// Match only non-initial fragments
    #[arg(long)]
    fragments: bool,
    /// Have each router let so many bits a second through, such as 1e8
    #[arg(long, value_name = "RATE")]
    rate_bps: Option<f64>,
    /// Send it to the VRF with this route target, such as 64500:100
    #[arg(long, value_name = "TARGET")]
    redirect: Option<RouteTarget>,
    /// Mark it with this DSCP
    #[arg(long, value_name = "DSCP")]
    mark: Option<u8>,
    /// Only show what the rule would match
    #[arg(long)]
    pub dry_run: bool,
    /// Do not ask
    #[arg(long)]
    pub yes: bool,
}

impl Args {
    pub fn rule(&self) -> Result<Rule> {
        let Self {
            protocol,
            source_port,
            port: destination_port,
            tcp_flags,
            fragments: fragment,
            redirect,
            mark,
            ..
        } = *self;
        let filter =
            Match { protocol, source_port, destination_port, tcp_flags, fragment, ..Match::default() };
        let filter = self.length.map_or(filter, |lengths| filter.with_lengths(lengths.range()));
        let then = Treatment { mark, redirect, rate_bps: self.rate_bps.map(|rate| rate as u64) };
        filter.check().and(then.check()).map_err(anyhow::Error::msg)?;
        Ok(Rule { filter, then })
    }
}

pub async fn print_preview(client: &Client, prefix: IpNet, rule: Rule, is_json: bool) -> Result<()> {
    let preview = preview(client, prefix, rule).await?;
    match is_json {
        true => Ok(write_json_line(&mut io::stdout(), &preview)?),
        false => Ok(write!(io::stdout(), "{}", words(prefix, rule, &preview))?),
    }
}

/// A preview that fails stops no order.
pub async fn warning(client: &Client, prefix: IpNet, rule: Rule) -> String {
    match preview(client, prefix, rule).await {
        Ok(preview) => words(prefix, rule, &preview),
        Err(error) => format!("No server says what the rule would match: {error}\n"),
    }
}

async fn preview(client: &Client, prefix: IpNet, rule: Rule) -> Result<FilterPreview, Error> {
    let filter = serde_json::json!(rule.filter).to_string();
    let filter = String::from_iter(form_urlencoded::byte_serialize(filter.as_bytes()));
    client.fetch(&format!("/v1/filter-preview?prefix={prefix}&match={filter}")).await
}

fn words(prefix: IpNet, rule: Rule, FilterPreview { attacks, flood, calm }: &FilterPreview) -> String {
    let line = |MatchedTraffic { share, samples, .. }, what: &str| match share {
        Some(share) => {
            format!("It would match {:.1}% of {what}, by {}.", 100.0 * share, count(samples, "sample"))
        }
        None => format!("There are no samples of {what}."),
    };
    let flood = match attacks.is_empty() {
        true => "No attack is open there.".into(),
        false => line(*flood, &format!("the flood ({})", list(attacks))),
    };
    format!("The rule for {prefix}: {rule}.\n{flood}\n{}\n", line(*calm, "the calm traffic"))
}
