//! Files each attack's chart, and what was done about it, beside its profile. So they last as long as that does, and not
//! only as long as this server's memory and the controllers' lists hold them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::mitigation::{Diversion, DiversionPage, DiversionState};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::UnixMs;
use floodwatch_telemetry::archive::{AttackFile, Part};
use floodwatch_telemetry::profile::Profile;
use ipnet::IpNet;
use tokio::time::sleep;

use super::Api;
use super::route_list::RouteList;

const FILE_EVERY: Duration = Duration::from_secs(1);
/// The ledger shares the disk, so the end of a campaign is filed at leisure.
const FILED_AT_ONCE: usize = 256;
const MOST_WAITING: usize = 1 << 17;

/// The controllers' routes and rules that have been sent, by their prefixes.
type Sent = BTreeMap<IpNet, Vec<Arc<Diversion>>>;

pub async fn keep_filing(api: Arc<Api>) {
    let (mut waiting, mut heads, mut withdrawn_until) = (VecDeque::new(), HashMap::new(), HashMap::new());
    let mut of_former_runs = Vec::new();
    loop {
        sleep(FILE_EVERY).await;
        let Some(feed) =
            api.node.feeds.borrow().clone().filter(|it| it.is_confirmed() && api.telemetry.keeps())
        else {
            continue;
        };
        if waiting.is_empty() {
            of_former_runs.clear();
        }
        for list in api.controllers.heard.lock().values_mut().filter_map(|it| it.unfiled.take()) {
            let unended = list.rows().map(|row| &row.diversion).filter(|row| row.withdrawn_ms.is_none());
            waiting.extend(unended.flat_map(|row| row.attacks.clone()));
            of_former_runs.push(list);
        }
        for region in feed.statuses().regions.iter().map(|status| status.region.clone()) {
            let head = feed.head(&region);
            let after = heads.entry(region.clone()).or_insert(head);
            *after = head.min(api.note_ends(region, *after..head, &mut waiting).await);
        }
        let lists = Vec::from_iter(
            api.controllers.heard.lock().iter().map(|(name, it)| (name.clone(), it.list.clone())),
        );
        for (name, list) in &lists {
            note_withdrawals(list, withdrawn_until.entry(name.clone()).or_default(), &mut waiting);
        }
        waiting.truncate(MOST_WAITING);
        let lists =
            Vec::from_iter(of_former_runs.iter().cloned().chain(lists.into_iter().map(|(_, list)| list)));
        if !waiting.is_empty()
            && let Ok(open) = api.open_attacks(None).await
            && let Ok(sent) = api.compute(move || Arc::new(sent(lists.iter().map(Arc::as_ref)))).await
        {
            for id in Vec::from_iter(waiting.drain(..waiting.len().min(FILED_AT_ONCE))) {
                if let Ok(attack) = api.attack(&open, &id).await {
                    api.file(attack.into(), sent.clone()).await;
                }
            }
        }
    }
}

fn note_withdrawals(list: &RouteList, until: &mut Option<UnixMs>, waiting: &mut VecDeque<AttackId>) {
    let since = *until;
    for row in list.rows().map(|row| &row.diversion).filter(|row| row.withdrawn_ms > since) {
        *until = row.withdrawn_ms.max(*until);
        waiting.extend(row.attacks.iter().cloned());
    }
}

fn sent<'a>(lists: impl Iterator<Item = &'a RouteList>) -> Sent {
    let mut sent = Sent::new();
    for row in lists.flat_map(RouteList::rows).filter(|row| row.diversion.since_ms.is_some()) {
        sent.entry(row.diversion.prefix).or_default().push(row.diversion.clone());
    }
    sent
}

