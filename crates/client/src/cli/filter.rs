//! The rule of `floodwatch filter`, and what it would match.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::flowspec::{Match, Ports, Protocol, Rule, TcpFlags};
use floodwatch_model::groups::prefix_or_address;
use floodwatch_model::header::{AttackHeaders, Header, network_of};
use floodwatch_model::names::list;
use futures_util::future::{try_join, try_join_all};
use ipnet::IpNet;
use serde::Serialize;
use tokio::time::timeout;

use super::write_json_line;
use crate::Client;

/// The rule is tried on so many of the prefix's largest open attacks.
const MOST_ATTACKS: usize = 8;
/// An order waits no longer for its preview.
const PREVIEW_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// tcp, udp, icmp, gre or a number
    #[arg(long)]
    protocol: Option<Protocol>,
    /// The sources' prefix, or an address
    #[arg(long, value_name = "PREFIX", value_parser = source)]
    source: Option<IpNet>,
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
    /// Such as 8, for pings in IPv4
    #[arg(long, value_name = "NUMBER")]
    icmp_type: Option<u8>,
    /// Match only non-initial fragments
    #[arg(long)]
    fragments: bool,
    /// Match only initial fragments
    #[arg(long)]
    first_fragments: bool,
    /// Have each router let so many bits a second through, such as 1e8 [default: discard all]
    #[arg(long, value_name = "RATE")]
    rate_bps: Option<f64>,
}

fn source(text: &str) -> Result<IpNet> {
    prefix_or_address(text).context("write a prefix like 198.51.100.0/24, or an address")
}

impl Args {
    pub fn rule(&self, prefix: IpNet) -> Result<Rule> {
        let implied = self.tcp_flags.map(|_| Protocol::Tcp).or(self.icmp_type.map(|_| Protocol::Icmp));
        let filter = Match {
            protocol: self.protocol.or(implied),
            source: self.source.filter(|source| source.prefix_len() > 0),
            source_port: self.source_port,
            destination_port: self.port,
            tcp_flags: self.tcp_flags,
            icmp_type: self.icmp_type,
            fragment: self.fragments,
            first_fragment: self.first_fragments,
            ..Match::default()
        };
        let filter = self.length.map_or(filter, |lengths| filter.with_lengths(lengths.range()));
        let rule = Rule { filter, rate_bps: self.rate_bps.map(|rate| rate as u64) };
        ensure!(prefix == prefix.trunc(), "{prefix} has host bits: did you mean {}?", prefix.trunc());
        rule.check(prefix).map_err(anyhow::Error::msg)?;
        Ok(rule.to(prefix))
    }
}

#[derive(Serialize)]
struct Preview {
    prefix: IpNet,
    rule: Rule,
    /// Those that it was tried on.
    attacks: Vec<AttackId>,
    /// None if there are no samples.
    flood: Option<Matched>,
    /// Of the whole prefix, in every region.
    calm: Option<Matched>,
    /// The cells, guards and zones whose calm traffic that lacks.
    unheard: Vec<String>,
}

/// Shares of some traffic that the rule matches.
#[derive(Debug, PartialEq, Serialize)]
struct Matched {
    samples: usize,
    packets: f64,
    bits: f64,
    /// The packets that it may match besides. The samples lack a field that it tests, or have it masked.
    unknown: f64,
}

impl Matched {
    /// Each header comes with whether the rule matches it, if that is known.
    fn of<'a>(headers: impl Iterator<Item = (&'a Header, Option<bool>)>) -> Option<Self> {
        let headers = Vec::from_iter(headers);
        let share = |outcome, size: fn(&Header) -> f64| {
            let matching = headers.iter().filter(|(_, own)| *own == outcome);
            matching.fold(0.0, |sum, (own, _)| sum + size(own))
                / headers.iter().map(|(own, _)| size(own)).sum::<f64>()
        };
        let packets = |own: &Header| f64::from(own.weight);
        (!headers.is_empty()).then(|| Self {
            samples: headers.len(),
            packets: share(Some(true), packets),
            bits: share(Some(true), |own| f64::from(own.weight) * f64::from(own.to_sample().length)),
            unknown: share(None, packets),
        })
    }
}

