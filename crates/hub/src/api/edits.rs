//! Changes of prefixes, routers and expected traffic.
//!
//! Each zone checks the request's base. So of two changes of one row that both succeed, the later knew of the earlier
//! in every zone, and all zones have them in one order. One zone takes each change before the others get it, so of two
//! with the same base the loser is made nowhere.
//!
//! A change that reaches only some zones is forwarded to the others by its stamp.

use std::sync::Arc;

use anyhow::Result;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::{IntoResponse, Response};
use floodwatch_client::clock;
use floodwatch_model::base::{Base, next_stamp};
use floodwatch_model::listed::Edited;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_server::shared::{
    Answer, EditOptions, MAX_EDIT_BYTES, ROUTERS_MOVED, ROW_STAMP, Refusal, edit_request,
    expectation_request, read_edit,
};
use floodwatch_setup::{EditRequest, Home, Homes, Shares};

use super::changes::Outcomes;
use super::other_hubs::Currency;
use super::{Hub, listed};
use crate::merge::View;
use crate::zone::{Known, Reply, Request};

/// Each zone has so many numbers of its own for new routers, beginning at so many.
const NUMBERS_OF_A_ZONE: u32 = 1_000_000;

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

pub async fn expectations(
    State(hub): State<Arc<Hub>>,
    options: Options,
    parts: Parts,
    body: Body,
) -> Answer<Response> {
    let split: Split =
        |homes, _, text| Ok((homes.split_expectations(&expectation_request(text)?)?, Vec::new()));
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
    let present = hub.base(&reading.view);
    let homes = Arc::new(hub.homes(&reading.view)?);
    let currency = async || hub.currency(&parts, &reading, &homes).await;
    let (own, headers) = (homes.clone(), parts.headers.clone());
    let (shares, unread_columns) =
        match read_edit(body, MAX_EDIT_BYTES, move |text| split(&own, &headers, text)).await {
            Err(why) if currency().await.contains(&Currency::Outdated) => {
                return Err(Refusal::unavailable(format!(
                    "by this hub's old copy of a zone, {why}. Ask another"
                )));
            }
            read => read?,
        };
    let is_allowed = options.base.is_some() || options.dry_run;
    let copies = Vec::from_iter(hub.all_zones().into_iter().filter_map(|zone| hub.known(zone)));
    let shares = hub.compute(move || (is_allowed || only_adds_new_rows(&shares, &copies)).then_some(shares));
    let shares = shares.await?.ok_or_else(|| Refusal::no_base(present.clone()))?;
    let currency = if shares.routers.is_empty() { Vec::new() } else { currency().await };
    hub.check_names(&shares, &currency)?;
    hub.check_numbers(&shares, &homes, &currency)?;

    // One bad row refuses the whole request, so every zone that answers checks its part before any makes it.
    // Rows that are new to the copies may be added until a zone has written them.
    let base = options.base.clone().or_else(|| (!options.dry_run).then(|| present.clone()));
    let mut edit = Edit {
        hub,
        parts,
        shares,
        base,
        stamp: hub.present_stamp(&reading.view),
        replace: options.replace.unwrap_or(true),
        missed: Vec::new(),
    };
    let mut checks = edit.send(&edit.shares.requests, &edit.zones(), Step::Check).await?;
    let latest = hub.join_bases(&mut checks);
    let is_refusal =
        |outcome: &Result<Reply, _>| outcome.as_ref().is_ok_and(|reply| reply.status.is_client_error());
    if let Some((.., Ok(refusal))) = checks.0.extract_if(.., |(.., outcome)| is_refusal(outcome)).next() {
        let lacks_base = options.base.is_none() && refusal.is_for_its_base();
        return if lacks_base { Err(Refusal::no_base(latest)) } else { Ok(refusal.into_response()) };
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
        if !outcomes.0.is_empty() {
            edit.stamp = edit.lowest_stamp(&reading.view).await?;
        }
        outcomes.0.extend(
            if edit.shares.routers.is_empty() {
                edit.make(&edit.shares.requests).await?
            } else {
                edit.move_routers().await?
            }
            .0,
        );
        outcomes.0.sort_by_key(|&(zone, ..)| zone);
    } else if let Some(&zone) = outcomes.failed().first() {
        return Err(hub.out_of_reach(zone));
    }
    let spared = Vec::from_iter(spared.into_iter().map(|zone| hub.zones[zone].name.clone()));
    let base = hub.join_bases(&mut outcomes);
    let answer = outcomes.all_done(None).map(|done| listed(hub.joined(done, base, unread_columns), &spared));
    Ok(answer.into_response())
}

fn only_adds_new_rows(shares: &Shares, copies: &[Arc<Known>]) -> bool {
    let mut versions = copies.iter().map(|known| &known.configuration);
    versions.all(|version| shares.whole.only_adds_new_rows(&version.writes(), version.in_force()))
}

struct Edit<'a> {
    hub: &'a Hub,
    parts: Parts,
    shares: Shares,
    base: Option<Base>,
    stamp: u64,
    replace: bool,
    /// The zones that have not checked their parts, and so get none.
    missed: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Check,
    Make,
    /// Takes routers from the zones that they have left.
    Vacate,
}

