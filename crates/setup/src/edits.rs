//! Rows that the API adds and removes. They are read by the same rules as the rows of a CSV file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{Rows, Tables, Writes};
use floodwatch_model::expected::{ExpectationKey, MOST_EXPECTATIONS, NewExpectation};
use floodwatch_model::groups::{ListingError, PrefixList, Terms};
use floodwatch_model::names::{VantageId, list};
use floodwatch_model::topology::Topology;
use floodwatch_tables::Patch;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::changes::some_of;
use crate::merge::by_vantage;
use crate::roster::{self, Router};
use crate::table::Column;
use crate::{prefixes, table};

/// The body of a request.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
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
    Prefixes(Patch<Terms>, Stated<IpNet>),
    Routers(BTreeMap<VantageId, Option<Router>>, Stated<VantageId>),
    Expected(BTreeMap<ExpectationKey, Option<NewExpectation>>),
}

/// The columns that rows give, of those in which a value can mean the same as none, as `exempt=no` does.
type Stated<K> = BTreeSet<(K, &'static str)>;

fn stated<K: Ord>(rows: &[Value], columns: &[&'static str], key: impl Fn(&Value) -> Result<K>) -> Stated<K> {
    let fields = rows.iter().flat_map(|row| columns.iter().map(move |&column| (row, column)));
    let given =
        fields.filter(|&(row, it)| row[it].is_array() || field(&row[it]).is_ok_and(|it| !it.is_empty()));
    given.filter_map(|(row, column)| Some((key(row).ok()?, column))).collect()
}

impl Edit {
    pub fn of_prefixes(request: &EditRequest) -> Result<Self> {
        let added = prefixes::of_rows("added row", &rows(&request.add, &prefixes::COLUMNS)?)?;
        let removed = keys(&request.remove, removed_prefix, |&net| added.get(net).is_some())?;
        let added = added.iter().map(|row| (row.net, Some(row.value.clone())));
        let stated =
            stated(&request.add, &["exempt", "vantages"], |row| prefixes::net(&field(&row["prefix"])?));
        Ok(Self::Prefixes(added.chain(removed.into_iter().map(|net| (net, None))).collect(), stated))
    }

    pub fn of_routers(request: &EditRequest) -> Result<Self> {
        let added = roster::of_rows("added row", &rows(&request.add, &roster::COLUMNS)?)?;
        let mut edits: BTreeMap<_, _> = added.into_iter().map(|it| (it.entry.vantage, Some(it))).collect();
        let removed = keys(&request.remove, roster::vantage, |vantage| edits.contains_key(vantage))?;
        edits.extend(removed.into_iter().map(|vantage| (vantage, None)));
        Ok(Self::Routers(
            edits,
            stated(&request.add, &["cell", "overrule", "vrfs"], |row| {
                roster::vantage(&field(&row["vantage"])?)
            }),
        ))
    }

    pub fn of_expectations(request: &EditRequest) -> Result<Self> {
        let count = request.add.len() + request.remove.len();
        ensure!(count <= 2 * MOST_EXPECTATIONS, "a request may name {} rows at most", 2 * MOST_EXPECTATIONS);
        let added = (1..).zip(&request.add).map(|(line, row)| {
            let row = NewExpectation::deserialize(row).with_context(|| format!("added row {line}"))?;
            row.check().map_err(anyhow::Error::msg)?;
            Ok((row.key(), Some(row)))
        });
        let removed = (1..).zip(&request.remove).map(|(line, key)| {
            Ok((ExpectationKey::deserialize(key).with_context(|| format!("removed row {line}"))?, None))
        });
        let rows: BTreeMap<_, _> = added.chain(removed).collect::<Result<_>>()?;
        ensure!(rows.len() == count, "the request names one row twice");
        Ok(Self::Expected(rows))
    }

    /// Those that it names, whether or not it alters them.
    pub fn rows(&self) -> Rows {
        match self {
            Self::Prefixes(patch, _) => {
                Rows { prefixes: patch.edits().iter().map(|(net, _)| *net).collect(), ..Rows::default() }
            }
            Self::Routers(edits, _) => Rows { routers: edits.keys().copied().collect(), ..Rows::default() },
            Self::Expected(rows) => Rows { expected: rows.keys().copied().collect(), ..Rows::default() },
        }
    }

    /// Such an edit can undo nothing, however late it comes.
    pub fn only_adds_new_rows(&self, writes: &Writes, in_force: &Tables) -> bool {
        let only_adds = match self {
            Self::Prefixes(patch, _) => patch.edits().iter().all(|(_, row)| row.is_some()),
            Self::Routers(edits, _) => edits.values().all(Option::is_some),
            Self::Expected(rows) => rows.values().all(Option::is_some),
        };
        only_adds && writes.are_new(&self.rows(), in_force)
    }

    pub fn removed_prefixes(&self) -> BTreeSet<IpNet> {
        let Self::Prefixes(patch, _) = self else { return BTreeSet::new() };
        patch.edits().iter().filter(|(_, row)| row.is_none()).map(|(net, _)| *net).collect()
    }

    /// A line for each of these that is only a part of a row that stays.
    pub fn parts_of_rows(removed: &BTreeSet<IpNet>, list: &PrefixList) -> Vec<String> {
        let line = |&net| {
            let wider = list.around(net).find(|row| !removed.contains(&row.net))?.net;
            Some(format!("{net} has no row of its own, and stays part of {wider}"))
        };
        removed.iter().filter(|&&net| list.get(net).is_none()).filter_map(line).collect()
    }

    /// Fails if an added row leaves out a column that has a value in `tables`.
    pub fn check_blanks_nothing(&self, tables: &Tables) -> Result<()> {
        match self {
            Self::Prefixes(patch, stated) => patch.edits().iter().try_for_each(|(net, new)| {
                let rows = [tables.prefixes.get(*net).map(|old| &*old.value), new.as_deref()];
                check_filled(*net, stated, rows.map(|row| row.map(filled_of_prefix)))
            }),
            Self::Routers(edits, stated) => {
                let old = by_vantage(tables);
                edits.iter().try_for_each(|(vantage, new)| {
                    check_filled(
                        *vantage,
                        stated,
                        [old.get(vantage), new.as_ref()].map(|row| row.map(filled_of_router)),
                    )
                })
            }
            Self::Expected(_) => Ok(()),
        }
    }

    /// `topology` is that of `tables`. It fails unless the result is a valid cluster.
    pub fn apply(&self, tables: &Tables, topology: &Topology) -> Result<(Tables, Topology)> {
        let patched = match self {
            Self::Prefixes(patch, _) => tables.with_prefixes(PrefixList(tables.prefixes.patched(patch))),
            Self::Routers(..) => tables.clone(),
            Self::Expected(_) => return Ok((tables.clone(), topology.clone())),
        };
        if let Self::Prefixes(..) = self
            && let Some(topology) = topology.with_prefixes(&patched.prefixes)
        {
            return Ok((patched, topology));
        }
        let mut file = patched.to_file();
        if let Self::Routers(edits, _) = self {
            let is_removed = |vantage: &&VantageId| edits.get(vantage).is_some_and(Option::is_none);
            if let Some(&vantage) = file.prefixes.guards().iter().flat_map(|it| &it.vantages).find(is_removed)
            {
                let guarded = file.prefixes.iter().filter(|row| row.is_guard(vantage)).map(|row| row.net);
                bail!(
                    "vantage {vantage} guards {}: change those guards first",
                    some_of(&Vec::from_iter(guarded))
                );
            }
            roster::edit(&mut file, edits.clone())?;
        }
        let topology = roster::settle(&[topology], &mut file)?;
        Ok((Tables::new(file)?, topology))
    }
}

/// Whether each optional column has a value.
type Filled<const N: usize> = [(&'static str, bool); N];

fn filled_of_prefix(Terms { customer, guards, limits }: &Terms) -> Filled<7> {
    [
        ("customer", customer.is_some()),
        ("vantages", !guards.is_empty()),
        ("floor_pps", limits.floor_pps.is_some()),
        ("floor_bps", limits.floor_bps.is_some()),
        ("ceiling_pps", limits.ceiling_pps.is_some()),
        ("ceiling_bps", limits.ceiling_bps.is_some()),
        ("exempt", limits.is_exempt),
    ]
}

fn filled_of_router(Router { region, cell, entry, collectors }: &Router) -> Filled<11> {
    [
        ("cell", cell.as_str() != region.as_str()),
        ("name", entry.name.is_some()),
        ("exporter", entry.exporter.is_some()),
        ("agent", entry.agent.is_some()),
        ("collectors", !collectors.is_empty()),
        ("sampling_rate", entry.sampling_rate.is_some()),
        ("active_timeout_s", entry.active_timeout_s.is_some()),
        ("direction", entry.direction.is_some()),
        ("overrule", entry.overrule),
        ("vrfs", !entry.vrfs.is_empty()),
        ("lone_vantage_at", entry.lone_vantage_at.is_some()),
    ]
}

fn check_filled<K: Display + Ord + Copy, const N: usize>(
    key: K,
    stated: &Stated<K>,
    [old, new]: [Option<Filled<N>>; 2],
) -> Result<()> {
    let columns = old.into_iter().flatten().zip(new.into_iter().flatten());
    let emptied = columns.filter(|(old, new)| old.1 && !new.1).map(|((name, _), _)| name);
    let lost: Vec<_> = emptied.filter(|&name| !stated.contains(&(key, name))).collect();
    ensure!(
        lost.is_empty(),
        "the row of {key} would lose its {}: give those too, or add --replace",
        list(&lost)
    );
    Ok(())
}

impl EditRequest {
    pub fn is_empty(&self) -> bool {
        self.add.is_empty() && self.remove.is_empty()
    }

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

    /// The JSON bodies that add its rows, each of about `most_bytes` at most. The rows of one key stay together, since
    /// a later request would replace them.
    pub fn split(self, key_column: &str, most_bytes: usize) -> Vec<String> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        for row in self.add {
            let key = row[key_column].as_str().unwrap_or_default();
            let net = prefixes::net(key).ok();
            let key = (net, net.is_none().then(|| roster::vantage(key).ok()));
            by_key.entry(key).or_default().push(row.to_string());
        }
        let mut lists = Vec::<String>::new();
        for rows in by_key.into_values().map(|rows| rows.join(",")) {
            match lists.last_mut().filter(|list| list.len() + rows.len() < most_bytes) {
                Some(list) => list.extend([",", &rows]),
                None => lists.push(rows),
            }
        }
        lists.iter().map(|list| format!(r#"{{"add":[{list}]}}"#)).collect()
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

#[cfg(test)]
#[test]
fn a_split_request_keeps_the_rows_of_one_prefix_together_however_they_are_spelled() {
    let text = "prefix,vantages\n2001:db8::/48,1-3\n192.0.2.0/24,1-3\n2001:DB8:0::/48,4-6\n";
    let bodies = EditRequest::of_prefix_file(text, |_| false).unwrap().0.split("prefix", 1);
    let rows = |body: &String| serde_json::from_str::<EditRequest>(body).unwrap().add.len();
    assert_eq!(Vec::from_iter(bodies.iter().map(rows)), [1, 2]);
}
