//! `floodwatch unconfirmed`.

use std::io::{self, Write};
use std::num::NonZeroUsize;

use anyhow::ensure;
use floodwatch_model::unconfirmed::{MoreUnconfirmed, UnconfirmedFlood, UnconfirmedPage};

use super::attacks::{Search, names};
use super::{ClusterArgs, write_json_line};
use crate::{Client, clock, table, words};

const OPEN_PER_ROUTER: &str = "3";

#[derive(clap::Args)]
#[group(id = "unconfirmed")]
pub struct Args {
    #[command(flatten)]
    search: Search,
    /// Search for those that the router with this number has shown
    #[arg(long, value_name = "NUMBER")]
    vantage: Option<u32>,
    /// Only those that are not over: each router's three largest, and a count of its others. With --vantage, all
    #[arg(long)]
    open: bool,
    /// At most this many, newest first
    #[arg(long, value_name = "N", default_value = "100")]
    limit: NonZeroUsize,
    /// Print the API's answer
    #[arg(long)]
    json: bool,
    /// With --json, also list the rises on a few links, whose victim is null
    #[arg(long)]
    links: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (client, mut out) = (args.cluster.client()?, io::stdout());
    let page = args.list(&client).await?;
    if args.json {
        return Ok(write_json_line(&mut out, &page)?);
    }
    let regions =
        page.unconfirmed.iter().map(|own| &own.region).chain(page.more.iter().map(|own| &own.region));
    let names = names(&client, regions.cloned().collect()).await;
    let row = |flood: &UnconfirmedFlood| {
        let lasted = words::age(flood.ended_ms.unwrap_or(clock::now().wall).since(flood.began_ms));
        [
            words::victim(flood.victim),
            flood.customer.as_deref().unwrap_or("-").into(),
            words::mix(&flood.vectors),
            flood.region.to_string(),
            words::size(flood.peak_reported_pps, flood.peak_reported_bps),
            format!("{:.0}", table::timestamp(flood.began_ms)),
            if flood.ended_ms.is_some() { lasted } else { lasted + " so far" },
            table::entrances(&names, &flood.entrances, flood.entrances.len()),
        ]
    };
    let heading = ["VICTIM", "CUSTOMER", "VECTORS", "REGION", "REPORTED PEAK", "BEGAN", "FOR", "SHOWN BY"];
    write!(out, "{}", table::columns(heading, page.unconfirmed.iter().map(row)))?;
    for MoreUnconfirmed { vantage, floods, peak_reported_bps, .. } in &page.more {
        let (name, floods) = (table::name(&names, *vantage), words::count(*floods, "more flood"));
        let size = words::bit_rate(*peak_reported_bps);
        writeln!(out, "{name} shows {floods}, of up to {size} in all: add --vantage {vantage}")?;
    }
    if page.next.is_some() {
        writeln!(out, "There are older ones: raise --limit, or give --until")?;
    }
    Ok(())
}

impl Args {
    /// Joins the server's pages.
    async fn list(&self, client: &Client) -> anyhow::Result<UnconfirmedPage> {
        let mut all = UnconfirmedPage::default();
        loop {
            let query = form_urlencoded::Serializer::new(String::new())
                .extend_pairs(self.search.parameters())
                .extend_pairs(self.vantage.map(|number| ("vantage", number.to_string())))
                .extend_pairs(all.next.as_ref().map(|next| ("before", next)))
                .extend_pairs((self.links || !self.json).then_some(("links", "true")))
                .extend_pairs(self.open.then_some(("open", "true")))
                .extend_pairs(
                    (self.open && self.vantage.is_none()).then_some(("per_router", OPEN_PER_ROUTER)),
                )
                .append_pair("limit", &(self.limit.get() - all.unconfirmed.len()).to_string())
                .finish();
            let page: UnconfirmedPage = client.fetch(&format!("/v1/unconfirmed?{query}")).await?;
            ensure!(page.next.is_none() || page.next != all.next, "the server's pages do not go on");
            all.unconfirmed.extend(page.unconfirmed);
            (all.next, all.more) = (page.next, page.more);
            if all.next.is_none() || all.unconfirmed.len() >= self.limit.get() {
                return Ok(all);
            }
        }
    }
}
