//! `floodwatch token`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use floodwatch_config::{
    ClientFile, ClusterFile, Expiry, INITIAL_ADMIN, INITIAL_READER, Role, Secret, TokenDigest, TokenEntry,
    TokenName, make_private_folder, replace_durably, write_toml,
};
use floodwatch_model::time::{UnixMs, parse_seconds};

use crate::secrets::random_token;
use crate::turn::take_turn;
use crate::{Deployment, Revised, Scope, ZonedFolder, token_import};

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  floodwatch token add prod alice --role operator    # writes prod/tokens/alice.toml
  floodwatch token add prod acme-noc --role customer --customer acme --for 365d
  floodwatch token revoke prod alice
  floodwatch apply prod --config prod/admin.toml     # after any of them")]
pub enum Command {
    /// Issue a token. If the name has one already, both count until `revoke --old`
    Add {
        /// The deployment's folder
        dir: PathBuf,
        /// Of the person or program, as logs and orders will show it
        name: TokenName,
        #[command(flatten)]
        terms: Terms,
    },
    /// Issue a customer's token for each row of a CSV file with the columns name and customer
    Import {
        /// The deployment's folder
        dir: PathBuf,
        /// If a name has a token already, both count until the older expires or is revoked
        file: PathBuf,
        /// Write the names and their tokens to this new CSV file, and nowhere else
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        #[command(flatten)]
        lifetime: Lifetime,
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
    /// List the names, their roles, and when their tokens expire
    List {
        /// The deployment's folder
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Terms {
    /// [default: the role that the name has]
    #[arg(long)]
    role: Option<Role>,
    /// For the role customer: the name, exactly as the prefix list has it
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    #[command(flatten)]
    lifetime: Lifetime,
    /// For a proxy: the header in which it names the person behind each request
    #[arg(long, value_name = "HEADER")]
    identity_header: Option<String>,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Lifetime {
    /// The token expires after this long, such as 12h or 90d
    #[arg(long = "for", value_name = "TIME", value_parser = expiry_after)]
    lasts: Option<Expiry>,
    /// The token expires at the start of this date in UTC, at a time such as 2027-04-01T14:00Z, or never
    #[arg(long, value_name = "TIME", conflicts_with = "lasts")]
    until: Option<Expiry>,
}

fn now() -> UnixMs {
    SystemTime::now().into()
}

/// In whole seconds, rounded up.
fn expiry_after(text: &str) -> Result<Expiry> {
    let seconds =
        parse_seconds(text).filter(|&it| it > 0).context("write a time like 90s, 30m, 12h or 90d")?;
    Ok(Expiry::At(UnixMs(now().0.next_multiple_of(1000)) + Duration::from_secs(seconds.into())))
}

/// In a folder with zones, every zone gets the same change.
pub fn run(command: Command) -> Result<()> {
    let (Command::Add { dir, .. }
    | Command::Import { dir, .. }
    | Command::Revoke { dir, .. }
    | Command::List { dir }) = &command;
    let (_turn, token) = (take_turn(dir)?, random_token());
    let zoned = ZonedFolder::open(dir)?;
    let folders = zoned.as_ref().map_or(vec![dir.clone()], |it| it.zones().map(|(_, dir)| dir).collect());
    let in_each = |edit: &dyn Fn(&mut Entries) -> Result<()>| -> Result<Vec<_>> {
        folders.iter().map(|dir| change(dir, edit)).collect()
    };
    let (named, revised, said) = match &command {
        Command::List { .. } => return list(Deployment::open(&folders[0])?.cluster()),
        Command::Add { name, terms, .. } => (
            Some(name),
            in_each(&|entries| add(entries, name, terms, &token))?,
            format!("Wrote {}, for {name} only.", token_path(dir, name.as_str()).display()),
        ),
        Command::Import { file, out, lifetime, .. } => {
            let (rows, role) = (token_import::read(file)?, Some(Role::Customer));
            let terms = |customer| Terms {
                role,
                customer: Some(customer),
                lifetime: *lifetime,
                identity_header: None,
            };
            let revised = in_each(&|entries| {
                rows.iter()
                    .try_for_each(|row| add(entries, &row.name, &terms(row.customer.clone()), &row.token))
            })?;
            token_import::write(out, &rows)?;
            (None, revised, format!("Wrote the tokens to {}.", out.display()))
        }
        Command::Revoke { name, old, .. } => (
            Some(name),
            in_each(&|entries| revoke(entries, name, *old))?,
            format!("Revoked the {}tokens of {name}.", if *old { "older " } else { "" }),
        ),
    };
    let mut apply = String::new();
    for revised in revised {
        let deployment = revised.write()?;
        if let Command::Add { name, .. } = &command {
            deployment.write_token(name, token.clone())?;
        }
        deployment.write_clients_among(|own| {
            Some(own) == named || [INITIAL_READER, INITIAL_ADMIN].contains(&own.as_str())
        })?;
        apply = deployment.apply_command();
    }
    if let Some(zoned) = zoned {
        zoned.issue()?;
        apply = zoned.apply_command();
    }
    Ok(writeln!(io::stdout(), "{said} Put that in force with:\n  {apply}")?)
}

/// The tables of `cluster.toml`.
type Entries = BTreeMap<TokenName, TokenEntry>;

/// With a role, the name may be new.
fn entry<'a>(entries: &'a mut Entries, name: &TokenName, role: Option<Role>) -> Result<&'a mut TokenEntry> {
    if !entries.contains_key(name) {
        let new = TokenEntry::initial(name.as_str()).or(role.map(|role| TokenEntry::new(name.clone(), role)));
        entries.extend(new.map(|new| (name.clone(), new)));
    }
    entries
        .get_mut(name)
        .with_context(|| format!("no token is named {name}: a new one needs `token add --role`"))
}

fn add(entries: &mut Entries, name: &TokenName, terms: &Terms, token: &Secret) -> Result<()> {
    let Terms { role, customer, identity_header, lifetime } = terms;
    let expiry = lifetime.lasts.or(lifetime.until);
    if let Some(expiry) = expiry {
        ensure!(!expiry.has_passed(now()), "{expiry} has passed, so the token would never count");
    }
    let entry = entry(entries, name, *role)?;
    let role = role.unwrap_or(entry.role);
    let customer = customer.clone().or(entry.customer.clone().filter(|_| role == Role::Customer));
    ensure!(
        (role, &customer) == (entry.role, &entry.customer) || entry.digests.is_empty() && !entry.initial,
        "{name} has a token with the role {}, and a token's role never changes: revoke it first, or \
             choose another name",
        entry.rights()
    );
    ensure!(
        expiry.is_some() || entry.tokens().last().is_none_or(|(_, last)| last == Expiry::Never),
        "the last token of {name} has an expiry: give --for or --until, which may be `never`"
    );
    (entry.role, entry.customer) = (role, customer);
    entry.identity_header = identity_header.clone().or(entry.identity_header.take());
    let new = (TokenDigest::of(token.expose()), expiry.unwrap_or(Expiry::Never));
    entry.set_tokens(entry.tokens().chain([new]).collect());
    Ok(())
}

fn revoke(entries: &mut Entries, name: &TokenName, old: bool) -> Result<()> {
    let entry = entry(entries, name, None)?;
    ensure!(!old || !entry.digests.is_empty(), "{name} has no newer token: run `token add` first");
    entry.set_tokens(Vec::from_iter(entry.tokens().last().filter(|_| old)));
    entry.initial = false;
    Ok(())
}

fn change(dir: &Path, edit: impl FnOnce(&mut Entries) -> Result<()>) -> Result<Revised> {
    Deployment::revise(dir, Scope::default(), |cluster, in_force| {
        let digests = |cluster: &ClusterFile| {
            BTreeSet::from_iter(cluster.tokens.iter().flat_map(|it| it.digests.clone()))
        };
        let (earlier, mut entries) = (digests(cluster), Entries::new());
        for entry in cluster.tokens.drain(..) {
            if let Some(twin) = entries.insert(entry.name.clone(), entry) {
                bail!("two tokens are named {}: remove one", twin.name);
            }
        }
        edit(&mut entries)?;
        cluster.tokens = entries.into_values().collect();
        cluster.revoke_tokens(&earlier - &digests(cluster));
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
    let (now, mut out) = (now(), io::BufWriter::new(io::stdout()));
    for entry in cluster.all_tokens() {
        let state = match entry.digests.len() + usize::from(entry.initial) {
            0 => ", revoked".into(),
            1 => String::new(),
            count => format!(", {count} tokens"),
        };
        let expires = String::from_iter(entry.expires.iter().map(|expiry| match expiry.has_passed(now) {
            true => format!(", expired {expiry}"),
            false => format!(", expires {expiry}"),
        }));
        let proxy = entry.identity_header.as_ref().map(|header| format!(", a proxy that sends {header}"));
        writeln!(out, "{}: {}{}{state}{expires}", entry.name, entry.rights(), proxy.unwrap_or_default())?;
    }
    Ok(out.flush()?)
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
        self.write_clients_among(|_| true)
    }

    fn write_clients_among(&self, is_wanted: impl Fn(&TokenName) -> bool) -> Result<()> {
        let wanted = self.cluster().all_tokens().into_iter().filter(|entry| is_wanted(&entry.name));
        for TokenEntry { name, digests, initial, .. } in wanted {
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
        // There may be a file for each of 20,000 customers.
        Some(file) if fs::read_to_string(path).ok() == Some(toml::to_string(file)?) => Ok(()),
        Some(file) => write_toml(path, file),
        None if path.exists() => {
            fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))
        }
        None => Ok(()),
    }
}
