//! `floodwatch report`. It reads only what the customer's own token could, so it cannot name a router or another customer.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, BufWriter, Write};

use anyhow::{Context, ensure};
use floodwatch_model::attack::{Attack, AttackId, AttackPage, Vector};
use floodwatch_model::customer::{CustomerAttack, Mitigation};
use floodwatch_model::names::list;
use floodwatch_model::run::Size;
use floodwatch_model::time::UnixMs;
use futures_util::{StreamExt, TryStreamExt, stream};
use ipnet::IpNet;
use serde::Serialize;

use super::profile::percent;
use super::{ClusterArgs, csv, times, write_json_line};
use crate::table::{columns, timestamp};
use crate::{Client, clock, totals, words};

const ASKED_AT_ONCE: usize = 4;
const HEADINGS: [&str; 8] =
    ["VICTIM", "VECTORS", "BEGAN", "LASTED", "PEAK", "WHAT WAS DONE", "MATCHED BY RULES", "DISCARDED"];
const CSV_HEADING: &str = "ids,victim,vectors,began_at,ended_at,peak_reported_pps,peak_reported_bps,mitigation,matched_share,discarded_share";
const STYLE: &str = "@page { size: landscape } body { font: 10pt system-ui, sans-serif } table { border-collapse: collapse; width: 100% } \
    th, td { border-bottom: 1px solid #999; padding: 0.3em 0.8em 0.3em 0; text-align: left; vertical-align: top } tr { break-inside: avoid }";

#[derive(clap::Args)]
#[group(id = "report")]
pub struct Args {
    /// Only this attack
    #[arg(conflicts_with_all = ["since", "until"])]
    id: Option<AttackId>,
    /// Exactly as the prefix list has it. By default, the token's own customer
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// How long ago, such as 7d, or a time, such as 2027-01-05T14:00Z
    #[arg(long, value_name = "TIME", value_parser = times::parse, default_value = "30d")]
    since: UnixMs,
    /// By default, now
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    until: Option<UnixMs>,
    /// Print a page for a browser, which prints well on paper
    #[arg(long, group = "format")]
    html: bool,
    /// Print a row for each flood
    #[arg(long, group = "format")]
    csv: bool,
    /// Print it as JSON
    #[arg(long, group = "format")]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Serialize)]
struct Report {
    customer: String,
    since_ms: UnixMs,
    until_ms: UnixMs,
    /// The oldest first.
    attacks: Vec<Flood>,
}

/// One victim's flood, however many regions have recorded it.
#[derive(Serialize)]
struct Flood {
    ids: Vec<AttackId>,
    victim: Option<IpNet>,
    vectors: Vec<Vector>,
    began_ms: UnixMs,
    ended_ms: Option<UnixMs>,
    peak_reported_pps: u64,
    peak_reported_bps: u64,
    mitigation: Vec<Mitigation>,
    matched_share: Option<f64>,
    discarded_share: Option<f64>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (report, mut out) = (args.gather(&args.cluster.client()?).await?, BufWriter::new(io::stdout()));
    if args.json {
        write_json_line(&mut out, &report)?;
    } else if args.csv {
        writeln!(out, "{CSV_HEADING}")?;
        report.attacks.iter().try_for_each(|flood| csv::row(&mut out, flood.fields().into_iter()))?;
    } else if args.html {
        write!(out, "{}", report.page())?;
    } else {
        write!(out, "{}\n\n{}", report.title(), columns(HEADINGS, report.attacks.iter().map(Flood::cells)))?;
    }
    Ok(out.flush()?)
}

impl Args {
    async fn gather(&self, client: &Client) -> anyhow::Result<Report> {
        let one: Option<Attack> = match &self.id {
            Some(id) => Some(client.fetch(&format!("/v1/attacks/{id}")).await?),
            None => None,
        };
        let customer = match (&self.customer, &one) {
            (Some(name), _) => name.clone(),
            (None, Some(attack)) => (attack.customer.as_ref().map(ToString::to_string))
                .context("that attack's victim belongs to no customer: use `floodwatch attacks ID`")?,
            (None, None) => own_customer(client).await?,
        };
        let (since_ms, until_ms) =
            one.as_ref().map_or((self.since, self.until), |it| (it.began_ms, it.ended_ms));
        let until_ms = until_ms.unwrap_or(clock::now().wall.max(since_ms));
        let whose =
            form_urlencoded::Serializer::new(String::new()).append_pair("for_customer", &customer).finish();
        let all =
            listed(client, &format!("/v1/attacks?{whose}&since={}&until={}", since_ms.0, until_ms.0)).await?;
        let mut floods = totals::rows(&all);
        floods.retain(|parts| self.id.as_ref().is_none_or(|id| parts.iter().any(|part| part.id == *id)));
        let ask = async |attack: &&Attack| {
            anyhow::Ok((
                attack.id.clone(),
                client.fetch::<CustomerAttack>(&format!("/v1/attacks/{}?{whose}", attack.id)).await?,
            ))
        };
        let details: HashMap<_, _> =
            stream::iter(floods.iter().flatten()).map(ask).buffered(ASKED_AT_ONCE).try_collect().await?;
        let mut attacks = Vec::from_iter(
            floods.iter().map(|parts| Flood::of(parts.iter().map(|it| &details[&it.id]).collect())),
        );
        attacks.sort_by_key(|flood| flood.began_ms);
        Ok(Report { customer, since_ms, until_ms, attacks })
    }
}

/// Only a customer's list says whose it is.
async fn own_customer(client: &Client) -> anyhow::Result<String> {
    let page: serde_json::Value = client.fetch("/v1/attacks?open=true&limit=1").await?;
    let name = page["customer"].as_str().map(String::from);
    name.context("this token is not a customer's: give an attack's ID, or --customer NAME")
}

async fn listed(client: &Client, path: &str) -> anyhow::Result<Vec<Attack>> {
    let (mut all, mut before) = (Vec::new(), String::new());
    loop {
        let page: AttackPage = client.fetch(&format!("{path}{before}")).await?;
        ensure!(
            !page.incomplete,
            "a zone is out of reach or a part of the history is lost, so the report could lack attacks"
        );
        all.extend(page.attacks);
        let Some(next) = page.next.map(|id| format!("&before={id}")) else { return Ok(all) };
        ensure!(std::mem::replace(&mut before, next) != before, "the server's pages do not go on");
    }
}

impl Flood {
    fn of(parts: Vec<&CustomerAttack>) -> Self {
        let attacks = || parts.iter().map(|part| &part.attack);
        let peak = attacks().map(Attack::peak).sum::<Size>().reported;
        // Each region's share counts by its peak, and all must be known.
        let mean = |share: fn(&CustomerAttack) -> Option<f64>| {
            let weight =
                |part: &CustomerAttack| part.attack.peak().reported.pps as f64 / peak.pps.max(1) as f64;
            parts.iter().map(|part| Some(share(part)? * weight(part))).sum()
        };
        Self {
            ids: attacks().map(|it| it.id.clone()).collect(),
            victim: parts[0].attack.victim,
            vectors: BTreeSet::from_iter(attacks().flat_map(|it| it.vectors.clone())).into_iter().collect(),
            began_ms: attacks().map(|it| it.began_ms).min().unwrap_or_default(),
            ended_ms: attacks().try_fold(UnixMs(0), |last, it| Some(last.max(it.ended_ms?))),
            peak_reported_pps: peak.pps,
            peak_reported_bps: peak.bps,
            mitigation: Mitigation::merged(parts.iter().flat_map(|part| part.mitigation.clone())),
            matched_share: mean(|part| part.matched_share),
            discarded_share: mean(|part| part.discarded_share),
        }
    }

