//! An order's bytes. What later releases have added lies inside its kind, so that the orders of earlier releases keep theirs.

use std::collections::BTreeMap;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Approval, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::route::Treatment;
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
    /// With the digests of the controllers' policies, which approve nothing any more.
    ConfirmFormat6(Approval, Vec<SmolStr>),
    Release,
    Confirm(Approval),
    ReleaseOnly(Treatment),
    Filter(Option<Treatment>),
    Dismiss,
    Note,
}

impl From<Given> for StoredOrder {
    fn from(
        Given { nonce, kind, prefix, attack, by, note, at, expires, up_to, only, approves, is_old_release }: Given,
    ) -> Self {
        let kind = match kind {
            OrderKind::Divert => Kind::Divert,
            OrderKind::Blackhole => Kind::Blackhole,
            OrderKind::Release if is_old_release => Kind::ReleaseFormat5,
            OrderKind::Release => only.map_or(Kind::Release, Kind::ReleaseOnly),
            OrderKind::Confirm => approves.map_or(Kind::ConfirmFormat5, Kind::Confirm),
            OrderKind::Acknowledge => Kind::Acknowledge,
            OrderKind::Pause => Kind::Pause,
            OrderKind::Resume => Kind::Resume,
            OrderKind::Filter => Kind::Filter(only),
            OrderKind::Dismiss => Kind::Dismiss,
            OrderKind::Note => Kind::Note,
        };
        Self { nonce, kind, prefix, attack, by, note, at, expires, up_to }
    }
}

impl From<StoredOrder> for Given {
    fn from(StoredOrder { nonce, kind, prefix, attack, by, note, at, expires, up_to }: StoredOrder) -> Self {
        let is_old_release = matches!(kind, Kind::ReleaseFormat5);
        let only = match kind {
            Kind::ReleaseOnly(only) => Some(only),
            Kind::Filter(rule) => rule,
            _ => None,
        };
        let (kind, approves) = match kind {
            Kind::Divert => (OrderKind::Divert, None),
            Kind::Blackhole => (OrderKind::Blackhole, None),
            Kind::Release | Kind::ReleaseFormat5 | Kind::ReleaseOnly(_) => (OrderKind::Release, None),
            Kind::ConfirmFormat5 => (OrderKind::Confirm, None),
            Kind::Acknowledge => (OrderKind::Acknowledge, None),
            Kind::Pause => (OrderKind::Pause, None),
            Kind::Resume => (OrderKind::Resume, None),
            Kind::Filter(_) => (OrderKind::Filter, None),
            Kind::Dismiss => (OrderKind::Dismiss, None),
            Kind::Note => (OrderKind::Note, None),
            Kind::Confirm(approval) | Kind::ConfirmFormat6(approval, _) => {
                (OrderKind::Confirm, Some(approval))
            }
        };
        Self { nonce, kind, prefix, attack, by, note, at, expires, up_to, only, approves, is_old_release }
    }
}
