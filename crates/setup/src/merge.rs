//! Joins what a folder has changed with what the API has changed meanwhile.
//!
//! Both began from the folder's base. The API changes only rows of the prefix list and of the roster, so the result is
//! the folder's file, with each row that only the API has changed put in. This is the three-way merge of a version
//! control system, with rows for lines.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use floodwatch_config::ClusterFile;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::{VantageId, list};
use ipnet::IpNet;

use crate::changes::{ranges, some_of};
use crate::roster::{self, Router};

/// The three sides of a merge.
#[derive(Clone, Copy)]
pub struct Sides<'a> {
    pub base: &'a ClusterFile,
    pub in_force: &'a ClusterFile,
    pub folder: &'a ClusterFile,
}

/// The tables in which the folder's file undoes the API's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replaces {
    Nothing,
    Prefixes,
    Everything,
}

pub struct Merged {
    pub file: ClusterFile,
    /// The rows that both have changed, in different ways. The file has the folder's.
    pub conflicts: Rows,
    /// The rows in which a table that was replaced whole has undone a change by the API.
    pub undone: Rows,
}

#[derive(Debug, Default, PartialEq)]
pub struct Rows {
    pub prefixes: Vec<IpNet>,
    pub routers: Vec<VantageId>,
}

impl Sides<'_> {
    pub fn merge(self, replaces: Replaces) -> Result<Merged> {
        let mut merged =
            Merged { file: self.folder.clone(), conflicts: Rows::default(), undone: Rows::default() };
        self.merge_prefixes(replaces != Replaces::Nothing, &mut merged);
        self.merge_routers(replaces == Replaces::Everything, &mut merged)?;
        if merged.file != *self.folder {
            roster::settle(&[&self.in_force.topology()?, &self.folder.topology()?], &mut merged.file)?;
        }
        Ok(merged)
    }

    fn merge_prefixes(self, is_replaced: bool, merged: &mut Merged) {
        let mut kept = Vec::new();
        for by_api in self.base.prefixes.diff(&self.in_force.prefixes) {
            match self.folder.prefixes.get(by_api.net).map(|row| &row.value) {
                own if own == by_api.new => {}
                _ if is_replaced => merged.undone.prefixes.push(by_api.net),
                own if own == by_api.old => kept.push(by_api),
                _ => merged.conflicts.prefixes.push(by_api.net),
            }
        }
        merged.file.prefixes = PrefixList(self.folder.prefixes.patched(&kept.into_iter().collect())).into();
    }

    fn merge_routers(self, is_replaced: bool, merged: &mut Merged) -> Result<()> {
        let [base, in_force, folder] = [self.base, self.in_force, self.folder].map(by_vantage);
        let vantages: BTreeSet<_> = base.keys().chain(in_force.keys()).collect();
        let mut kept = BTreeMap::new();
        for &vantage in vantages {
            let [old, new, own] = [&base, &in_force, &folder].map(|side| side.get(&vantage));
            match own {
                _ if new == old || new == own => {}
                _ if is_replaced => merged.undone.routers.push(vantage),
                own if own == old => _ = kept.insert(vantage, new.cloned()),
                _ => merged.conflicts.routers.push(vantage),
            }
        }
        roster::edit(&mut merged.file, kept)
    }
}

fn by_vantage(file: &ClusterFile) -> BTreeMap<VantageId, Router> {
    roster::routers_of(file).into_iter().map(|router| (router.entry.vantage, router)).collect()
}

impl Rows {
    /// Names the first few. None if there are none.
    pub fn briefly(&self) -> Option<String> {
        self.named(some_of(&self.prefixes), some_of(&ranges(self.routers.iter().copied())))
    }

    pub fn in_full(&self) -> Option<String> {
        self.named(list(&self.prefixes), list(ranges(self.routers.iter().copied())))
    }

    fn named(&self, prefixes: String, routers: String) -> Option<String> {
        match (self.prefixes.is_empty(), self.routers.is_empty()) {
            (true, true) => None,
            (false, true) => Some(format!("the prefixes {prefixes}")),
            (true, false) => Some(format!("the vantages {routers}")),
            (false, false) => Some(format!("the prefixes {prefixes}, and the vantages {routers}")),
        }
    }
}
