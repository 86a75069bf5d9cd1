//! `floodwatch maintenance`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use floodwatch_config::VantageIds;
use floodwatch_model::time::UnixMs;
use serde::Deserialize;
use serde_json::{Value, json};

use super::admin::in_turn;
use super::orders::seconds;
use super::{ClusterArgs, write_json_line};
use crate::{table, words};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take routers out of service, or set how much longer they stay out
    Start {
        /// Numbers and ranges, such as 1-6,9
        vantages: VantageIds,
        /// Such as 90s, 30m, 2h or 7d. Then they count again
        #[arg(long = "for", value_name = "TIME", default_value = "4h", value_parser = seconds)]
        for_s: u32,
        /// Why, in a line
        #[arg(long, value_name = "TEXT")]
        note: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Bring them back now
    End {
        /// Numbers and ranges, such as 1-6,9
        vantages: VantageIds,
        #[command(flatten)]
        common: Common,
    },
    /// List those that are out
    List(Common),
}

#[derive(clap::Args)]
pub struct Common {
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Deserialize)]
struct Page {
    windows: Vec<Window>,
}

#[derive(Deserialize)]
struct Window {
    vantages: VantageIds,
    until_ms: UnixMs,
    by: String,
    note: Option<String>,
}

pub async fn run(command: Command) -> Result<()> {
    let (change, common) = match command {
        Command::Start { vantages, for_s, note, common } => {
            (Some(json!({"vantages": vantages, "for_s": for_s, "note": note})), common)
        }
        Command::End { vantages, common } => (Some(json!({"vantages": vantages, "for_s": 0})), common),
        Command::List(common) => (None, common),
    };
    let client = common.cluster.client()?;
    let send = async |server| {
        Ok(client.change(server, "/v1/admin/maintenance", |it| it.json(&change).timeout(PATIENCE)).await?)
    };
    let answer: Value = match change {
        Some(_) => in_turn(&client, send).await?.1,
        None => client.fetch("/v1/maintenance").await?,
    };
    if common.json {
        return Ok(write_json_line(&mut io::stdout(), &answer)?);
    }
    let Page { windows } = serde_json::from_value(answer)?;
    if windows.is_empty() {
        return Ok(writeln!(io::stdout(), "no vantage is in maintenance")?);
    }
    let row = |Window { vantages, until_ms, by, note }| {
        [vantages.to_string(), format!("{:.0}", words::timestamp(until_ms)), by, note.unwrap_or_default()]
    };
    Ok(write!(
        io::stdout(),
        "{}",
        table::columns(["VANTAGES", "OUT UNTIL", "BY", "NOTE"], windows.into_iter().map(row))
    )?)
}
