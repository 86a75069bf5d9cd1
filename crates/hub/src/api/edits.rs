//! Changes of prefixes and routers.
//!
//! Two changes of one row can reach the zones in different orders. So a change succeeds only if the zones agree on its
//! rows after its last write. If they go on differing, it is made again. Whoever wrote last has then seen the zones agree.
//!
//! Two moves that cross can leave a guard or a router in no zone. Each has then removed the other's, so a change that has
//! removed none takes that for the work of a later one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use floodwatch_config::Role;
use floodwatch_model::listed::Edited;
use floodwatch_server::shared::{
    Answer, Connection, EditOptions, MaintenanceChange, Refusal, edit_request, read_edit,
};
use floodwatch_setup::{EditRequest, Home, Homes, Shares};
use tokio::time::sleep;

use super::changes::Outcomes;
use super::other_hubs::Currency;
use super::{Hub, listed, maintenance};
use crate::merge::View;
use crate::zone::{Reply, Request};

/// How often the zones are compared while other changes of the same rows cross one.
const MOST_CHECKS: u32 = 12;
/// Beyond the round trips, for a change that one zone has to reach the others.
const SETTLES_WITHIN: Duration = Duration::from_millis(500);

type Options = Result<Query<EditOptions>, QueryRejection>;
/// It also gives the columns that it has not read.
type Split = fn(&Homes, &HeaderMap, &str) -> Result<(Shares, Vec<String>)>;

pub async fn prefixes(
    State(hub): State<Arc<Hub>>,
    options: Options,
    parts: Parts,
    body: Body,
) -> Answer<Response> {
    let split: Split = |homes, headers, text| {
        let of_csv = |text: &str| EditRequest::of_prefix_file(text, |it| homes.of_vantage(it).is_some());
        let (request, unread) = edit_request(headers, text, of_csv)?;
        Ok((homes.split_prefixes(&request)?, unread))
    };
    edit(&hub, options?.0, parts, body, split).await
}

pub async fn routers(
    State(hub): State<Arc<Hub>>,
    options: Options,
    parts: Parts,
    body: Body,
) -> Answer<Response> {
    let split: Split = |homes, headers, text| {
        let (request, unread) = edit_request(headers, text, EditRequest::of_roster_file)?;
        Ok((homes.split_routers(&request)?, unread))
    };
    edit(&hub, options?.0, parts, body, split).await
}

/// The answer's `version` is the sum of the zones' versions, as in the prefix list.
async fn edit(hub: &Hub, options: EditOptions, parts: Parts, body: Body, split: Split) -> Answer<Response> {
    if options.if_version.is_some() {
        return Err(Refusal::bad_parameter(
            "each zone numbers its own versions: send if_version to /zones/NAME/v1/admin/",
        ));
    }
    let reading = hub.read_configurations().await;
    let homes = Arc::new(hub.homes(&reading.view)?);
    let currency = async || hub.currency(&parts, &reading, &homes).await;
    let (own, headers) = (homes.clone(), parts.headers.clone());
    let (shares, unread_columns) = match read_edit(body, move |text| split(&own, &headers, text)).await {
        Err(why) if currency().await.contains(&Currency::Outdated) => {
            return Err(Refusal::unavailable(format!(
                "by this hub's old copy of a zone, {why}. Ask another"
            )));
        }
        read => read?,
    };
    let currency = if shares.routers.is_empty() { Vec::new() } else { currency().await };
    hub.check_names(&shares, &currency)?;
    let windows =
        maintenance::moves(&reading.view, &hub.all_zones(), |vantage| *shares.routers.get(&vantage)?);
    hub.check_may_move(&parts, &windows)?;

    // One bad row refuses the whole request, so every zone that answers checks its part before any makes it.
    let mut edit = Edit {
        hub,
        parts,
        shares,
        replace: options.replace.unwrap_or(true),
        missed: Vec::new(),
        has_removed: false,
    };
    let mut checks = edit.send(true, edit.replace).await?;
    let is_refusal =
        |outcome: &Result<Reply, _>| outcome.as_ref().is_ok_and(|reply| reply.status.is_client_error());
    if let Some((.., Ok(refusal))) = checks.0.extract_if(.., |(.., outcome)| is_refusal(outcome)).next() {
        return Ok(refusal.into_response());
    }
    edit.missed = checks.failed();
    let may_be_spared = |zone: &usize| currency.get(*zone).is_some_and(|it| *it != Currency::Outdated);
    let spared = Vec::from_iter(edit.missed.iter().copied().filter(may_be_spared));
    if !edit.shares.routers.is_empty() {
        homes.share_removals(&mut edit.shares, &edit.missed, &spared);
    }
    checks.0.retain(|&(zone, ..)| edit.concerns(zone));

    let mut outcomes = checks;
    if !options.dry_run {
        outcomes.0.retain(|(zone, ..)| edit.missed.contains(zone));
        outcomes.0.extend(edit.make_until_even().await?.0);
        outcomes.0.sort_by_key(|&(zone, ..)| zone);
        if outcomes.failed().is_empty() {
            maintenance::carry_out(hub, &edit.parts, windows).await?;
        }
    } else if let Some(&zone) = outcomes.failed().first() {
        return Err(hub.out_of_reach(zone));
    }
    let spared = Vec::from_iter(spared.into_iter().map(|zone| hub.zones[zone].name.clone()));
    let answer = outcomes.all_done(None).map(|done| listed(hub.joined(done, unread_columns), &spared));
    Ok(answer.into_response())
}

