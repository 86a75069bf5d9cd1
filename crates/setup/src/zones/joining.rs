//! A zone that is added later begins with the folder's prefixes. The next `apply` brings it those of the API.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use floodwatch_config::replace_durably;
use floodwatch_model::groups::{Limits, PrefixList, Terms};
use floodwatch_model::names::ZoneName;
use floodwatch_tables::Difference;
use ipnet::IpNet;
use serde_json::json;

use super::ZonedFolder;
use crate::{EditRequest, Provisioned};

const JOINING: &str = ".joining";
/// Well within the limit of a request's body.
const ROWS_IN_A_REQUEST: usize = 20_000;

impl ZonedFolder {
    pub(super) fn note_joining(zone: &Path, like: &Path) -> Result<()> {
        Provisioned::on_export(zone, Provisioned::Exported.read(like)?)?;
        replace_durably(&zone.join(JOINING), b"")
    }

    pub fn is_joining(&self, zone: &ZoneName) -> bool {
        self.dir.join(zone.as_str()).join(JOINING).exists()
    }

    pub fn note_joined(&self, zone: &ZoneName) -> Result<()> {
        let path = self.dir.join(zone.as_str()).join(JOINING);
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }
}

impl EditRequest {
    /// The rows, of all or of `only`, in which one zone's list is unlike another's, and the requests that mend them.
    /// Each zone keeps its own guards.
    pub fn towards(
        own: &PrefixList,
        other: &PrefixList,
        only: Option<BTreeSet<IpNet>>,
    ) -> (BTreeSet<IpNet>, Vec<Self>) {
        let shared = |row: Option<&Terms>| row.map(|row| (row.customer.clone(), row.limits));
        let mut differences = own.diff(other);
        differences.retain(|it| shared(it.old.map(|row| &**row)) != shared(it.new.map(|row| &**row)));
        differences.retain(|it| only.as_ref().is_none_or(|only| only.contains(&it.net)));
        (
            differences.iter().map(|it| it.net).collect(),
            differences.chunks(ROWS_IN_A_REQUEST).map(Self::making).collect(),
        )
    }

    fn making(differences: &[Difference<Terms>]) -> Self {
        let mut request = Self::default();
        for &Difference { net, old, new } in differences {
            let Some(new) = new else {
                request.remove.push(json!(net));
                continue;
            };
            let Limits { floor_pps, floor_bps, ceiling_pps, ceiling_bps, is_exempt } = new.limits;
            request.add.push(json!({
                "prefix": net, "customer": new.customer, "exempt": is_exempt,
                "floor_pps": floor_pps, "floor_bps": floor_bps, "ceiling_pps": ceiling_pps, "ceiling_bps": ceiling_bps,
            }));
            let guards = old.iter().filter(|_| !is_exempt).flat_map(|old| &old.guards);
            request.add.extend(guards.map(|guard| json!({"prefix": net, "vantages": guard.vantages})));
        }
        request
    }
}
