//! An order's bytes. What later releases have added lies inside its kind, so that the orders of earlier releases keep theirs.

use std::collections::BTreeMap;

use floodwatch_model::attack::AttackId;
use floodwatch_model::mitigation::{Approval, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::remarks::Seen;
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
    /// It only marks its attack.
    DismissFormat7,
    Note,
    Dismiss(Seen),
    /// With the one route that it takes, if any, and the `up_to` that its giver sent.
    ReleaseShown(Option<Treatment>, BTreeMap<RegionName, u64>),
}

impl From<Given> for StoredOrder {
    fn from(given: Given) -> Self {
        let Given { nonce, kind, prefix, attack, by, note, at, expires, up_to, only, .. } = given;
        let Given { shown, approves, seen, is_old_release, .. } = given;
        let kind = match kind {
            OrderKind::Divert => Kind::Divert,
            OrderKind::Blackhole => Kind::Blackhole,
            OrderKind::Release if is_old_release => Kind::ReleaseFormat5,
            OrderKind::Release => match shown {
                Some(shown) => Kind::ReleaseShown(only, shown),
                None => only.map_or(Kind::Release, Kind::ReleaseOnly),
            },
            OrderKind::Confirm => approves.map_or(Kind::ConfirmFormat5, Kind::Confirm),
            OrderKind::Acknowledge => Kind::Acknowledge,
            OrderKind::Pause => Kind::Pause,
            OrderKind::Resume => Kind::Resume,
            OrderKind::Filter => Kind::Filter(only),
            OrderKind::Dismiss => seen.map_or(Kind::DismissFormat7, Kind::Dismiss),
            OrderKind::Note => Kind::Note,
        };
        Self { nonce, kind, prefix, attack, by, note, at, expires, up_to }
    }
}

impl From<StoredOrder> for Given {
    fn from(StoredOrder { nonce, kind, prefix, attack, by, note, at, expires, up_to }: StoredOrder) -> Self {
        let plain = |kind| Self { prefix, attack, note, at, expires, up_to, ..Self::new(nonce, kind, by) };
        match kind {
            Kind::Divert => plain(OrderKind::Divert),
            Kind::Blackhole => plain(OrderKind::Blackhole),
            Kind::Release => plain(OrderKind::Release),
            Kind::ReleaseFormat5 => Self { is_old_release: true, ..plain(OrderKind::Release) },
            Kind::ReleaseOnly(only) => Self { only: Some(only), ..plain(OrderKind::Release) },
            Kind::ReleaseShown(only, shown) => Self { only, shown: Some(shown), ..plain(OrderKind::Release) },
            Kind::ConfirmFormat5 => plain(OrderKind::Confirm),
            Kind::Confirm(approval) | Kind::ConfirmFormat6(approval, _) => {
                Self { approves: Some(approval), ..plain(OrderKind::Confirm) }
            }
            Kind::Acknowledge => plain(OrderKind::Acknowledge),
            Kind::Pause => plain(OrderKind::Pause),
            Kind::Resume => plain(OrderKind::Resume),
            Kind::Filter(only) => Self { only, ..plain(OrderKind::Filter) },
            Kind::DismissFormat7 => plain(OrderKind::Dismiss),
            Kind::Dismiss(seen) => Self { seen: Some(seen), ..plain(OrderKind::Dismiss) },
            Kind::Note => plain(OrderKind::Note),
        }
    }
}
