//! Plays datagrams that another generator made, in the form that `routers dump` writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_model::groups::{Listing, PrefixList, Tolerance};
use floodwatch_model::names::{CellName, RegionName, VantageId};
use floodwatch_model::topology::DEFAULT_TOLERATED_LIARS;
use floodwatch_rig::spans::Span;
use floodwatch_rig::{Cluster, Deployment, Fault, Machines, Placement, Plot};
use ipnet::IpNet;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

#[derive(clap::Args)]
pub struct Options {
    /// It holds roster.csv, prefixes.csv and sflow, which may be a named pipe
    dir: PathBuf,
    #[arg(long, default_value_t = DEFAULT_TOLERATED_LIARS)]
    tolerated_liars: f64,
    #[arg(long)]
    max_liars: Option<u32>,
    /// A process that is down for a time, as in server,0,40.5,42 or collector,1,50,51.5
    #[arg(long, value_parser = kill)]
    kill: Vec<(Span, Fault)>,
    /// For what the daemons draw
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Deserialize)]
struct RouterRow {
    vantage: u32,
    region: RegionName,
    cell: CellName,
    exporter: IpAddr,
    collectors: String,
}

#[derive(Deserialize)]
struct PrefixRow {
    prefix: IpNet,
    customer: String,
    vantages: String,
}

fn kill(text: &str) -> Result<(Span, Fault)> {
    let [role, place, from_s, until_s] = text.split(',').collect::<Vec<_>>()[..] else {
        bail!("it needs four fields")
    };
    let place: usize = place.parse()?;
    let machines = match role {
        "server" => Machines::Servers,
        "collector" => Machines::Collectors,
        _ => bail!("{role} is neither server nor collector"),
    };
    Ok((from_s.parse()?..until_s.parse()?, Fault::Kill(machines(place..place.saturating_add(1)))))
}

pub fn run(options: &Options) -> Result<()> {
    // A pipe opens only once its writer has written the other files.
    let path = options.dir.join("sflow");
    let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut input, deployment) = (BufReader::with_capacity(1 << 20, file), deployment(options)?);
    let places: BTreeMap<_, _> = deployment.routers.iter().map(|router| router.vantage.0).zip(0..).collect();
    let plot = Plot { faults: options.kill.clone(), changes: Vec::new() };
    let mut cluster = Cluster::new(deployment, plot, 0.0, options.seed).checked_every(crate::CHECKED_EVERY);
    let mut bytes = Vec::new();
    while !input.fill_buf()?.is_empty() {
        let at_s = f64::from_le_bytes(field(&mut input)?);
        let (vantage, len) = (u32::from_le_bytes(field(&mut input)?), u32::from_le_bytes(field(&mut input)?));
        ensure!((0.0..1e7).contains(&at_s) && len <= u16::MAX.into(), "{} is no dump", path.display());
        let router =
            *places.get(&vantage).with_context(|| format!("vantage {vantage} is not on the roster"))?;
        bytes.resize(len as usize, 0);
        input.read_exact(&mut bytes).context("the dump is cut short")?;
        cluster.on_datagram(at_s, router, &bytes);
    }
    let (history, _) = cluster.finish();
    let line = json!({
        "verdicts": history.verdicts, "unconfirmed": history.unconfirmed,
        "clear": history.clear, "attack": history.alarmed, "broken": history.broken,
    });
    println!("{line}");
    Ok(())
}

fn field<const N: usize>(input: &mut impl Read) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).context("the dump is cut short")?;
    Ok(bytes)
}

fn rows<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let read = || csv::Reader::from_path(path)?.deserialize().collect::<Result<_, _>>();
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// Collectors are numbered in the order of their addresses.
fn deployment(options: &Options) -> Result<Deployment> {
    let routers: Vec<RouterRow> = rows(&options.dir.join("roster.csv"))?;
    let addresses: BTreeSet<_> = routers.iter().flat_map(|row| row.collectors.split_whitespace()).collect();
    let placement = |row: &RouterRow| Placement {
        vantage: VantageId(row.vantage),
        region: row.region.clone(),
        cell: row.cell.clone(),
        exporter: row.exporter,
        export: Default::default(),
        collectors: row.collectors.split_whitespace().map(|own| addresses.range(..own).count()).collect(),
    };
    let listing = |row: PrefixRow| {
        let guard =
            row.vantages.split_whitespace().map(|it| it.parse().map(VantageId)).collect::<Result<_, _>>()?;
        Ok(Listing {
            net: row.prefix,
            customer: Some(row.customer.into()),
            guards: vec![guard],
            ..Listing::default()
        })
    };
    let listings =
        rows(&options.dir.join("prefixes.csv"))?.into_iter().map(listing).collect::<Result<_>>()?;
    let deployment = Deployment {
        routers: routers.iter().map(placement).collect(),
        collectors: addresses.len(),
        servers: 3,
        members: 3,
        tolerance: Tolerance { share: options.tolerated_liars, most: options.max_liars },
        prefixes: PrefixList::new(listings)?.into(),
        tunnel_ends: Vec::new(),
        expected: Vec::new(),
        rtt_ms: 0.0,
        lockstep: None,
        shards: 1,
        pages_per_router_s: None,
    };
    deployment.topology(1)?;
    Ok(deployment)
}