    fn done(&self) -> String {
        let step = |Mitigation { action, prefix, rule, since_ms, .. }: &Mitigation| {
            let rule = rule.as_ref().map(|rule| format!(" ({rule})")).unwrap_or_default();
            let delay =
                since_ms.map(|since| format!(" after {:.1} s", since.since(self.began_ms).as_secs_f64()));
            format!("{action} {prefix}{rule}{}", delay.unwrap_or_default())
        };
        Some(Vec::from_iter(self.mitigation.iter().map(step)).join("; "))
            .filter(|it| !it.is_empty())
            .unwrap_or("nothing".into())
    }

    fn cells(&self) -> [String; 8] {
        // A diverted flood meets no rule, and that is no failure.
        let was_filtered = self.mitigation.iter().any(|it| it.rule.is_some());
        let share = |share| match share {
            None => "not known".into(),
            Some(0.0) if !was_filtered => "-".into(),
            Some(share) => percent(share),
        };
        [
            words::victim(self.victim),
            words::mix(&self.vectors),
            format!("{:.0}", timestamp(self.began_ms)),
            self.ended_ms.map_or("still open".into(), |ended| words::age(ended.since(self.began_ms))),
            words::size(self.peak_reported_pps, self.peak_reported_bps),
            self.done(),
            share(self.matched_share),
            share(self.discarded_share),
        ]
    }

    fn fields(&self) -> [String; 10] {
        [
            list(&self.ids),
            words::victim(self.victim),
            words::mix(&self.vectors),
            self.began_ms.plain(),
            csv::joined(self.ended_ms.map(UnixMs::plain)),
            self.peak_reported_pps.to_string(),
            self.peak_reported_bps.to_string(),
            self.done(),
            csv::joined(self.matched_share),
            csv::joined(self.discarded_share),
        ]
    }
}

impl Report {
    fn title(&self) -> String {
        let (count, [since, until]) =
            (words::count(self.attacks.len(), "attack"), [self.since_ms, self.until_ms].map(timestamp));
        format!("{count} on {} from {since:.0} until {until:.0}", words::printable(&self.customer))
    }

    fn page(&self) -> String {
        let element = |tag: &str, text: &str| {
            format!("<{tag}>{}</{tag}>", text.replace('&', "&amp;").replace('<', "&lt;"))
        };
        let row = |tag, cells: [String; 8]| {
            format!("<tr>{}</tr>\n", cells.map(|cell| element(tag, &cell)).concat())
        };
        let (headings, rows) =
            (row("th", HEADINGS.map(String::from)), self.attacks.iter().map(|it| row("td", it.cells())));
        let ([title, heading], rows) =
            (["title", "h1"].map(|tag| element(tag, &self.title())), String::from_iter(rows));
        format!(
            "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n{title}\n<style>{STYLE}</style>\n{heading}\n\
             <table>\n<thead>{headings}</thead>\n{rows}</table>\n</html>\n"
        )
    }
}
