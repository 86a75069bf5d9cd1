//! `floodwatch token`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwatch_config::{
    ClientFile, ClusterFile, INITIAL_ADMIN, INITIAL_READER, Role, Secret, TokenDigest, TokenEntry, TokenName,
    make_private_folder, replace_durably, write_toml,
};

use crate::secrets::random_token;
use crate::turn::take_turn;
use crate::{Deployment, Revised, Scope, ZonedFolder};

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  floodwatch token add prod alice --role operator    # writes prod/tokens/alice.toml
  floodwatch token revoke prod alice
  floodwatch apply prod --config prod/admin.toml     # after either")]
pub enum Command {
    /// Issue a token. If the name has one already, both count until `revoke --old`
    Add {
        /// The deployment's folder
        dir: PathBuf,
        /// Of the person or program, as logs and orders will show it
        name: TokenName,
        /// [default: the role that the name has]
        #[arg(long)]
        role: Option<Role>,
        /// For a proxy: the header in which it names the person behind each request
        #[arg(long, value_name = "HEADER")]
        identity_header: Option<String>,
    },
    /// Revoke a name's tokens. Those that `init` wrote are named reader and admin
    Revoke {
        /// The deployment's folder
        dir: PathBuf,
        /// As `token list` shows it
        name: TokenName,
        /// Keep its newest
        #[arg(long)]
        old: bool,
    },
    /// List the names and their roles
    List {
        /// The deployment's folder
        dir: PathBuf,
    },
}

/// In a folder with zones, every zone gets the same change.
pub fn run(command: Command) -> Result<()> {
    let (Command::Add { dir, .. } | Command::Revoke { dir, .. } | Command::List { dir }) = &command;
    let (_turn, token) = (take_turn(dir)?, random_token());
    let zoned = ZonedFolder::open(dir)?;
    let folders = zoned.as_ref().map_or(vec![dir.clone()], |it| it.zones().map(|(_, dir)| dir).collect());
    let (revised, said): (Result<Vec<_>>, _) = match &command {
        Command::List { .. } => return list(Deployment::open(&folders[0])?.cluster()),
        Command::Add { name, role, identity_header, .. } => (
            folders.iter().map(|dir| add(dir, name, *role, identity_header.clone(), &token)).collect(),
            format!("Wrote {}, for {name} only.", token_path(dir, name.as_str()).display()),
        ),
        Command::Revoke { name, old, .. } => (
            folders.iter().map(|dir| revoke(dir, name, *old)).collect(),
            format!("Revoked the {}tokens of {name}.", if *old { "older " } else { "" }),
        ),
    };
    let mut apply = String::new();
    for revised in revised? {
        let deployment = revised.write()?;
        if let Command::Add { name, .. } = &command {
            deployment.write_token(name, token.clone())?;
        }
        deployment.write_clients()?;
        apply = deployment.apply_command();
    }
    if let Some(zoned) = zoned {
        zoned.issue()?;
        apply = zoned.apply_command();
    }
    Ok(writeln!(io::stdout(), "{said} Put that in force with:\n  {apply}")?)
}

fn add(
    dir: &Path,
    name: &TokenName,
    role: Option<Role>,
    identity_header: Option<String>,
    token: &Secret,
) -> Result<Revised> {
    change(dir, name, role, |entry| {
        ensure!(
            role.is_none_or(|role| role == entry.role) || entry.digests.is_empty() && !entry.initial,
            "{name} has a token with the role {}, and a token's role never changes: revoke it first, or \
             choose another name",
            entry.role
        );
        entry.role = role.unwrap_or(entry.role);
        entry.identity_header = identity_header.or(entry.identity_header.take());
        entry.digests.push(TokenDigest::of(token.expose()));
        Ok(())
    })
}

fn revoke(dir: &Path, name: &TokenName, old: bool) -> Result<Revised> {
    change(dir, name, None, |entry| {
        ensure!(!old || !entry.digests.is_empty(), "{name} has no newer token: run `token add` first");
        entry.digests.drain(..entry.digests.len() - usize::from(old));
        entry.initial = false;
        Ok(())
    })
}

