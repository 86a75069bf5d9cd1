//! `floodwatch apply`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use floodwatch_config::{
    Base, ClusterFile, Inventory, ServerFile, Submission, Tables, WholeList, parse_toml, read_text,
};
use floodwatch_model::names::{ServerName, list};
use floodwatch_setup::take_turn;
use floodwatch_tables::Blob;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::ClusterArgs;
use super::admin::in_turn;
use crate::words::printable;
use crate::{Client, Error};

/// For a sign of life. The request itself takes as long as its file and the links need.
const PATIENCE: Duration = Duration::from_secs(10);
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The deployment's folder, as `init` wrote it
    dir: PathBuf,
    /// Say what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Also undo every change that the API has made to prefixes and routers
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Deserialize)]
struct Applied {
    revision: u64,
    members: Vec<ServerName>,
    changes: Vec<String>,
}

/// A deployment's folder, as it was when it was read.
struct Folder {
    text: String,
    file: Tables,
    base: Option<Tables>,
    exported_from: Option<String>,
    whole_list: Option<WholeList>,
    replaces_all: bool,
}

pub async fn run(Args { dir, dry_run, replace, cluster }: Args) -> Result<()> {
    let (client, mut out) = (cluster.client()?, io::stdout());
    let folder = Folder::read(&dir, replace)?;
    let (checker, plan) =
        in_turn(&client, async |server| Ok(folder.send(&client, server, true).await?)).await?;
    for change in &plan.changes {
        writeln!(out, "revision {} {}", plan.revision, printable(change))?;
    }
    if dry_run {
        return Ok(writeln!(out, "revision {} can be applied; nothing was changed", plan.revision)?);
    }
    // Those before it have just failed, perhaps slowly.
    let mut order: Vec<_> = (0..client.servers().len()).collect();
    order.rotate_left(client.servers().iter().position(|url| url == checker).unwrap_or(0));
    let client = client.only(&order);
    let (_, done) = in_turn(&client, async |server| Ok(folder.send(&client, server, false).await?)).await?;
    writeln!(
        out,
        "revision {} is in force, and the ledger's members are {}",
        done.revision,
        list(&done.members)
    )?;
    let spent = folder.file.servers.iter().try_for_each(|server| spend_token(&dir, &server.name));
    for error in [spent, folder.note_applied(&dir)].into_iter().filter_map(Result::err) {
        writeln!(io::stderr(), "warning: {error:#}")?;
    }
    Ok(())
}

impl Folder {
    fn read(dir: &Path, replaces_all: bool) -> Result<Self> {
        let (path, _turn) = (dir.join("cluster.toml"), take_turn(dir)?);
        let text = read_text(&path)?;
        let check =
            || parse_toml::<ClusterFile>(&text).and_then(|file| file.topology().and(Tables::new(file)));
        let file = check().with_context(|| format!("in {}", path.display()))?;
        let (base, exported_from) = match Base::read(dir)? {
            Some(Base { file, exported_from }) => (Some(Tables::new(file)?), exported_from),
            None => (None, None),
        };
        Ok(Self { text, file, base, exported_from, whole_list: WholeList::read(dir)?, replaces_all })
    }

    /// It sends only what differs from the base, unless the server turns out to lack some of that.
    async fn send(&self, client: &Client, server: usize, dry_run: bool) -> Result<Applied, Error> {
        let send = async |known: Inventory| {
            let request =
                client.request(server, Method::POST, &format!("/v1/admin/cluster?dry_run={dry_run}"));
            patiently(client, server, request.body(self.submission(&known).bytes().clone())).await
        };
        match send(Inventory::of(self.base.iter().flat_map(Tables::blobs))).await {
            Err(Error::Refused { status: StatusCode::PRECONDITION_FAILED, .. }) => {
                send(Inventory::default()).await
            }
            answer => answer,
        }
    }

    fn submission(&self, known: &Inventory) -> Blob {
        let export = self.exported_from.clone().zip(self.base.as_ref());
        let own = Inventory::of(self.file.blobs());
        let of_export = export.iter().flat_map(|(_, base)| base.blobs()).filter(|blob| !own.has(blob));
        Blob::encode(&Submission {
            file: self.file.digests(),
            blobs: self.file.blobs().chain(of_export).filter(|blob| !known.has(blob)).cloned().collect(),
            export: export.map(|(ledger, base)| (ledger, base.digests())),
            whole_list: self.whole_list,
            replaces_all: self.replaces_all,
        })
    }

    /// An export that was applied unchanged stays the base, since the servers do not take it for theirs.
    fn note_applied(&self, dir: &Path) -> Result<()> {
        let _turn = take_turn(dir)?;
        if WholeList::read(dir)? == self.whole_list {
            WholeList::forget(dir)?;
        }
        if self.base.as_ref() == Some(&self.file) { Ok(()) } else { Base::note(dir, &self.text, None) }
    }
}

/// Waits for the answer for as long as the server shows signs of life.
pub(super) async fn patiently<T: DeserializeOwned>(
    client: &Client,
    server: usize,
    request: RequestBuilder,
) -> Result<T, Error> {
    let answer = async {
        let answer = client.send(server, request).await?.json().await;
        answer.map_err(|error| Error::unavailable(&client.servers()[server], error))
    };
    tokio::select! {
        answer = answer => answer,
        error = until_dead(client, server) => Err(error),
    }
}

pub(super) async fn until_dead(client: &Client, server: usize) -> Error {
    loop {
        sleep(PROBE_EVERY).await;
        match client.request(server, Method::GET, "/healthz").timeout(PATIENCE).send().await {
            Err(error) if error.is_timeout() => return Error::unavailable(&client.servers()[server], error),
            // A server that has stopped ends the request too, perhaps with its answer.
            _ => {}
        }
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
