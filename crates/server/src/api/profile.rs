//! What an attack is made of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use floodwatch_evidence::pcap;
use floodwatch_evidence::subscriber::{Reading, Subscriber};
use floodwatch_evidence::summary::{flood_of, summary};
use floodwatch_evidence::wire::Subject;
use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::flowspec::{Match, Rule};
use floodwatch_model::mitigation::{Diversion, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::profile::AttackProfile;
use ipnet::IpNet;
use tokio::time::sleep;

use super::Api;
use super::error::{Answer, Refusal};
use super::past::was_for;
use super::portal::{keep_own_routes, sight_for};
use crate::revisions::prefix_history::PrefixHistory;

const FOLLOW_EVERY: Duration = Duration::from_millis(50);
/// At a start, so many of each region's verdicts are read again, for the attacks that ended just before it.
const VERDICTS_AT_ONCE: u64 = 64;
/// So many new attacks are watched at once. The others wait for the next list of open attacks.
const PROMPTLY_WATCHED: usize = 16;

type Id = Result<Path<AttackId>, PathRejection>;

/// What an attack's flood is made of
#[utoipa::path(get, path = "/v1/attacks/{id}/profile", params(("id" = String, Path)), responses(
    (status = 200, description = "The profile, which has no samples if none was gathered or it has expired", body = AttackProfile),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn profile(State(api): State<Arc<Api>>, id: Id, asked: HeaderMap) -> Answer<Json<AttackProfile>> {
    let attack = api.attack_by_id(&id?.0).await?;
    let (reading, routes) = tokio::join!(
        api.profiles.read(&api.peers, &attack, &[Subject::Whole, Subject::Latest]),
        api.routes_for(&attack, attack.ended_ms.is_some())
    );
    let (config, history, mut routes) = (api.revisions.config(), api.revisions.prefix_history(), routes?);
    api.compute(move || {
        routes.iter_mut().for_each(|all| keep_own_routes(all, &asked, &attack, &history));
        let rules = routes.as_deref().map(rules_among);
        let reading = narrowed(reading, &asked, &attack, &history);
        Json(summary((&reading.whole, &reading.latest), &attack, &config.topology, rules.as_deref()))
    })
    .await
}

/// The sampled headers behind an attack's profile
#[utoipa::path(get, path = "/v1/attacks/{id}/samples.pcap", params(("id" = String, Path)), responses(
    (status = 200, description = "A classic Ethernet pcap, with no payloads", content_type = "application/vnd.tcpdump.pcap"),
    (status = 404, description = "No such attack", body = Refusal),
    (status = 503, description = "This server cannot vouch for the attack", body = Refusal),
))]
pub async fn samples(State(api): State<Arc<Api>>, id: Id, asked: HeaderMap) -> Answer<Response> {
    let attack = api.attack_by_id(&id?.0).await?;
    let (reading, config) =
        (api.profiles.read(&api.peers, &attack, &[Subject::Whole]).await, api.revisions.config());
    let headers = [
        (header::CONTENT_TYPE, "application/vnd.tcpdump.pcap".to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename=\"{}.pcap\"", attack.id)),
    ];
    let history = api.revisions.prefix_history();
    let write = move || {
        let reading = narrowed(reading, &asked, &attack, &history);
        pcap::write(&flood_of(&reading.whole, &attack, &config.topology))
    };
    Ok((headers, api.compute(write).await?.map_err(Refusal::unavailable)?).into_response())
}

pub(super) fn narrowed(
    mut reading: Reading,
    asked: &HeaderMap,
    attack: &Attack,
    history: &PrefixHistory,
) -> Reading {
    if let Some((sight, victim)) = sight_for(asked, attack, history.present()) {
        for profile in [&mut reading.whole, &mut reading.latest] {
            profile.narrow(sight, victim, history.had_whole_victim(attack));
        }
    }
    reading
}

