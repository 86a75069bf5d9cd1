//! `floodwatch prefixes` and `floodwatch routers`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_model::listed::Edited;
use floodwatch_model::names::VantageId;
use floodwatch_model::status::VantagePage;
use floodwatch_setup::{EditRequest, import};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::admin::in_turn;
use super::{ClusterArgs, write_json_line};
use crate::words::printable;

const PAGE_ROWS: usize = 10_000;
/// A server takes 8 MiB of rows in one request. A hub's copy for a zone may be longer than the request.
const REQUEST_BYTES: usize = 6 << 20;
const CSV: &str = "text/csv";
const JSON: &str = "application/json";

#[derive(clap::Subcommand)]
pub enum PrefixCommand {
    #[command(flatten)]
    Edit(EditCommand),
    /// Print the prefix list in force
    List {
        /// Only this customer's prefixes
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// One JSON object a line
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
}

#[derive(clap::Subcommand)]
pub enum EditCommand {
    /// Add rows, or replace those that are listed already
    Add {
        /// The row's prefix, or its router's number
        #[arg(required_unless_present = "file")]
        key: Option<String>,
        /// Its other columns, as in the CSV file
        #[arg(value_name = "COLUMN=VALUE", value_parser = column)]
        columns: Vec<(String, String)>,
        /// Take the rows from a CSV file, such as `init` reads
        #[arg(long, value_name = "FILE", conflicts_with = "key")]
        file: Option<PathBuf>,
        /// Even if a row that is listed already loses the columns that are left out
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Remove rows
    Remove {
        /// Their prefixes, or their routers' numbers
        #[arg(required = true)]
        keys: Vec<String>,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
pub struct Options {
    /// Say what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub struct Table {
    path: &'static str,
    key_column: &'static str,
    read_file: ReadFile,
}

/// Gives the request that adds a CSV file's rows, and the columns that were not read. The routers' numbers tell the rest
/// of an unquoted guard from a rate.
type ReadFile = fn(&str, &BTreeSet<VantageId>) -> Result<(EditRequest, Vec<String>)>;

const PREFIXES: Table = Table {
    path: "/v1/admin/prefixes",
    key_column: "prefix",
    read_file: |text, routers| EditRequest::of_prefix_file(text, |it| routers.contains(&it)),
};
pub const ROUTERS: Table = Table {
    path: "/v1/admin/routers",
    key_column: "vantage",
    read_file: |text, _| EditRequest::of_roster_file(text),
};

fn column(text: &str) -> Result<(String, String)> {
    let (name, value) =
        text.split_once('=').context("write a column and its value, such as customer=acme")?;
    Ok((name.into(), value.into()))
}

pub async fn prefixes(command: PrefixCommand) -> Result<()> {
    match command {
        PrefixCommand::Edit(command) => edit(&PREFIXES, command).await,
        PrefixCommand::List { customer, json, cluster } => list(customer, json, &cluster).await,
    }
}

pub async fn edit(table: &Table, command: EditCommand) -> Result<()> {
    let replace = matches!(command, EditCommand::Add { replace: true, .. });
    let removes_several = matches!(&command, EditCommand::Remove { keys, .. } if keys.len() > 1);
    let json = |request: EditRequest| serde_json::to_string(&request).map(|json| (JSON, vec![json]));
    let ((kind, bodies), Options { dry_run, cluster }) = match command {
        EditCommand::Add { file: Some(file), options, .. } => {
            (file_requests(table, &file, &options.cluster).await?, options)
        }
        EditCommand::Add { key, columns, options, .. } => {
            let mut row = Map::new();
            for (name, value) in columns.into_iter().chain(key.map(|key| (table.key_column.into(), key))) {
                ensure!(!row.contains_key(&name), "{name} is given twice: for several rows, use --file");
                row.insert(name, value.into());
            }
            (json(EditRequest { add: vec![row.into()], remove: Vec::new() })?, options)
        }
        EditCommand::Remove { keys, options } => (
            json(EditRequest { add: Vec::new(), remove: keys.into_iter().map(Value::from).collect() })?,
            options,
        ),
    };
    let (client, mut out) = (cluster.client()?, io::stdout());
    let send = async |body: &String, dry_run: bool| {
        let path = format!("{}?dry_run={dry_run}&replace={replace}", table.path);
        let fill = |request: RequestBuilder| request.header(CONTENT_TYPE, kind).body(body.clone());
        let post = async |server| match dry_run {
            true => Ok(client.patiently(server, fill(client.request(server, Method::POST, &path))).await?),
            false => Ok(client.change(server, &path, fill).await?),
        };
        in_turn::<Edited>(&client, post).await
    };
    // If the check fails, as it does while a zone is cut off, the request itself says why.
    if removes_several && let Ok((_, plan)) = send(&bodies[0], true).await {
        ensure_whole_rows(&plan.not_removed, "Nothing was changed")?;
    }
    // One bad row refuses the whole file.
    for body in bodies.iter().skip(1).filter(|_| !dry_run) {
        send(body, true).await?;
    }
    let (mut version, mut is_unchanged) = (0, true);
    for (sent, body) in bodies.iter().enumerate() {
        let (_, edited) = send(body, dry_run).await.inspect_err(|_| {
            if sent > 0 && !dry_run {
                eprintln!(
                    "warning: {sent} of the file's {} parts are in force. It is safe to repeat",
                    bodies.len()
                );
            }
        })?;
        (version, is_unchanged) = (edited.version, is_unchanged && edited.changes.is_empty());
        for change in &edited.changes {
            writeln!(out, "version {version} {}", printable(change))?;
        }
        ensure_whole_rows(&edited.not_removed, "If it had a row, that is gone")?;
    }
    Ok(match (is_unchanged, dry_run) {
        (true, _) => writeln!(out, "version {version} says so already; nothing was changed"),
        (false, true) => writeln!(out, "that can be done; nothing was changed"),
        (false, false) => writeln!(out, "version {version} is in force"),
    }?)
}

/// Their content type and bodies. A file that fits one request goes as it is, so the server's errors name its lines.
async fn file_requests(
    table: &Table,
    file: &Path,
    cluster: &ClusterArgs,
) -> Result<(&'static str, Vec<String>)> {
    if !file.metadata().is_ok_and(|it| it.len() > REQUEST_BYTES as u64) {
        let check = |text: &str| Ok((text.to_owned(), (table.read_file)(text, &BTreeSet::new())?.1));
        return Ok((CSV, vec![import(file, check)?]));
    }
    let VantagePage { vantages, .. } = cluster.client()?.fetch("/v1/vantages").await?;
    let routers = vantages.iter().map(|status| status.vantage).collect();
    let request = import(file, |text| (table.read_file)(text, &routers))?;
    Ok((JSON, request.split(table.key_column, REQUEST_BYTES)))
}

fn ensure_whole_rows(parts: &[String], outcome: &str) -> Result<()> {
    ensure!(
        parts.is_empty(),
        "{}. {outcome}. To leave it unwatched, add the parts that should stay, and remove the wider row",
        printable(&parts.join("; "))
    );
    Ok(())
}

async fn list(customer: Option<String>, json: bool, cluster: &ClusterArgs) -> Result<()> {
    #[derive(Deserialize)]
    struct Page {
        prefixes: Vec<Map<String, Value>>,
        next: Option<String>,
        #[serde(default)]
        incomplete: bool,
    }
    let (client, mut out, mut from) = (cluster.client()?, io::BufWriter::new(io::stdout()), None);
    let mut may_be_old = false;
    loop {
        let query = [("limit", Some(PAGE_ROWS.to_string())), ("customer", customer.clone()), ("from", from)];
        let given = query.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
        let path = format!("/v1/prefixes?{query}");
        let Page { prefixes, next, incomplete } =
            client.fetch_current(&path, |page: &Page| page.incomplete && !may_be_old).await?;
        if incomplete && !std::mem::replace(&mut may_be_old, true) {
            eprintln!("warning: no server can vouch that this list is in force everywhere");
        }
        for row in prefixes {
            if json { write_json_line(&mut out, &row) } else { write_row(&mut out, row) }?;
        }
        from = next;
        if from.is_none() {
            return Ok(out.flush()?);
        }
    }
}

fn write_row(out: &mut impl Write, mut row: Map<String, Value>) -> io::Result<()> {
    let prefix = row.remove("prefix").unwrap_or_default();
    let columns = row.iter().filter(|(_, value)| !value.is_null());
    let columns: String = columns.map(|(name, value)| format!(" {name}={value}")).collect();
    writeln!(out, "{}", printable(&format!("{}{columns}", prefix.as_str().unwrap_or_default())))
}