struct Edit<'a> {
    hub: &'a Hub,
    parts: Parts,
    shares: Shares,
    replace: bool,
    /// The zones that have not checked their parts, and so get none.
    missed: Vec<usize>,
    /// Whether it has taken a router or a guard from some zone.
    has_removed: bool,
}

impl Edit<'_> {
    fn concerns(&self, zone: usize) -> bool {
        let EditRequest { add, remove } = &self.shares.requests[zone];
        !add.is_empty() || !remove.is_empty()
    }

    async fn send(&self, is_dry_run: bool, replace: bool) -> Answer<Outcomes> {
        let request = |zone: usize| {
            let body = serde_json::to_vec(&self.shares.requests[zone]).expect("it came as JSON");
            let mut request = Request::of_caller(&self.parts, body.into());
            request.path = format!("{}?dry_run={is_dry_run}&replace={replace}", self.parts.uri.path());
            request.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
            (zone, request)
        };
        let mut zones = self.hub.all_zones();
        zones.retain(|zone| self.concerns(*zone) && !self.missed.contains(zone));
        self.hub.change(&self.parts, zones.into_iter().map(request).collect()).await
    }

    async fn make(&mut self) -> Answer<Outcomes> {
        let outcomes = self.send(false, self.replace).await?;
        self.has_removed |=
            changes_in(&outcomes).iter().flatten().flatten().any(|line| says("removes", line));
        Ok(outcomes)
    }

    async fn make_until_even(&mut self) -> Answer<Outcomes> {
        let (mut outcomes, mut last) = (self.make().await?, None);
        for round in 1..=MOST_CHECKS {
            if !outcomes.failed().is_empty() {
                break;
            }
            // From here on it acts on what this check shows, and no longer on what its client knew.
            let began = Instant::now();
            self.parts.extensions.get_mut::<Connection>().expect("every request has one").sent_at = began;
            let mut check = self.send(true, true).await?;
            let uneven = self.fail_uneven(&mut check).await;
            if uneven.is_none() || round == MOST_CHECKS {
                return Ok(if check.failed().is_empty() { outcomes } else { check });
            }
            if last.take() == uneven {
                outcomes = self.make().await?;
            } else {
                // A later change may be on its way to the other zones, and must not be undone.
                last = uneven;
                sleep((SETTLES_WITHIN + 2 * began.elapsed()).mul_f64(1.0 + rand::random::<f64>())).await;
            }
        }
        Ok(outcomes)
    }

    /// For a dry run after every zone has made it. It fails the zones in which other changes have undone it, unless
    /// those have left the zones in agreement, and gives what it would change in each.
    async fn fail_uneven(&self, check: &mut Outcomes) -> Option<Vec<Vec<String>>> {
        let (changes, check) = (changes_in(check)?, &mut check.0);
        let would = |verb| changes.iter().flatten().any(|line| says(verb, line));
        let is_at_home = check
            .iter()
            .zip(&changes)
            .any(|((zone, ..), own)| self.shares.homes.contains(zone) && own.is_empty());
        let is_twice = is_at_home && would("removes");
        let is_lost =
            self.has_removed && would("adds") && (!would("removes") || self.has_a_row_in_no_zone().await);
        let in_common =
            |own: &[String]| Vec::from_iter(own.iter().filter(|it| !it.contains(" a guard of: ")).cloned());
        let is_uneven = is_twice
            || is_lost
            || self.shares.routers.is_empty()
                && changes.iter().any(|own| in_common(own) != in_common(&changes[0]));
        for ((_, zone, outcome), own) in check.iter_mut().zip(&changes) {
            if is_uneven && !own.is_empty() {
                *outcome = Err(format!("zone {zone}: other changes of these rows keep coming"));
            }
        }
        is_uneven.then_some(changes)
    }

    /// A dry run only sums up, so one row that a later change has moved would hide another that is lost.
    async fn has_a_row_in_no_zone(&self) -> bool {
        let reading = self.hub.read_configurations().await;
        let is_known = |zone: usize| reading.is_fresh[zone] || self.missed.contains(&zone);
        self.hub.all_zones().into_iter().all(is_known)
            && self.hub.homes(&reading.view).is_ok_and(|homes| homes.lack_any_of(&self.shares))
    }
}

