//! Puts a revision of `cluster.toml` in force, and gives out the one that is.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use floodwatch_config::{
    BASE_HEADER, ClusterFile, Configuration, LEDGER_HEADER, Lineage, Stamps, Submission, Tables, Undoes,
    parse_toml,
};
use floodwatch_model::base::Base;
use floodwatch_model::names::{ServerName, list};
use floodwatch_tables::{Blob, Blobs, LoadError};
use futures_util::future::join_all;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::Api;
use super::access::{Permit, large_body};
use super::configure::{Done, Export, Options, PATIENCE, Request, WholeFile, Wish, rehearse, submit};
use super::error::{Answer, Refusal};
use crate::peers::{Errand, Outcome};

pub const PATH: &str = "/v1/admin/cluster";
/// Room for the tables of a folder, and for those of its base.
pub const MAX_SUBMISSION_BYTES: usize = 256 << 20;

#[derive(Serialize, ToSchema)]
pub struct Applied {
    revision: u64,
    /// The number that the ledger gave to the configuration. It also rises with each change by the API.
    version: u64,
    /// For the next change.
    base: Base,
    members: BTreeSet<ServerName>,
    /// What differs from the version before, for people.
    changes: Vec<String>,
}

#[derive(Serialize)]
pub struct FolderApplied {
    #[serde(flatten)]
    applied: Applied,
    /// Above every write in this zone. A folder with zones takes it from a dry run, for its [`Stamps`].
    stamp: u64,
}

/// Replace the configuration with a cluster.toml
///
/// It succeeds once the file is in the ledger and its members vote. It undoes the changes that the API has made to
/// prefixes and routers, unless the file has them too, and names those.
#[utoipa::path(put, path = "/v1/admin/cluster", params(Options), security(("admin" = [])),
    request_body(content = String, content_type = "application/toml"), responses(
        (status = 200, description = "It is in force", body = Applied),
        (status = 400, description = "The file is not valid", body = Refusal),
        (status = 409, description = "Something was written after `base`, the file cannot follow the revision in force, or a server that it needs does not answer", body = Refusal),
        (status = 428, description = "It needs a base, and the answer has the present one", body = Refusal),
        (status = 503, description = "This server is no member, or has no quorum", body = Refusal),
    ))]