/// Whether the rule matches. A masked address stands for any of its /24 or /48, and so may or may not be in a part of that.
fn outcome(header: &Header, prefix: Option<IpNet>, filter: Match, is_masked: bool) -> Option<bool> {
    let holds = |net: Option<IpNet>, address: IpAddr| {
        let (Some(net), block) = (net, network_of(address)) else { return Some(true) };
        let is_in_doubt = is_masked && address == block.addr() && block.contains(&net) && block != net;
        (!is_in_doubt).then(|| net.contains(&address))
    };
    let tests = [
        holds(prefix, header.destination),
        holds(filter.source, header.source),
        header.passes(Match { source: None, ..filter }),
    ];
    if tests.contains(&Some(false)) { Some(false) } else { (!tests.contains(&None)).then_some(true) }
}

impl Preview {
    async fn read(client: &Client, prefix: IpNet, rule: Rule) -> Result<Self> {
        let path = format!("/v1/attacks?open=true&limit=1000&prefix={prefix}");
        let mut open = client.fetch::<AttackPage>(&path).await?.attacks;
        open.sort_by_key(|attack| Reverse(attack.peak_bps));
        // Collectors keep a victim's calm for as long as its attack lasts, and any other prefix's for ten minutes.
        let around =
            open.iter().filter(|attack| attack.victim.is_some_and(|victim| victim.contains(&prefix)));
        let calm = match around.min_by_key(|attack| attack.began_ms) {
            Some(Attack { id, victim, .. }) if *victim == Some(prefix) => format!("/v1/attacks/{id}/headers"),
            Some(attack) => format!("/v1/calm?prefix={prefix}&before_ms={}", attack.began_ms.0),
            None => format!("/v1/calm?prefix={prefix}"),
        };
        let attacks = Vec::from_iter(open.into_iter().take(MOST_ATTACKS).map(|attack| attack.id));
        let read =
            async |id| client.fetch::<AttackHeaders>(&format!("/v1/attacks/{id}/headers?calm=false")).await;
        let (floods, calm) = try_join(try_join_all(attacks.iter().map(read)), client.fetch(&calm)).await?;
        Ok(Self::of(prefix, rule, attacks, &floods, &calm))
    }

    fn of(
        prefix: IpNet,
        rule: Rule,
        attacks: Vec<AttackId>,
        floods: &[AttackHeaders],
        calm: &AttackHeaders,
    ) -> Self {
        let flood = floods.iter().flat_map(|answer| {
            let headers = answer.groups.values().flat_map(|group| &group.flood);
            headers.map(move |own| (own, outcome(own, Some(prefix), rule.filter, answer.masked)))
        });
        let unheard = calm.unheard.clone().map_or_else(|| vec!["any router".into()], Vec::from_iter);
        let headers = calm.groups.values().flat_map(|group| &group.calm);
        let calm = Matched::of(headers.map(|own| (own, outcome(own, None, rule.filter, calm.masked))));
        Self { prefix, rule, attacks, flood: Matched::of(flood), calm, unheard }
    }

    fn words(&self) -> String {
        let line = |matched: &Option<Matched>, what: &str| {
            let Some(Matched { samples, packets, bits, unknown }) = matched else {
                return format!("There are no samples of {what}.\n");
            };
            let [packets, bits, more] =
                [packets, bits, unknown].map(|share| format!("{:.1}%", 100.0 * share));
            let doubt = format!(" It may match {more} more: the samples cannot tell.");
            let doubt = if *unknown > 0.0 { &doubt[..] } else { "" };
            format!(
                "It matches {packets} of the packets and {bits} of the bits of {what}, by {samples} samples.{doubt}\n"
            )
        };
        let mut tried = match self.attacks.is_empty() {
            true => "No attack is open there.\n".to_owned() + &line(&self.calm, "its calm traffic"),
            false => {
                line(&self.flood, &format!("the flood ({})", list(&self.attacks)))
                    + &line(&self.calm, "the victim's calm traffic")
            }
        };
        if !self.unheard.is_empty() {
            tried +=
                &format!("No calm traffic is known from {}, so it may drop more.\n", list(&self.unheard));
        }
        format!("The rule for {}: {}.\n{tried}", self.prefix, self.rule)
    }
}

