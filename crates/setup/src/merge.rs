//! Joins what a folder has changed with what the API has changed meanwhile.
//!
//! Both began from the folder's base. The API changes only rows of the prefix list and of the roster, so the result is
//! the folder's file, with each row that only the API has changed put in. This is the three-way merge of a version
//! control system, with rows for lines.

use std::collections::BTreeMap;

use anyhow::Result;
use floodwatch_config::{ClusterFile, Rows, Undoes};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{VantageId, list};

use crate::changes::{ranges, some_of};
use crate::roster::{self, Router};

/// The three sides of a merge.
#[derive(Clone, Copy)]
pub struct Sides<'a> {
    pub base: &'a ClusterFile,
    pub in_force: &'a ClusterFile,
    pub folder: &'a ClusterFile,
}

impl Sides<'_> {
    /// The rows that the API has changed, and that the folder has otherwise.
    pub fn only_in_force(self) -> Rows {
        differing_among(&differing(self.base, self.in_force), self.in_force, self.folder)
    }

    /// The rows that both have changed, in different ways.
    fn conflicts(self) -> Rows {
        differing_among(&self.only_in_force(), self.base, self.folder)
    }

    /// The rows in which the folder's file may undo a change by the API.
    pub fn undone(self, undoes: Undoes) -> Rows {
        match undoes {
            Undoes::Nothing => Rows::default(),
            Undoes::Conflicts => self.conflicts(),
            Undoes::Everything => self.only_in_force(),
        }
    }

    /// The folder's file, with these rows as they are in force.
    pub fn keeping(self, kept: &Rows) -> Result<ClusterFile> {
        let (mut file, mut routers) = (self.folder.clone(), by_vantage(self.in_force));
        let row = |&net| (net, self.in_force.prefixes.get(net).map(|row| row.value.clone()));
        file.prefixes = PrefixList(file.prefixes.patched(&kept.prefixes.iter().map(row).collect())).into();
        roster::edit(&mut file, kept.routers.iter().map(|it| (*it, routers.remove(it))).collect())?;
        if file != *self.folder {
            roster::settle(&[&self.in_force.topology()?, &self.folder.topology()?], &mut file)?;
        }
        Ok(file)
    }
}

/// The rows that only one of the files has, or that they have in different ways.
pub fn differing(one: &ClusterFile, other: &ClusterFile) -> Rows {
    let prefixes = one.prefixes.diff(&other.prefixes).iter().map(|it| it.net).collect();
    if (&one.cells, &one.routers, &one.collectors) == (&other.cells, &other.routers, &other.collectors) {
        return Rows { prefixes, ..Rows::default() };
    }
    let [one, other] = [one, other].map(by_vantage);
    let routers = one.keys().chain(other.keys()).filter(|it| one.get(it) != other.get(it));
    Rows { prefixes, routers: routers.copied().collect(), ..Rows::default() }
}

/// The same, at a cost that does not grow with the differences between the lists.
pub fn differing_among(rows: &Rows, one: &ClusterFile, other: &ClusterFile) -> Rows {
    let mut rows = rows.clone();
    rows.prefixes.retain(|&net| {
        one.prefixes.get(net).map(|it| &it.value) != other.prefixes.get(net).map(|it| &it.value)
    });
    if !rows.routers.is_empty() {
        let [one, other] = [one, other].map(by_vantage);
        rows.routers.retain(|it| one.get(it) != other.get(it));
    }
    rows
}

pub(crate) fn by_vantage(file: &ClusterFile) -> BTreeMap<VantageId, Router> {
    roster::routers_of(file).into_iter().map(|router| (router.entry.vantage, router)).collect()
}

/// Names the first few. None if there are none.
pub fn name_some(rows: &Rows) -> Option<String> {
    named(rows, some_of(&Vec::from_iter(&rows.prefixes)), some_of(&ranges(rows.routers.iter().copied())))
}

pub fn name_all(rows: &Rows) -> Option<String> {
    named(rows, list(&rows.prefixes), list(ranges(rows.routers.iter().copied())))
}

fn named(rows: &Rows, prefixes: String, routers: String) -> Option<String> {
    match (rows.prefixes.is_empty(), rows.routers.is_empty()) {
        (true, true) => rows.expected.first().map(|key| format!("the expectation of {key}")),
        (false, true) => Some(format!("the prefixes {prefixes}")),
        (true, false) => Some(format!("the vantages {routers}")),
        (false, false) => Some(format!("the prefixes {prefixes}, and the vantages {routers}")),
    }
}
