//! The prefix list as the API gives it.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
}

/// The answer to `GET /v1/prefixes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrefixPage {
    /// Of the configuration that this server runs.
    pub revision: u64,
    /// Null unless that is later than `after`.
    pub prefixes: Option<Vec<Listed>>,
}