pub async fn apply(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<Json<Applied>> {
    let Query(options) = options?;
    let text = large_body(body, ClusterFile::MAX_BYTES).await?;
    permit.caller()?;
    let read = move || {
        let cluster: ClusterFile = parse_toml(str::from_utf8(&text)?)?;
        cluster.topology().and_then(|_| Tables::new(cluster))
    };
    let file = spawn_blocking(read).await.expect("a panic aborts").map_err(invalid)?;
    let (lineage, stamps) = (Lineage::default(), Stamps::default());
    let file = WholeFile { file, export: None, lineage, undoes: Undoes::Everything, stamps };
    Ok(Json(put_in_force(&api, permit, file, options).await?.applied))
}

/// What `floodwatch apply` calls. Its body is a [`Submission`], which may change with any release.
pub async fn apply_folder(
    State(api): State<Arc<Api>>,
    options: Result<Query<Options>, QueryRejection>,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<Json<FolderApplied>> {
    let Query(options) = options?;
    let bytes = large_body(body, MAX_SUBMISSION_BYTES).await?;
    permit.caller()?;
    let (ledger, own) = (api.present().await?.ledger.to_string(), api.config_in_force().await?);
    let read = move || unpack(Blob::from(bytes).decode()?, own.configuration.as_ref(), &ledger);
    let file =
        spawn_blocking(read).await.expect("a panic aborts").map_err(|why| match why.downcast_ref() {
            Some(LoadError::Missing) => Refusal::new(StatusCode::PRECONDITION_FAILED, why),
            _ => invalid(why),
        })?;
    put_in_force(&api, permit, file, options).await.map(Json)
}

fn unpack(submission: Submission, running: Option<&Configuration>, ledger: &str) -> Result<WholeFile> {
    let Submission { file: digests, export, lineage, undoes, stamps, blobs } = submission;
    let blobs: Blobs = running.into_iter().flat_map(Configuration::blobs).cloned().chain(blobs).collect();
    let load = |digests| {
        let tables = Tables::load(digests, &blobs, running.map(Configuration::applied))?;
        ensure!(tables.prefixes.is_valid(), LoadError::Malformed);
        tables.topology().map(|_| tables)
    };
    let export =
        export.map(|(from, base)| load(base).map(|file| Export { file, is_of_this_ledger: from == ledger }));
    let export = export.transpose().context("in the folder's last export")?;
    Ok(WholeFile { file: load(digests)?, export, lineage, undoes, stamps })
}

async fn put_in_force(
    api: &Arc<Api>,
    permit: Permit,
    file: WholeFile,
    options: Options,
) -> Answer<FolderApplied> {
    let (mut configs, mut logged) = (api.revisions.watch(), api.revisions.logged());
    if !logged.borrow().members.contains(&configs.borrow().name) {
        return Err(Refusal::unavailable("this server is not a ledger member: ask another"));
    }
    let is_dry_run = options.dry_run || options.rehearse;
    let request =
        Request { permit, wish: Wish::File(file), base: options.base, if_version: options.if_version };
    let Done { revision, version, base, members, changes, stamp } = match options.rehearse {
        true => rehearse(api, request).await?,
        false => submit(api, request, is_dry_run).await?,
    };
    if is_dry_run {
        return Ok(FolderApplied { applied: Applied { revision, version, base, members, changes }, stamp });
    }
    let in_force = async {
        _ = logged.wait_for(|now| now.members == members).await;
        _ = configs.wait_for(|own| own.topology.version() >= version || !members.contains(&own.name)).await;
    };
    let is_in_force = tokio::select! {
        () = in_force => true,
        () = until_none_downloads(api) => false,
    };
    if !is_in_force {
        return Err(Refusal::unavailable(format!(
            "revision {revision} is recorded, but the members are still {}: they change by themselves once the \
             new ones have copied all that the old ones hold. Their logs say what holds them up",
            list(&logged.borrow().members)
        )));
    }
    Ok(FolderApplied { applied: Applied { revision, version, base, members, changes }, stamp })
}

/// A new member on a slow link gets all the time that it uses. One that is stuck, as on a full disk, does not.
async fn until_none_downloads(api: &Api) {
    let is_downloading = async |(peer, address)| {
        let answer = timeout(PATIENCE, api.peers.ask(&peer, &address, &Errand::CheckDownloads)).await;
        matches!(answer, Ok(Ok(Outcome::Downloading(true))))
    };
    let any_downloads = async || loop {
        sleep(PATIENCE / 15).await;
        if api.peers.is_downloading()
            || join_all(api.peers.addresses().into_iter().map(is_downloading)).await.contains(&true)
        {
            break;
        }
    };
    while timeout(PATIENCE, any_downloads()).await.is_ok() {}
}

/// The configuration in force, as a cluster.toml
///
/// It has every change that any server had confirmed when the request began.
#[utoipa::path(get, path = "/v1/admin/cluster", security(("admin" = [])), responses(
    (status = 200, description = "The file", content_type = "application/toml", body = String,
        headers(("floodwatch-base" = String, description = "The base for a request that sends the file back"))),
    (status = 503, description = "This server has no quorum", body = Refusal),
))]
pub async fn export(
    State(api): State<Arc<Api>>,
    Extension(permit): Extension<Permit>,
) -> Answer<impl IntoResponse> {
    let feed = api.confirmed_read().await?;
    permit.caller_in(&feed).await?;
    let config = api.config_from(feed.config_version().max(1)).await?;
    let present = api.present().await?.in_version(config.topology.version());
    let text =
        spawn_blocking(move || config.cluster.to_toml()).await.expect("a panic aborts").map_err(invalid)?;
    let headers = [
        (header::CONTENT_TYPE.as_str(), "application/toml".to_owned()),
        (LEDGER_HEADER, present.ledger.to_string()),
        (BASE_HEADER, present.base().to_string()),
    ];
    Ok((headers, text))
}

fn invalid(error: anyhow::Error) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, format!("{error:#}")).with_code("bad-revision")
}
