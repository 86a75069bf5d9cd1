//! An order's bytes. What 0.7.0 has added lies inside its kind, so that the orders of earlier releases keep theirs.

use std::collections::BTreeMap;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Approval, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::orders::Given;

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredOrder {
    nonce: [u8; 16],
    kind: Kind,
    prefix: Option<IpNet>,
    attack: Option<AttackId>,
    by: SmolStr,
    note: Option<String>,
    at: UnixMs,
    expires: Option<UnixMs>,
    up_to: BTreeMap<RegionName, u64>,
}

/// Stored by its place in this list, so new ones go last.
#[derive(Serialize, Deserialize)]
enum Kind {
    Divert,
    Blackhole,
    ReleaseFormat5,
    ConfirmFormat5,
    Acknowledge,
    Pause,
    Resume,
    Confirm(Approval),
    Release,
}

impl From<Given> for StoredOrder {
    fn from(
        Given { nonce, kind, prefix, attack, by, note, at, expires, up_to, approves, is_old_release }: Given,
    ) -> Self {
        let kind = match kind {
            OrderKind::Divert => Kind::Divert,
            OrderKind::Blackhole => Kind::Blackhole,
            OrderKind::Release if is_old_release => Kind::ReleaseFormat5,
            OrderKind::Release => Kind::Release,
            OrderKind::Confirm => approves.map_or(Kind::ConfirmFormat5, Kind::Confirm),
            OrderKind::Acknowledge => Kind::Acknowledge,
            OrderKind::Pause => Kind::Pause,
            OrderKind::Resume => Kind::Resume,
        };
        Self { nonce, kind, prefix, attack, by, note, at, expires, up_to }
    }
}

impl From<StoredOrder> for Given {
    fn from(StoredOrder { nonce, kind, prefix, attack, by, note, at, expires, up_to }: StoredOrder) -> Self {
        let is_old_release = matches!(kind, Kind::ReleaseFormat5);
        let (kind, approves) = match kind {
            Kind::Divert => (OrderKind::Divert, None),
            Kind::Blackhole => (OrderKind::Blackhole, None),
            Kind::Release | Kind::ReleaseFormat5 => (OrderKind::Release, None),
            Kind::ConfirmFormat5 => (OrderKind::Confirm, None),
            Kind::Acknowledge => (OrderKind::Acknowledge, None),
            Kind::Pause => (OrderKind::Pause, None),
            Kind::Resume => (OrderKind::Resume, None),
            Kind::Confirm(approval) => (OrderKind::Confirm, Some(approval)),
        };
        Self { nonce, kind, prefix, attack, by, note, at, expires, up_to, approves, is_old_release }
    }
}
