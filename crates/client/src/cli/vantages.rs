//! `floodwatch vantages`.

use std::io::{self, Write};

use floodwatch_model::names::RegionName;
use floodwatch_model::status::{VantagePage, VantageStatus};
use serde_json::Value;

use super::{ClusterArgs, write_json_line};
use crate::{table, words};

#[derive(clap::Args)]
#[group(id = "vantages")]
pub struct Args {
    /// Only this region's
    #[arg(long, value_name = "NAME")]
    region: Option<RegionName>,
    /// Only those that are suspect, or neither calm nor a witness
    #[arg(long)]
    trouble: bool,
    /// Only those that have shown an unconfirmed flood in the last 24 hours. With --trouble, both kinds
    #[arg(long)]
    unconfirmed: bool,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let parameters = [
        args.region.map(|region| format!("region={region}")),
        args.trouble.then(|| "trouble=true".into()),
        args.unconfirmed.then(|| "unconfirmed=true".into()),
    ];
    let query = parameters.into_iter().flatten().collect::<Vec<_>>().join("&");
    // The client itself compares the hubs' answers, and names the zones that they have `missed`.
    let may_be_old = |page: &Value| page["incomplete"] == true && page["missed"].is_null();
    let answer = args.cluster.client()?.fetch_current(&format!("/v1/vantages?{query}"), may_be_old).await?;
    if may_be_old(&answer) {
        eprintln!("warning: no server with a quorum has answered, so this roster may be old");
    }
    if args.json {
        return Ok(write_json_line(&mut io::stdout(), &answer)?);
    }
    let VantagePage { vantages, .. } = serde_json::from_value(answer)?;
    let row = |row: VantageStatus| {
        let until = row.maintenance_until_ms.map(|until| format!("until {:.0}", words::timestamp(until)));
        let floods = (row.unconfirmed > 0)
            .then(|| words::count(row.unconfirmed as usize, "unconfirmed flood") + " in 24 h");
        let why = until.or(row.reason.map(|why| why.words().1.into()));
        [
            row.vantage.to_string(),
            row.name.as_deref().unwrap_or("-").into(),
            row.agent.or(row.exporter).map_or("-".into(), |address| address.to_string()),
            row.cell.to_string(),
            words::word(&row.state) + if row.suspect { ", suspect" } else { "" },
            Vec::from_iter(why.into_iter().chain(floods)).join("; "),
        ]
    };
    Ok(write!(
        io::stdout(),
        "{}",
        table::columns(["VANTAGE", "NAME", "ADDRESS", "CELL", "STATE", "WHY"], vantages.into_iter().map(row))
    )?)
}
