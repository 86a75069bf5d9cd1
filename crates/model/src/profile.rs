//! What a flood is made of.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::names::VantageId;

/// The answer to `GET /v1/attacks/ID/profile`. Each share is of the flood's packets, and each list has the largest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttackProfile {
    /// How many sampled headers it rests on. With none, the lists are empty.
    pub samples: usize,
    pub sources: Vec<SourceShare>,
    /// Sources whose autonomous system is not known are left out.
    pub asns: Vec<AsnShare>,
    pub protocols: Vec<ProtocolShare>,
    pub source_ports: Vec<PortShare>,
    pub destination_ports: Vec<PortShare>,
    pub lengths: Vec<LengthShare>,
    pub tcp_flags: Vec<FlagsShare>,
    pub interfaces: Vec<InterfaceShare>,
    pub fragment_share: f64,
    /// How much of the flood's last seconds the Flowspec rules in force match. For an attack that has ended: how much of
    /// all of it any of its rules matched. Null if no controller has reported, or the exports lack what a rule tests.
    pub matched_share: Option<f64>,
    /// How much the routers mark as dropped: now, or over the whole of an attack that has ended. Null if their exports
    /// cannot say.
    pub discarded_share: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SourceShare {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AsnShare {
    pub asn: u32,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProtocolShare {
    pub protocol: u8,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PortShare {
    pub port: u16,
    pub share: f64,
}

/// IP packets whose lengths lie from `from` to `to`, both included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LengthShare {
    pub from: u16,
    pub to: u16,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FlagsShare {
    /// Such as `syn+ack`, or `none`.
    pub flags: String,
    pub share: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InterfaceShare {
    pub vantage: VantageId,
    /// The router's name in the roster.
    pub router: Option<String>,
    /// Zero if the export does not say.
    pub ifindex: u32,
    /// The interface's name, if the router exports it.
    pub name: Option<String>,
    pub share: f64,
}
