//! A request to change the configuration, and whether its base still allows it.

use floodwatch_config::{Rows, Undoes};
use floodwatch_model::base::Base;
use floodwatch_model::names::ZoneName;
use floodwatch_setup::{Edit, name_some};

use super::draft::{State, Surroundings};
use super::from_hubs::{ForwardedRows, HubStamp};
use super::succession::{WholeFile, conflict};
use crate::api::access::Permit;
use crate::api::error::{Answer, Refusal};

pub struct Request {
    pub permit: Permit,
    pub wish: Wish,
    pub base: Option<Base>,
    pub if_version: Option<u64>,
}

pub enum Wish {
    File(WholeFile),
    /// Unless it `may_blank`, no added row may leave a column empty that has a value.
    Edit {
        edit: Edit,
        may_blank: bool,
        by_hub: Option<HubStamp>,
    },
    /// What another zone has endorsed. Its stamps take the place of a base.
    Forwarded(ZoneName, ForwardedRows),
}

impl Request {
    /// The version that its client knew. None for a request that needs no base, and has none.
    pub(super) fn known_version(&self, state: &State, around: &Surroundings) -> Answer<Option<u64>> {
        let in_force = around.present.position.version;
        if let Some(wanted) = self.if_version.filter(|&wanted| wanted != in_force) {
            return Err(conflict(format!("version {in_force} is in force, and not version {wanted}")));
        }
        let adds_new_rows = || matches!(&self.wish, Wish::Edit { edit, .. } if edit.only_adds_new_rows(&state.writes, &state.in_force));
        if self.base.is_none()
            && (around.is_dry_run || matches!(self.wish, Wish::Forwarded(..)) || adds_new_rows())
        {
            return Ok(None);
        }
        Ok(Some(around.present.known_by(self.base.as_ref())?.version))
    }

    /// Fails if one of the `rows` that it writes, or anything else that a file touches, was written after `known`.
    pub(super) fn check_base(
        &self,
        known: u64,
        rows: &Rows,
        state: &State,
        around: &Surroundings,
    ) -> Answer<()> {
        let present = around.present;
        let written = match &self.wish {
            Wish::File(file) if file.undoes == Undoes::Everything && present.position.version > known => {
                Some("the configuration".into())
            }
            Wish::File(_) if state.writes.has_file_after(known) => Some("cluster.toml".into()),
            // The routers' new zone has checked the base. Of two moves that cross, the higher stamp wins.
            &Wish::Edit { by_hub: Some(HubStamp { stamp, is_move: true }), .. } => {
                name_some(&state.writes.among(rows, |last| last.stamp > stamp))
            }
            // A write with the hub's own stamp is this very change, which has come by another way too.
            &Wish::Edit { by_hub: Some(HubStamp { stamp, .. }), .. } => name_some(
                &state
                    .writes
                    .among(rows, |last| last.stamp > stamp || last.stamp < stamp && last.version > known),
            ),
            _ => name_some(&state.writes.after(known, rows)),
        };
        written.map_or(Ok(()), |what| Err(Refusal::written_since(&what, present.base())))
    }
}
