//! `floodwatch status`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use futures_util::future::join_all;
use tokio::time::timeout;

use super::{ClusterArgs, colour, write_json_line};
use crate::{Board, Client, clock, table};

/// The table is printed without an alarm's evidence rather than late.
const EVIDENCE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[group(id = "status")]
pub struct Args {
    /// Only these regions
    regions: Vec<RegionName>,
    /// Print one JSON object, shaped like the API's
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = args.cluster.client()?;
    let mut board = client.board().await?;
    let now = clock::now();
    let regions = chosen(board.statuses(now), &args.regions)?;
    let code = exit_code(&regions);
    if args.json {
        write_json_line(&mut io::stdout(), &Statuses { regions, now_ms: now.wall, ledger: None })?;
    } else {
        add_evidence(&client, &regions, &mut board).await;
        write!(io::stdout(), "{}", table::render_some(&board, regions, colour()))?;
    }
    Ok(ExitCode::from(code))
}

/// The statuses of the regions named, or all of them if none is.
pub(super) fn chosen(mut all: Vec<RegionStatus>, names: &[RegionName]) -> anyhow::Result<Vec<RegionStatus>> {
    for name in names {
        ensure!(
            all.iter().any(|status| status.region == *name),
            "no region is named {name}; there are {}",
            list(all.iter().map(|status| &status.region))
        );
    }
    all.retain(|status| names.is_empty() || names.contains(&status.region));
    Ok(all)
}

fn exit_code(regions: &[RegionStatus]) -> u8 {
    if regions.iter().any(|region| region.alarm_open == Some(true)) {
        1
    } else if regions.is_empty() || regions.iter().any(|region| region.status != Status::Clear) {
        3
    } else {
        0
    }
}

async fn add_evidence(client: &Client, regions: &[RegionStatus], board: &mut Board) {
    let reads = regions.iter().filter(|status| status.alarm_open == Some(true)).map(|status| async {
        let page = client.verdicts(&status.region, status.seq?.checked_sub(1)?);
        timeout(EVIDENCE_TIMEOUT, page).await.ok()?.ok()?.into_iter().next()
    });
    for verdict in join_all(reads).await.into_iter().flatten() {
        board.on_verdict(&verdict);
    }
}
