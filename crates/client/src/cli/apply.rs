//! `floodwatch apply`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use floodwatch_config::{
    Base, Inventory, Lineage, Outline, Rows, ServerFile, Stamps, Submission, Tables, Undoes, read_text,
};
use floodwatch_model::names::{ServerName, list};
use floodwatch_setup::{Provisioned, ZonedFolder, differing_among, name_some, names_in, take_turn, tried};
use floodwatch_tables::{Blob, Digest};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use super::admin::in_turn;
use super::configuration::file_in_force;
use super::zones::ZoneArgs;
use crate::words::printable;
use crate::{Client, Error};

const PATH: &str = "/v1/admin/cluster";

#[derive(clap::Args)]
pub struct Args {
    /// The deployment's folder, as `init` wrote it
    dir: PathBuf,
    /// Say what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Also undo the changes that the folder lacks, by the API or from other folders. No revocation is undone
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    cluster: ZoneArgs,
}

#[derive(Deserialize)]
struct Applied {
    revision: u64,
    members: Vec<ServerName>,
    changes: Vec<String>,
    /// Above every write that the servers have.
    stamp: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    DryRun,
    /// A dry run that also needs the new servers to be running.
    Rehearsal,
    Change,
}

/// A deployment's folder, as it was when it was read.
struct Folder {
    path: PathBuf,
    text: String,
    base: Option<Base>,
    lineage: Lineage,
    overwritten: Rows,
    stamps: Stamps,
    undoes: Undoes,
}

/// The tables of a folder's `cluster.toml`, and of its base.
struct Contents {
    file: Tables,
    base: Option<Tables>,
    is_base_exported: bool,
    /// That of the list in both, if they have only its outline.
    list_digest: Option<Digest>,
}

pub async fn run(Args { dir, dry_run, replace, cluster }: Args) -> Result<()> {
    let undoes = if replace { Undoes::Everything } else { Undoes::Nothing };
    let zoned = ZonedFolder::open(&dir)?;
    let to_one = async |dir: &Path, client| apply(dir, zoned.as_ref(), client, dry_run, undoes).await;
    let whole_folder = cluster.whole_folder(&dir)?;
    if let Some((folder, hubs)) = &whole_folder {
        let step = if dry_run { Step::DryRun } else { Step::Rehearsal };
        let checked = super::apply_zones::check_all(folder, hubs, undoes, step).await;
        if let Some(stamp) = checked.context("nothing was changed")?.filter(|_| !dry_run) {
            note_try(folder, stamp)?;
        }
    }
    match whole_folder.filter(|_| !dry_run) {
        Some((folder, hubs)) => super::apply_zones::run(&folder, &hubs, undoes).await,
        None => cluster.in_folders(&dir, to_one).await,
    }?;
    match ZonedFolder::open(&dir)?
        .filter(|folder| !dry_run && cluster.zone.iter().all(|it| folder.is_joining(it)))
    {
        Some(folder) => super::apply_zones::fill_new_zones(&folder, &cluster.cluster.client()?).await,
        None => Ok(()),
    }
}

/// A folder whose revision a server has taken in a dry run.
pub(super) struct Checked {
    folder: Folder,
    contents: Contents,
    checker: usize,
    plan: Applied,
}

impl Checked {
    pub(super) fn stamp(&self) -> u64 {
        self.plan.stamp
    }
}

/// Before any zone gets a revision, its rows get one stamp for all zones.
fn note_try(folder: &ZonedFolder, stamp: u64) -> Result<()> {
    folder.zones().try_for_each(|(_, dir)| tried::note(&dir, stamp))
}

pub(super) async fn check(dir: &Path, client: &Client, undoes: Undoes, step: Step) -> Result<Checked> {
    let mut folder = Folder::read(dir, undoes)?;
    let contents = folder.contents(&folder.outline(dir))?;
    folder.check_overwritten(&contents, client).await?;
    if contents.base.is_some() {
        folder.lineage = contents.added_to(folder.lineage)?;
    }
    let ask = async |server| Ok((server, folder.send(&contents, client, server, step).await?));
    let (_, (checker, plan)) = in_turn(client, ask).await?;
    Ok(Checked { folder, contents, checker, plan })
}