impl Api {
    /// Queues the attacks that the verdicts after `seqs.start` end, and returns how far it has read.
    async fn note_ends(&self, region: RegionName, seqs: Range<u64>, waiting: &mut VecDeque<AttackId>) -> u64 {
        if seqs.is_empty() {
            return seqs.start;
        }
        let verdicts = self
            .stored(move |store| store.verdicts(&region, seqs.start, FILED_AT_ONCE))
            .await
            .unwrap_or_default();
        waiting.extend(verdicts.iter().flat_map(|verdict| &verdict.ended).map(|ended| ended.id.clone()));
        verdicts.last().map_or(seqs.start, |verdict| verdict.seq)
    }

    async fn file(self: &Arc<Self>, attack: Arc<Attack>, sent: Arc<Sent>) {
        let (api, gathered, filed) = (self.clone(), self.telemetry.gathered(&attack).await, attack.clone());
        let has_profile = self.telemetry.with_disk(move |archive| {
            let mut has_profile = false;
            // The saving of profiles tells of a disk that fails.
            _ = archive.update_attack(filed.began_ms, &filed.id, |file| {
                file.extend(gathered.profile, &gathered.prelude);
                add_diversions(file, &filed, &sent);
                api.charts.lock().file(&filed, file);
                let flood = file.get::<Profile>(Part::Profile).filter(|_| filed.ended_ms.is_some());
                if let Some(share) = flood.and_then(|flood| api.matched_share(&filed, &flood.sightings)) {
                    file.set(Part::MatchedShare, (share * 1e6) as u64, &share);
                }
                has_profile = file.has(Part::Profile);
            });
            has_profile
        });
        // It may have ended before it was recorded, or before its turn in a campaign.
        if !has_profile.await {
            self.telemetry.with_subscriber(move |it, now| it.visit(now, &attack)).await;
        }
    }
}

/// A route that a person ordered names no attack, and counts for those that it met.
pub(super) fn was_for(done: &Diversion, attack: &Attack) -> bool {
    let covers =
        attack.victim.is_some_and(|victim| done.prefix.contains(&victim) || victim.contains(&done.prefix));
    let met = done.withdrawn_ms.is_none_or(|withdrawn| withdrawn >= attack.began_ms)
        && attack.ended_ms.is_none_or(|ended| done.since_ms.is_some_and(|since| since <= ended));
    done.attacks.contains(&attack.id) || (covers && met)
}

fn is_same(one: &Diversion, other: &Diversion) -> bool {
    fn key(row: &Diversion) -> impl PartialEq {
        (&row.controller, &row.output, row.prefix, row.action, &row.rule, row.since_ms)
    }
    key(one) == key(other)
}

fn filed_diversions(file: &AttackFile) -> Vec<Arc<Diversion>> {
    file.get::<String>(Part::Diversions).and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default()
}

fn add_diversions(file: &mut AttackFile, attack: &Attack, sent: &Sent) {
    let Some(victim) = attack.victim else { return };
    let around = successors(victim.supernet(), IpNet::supernet).filter_map(|net| sent.get(&net));
    let within = sent.range(victim..).take_while(|(net, _)| victim.contains(*net)).map(|(_, rows)| rows);
    let mut rows = filed_diversions(file);
    for row in around.chain(within).flatten().filter(|row| was_for(row, attack)) {
        rows.retain(|filed| !is_same(filed, row));
        rows.push(row.clone());
    }
    if !rows.is_empty() {
        let rank = rows.iter().map(|row| 1 + u64::from(row.withdrawn_ms.is_some())).sum();
        file.set(Part::Diversions, rank, &serde_json::to_string(&rows).expect("it is plain data"));
    }
}

/// Adds what was done for an attack, and no controller lists any more.
pub(super) fn with_forgotten(mut page: DiversionPage, file: &AttackFile) -> DiversionPage {
    let mut forgotten = filed_diversions(file);
    forgotten.retain(|row| {
        !page.diversions.iter().chain(&page.waiting).chain(&page.past).any(|it| is_same(it, row))
    });
    forgotten.iter_mut().for_each(|row| Arc::make_mut(row).state = DiversionState::Withdrawn);
    page.past.splice(..0, forgotten);
    page
}
