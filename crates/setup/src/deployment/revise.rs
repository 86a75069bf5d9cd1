//! Works out a folder's next revision, and then writes it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    Base, ClusterFile, FoundingToken, Lineage, Outline, ServerEntry, read_text, read_toml, replace_durably,
};
use floodwatch_model::topology::Topology;
use serde::Deserialize;

use super::{Authorities, CLUSTER, Deployment, ISSUED, SECRETS, checked_for_size, founding_token};
use crate::comments::with_comments_of;
use crate::secrets::random_token;
use crate::{Provisioned, cell_ids, judges};

/// The next revision, which is valid, and not yet written.
pub struct Revised {
    pub deployment: Deployment,
    /// The revision that was last issued.
    pub before: Topology,
    /// If not, both have only the [`Outline`] of a long list that has not changed.
    pub has_all_prefixes: bool,
    write: WriteRevision,
}

type WriteRevision = Box<dyn FnOnce(&Deployment) -> Result<()>>;

impl Revised {
    pub fn write(self) -> Result<Deployment> {
        (self.write)(&self.deployment).map(|()| self.deployment)
    }
}

/// What a command may change, beyond the servers, the roster and the tokens.
#[derive(Clone, Copy, Default)]
pub struct Scope {
    pub rebalances: bool,
    pub changes_prefixes: bool,
    pub imports_routers: bool,
}

impl Deployment {
    /// Makes the next revision from `cluster.toml`, as its operator may have edited it, and `change`, which also
    /// gets the revision in force. Nothing is written until [`Revised::write`].
    pub fn revise(
        dir: &Path,
        Scope { rebalances, changes_prefixes, imports_routers }: Scope,
        change: impl FnOnce(&mut ClusterFile, &ClusterFile) -> Result<()>,
    ) -> Result<Revised> {
        let (path, record) = (dir.join(CLUSTER), dir.join(ISSUED));
        let in_file = || format!("in {}", path.display());
        let (old_text, base) = (read_text(&path)?, Base::read(dir)?);
        // A folder of 0.3.0 has no record.
        let issued = if record.exists() { read_text(&record)? } else { old_text.clone() };
        let texts: Vec<&str> = [&old_text, &issued]
            .into_iter()
            .chain(base.iter().map(|it| &it.text))
            .map(String::as_str)
            .collect();
        let outline = if changes_prefixes { Outline::default() } else { Outline::of(dir, &texts) };
        let edited = outline.parse(&old_text).with_context(in_file)?;
        let issued = outline.parse(&issued).with_context(|| format!("in {}", record.display()))?;
        let noted = base.map(|base| base.file(&outline)).transpose()?;
        let in_force = noted.as_ref().unwrap_or(&issued);
        let mut cluster = edited.clone();
        change(&mut cluster, in_force)?;
        // An edit that was numbered by hand can be applied without being issued.
        let last = if in_force.revision >= issued.revision { in_force } else { &issued };
        let before = last.topology().with_context(in_file)?;
        ensure!(cluster.name == issued.name, "name was \"{}\", and cannot change: put it back", issued.name);
        let earlier = (in_force != last).then(|| in_force.topology()).transpose().with_context(in_file)?;
        let cells = earlier.iter().chain([&before]).flat_map(|topology| topology.cells());
        cluster.cell_ids.clear();
        judges::keep(cells, &mut cluster, rebalances).with_context(in_file)?;
        cluster.topology().with_context(in_file)?;
        cell_ids::keep(&Vec::from_iter(earlier.iter().chain([&before])), &mut cluster);
        // What was revoked since the revision in force may still be corrected.
        cluster.revoked.keep_tokens_absent_from(&cluster.tokens);
        cluster.inherit_revocations(in_force).with_context(in_file)?;
        if cluster != *last {
            // The number in the file may have been applied through the API, which leaves no note here.
            cluster.revision = (edited.revision + u64::from(cluster != edited)).max(last.revision + 1);
        }
        let mut deployment = Self {
            in_force: Authorities {
                generations: in_force.secret_generations.clone(),
                company: in_force.ca.clone(),
            },
            founding_token: token_of_renamed(dir, last, &cluster),
            ..Self::new(dir, cluster, read_toml(&dir.join(SECRETS))?).with_context(in_file)?
        };
        if deployment.cluster.ca.is_some() && deployment.secrets.voucher_key.is_none() {
            deployment.secrets.voucher_key = Some(random_token());
            replace_durably(&dir.join(SECRETS), toml::to_string(&deployment.secrets)?.as_bytes())?;
        }
        let (cluster, head) = (&deployment.cluster, outline.head_of(&deployment.cluster)?);
        let text = checked_for_size(outline.with_list(head.clone()), cluster)?;
        let lineage =
            Lineage::read(dir)?.with([in_force, &issued, &edited, cluster], outline.list_digest())?;
        let first_base = noted.is_none().then(|| outline.head_of(in_force)).transpose()?;
        let commented = match *cluster == (ClusterFile { revision: cluster.revision, ..edited }) {
            true => with_revision(outline.head(&old_text)?.into(), cluster.revision)?,
            false => with_comments_of(outline.head(&old_text)?, &head)?,
        };
        let (has_all_prefixes, in_force) = (outline.list_digest().is_none(), in_force.clone());
        let write = move |deployment: &Self| {
            let Self { dir, cluster, .. } = deployment;
            Provisioned::on_import(dir, [cluster, &in_force], changes_prefixes, imports_routers)?;
            lineage.note(dir)?;
            first_base.map_or(Ok(()), |head| Base::note(dir, &outline.with_list(head), None))?;
            replace_durably(&path, outline.with_list(commented).as_bytes())?;
            replace_durably(&record, text.as_bytes())?;
            if has_all_prefixes {
                Outline::note(dir, &text, &cluster.prefixes)?;
            }
            deployment.write_seeds()
        };
        Ok(Revised { deployment, before, has_all_prefixes, write: Box::new(write) })
    }
}

/// An unspent founding token that would otherwise be left to no member.
fn token_of_renamed(dir: &Path, old: &ClusterFile, new: &ClusterFile) -> Option<FoundingToken> {
    let token = |server: &ServerEntry| founding_token(dir, server);
    let is_kept = new.servers.iter().any(|server| server.member && token(server).is_some());
    old.servers.iter().filter(|server| !is_kept && new.server(&server.name).is_err()).find_map(token)
}

/// Changes that one number, and keeps the operator's comments.
fn with_revision(mut text: String, revision: u64) -> Result<String> {
    #[derive(Deserialize)]
    struct Head {
        revision: toml::Spanned<u64>,
    }
    text.replace_range(toml::from_str::<Head>(&text)?.revision.span(), &revision.to_string());
    Ok(text)
}