/// With a role, the name may be new.
fn change(
    dir: &Path,
    name: &TokenName,
    role: Option<Role>,
    edit: impl FnOnce(&mut TokenEntry) -> Result<()>,
) -> Result<Revised> {
    Deployment::revise(dir, Scope::default(), |cluster, in_force| {
        let known = cluster.all_tokens().into_iter().find(|entry| entry.name == *name);
        let entry = known.or(role.map(|role| TokenEntry::new(name.clone(), role)));
        let mut entry =
            entry.with_context(|| format!("no token is named {name}: a new one needs `token add --role`"))?;
        let before = entry.digests.clone();
        edit(&mut entry)?;
        cluster.revoke_tokens(before.into_iter().filter(|digest| !entry.digests.contains(digest)));
        cluster.tokens.retain(|other| other.name != *name);
        cluster.tokens.push(entry);
        cluster.tokens.sort_by(|a, b| a.name.cmp(&b.name));
        // A folder that has applied nothing cannot tell whether its servers run, so its first revision counts.
        let (before, after) = (admin_tokens(in_force), admin_tokens(cluster));
        ensure!(
            before.is_empty() || before.iter().any(|it| after.contains(it)),
            "that would lock you out, since no other admin token is in force: add one, apply, and then do this"
        );
        Ok(())
    })
}

/// None is the one that `init` wrote.
fn admin_tokens(cluster: &ClusterFile) -> Vec<Option<TokenDigest>> {
    let admins = cluster.all_tokens().into_iter().filter(|entry| entry.role == Role::Admin);
    admins.flat_map(|it| it.digests.into_iter().map(Some).chain(it.initial.then_some(None))).collect()
}

fn list(cluster: &ClusterFile) -> Result<()> {
    for TokenEntry { name, role, digests, initial, identity_header } in cluster.all_tokens() {
        let state = match digests.len() + usize::from(initial) {
            0 => ", revoked".into(),
            1 => String::new(),
            count => format!(", {count} tokens"),
        };
        let proxy =
            identity_header.map(|header| format!(", a proxy that sends {header}")).unwrap_or_default();
        writeln!(io::stdout(), "{name}: {role}{proxy}{state}")?;
    }
    Ok(())
}

fn token_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("tokens/{name}.toml"))
}

impl Deployment {
    pub(crate) fn token_path(&self, name: &str) -> PathBuf {
        token_path(self.dir(), name)
    }

    pub(crate) fn write_token(&self, name: &TokenName, token: Secret) -> Result<()> {
        make_private_folder(&self.dir().join("tokens"))?;
        let text = toml::to_string(&self.client_file(Some(token)))?;
        replace_durably(&self.token_path(name.as_str()), text.as_bytes())
    }

    /// Brings every client's file up to date with the servers' addresses and authorities, and removes those
    /// whose tokens are revoked.
    pub(crate) fn write_clients(&self) -> Result<()> {
        for TokenEntry { name, digests, initial, .. } in self.cluster().all_tokens() {
            let path = self.token_path(name.as_str());
            let current = |path: &Path| {
                let token = ClientFile::load(path).ok()?.token?;
                digests.contains(&TokenDigest::of(token.expose())).then(|| self.client_file(Some(token)))
            };
            let newest = current(&path);
            if newest.is_some() || digests.is_empty() {
                write_or_remove(&path, newest.as_ref())?;
            }
            let (path, first) = match name.as_str() {
                INITIAL_READER => (self.reader_path(), self.reader_file()),
                INITIAL_ADMIN => (self.admin_path(), self.admin_file()),
                _ => continue,
            };
            // The old token stays here until it is revoked, since it must apply the new one.
            let file = initial.then_some(first).or_else(|| current(&path)).or(newest);
            write_or_remove(&path, file.as_ref())?;
        }
        Ok(())
    }
}

pub(crate) fn write_or_remove(path: &Path, file: Option<&ClientFile>) -> Result<()> {
    match file {
        Some(file) => write_toml(path, file),
        None if path.exists() => {
            fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))
        }
        None => Ok(()),
    }
}
