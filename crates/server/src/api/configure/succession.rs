//! Whether a `cluster.toml` may follow the configuration in force, and what the two give together.

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use floodwatch_config::{ClusterFile, Lineage, Rows, ServerEntry, Tables, TakenBack, Undoes};
use floodwatch_setup::{Sides, differing, differing_among, name_all, name_some};

use super::draft::State;
use crate::api::error::{Answer, Refusal};

pub struct WholeFile {
    /// It is valid by itself.
    pub file: Tables,
    /// The folder's base, if that is an export.
    pub export: Option<Export>,
    pub lineage: Lineage,
    pub undoes: Undoes,
}

pub struct Export {
    pub file: Tables,
    /// If not, it is from before a recovery, and may hold changes that were lost there.
    pub is_of_this_ledger: bool,
}

impl WholeFile {
    /// With the rows that it writes, and a line for the changes by the API that it undoes.
    pub(super) fn follow(&self, last: &State, is_recovered: bool) -> Answer<(State, Rows, Vec<String>)> {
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
        let descends = self.lineage.descends_from(&last.applied, is_recovered);
        let is_stranger = is_new_revision && !descends;
        // A bare file tells nothing of its past, and is taken at its word.
        if is_stranger && self.undoes != Undoes::Everything && !self.lineage.is_empty() {
            return Err(conflict(format!(
                "revision {number} is in force, and this folder never had it, so it would undo changes that it does \
                 not know of: bring it up to date with `floodwatch export --force`, and make your change again"
            )));
        }
        let export = self.export.as_ref().filter(|export| export.file.revision == number);
        let base =
            export.filter(|export| export.is_of_this_ledger).map_or(&last.applied, |export| &export.file);
        let sides = Sides { base, in_force: &last.in_force, folder: &self.file };
        let undone = sides.undone(self.undoes);
        if let Some(rows) = name_some(&sides.conflicts().without(&undone)) {
            return Err(conflict(format!(
                "the folder and the API have changed the same rows: make them agree, or undo the API's changes with \
                 `apply --replace`. They are {rows}"
            )));
        }
        let mut kept = sides.only_in_force().without(&undone);
        if let Some(export) = export.filter(|_| self.undoes != Undoes::Everything) {
            let taken_back = last.taken_back.rows();
            kept.extend(taken_back.without(&differing_among(&taken_back, &export.file, &self.file)));
        }
        let with_api =
            |why| conflict(format!("with the API's changes, {why:#}. `floodwatch export` fetches them"));
        let mut file = sides.keeping(&kept).map_err(with_api)?;
        file.inherit_revocations(&last.in_force).map_err(conflict)?;
        if is_stranger {
            self.file.check_no_earlier_token(&last.in_force).map_err(conflict)?;
        }
        let topology = file.topology().map_err(with_api)?;
        let in_force = Tables::new(file).map_err(with_api)?;
        // The folder may have changed a row as the API has.
        let mut written = differing(base, &self.file).without(&kept);
        written.extend(differing(&last.in_force, &in_force));
        let next = match is_new_revision {
            true => State {
                in_force,
                applied: self.file.clone(),
                taken_back: TakenBack::default(),
                writes: last.writes.clone(),
                topology,
            },
            // An export has the API's rows. If it became the base, the next file of any other folder would remove them.
            false => last.with_rows(in_force, topology),
        };
        Ok((
            next,
            written,
            Vec::from_iter(name_all(&undone).map(|rows| format!("undoes what the API has set for {rows}"))),
        ))
    }

    /// Within one revision, only what the API changes may differ.
    fn is_a_copy_of(&self, last: &State) -> bool {
        self.file == last.applied
            || self.file == last.in_force
            || self.export.iter().any(|export| export.file == self.file)
                && self.file.without_rows() == last.applied.without_rows()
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
