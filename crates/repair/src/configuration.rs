//! Chooses the configuration with which a recovered ledger begins.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{ClusterFile, Configuration, ExpectedEntry, ServerConfig, Tables, Writes};
use floodwatch_model::base::Write;
use floodwatch_model::expected::Expectation;
use floodwatch_setup::{Sides, differing, differing_among, expected, name_all};
use floodwatch_store::{Founding, SavedVersions, Store};

/// The versions that a disk or a backup has.
pub struct Known {
    /// The log is known to have named this one.
    in_force: Option<Configuration>,
    all: Vec<Configuration>,
}

impl Known {
    pub fn on_disk(store: &Store) -> Self {
        let saved = SavedVersions::open(store);
        Self { in_force: saved.in_force().cloned(), all: saved.all().cloned().collect() }
    }

    pub fn in_backup(all: Vec<Configuration>) -> Self {
        Self { in_force: all.first().cloned(), all }
    }

    /// Saves those that are later than the disk's own, since the slots that were added to it may name them.
    pub fn add_to(self, store: &Store) -> Result<()> {
        let mut saved = SavedVersions::open(store);
        let own = saved.in_force().map_or(0, Configuration::version);
        for configuration in self.all.iter().filter(|it| it.version() > own) {
            saved.hold(configuration)?;
        }
        if let Some(in_force) = self.in_force.filter(|it| it.version() > own) {
            saved.put_in_force(&in_force)?;
        }
        Ok(())
    }

    /// The last version that is left, unless the server's `cluster.toml` is of a later revision. Then it is that file,
    /// with the changes that the API had made.
    pub fn choose(self, config: &ServerConfig, history: &Founding) -> Result<Configuration> {
        let (logged, file) = (history.state().revision(), &config.cluster);
        let logged_version = history.state().version().unwrap_or(0);
        let named = self.all.into_iter().find(|it| logged.is_some_and(|logged| logged.digest == it.digest()));
        let last = self.in_force.into_iter().chain(named).max_by_key(Configuration::version);
        let newest_revision = file.revision.max(logged.map_or(0, |logged| logged.number));
        let next = 1 + logged_version.max(last.as_ref().map_or(0, Configuration::version));
        match &last {
            Some(last) if last.version() < logged_version => println!(
                "The history ends under version {logged_version} of the configuration, but the last that is left is \
                 {}. `floodwatch changes` will list those after it.",
                last.version()
            ),
            None if logged.is_some_and(|logged| logged.number != logged_version) => println!(
                "No version of the configuration is left, so every change by the API is lost. `floodwatch changes` \
                 will list them."
            ),
            _ => {}
        }
        if let Some(last) = last.clone().filter(|last| last.revision() >= newest_revision) {
            let (in_force, applied) = (last.in_force().clone(), last.applied().clone());
            let renumbered = Configuration::new(
                next,
                in_force,
                applied,
                last.taken_back().clone(),
                last.writes(),
                last.leaving().clone(),
            );
            return Ok(if last.version() < logged_version { renumbered } else { last });
        }
        check_file(config, history)?;
        let Some(last) = last else { return of_folder(config, next.max(file.revision)) };
        let sides = Sides { base: last.applied(), in_force: last.in_force(), folder: file };
        // The file may have these rows from an export, and the API may have changed them since.
        let mut kept = differing_among(&last.taken_back().rows(), last.in_force(), file);
        // Nor does it say whether its folder lacked a change by the API, or has undone that since.
        kept.extend(sides.only_in_force());
        // A write may have left a row as it was, as the removal of one that only the missed file has.
        kept.extend(last.writes().after_the_last_file(&differing(last.in_force(), file)));
        if let Some(rows) = name_all(&kept) {
            println!(
                "What the API had set stays, though cluster.toml differs, for {rows}. If the file is right, run `floodwatch apply --replace`."
            );
        }
        let mut merged = sides.keeping(&kept)?;
        merged
            .inherit_revocations(last.in_force())
            .with_context(|| format!("in {}", config.file.cluster.display()))?;
        let (in_force, applied) = (Tables::new(merged)?, Tables::new(file.clone())?);
        let write = Write { version: next, stamp: last.writes().highest_stamp() + 1 };
        let writes =
            last.writes().with(&differing(last.in_force(), &in_force), write).with_file(write, false);
        Ok(Configuration::new(next, in_force, applied, Default::default(), writes, Default::default()))
    }
}

/// The server's `cluster.toml`, with the expected traffic that an export has left beside it.
fn of_folder(config: &ServerConfig, version: u64) -> Result<Configuration> {
    let (tables, now) = (Tables::new(config.cluster.clone())?, SystemTime::now().into());
    let mut rows = expected::read_beside(&config.file.cluster)?;
    rows.retain(|row| now < row.expires_ms);
    for row in &rows {
        println!(
            "The export expects {} until {}, even if that has been ended since.",
            row.key(),
            row.expires_ms.plain()
        );
    }
    // Any write in another zone ranks higher.
    let write = Write { version, stamp: 1 };
    let entry = |row: Expectation| (row.key(), ExpectedEntry { row: Some(row), write, is_from_hub: false });
    let writes = Writes::of_file(version).with_expected(rows.into_iter().map(entry).collect(), now);
    Ok(Configuration::new(version, tables.clone(), tables, Default::default(), writes, Default::default()))
}

/// Whether the server's `cluster.toml` may stand in for the revision that the history names, or follow it.
fn check_file(config: &ServerConfig, history: &Founding) -> Result<()> {
    let (file, path) = (&config.cluster, config.file.cluster.display());
    ensure!(
        !file.is_seeds(),
        "the newest configuration is not in this history, and {path} has only seeds: put cluster.toml from the \
         deployment's folder in its place"
    );
    let (Some(logged), Some(version)) = (history.state().revision(), history.state().version()) else {
        return Ok(());
    };
    ensure!(
        file.revision >= logged.number,
        "the history ends under revision {}, and {path} is the older revision {}. Copy cluster.toml here from the \
         deployment's folder. Never renumber this copy: that would bring back old rosters, and revoked tokens and keys",
        logged.number,
        file.revision
    );
    // The digest also covers the changes by the API, and where the members were that a revision dropped.
    let has_dropped = history.voters().iter().any(|voter| file.server(voter).is_err());
    let has_the_members = logged.members == config.topology.members().cloned().collect();
    ensure!(
        file.revision > logged.number
            || (has_dropped || version != logged.number) && has_the_members
            || Configuration::of_file(version, file.clone())?.digest() == logged.digest
            || Configuration::of_old_file(file)?.digest() == logged.digest,
        "{path} does not match the revision {} that the history names. In the deployment's folder, and nowhere else, \
         raise `revision` in cluster.toml, and copy that file here",
        logged.number
    );
    Ok(())
}

/// No history can tell of a revocation that came after its end.
pub fn print_tokens(cluster: &ClusterFile) {
    println!("These tokens count in the new ledger, even if they have been revoked since:");
    for token in cluster.all_tokens() {
        match token.digests.len() + usize::from(token.initial) {
            0 => {}
            1 => println!("  {} ({})", token.name, token.rights()),
            count => println!("  {} ({}), {count} tokens", token.name, token.rights()),
        }
    }
}