/// The names of the regions, cells and routers that the folder adds to its base, and of those that it removes.
pub(super) fn changed_names(dir: &Path) -> Result<[BTreeSet<String>; 2]> {
    let folder = Folder::read(dir, Undoes::Nothing)?;
    let Contents { file, base, .. } = folder.contents(&folder.outline(dir))?;
    let names = |tables: Tables| tables.topology().map(|it| names_in(&it));
    let (file, base) = (names(file)?, base.map(names).transpose()?.unwrap_or_default());
    Ok([&file - &base, &base - &file])
}

/// `zoned` is the folder around `dir`, if that is a zone's.
pub async fn apply(
    dir: &Path,
    zoned: Option<&ZonedFolder>,
    client: Client,
    dry_run: bool,
    undoes: Undoes,
) -> Result<()> {
    let (Checked { mut folder, contents, checker, plan }, mut out) =
        (check(dir, &client, undoes, Step::DryRun).await?, io::stdout());
    for change in &plan.changes {
        writeln!(out, "revision {} {}", plan.revision, printable(change))?;
    }
    if dry_run {
        return Ok(writeln!(out, "revision {} can be applied; nothing was changed", plan.revision)?);
    }
    if let Some(zoned) = zoned {
        note_try(zoned, plan.stamp)?;
        folder.stamps = tried::stamps(dir, &folder.text)?;
    }
    // First, since the revision may come into force though this command is cut off.
    let descends = contents.note_lineage(dir);
    // Those before it have just failed, perhaps slowly.
    let mut order: Vec<_> = (0..client.servers().len()).collect();
    order.rotate_left(checker);
    let client = client.only(&order);
    let (_, done) =
        in_turn(&client, async |server| folder.send(&contents, &client, server, Step::Change).await).await?;
    writeln!(
        out,
        "revision {} is in force, and the ledger's members are {}",
        done.revision,
        list(&done.members)
    )?;
    let spent = contents.file.servers.iter().try_for_each(|server| spend_token(dir, &server.name));
    for error in [descends, spent, folder.note_applied(dir, &contents)].into_iter().filter_map(Result::err) {
        writeln!(io::stderr(), "warning: {error:#}")?;
    }
    Ok(())
}

pub(super) fn lineage_of(dir: &Path) -> Result<Lineage> {
    let folder = Folder::read(dir, Undoes::Nothing)?;
    folder.contents(&folder.outline(dir))?.added_to(folder.lineage)
}

impl Contents {
    fn note_lineage(&self, dir: &Path) -> Result<()> {
        let _turn = take_turn(dir)?;
        self.added_to(Lineage::read(dir)?)?.note(dir)
    }

    fn added_to(&self, lineage: Lineage) -> Result<Lineage> {
        let files = self.base.iter().chain([&self.file]).map(|tables| &**tables);
        lineage
            .with(files, self.list_digest)?
            .with_export(self.base.as_deref().filter(|_| self.is_base_exported))
    }
}

impl Folder {
    fn read(dir: &Path, undoes: Undoes) -> Result<Self> {
        let (path, _turn) = (dir.join("cluster.toml"), take_turn(dir)?);
        let (text, base) = (read_text(&path)?, Base::read(dir)?);
        let (lineage, overwritten) = (Lineage::read(dir)?, Provisioned::Overwritten.read(dir)?);
        Ok(Self { stamps: tried::stamps(dir, &text)?, path, text, base, lineage, overwritten, undoes })
    }

