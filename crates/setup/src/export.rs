//! Writes a deployment's folder anew from the configuration in force.

use std::path::Path;

use anyhow::{Result, ensure};
use floodwatch_config::{
    Base, ClusterFile, Lineage, Outline, make_private_folder, parse_toml, read_text, read_toml,
    replace_durably,
};

use crate::comments::with_comments_of;
use crate::deployment::{CLUSTER, ISSUED, SECRETS};
use crate::merge::differing;
use crate::turn::take_turn;
use crate::{Deployment, Provisioned, ZonedFolder, tried};

/// What was written.
pub enum Exported {
    AllFiles,
    /// The folder has no secrets from which to issue the hosts' files.
    OnlyClusterFile,
}

/// `text` is the `cluster.toml` in force in that ledger. Only with `force` does it overwrite an edit that has not been
/// applied.
pub fn export(dir: &Path, text: &str, ledger: &str, force: bool) -> Result<Exported> {
    ZonedFolder::refuse(dir)?;
    make_private_folder(dir)?;
    let (_turn, path) = (take_turn(dir)?, dir.join(CLUSTER));
    let in_force: ClusterFile = parse_toml(text)?;
    let base = match Base::read(dir)? {
        Some(base) => base.file(&Outline::default()).ok(),
        None => read_toml(&dir.join(ISSUED)).ok(),
    };
    if path.exists() && !force {
        check_nothing_is_lost(&read_toml(&path)?, base.as_ref(), &in_force)?;
    }
    let from_api = differing(&base.unwrap_or_else(|| in_force.without_rows()), &in_force);
    Outline::note(dir, text, &in_force.prefixes)?;
    let secrets = dir.join(SECRETS).exists().then(|| read_toml(&dir.join(SECRETS))).transpose()?;
    let deployment = secrets.map(|secrets| Deployment::new(dir, in_force, secrets)).transpose()?;
    let commented = read_text(&path).and_then(|old| with_comments_of(&old, text));
    // The base comes last. Without it the folder seems to have made the API's changes itself, which does no harm.
    replace_durably(&path, commented.as_deref().unwrap_or(text).as_bytes())?;
    replace_durably(&dir.join(ISSUED), text.as_bytes())?;
    Lineage::default().note(dir)?;
    Provisioned::on_export(dir, from_api)?;
    tried::forget(dir)?;
    Base::note(dir, text, Some(ledger))?;
    match deployment {
        Some(deployment) => deployment.write_all().map(|()| Exported::AllFiles),
        None => Ok(Exported::OnlyClusterFile),
    }
}

fn check_nothing_is_lost(
    own: &ClusterFile,
    base: Option<&ClusterFile>,
    in_force: &ClusterFile,
) -> Result<()> {
    const CHOICE: &str = "apply it first, or add --force to drop them";
    ensure!(
        own.name == in_force.name,
        "this folder is of cluster {}, and these servers are {}",
        own.name,
        in_force.name
    );
    ensure!(
        own.revision <= in_force.revision,
        "{CLUSTER} is revision {}, and has changes that revision {} in force lacks: {CHOICE}",
        own.revision,
        in_force.revision
    );
    ensure!(own == in_force || base == Some(own), "{CLUSTER} has changes that are not in force: {CHOICE}");
    Ok(())
}