pub async fn print_preview(client: &Client, prefix: IpNet, rule: Rule, is_json: bool) -> Result<()> {
    let preview = Preview::read(client, prefix, rule).await?;
    match is_json {
        true => Ok(write_json_line(&mut io::stdout(), &preview)?),
        false => Ok(write!(io::stdout(), "{}", preview.words())?),
    }
}

/// A preview that fails stops no order.
pub async fn warning(client: &Client, prefix: IpNet, rule: Rule) -> String {
    match timeout(PREVIEW_WITHIN, Preview::read(client, prefix, rule)).await {
        Ok(Ok(preview)) => preview.words(),
        _ => format!("The rule for {prefix}: {rule}.\nNo server says what it would match.\n"),
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_model::header::GroupHeaders;
    use floodwatch_model::sample::Sample;

    use super::*;

    #[test]
    fn a_source_of_every_address_is_no_condition_and_a_length_that_no_packet_has_is_refused() {
        #[derive(clap::Parser)]
        struct Command {
            #[command(flatten)]
            args: Args,
        }
        let rule = |words: &str| {
            let Command { args } = clap::Parser::parse_from(words.split(' '));
            args.rule("192.0.2.0/24".parse().unwrap()).ok()
        };
        assert_eq!(rule("filter --source 0.0.0.0/0"), rule("filter"));
        assert_ne!(rule("filter --source 0.0.0.0/1"), rule("filter"));
        let is_taken =
            ["0", "0-19", "0-20"].map(|length| rule(&format!("filter --length {length}")).is_some());
        assert_eq!(is_taken, [false, false, true]);
    }

    #[test]
    fn the_preview_weighs_packets_and_bits_and_says_what_the_samples_cannot_tell() {
        let udp = |source_port, length, weight| {
            let (destination, protocol) = (Sample::ipv4(0x0a00_0007), Sample::UDP);
            let sample = Sample { destination, protocol, source_port, length, weight, ..Sample::default() };
            Header::of(&sample, Default::default(), Default::default())
        };
        let flood = vec![udp(123, 500, 3), udp(53, 1_500, 1)];
        let calm = vec![udp(123, 94, 1), udp(123, 64, 1), udp(443, 1_200, 98)];
        let groups = [("c0".into(), GroupHeaders { flood, calm, ..Default::default() })].into();
        let (prefix, rule) = ("10.0.0.0/24".parse().unwrap(), "discard udp from port 123 over 40 bytes");
        let attacks = vec!["r0-1-1".parse().unwrap()];
        let answer = [AttackHeaders { groups, unheard: Some(["c1".into()].into()), ..Default::default() }];
        assert_eq!(
            Preview::of(prefix, rule.parse().unwrap(), attacks, &answer, &answer[0]).words(),
            "The rule for 10.0.0.0/24: discard udp from port 123 over 40 bytes.
It matches 75.0% of the packets and 50.0% of the bits of the flood (r0-1-1), by 2 samples.
It matches 1.0% of the packets and 0.1% of the bits of the victim's calm traffic, by 3 samples. \
It may match 1.0% more: the samples cannot tell.
No calm traffic is known from c1, so it may drop more.
"
        );
    }

    #[test]
    fn a_masked_address_may_be_any_of_its_block() {
        let sample = Sample {
            source: Sample::ipv4(0xc000_0200),
            destination: Sample::ipv4(0x0a00_0000),
            ..Sample::default()
        };
        let header = Header::of(&sample, Default::default(), Default::default());
        for (prefix, source, when_masked, when_whole) in [
            ("10.0.0.0/24", "192.0.2.7/32", None, Some(false)),
            ("10.0.0.0/24", "192.0.2.0/25", None, Some(true)),
            ("10.0.0.7/32", "192.0.2.0/24", None, Some(false)),
            ("10.0.0.0/24", "192.0.2.0/24", Some(true), Some(true)),
            ("10.0.0.7/32", "192.0.3.7/32", Some(false), Some(false)),
        ] {
            let filter = Match { source: source.parse().ok(), ..Match::default() };
            let found =
                [true, false].map(|is_masked| outcome(&header, prefix.parse().ok(), filter, is_masked));
            assert_eq!(found, [when_masked, when_whole], "{prefix} from {source}");
        }
    }
}
