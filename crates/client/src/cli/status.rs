//! `floodwatch status`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use floodwatch_model::names::{RegionName, list};
use floodwatch_model::status::{RegionStatus, Status, Statuses};
use tokio::time::timeout;

use super::{ClusterArgs, colour, write_json_line};
use crate::{clock, table};

/// The table is printed without the attacks rather than late.
const ATTACKS_TIMEOUT: Duration = Duration::from_secs(1);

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
    let board = client.board().await?;
    let now = clock::now();
    let regions = chosen(board.statuses(now), |status| &status.region, &args.regions)?;
    let code = exit_code(&regions);
    if args.json {
        write_json_line(
            &mut io::stdout(),
            &Statuses { regions, now_ms: now.wall, ledger: board.ledger().cloned(), ..Statuses::default() },
        )?;
    } else {
        let mut open = Vec::new();
        if regions.iter().any(|region| region.alarm_open == Some(true))
            && let Ok(Ok(page)) = timeout(ATTACKS_TIMEOUT, client.open_attacks()).await
        {
            open = page.attacks;
        }
        write!(io::stdout(), "{}", table::regions(&board, regions, &open, colour()))?;
    }
    Ok(ExitCode::from(code))
}

/// Those of the regions named, or all of them if none is.
pub(super) fn chosen<T>(
    mut all: Vec<T>,
    region: fn(&T) -> &RegionName,
    names: &[RegionName],
) -> anyhow::Result<Vec<T>> {
    for name in names {
        let regions = || all.iter().map(region);
        ensure!(regions().any(|it| it == name), "no region is named {name}; there are {}", list(regions()));
    }
    all.retain(|it| names.is_empty() || names.contains(region(it)));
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
