//! A request to change the configuration, and whether it may still be carried out.
//!
//! A client that has given up may have sent its change to another server, and then a later one, which this try would
//! undo. A proxy can hide that it has hung up. So a request changes no row that has changed since it came.

use floodwatch_config::{Rows, Undoes};
use floodwatch_setup::{Edit, differing_among, name_some};
use parking_lot::Mutex;

use super::draft::State;
use super::succession::{WholeFile, conflict};
use crate::api::Api;
use crate::api::access::Permit;
use crate::api::connection::Connection;
use crate::api::error::{Answer, Refusal};
use crate::revisions::{Basis, Trail};

pub struct Request {
    pub origin: Origin,
    pub wish: Wish,
    pub if_version: Option<u64>,
}

pub enum Wish {
    File(WholeFile),
    /// Unless it `may_blank`, no added row may leave a column empty that has a value.
    Edit {
        edit: Edit,
        may_blank: bool,
    },
}

/// Who has sent a request, and when.
pub struct Origin {
    pub permit: Permit,
    connection: Connection,
    basis: Basis,
}

impl Origin {
    /// Call it before the body is read, which can take any time.
    pub async fn of(api: &Api, permit: Permit, mut connection: Connection) -> Answer<Self> {
        connection.ensure_fresh()?;
        let feed = api.confirmed_read().await?;
        permit.check_is_awaited(&feed)?;
        connection.backdate(permit.age(&feed));
        let mut basis = Basis { sent_at: connection.sent_at, version: None };
        if connection.was_just_sent() {
            let running = api.config_from(feed.config_version()).await?.topology.version();
            basis.version = Some(if connection.was_just_sent() { running } else { feed.config_version() });
        }
        Ok(Self { permit, connection, basis })
    }
}

impl Request {
    /// Call it after `in_force` was read: a draft can follow no other version, so a try that passes here can follow
    /// nothing that its client does after hanging up.
    pub(super) fn ensure_wanted(&self, in_force: u64) -> Answer<()> {
        match self.if_version.filter(|&wanted| wanted != in_force) {
            Some(wanted) => {
                Err(conflict(format!("version {in_force} is in force, and not version {wanted}")))
            }
            None => self.origin.connection.ensure_open(),
        }
    }

    /// Call it once the body has been read.
    pub(super) fn ensure_fresh(&self) -> Answer<()> {
        self.origin.connection.ensure_fresh()
    }

    pub(super) fn is_given_up(&self) -> bool {
        self.origin.connection.is_closed()
    }

    /// `own` gives the rows that it would change.
    pub(super) fn ensure_unmoved(
        &self,
        trail: &Mutex<Trail>,
        state: &State,
        own: impl FnOnce() -> Rows,
    ) -> Answer<()> {
        // These say themselves what they knew. Before the first version, nothing was changed.
        let is_merged = matches!(&self.wish, Wish::File(file) if file.undoes == Undoes::Nothing);
        let has_a_base = is_merged || self.if_version.is_some() || self.origin.basis.version == Some(0);
        let steps = trail.lock().changed_since(self.origin.basis);
        if has_a_base || steps.as_ref().is_some_and(Vec::is_empty) {
            return Ok(());
        }
        let own = own();
        let moved = match steps {
            Some(steps) => steps.iter().find_map(|rows| name_some(&own.also_in(rows))),
            None if trail.lock().revision_at(self.origin.basis) == Some(state.in_force.revision) => {
                let mut ever_changed = differing_among(&own, &state.applied, &state.in_force);
                ever_changed.extend(state.taken_back.among(own));
                name_some(&ever_changed)
            }
            None => name_some(&own),
        };
        moved.map_or(Ok(()), |rows| Err(Refusal::overtaken(&rows)))
    }
}