/// None unless every zone has answered.
fn changes_in(Outcomes(outcomes): &Outcomes) -> Option<Vec<Vec<String>>> {
    outcomes.iter().map(|(.., it)| Some(it.as_ref().ok()?.json::<Edited>()?.changes)).collect()
}

/// Whether that line of changes does so to a router or a guard.
fn says(verb: &str, line: &str) -> bool {
    line.strip_prefix(verb)
        .is_some_and(|rest| [" vantages: ", " a guard of: "].iter().any(|it| rest.starts_with(it)))
}

impl Hub {
    /// It fails while a zone's roster is not known, since anything may be in that zone.
    fn homes(&self, view: &View) -> Answer<Homes> {
        let zone = |index: usize| {
            let topology = self.known(index).ok_or_else(|| self.out_of_reach(index))?.topology.clone();
            let regions =
                view.zones[index].feed.heads().regions.into_keys().chain(topology.regions().to_vec());
            Ok(Home { zone: view.zones[index].name.clone(), regions: regions.collect(), topology })
        };
        self.all_zones().into_iter().map(zone).collect::<Answer<_>>().map(Homes)
    }

    /// A zone may have got a name that this hub takes for new. A region's history would then lie in two zones for good.
    fn check_names(&self, shares: &Shares, currency: &[Currency]) -> Answer<()> {
        let may_have_it = |&(zone, currency): &(usize, &Currency)| {
            shares.homes.iter().any(|&home| home != zone)
                && match currency {
                    Currency::Fresh => false,
                    Currency::Newest => shares.has_new_region,
                    Currency::Outdated => shares.has_new_region || shares.has_new_cell,
                }
        };
        let Some((zone, _)) = currency.iter().enumerate().find(may_have_it) else { return Ok(()) };
        let why = self.out_of_reach(zone);
        Err(Refusal::unavailable(format!(
            "{why}, and may have got a region or cell of this name: ask another hub, or the rows' own zone"
        )))
    }

    fn check_may_move(&self, parts: &Parts, windows: &[(usize, MaintenanceChange)]) -> Answer<()> {
        match windows.first().filter(|_| self.callers.borrow().admit(&parts.headers, Role::Operator).is_err())
        {
            Some((_, MaintenanceChange { vantages, .. })) => Err(Refusal::new(
                StatusCode::CONFLICT,
                format!(
                    "end the maintenance of {vantages} before the move to another zone, or use the admin token"
                ),
            )),
            None => Ok(()),
        }
    }

    fn joined(&self, done: Vec<(usize, Edited)>, unread_columns: Vec<String>) -> Edited {
        let held = |zone| self.known(zone).map_or(0, |known| known.configuration.version());
        let version =
            |zone| done.iter().find(|(own, _)| *own == zone).map_or(held(zone), |(_, it)| it.version);
        let mut changes: Vec<String> = Vec::new();
        for line in done.iter().flat_map(|(_, edited)| &edited.changes) {
            changes.extend((!changes.contains(line)).then(|| line.clone()));
        }
        // A zone may have removed it at an earlier try.
        let mut not_removed = done.first().map(|(_, it)| it.not_removed.clone()).unwrap_or_default();
        not_removed.retain(|line| done.iter().all(|(_, it)| it.not_removed.contains(line)));
        Edited {
            version: self.file.version_base + self.all_zones().into_iter().map(version).sum::<u64>(),
            changes,
            unread_columns,
            not_removed,
        }
    }
}