impl Edit<'_> {
    fn concerns(&self, zone: usize) -> bool {
        !self.shares.requests[zone].is_empty()
    }

    fn zones(&self) -> Vec<usize> {
        let mut zones = self.hub.all_zones();
        zones.retain(|zone| self.concerns(*zone) && !self.missed.contains(zone));
        zones
    }

    /// For a change whose base some zone has not checked. It may have been held up for long, and that zone may have
    /// confirmed a later one meanwhile. So it ranks just above the writes that its client knew, and below all since.
    async fn lowest_stamp(&self, view: &View) -> Answer<u64> {
        let known = |zone: usize| {
            let position = self.base.as_ref()?.in_ledger(view.zones[zone].feed.ledger()?.0)?;
            Some((self.hub.known(zone)?.configuration.writes(), position.version))
        };
        let (copies, rows) =
            (Vec::from_iter(self.hub.all_zones().into_iter().filter_map(known)), self.shares.whole.rows());
        let last = self.hub.compute(move || {
            let writes = copies
                .iter()
                .flat_map(|(writes, known)| writes.of_rows(&rows).filter(|it| it.version <= *known));
            writes.map(|write| write.stamp).max()
        });
        Ok(next_stamp(last.await?.unwrap_or(0), UnixMs(0), rand::random()))
    }

    async fn make(&self, requests: &[EditRequest]) -> Answer<Outcomes> {
        let mut zones = self.zones();
        zones.retain(|&zone| !requests[zone].is_empty());
        let (first, others) = zones.split_at(zones.len().min(1));
        let mut outcomes = self.send(requests, first, Step::Make).await?;
        if !outcomes.0.iter().any(|(.., outcome)| outcome.as_ref().is_ok_and(Reply::is_for_its_base)) {
            outcomes.0.extend(self.send(requests, others, Step::Make).await?.0);
        }
        Ok(outcomes)
    }

    /// A router leaves its zone only once its new zone has it, so it is never in none. A zone's later answer comes first.
    async fn move_routers(&self) -> Answer<Outcomes> {
        let made = self.make(&self.shares.without_moves()).await?;
        let failed = made.failed();
        let has_taken = |zone: usize| made.0.iter().any(|it| it.0 == zone) && !failed.contains(&zone);
        let requests = self.shares.moves_to(has_taken);
        let mut zones = self.zones();
        zones.retain(|zone| !requests[*zone].is_empty() && !failed.contains(zone));
        let mut outcomes = self.send(&requests, &zones, Step::Vacate).await?;
        outcomes.0.extend(made.0);
        Ok(outcomes)
    }

    async fn send(&self, requests: &[EditRequest], zones: &[usize], step: Step) -> Answer<Outcomes> {
        let base = self.base.as_ref().map_or(String::new(), |base| format!("&base={base}"));
        let is_dry_run = step == Step::Check;
        let path = format!("{}?dry_run={is_dry_run}&replace={}{base}", self.parts.uri.path(), self.replace);
        let request = |zone: usize| {
            let body = serde_json::to_vec(&requests[zone]).expect("it came as JSON");
            let mut request = Request::of_caller(&self.parts, body.into());
            request.path.clone_from(&path);
            request.headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
            self.hub.zones[zone].stamp(&mut request, ROW_STAMP, self.stamp);
            if step == Step::Vacate {
                request.headers.insert(ROUTERS_MOVED, 1.into());
            }
            (zone, request)
        };
        self.hub.change(&self.parts, zones.iter().copied().map(request).collect()).await
    }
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

    /// A zone that is out of reach may be getting a router of the same number. Of the two, only one would stay.
    fn check_numbers(&self, shares: &Shares, homes: &Homes, currency: &[Currency]) -> Answer<()> {
        if currency.iter().all(|it| *it == Currency::Fresh) {
            return Ok(());
        }
        let added = shares.routers.iter().filter_map(|(&vantage, &home)| Some((vantage, home?)));
        for (VantageId(number), home) in added.filter(|&(vantage, _)| homes.of_vantage(vantage).is_none()) {
            let zone = &self.zones[home].name;
            let first = NUMBERS_OF_A_ZONE * (1 + self.file.place_of(zone).expect("the file has it") as u32);
            let own = first..=first + NUMBERS_OF_A_ZONE - 1;
            if !own.contains(&number) {
                let cut_off =
                    currency.iter().position(|it| *it != Currency::Fresh).expect("not all are fresh");
                return Err(Refusal::unavailable(format!(
                    "{}, and may be getting a router {number} too: until it is back, give new routers of zone \
                     {zone} numbers from {first} to {}",
                    self.out_of_reach(cut_off),
                    own.end()
                )));
            }
        }
        Ok(())
    }

    /// Above every write that the hub has copied.
    fn present_stamp(&self, view: &View) -> u64 {
        let copies = self.all_zones().into_iter().filter_map(|zone| self.known(zone));
        let highest = copies.map(|known| known.configuration.writes().highest_stamp()).max();
        next_stamp(highest.unwrap_or(0), view.time(clock::now()), rand::random())
    }

    fn joined(&self, done: Vec<(usize, Edited)>, base: Base, unread_columns: Vec<String>) -> Edited {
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
            base,
            changes,
            unread_columns,
            not_removed,
        }
    }
}
