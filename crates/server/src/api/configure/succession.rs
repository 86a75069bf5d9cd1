//! Whether a `cluster.toml` may follow the configuration in force, and what the two give together.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use floodwatch_config::{ClusterFile, Lineage, Rows, ServerEntry, Stamps, Tables, TakenBack, Undoes, Writes};
use floodwatch_model::base::{Write, latest_stamped_time, time_of_stamp};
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
    pub stamps: Stamps,
}

pub struct Export {
    pub file: Tables,
    /// If not, it is from before a recovery, and may hold changes that were lost there.
    pub is_of_this_ledger: bool,
}

impl WholeFile {
    /// With the rows that it writes, and lines for the API's changes that it undoes or yields to. `write` has a new stamp.
    pub(super) fn follow(
        &self,
        last: &State,
        write: Write,
        is_recovered: bool,
    ) -> Answer<(State, Rows, Vec<String>)> {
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
        let (mut changed, mut kept) = (differing(base, &self.file), sides.only_in_force().without(&undone));
        if let Some(export) = export.filter(|export| !export.is_of_this_ledger) {
            // The folder's edits of exported rows undo nothing that it did not know of.
            let edited = differing(&export.file, &self.file);
            kept = kept.without(&edited.without(&differing_among(&edited, &export.file, &last.in_force)));
            changed.extend(edited);
        }
        let stamped = self.stamped_rows(changed, write)?;
        let (mut own, mut overtaken) = (Rows::default(), Rows::default());
        for (rows, stamp) in &stamped {
            own.extend(rows.clone());
            overtaken.extend(last.writes.among(rows, |last| last.stamp >= *stamp));
        }
        let (own, yielded) =
            (own.without(&overtaken), differing_among(&overtaken, &last.in_force, &self.file));
        if let Some(rows) = name_some(&kept.among(&own)) {
            return Err(conflict(format!(
                "the folder and the API have changed the same rows: make them agree, or undo the API's changes with \
                 `apply --replace`. They are {rows}"
            )));
        }
        kept.extend(yielded.clone());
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
        let mut written = own.without(&kept);
        let altered = differing(&last.in_force, &in_force);
        let mut writes = last.writes.with(&altered.without(&written), write);
        if let Some(export) = self.export.as_ref().filter(|it| !it.is_of_this_ledger)
            && self.undoes == Undoes::Nothing
        {
            // The folder has not written the rows that it got from an export.
            let exported = written.without(&differing_among(&written, &export.file, &self.file));
            writes = with_restored(writes, &exported.among(&altered), write.version);
            written = written.without(&exported);
        }
        for (rows, stamp) in stamped {
            writes = writes.with(&rows.among(&written), Write { stamp, ..write });
        }
        written.extend(altered);
        writes = writes.with_file(write, self.undoes == Undoes::Everything);
        if in_force.zone_keys.keys().any(|zone| !last.in_force.zone_keys.contains_key(zone)) {
            writes = writes.without_routers_from_hubs();
        }
        let next = match is_new_revision {
            true => State {
                in_force,
                applied: self.file.clone(),
                taken_back: TakenBack::default(),
                writes,
                topology,
            },
            // An export has the API's rows. If it became the base, the next file of any other folder would remove them.
            false => State { writes, ..last.with_rows(in_force, topology) },
        };
        let lines = [
            name_all(&undone).map(|rows| format!("undoes what the API has set for {rows}")),
            name_all(&yielded)
                .map(|rows| format!("keeps what the API has set since its first try for {rows}")),
        ];
        Ok((next, written, lines.into_iter().flatten().collect()))
    }

    /// The rows that the folder writes. A file that undoes the API's changes counts as new at each try.
    fn stamped_rows(&self, changed: Rows, write: Write) -> Answer<Vec<(Rows, u64)>> {
        let latest = latest_stamped_time(time_of_stamp(write.stamp));
        if self.stamps.highest().is_some_and(|stamp| time_of_stamp(stamp) > latest) {
            return Err(Refusal::bad_parameter("the folder's file .tried has no valid stamp: delete it"));
        }
        Ok(match self.undoes {
            Undoes::Nothing => self
                .stamps
                .of(changed)
                .into_iter()
                .map(|(rows, it)| (rows, it.unwrap_or(write.stamp)))
                .collect(),
            _ => vec![(changed, write.stamp)],
        })
    }

    /// Within one revision, only what the API changes may differ.
    fn is_a_copy_of(&self, last: &State) -> bool {
        self.file == last.applied
            || self.file == last.in_force
            || self.export.iter().any(|export| export.file == self.file)
                && self.file.without_rows() == last.applied.without_rows()
    }
}

/// For exported rows that a recovery has lost. Each ranks just above what is left of it, and so below any change that
/// another zone has had since.
fn with_restored(writes: Writes, rows: &Rows, version: u64) -> Writes {
    let mut by_stamp = BTreeMap::<u64, Rows>::new();
    for &net in &rows.prefixes {
        by_stamp.entry(writes.of_prefix(net).stamp + 1).or_default().prefixes.insert(net);
    }
    for &vantage in &rows.routers {
        by_stamp.entry(writes.of_router(vantage).stamp + 1).or_default().routers.insert(vantage);
    }
    by_stamp.into_iter().fold(writes, |writes, (stamp, rows)| writes.with(&rows, Write { version, stamp }))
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
