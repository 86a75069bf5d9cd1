//! The prefix list and the changes of the configuration, as the API gives them.

use std::fmt;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::base::Base;
use crate::time::UnixMs;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
}

/// Equal lists have equal digests, at every server and in every version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDigest(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for ListDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// What a controller reads of the answer to `GET /v1/prefixes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixPage {
    /// The version of the configuration that this server runs.
    pub revision: u64,
    /// Null unless that is later than `after`.
    pub prefixes: Option<Vec<Listed>>,
    pub digest: Option<ListDigest>,
    /// It is present if `prefixes` has only the rows that differ from the caller's list.
    pub removed: Option<Vec<IpNet>>,
}

/// The answer to `POST /v1/admin/prefixes` and `POST /v1/admin/routers`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Edited {
    /// The version of the configuration that has the change.
    pub version: u64,
    /// For the next change.
    pub base: Base,
    /// What the request has changed, for people. It is empty if all was so already.
    pub changes: Vec<String>,
    /// The columns of a CSV body that mean nothing here.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread_columns: Vec<String>,
    /// For people: the prefixes to remove that have no row of their own, and stay part of a wider one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_removed: Vec<String>,
}

/// The answer to `GET /v1/admin/changes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangePage {
    /// Newest first. A page may be empty without being the last.
    pub changes: Vec<ListedChange>,
    /// Where the next page begins. Null on the last.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedChange {
    /// Requests that came at the same time may share one.
    pub version: u64,
    /// Of the `cluster.toml` that had been applied last.
    pub revision: u64,
    /// It is 0 for a recovery.
    pub at_ms: UnixMs,
    /// The token's name, or `PERSON (TOKEN)` behind a proxy.
    pub by: String,
    /// For people. A long list is cut short.
    pub changes: Vec<String>,
}
