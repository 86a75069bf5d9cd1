//! `floodwatch history`.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::{self, BufWriter, Write};

use anyhow::ensure;
use floodwatch_model::attack::AttackId;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::Heads;
use floodwatch_model::time::UnixMs;
use floodwatch_model::verdict::Verdict;

use super::status::chosen;
use super::times::{self, Dated};
use super::{ClusterArgs, csv, write_json_line};
use crate::{Client, Error, table};

#[derive(clap::Args)]
#[group(id = "history")]
pub struct Args {
    /// Only these regions
    regions: Vec<RegionName>,
    /// Start after this sequence number
    #[arg(long, value_name = "SEQ", default_value_t = 0, conflicts_with = "last")]
    after: u64,
    /// Start this many verdicts before each region's end
    #[arg(long, value_name = "N")]
    last: Option<u64>,
    /// Start at this time: how long ago, such as 12h or 7d, or one such as 2027-01-05T14:00Z
    #[arg(long, value_name = "TIME", value_parser = times::parse, conflicts_with_all = ["after", "last"])]
    since: Option<UnixMs>,
    /// Print a row for each attack that began, changed or ended
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(serde::Deserialize)]
struct Ends {
    #[serde(flatten)]
    heads: Heads,
    #[serde(default)]
    incomplete: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.client()?;
    let mut out = BufWriter::new(io::stdout().lock());
    let Ends { heads: Heads { mut regions }, incomplete } = client.fetch("/v1/history").await?;
    if incomplete {
        client
            .regions_at_any_hub()
            .await
            .into_iter()
            .for_each(|region| _ = regions.entry(region).or_default());
    }
    let heads = chosen(regions.into_iter().collect(), |(region, _)| region, &args.regions)?;
    if args.csv {
        writeln!(out, "{}", csv::VERDICT_HEADING)?;
    }
    let (mut lost, mut customers, mut unread) = (Vec::new(), Customers::default(), Vec::new());
    for (region, mut head) in heads {
        if incomplete && let Err(error) = find_end(&client, &region, &mut head).await {
            lost.push(format!("the history of {region} may go on: {error}"));
        }
        let after = args.start(&client, &region, head).await?;
        unread.push(RegionHistory { region, after, head, page: VecDeque::new() });
    }
    // Each region's next verdict, oldest first.
    let mut next = BTreeMap::new();
    loop {
        for mut history in unread.drain(..) {
            if let Some(verdict) = history.next(&client, &mut lost).await? {
                next.insert((verdict.epoch, verdict.region.clone()), (verdict, history));
            }
        }
        let Some((_, (verdict, history))) = next.pop_first() else { break };
        match args.json {
            true => write_json_line(&mut out, &Dated::from(&verdict))?,
            false if args.csv => customers.write(&mut out, &client, &verdict).await?,
            false => writeln!(out, "{}", table::verdict_lines(&verdict).join("\n"))?,
        }
        unread.push(history);
    }
    out.flush()?;
    ensure!(lost.is_empty(), lost.join("\n"));
    Ok(())
}

/// Moves a `head` that may be old. A hub gives the empty page at the end only of a zone that it reaches.
async fn find_end(client: &Client, region: &RegionName, head: &mut u64) -> Result<(), Error> {
    loop {
        let end = client.verdicts(region, *head).await?.end(*head);
        if std::mem::replace(head, end) == end {
            return Ok(());
        }
    }
}

/// One region's verdicts up to `head`, a page at a time.
struct RegionHistory {
    region: RegionName,
    after: u64,
    head: u64,
    page: VecDeque<Verdict>,
}

impl RegionHistory {
    async fn next(&mut self, client: &Client, lost: &mut Vec<String>) -> anyhow::Result<Option<Verdict>> {
        let Self { region, after, head, .. } = self;
        while self.page.is_empty() && after < head {
            let page = client.verdicts(region, *after).await?;
            ensure!(page.end(*after) > *after, "the history of {region} has become shorter");
            lost.extend(Error::lost(region, *after, &page).map(|error| error.to_string()));
            *after = page.end(*after);
            self.page.extend(page.verdicts.into_iter().take_while(|verdict| verdict.seq <= *head));
        }
        Ok(self.page.pop_front())
    }
}

/// Those of the open attacks. Only the verdict that begins an attack names its customer.
#[derive(Default)]
struct Customers(HashMap<AttackId, String>);

impl Customers {
    async fn write(
        &mut self,
        out: &mut impl Write,
        client: &Client,
        verdict: &Verdict,
    ) -> anyhow::Result<()> {
        self.note(verdict);
        for id in verdict.changed.iter().map(|it| &it.id).chain(verdict.ended.iter().map(|it| &it.id)) {
            if !self.0.contains_key(id) {
                let page = client.page(&id.region, id.seq.saturating_sub(1), 1).await?;
                page.verdicts.iter().for_each(|first| self.note(first));
            }
        }
        csv::verdict(out, verdict, |id| self.0.get(id).cloned().unwrap_or_default())?;
        verdict.ended.iter().for_each(|end| _ = self.0.remove(&end.id));
        Ok(())
    }

    fn note(&mut self, verdict: &Verdict) {
        self.0.extend(
            verdict.began.iter().map(|it| (it.id.clone(), it.customer.as_deref().unwrap_or("").into())),
        );
    }
}

impl Args {
    /// The `seq` before the first to print.
    async fn start(&self, client: &Client, region: &RegionName, head: u64) -> anyhow::Result<u64> {
        if self.last.is_none() && self.since.is_none() {
            return Ok(self.after);
        }
        let (mut older, mut newest) = (0, head);
        let Some(since) = self.since else { return Ok(newest.saturating_sub(self.last.unwrap_or(0))) };
        // Epochs rise with `seq`, so halving finds it.
        while older < newest {
            let middle = older.midpoint(newest);
            match client.page(region, middle, 1).await?.verdicts.first() {
                Some(verdict) if verdict.epoch < since.epoch() => older = middle + 1,
                _ => newest = middle,
            }
        }
        Ok(older)
    }
}
