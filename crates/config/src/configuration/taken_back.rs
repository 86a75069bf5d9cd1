//! The rows that the API has changed since the last revision, and then put back as that had them.
//!
//! The tables show no trace of those changes, but an export may hold the first. Without this note it would pass for an
//! edit of that folder wherever the export cannot serve as a base: in a recovery, and after one.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwatch_model::names::VantageId;
use floodwatch_tables::Table;

use crate::Rows;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TakenBack {
    /// A table, so that a version shares it with the one before.
    pub(super) prefixes: Table<()>,
    pub(super) routers: BTreeSet<VantageId>,
}

impl TakenBack {
    pub fn with(&self, rows: &Rows) -> Self {
        let patch = rows.prefixes.iter().map(|&net| (net, Some(Arc::new(())))).collect();
        Self { prefixes: self.prefixes.patched(&patch), routers: &self.routers | &rows.routers }
    }

    pub fn rows(&self) -> Rows {
        Rows {
            prefixes: self.prefixes.iter().map(|row| row.net).collect(),
            routers: self.routers.clone(),
            ..Rows::default()
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.prefixes.is_empty() && self.routers.is_empty()
    }
}
