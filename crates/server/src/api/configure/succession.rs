//! Whether a `cluster.toml` may follow the configuration in force, and what the two give together.

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use floodwatch_config::{ClusterFile, ServerEntry, Tables, WholeList};
use floodwatch_setup::{Merged, Replaces, Sides};

use super::draft::State;
use crate::api::error::{Answer, Refusal};

pub struct WholeFile {
    /// It is valid by itself.
    pub file: Tables,
    /// The export that the folder began from, if that is in this ledger's history. Without one, its base is the file
    /// that was applied last.
    pub base: Option<Tables>,
    /// The file is an export, perhaps of a ledger that has been lost, and has not been edited.
    pub is_export: bool,
    pub whole_list: Option<WholeList>,
    pub replaces_all: bool,
}

impl WholeFile {
    /// With a line for the changes by the API that it undoes.
    pub(super) fn follow(&self, last: &State) -> Answer<(State, Vec<String>)> {
        let number = last.in_force.revision;
        check_succession(&last.in_force, &self.file).map_err(conflict)?;
        let is_first = last.applied.is_seeds() && last.applied.stands_for(&self.file);
        let is_new_revision = is_first || self.file.revision > number;
        if !is_new_revision && !self.is_a_copy_of(last) {
            return Err(conflict(format!(
                "revision {number} is in force, and this is another file with that number: run `floodwatch init \
                 --update` after each edit. If {number} was applied from another folder, first bring this one up to \
                 date with `floodwatch export --force`, and make your change again"
            )));
        }
        let replaces = match self.whole_list {
            _ if self.replaces_all => Replaces::Everything,
            Some(list) if number <= list.after_revision => Replaces::Prefixes,
            _ => Replaces::Nothing,
        };
        let base = self.base.as_ref().filter(|base| base.revision == number).unwrap_or(&last.applied);
        let with_api =
            |why| conflict(format!("with the API's changes, {why:#}. `floodwatch export` fetches them"));
        let Merged { file, conflicts, undone } =
            Sides { base, in_force: &last.in_force, folder: &self.file }.merge(replaces).map_err(with_api)?;
        if let Some(rows) = conflicts.briefly() {
            return Err(conflict(format!(
                "the folder and the API have changed the same rows: make them agree, or undo the API's changes with \
                 `apply --replace`. They are {rows}"
            )));
        }
        let topology = file.topology().map_err(with_api)?;
        // An export has the API's rows. If it became the base, the next file of any other folder would remove them.
        let applied = if is_new_revision { &self.file } else { &last.applied }.clone();
        let next = State { in_force: Tables::new(file).map_err(with_api)?, applied, topology };
        Ok((
            next,
            Vec::from_iter(undone.in_full().map(|rows| format!("undoes what the API has set for {rows}"))),
        ))
    }

    /// Within one revision, only what the API changes may differ.
    fn is_a_copy_of(&self, last: &State) -> bool {
        self.file == last.applied
            || self.file == last.in_force
            || self.is_export && self.file.without_rows() == last.applied.without_rows()
    }
}

pub(super) fn conflict(error: impl ToString) -> Refusal {
    Refusal::new(StatusCode::CONFLICT, error)
}

fn check_succession(old: &ClusterFile, cluster: &ClusterFile) -> Result<()> {
    let (name, number) = (&old.name, old.revision);
    ensure!(cluster.name == *name, "this file is of cluster {}, and these servers are {name}", cluster.name);
    ensure!(
        cluster.revision >= number,
        "revision {number} is in force, and this is another file with the older revision {}: make your change \
         in the folder from which {number} was applied. Renumbering this file would undo all changes since",
        cluster.revision
    );
    for retired in old.collectors.iter().filter(|collector| collector.is_retired()) {
        ensure!(
            cluster.collectors.iter().all(|it| it.id != retired.id || it.is_retired()),
            "collector {0} is retired, and its key would count again: in cluster.toml give the new one an id that \
             was never used, keep a table for {0} with no vantages, and run `floodwatch init --update`",
            retired.id.0
        );
    }
    let generation = old.newest_generation();
    ensure!(
        cluster.secret_generations.contains(&generation),
        "every collector has its key from generation {generation} of the fleet secret: first apply a revision with \
         secret_generations = [{generation}, {}]",
        generation + 1
    );
    Ok(())
}

pub(super) fn describe(old: &State, new: &State) -> Vec<String> {
    let mut changes = floodwatch_setup::changes(&old.topology, &new.topology);
    changes.extend(floodwatch_setup::changes_of_credentials(&old.in_force, &new.in_force));
    let addresses = |entry: &ServerEntry| (entry.peer.clone(), entry.reports.clone(), entry.api.clone());
    for server in &new.in_force.servers {
        if old.in_force.server(&server.name).is_ok_and(|was| addresses(was) != addresses(server)) {
            changes.push(format!(
                "changes the addresses of server {}: restart it if it listens at the old",
                server.name
            ));
        }
    }
    changes
}