    async fn check_overwritten(&self, Contents { file, base, .. }: &Contents, client: &Client) -> Result<()> {
        let base = base.as_ref().filter(|_| self.undoes == Undoes::Nothing);
        let changed = base.map(|base| differing_among(&self.overwritten, base, file));
        let Some(changed) = changed.filter(|rows| !rows.is_empty()) else { return Ok(()) };
        // The API may have taken its change back since the export.
        match name_some(&differing_among(&changed, &file_in_force(client).await?, file)) {
            Some(rows) => bail!(
                "a list that was given to `init --update` undoes what the API or another folder has set for {rows}: \
                 put those changes into the list and give it again, or undo just those with `floodwatch prefixes` or \
                 `routers`. `apply --replace` undoes all that the folder lacks"
            ),
            None => Ok(()),
        }
    }

    /// The servers have the list of the base, so one that has not changed since need not be read.
    fn outline(&self, dir: &Path) -> Outline {
        self.base.as_ref().map(|base| Outline::of(dir, &[&self.text, &base.text])).unwrap_or_default()
    }

    fn contents(&self, outline: &Outline) -> Result<Contents> {
        let file = outline.parse(&self.text).and_then(|file| file.topology().and(Tables::new(file)));
        Ok(Contents {
            file: file.with_context(|| format!("in {}", self.path.display()))?,
            base: self.base.as_ref().map(|base| Tables::new(base.file(outline)?)).transpose()?,
            is_base_exported: self.base.as_ref().is_some_and(|base| base.exported_from.is_some()),
            list_digest: outline.list_digest(),
        })
    }

    /// It sends only what differs from the base, unless the server turns out to lack some of that.
    async fn send(&self, contents: &Contents, client: &Client, server: usize, step: Step) -> Result<Applied> {
        let send = async |contents: &Contents, known: Inventory| {
            let body = self.submission(contents, &known).bytes().clone();
            let query = match step {
                Step::Change => {
                    return client.change(server, PATH, |request| request.body(body.clone())).await;
                }
                Step::DryRun => "dry_run=true",
                Step::Rehearsal => "dry_run=true&rehearse=true",
            };
            client
                .patiently(
                    server,
                    client.request(server, Method::POST, &format!("{PATH}?{query}")).body(body),
                )
                .await
        };
        match send(contents, Inventory::of(contents.base.iter().flat_map(Tables::blobs))).await {
            Err(Error::Refused { status: StatusCode::PRECONDITION_FAILED, .. }) => {
                Ok(send(&self.contents(&Outline::default())?, Inventory::default()).await?)
            }
            answer => Ok(answer?),
        }
    }

    fn submission(&self, Contents { file, base, list_digest, .. }: &Contents, known: &Inventory) -> Blob {
        let export = self.base.as_ref().and_then(|it| it.exported_from.clone()).zip(base.as_ref());
        let own = Inventory::of(file.blobs());
        let of_export = export.iter().flat_map(|(_, base)| base.blobs()).filter(|blob| !own.has(blob));
        let digests = |it: &Tables| list_digest.map_or(it.digests(), |list| it.digests().with_prefixes(list));
        Blob::encode(&Submission {
            file: digests(file),
            blobs: file.blobs().chain(of_export).filter(|blob| !known.has(blob)).cloned().collect(),
            export: export.map(|(ledger, base)| (ledger, digests(base))),
            lineage: self.lineage.clone(),
            undoes: self.undoes,
            stamps: self.stamps.clone(),
        })
    }

    /// An export that was applied unchanged stays the base, since the servers do not take it for theirs.
    fn note_applied(&self, dir: &Path, Contents { file, base, .. }: &Contents) -> Result<()> {
        let _turn = take_turn(dir)?;
        if self.undoes != Undoes::Nothing {
            Provisioned::on_replaced(dir, &self.overwritten)?;
        }
        if base.as_ref() != Some(file) {
            Base::note(dir, &self.text, None)?;
        }
        tried::forget(dir)
    }
}

/// The ledger stands, so no copy that is made of this file from now on may found another.
fn spend_token(dir: &Path, server: &ServerName) -> Result<()> {
    let path = dir.join(format!("server-{server}.toml"));
    if ServerFile::load(&path).is_ok_and(|file| file.founding_token.is_some()) {
        ServerFile::spend_founding_token(&path)?;
    }
    Ok(())
}
