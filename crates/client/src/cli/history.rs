//! `floodwatch history`.

use std::io::{self, BufWriter, Write};

use anyhow::bail;
use floodwatch_model::names::RegionName;
use floodwatch_model::status::RegionStatus;

use super::status::chosen;
use super::{ClusterArgs, write_json_line};
use crate::board::is_confirmed;
use crate::{clock, table};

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
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.client()?;
    let mut out = BufWriter::new(io::stdout().lock());
    for status in chosen(client.board().await?.statuses(clock::now()), &args.regions)? {
        let mut after = args.start(&status)?;
        loop {
            let page = client.verdicts(&status.region, after).await?;
            let Some(last) = page.last() else { break };
            after = last.seq;
            for verdict in &page {
                match args.json {
                    true => write_json_line(&mut out, verdict)?,
                    false => writeln!(out, "{}", table::verdict_lines(verdict).join("\n"))?,
                }
            }
        }
    }
    Ok(out.flush()?)
}

impl Args {
    fn start(&self, status: &RegionStatus) -> anyhow::Result<u64> {
        let Some(last) = self.last else { return Ok(self.after) };
        if !is_confirmed(status) {
            bail!("no server can confirm which verdict of {} is the last", status.region);
        }
        Ok(status.seq.unwrap_or(0).saturating_sub(last))
    }
}
