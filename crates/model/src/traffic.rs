//! All traffic to the protected addresses, flood or not. Its rates are plain sums, so one router can inflate them.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use utoipa::ToSchema;

use crate::time::UnixMs;

/// The answer to `GET /v1/traffic`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficSeries {
    /// The name as it is listed. Null for all protected addresses together.
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    /// When the first step begins.
    pub from_ms: UnixMs,
    pub step_ms: u64,
    /// The mean of each step, or null if it is not known. The first and the last are never null.
    pub pps: Vec<Option<u64>>,
    pub bps: Vec<Option<u64>>,
    /// Present, and true, if some steps lack a zone's traffic, since it is out of reach or has no record of that time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
    /// Present if only the steps before this time lack it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete_from_ms: Option<UnixMs>,
}

/// What a list is sorted by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Measure {
    #[default]
    Bps,
    Pps,
}

/// The answer to `GET /v1/top`. The busiest come first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Top {
    /// When the step begins that the rates are the means of. Null until a step is complete.
    pub from_ms: Option<UnixMs>,
    pub step_ms: u64,
    pub customers: Vec<TopCustomer>,
    pub hosts: Vec<TopHost>,
    /// How many routers' traffic is left out, since they or their collectors were not heard.
    pub missing_routers: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopCustomer {
    /// Null stands for all the protected addresses that have none.
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub pps: u64,
    pub bps: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopHost {
    #[schema(value_type = String)]
    pub host: IpAddr,
    #[schema(value_type = Option<String>)]
    pub customer: Option<SmolStr>,
    pub pps: u64,
    pub bps: u64,
}