/// Has the senders watch each attack from its verdict on, and fetches its profile at its end.
pub(super) async fn keep_following(api: Arc<Api>) {
    let mut read_up_to = BTreeMap::<RegionName, u64>::new();
    loop {
        sleep(FOLLOW_EVERY).await;
        let feed = api.node.feeds.borrow().clone().filter(|feed| feed.is_confirmed() && api.profiles.keeps());
        for (region, head) in feed.into_iter().flat_map(|feed| feed.heads().regions) {
            let done = read_up_to.entry(region.clone()).or_insert(head.saturating_sub(VERDICTS_AT_ONCE));
            // A restore can take the head back.
            *done = head.min(*done);
            if *done < head {
                // A failure is that of the disk, which others report.
                *done = api.follow_verdicts(region, *done).await.unwrap_or(*done);
            }
        }
    }
}

impl Api {
    /// Returns how far it has read.
    async fn follow_verdicts(&self, region: RegionName, after: u64) -> Answer<u64> {
        let verdicts =
            self.stored(move |store| store.verdicts(&region, after, VERDICTS_AT_ONCE as usize)).await?;
        let last = verdicts.last().map_or(after, |verdict| verdict.seq);
        let unknown = self.profiles.with_subscriber(move |subscriber, now| {
            let ended = verdicts.iter().flat_map(|verdict| &verdict.ended);
            let unwatched =
                ended.filter(|it| !subscriber.on_ended(now, &it.id, it.ended_ms)).map(|it| &it.id);
            // An older one ended at this server's start, or was left unwatched for lack of room.
            let (short, older): (Vec<_>, Vec<_>) =
                unwatched.partition(|id| after < id.seq + VERDICTS_AT_ONCE);
            let began = verdicts.iter().flat_map(|verdict| &verdict.began).map(|it| &it.id);
            let others = older.into_iter().take(PROMPTLY_WATCHED).chain(began.take(PROMPTLY_WATCHED));
            BTreeSet::from_iter(short.into_iter().chain(others).cloned())
        });
        let ids = unknown.await;
        let attacks = self.stored(move |store| store.attacks(&ids)).await?;
        let watch = move |subscriber: &mut Subscriber, now| {
            attacks.iter().for_each(|it| subscriber.on_attack(now, it))
        };
        self.profiles.with_subscriber(watch).await;
        self.profiles.inlet.wake();
        Ok(last)
    }

    pub(super) async fn attack_by_id(&self, id: &AttackId) -> Answer<Attack> {
        self.attack(&*self.open_attacks(Some(id.region.clone())).await?, id).await
    }

    /// The routes and rules that have been sent for an attack and still stand, and with `past` those that were withdrawn
    /// too. None if that is not known, since no controller has reported.
    pub(super) async fn routes_for(
        &self,
        attack: &Attack,
        past: bool,
    ) -> Answer<Option<Vec<Arc<Diversion>>>> {
        let heard = self.controllers.heard.lock().clone();
        let mut routes = if past { self.past_routes(attack, &heard).await? } else { Vec::new() };
        let attack = attack.clone();
        self.compute(move || {
            let listed = heard.values().flat_map(|heard| heard.list.rows()).map(|row| &row.diversion);
            let stands =
                |row: &&Arc<Diversion>| row.since_ms.is_some() && row.state != DiversionState::Withdrawn;
            routes.extend(listed.filter(stands).filter(|row| was_for(row, &attack)).cloned());
            (!heard.is_empty() || !routes.is_empty()).then_some(routes)
        })
        .await
    }
}

/// The Flowspec rules that are in force, or have been.
fn rules_among(routes: &[Arc<Diversion>]) -> Vec<(IpNet, Match)> {
    let sent = routes.iter().filter(|row| row.was_taken());
    let rule = |row: &Arc<Diversion>| Some((row.prefix, row.rule.as_ref()?.parse::<Rule>().ok()?.filter));
    BTreeSet::from_iter(sent.filter_map(rule)).into_iter().collect()
}
