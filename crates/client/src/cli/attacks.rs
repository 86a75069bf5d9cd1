//! `floodwatch attacks`.

use std::collections::BTreeSet;
use std::io::{self, Write};

use floodwatch_model::attack::{Attack, AttackId, AttackPage};
use floodwatch_model::names::list;
use floodwatch_model::status::VantagePage;
use futures_util::future::join_all;
use serde_json::Value;

use super::{ClusterArgs, write_json_line};
use crate::table::{self, Names};
use crate::{Client, clock, words};

#[derive(clap::Args)]
#[group(id = "attacks")]
pub struct Args {
    /// Only this attack, with each entrance's share
    #[arg(conflicts_with_all = ["all", "limit", "before"])]
    id: Option<AttackId>,
    /// Those that have ended too
    #[arg(long)]
    all: bool,
    /// At most this many, newest first
    #[arg(long, value_name = "N")]
    limit: Option<u32>,
    /// Only those that are older than this one
    #[arg(long, value_name = "ID")]
    before: Option<AttackId>,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.client()?;
    let answer: Value = client.fetch(&args.path()).await?;
    if args.json {
        return Ok(write_json_line(&mut io::stdout(), &answer)?);
    }
    let (attacks, next) = match args.id {
        Some(_) => (vec![serde_json::from_value(answer)?], None),
        None => serde_json::from_value(answer).map(|page: AttackPage| (page.attacks, page.next))?,
    };
    let (names, mut out) = (names(&client, &attacks).await, io::stdout());
    write!(out, "{}", table::attacks(&attacks, &names, clock::now().wall))?;
    if let (Some(_), [attack]) = (&args.id, &attacks[..]) {
        write!(out, "\n{}", details(attack, &names))?;
    }
    next.map_or(Ok(()), |next| Ok(writeln!(out, "There are older ones: add --before {next}")?))
}

impl Args {
    fn path(&self) -> String {
        if let Some(id) = &self.id {
            return format!("/v1/attacks/{id}");
        }
        let parameters = [
            (!self.all).then(|| "open=true".into()),
            self.limit.map(|limit| format!("limit={limit}")),
            self.before.as_ref().map(|id| format!("before={id}")),
        ];
        format!("/v1/attacks?{}", parameters.into_iter().flatten().collect::<Vec<String>>().join("&"))
    }
}

/// Those of the attacks' regions. A router whose name cannot be had is shown by its number.
pub(super) async fn names(client: &Client, attacks: &[Attack]) -> Names {
    let regions: BTreeSet<_> = attacks.iter().map(|attack| &attack.region).collect();
    let ask = async |region| client.fetch::<VantagePage>(&format!("/v1/vantages?region={region}")).await;
    let lists = join_all(regions.into_iter().map(ask)).await.into_iter().flatten();
    lists.flat_map(|list| list.vantages).filter_map(|row| Some((row.vantage, row.name?.into()))).collect()
}

fn details(attack: &Attack, names: &Names) -> String {
    let ports = if attack.source_ports.is_empty() { "any".into() } else { list(&attack.source_ports) };
    let rate = |vantage| attack.entrance_rates.iter().find(|entrance| entrance.vantage == vantage);
    let row = |&vantage| {
        let size = rate(vantage).map_or("-".into(), |rate| words::size(rate.pps, rate.bps));
        [table::name(names, vantage), vantage.to_string(), size]
    };
    let entrances = table::columns(["ENTRANCE", "VANTAGE", "NOW"], attack.entrances.iter().map(row));
    format!("Confirmed by: {}. Source ports: {ports}.\n\n{entrances}", words::word(&attack.basis))
}
