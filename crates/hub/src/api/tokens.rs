//! Whom a hub admits: those whom every zone does, so that any zone's revocation counts, and no zone lets anyone into another.
//!
//! An administrator of all zones may speak for a zone that `apply` has missed. That counts until the zone's next revision.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use floodwatch_config::{ClusterFile, InitialTokens, OwedTokens, Revoked, TokenEntry};
use floodwatch_server::shared::{Answer, Callers, MAX_EDIT_BYTES, Permit, Refusal, large_body};
use futures_util::future::select_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::Hub;
use super::one_zone::Named;
use crate::zone::{Known, Zone};

const FILE: &str = "owed-tokens.json";

/// For each zone.
pub type Owed = watch::Sender<Vec<Option<StandIn>>>;

#[derive(Serialize, Deserialize)]
pub struct StandIn {
    /// The zone's revision whose tokens these replace.
    replaces: u64,
    tokens: Vec<TokenEntry>,
    #[serde(default)]
    revoked: Revoked,
}

pub fn follow(initial: InitialTokens, zones: &[Arc<Zone>]) -> (watch::Receiver<Callers>, Owed) {
    let (sender, mut owed) = watch::channel(zones.iter().map(|zone| zone.read_note(FILE)).collect());
    let mut known: Vec<_> = zones.iter().map(|zone| zone.known.subscribe()).collect();
    let (publish, admitted) = watch::channel(callers(initial, &mut known, &mut owed));
    tokio::spawn(async move {
        loop {
            let changed = tokio::select! {
                (changed, ..) = select_all(known.iter_mut().map(|known| Box::pin(known.changed()))) => changed,
                changed = owed.changed() => changed,
            };
            let Ok(()) = changed else { return };
            publish.send_replace(callers(initial, &mut known, &mut owed));
        }
    });
    (admitted, sender)
}

fn callers(
    initial: InitialTokens,
    known: &mut [watch::Receiver<Option<Arc<Known>>>],
    owed: &mut watch::Receiver<Vec<Option<StandIn>>>,
) -> Callers {
    let owed = owed.borrow_and_update();
    let access = |(known, owed): (&mut watch::Receiver<Option<Arc<Known>>>, &Option<StandIn>)| {
        let known = known.borrow_and_update().clone()?;
        let own = known.configuration.in_force();
        let tokens = owed
            .as_ref()
            .filter(|owed| owed.replaces == own.revision)
            .map_or(&own.tokens, |owed| &owed.tokens);
        Some(ClusterFile {
            tokens: tokens.clone(),
            ..ClusterFile::new(own.name.clone(), Vec::new(), Vec::new())
        })
    };
    Callers::of_zones(initial, Vec::from_iter(known.iter_mut().zip(&*owed).filter_map(access)).iter())
}

pub async fn owe(
    State(hub): State<Arc<Hub>>,
    name: Named,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<()> {
    let zone = hub.zone_named(&name?.0)?;
    let OwedTokens { revision, tokens } = serde_json::from_slice(&large_body(body, MAX_EDIT_BYTES).await?)
        .map_err(|why| Refusal::new(StatusCode::BAD_REQUEST, why))?;
    permit.caller()?;
    let Some(known) = hub.known(zone).filter(|known| known.configuration.revision() < revision) else {
        return Ok(());
    };
    // Neither what the zone has revoked may return, nor what an earlier stand-in has.
    let (mut last, replaces) = (known.configuration.in_force().to_file(), known.configuration.revision());
    if let Some(earlier) = hub.owed_tokens.borrow()[zone].as_ref().filter(|it| it.replaces == replaces) {
        (last.tokens, last.revoked) = (earlier.tokens.clone(), earlier.revoked.clone());
    }
    let mut next = ClusterFile { tokens, ..last.clone() };
    next.inherit_revocations(&last).map_err(|why| Refusal::new(StatusCode::CONFLICT, why))?;
    let stand_in = StandIn { replaces, tokens: next.tokens, revoked: next.revoked };
    hub.zones[zone].write_note(FILE, &stand_in).await.map_err(Refusal::unavailable)?;
    hub.owed_tokens.send_modify(|owed| owed[zone] = Some(stand_in));
    Ok(())
}
