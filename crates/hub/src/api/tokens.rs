//! Whom a hub admits: those whom every zone does, so that any zone's revocation counts, and no zone lets anyone into another.
//!
//! An administrator of all zones may speak for a zone that `apply` has missed. That counts until the zone's next revision.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use floodwatch_config::{ClusterFile, InitialTokens, OwedTokens, Revoked, TokenEntry};
use floodwatch_server::shared::{
    Answer, Callers, MAX_EDIT_BYTES, Permit, Refusal, large_body, needs_a_token,
};
use futures_util::FutureExt;
use futures_util::future::select_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::one_zone::Named;
use super::{Hub, READ_WITHIN};
use crate::zone::Zone;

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
    let (sender, mut owed) = watch::channel(Vec::from_iter(zones.iter().map(|zone| zone.read_note(FILE))));
    let mut sources: Vec<_> =
        zones.iter().map(|it| (it.known.subscribe(), it.heard_tokens.subscribe())).collect();
    let zones = zones.to_vec();
    // In this order, since tokens that have become current stay so.
    let present =
        move |owed: &[_]| (zones.iter().any(|zone| zone.are_tokens_outdated()), tokens_of(&zones, owed));
    let callers_of = move |(are_outdated, tokens): &(bool, Vec<_>)| {
        Callers::of_zones(initial, tokens.iter().cloned()).outdated_if(*are_outdated)
    };
    let mut last = present(&owed.borrow());
    let (publish, admitted) = watch::channel(callers_of(&last));
    tokio::spawn(async move {
        loop {
            let of_zones = sources
                .iter_mut()
                .flat_map(|(known, heard)| [known.changed().boxed(), heard.changed().boxed()]);
            let (Ok(()), ..) = select_all(of_zones.chain([owed.changed().boxed()])).await else { return };
            let next = present(&owed.borrow());
            if next != last {
                publish.send_replace(callers_of(&next));
                last = next;
            }
        }
    });
    (admitted, sender)
}

fn tokens_of(zones: &[Arc<Zone>], owed: &[Option<StandIn>]) -> Vec<Vec<TokenEntry>> {
    let tokens = |(zone, owed): (&Arc<Zone>, &Option<StandIn>)| {
        let own = zone.tokens()?;
        Some(
            owed.as_ref()
                .filter(|owed| owed.replaces == own.revision)
                .map_or(own.tokens, |owed| owed.tokens.clone()),
        )
    };
    zones.iter().zip(owed).filter_map(tokens).collect()
}

/// A token may have come into force since the hub's last read, so the zones are asked before it is refused.
pub async fn learn_of_new_token(State(hub): State<Arc<Hub>>, request: Request) -> Request {
    let (headers, mut published) = (request.headers(), hub.callers.clone());
    let unknown = published.borrow().unknown_token(headers).filter(|_| needs_a_token(request.uri().path()));
    if let Some(digest) = unknown {
        hub.read(&hub.all_zones()).await;
        // Anybody can send a wrong token, so it must not cost a copy of all the right ones.
        let lists = |tokens: &[TokenEntry]| tokens.iter().any(|entry| entry.digests.contains(&digest));
        let is_listed = hub.zones.iter().any(|zone| zone.any_tokens(lists))
            || hub.owed_tokens.borrow().iter().flatten().any(|owed| lists(&owed.tokens));
        let knows = |callers: &Callers| callers.unknown_token(headers).is_none();
        if is_listed && tokens_of(&hub.zones, &hub.owed_tokens.borrow()).iter().all(|own| lists(own)) {
            _ = timeout(READ_WITHIN, published.wait_for(knows)).await;
        }
    }
    request
}

pub async fn owe(
    State(hub): State<Arc<Hub>>,
    name: Named,
    Extension(permit): Extension<Permit>,
    body: Body,
) -> Answer<()> {
    let zone = hub.zone_named(&name?.0)?;
    let OwedTokens { revision, tokens, lineage } =
        serde_json::from_slice(&large_body(body, MAX_EDIT_BYTES).await?)
            .map_err(|why| Refusal::new(StatusCode::BAD_REQUEST, why))?;
    permit.caller()?;
    let Some(known) = hub.known(zone).filter(|known| known.configuration.revision() < revision) else {
        return Ok(());
    };
    if !lineage.descends_from(known.configuration.applied(), false) {
        return Err(Refusal::new(StatusCode::CONFLICT, "this folder never had the zone's revision"));
    }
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
