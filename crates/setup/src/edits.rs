//! Rows that the API adds and removes. They are read by the same rules as the rows of a CSV file.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::Tables;
use floodwatch_model::groups::{ListingError, PrefixList, Terms};
use floodwatch_model::names::{VantageId, list};
use floodwatch_model::topology::Topology;
use floodwatch_tables::Patch;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::roster::{self, Router};
use crate::table::Column;
use crate::{prefixes, table};

/// The body of a request.
#[derive(Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EditRequest {
    /// Objects with the table's columns as keys. A row replaces any that has its prefix or number.
    #[serde(default)]
    pub add: Vec<Value>,
    /// Prefixes, or routers' numbers.
    #[serde(default)]
    pub remove: Vec<Value>,
}

pub enum Edit {
    Prefixes(Patch<Terms>),
    Routers(BTreeMap<VantageId, Option<Router>>),
}

impl Edit {
    pub fn of_prefixes(request: &EditRequest) -> Result<Self> {
        let added = prefixes::of_rows("added row", &rows(&request.add, &prefixes::COLUMNS)?)?;
        let removed = keys(&request.remove, removed_prefix, |&net| added.get(net).is_some())?;
        let added = added.iter().map(|row| (row.net, Some(row.value.clone())));
        Ok(Self::Prefixes(added.chain(removed.into_iter().map(|net| (net, None))).collect()))
    }

    pub fn of_routers(request: &EditRequest) -> Result<Self> {
        let added = roster::of_rows("added row", &rows(&request.add, &roster::COLUMNS)?)?;
        let mut edits: BTreeMap<_, _> = added.into_iter().map(|it| (it.entry.vantage, Some(it))).collect();
        let removed = keys(&request.remove, roster::vantage, |vantage| edits.contains_key(vantage))?;
        edits.extend(removed.into_iter().map(|vantage| (vantage, None)));
        Ok(Self::Routers(edits))
    }

    /// `topology` is that of `tables`. It fails unless the result is a valid cluster.
    pub fn apply(&self, tables: &Tables, topology: &Topology) -> Result<(Tables, Topology)> {
        let patched = match self {
            Self::Prefixes(patch) => tables.with_prefixes(PrefixList(tables.prefixes.patched(patch))),
            Self::Routers(_) => tables.clone(),
        };
        if let Self::Prefixes(_) = self
            && let Some(topology) = topology.with_prefixes(&patched.prefixes)
        {
            return Ok((patched, topology));
        }
        let mut file = patched.to_file();
        if let Self::Routers(edits) = self {
            roster::edit(&mut file, edits.clone())?;
        }
        let topology = roster::settle(&[topology], &mut file)?;
        Ok((Tables::new(file)?, topology))
    }
}

impl EditRequest {
    /// Adds the rows of a prefix list in CSV, and returns the columns that were not read.
    pub fn of_prefix_file(text: &str, is_router: impl Fn(VantageId) -> bool) -> Result<(Self, Vec<String>)> {
        let table = prefixes::read_table(text, is_router)?;
        prefixes::of_rows("line", &table.rows)?;
        Ok(Self::adding(table, &prefixes::COLUMNS))
    }

    pub fn of_roster_file(text: &str) -> Result<(Self, Vec<String>)> {
        let table = roster::read_table(text)?;
        roster::of_rows("line", &table.rows)?;
        Ok(Self::adding(table, &roster::COLUMNS))
    }

    fn adding<const N: usize>(table: table::Table<N>, columns: &[Column; N]) -> (Self, Vec<String>) {
        let object = |row: table::Row<N>| {
            let fields = columns.iter().map(|column| column.name).zip(row.fields);
            Value::from_iter(fields.filter(|(_, field)| !field.is_empty()))
        };
        (Self { add: table.rows.into_iter().map(object).collect(), remove: Vec::new() }, table.ignored)
    }
}

pub(crate) fn rows<const N: usize>(objects: &[Value], columns: &[Column; N]) -> Result<Vec<table::Row<N>>> {
    let row = |(line, object)| {
        let fields = fields(object, columns).with_context(|| format!("added row {line}"))?;
        Ok(table::Row { line, fields })
    };
    (1..).zip(objects).map(row).collect()
}

fn fields<const N: usize>(object: &Value, columns: &[Column; N]) -> Result<[String; N]> {
    let names = || list(columns.iter().map(|column| column.name));
    let object =
        object.as_object().with_context(|| format!("write an object with some of the keys {}", names()))?;
    let mut fields = [const { String::new() }; N];
    for (key, value) in object {
        let place = columns.iter().position(|column| column.name == key);
        let place = place.with_context(|| format!("there is no column {key:?}: use {}", names()))?;
        fields[place] = field(value).with_context(|| key.clone())?;
    }
    Ok(fields)
}

/// A list becomes its items with spaces between them, as in a spreadsheet's cell.
pub(crate) fn field(value: &Value) -> Result<String> {
    Ok(match value {
        Value::Null => String::new(),
        Value::String(text) => text.trim().into(),
        Value::Bool(_) | Value::Number(_) => value.to_string(),
        Value::Array(items) if !items.iter().any(Value::is_array) => {
            items.iter().map(field).collect::<Result<Vec<_>>>()?.join(" ")
        }
        _ => bail!("write a string, a number or a plain list"),
    })
}

fn removed_prefix(field: &str) -> Result<IpNet> {
    let net = prefixes::net(field)?;
    ensure!(net == net.trunc(), ListingError::HostBits(net));
    Ok(net)
}

fn keys<K: Display>(
    values: &[Value],
    read: fn(&str) -> Result<K>,
    is_added: impl Fn(&K) -> bool,
) -> Result<Vec<K>> {
    let key = |value| {
        let key = read(&field(value)?)?;
        ensure!(!is_added(&key), "{key} is both added and removed: to replace its row, only add it");
        Ok(key)
    };
    (1..).zip(values).map(|(row, value)| key(value).with_context(|| format!("removed row {row}"))).collect()
}
